"""Runs a scenario: shards, the clock and node faults."""
