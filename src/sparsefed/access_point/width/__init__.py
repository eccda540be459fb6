"""Decides whether the link is wide or narrow, and tells the firmware."""
