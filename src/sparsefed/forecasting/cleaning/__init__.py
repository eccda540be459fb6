"""Finds faults in telemetry values, and removes them before anything is fitted."""
