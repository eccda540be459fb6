"""The store of each model: its head, plan, staged updates and versions."""
