"""The one scan of all device records, which the leader and the operator API share."""
