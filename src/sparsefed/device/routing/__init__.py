"""Where the agent connects: addresses, failover among them, and an HTTP proxy."""
