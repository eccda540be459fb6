"""The merge kernel, the server optimizer and move selection, without I/O."""
