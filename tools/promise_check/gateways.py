"""Sends device requests to the gateways over raw TLS streams, and records every exchange."""

import asyncio
import random
import re
import ssl
import time
from collections.abc import Coroutine
from http import HTTPStatus
from typing import Any, NamedTuple

from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.protocol import framing
from sparsefed.protocol.messages import Reply

from .history import Exchange, HistoryWriter

# The recorder outwaits a paused node, so it sees the late replies that a device would abandon.
_RECORDER_TIMEOUT_SECONDS = 30.0
_CLIENT_TIMEOUT_SECONDS = 2.0
_MAXIMUM_REPLAY_DELAY_SECONDS = 6.0
_DUPLICATE_PROBABILITY = 0.15
_REPLAY_PROBABILITY = 0.1
_LOSS_PROBABILITY = 0.12
_CUT_PROBABILITY = 0.05

NETWORK_ERRORS = (OSError, asyncio.IncompleteReadError)


class HttpMessage(NamedTuple):
    head: bytes
    body: bytes

    @property
    def status(self) -> int:
        return int(self.head.split()[1])


async def read_http_message(reader: asyncio.StreamReader) -> HttpMessage:
    while (head := await reader.readuntil(b"\r\n\r\n")) == framing.INTERIM_RESPONSE:
        pass
    (size,) = re.findall(rb"(?i)content-length: *(\d+)", head)
    return HttpMessage(head, await reader.readexactly(int(size)))


def decode_response(body: bytes) -> tuple[Reply, bytes]:
    """Return the reply and the bytes of its parts."""
    start = framing.REPLY_PREFIX_BYTES
    stop = start + framing.decode_reply_size(body[:start])
    return framing.decode_reply(body[start:stop]), body[stop:]


class Gateways:
    def __init__(self, config: ClusterConfig, history: HistoryWriter, seed: int) -> None:
        self._nodes = config.nodes
        self._history = history
        self._generator = random.Random(seed)
        self._tasks: set[asyncio.Task[HttpMessage | None]] = set()
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls_context.check_hostname = False
        self._tls_context.load_verify_locations(config.get_authority_path("device"))

    async def send_unreliably(self, body: bytes) -> HttpMessage | None:
        """Send `body`, at random cut, duplicated or replayed later. None: no response arrived."""
        draw = self._generator.random
        if draw() < _CUT_PROBABILITY:
            return await self._exchange(body, self._generator.randrange(1, len(body)))
        copy_count = 3 if draw() < _DUPLICATE_PROBABILITY else 1
        copies = [self._start(self._exchange(body)) for _ in range(copy_count)]
        if draw() < _REPLAY_PROBABILITY:
            self._start(self._replay(body, draw() * _MAXIMUM_REPLAY_DELAY_SECONDS))
        done, _ = await asyncio.wait(
            copies, timeout=_CLIENT_TIMEOUT_SECONDS, return_when=asyncio.FIRST_COMPLETED
        )
        return done.pop().result() if done and draw() >= _LOSS_PROBABILITY else None

    async def send_reliably(self, body: bytes) -> HttpMessage:
        """Repeat `body` until a gateway answers with another status than 503."""
        while True:
            response = await self._exchange(body)
            if response and response.status != HTTPStatus.SERVICE_UNAVAILABLE:
                return response
            await asyncio.sleep(0.2)

    async def wait_until_idle(self) -> None:
        await asyncio.gather(*self._tasks)

    def _start(
        self, coroutine: Coroutine[Any, Any, HttpMessage | None]
    ) -> asyncio.Task[HttpMessage | None]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    async def _replay(self, body: bytes, delay_seconds: float) -> HttpMessage | None:
        await asyncio.sleep(delay_seconds)
        return await self._exchange(body)

    async def _exchange(self, body: bytes, cut_size: int | None = None) -> HttpMessage | None:
        start = time.monotonic()
        try:
            async with asyncio.timeout(_RECORDER_TIMEOUT_SECONDS):
                response = await self._post(body, cut_size)
        except NETWORK_ERRORS:
            response = None
        status, content = (response.status, response.body) if response else (0, b"")
        is_cut = cut_size is not None
        self._history.write_event(Exchange(start, time.monotonic(), body, is_cut, status, content))
        return response

    async def _post(self, body: bytes, cut_size: int | None) -> HttpMessage | None:
        node = self._generator.choice(self._nodes)
        async with asyncio.timeout(_CLIENT_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(
                node.host, node.device_port, ssl=self._tls_context
            )
        try:
            head = b"POST / HTTP/1.1\r\nHost:s\r\nContent-Length:%d\r\n\r\n" % len(body)
            writer.write(head + body[:cut_size])
            if cut_size is None:
                return await read_http_message(reader)
            await asyncio.sleep(0.05)  # The gateway reads the fragment before the reset.
            return None
        finally:
            writer.transport.abort()
