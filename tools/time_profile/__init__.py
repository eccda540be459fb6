"""Measures where the time of a simulation on several hosts goes. See journal/time-profile.md."""
