"""Rebuilds the pretrained weights of the quantile branch from a synthetic prior."""
