"""Flips seeded bits in the files of real nodes, and checks all that they serve afterwards."""
