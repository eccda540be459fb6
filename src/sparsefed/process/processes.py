"""Helpers for the processes of a node."""

import asyncio
from collections.abc import Callable
from pathlib import Path

PROCESS_NAME_PREFIX = "sf-"
POLL_SECONDS = 0.02


def set_process_name(role: str) -> None:
    """Set the name that `top` shows. Forked processes all have the same command line."""
    Path("/proc/self/comm").write_text(f"{PROCESS_NAME_PREFIX}{role}", "ascii")


async def wait_until(condition: Callable[[], object]) -> None:
    """Poll a condition that another process makes true."""
    while not condition():
        await asyncio.sleep(POLL_SECONDS)
