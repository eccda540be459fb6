"""A blocking HTTPS client that spends as few packets as it can, all of them metered."""

import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import cached_property, partial
from http import HTTPStatus
from typing import Any

from sparsefed.device.host import Host
from sparsefed.device.http_response import Response
from sparsefed.device.meter import BudgetExhaustedError, WireMeter
from sparsefed.device.metered_socket import Hedge, MeteredSocket, Timeouts, estimate_wire_bytes
from sparsefed.device.routing.hedging import HedgePolicy
from sparsefed.device.routing.proxy import TUNNEL_WIRE_BYTES, Proxy
from sparsefed.device.routing.router import Router
from sparsefed.errors import InputError
from sparsefed.protocol.credentials import get_authority_generation, get_server_name
from sparsefed.protocol.framing import FIRST_INTERIM_SECONDS, RENEWAL_REQUIRED_STATUS
from sparsefed.protocol.priority import DEFERRABLE_PROTOCOL
from sparsefed.protocol.slack import (
    MINIMUM_DAILY_BYTES,
    compute_retransmission_bytes,
    compute_segment_bytes,
)
from sparsefed.units import SECONDS_PER_DAY

CHECK_IN_WIRE_BYTES = 2_000
"""A new connection, a check-in, a reply without parts, and the close."""
EXCHANGE_WIRE_BYTES = 600
"""A request without a payload on an open connection, and a reply without parts."""

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, which the ssl module does not name.
_VERIFY_NO_CHECK_TIME = 0x200000
_TLS_RECORD_BYTES = 16_384
_TLS_RECORD_OVERHEAD_BYTES = 22
_HANDSHAKE_RESPONSE_BYTES = 700
# The TCP payload of a handshake, a check-in and its reply.
_CHECK_IN_PAYLOAD_BYTES = 1_400
# Deferring a payload costs about 250 wire bytes, which a small model's budget cannot spare.
_MINIMUM_DEFERRED_BYTES = 8_192
SHORTEST_TIMEOUT_SECONDS = FIRST_INTERIM_SECONDS + 0.5
# The kernel measures only the link to the proxy, which hides a slow link behind it.
_SHORTEST_PROXY_TIMEOUT_SECONDS = 5.0
TIMEOUT_GROWTH_FACTOR = 4
_MAXIMUM_TIMEOUT_GROWTH_COUNT = 3
# A cluster with this many further addresses can serve while a second node is dead too.
_SPARE_ADDRESS_COUNT = 3
_SPARE_HANDSHAKE_SECONDS = 0.5
# A hedge needs this multiple of what the first connection can still cost, so that training goes on.
_HEDGE_RESERVE_FACTOR = 4
# The first connection's own retransmissions, beyond which a hedge ends.
_HEDGE_HEADROOM_BYTES = 16_384
_STATUS_HINTS: dict[int, str] = {
    HTTPStatus.UNAUTHORIZED: ": the cluster refuses this credential; enroll or provision it",
    RENEWAL_REQUIRED_STATUS: ": the credential was rotated, and the agent renews it next",
    HTTPStatus.GONE: ": the cluster has removed this model",
    HTTPStatus.UPGRADE_REQUIRED: ": the agent and the cluster have different protocol versions",
}


class StatusError(Exception):
    """The response has another HTTP status than 200, so it carries no verdict."""

    def __init__(self, status: int, retry_seconds: float) -> None:
        hint = _STATUS_HINTS.get(status, "")
        super().__init__(f"the gateway answered with HTTP status {status}{hint}")
        self.status = status
        self.retry_seconds = retry_seconds
        self.is_node_isolated = status == HTTPStatus.SERVICE_UNAVAILABLE and not retry_seconds


class _HedgeAnsweredError(Exception):
    """Ends the wait on the first connection, which the hedge has replaced."""


class _GatewayContext(ssl.SSLContext):
    """Names its authority in place of the host, so that a gateway can serve all authorities."""

    server_name: bytes | None = None
    authority_certificate = ""

    @cached_property
    def deferrable_context(self) -> ssl.SSLContext:
        context = create_ssl_context(self.authority_certificate)
        context.set_alpn_protocols([DEFERRABLE_PROTOCOL])
        return context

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
    context.authority_certificate = authority_certificate
    return context


def select_ssl_context(context: ssl.SSLContext, is_deferrable: bool) -> ssl.SSLContext:
    """Return `context`, or its copy for connections with the mark of `protocol.priority`."""
    if is_deferrable and isinstance(context, _GatewayContext):
        return context.deferrable_context
    return context


