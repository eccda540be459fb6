"""HTTP/1.1 on a device's connection: requests with a Content-Length, and minimal responses."""

import asyncio
import contextlib
import time
from collections.abc import Iterator, Sequence
from http import HTTPStatus

import httptools

from sparsefed.network.tls_stream import PROGRESS_TIMEOUT_SECONDS, TlsStream
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.framing import (
    FIRST_INTERIM_SECONDS,
    INTERIM_RESPONSE,
    SIMULATED_TIME_HEADER,
)
from sparsefed.protocol.slack import compute_user_timeout_seconds

MAXIMUM_HEAD_BYTES = 8_192
# A request must arrive within this time, plus the time of its received bytes at the minimum rate.
REQUEST_TIMEOUT_SECONDS = 60.0
MINIMUM_BYTES_PER_SECOND = 250

_MAXIMUM_BODY_BYTES = 2**30
_HEAD_END = b"\r\n\r\n"
# A device keeps its connection while it trains, to save the bytes of a second handshake.
_KEEPALIVE_SECONDS = 900
_LINGER_SECONDS = 10
# Below the longest timeout of an agent. A request that is stuck for longer gets no further one.
_MAXIMUM_INTERIM_SECONDS = 20.0
_SIMULATED_TIME_HEADER = SIMULATED_TIME_HEADER.lower().encode("ascii")


class RequestHead:
    """The parsed request line and headers. The methods are the callbacks of httptools."""

    def __init__(self, data: bytes) -> None:
        self.target = b""
        self.headers: dict[bytes, bytes] = {}
        """By lowercase name."""
        parser = httptools.HttpRequestParser(self)
        try:
            parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise DecodeError(f"the request head is invalid: {error}") from error
        self.method = parser.get_method()
        self.is_persistent = parser.should_keep_alive()
        # The parser has rejected a length that is repeated, not decimal or beside an encoding.
        self.content_length = int(self.headers.get(b"content-length", b"").lstrip(b"0") or 0)
        if self.content_length > _MAXIMUM_BODY_BYTES:
            raise DecodeError(f"Content-Length exceeds {_MAXIMUM_BODY_BYTES} bytes")

    def on_url(self, target: bytes) -> None:
        self.target += target

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value.strip()


class HttpConnection:
    """The methods raise the errors of `TlsStream`."""

    def __init__(self, stream: TlsStream) -> None:
        self._stream = stream
        self._buffer = b""
        self._unread_body_bytes = 0
        self._has_responded = False
        self._deadline = self._receive_time = 0.0

    def get_server_name(self) -> bytes | None:
        return self._stream.get_server_name()

    def get_channel_binding(self) -> bytes:
        return self._stream.get_peer_finished()

    def limit_retransmissions(self, daily_bytes: int, head: RequestHead | None = None) -> None:
        """Retransmit no more than a device with a budget of `daily_bytes` has reserved."""
        seconds = compute_user_timeout_seconds(daily_bytes)
        # The timeout also applies to a closed window, and a simulator can read late.
        is_simulated = head is not None and _SIMULATED_TIME_HEADER in head.headers
        self._stream.set_user_timeout(PROGRESS_TIMEOUT_SECONDS if is_simulated else seconds)

    async def wait_for_request(self) -> None:
        """Return once the first bytes of the next request have arrived."""
        if not self._buffer:
            timeout_seconds = _KEEPALIVE_SECONDS if self._has_responded else REQUEST_TIMEOUT_SECONDS
            self._buffer = await self._stream.receive_from_slow_link(timeout_seconds, 0)

    async def read_head(self) -> RequestHead:
        """Start the next request. The body of the previous one must have been read."""
        self._receive_time = time.monotonic()
        self._deadline = self._receive_time + REQUEST_TIMEOUT_SECONDS
        while (index := self._buffer.find(_HEAD_END, 0, MAXIMUM_HEAD_BYTES)) < 0:
            if len(self._buffer) >= MAXIMUM_HEAD_BYTES:
                raise DecodeError(f"the request head exceeds {MAXIMUM_HEAD_BYTES} bytes")
            self._buffer += await self._receive_record()
        size = index + len(_HEAD_END)
        head, self._buffer = RequestHead(self._buffer[:size]), self._buffer[size:]
        self._unread_body_bytes = head.content_length
        return head

    async def read_body(self, size: int) -> bytes:
        """Return the next `size` bytes, or fewer if the body ends."""
        missing_bytes = min(size, self._unread_body_bytes)
        self._unread_body_bytes -= missing_bytes
        chunks = []
        while len(self._buffer) < missing_bytes:
            chunks.append(self._buffer)
            missing_bytes -= len(self._buffer)
            self._buffer = await self._receive_record(missing_bytes)
        chunks.append(self._buffer[:missing_bytes])
        self._buffer = self._buffer[missing_bytes:]
        return b"".join(chunks)

    def request_payload(self, head: RequestHead) -> None:
        """Let a device continue that has withheld its payload."""
        if head.headers.get(b"expect", b"").lower() == b"100-continue":
            self._stream.send_immediately(INTERIM_RESPONSE)

    @contextlib.contextmanager
    def send_interim_responses(self, head: RequestHead) -> Iterator[None]:
        """Show the device that this process is running, until the context exits."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def send_interim_response(age_seconds: float) -> None:
            nonlocal timer
            if time.monotonic() - self._receive_time < _MAXIMUM_INTERIM_SECONDS:
                self._stream.send_immediately(INTERIM_RESPONSE)
                seconds = min(age_seconds, _MAXIMUM_INTERIM_SECONDS)
                timer = loop.call_later(seconds, send_interim_response, age_seconds + seconds)

        timer = loop.call_later(FIRST_INTERIM_SECONDS, send_interim_response, FIRST_INTERIM_SECONDS)
        # The bytes of a simulated device must not depend on the speed of the host.
        if _SIMULATED_TIME_HEADER in head.headers:
            timer.cancel()
        try:
            yield
        finally:
            timer.cancel()

    async def send_response(self, chunks: Sequence[bytes | memoryview]) -> None:
        """Send status 200. Date, Server and Content-Type would cost 110 bytes of the budget."""
        head = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % sum(map(len, chunks))
        self._has_responded = True
        await self._stream.send([head + chunks[0], *chunks[1:]])

    async def send_error(self, status: HTTPStatus, retry_seconds: int | None) -> None:
        """Send the last response of the connection."""
        body = status.name.lower()
        lines = [
            f"HTTP/1.1 {status.value} {status.phrase}",
            f"Content-Length: {len(body)}",
            "Connection: close",
            *([] if retry_seconds is None else [f"Retry-After: {retry_seconds}"]),
        ]
        await self._stream.send(["\r\n".join([*lines, "", body]).encode("ascii")])

    async def discard_body(self) -> None:
        """Wait a limited time for the rest of the body.

        Closing a socket with unread data resets it, and the client could lose the response.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LINGER_SECONDS):
                while len(self._buffer) < self._unread_body_bytes:
                    self._unread_body_bytes -= len(self._buffer)
                    self._buffer = await self._stream.receive()
                    await asyncio.sleep(0)  # A fast sender must not hold up the event loop.

    async def _receive_record(self, expected_bytes: int = 0) -> bytes:
        timeout_seconds = self._deadline - time.monotonic()
        data = await self._stream.receive_from_slow_link(timeout_seconds, expected_bytes)
        self._receive_time = time.monotonic()
        self._deadline = min(
            self._deadline + len(data) / MINIMUM_BYTES_PER_SECOND,
            self._receive_time + 2 * REQUEST_TIMEOUT_SECONDS,
        )
        return data
