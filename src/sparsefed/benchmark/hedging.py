"""The agent's race between a silent gateway and a second one, for the load generator."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from sparsefed.benchmark.connection import Connection
from sparsefed.storage.hedging import discard_outcome

Attempt = Coroutine[Any, Any, Connection]
"""Returns its connection once the gateway has responded."""


async def race_attempts(
    first: Attempt, create_second: Callable[[], Attempt], delay_seconds: float
) -> Connection:
    """Return the connection that responds first. The caller closes the other one.

    Only an error of `first` is raised.
    """
    tasks = [original := asyncio.create_task(first)]
    await asyncio.wait(tasks, timeout=delay_seconds)
    if not original.done():
        tasks.append(hedge := asyncio.create_task(create_second()))
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if hedge.done() and not hedge.exception():
            tasks.reverse()
    winner, *losers = tasks
    for loser in losers:
        loser.add_done_callback(discard_outcome)
        loser.cancel()
    return await winner
