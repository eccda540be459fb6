"""Locks between the processes of a node."""

import asyncio
import fcntl
import io


async def acquire_lock(file: io.FileIO, poll_seconds: float) -> None:
    """Lock `file` until it is closed."""
    # Blocking in a thread could fill the pool that the lock's holder needs for its work.
    while True:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            await asyncio.sleep(poll_seconds)
        else:
            return