def is_payload_deferred(payload: bytes) -> bool:
    """Return whether `payload` is sent only after an interim response."""
    return len(payload) >= _MINIMUM_DEFERRED_BYTES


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

    def get_channel_binding(self) -> bytes:
        # The ssl module has no exporter. For TLS 1.3, this type is the client's Finished message.
        if not (binding := self._tls.get_channel_binding("tls-unique")):
            raise ssl.SSLError("the ssl module provides no channel binding for TLS 1.3")
        return binding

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
    """One connection to one of the gateways. With `is_hedging`, a second one may race it.

    `get_header` returns extra header lines for the next request, each with its line ending.
    `timeout_seconds` is the longest real time for which a gateway may be silent. The timeout starts
    much lower, grows when it expires, and shrinks with each connection that has no error.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        context: ssl.SSLContext,
        create_socket: Callable[[socket.AddressFamily], socket.socket] = socket.socket,
        get_header: Callable[[], bytes] = bytes,
        timeout_seconds: float = 30.0,
        proxy: Proxy | None = None,
        is_hedging: bool = False,
    ) -> None:
        self.router = Router(addresses)
        self.tunnel_bytes = TUNNEL_WIRE_BYTES if proxy else 0
        """What a new connection costs beyond a direct one."""
        self.context = context
        self.is_deferrable = False
        """Whether new connections have the mark of `protocol.priority`."""
        self._create_socket = create_socket
        self._get_header = get_header
        self._proxy = proxy
        shortest_seconds = _SHORTEST_PROXY_TIMEOUT_SECONDS if proxy else SHORTEST_TIMEOUT_SECONDS
        self._timeouts = self._initial_timeouts = Timeouts(shortest_seconds, timeout_seconds)
        self._spare_address_count = 0
        """From a first failure until the next connection: the addresses that remain."""
        self._is_gateway = proxy is None
        self._socket: MeteredSocket | None = None
        self._stream: _TlsStream | None = None
        self._has_response = False
        self._is_hedging = is_hedging and proxy is None
        self._hedge_policy = HedgePolicy()
        self._check_original: Callable[[], None] | None = None

    def is_connected(self) -> bool:
        """Return whether the next request can use the current connection."""
        connection = self._socket
        return connection is not None and connection.is_established() and connection.fits_budget()

    def count_routing_bytes(self, uptime: float) -> int:
        """Return what the next connection costs beyond a direct one to an IP address."""
        endpoint = self._proxy.endpoint if self._proxy else self.router.find_endpoint(uptime)
        return self.tunnel_bytes + self.router.count_lookup_bytes(endpoint)

    def compute_wait_seconds(self, meter: WireMeter, wire_bytes: int, uptime: float) -> float:
        """Return the time until `meter` allows a new connection for an exchange of `wire_bytes`.

        The meter's observer gets the cause of a wait.
        """
        meter.is_peer_gateway = self._is_gateway
        wire_bytes += self.count_routing_bytes(uptime) + self._count_segmentation_bytes(meter)
        slack_bytes = self.count_slack_bytes(meter)
        required_bytes = max(wire_bytes + slack_bytes, MINIMUM_DAILY_BYTES)
        if required_bytes <= meter.daily_bytes:
            if wait_seconds := meter.get_wait_seconds(wire_bytes, slack_bytes):
                meter.observer.record_budget_wait(wait_seconds)
            return wait_seconds
        meter.observer.record_insufficient_budget(
            meter.daily_bytes, required_bytes, self._is_gateway
        )
        self._is_gateway = self._proxy is None  # The next day's peer may be a gateway again.
        return SECONDS_PER_DAY

    def _count_segmentation_bytes(self, meter: WireMeter) -> int:
        """Return what a check-in costs more in the reduced segments for a peer of another kind."""
        planned_bytes, size = (
            estimate_wire_bytes(
                _CHECK_IN_PAYLOAD_BYTES, compute_segment_bytes(meter.daily_bytes, is_gateway)
            )
            for is_gateway in (True, self._is_gateway)
        )
        return size - planned_bytes

    def count_slack_bytes(self, meter: WireMeter) -> int:
        """Return the bytes that the retransmissions of the current or last peer can take."""
        return compute_retransmission_bytes(meter.daily_bytes, self._is_gateway)

    def count_overhead_bytes(self) -> int:
        """Return what the current connection needs beyond one with a gateway over IPv4."""
        return self._socket.count_overhead_bytes() if self._socket else 0

    def can_afford_upload(self, size: int) -> bool:
        """Return whether the meter can pay for `size` payload bytes, after `commit_bytes`."""
        overhead_bytes = EXCHANGE_WIRE_BYTES if self.is_connected() else CHECK_IN_WIRE_BYTES
        return self._socket is None or self._socket.can_afford_request(size, overhead_bytes)

    def connect(self, meter: WireMeter, wire_bytes: int, host: Host) -> None:
        """Open a new connection if `wire_bytes` fit. `host` is polled before each blocking step."""
        self.close()
        self._meter, self._host, start = meter, host, host.get_uptime()
        self._has_response = False
        hedge = self._create_hedge(partial(self._open_connection, wire_bytes, is_deferrable=True))
        with suppress(_HedgeAnsweredError):
            self._open_connection(wire_bytes, hedge)
        self._hedge_policy.handshake_seconds = host.get_uptime() - start

    def _open_connection(
        self, wire_bytes: int, hedge: Hedge | None = None, is_deferrable: bool = False
    ) -> None:
        meter, host = self._meter, self._host
        wire_bytes += self.tunnel_bytes
        meter.require_bytes(wire_bytes)
        gateway = self.router.select_endpoint(host.get_uptime())
        endpoint = self._proxy.endpoint if self._proxy else gateway
        family, address = self.router.resolve_endpoint(
            endpoint, meter, host.get_uptime(), host.poll
        )
        timeouts = self._timeouts
        if self._spare_address_count >= _SPARE_ADDRESS_COUNT and self._proxy is None:
            timeouts = timeouts._replace(minimum_seconds=_SPARE_HANDSHAKE_SECONDS)
        self._spare_address_count = 0
        # The segment size is fixed before the SYN-ACK shows the kind of peer.
        for _ in range(2):
            self.close()
            raw_socket = self._create_socket(family)
            try:
                self._socket = MeteredSocket(raw_socket, meter, timeouts, host, self._is_gateway)
            except OSError:
                raw_socket.close()
                raise
            self._socket.hedge = hedge
            self._socket.check_original = self._check_original
            self._socket.connect(address, wire_bytes)
            hedge = self._socket.hedge
            self._is_gateway = meter.is_peer_gateway = self._socket.is_gateway
            if self._socket.fits_budget():
                break
        else:
            raise ConnectionAbortedError("the address alternates between a gateway and a proxy")
        segmentation_bytes = self._count_segmentation_bytes(meter)
        meter.require_bytes(wire_bytes + segmentation_bytes, self.count_slack_bytes(meter))
        if self._proxy:
            self._proxy.open_tunnel(self._socket, gateway)
        self._stream = _TlsStream(
            select_ssl_context(self.context, is_deferrable or self.is_deferrable), self._socket
        )
        try:
            self._stream.perform_handshake()
        except (ConnectionResetError, ssl.SSLError) as error:
            if self._proxy is None:
                raise
            raise ConnectionResetError(
                f"TLS failed inside the proxy's tunnel ({error}); the proxy must neither terminate "
                "TLS nor filter by its server name, which is absent or not a host name"
            ) from error
        self._socket.widen_window()
        self._socket.timeouts, self._socket.hedge = self._timeouts, None

    def _create_hedge(self, repeat_wait: Callable[[], None]) -> Hedge | None:
        """After a failure, the timeouts and the backoff decide instead."""
        uptime, policy, router = self._host.get_uptime(), self._hedge_policy, self.router
        if not self._is_hedging or router.failure_count or router.count_alternatives(uptime) < 2:
            return None
        if not policy.can_hedge(self._meter.daily_bytes, uptime):
            return None
        return Hedge(policy.compute_delay_seconds(), partial(self._race, repeat_wait))

    def _race(self, repeat_wait: Callable[[], None]) -> None:
        """Call `repeat_wait` for another gateway, until it returns or the current one answers.

        In the first case, make its connection the current one, and raise _HedgeAnsweredError.
        """
        meter, original, uptime = self._meter, self._socket, self._host.get_uptime()
        assert original is not None
        size = original.bound_unread_bytes() + _HEDGE_HEADROOM_BYTES
        if _HEDGE_RESERVE_FACTOR * size > meter.get_remaining_bytes():
            return

        def check_original() -> None:
            if original.has_answered() or original.bound_unread_bytes() > size:
                raise InterruptedError

        self._hedge_policy.record_hedge(meter.daily_bytes, uptime)
        state, route = (original, self._stream, self._is_gateway), self.router.avoid_route(uptime)
        with meter.reserve_separately(size):
            self._socket, self._stream, self._check_original = None, None, check_original
            try:
                repeat_wait()
            except BaseException as error:
                second, (self._socket, self._stream, self._is_gateway) = self._socket, state
                if not isinstance(error, InterruptedError):
                    self.router.avoid_route(uptime)
                self.router.restore_route(route)
                if second is not None:
                    second.close(TimeoutError())
                if not isinstance(error, OSError | BudgetExhaustedError):
                    raise
                return
            finally:
                self._check_original = None
        self._drop_original(original)
        raise _HedgeAnsweredError

    def _drop_original(self, original: MeteredSocket) -> None:
        assert self._socket is not None
        self._socket.check_original = None
        with ExitStack() as stack:
            try:
                stack.enter_context(
                    self._meter.reserve_separately(self._socket.bound_unread_bytes())
                )
            finally:
                original.close(TimeoutError())

    def get_channel_binding(self) -> bytes:
        """Return a value that only the two ends of the current connection share."""
        assert self._stream is not None
        return self._stream.get_channel_binding()

    def post(self, message: bytes, response_bytes: int | None, payload: bytes = b"") -> Response:
        """Send a request and return its response, of which the caller must read the whole body.

        A large `payload` waits for an interim response, so that a failed node does not get it.
        So does any payload whose request can be hedged.
        """
        size = len(message) + len(payload)
        head = b"POST / HTTP/1.1\r\nHost:s\r\nContent-Length:%d\r\n%b" % (size, self._get_header())

        def send_request(hedge: Hedge | None = None) -> None:
            assert self._socket is not None
            assert self._stream is not None
            self._socket.start_request()
            if is_deferred:
                self._stream.write(head + b"Expect:100-continue\r\n\r\n" + message, response_bytes)
                if hedge or self._check_original:
                    self._socket.wait_for_response(hedge)
            else:
                self._stream.write(head + b"\r\n" + message + payload, response_bytes)

        def repeat_request() -> None:
            segment_bytes = compute_segment_bytes(self._meter.daily_bytes)
            self._open_connection(CHECK_IN_WIRE_BYTES + estimate_wire_bytes(size, segment_bytes))
            send_request()

        hedge = self._create_hedge(repeat_request) if payload and self._has_response else None
        is_deferred = hedge is not None or is_payload_deferred(payload)
        with suppress(_HedgeAnsweredError):
            send_request(hedge)
        metered_socket, stream = self._socket, self._stream
        assert metered_socket is not None
        assert stream is not None

        def handle_interim(head_bytes: int) -> None:
            nonlocal is_deferred
            if is_deferred:
                is_deferred = False
                stream.write(payload, response_bytes)
            else:
                metered_socket.skip_interim_response(_bound_ciphertext_bytes(head_bytes))

        response = Response(stream.read, handle_interim)
        self._has_response = True
        metered_socket.limit_response(_bound_ciphertext_bytes(response.total_bytes))
        if response.status != HTTPStatus.OK:
            raise StatusError(response.status, response.retry_seconds)
        self.router.record_success()
        return response

    def commit_bytes(self) -> None:
        """Charge the bytes so far, before the connection becomes idle."""
        if self._socket is not None:
            self._socket.commit_bytes()

    def close(self, error: Exception | None = None) -> None:
        """Close the connection, if there is one. `error` is the failure that ends it."""
        metered_socket, self._socket, self._stream = self._socket, None, None
        if metered_socket is not None:
            # One silent node among several is no sign of a slow link.
            if error is None or (isinstance(error, TimeoutError) and not self._spare_address_count):
                self._scale_timeout(TIMEOUT_GROWTH_FACTOR if error else 1 / 2)
            metered_socket.close(error)

    def fail_over(self, error: Exception, uptime: float) -> bool:
        """Avoid the address that caused `error`. Return whether a retry may succeed at once."""
        status = error.status if isinstance(error, StatusError) else None
        if isinstance(error, BudgetExhaustedError) or status in (
            RENEWAL_REQUIRED_STATUS,
            HTTPStatus.GONE,
        ):
            return False
        self.router.record_failure(uptime)
        is_first_failure = self.router.failure_count == 1
        alternative_count = self.router.count_alternatives(uptime)
        self._spare_address_count = alternative_count if is_first_failure else 0
        # A load balancer has other nodes behind the same address.
        if isinstance(error, TimeoutError | ConnectionResetError | BrokenPipeError):
            return is_first_failure or alternative_count > 0
        # An overloaded cluster gets at most one request before the time that it has named.
        may_retry = isinstance(error, StatusError) and (is_first_failure or not error.retry_seconds)
        is_unavailable = status == HTTPStatus.SERVICE_UNAVAILABLE and may_retry
        is_node_fault = isinstance(error, OSError) or is_unavailable
        return is_node_fault and alternative_count > 0

    def resume_failover(self, failure_count: int) -> None:
        """Continue after the `failure_count` consecutive failures of earlier processes.

        A device that restarts between its attempts would otherwise repeat only the first one.
        """
        self.router.resume_failover(failure_count)
        for _ in range(min(failure_count - 1, _MAXIMUM_TIMEOUT_GROWTH_COUNT)):
            self._scale_timeout(TIMEOUT_GROWTH_FACTOR)

    def _scale_timeout(self, factor: float) -> None:
        shortest_seconds, longest_seconds = self._initial_timeouts
        seconds = max(self._timeouts.minimum_seconds * factor, shortest_seconds)
        self._timeouts = Timeouts(min(seconds, longest_seconds), longest_seconds)
