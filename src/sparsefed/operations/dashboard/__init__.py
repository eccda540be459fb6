"""The read-only dashboard. Its pages use no external resources."""
