"""Helpers for the processes of a node."""

from pathlib import Path

PROCESS_NAME_PREFIX = "sf-"


def set_process_name(role: str) -> None:
    """Set the name that `top` shows. Forked processes all have the same command line."""
    Path("/proc/self/comm").write_text(f"{PROCESS_NAME_PREFIX}{role}", "ascii")
