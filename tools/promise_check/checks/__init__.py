"""The checks. Each function takes a decoded history and yields its violations."""
