"""Several models on one cluster: their routes, their addition and their removal."""
