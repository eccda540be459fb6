"""Limits the viewers' requests in progress, which share an event loop with the leader."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler

_SLOT_COUNT = 2
# A longer request waits for a scan or a quorum, and takes no processor time meanwhile.
_SLOT_TIMEOUT_SECONDS = 0.5


class ViewerQueue:
    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(_SLOT_COUNT)

    async def handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Call `handler` after those of the earlier requests."""
        await self._slots.acquire()
        timeout = asyncio.create_task(asyncio.sleep(_SLOT_TIMEOUT_SECONDS))
        timeout.add_done_callback(lambda _: self._slots.release())
        try:
            if request.transport is None:
                raise web.HTTPServiceUnavailable(text="the client has closed the connection")
            return await handler(request)
        finally:
            timeout.cancel()
