"""TLS directly on a non-blocking socket, for the bulk traffic of blobs.

pyOpenSSL brings its own OpenSSL, whose AES-GCM is four times as fast as that of Debian 12's `ssl`
module. Without a transport in between, a connection has no buffer beyond one TLS record.
See journal/gateway-server.md.
"""

import asyncio
import ipaddress
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self, TypeVar

import aiohappyeyeballs
from cryptography import x509
from OpenSSL import SSL

from sparsefed.errors import InputError

# A slow transfer may take any time, but a stalled one is dropped.
PROGRESS_TIMEOUT_SECONDS = 60.0
HANDSHAKE_TIMEOUT_SECONDS = 30.0
RECORD_BYTES = 16_384

_MINIMUM_OPENSSL_VERSION = 0x4000_0000
# OpenSSL's SSL_MODE_ENABLE_PARTIAL_WRITE, with which a call returns after each record.
_MODE_PARTIAL_WRITE = 1

ResultT = TypeVar("ResultT")


def check_openssl_version() -> None:
    """Older releases let one connection's error fail the next one."""
    if SSL.OPENSSL_VERSION_NUMBER < _MINIMUM_OPENSSL_VERSION:
        raise InputError(
            f"the package cryptography uses {SSL.OpenSSL_version(SSL.OPENSSL_VERSION).decode()}, "
            "but a node needs OpenSSL 4.0 or later; install the package's wheel"
        )


def create_tls_context(identity_path: Path, authority_path: Path | None = None) -> SSL.Context:
    """Return the context for the certificate and private key in the file `identity_path`.

    With `authority_path`, the other side needs a certificate from that authority.
    """
    context = SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    # Every TLS 1.3 client has this suite, and it is as strong as the X25519 key exchange.
    context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")
    context.use_certificate_chain_file(identity_path)
    context.use_privatekey_file(identity_path)
    if authority_path is not None:
        context.load_verify_locations(authority_path)
        context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
    # Tickets and closing alerts would cost bytes of the budget, and resumption saves none.
    # OpenSSL 4.0 also needs `process.openssl_config`.
    context.set_options(SSL.OP_NO_TICKET | SSL.OP_IGNORE_UNEXPECTED_EOF)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    context.set_mode(SSL.MODE_RELEASE_BUFFERS)
    context.clear_mode(_MODE_PARTIAL_WRITE)
    return context


class TlsStream:
    """For one task at a time. A read first completes the handshake.

    The methods raise ConnectionError after a failure or the peer's close, and TimeoutError.
    """

    def __init__(self, context: SSL.Context, connected_socket: socket.socket) -> None:
        connected_socket.setblocking(False)
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self._socket = connected_socket
        self._descriptor = connected_socket.fileno()
        self._tls = SSL.Connection(context, connected_socket)
        self._tls.set_accept_state()
        self._loop = asyncio.get_running_loop()
        self._is_watching_reads = False
        self._readable: asyncio.Future[None] | None = None

    @classmethod
    async def connect(cls, context: SSL.Context, host: str, port: int) -> Self:
        """Return a connection to a server whose certificate names `host`, or raise OSError."""
        stream = cls(context, await _connect_socket(host, port))
        try:
            stream._tls.set_connect_state()
            await stream.perform_handshake()
            _check_host(stream._tls, host)
        except BaseException:
            stream.close()
            raise
        return stream

    async def perform_handshake(self) -> None:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
            await self._retry(SSL.Connection.do_handshake, self._tls)

    async def receive(self, timeout_seconds: float | None = None) -> bytes:
        """Return the content of the next record, all of which must arrive in the timeout."""
        deadline = None if timeout_seconds is None else self._loop.time() + timeout_seconds
        return await self._retry(self._tls.recv, RECORD_BYTES, deadline)

    async def send(self, chunks: Sequence[bytes | memoryview]) -> None:
        """Send `chunks` in as few records and packets as is cheap."""
        if sum(map(len, chunks)) <= 8 * RECORD_BYTES:
            chunks = [b"".join(chunks)]
        if len(chunks) == 1 and len(chunks[0]) <= RECORD_BYTES:
            await self._retry(self._tls.send, chunks[0])
            return
        # Otherwise each record would end in a partly filled packet.
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        for chunk in filter(None, chunks):
            await self._retry(self._tls.send, chunk)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)

    def close(self) -> None:
        self._stop_watching_reads()
        self._socket.close()

    async def _retry(
        self,
        operation: Callable[..., ResultT],
        argument: object,
        deadline: float | None = None,
    ) -> ResultT:
        while True:
            try:
                return operation(argument)
            except SSL.WantReadError:
                wait = self._wait_until_readable
            except SSL.WantWriteError:
                wait = self._wait_until_writable
            except SSL.Error as error:
                raise ConnectionError(f"the TLS connection ended: {error!r}") from None
            seconds = PROGRESS_TIMEOUT_SECONDS if deadline is None else deadline - self._loop.time()
            if seconds <= 0:
                raise TimeoutError("the connection is too slow")
            await wait(seconds)

    async def _wait_until_readable(self, timeout_seconds: float) -> None:
        # The registration outlasts the wait, because changing it takes several system calls.
        if not self._is_watching_reads:
            self._is_watching_reads = True
            self._loop.add_reader(self._descriptor, self._handle_readable)
        self._readable = self._loop.create_future()
        await self._wait_for(self._readable, timeout_seconds)

    def _handle_readable(self) -> None:
        if self._readable is None or self._readable.done():
            self._stop_watching_reads()
        else:
            self._readable.set_result(None)

    def _stop_watching_reads(self) -> None:
        if self._is_watching_reads:
            self._is_watching_reads = False
            self._loop.remove_reader(self._descriptor)

    async def _wait_until_writable(self, timeout_seconds: float) -> None:
        writable = self._loop.create_future()
        self._loop.add_writer(self._descriptor, _resolve_future, writable)
        try:
            await self._wait_for(writable, timeout_seconds)
        finally:
            self._loop.remove_writer(self._descriptor)

    async def _wait_for(self, future: asyncio.Future[None], timeout_seconds: float) -> None:
        timer = self._loop.call_later(timeout_seconds, _expire_future, future)
        try:
            await future
        finally:
            timer.cancel()


async def _connect_socket(host: str, port: int) -> socket.socket:
    loop = asyncio.get_running_loop()
    addresses = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return await aiohappyeyeballs.start_connection(addresses, loop=loop)


def _check_host(connection: SSL.Connection, host: str) -> None:
    certificate = connection.get_peer_certificate(as_cryptography=True)
    assert certificate is not None  # TLS 1.3 servers always send one.
    expected: object = host.lower()
    with suppress(ValueError):
        expected = ipaddress.ip_address(host)
    # The cluster's authority issues no wildcards, so only an equal name matches.
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    hosts = [*map(str.lower, names.get_values_for_type(x509.DNSName))]
    if expected not in [*hosts, *names.get_values_for_type(x509.IPAddress)]:
        raise ConnectionError(f"the server's certificate is not for {host}")


def _resolve_future(future: asyncio.Future[None]) -> None:
    if not future.done():
        future.set_result(None)


def _expire_future(future: asyncio.Future[None]) -> None:
    if not future.done():
        future.set_exception(TimeoutError("the connection made no progress"))
