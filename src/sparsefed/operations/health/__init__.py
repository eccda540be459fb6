"""States and their advice, for `sparsefed status`, the dashboard and the alerts."""
