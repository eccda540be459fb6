"""The store of what all models share, and the totals of the fleet's devices."""
