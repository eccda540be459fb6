"""A TCP connection whose every packet is charged to the wire meter. It needs Linux 5.4 or later."""

import errno
import socket
import struct
from collections.abc import Callable
from typing import Any, NamedTuple

from sparsefed.device.host import Host
from sparsefed.device.meter import WireMeter

_MAXIMUM_SEGMENT_BYTES = 1_460
_TIMESTAMP_OPTION_BYTES = 12
_SEGMENT_PAYLOAD_BYTES = _MAXIMUM_SEGMENT_BYTES - _TIMESTAMP_OPTION_BYTES
# Ethernet, IP, and TCP with timestamps.
_PACKET_HEADER_BYTES = {socket.AF_INET: 14 + 20 + 32, socket.AF_INET6: 14 + 40 + 32}
_SYN_OPTION_BYTES = 8
_SACK_OPTION_BYTES = 20
# The reset that closes the connection, and one packet that crosses it.
_CLOSING_PACKET_COUNT = 2
_LOSS_SURCHARGE_DIVISOR = 14
_MINIMUM_BUFFER_BYTES = 16_384
_MAXIMUM_BUFFER_BYTES = 65_536
_SEND_CHUNK_BYTES = 16 * _SEGMENT_PAYLOAD_BYTES
# Below the kernel's minimum retransmission timeout, so that the meter sees each retransmission.
_POLL_SECONDS = 0.1
_CONNECT_TIMEOUT_SECONDS = 5.0
# A request may be silent for this multiple of its age. A retry would take about as long again, and
# a gateway's interim responses come whenever the age has doubled.
_REQUEST_AGE_FACTOR = 1.5
_RETRANSMISSION_TIMEOUT_COUNT = 3
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_TCP_ESTABLISHED = 1
_UNREACHABLE_ERRORS = (errno.ENETDOWN, errno.ENETUNREACH, errno.EHOSTUNREACH)


class Timeouts(NamedTuple):
    """The range of the time for which a gateway may be silent."""

    minimum_seconds: float
    maximum_seconds: float


class _Counters(NamedTuple):
    """Fields of `struct tcp_info` in linux/tcp.h."""

    state: int
    snd_mss: int
    rtt: int
    rttvar: int
    bytes_received: int
    segs_out: int
    segs_in: int
    data_segs_in: int
    delivered: int
    bytes_sent: int
    bytes_retrans: int
    rcv_ooopack: int


_TCP_INFO = struct.Struct("=B15xI48xII52xQII8xI36xI4xQQ8xI")


