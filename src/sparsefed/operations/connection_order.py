"""Orders a change without `LAST_CHANGE_HEADER` by its connection.

A client sends a request only after the TLS handshake or the previous request, so the last change at
that time is one that it could have read. A network or a pause of the node can delay the rest.
"""

import asyncio
import time
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass

from aiohttp import web
from aiohttp.typedefs import Handler

from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.operations.change_guard import (
    CONNECTION_CHANGE_ID,
    FIRST_ID,
    IS_CHANGE_WITHOUT_HEADER,
    read_last_change,
)
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError

# Below a client's timeout. A slower read may show a change from after the client has given up.
_MAXIMUM_READ_SECONDS = 2.0


@dataclass
class _Connection:
    change_id: asyncio.Task[str]
    """The last change before the connection's next request."""


_connection: ContextVar[_Connection] = ContextVar("connection")


class ConnectionOrder:
    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._last_id = FIRST_ID
        self._stored_id = SharedRead(self._read_last_id)

    def start_connection(self) -> None:
        """Call it before the handshake, in the context that the connection's requests inherit."""
        _connection.set(_Connection(self._start_read()))

    @web.middleware
    async def order_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if connection := _connection.get(None):
            request[CONNECTION_CHANGE_ID] = connection.change_id
            if request.path.startswith("/v1/"):
                connection.change_id = self._start_read()
        try:
            response = await handler(request)
        except web.HTTPException as error:
            _close_after_change(request, error)
            raise
        _close_after_change(request, response)
        return response

    def _start_read(self) -> asyncio.Task[str]:
        earlier_id, deadline = self._last_id, time.monotonic() + _MAXIMUM_READ_SECONDS

        async def read_id() -> str:
            with suppress(MetadataUnavailableError):
                change_id = await self._stored_id.read()
                if time.monotonic() < deadline:
                    return change_id
            return earlier_id

        return asyncio.create_task(read_id())

    async def _read_last_id(self) -> str:
        self._last_id, _ = await read_last_change(self._metadata)
        return self._last_id


def _close_after_change(request: web.Request, response: web.StreamResponse) -> None:
    """The client's next change then has a new connection, which no earlier change makes late."""
    if request.get(IS_CHANGE_WITHOUT_HEADER):
        response.force_close()
