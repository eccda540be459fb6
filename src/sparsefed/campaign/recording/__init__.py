"""Real nodes and agents of any release, and the record from which their promises are checked."""
