"""The weights that forecast, and their comparison with a candidate."""
