"""The agent's persistent state: its files on flash, and their formats."""
