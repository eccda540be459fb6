"""A simulated device's radio link: real TCP sockets with delay, faults and a byte count."""

import errno
import os
import socket
import struct
from collections import Counter
from collections.abc import Callable
from enum import Enum, auto
from selectors import EVENT_READ, EVENT_WRITE
from typing import Any, TypeVar

import numpy as np

from sparsefed.protocol.framing import SIMULATED_TIME_HEADER
from sparsefed.simulation.scenario.fleet import LinkProfile
from sparsefed.units import SECONDS_PER_DAY

REQUEST_TIMEOUT_SECONDS = 10.0
"""In simulated time for the agent, and in real time for the socket."""

# Ethernet, IPv4, and TCP with timestamps. The two SYN segments have longer options.
_PACKET_HEADER_BYTES = 66
_SYN_OPTION_BYTES = 16
_SEGMENT_PAYLOAD_BYTES = 1_448
# `bytes_received`, `segs_out`, `segs_in` and `bytes_sent` of `struct tcp_info` in linux/tcp.h.
_TCP_INFO = struct.Struct("=128xQII56xQ")
_TLS_RECORD_BYTES = 16_384
_CUT_PROBABILITY_PER_CHUNK = 1 / 8

ResultT = TypeVar("ResultT")


class Fault(Enum):
    REQUEST_LOSS = auto()
    RESPONSE_LOSS = auto()
    REQUEST_CUT = auto()
    RESPONSE_CUT = auto()


