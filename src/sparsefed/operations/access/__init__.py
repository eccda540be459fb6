"""Tokens, factory keys, and the rotation of the secrets that all nodes share."""
