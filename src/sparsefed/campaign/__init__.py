"""Seeded random schedules of faults and operator actions."""
