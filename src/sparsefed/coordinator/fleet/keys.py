"""The keys of the records that all models share. `state.schema` has their rows."""

SETTINGS_KEY = "settings"
"""Absent during a restore or a migration. No node serves or leads without it."""
CLOCK_KEY = "cluster-clock"
LEASE_KEY = "leader"
RESTORE_KEY = "restore"
SITES_KEY = "sites"
