"""A blocking HTTPS client that spends as few packets as it can, all of them metered."""

import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import suppress
from http import HTTPStatus
from typing import Any, NamedTuple

from sparsefed.device.http_response import Response
from sparsefed.device.meter import WireMeter
from sparsefed.device.metered_socket import MeteredSocket
from sparsefed.errors import InputError
from sparsefed.protocol.credentials import get_authority_generation, get_server_name
from sparsefed.protocol.framing import RENEWAL_REQUIRED_STATUS

CHECK_IN_WIRE_BYTES = 2_000
"""A new connection, a check-in, a reply without parts, and the close."""
EXCHANGE_WIRE_BYTES = 600
"""A request without a payload on an open connection, and a reply without parts."""

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, which the ssl module does not name.
_VERIFY_NO_CHECK_TIME = 0x200000
_TLS_RECORD_BYTES = 16_384
_TLS_RECORD_OVERHEAD_BYTES = 22
_HANDSHAKE_RESPONSE_BYTES = 700
_NAME_LOOKUP_BYTES = 600
_STATUS_REMEDIES: dict[int, str] = {
    HTTPStatus.UNAUTHORIZED: ": the cluster refuses this credential; enroll or provision it",
    RENEWAL_REQUIRED_STATUS: ": the credential was rotated, and the agent renews it next",
    HTTPStatus.UPGRADE_REQUIRED: ": the agent and the cluster have different protocol versions",
}


class _Endpoint(NamedTuple):
    host: bytes
    """With a str, `getaddrinfo` would load the IDNA codec and its tables even for an IP address."""
    port: int
    is_name: bool


class StatusError(Exception):
    """The response has another HTTP status than 200, so it carries no verdict."""

    def __init__(self, status: int, retry_seconds: float) -> None:
        remedy = _STATUS_REMEDIES.get(status, "")
        super().__init__(f"the gateway answered with HTTP status {status}{remedy}")
        self.status = status
        self.retry_seconds = retry_seconds


class _GatewayContext(ssl.SSLContext):
    """Names its authority in place of the host, so that a gateway can serve all authorities."""

    server_name: bytes | None = None

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        options["server_hostname"] = self.server_name
        return super().wrap_bio(*arguments, **options)

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        options["server_hostname"] = self.server_name
        return super().wrap_socket(*arguments, **options)


def create_ssl_context(authority_certificate: str) -> ssl.SSLContext:
    """Return a TLS 1.3 context that trusts only the cluster's gateway authority.

    That authority signs nothing but gateways, so host names need no check. Validity dates are not
    checked either, because an access point boots in 1970.
    """
    context = _GatewayContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_flags |= _VERIFY_NO_CHECK_TIME
    context.options = (context.options | ssl.OP_NO_TICKET) & ~ssl.OP_ENABLE_MIDDLEBOX_COMPAT
    # From 3.5 on, OpenSSL's default adds a post-quantum key share of over 1 kB to each handshake.
    # Debian 12's Python 3.11.2 refuses this name, and its OpenSSL 3.0 prefers X25519 anyway.
    with suppress(ssl.SSLError):
        context.set_ecdh_curve("X25519")
    try:
        context.load_verify_locations(cadata=authority_certificate)
    except (ssl.SSLError, ValueError) as error:
        raise InputError(f"invalid authority_certificate: {error}") from error
    context.server_name = get_server_name(get_authority_generation(authority_certificate))
    return context


def _bound_ciphertext_bytes(size: int) -> int:
    return size + (size // _TLS_RECORD_BYTES + 1) * _TLS_RECORD_OVERHEAD_BYTES


class _TlsStream:
    """TLS through memory buffers, so that the last handshake message shares a request's packet."""

    def __init__(self, context: ssl.SSLContext, metered_socket: MeteredSocket) -> None:
        self._socket = metered_socket
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing)

    def perform_handshake(self) -> None:
        while True:
            try:
                return self._tls.do_handshake()
            except ssl.SSLWantReadError:
                if self._outgoing.pending:
                    self._socket.send(self._outgoing.read(), _HANDSHAKE_RESPONSE_BYTES)
                self._incoming.write(self._socket.receive())

    def write(self, data: bytes, response_bytes: int | None) -> None:
        self._tls.write(data)
        self._socket.send(self._outgoing.read(), response_bytes)

    def read(self, size: int) -> bytes:
        while True:
            try:
                if data := self._tls.read(size):
                    return data
                raise ConnectionResetError("the gateway closed the TLS connection")
            except ssl.SSLWantReadError:
                self._incoming.write(self._socket.receive())


