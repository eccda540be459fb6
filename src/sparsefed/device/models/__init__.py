"""Several models on one enrollment, wire meter and process."""
