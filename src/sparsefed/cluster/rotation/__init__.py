"""Replacing the credentials of a running cluster: the side of the operator and of a node."""