class Transport:
    """At most one connection to one of the gateways. A failure selects the next address.

    `get_header` returns extra header lines for the next request, each with its line ending.
    `timeout_seconds` is the real time for which a gateway may be silent.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        context: ssl.SSLContext,
        create_socket: Callable[[socket.AddressFamily], socket.socket] = socket.socket,
        get_header: Callable[[], bytes] = bytes,
        timeout_seconds: float = 30.0,
    ) -> None:
        if not addresses:
            raise InputError("the credential has no gateway address")
        self._endpoints = [_parse_address(address) for address in addresses]
        self.context = context
        self._create_socket = create_socket
        self._get_header = get_header
        self._timeout_seconds = timeout_seconds
        self._resolved: dict[_Endpoint, list[tuple[socket.AddressFamily, Any]]] = {}
        self._socket: MeteredSocket | None = None
        self._stream: _TlsStream | None = None

    def is_connected(self) -> bool:
        return self._socket is not None and self._socket.is_established()

    def rotate_addresses(self, count: int = 1) -> None:
        """Skip `count` addresses for the next connection."""
        count %= len(self._endpoints)
        self._endpoints = self._endpoints[count:] + self._endpoints[:count]

    def connect(self, meter: WireMeter, wire_bytes: int, poll: Callable[[], None]) -> None:
        """Open a new connection if `wire_bytes` fit. `poll` is called before each blocking step."""
        self.close()
        meter.require_bytes(wire_bytes)
        family, address = self._resolve_address(meter)
        raw_socket = self._create_socket(family)
        try:
            self._socket = MeteredSocket(raw_socket, meter, self._timeout_seconds, poll)
        except OSError:
            raw_socket.close()
            raise
        self._socket.connect(address, wire_bytes)
        self._stream = _TlsStream(self.context, self._socket)
        self._stream.perform_handshake()

    def post(self, body: bytes, response_bytes: int | None) -> Response:
        """Send a request and return its response, of which the caller must read the whole body."""
        assert self._socket is not None
        assert self._stream is not None
        head = b"POST / HTTP/1.1\r\nHost:s\r\nContent-Length:%d\r\n" % len(body)
        self._stream.write(b"".join((head, self._get_header(), b"\r\n", body)), response_bytes)
        response = Response(self._stream.read)
        self._socket.limit_response(_bound_ciphertext_bytes(response.total_bytes))
        if response.status != HTTPStatus.OK:
            raise StatusError(response.status, response.retry_seconds)
        return response

    def settle_bytes(self) -> None:
        """Charge the bytes so far, before the connection becomes idle."""
        if self._socket is not None:
            self._socket.settle_bytes()

    def close(self, error: Exception | None = None) -> None:
        """Close the connection, if there is one. `error` is the failure that ends it."""
        metered_socket, self._socket, self._stream = self._socket, None, None
        if metered_socket is not None:
            metered_socket.close(error)
        if error is not None:
            # A name is looked up again when each of its IP addresses has failed.
            del self._resolved.get(self._endpoints[0], [])[:1]
            self.rotate_addresses()

    def _resolve_address(self, meter: WireMeter) -> tuple[socket.AddressFamily, Any]:
        endpoint = self._endpoints[0]
        if not self._resolved.get(endpoint):
            if endpoint.is_name:
                # The resolver has its own socket, so its packets get a fixed charge.
                meter.reserve(_NAME_LOOKUP_BYTES)
                meter.settle_bytes(_NAME_LOOKUP_BYTES)
            results = socket.getaddrinfo(endpoint.host, endpoint.port, type=socket.SOCK_STREAM)
            self._resolved[endpoint] = [(family, address) for family, _, _, _, address in results]
        return self._resolved[endpoint][0]


def _parse_address(address: str) -> _Endpoint:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
        raise InputError(f"the gateway address {address!r} is not host:port")
    host = host.strip("[]")
    is_name = not _is_ip_address(host)
    try:
        return _Endpoint(host.encode("idna" if is_name else "utf-8"), int(port), is_name)
    except UnicodeError as error:
        raise InputError(f"the gateway address {address!r} has an invalid host name") from error


def _is_ip_address(host: str) -> bool:
    try:
        socket.getaddrinfo(host.encode(), None, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        return False
    return True
