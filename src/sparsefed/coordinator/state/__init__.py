"""The stored state that gateways and the leader share."""
