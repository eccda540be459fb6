"""The load generator's HTTPS connection. It hashes a download instead of storing it.

A general HTTP client takes several times the CPU of the gateway that it is to measure. asyncio's
TLS cannot pace the packets of a record, and the kernel's pacing sends large bursts on a short path.
"""

import asyncio
import functools
import math
import socket
import ssl
import struct
import time
from contextlib import ExitStack, suppress
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple, cast

import httptools
import xxhash

from sparsefed.device.metered_socket import REQUEST_AGE_FACTOR
from sparsefed.device.transport import StatusError
from sparsefed.protocol import framing

# The connections of a process share it, because each consumes its content at once.
_RECEIVE_BUFFER = memoryview(bytearray(1 << 18))
_PACKET_BYTES = 1_448
_PORT_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
# Once the even ports to an address are in use, Linux scans them all in each `connect`, for
# milliseconds. The load generator would then collapse before an overloaded cluster does.
_PORT_SHARE = 0.4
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
        self.first_byte: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Done after an interim response or a failure too."""
        self.http_parser = httptools.HttpResponseParser(self)
        self._retry_seconds = 0
        self._start = b""
        self._message: bytes | None = None
        self._message_time = 0.0
        self._download_bytes = 0
        self._digest = xxhash.xxh3_64()

    def on_message_begin(self) -> None:
        if not self.first_byte.done():
            self.first_byte.set_result(None)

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
        self.on_message_begin()
        if not self.response.done():
            self.response.set_exception(error)


class Connection(asyncio.BufferedProtocol):
    def __init__(
        self,
        tls_context: ssl.SSLContext,
        host: str,
        timeout_seconds: float,
        ports: asyncio.Semaphore,
    ) -> None:
        self._ports: asyncio.Semaphore | None = ports
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = tls_context.wrap_bio(self._incoming, self._outgoing, server_hostname=host)
        self._timeout_seconds = timeout_seconds
        self._parser: _ResponseParser | None = None
        self._deferred_payload = b""
        self._request_time, self._bytes_per_second = 0.0, math.inf
        self._progress_time = 0.0
        self._has_input = asyncio.Event()
        self.request_count = 0
        self.received_bytes = 0
        """Of TLS records, those of the handshake included."""

    async def complete_handshake(self) -> None:
        while True:
            with suppress(ssl.SSLWantReadError):
                return self._tls.do_handshake()
            self._write_data(self._outgoing.read())
            self._has_input.clear()
            await self._has_input.wait()

    async def send_request(
        self, body: bytes, deferred_payload: bytes, bytes_per_second: float, keeps_download: bool
    ) -> None:
        """`read_response` sends `deferred_payload`, once the gateway has asked for it."""
        self._write_data(self._outgoing.read())  # The end of the handshake.
        self._parser = _ResponseParser(keeps_download)
        self._deferred_payload, self._bytes_per_second = deferred_payload, bytes_per_second
        self._request_time, self.request_count = time.monotonic(), self.request_count + 1
        size = len(body) + len(deferred_payload)
        head = b"POST / HTTP/1.1\r\nHost:s\r\nContent-Length:%d\r\n" % size
        head += b"Expect:100-continue\r\n\r\n" if deferred_payload else b"\r\n"
        await self._send_paced(head + body)

    async def wait_for_first_byte(self) -> None:
        assert self._parser is not None
        await self._wait_for_future(self._parser.first_byte)
        if self._parser.response.done():
            self._parser.response.result()

    async def read_response(self) -> ReplayResponse:
        """Raise StatusError, or OSError if the gateway fails or is silent for the timeout."""
        assert self._parser is not None
        if self._deferred_payload:
            await self.wait_for_first_byte()
            await self._send_paced(self._deferred_payload)
        await self._wait_for_future(self._parser.response)
        return self._parser.response.result()

    async def _send_paced(self, plaintext: bytes) -> None:
        assert self._parser is not None
        self._tls.write(plaintext)
        data, start_time = memoryview(self._outgoing.read()), time.monotonic()
        step = len(data) if math.isinf(self._bytes_per_second) else _PACKET_BYTES
        for offset in range(0, len(data), step):
            if (delay := start_time + offset / self._bytes_per_second - time.monotonic()) > 0:
                await asyncio.sleep(delay)
            if self._parser.response.done() or self._transport.is_closing():
                break
            self._transport.write(data[offset : offset + step])
        self._progress_time = time.monotonic()

    async def _wait_for_future(self, future: asyncio.Future[Any]) -> None:
        assert self._parser is not None
        while not future.done():
            age_seconds = self._progress_time - self._request_time
            seconds = max(self._timeout_seconds, REQUEST_AGE_FACTOR * age_seconds)
            if (remaining_seconds := self._progress_time + seconds - time.monotonic()) <= 0:
                self._parser.fail(TimeoutError(f"the gateway was silent for {seconds:.3g} s"))
            await asyncio.wait([future], timeout=remaining_seconds)

    def _write_data(self, data: bytes) -> None:
        if self._transport.is_closing():
            raise ConnectionError("the gateway closed the connection")
        self._transport.write(data)

    def close(self) -> None:
        if self._parser is not None:
            self._parser.response.cancel()  # Nobody may be left to retrieve its error.
        self._transport.abort()  # Like the agent, it sends no closing alert.
        self.release_port()

    def release_port(self) -> None:
        if self._ports is not None:
            self._ports.release()
            self._ports = None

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


@functools.cache
def _resolve_address(address: str) -> tuple[int, Any]:
    """Return the family and the socket address. The event loop would use a thread each time."""
    host, _, port = address.rpartition(":")
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return family, socket.getaddrinfo(host.strip("[]"), port, family, socket.SOCK_STREAM)[0][4]


@functools.lru_cache(1_024)
def _get_port_semaphore(
    loop: asyncio.AbstractEventLoop, address: str, process_count: int
) -> asyncio.Semaphore:
    """Return what bounds the connections of `loop` to `address`."""
    first_port, last_port = map(int, _PORT_RANGE_PATH.read_text("ascii").split())
    return asyncio.Semaphore(math.ceil(_PORT_SHARE * (last_port - first_port) / process_count))


async def open_connection(
    address: str,
    tls_context: ssl.SSLContext,
    timeout_seconds: float,
    has_agent_options: bool,
    process_count: int,
) -> Connection:
    (family, socket_address), loop = _resolve_address(address), asyncio.get_running_loop()
    ports = _get_port_semaphore(loop, address, process_count)
    async with asyncio.timeout(timeout_seconds):
        await ports.acquire()
    connection = Connection(tls_context, socket_address[0], timeout_seconds, ports)
    async with asyncio.timeout(timeout_seconds):
        with ExitStack() as stack:
            stack.callback(connection.release_port)
            raw_socket = stack.enter_context(socket.socket(family))
            raw_socket.setblocking(False)
            for option in _AGENT_SOCKET_OPTIONS if has_agent_options else ():
                raw_socket.setsockopt(*option)
            await loop.sock_connect(raw_socket, socket_address)
            await loop.create_connection(lambda: connection, sock=raw_socket)
            stack.callback(connection.close)
            await connection.complete_handshake()
            stack.pop_all()
    return connection
