"""Detects that a node is much slower than the others, and moves its work to them."""
