"""What operators see of the control groups."""
