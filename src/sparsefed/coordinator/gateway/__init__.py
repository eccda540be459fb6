"""The gateway processes, which answer the devices' requests."""
