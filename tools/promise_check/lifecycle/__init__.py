"""Unmodified agents through an upgrade, rotations, a restore and a new model."""
