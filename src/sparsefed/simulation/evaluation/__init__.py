"""Forecast quality during the test period, and its baselines."""
