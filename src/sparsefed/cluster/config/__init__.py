"""A cluster's configuration directory."""
