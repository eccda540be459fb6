"""A TCP connection whose every packet is charged to the wire meter. It needs Linux 5.4 or later."""

import errno
import os
import select
import socket
import struct
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from sparsefed.device.host import Host
from sparsefed.device.meter import WireMeter
from sparsefed.protocol.slack import (
    FULL_SEGMENT_BYTES,
    MAXIMUM_BUFFER_BYTES,
    compute_buffer_bytes,
    compute_download_slack_bytes,
    compute_ipv6_bytes,
    compute_margin_bytes,
    compute_retransmission_bytes,
    compute_segment_bytes,
    compute_upload_copy_bytes,
    count_retransmissions,
    is_gateway_window,
)

_TIMESTAMP_OPTION_BYTES = 12
# Ethernet, IP, and TCP with timestamps.
_PACKET_HEADER_BYTES = {socket.AF_INET: 14 + 20 + 32, socket.AF_INET6: 14 + 40 + 32}
_IPV4_HEADER_BYTES = _PACKET_HEADER_BYTES[socket.AF_INET]
_SYN_OPTION_BYTES = 8
_SACK_OPTION_BYTES = 20
# The two SYN segments, and the first request with its acknowledgement.
_OPENING_WIRE_BYTES = 600
# The reset that closes the connection, and one packet that crosses it.
_CLOSING_PACKET_COUNT = 2
# A FIN, its loss probe and its retransmissions within _CONNECT_TIMEOUT_SECONDS.
_MAXIMUM_FIN_COUNT = 7
# A peer's SYN-ACK, its acknowledgement of the FIN, and its own FIN.
_PEER_CONTROL_PACKET_COUNT = 3
# Short segments also count as copies, so a peer that sends only those must not cost the budget.
_MAXIMUM_COPY_COUNT = 5
_LOSS_OVERHEAD_DIVISOR = 14
# A peer's segments have at most half the window, and this one does not split a handshake.
_MINIMUM_HANDSHAKE_BUFFER_BYTES = 3_072
_SEND_CHUNK_BYTES = 16 * FULL_SEGMENT_BYTES
# Below the kernel's minimum retransmission timeout, so that the meter sees each retransmission.
_POLL_SECONDS = 0.1
_CONNECT_TIMEOUT_SECONDS = 5.0
# A request may be silent for this multiple of its age. A retry would take about as long again, and
# a gateway's interim responses come whenever the age has doubled.
REQUEST_AGE_FACTOR = 1.5
_RETRANSMISSION_TIMEOUT_COUNT = 3
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_TCP_ESTABLISHED, _TCP_FIN_WAIT2, _TCP_CLOSE, _TCP_CLOSE_WAIT, _TCP_LAST_ACK = 1, 5, 7, 8, 9
_CLOSE_POLL_SECONDS = 0.01
_UNREACHABLE_ERRORS = (errno.ENETDOWN, errno.ENETUNREACH, errno.EHOSTUNREACH)

_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _close_inherited_sockets() -> None:
    """A trainer's forked worker would keep a closed connection retransmitting, unmetered."""
    for inherited_socket in _sockets:
        inherited_socket.close()


os.register_at_fork(after_in_child=_close_inherited_sockets)


class Timeouts(NamedTuple):
    """The range of the time for which a gateway may be silent."""

    minimum_seconds: float
    maximum_seconds: float


class Hedge(NamedTuple):
    """`start` is called once, if the socket's next wait for a response lasts `delay_seconds`."""

    delay_seconds: float
    start: Callable[[], None]


class _Counters(NamedTuple):
    """Fields of `struct tcp_info` in linux/tcp.h."""

    state: int
    snd_mss: int
    unacked: int
    rcv_ssthresh: int
    rtt: int
    rttvar: int
    bytes_received: int
    segs_out: int
    segs_in: int
    data_segs_in: int
    data_segs_out: int
    delivered: int
    bytes_sent: int
    bytes_retrans: int
    rcv_ooopack: int
    snd_wnd: int


_TCP_INFO = struct.Struct("=B15xI4xI36xIII52xQII8xII32xI4xQQ8xII")


