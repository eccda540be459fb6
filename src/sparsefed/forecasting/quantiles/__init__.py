"""The quantile branch: a pretrained network on running statistics, and the fleet's correction."""
