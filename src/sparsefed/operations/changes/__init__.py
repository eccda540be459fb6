"""Changes to a running fleet that have their own records: its model, and its sites."""
