"""What a scan of the device records says about the fleet."""
