"""The leader, which seals, merges and publishes versions."""