class Link:
    """Holds the device's simulated `time`, which transfers advance.

    `is_online` says whether the radio works at a time. `check_power` is called before each socket
    operation and raises if the device loses power there. `wait_for_socket` is that of `TaskLoop`.
    """

    def __init__(
        self,
        profile: LinkProfile,
        generator: np.random.Generator,
        is_online: Callable[[float], bool],
        check_power: Callable[[], None],
        wait_for_socket: Callable[[socket.socket, int, float], bool],
    ) -> None:
        self.profile = profile
        self.generator = generator
        self.check_power = check_power
        self.wait_for_socket = wait_for_socket
        self.time = 0.0
        self.window_start = 0.0
        self.fault: Fault | None = None
        """The fault of the current request."""
        self.has_injected_failure = False
        self.unsent_bytes = 0
        """If positive, the current request's payload is incomplete."""
        self._is_online = is_online
        self._socket: _LinkSocket | None = None
        self._request_bytes = 0
        self._wire_bytes: Counter[int] = Counter()

    @property
    def is_connected(self) -> bool:
        return self._socket is not None and self._socket.fileno() >= 0

    def create_socket(self, family: socket.AddressFamily) -> socket.socket:
        self.close_socket()
        self.fault, self.has_injected_failure, self.unsent_bytes = None, False, 0
        self._socket = _LinkSocket(family, self)
        return self._socket

    def close_socket(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def announce_request(self, payload_bytes: int) -> None:
        self._request_bytes = self.unsent_bytes = payload_bytes

    def start_request(self) -> bytes:
        """Draw the request's fault, and return the header with the time at which it arrives."""
        self.fault = self._draw_fault()
        self.has_injected_failure = self.fault is not None
        arrival_time = self.time + self._request_bytes / self.profile.bytes_per_second
        return f"{SIMULATED_TIME_HEADER}:{arrival_time - self.window_start:.1f}\r\n".encode()

    def advance_time(self, seconds: float) -> None:
        if (self.time + seconds) // SECONDS_PER_DAY != self.time // SECONDS_PER_DAY:
            self._count_socket_bytes()
        self.time += seconds

    def advance_to(self, time: float) -> None:
        self.advance_time(max(time - self.time, 0.0))

    def require_online(self) -> None:
        if not self._is_online(self.time):
            self.has_injected_failure = True
            raise OSError(errno.ENETUNREACH, "the simulated device is offline")

    def add_wire_bytes(self, byte_count: int) -> None:
        if byte_count:
            self._wire_bytes[int(self.time // SECONDS_PER_DAY)] += byte_count

    def take_wire_bytes(self) -> Counter[int]:
        """Return the wire bytes of both directions since the previous call, by day index."""
        self._count_socket_bytes()
        wire_bytes, self._wire_bytes = self._wire_bytes, Counter()
        return wire_bytes

    def _count_socket_bytes(self) -> None:
        if self._socket is not None:
            self._socket.count_wire_bytes()

    def _draw_fault(self) -> Fault | None:
        request_draw, cut_draw, direction_draw, response_draw = self.generator.random(4)
        if request_draw < self.profile.request_loss:
            return Fault.REQUEST_LOSS
        if cut_draw < self.profile.transfer_cut:
            return Fault.REQUEST_CUT if direction_draw < 0.5 else Fault.RESPONSE_CUT
        return Fault.RESPONSE_LOSS if response_draw < self.profile.response_loss else None


class _LinkSocket(socket.socket):
    """Sees only ciphertext. Its count comes from the kernel, not from the agent's meter.

    The agent's short timeouts apply only once the connection is silent. Otherwise a busy host would
    advance the simulated time, and shift the points at which the power fails.
    """

    def __init__(self, family: socket.AddressFamily, link: Link) -> None:
        super().__init__(family)
        self.setblocking(False)
        self._link = link
        self._simulated_timeout_seconds = 0.0
        self._counted_bytes = 0
        self._is_awaiting_response = False
        self._is_silent = False
        self._is_cut = False

    def settimeout(self, seconds: float | None) -> None:
        self._simulated_timeout_seconds = seconds or 0.0

    def connect(self, address: Any) -> None:
        self._link.require_online()
        self._link.advance_time(self._link.profile.latency_seconds)
        error_number = self.connect_ex(address)
        if error_number == errno.EINPROGRESS:
            self._wait_until_ready(EVENT_WRITE)
            error_number = self.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        if error_number:
            raise OSError(error_number, os.strerror(error_number))

    def send(self, data: Any, flags: int = 0) -> int:
        link = self._link
        self._check_connection()
        link.require_online()
        self._is_awaiting_response = True
        if link.fault is Fault.REQUEST_LOSS:
            self._is_silent, size = True, len(data)
            link.add_wire_bytes(size + -(-size // _SEGMENT_PAYLOAD_BYTES) * _PACKET_HEADER_BYTES)
        else:
            prefix = self._cut_data(data, Fault.REQUEST_CUT)
            size = self._transfer(EVENT_WRITE, super().send, prefix, flags)
        link.unsent_bytes -= size
        link.advance_time(size / link.profile.bytes_per_second)
        return size

    def recv(self, size: int, flags: int = 0) -> bytes:
        link = self._link
        self._check_connection()
        data = self._transfer(EVENT_READ, super().recv, size, flags)
        # A lost response is awaited first, so that the gateway has acted on the request.
        if link.fault is Fault.RESPONSE_LOSS and link.unsent_bytes <= 0:
            raise self._simulate_timeout()
        latency_seconds = link.profile.latency_seconds if self._is_awaiting_response else 0.0
        self._is_awaiting_response = False
        link.advance_time(latency_seconds + len(data) / link.profile.bytes_per_second)
        return bytes(self._cut_data(data, Fault.RESPONSE_CUT))

    def close(self) -> None:
        self.count_wire_bytes()
        if self._counted_bytes and self.fileno() >= 0:
            self._link.add_wire_bytes(_PACKET_HEADER_BYTES)  # The closing reset.
        super().close()

    def count_wire_bytes(self) -> None:
        if self.fileno() < 0:
            return
        counters = self.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        received_bytes, sent_count, received_count, sent_bytes = _TCP_INFO.unpack(counters)
        if packet_count := sent_count + received_count:
            header_bytes = packet_count * _PACKET_HEADER_BYTES + _SYN_OPTION_BYTES
            total_bytes = sent_bytes + received_bytes + header_bytes
            self._link.add_wire_bytes(total_bytes - self._counted_bytes)
            self._counted_bytes = total_bytes

    def _check_connection(self) -> None:
        if not self._is_silent:
            self._link.check_power()
        if self._is_cut:
            raise ConnectionResetError(errno.ECONNRESET, "the simulated transfer was cut")

    def _transfer(
        self, event: int, operation: Callable[..., ResultT], *arguments: object
    ) -> ResultT:
        while not self._is_silent:
            try:
                return operation(*arguments)
            except BlockingIOError:
                self._wait_until_ready(event)
        raise self._simulate_timeout()

    def _wait_until_ready(self, event: int) -> None:
        if not self._link.wait_for_socket(self, event, REQUEST_TIMEOUT_SECONDS):
            raise self._simulate_timeout()

    def _simulate_timeout(self) -> TimeoutError:
        self._is_silent = True
        self._link.advance_time(self._simulated_timeout_seconds)
        return TimeoutError("the simulated connection is silent")

    def _cut_data(self, data: bytes | memoryview, fault: Fault) -> bytes | memoryview:
        """Return a prefix if the transfer is cut in this chunk. A short chunk may be its last."""
        generator, is_short = self._link.generator, len(data) < _TLS_RECORD_BYTES
        precedes_payload = is_short and len(data) < self._link.unsent_bytes
        if self._link.fault is not fault or len(data) < 2 or precedes_payload:
            return data
        self._is_cut = is_short or generator.random() < _CUT_PROBABILITY_PER_CHUNK
        return data[: generator.integers(1, len(data))] if self._is_cut else data
