"""A cluster on one machine, with fault injection."""
