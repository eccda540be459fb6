"""Lets an operator's client tell a node that moves large blobs from one that has failed."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from aiohttp import web

from sparsefed.protocol.framing import INTERIM_RESPONSE

# Far below the 25 s for which the client accepts silence.
_INTERVAL_SECONDS = 5.0


@contextmanager
def send_interim_responses(request: web.Request) -> Iterator[None]:
    """Send status 100 periodically, which restarts the client's timeout.

    The block must not start the response. Each of its steps needs a timeout of its own, as the
    blob transport has for a transfer without progress.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def send_response() -> None:
        nonlocal timer
        if request.transport and not request.transport.is_closing():
            request.transport.write(INTERIM_RESPONSE)
            timer = loop.call_later(_INTERVAL_SECONDS, send_response)

    timer = loop.call_later(_INTERVAL_SECONDS, send_response)
    try:
        yield
    finally:
        timer.cancel()
