"""The operator API of tags, pins and rollouts, and its text."""