def estimate_wire_bytes(size: int) -> int:
    """Return the wire bytes of `size` bytes of TCP payload, with delayed acknowledgements."""
    segment_count = _count_segments(size, _SEGMENT_PAYLOAD_BYTES)
    return size + (segment_count + (segment_count + 1) // 2) * _PACKET_HEADER_BYTES[socket.AF_INET]


def _count_segments(size: int, segment_bytes: int) -> int:
    return -(-size // segment_bytes)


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
    ) -> None:
        info_size = len(raw_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
        if info_size < _TCP_INFO.size:
            raise OSError(
                f"the kernel's TCP_INFO has {info_size} bytes, not {_TCP_INFO.size}, so wire bytes "
                "cannot be counted; training needs Linux 5.4 or later, without user-mode emulation"
            )
        self._socket = raw_socket
        self._meter = meter
        self.timeouts = timeouts
        self._host = host
        self._request_uptime = host.get_uptime()
        self._header_bytes = _PACKET_HEADER_BYTES[raw_socket.family]
        self._buffer_bytes = min(
            max(meter.daily_bytes // 8, _MINIMUM_BUFFER_BYTES), _MAXIMUM_BUFFER_BYTES
        )
        self._written_bytes = self._read_bytes = self._committed_bytes = 0
        # A response is a run of full segments and one shorter one. Any other may be a duplicate.
        self._response_start = self._largest_response_bytes = self._earlier_segment_count = 0
        self._response_end: int | None = 0

    def connect(self, address: Any, wire_bytes: int) -> None:
        """Connect, after reserving `wire_bytes` for the exchange that must follow."""
        self._meter.reserve(wire_bytes, estimate_wire_bytes(self._buffer_bytes))
        for level, option, value in (
            (socket.IPPROTO_TCP, socket.TCP_MAXSEG, _MAXIMUM_SEGMENT_BYTES),
            (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
            # The acknowledgement of the SYN-ACK then travels with the first data.
            (socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0),
            # Linux doubles both sizes.
            (socket.SOL_SOCKET, socket.SO_RCVBUF, self._buffer_bytes // 2),
            (socket.SOL_SOCKET, socket.SO_SNDBUF, self._buffer_bytes // 2),
        ):
            self._socket.setsockopt(level, option, value)
        # A reset is one packet instead of three, and the kernel sends nothing after it.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        self._socket.settimeout(min(self.timeouts.minimum_seconds, _CONNECT_TIMEOUT_SECONDS))
        self._socket.connect(address)
        self._socket.settimeout(_POLL_SECONDS)
        self.start_request()

    def is_established(self) -> bool:
        return self._read_counters().state == _TCP_ESTABLISHED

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
        data: bytes = self._wait_for(self._socket.recv, _MAXIMUM_BUFFER_BYTES, 0)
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
        """Close the connection and charge its bytes, with those that `error` leaves in flight."""
        counters = self._read_counters()
        self._socket.close()
        wire_bytes = self._count_wire_bytes(counters)
        if counters.segs_in:
            wire_bytes += _CLOSING_PACKET_COUNT * self._header_bytes
        else:  # Each SYN may still get a response, which the kernel then resets.
            wire_bytes += counters.segs_out * _CLOSING_PACKET_COUNT * self._header_bytes
        if counters.bytes_retrans or counters.rcv_ooopack:
            # A lossy link can lose the reset too. The gateway then retransmits to a closed socket.
            wire_bytes += min(wire_bytes // _LOSS_SURCHARGE_DIVISOR, _SEGMENT_PAYLOAD_BYTES)
        if error is not None and not isinstance(error, ConnectionError):
            in_flight_bytes = self._count_incoming_bytes(counters)
            if isinstance(error, TimeoutError) or getattr(error, "errno", 0) in _UNREACHABLE_ERRORS:
                # A silent peer has stopped sending; one retransmission later it gets the reset.
                in_flight_bytes = min(in_flight_bytes, _SEGMENT_PAYLOAD_BYTES)
            wire_bytes += estimate_wire_bytes(in_flight_bytes)
        self._meter.commit_bytes(max(wire_bytes - self._committed_bytes, 0))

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
            self._reserve_bytes(counters, outgoing_bytes)
            try:
                return operation(argument)
            except TimeoutError:
                idle_poll_count += 1

    def _compute_timeout_seconds(self, counters: _Counters) -> float:
        """A slow link has long round trips and old requests, so it gets a long timeout."""
        retransmission_seconds = (counters.rtt + 4 * counters.rttvar) / 1e6
        seconds = max(
            self.timeouts.minimum_seconds,
            _RETRANSMISSION_TIMEOUT_COUNT * retransmission_seconds,
            _REQUEST_AGE_FACTOR * (self._host.get_uptime() - self._request_uptime),
        )
        return min(seconds, self.timeouts.maximum_seconds)

    def _reserve_bytes(self, counters: _Counters, outgoing_bytes: int) -> None:
        required_bytes = self._count_wire_bytes(counters) - self._committed_bytes
        required_bytes += estimate_wire_bytes(outgoing_bytes)
        required_bytes += _CLOSING_PACKET_COUNT * self._header_bytes
        incoming_bytes = estimate_wire_bytes(self._count_incoming_bytes(counters))
        if self._response_end is None:
            self._meter.reserve(required_bytes, incoming_bytes)
        else:
            self._meter.reserve(required_bytes + incoming_bytes)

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
        extra_segment_count = counters.data_segs_in - self._earlier_segment_count
        extra_segment_count -= _count_segments(response_bytes, segment_bytes)
        duplicate_bytes = max(extra_segment_count, 0) * min(
            segment_bytes, max(self._largest_response_bytes, response_bytes) or segment_bytes
        )
        sack_count = counters.rcv_ooopack
        if counters.bytes_retrans:
            sack_count += counters.segs_in - counters.data_segs_in
        return (
            counters.bytes_sent
            + estimate_wire_bytes(queued_bytes)
            + counters.bytes_received
            + duplicate_bytes
            + (counters.segs_out + counters.segs_in) * self._header_bytes
            + sack_count * _SACK_OPTION_BYTES
            + (2 * _SYN_OPTION_BYTES if counters.segs_out else 0)
        )

    def _get_segment_bytes(self, counters: _Counters | None = None) -> int:
        return (counters or self._read_counters()).snd_mss or _SEGMENT_PAYLOAD_BYTES

    def _read_counters(self) -> _Counters:
        data = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return _Counters._make(_TCP_INFO.unpack(data))
