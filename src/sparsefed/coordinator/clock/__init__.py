"""The cluster's time: the nodes' wall clocks, or a simulated clock."""