def estimate_wire_bytes(
    size: int, segment_bytes: int, header_bytes: int = _IPV4_HEADER_BYTES
) -> int:
    """Return the wire bytes of `size` bytes of TCP payload, with delayed acknowledgements."""
    segment_count = _count_segments(size, segment_bytes)
    return size + (segment_count + (segment_count + 1) // 2) * header_bytes


def _count_segments(size: int, segment_bytes: int) -> int:
    return -(-size // segment_bytes)


def _bound_round_trip_seconds(counters: _Counters) -> float:
    return (counters.rtt + 4 * counters.rttvar) / 1e6


class MeteredSocket:
    """Checks the kernel's counters against the meter before every blocking step.

    Small kernel buffers bound what can move between two checks, or after a crash.
    """

    def __init__(
        self,
        raw_socket: socket.socket,
        meter: WireMeter,
        timeouts: Timeouts,
        host: Host,
        is_gateway: bool,
    ) -> None:
        info_size = len(raw_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
        if info_size < _TCP_INFO.size:
            raise OSError(
                f"the kernel's TCP_INFO has {info_size} bytes, not {_TCP_INFO.size}, so wire bytes "
                "cannot be counted; training needs Linux 5.4 or later, without user-mode emulation"
            )
        self._socket = raw_socket
        _sockets.add(raw_socket)
        self._meter = meter
        self.timeouts = timeouts
        self._host = host
        self._request_uptime = host.get_uptime()
        self._header_bytes = _PACKET_HEADER_BYTES[raw_socket.family]
        self.is_gateway = is_gateway
        """Whether the TCP peer limits its retransmissions. A prediction until `connect`."""
        self._segment_bytes = self._choose_segment_bytes()
        self._buffer_bytes = compute_buffer_bytes(meter.daily_bytes)
        self._written_bytes = self._read_bytes = self._committed_bytes = 0
        # A response is a run of full segments and one shorter one. Any other may be a duplicate.
        self._response_start = self._largest_response_bytes = self._earlier_segment_count = 0
        self._response_end: int | None = 0
        self._largest_window_bytes = 0
        self.hedge: Hedge | None = None
        self.check_original: Callable[[], None] | None = None
        """If this connection is a hedge: called at each poll, and may raise to end the wait."""
        self._is_connecting = True

    @property
    def _slack_bytes(self) -> int:
        return compute_retransmission_bytes(self._meter.daily_bytes, self.is_gateway)

    def _choose_segment_bytes(self) -> int:
        extra_header_bytes = self._header_bytes - _IPV4_HEADER_BYTES
        return compute_segment_bytes(self._meter.daily_bytes, self.is_gateway) - extra_header_bytes

    def connect(self, address: Any, wire_bytes: int) -> None:
        """Connect, after reserving `wire_bytes` for the exchange that must follow.

        A proxy or a captive portal may send any amount, so the window is narrow until
        `widen_window`.
        """
        receive_bytes = self._compute_affordable_buffer_bytes()
        self._meter.reserve(
            wire_bytes, self._estimate_wire_bytes(self._buffer_bytes), self._slack_bytes
        )
        for level, option, value in (
            (socket.IPPROTO_TCP, socket.TCP_MAXSEG, self._segment_bytes + _TIMESTAMP_OPTION_BYTES),
            (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
            # The acknowledgement of the SYN-ACK then travels with the first data.
            (socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0),
            # Linux doubles both sizes.
            (socket.SOL_SOCKET, socket.SO_RCVBUF, receive_bytes // 2),
            (socket.SOL_SOCKET, socket.SO_SNDBUF, self._buffer_bytes // 2),
        ):
            self._socket.setsockopt(level, option, value)
        # A reset is one packet instead of three, and the kernel sends nothing after it.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        self._wait_for_connection(address)
        self.is_gateway = is_gateway_window(self._read_counters().snd_wnd)
        self._socket.settimeout(_POLL_SECONDS)
        self.start_request()

    def _wait_for_connection(self, address: Any) -> None:
        seconds = min(self.timeouts.minimum_seconds, _CONNECT_TIMEOUT_SECONDS)
        if self.hedge is None and self.check_original is None:
            self._socket.settimeout(seconds)
            self._socket.connect(address)
        else:
            self._socket.setblocking(False)
            with suppress(BlockingIOError):
                self._socket.connect(address)
            poll_count = 0
            while not self.has_answered(_POLL_SECONDS):
                if (poll_count := poll_count + 1) * _POLL_SECONDS >= seconds:
                    raise TimeoutError("timed out")
                self._run_hedge(poll_count * _POLL_SECONDS, 0.0)
            if code := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                raise OSError(code, os.strerror(code))
        self._is_connecting = False

    def has_answered(self, timeout_seconds: float = 0.0) -> bool:
        """Return whether the peer has accepted the connection, has sent data, or has failed."""
        poller = select.poll()
        poller.register(self._socket, select.POLLOUT if self._is_connecting else select.POLLIN)
        return bool(poller.poll(1000 * timeout_seconds))

    def wait_for_response(self, hedge: Hedge | None) -> None:
        def poll_response(timeout_seconds: float) -> None:
            if not self.has_answered(timeout_seconds):
                raise TimeoutError

        self.hedge = hedge
        self._wait_for(poll_response, _POLL_SECONDS, 0)
        self.hedge = None

    def bound_unread_bytes(self) -> int:
        """Return the uncommitted wire bytes, with all that can follow while nothing is read."""
        size = self._count_wire_bytes(self._read_counters()) - self._committed_bytes
        return size + self._estimate_stray_bytes(self._buffer_bytes) + self._slack_bytes

    def _run_hedge(self, silent_seconds: float, minimum_seconds: float) -> None:
        if self.check_original:
            self.check_original()
        if (hedge := self.hedge) and silent_seconds >= max(hedge.delay_seconds, minimum_seconds):
            self.hedge = None
            hedge.start()

    def _compute_affordable_buffer_bytes(self) -> int:
        """Return the receive buffer that a peer can fill within what is left of the budget."""
        wire_bytes = self._meter.get_remaining_bytes() - _OPENING_WIRE_BYTES
        wire_bytes -= compute_download_slack_bytes(self._meter.daily_bytes, self.is_gateway)
        size = wire_bytes * self._segment_bytes
        size //= self._estimate_stray_bytes(self._segment_bytes)
        return min(max(size, _MINIMUM_HANDSHAKE_BUFFER_BYTES), self._buffer_bytes)

    def widen_window(self) -> None:
        """Use the whole buffer, once the peer is known to be a gateway, which obeys the budget."""
        if self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) < self._buffer_bytes - 1:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self._buffer_bytes // 2)
            self._socket.setsockopt(
                socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, self._buffer_bytes // 2
            )

    def count_overhead_bytes(self) -> int:
        """Return what a contact needs beyond one with a gateway over IPv4.

        IPv6's headers are counted for about one receive buffer: the meter ends a longer response in
        time, after a part of it has been stored.
        """
        daily_bytes = self._meter.daily_bytes
        size = max(self._slack_bytes - compute_download_slack_bytes(daily_bytes), 0)
        if self._header_bytes > _IPV4_HEADER_BYTES:
            size += compute_ipv6_bytes(daily_bytes)
        return size + self._count_reduced_segment_bytes() + self._count_handshake_copy_bytes()

    def _count_handshake_copy_bytes(self) -> int:
        """Return the cost of the handshake's duplicates, and as much for the other control packets.

        A later check-in on the connection reports them as spent.
        """
        if self._committed_bytes:
            return 0
        segment_bytes = self._estimate_stray_bytes(min(self._segment_bytes, self._read_bytes))
        return 2 * self._count_duplicate_segments(self._read_counters()) * segment_bytes

    def _count_reduced_segment_bytes(self) -> int:
        """Return the headers by which reduced segments exceed those that a gateway plans for."""
        daily_bytes = self._meter.daily_bytes
        planned_cost, cost = (
            1 + 2 * _IPV4_HEADER_BYTES / compute_segment_bytes(daily_bytes, is_gateway)
            for is_gateway in (True, self.is_gateway)
        )
        wire_bytes = self._meter.get_remaining_bytes() - self._slack_bytes - _OPENING_WIRE_BYTES
        return max(round(wire_bytes * (1 - planned_cost / cost)), 0)

    def is_established(self) -> bool:
        return self._read_counters().state == _TCP_ESTABLISHED

    def fits_budget(self) -> bool:
        """Return False if the budget or the kind of peer requires another segment size."""
        return self._segment_bytes == self._choose_segment_bytes()

    def start_request(self) -> None:
        """Restart the age with which the timeout grows."""
        self._request_uptime = self._host.get_uptime()

    def send(self, data: bytes, response_bytes: int | None) -> None:
        """Send `data`, which causes a response of at most `response_bytes` (None: unknown)."""
        size = self._read_bytes - self._response_start
        self._earlier_segment_count += _count_segments(size, self._get_segment_bytes())
        self._largest_response_bytes = max(self._largest_response_bytes, size)
        self._response_start = self._read_bytes
        self._response_end = None if response_bytes is None else self._read_bytes + response_bytes
        remainder = memoryview(data)
        while remainder:
            chunk = remainder[:_SEND_CHUNK_BYTES]
            sent_bytes = self._wait_for(self._socket.send, chunk, len(chunk))
            self._written_bytes += sent_bytes
            remainder = remainder[sent_bytes:]

    def limit_response(self, size: int) -> None:
        """Declare that the current response has at most `size` bytes in all."""
        self._response_end = self._response_start + size

    def skip_interim_response(self, size: int) -> None:
        """Declare that a separate segment of `size` bytes has preceded the current response."""
        self._earlier_segment_count += 1
        self._response_start += size
        if self._response_end is not None:
            self._response_end += size

    def receive(self) -> bytes:
        """Return at least one byte, or raise OSError."""
        data: bytes = self._wait_for(self._socket.recv, MAXIMUM_BUFFER_BYTES, 0)
        if not data:
            raise ConnectionResetError("the gateway closed the connection")
        self._read_bytes += len(data)
        return data

    def commit_bytes(self) -> None:
        """Charge the bytes so far, when no response is outstanding and the connection stays."""
        self._response_end = self._read_bytes
        wire_bytes = max(self._count_wire_bytes(self._read_counters()), self._committed_bytes)
        # Covers a close by either side, with the gateway's TLS alert.
        closing_bytes = 3 * _CLOSING_PACKET_COUNT * self._header_bytes
        # The meter counts the bytes even if it fails to save them.
        size, self._committed_bytes = wire_bytes - self._committed_bytes, wire_bytes
        self._meter.commit_bytes(size, closing_bytes)

    def close(self, error: Exception | None) -> None:
        """Close the connection, and charge its bytes with all that may still arrive."""
        is_silent = (
            isinstance(error, TimeoutError) or getattr(error, "errno", 0) in _UNREACHABLE_ERRORS
        )
        has_ended = isinstance(error, ConnectionError)
        is_confirmed = not (is_silent or has_ended) and self._confirm_close()
        counters = self._read_counters()
        self._socket.close()
        wire_bytes = self._count_wire_bytes(counters)
        stray_bytes = 0
        if is_confirmed:
            wire_bytes += self._header_bytes
            stray_bytes = self._bound_closing_copy_bytes(counters)
            if counters.state != _TCP_CLOSE:
                stray_bytes += self._estimate_stray_bytes(self._count_in_flight_bytes(counters))
                if counters.rcv_ooopack:  # The peer's FIN may be late, and then gets a reset.
                    stray_bytes += _CLOSING_PACKET_COUNT * self._header_bytes
        elif counters.segs_in:
            wire_bytes += _CLOSING_PACKET_COUNT * self._header_bytes
            stray_bytes = self._bound_stray_bytes(counters, wire_bytes, has_ended)
        elif counters.segs_out:  # Each SYN may still get a response, which the kernel then resets.
            wire_bytes += counters.segs_out * _CLOSING_PACKET_COUNT * self._header_bytes
            stray_bytes = self._estimate_retransmitted_bytes(0)
        wire_bytes = max(wire_bytes - self._committed_bytes, 0)
        # The coordinator has left room for two copies of each segment, and for its retransmissions.
        duplicate_count = self._count_duplicate_segments(counters)
        covered_count = counters.data_segs_in - duplicate_count
        covered_count += count_retransmissions(self._meter.daily_bytes, self.is_gateway)
        if duplicate_count <= covered_count:
            stray_bytes = min(stray_bytes, max(self._meter.get_remaining_bytes() - wire_bytes, 0))
        self._meter.commit_bytes(wire_bytes + stray_bytes)

    def _confirm_close(self) -> bool:
        """Return whether the peer has acknowledged a FIN, and so will retransmit nothing.

        A reset alone is cheaper, but no counter shows its loss and the retransmissions that follow.
        """
        counters = self._read_counters()
        is_idle = self._count_in_flight_bytes(counters) <= self._segment_bytes
        if counters.unacked or not counters.segs_in or not is_idle:
            return False
        if not self._can_afford_fin(counters):
            return False
        if counters.rcv_ooopack:
            # The peer's FIN can overtake its retransmissions, which no counter would then show.
            seconds = min(_bound_round_trip_seconds(counters), _CONNECT_TIMEOUT_SECONDS)
            self._host.wait_for_late_packets(seconds)
        self.start_request()
        seconds = min(self._compute_timeout_seconds(counters), _CONNECT_TIMEOUT_SECONDS)
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)
            for _ in range(round(seconds / _POLL_SECONDS)):
                with suppress(TimeoutError):
                    self._socket.recv(self._segment_bytes)
                    break
                if self._read_counters().state == _TCP_FIN_WAIT2:
                    break
            # If the peer has closed first, `recv` does not wait.
            for _ in range(round(seconds / _CLOSE_POLL_SECONDS)):
                if self._read_counters().state != _TCP_LAST_ACK:
                    break
                time.sleep(_CLOSE_POLL_SECONDS)
        return self._read_counters().state in (_TCP_FIN_WAIT2, _TCP_CLOSE)

    def _can_afford_fin(self, counters: _Counters) -> bool:
        """Return whether the wait for a FIN's acknowledgement fits even if the uplink has stalled.

        The open socket then repeats the FIN and acknowledges each retransmission. A peer that has
        timed out resets each of those packets, and each delayed acknowledgement of the response.
        """
        packet_count = self._count_unconfirmed_acknowledgements(counters)
        packet_count += count_retransmissions(self._meter.daily_bytes, self.is_gateway)
        packet_count += _CLOSING_PACKET_COUNT * _MAXIMUM_FIN_COUNT
        wire_bytes = self._count_wire_bytes(counters) - self._committed_bytes
        wire_bytes += packet_count * self._header_bytes + self._bound_closing_copy_bytes(counters)
        response_bytes = counters.bytes_received - self._response_start
        response_bytes += self._count_in_flight_bytes(counters)
        wire_bytes += self._estimate_retransmitted_bytes(response_bytes)
        return wire_bytes <= self._meter.get_remaining_bytes()

    def _bound_closing_copy_bytes(self, counters: _Counters) -> int:
        """Return what a link that duplicates packets adds to the exchange of FINs.

        The socket's counters stop at the first copy of the peer's FIN. Each side acknowledges each
        copy of the other's FIN, and the peer resets all copies of those acknowledgements but one.
        """
        expected_count = counters.data_segs_in - self._count_duplicate_segments(counters)
        expected_count += counters.data_segs_out + _PEER_CONTROL_PACKET_COUNT
        copy_count = min(max(round(counters.segs_in / expected_count), 1), _MAXIMUM_COPY_COUNT)
        repeated_fin_count, repeated_acknowledgement_count = copy_count - 1, copy_count**2 - 1
        packet_count = 2 * repeated_fin_count + (1 + copy_count) * repeated_acknowledgement_count
        return packet_count * self._header_bytes

    def _count_unconfirmed_acknowledgements(self, counters: _Counters) -> int:
        """Return how many acknowledgements of the response may not have reached the peer."""
        size = min(counters.bytes_received - self._response_start, self._buffer_bytes)
        return _count_segments(size, self._get_segment_bytes(counters))

    def _bound_stray_bytes(self, counters: _Counters, wire_bytes: int, has_ended: bool) -> int:
        """Return the wire bytes that can follow a reset, which may be delayed or lost."""
        response_bytes = counters.bytes_received - self._response_start
        in_flight_bytes = self._count_in_flight_bytes(counters)
        if not has_ended:
            size = self._estimate_stray_bytes(in_flight_bytes)
            size += counters.unacked * _CLOSING_PACKET_COUNT * self._header_bytes
            if self.is_gateway:  # It times out within seconds, and then resets each of them.
                size += self._count_unconfirmed_acknowledgements(counters) * self._header_bytes
            # A request that has not arrived has not acknowledged the previous response either.
            earlier_bytes = self._largest_response_bytes if counters.unacked else 0
            oldest_bytes = max(earlier_bytes, response_bytes + in_flight_bytes)
            return size + self._estimate_retransmitted_bytes(oldest_bytes)
        # A middlebox can reset a connection while the rest of a response is on its way.
        is_interrupted = counters.state == _TCP_CLOSE and response_bytes > 0
        size = self._estimate_stray_bytes(in_flight_bytes) if is_interrupted else 0
        if counters.bytes_retrans or counters.rcv_ooopack:
            size += min(wire_bytes // _LOSS_OVERHEAD_DIVISOR, self._segment_bytes)
        return size

    def can_afford_request(self, size: int, overhead_bytes: int) -> bool:
        """Return whether `size` payload bytes fit now, even if each segment is acknowledged."""
        wire_bytes = overhead_bytes + self._estimate_stray_bytes(size)
        wire_bytes += compute_upload_copy_bytes(self._meter.daily_bytes, size)
        return wire_bytes + self._slack_bytes <= self._meter.get_remaining_bytes()

    def _estimate_wire_bytes(self, size: int) -> int:
        return estimate_wire_bytes(size, self._segment_bytes, self._header_bytes)

    def _estimate_stray_bytes(self, size: int) -> int:
        """Return the wire bytes of `size` payload bytes, if a reset answers each segment."""
        segment_count = _count_segments(size, self._segment_bytes)
        return size + segment_count * _CLOSING_PACKET_COUNT * self._header_bytes

    def _estimate_retransmitted_bytes(self, response_bytes: int) -> int:
        """Return the wire bytes with which a peer repeats the oldest segment of a response."""
        segment_bytes = min(max(response_bytes, 1), self._segment_bytes)
        count = count_retransmissions(self._meter.daily_bytes, self.is_gateway)
        return count * self._estimate_stray_bytes(segment_bytes)

    def _wait_for(self, operation: Callable[[Any], Any], argument: Any, outgoing_bytes: int) -> Any:
        """Repeat a socket operation until it returns, or the timeout passes without progress."""
        idle_poll_count, last_progress, timeout_seconds = 0, None, 0.0
        while True:
            self._host.poll()
            counters = self._read_counters()
            if (progress := (counters.delivered, counters.data_segs_in)) != last_progress:
                idle_poll_count, last_progress = 0, progress
                timeout_seconds = self._compute_timeout_seconds(counters)
            if idle_poll_count * _POLL_SECONDS >= timeout_seconds:
                raise TimeoutError(f"the gateway was silent for {timeout_seconds:.3g} s")
            self._run_hedge(idle_poll_count * _POLL_SECONDS, _bound_round_trip_seconds(counters))
            self._reserve_bytes(counters, outgoing_bytes)
            try:
                return operation(argument)
            except TimeoutError:
                idle_poll_count += 1

    def _compute_timeout_seconds(self, counters: _Counters) -> float:
        """A slow link has long round trips and old requests, so it gets a long timeout."""
        seconds = max(
            self.timeouts.minimum_seconds,
            _RETRANSMISSION_TIMEOUT_COUNT * _bound_round_trip_seconds(counters),
            REQUEST_AGE_FACTOR * (self._host.get_uptime() - self._request_uptime),
        )
        return min(seconds, self.timeouts.maximum_seconds)

    def _reserve_bytes(self, counters: _Counters, outgoing_bytes: int) -> None:
        required_bytes = self._count_wire_bytes(counters) - self._committed_bytes
        required_bytes += self._estimate_wire_bytes(outgoing_bytes)
        required_bytes += _CLOSING_PACKET_COUNT * self._header_bytes
        size = self._count_incoming_bytes(counters)
        # Every reservation includes at least half of the margin.
        covered_bytes = compute_margin_bytes(self._meter.daily_bytes) // 2
        retransmitted_bytes = max(self._estimate_retransmitted_bytes(size) - covered_bytes, 0)
        if self._response_end is None:
            possible_bytes = self._estimate_wire_bytes(size) + retransmitted_bytes
            self._meter.reserve(required_bytes, possible_bytes, self._slack_bytes)
            return
        is_download = self._response_end - self._response_start > self._segment_bytes
        slack_bytes = compute_download_slack_bytes(self._meter.daily_bytes) if is_download else 0
        required_bytes += self._estimate_wire_bytes(size)
        self._meter.reserve(
            required_bytes, retransmitted_bytes, max(slack_bytes, self._slack_bytes)
        )

    def _count_in_flight_bytes(self, counters: _Counters) -> int:
        """Return the most payload that the peer can have sent beyond what has arrived."""
        if counters.state == _TCP_CLOSE_WAIT:
            return 0
        window_bytes = min(self._largest_window_bytes, self._buffer_bytes)
        # A peer that has exceeded the expected size, such as a captive portal, may send any amount.
        if self._response_end is None or counters.bytes_received > self._response_end:
            return window_bytes
        return min(self._count_incoming_bytes(counters), window_bytes)

    def _count_incoming_bytes(self, counters: _Counters) -> int:
        """Return the most payload that can arrive unless this side reads more."""
        if self._response_end is None:
            return self._buffer_bytes
        remaining_bytes = self._response_end - max(counters.bytes_received, self._read_bytes)
        return min(max(remaining_bytes, 0), self._buffer_bytes)

    def _count_wire_bytes(self, counters: _Counters) -> int:
        """Return an upper bound on the bytes so far, with those that the kernel has yet to send."""
        segment_bytes = self._get_segment_bytes(counters)
        queued_bytes = max(self._written_bytes - counters.bytes_sent + counters.bytes_retrans, 0)
        # The kernel counts duplicate segments but not their bytes.
        response_bytes = max(counters.bytes_received - self._response_start, 0)
        duplicate_count = self._count_duplicate_segments(counters)
        duplicate_bytes = duplicate_count * min(
            segment_bytes, max(self._largest_response_bytes, response_bytes) or segment_bytes
        )
        sack_count = counters.rcv_ooopack + duplicate_count
        if counters.bytes_retrans:
            sack_count += counters.segs_in - counters.data_segs_in
        return (
            counters.bytes_sent
            + self._estimate_wire_bytes(queued_bytes)
            + counters.bytes_received
            + duplicate_bytes
            + (counters.segs_out + counters.segs_in) * self._header_bytes
            + sack_count * _SACK_OPTION_BYTES
            + (2 * _SYN_OPTION_BYTES if counters.segs_out else 0)
        )

    def _count_duplicate_segments(self, counters: _Counters) -> int:
        # The kernel counts a FIN as a received byte.
        fin_bytes = int(counters.state in (_TCP_CLOSE, _TCP_CLOSE_WAIT, _TCP_LAST_ACK))
        response_bytes = max(counters.bytes_received - fin_bytes - self._response_start, 0)
        count = counters.data_segs_in - self._earlier_segment_count
        return max(count - _count_segments(response_bytes, self._get_segment_bytes(counters)), 0)

    def _get_segment_bytes(self, counters: _Counters | None = None) -> int:
        return (counters or self._read_counters()).snd_mss or self._segment_bytes

    def _read_counters(self) -> _Counters:
        data = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        counters = _Counters._make(_TCP_INFO.unpack(data))
        # The kernel advertises no window above this threshold.
        self._largest_window_bytes = max(self._largest_window_bytes, counters.rcv_ssthresh)
        return counters
