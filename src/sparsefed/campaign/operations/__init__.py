"""Seeded schedules of operator actions that overlap each other and node faults."""
