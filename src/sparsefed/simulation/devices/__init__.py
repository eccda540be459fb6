"""Simulated devices: the real agent with simulated firmware, links and power."""
