"""How a device gets its credential at its first boot, and renews it after a rotation."""
