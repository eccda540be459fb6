"""Child processes, worker pools and logs."""
