"""The supervisor of a node and the processes that it runs."""
