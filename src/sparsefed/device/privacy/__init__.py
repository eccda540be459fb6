"""What a device withholds from the coordinator. See docs/privacy.md."""
