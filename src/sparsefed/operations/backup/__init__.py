"""Backups of a running cluster, and their restore into an empty one."""
