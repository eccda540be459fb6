"""The load generator's HTTPS connection. It hashes a download instead of storing it.

A general HTTP client takes several times the CPU of the gateway that it is to measure. asyncio's
TLS cannot pace the packets of a record, and the kernel's pacing sends large bursts on a short path.
"""

import asyncio
import math
import socket
import ssl
import struct
import time
from contextlib import ExitStack, suppress
from http import HTTPStatus
from typing import NamedTuple, cast

import httptools
import xxhash

from sparsefed.device.transport import StatusError
from sparsefed.protocol import framing

# The connections of a process share it, because each consumes its content at once.
_RECEIVE_BUFFER = memoryview(bytearray(1 << 18))
_PACKET_BYTES = 1_448
_AGENT_SOCKET_OPTIONS: list[tuple[int, int, int | bytes]] = [
    (socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1_460),
    (socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0),
    (socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768),
    (socket.SOL_SOCKET, socket.SO_SNDBUF, 32_768),
    (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)),
]


class ReplayResponse(NamedTuple):
    message: bytes
    download_bytes: int
    download_digest: int
    download: bytes
    """Empty unless the caller has asked to keep it."""
    message_time: float


class _ResponseParser:
    """The methods named `on_...` are the callbacks of httptools."""

    def __init__(self, keeps_download: bool) -> None:
        self._keeps_download = keeps_download
        self._chunks: list[bytes] = []
        self.response: asyncio.Future[ReplayResponse] = asyncio.get_running_loop().create_future()
        self.http_parser = httptools.HttpResponseParser(self)
        self._retry_seconds = 0
        self._start = b""
        self._message: bytes | None = None
        self._message_time = 0.0
        self._download_bytes = 0
        self._digest = xxhash.xxh3_64()

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"retry-after":
            self._retry_seconds = int(value)

    def on_body(self, data: bytes) -> None:
        if self._message is None:
            self._start += data
            prefix = self._start[: framing.REPLY_PREFIX_BYTES]
            stop = framing.REPLY_PREFIX_BYTES + int.from_bytes(prefix, "little")
            if len(self._start) < stop:
                return
            self._message, data = self._start[len(prefix) : stop], self._start[stop:]
            self._message_time = time.monotonic()
        self._download_bytes += len(data)
        self._digest.update(data)
        if self._keeps_download:
            self._chunks.append(data)

    def on_message_complete(self) -> None:
        if (status := self.http_parser.get_status_code()) < HTTPStatus.OK:
            return
        if status != HTTPStatus.OK:
            self.fail(StatusError(status, self._retry_seconds))
        elif not self.response.done():
            digest, download = self._digest.intdigest(), b"".join(self._chunks)
            self.response.set_result(
                ReplayResponse(
                    self._message or b"", self._download_bytes, digest, download, self._message_time
                )
            )

    def fail(self, error: Exception) -> None:
        if not self.response.done():
            self.response.set_exception(error)


class Connection(asyncio.BufferedProtocol):
    def __init__(self, tls_context: ssl.SSLContext, host: str, timeout_seconds: float) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = tls_context.wrap_bio(self._incoming, self._outgoing, server_hostname=host)
        self._timeout_seconds = timeout_seconds
        self._parser: _ResponseParser | None = None
        self._progress_time = 0.0
        self._has_input = asyncio.Event()
        self.received_bytes = 0
        """Of TLS records, those of the handshake included."""

    async def complete_handshake(self) -> None:
        while True:
            with suppress(ssl.SSLWantReadError):
                return self._tls.do_handshake()
            self._write_data(self._outgoing.read())
            self._has_input.clear()
            await self._has_input.wait()

    async def post(
        self, body: bytes, bytes_per_second: float, keeps_download: bool
    ) -> ReplayResponse:
        """Raise StatusError, or OSError if the gateway fails or is silent for the timeout."""
        self._write_data(self._outgoing.read())  # The end of the handshake.
        self._parser = parser = _ResponseParser(keeps_download)
        head = b"POST / HTTP/1.1\r\nHost:s\r\nContent-Length:%d\r\n\r\n" % len(body)
        self._tls.write(head + body)
        data, start_time = memoryview(self._outgoing.read()), time.monotonic()
        step = len(data) if math.isinf(bytes_per_second) else _PACKET_BYTES
        for offset in range(0, len(data), step):
            if (delay := start_time + offset / bytes_per_second - time.monotonic()) > 0:
                await asyncio.sleep(delay)
            if parser.response.done() or self._transport.is_closing():
                break
            self._transport.write(data[offset : offset + step])
        self._progress_time = time.monotonic()
        while not parser.response.done():
            remaining_seconds = self._progress_time + self._timeout_seconds - time.monotonic()
            if remaining_seconds <= 0:
                parser.fail(TimeoutError(f"the gateway was silent for {self._timeout_seconds} s"))
            await asyncio.wait([parser.response], timeout=remaining_seconds)
        return parser.response.result()

    def _write_data(self, data: bytes) -> None:
        if self._transport.is_closing():
            raise ConnectionError("the gateway closed the connection")
        self._transport.write(data)

    def close(self) -> None:
        self._transport.abort()  # Like the agent, it sends no closing alert.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._has_input.set()
        if self._parser is not None:
            self._parser.fail(ConnectionError(str(exc or "the gateway closed the connection")))

    def get_buffer(self, sizehint: int) -> memoryview:
        return _RECEIVE_BUFFER

    def buffer_updated(self, nbytes: int) -> None:
        self._progress_time = time.monotonic()
        self.received_bytes += nbytes
        self._incoming.write(_RECEIVE_BUFFER[:nbytes])
        self._has_input.set()
        with suppress(ssl.SSLWantReadError):
            while self._parser and (data := self._tls.read(len(_RECEIVE_BUFFER))):
                self._parser.http_parser.feed_data(data)


async def open_connection(
    address: str, tls_context: ssl.SSLContext, timeout_seconds: float, has_agent_options: bool
) -> Connection:
    host, _, port = address.rpartition(":")
    host, loop = host.strip("[]"), asyncio.get_running_loop()
    connection = Connection(tls_context, host, timeout_seconds)
    async with asyncio.timeout(timeout_seconds):
        with ExitStack() as stack:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            raw_socket = stack.enter_context(socket.socket(family))
            raw_socket.setblocking(False)
            for option in _AGENT_SOCKET_OPTIONS if has_agent_options else ():
                raw_socket.setsockopt(*option)
            await loop.sock_connect(raw_socket, (host, int(port)))
            await loop.create_connection(lambda: connection, sock=raw_socket)
            stack.callback(connection.close)
            await connection.complete_handshake()
            stack.pop_all()
    return connection
