"""The store of what all models share."""
