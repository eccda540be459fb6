"""Control groups, and what the fleet gains against them."""
