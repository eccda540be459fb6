"""The store of the device records."""
