"""Telemetry files: tables, parsers, resampling and the follower."""
