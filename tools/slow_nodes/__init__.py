"""Measures real agents, beside replayed load, while a node fails or is slow."""
