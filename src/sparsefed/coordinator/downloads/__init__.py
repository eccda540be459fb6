"""Differences between published versions, and their caches."""
