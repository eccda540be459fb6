"""TLS and HTTP/1.1 on a device's socket: requests with a Content-Length, and minimal responses.

A connection has no task and no timer. The listener calls `handle_events` when epoll reports the
socket, and `handle_timer` from `timer_time` on. The handler takes a request in parts as they
arrive.

    IDLE -> RECEIVING -> WAITING -> SENDING -> IDLE, or after an error DISCARDING -> CLOSED

IDLE includes the handshake. RECEIVING and WAITING belong to a request, which gets one response
unless the connection is closed first.
"""

import contextlib
import functools
import math
import select
import socket
import struct
import time
from collections.abc import Sequence
from http import HTTPStatus
from typing import Final, Protocol, cast

import httptools
from OpenSSL import SSL

from sparsefed.network import tls_stream
from sparsefed.network.tls_stream import RECORD_BYTES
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

# Not an enumeration, whose members are slow to look up in Python 3.11.
IDLE, RECEIVING, WAITING, SENDING, DISCARDING, CLOSED = range(6)

_MAXIMUM_BODY_BYTES = 2**30
_HEAD_END = b"\r\n\r\n"
_MAXIMUM_CACHED_HEAD_BYTES = 128
# A device keeps its connection while it trains, to save the bytes of a second handshake.
_KEEPALIVE_SECONDS = 900
_LINGER_SECONDS = 10
# Below the longest timeout of an agent. A request that is stuck for longer gets no further one.
_MAXIMUM_INTERIM_SECONDS = 20.0
_SIMULATED_TIME_HEADER = SIMULATED_TIME_HEADER.lower().encode("ascii")
_RECORD_HEADER_BYTES = 5
_MAXIMUM_ENCRYPTED_RECORD_BYTES = _RECORD_HEADER_BYTES + RECORD_BYTES + 256
_PACKET_BYTES = 1_400
# A fast sender must not hold up the other connections.
_RECORDS_PER_EVENT = 64
# A slow sender's progress is noticed after this time.
_LOW_WATERMARK_SECONDS = 2.0
_MAXIMUM_JOINED_BYTES = 8 * RECORD_BYTES
# Of TCP_INFO: tcpi_snd_mss, tcpi_unacked and tcpi_notsent_bytes.
_SEND_STATE = struct.Struct("16xI4xI116xI")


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
        self.is_simulated = _SIMULATED_TIME_HEADER in self.headers
        self.withholds_payload = self.headers.get(b"expect", b"").lower() == b"100-continue"
        # The parser has rejected a length that is repeated, not decimal or beside an encoding.
        self.content_length = int(self.headers.get(b"content-length", b"").lstrip(b"0") or 0)
        if self.content_length > _MAXIMUM_BODY_BYTES:
            raise DecodeError(f"Content-Length exceeds {_MAXIMUM_BODY_BYTES} bytes")

    def on_url(self, target: bytes) -> None:
        self.target += target

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value.strip()


# The heads of a fleet differ only in their Content-Length.
_parse_short_head = functools.lru_cache(1_024)(RequestHead)


class ConnectionOwner(Protocol):
    poller: select.epoll

    def schedule_flush(self, connection: "HttpConnection") -> None:
        """Call `flush_output` soon."""

    def handle_idle(self, connection: "HttpConnection") -> None:
        """The connection has sent a response, and may have `has_input` already."""

    def handle_failure(self, connection: "HttpConnection", error: OSError) -> None:
        """The rest of the request will not arrive. It still gets a response."""

    def handle_close(self, connection: "HttpConnection") -> None: ...


class HttpConnection:
    def __init__(
        self, owner: ConnectionOwner, tls_context: SSL.Context, connected_socket: socket.SocketType
    ) -> None:
        connected_socket.setblocking(False)
        self.descriptor: Final = connected_socket.fileno()
        self.state = IDLE
        self.timer_time = self._deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
        self.has_responded = False
        self._owner = owner
        self._socket = connected_socket
        self._tls = SSL.Connection(tls_context, cast(socket.socket, connected_socket))
        self._tls.set_accept_state()
        self._events = select.EPOLLIN
        self._is_between_records = False
        self._low_watermark_time = self._interim_time = math.inf
        self._interim_age_seconds = self._receive_time = self._user_timeout_seconds = 0.0
        # The input is `_chunks`, which belong to the body that `take_body` awaits, and `_buffer`.
        self._chunks: list[bytes] = []
        self._buffer = b""
        self._missing_bytes = self._unread_body_bytes = 0
        self._output: list[bytes | memoryview] = []
        self._is_corked = False
        self._state_after_output = IDLE
        owner.poller.register(self.descriptor, select.EPOLLIN)

    def has_input(self) -> bool:
        return bool(self._buffer)

    def is_transmitting(self, minimum_bytes: int) -> bool:
        """Return whether packets are in flight, and over `minimum_bytes` are not delivered yet."""
        if self.state == CLOSED:
            return False
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SEND_STATE.size)
        segment_bytes, segment_count, unsent_bytes = _SEND_STATE.unpack(
            info.ljust(_SEND_STATE.size, b"\0")  # A sandbox's kernel may lack the last field.
        )
        remaining_bytes: int = segment_count * segment_bytes + unsent_bytes
        return segment_count > 0 and (self.state == SENDING or remaining_bytes > minimum_bytes)

    def get_server_name(self) -> bytes | None:
        """Return the name that the client has sent in the handshake."""
        return self._tls.get_servername()

    def get_channel_binding(self) -> bytes:
        """Return the client's Finished message, which is unique to the connection."""
        message = self._tls.get_peer_finished()
        assert message is not None  # The handshake is complete.
        return message

    def limit_retransmissions(self, daily_bytes: int, is_simulated: bool = False) -> None:
        """Retransmit no more than a device with a budget of `daily_bytes` has reserved."""
        seconds = tls_stream.PROGRESS_TIMEOUT_SECONDS
        # The timeout also applies to a closed window, and a simulator can read late.
        if not is_simulated:
            seconds = min(seconds, compute_user_timeout_seconds(daily_bytes))
        if seconds != self._user_timeout_seconds:
            self._user_timeout_seconds, milliseconds = seconds, round(1_000 * seconds)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)

    def handle_events(self) -> bool:
        """Return whether there is new input for the handler."""
        state = self.state
        if state <= RECEIVING or state == DISCARDING:
            return self._receive_input()
        if state == SENDING:
            self.flush_output()
        elif state == WAITING:  # The next request or the peer's close would be reported forever.
            self._watch_events(0)
        return False

    def handle_timer(self, now: float) -> bool:
        """Like `handle_events`."""
        has_input = now >= self._low_watermark_time and self._receive_input()
        if now >= self._deadline and not has_input and self.state != WAITING:
            self._fail(TimeoutError("the connection is too slow"))
        if now >= self._interim_time:
            self._interim_time = math.inf
            if now - self._receive_time < _MAXIMUM_INTERIM_SECONDS:
                # This shows the device that the process is running.
                self.send_interim_response()
                seconds = min(self._interim_age_seconds, _MAXIMUM_INTERIM_SECONDS)
                self._interim_time = now + seconds
                self._interim_age_seconds += seconds
        # A request that was waiting may have to receive again, for the same deadline.
        deadline = max(self._deadline, now + 1) if self.state == WAITING else self._deadline
        self.timer_time = min(deadline, self._low_watermark_time, self._interim_time)
        return has_input

    def start_request(self, now: float) -> None:
        self.state, self._receive_time = RECEIVING, now
        self._deadline = now + REQUEST_TIMEOUT_SECONDS
        self.timer_time = min(self._deadline, now + FIRST_INTERIM_SECONDS)

    def take_head(self) -> RequestHead | None:
        """Return None if more input is needed."""
        buffer = self._buffer
        if (index := buffer.find(_HEAD_END, 0, MAXIMUM_HEAD_BYTES)) < 0:
            if len(buffer) >= MAXIMUM_HEAD_BYTES:
                raise DecodeError(f"the request head exceeds {MAXIMUM_HEAD_BYTES} bytes")
            return None
        size = index + len(_HEAD_END)
        parse_head = _parse_short_head if size <= _MAXIMUM_CACHED_HEAD_BYTES else RequestHead
        head, self._buffer = parse_head(buffer[:size]), buffer[size:]
        self._unread_body_bytes = head.content_length
        # The bytes of a simulated device must not depend on the speed of the host.
        if not head.is_simulated:
            self._interim_age_seconds = FIRST_INTERIM_SECONDS
            self._interim_time = self._receive_time + FIRST_INTERIM_SECONDS
            self.timer_time = min(self.timer_time, self._interim_time)
        return head

    def take_body(self, size: int) -> bytes | None:
        """Return the next `size` bytes, or fewer if the body ends.

        After None, call it with the same `size` when there is new input.
        """
        buffer = self._buffer
        size = self._missing_bytes or min(size, self._unread_body_bytes)
        if len(buffer) < size:
            self._keep_buffer(size)
            if self._is_between_records and self._missing_bytes > _PACKET_BYTES:
                self._set_low_watermark(self._missing_bytes)
            return None
        data, self._buffer = buffer[:size], buffer[size:]
        self._unread_body_bytes -= size
        if self._missing_bytes:
            data = b"".join([*self._chunks, data])
            self._chunks, self._missing_bytes = [], 0
        return data

    def resume_receiving(self) -> None:
        self.state = RECEIVING
        self._watch_events(select.EPOLLIN)

    def send_interim_response(self) -> None:
        try:
            self._tls.send(INTERIM_RESPONSE)
        except SSL.Error:  # Also for a full buffer, because OpenSSL would require a repeated call.
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def send_response(
        self, message: bytes, parts: Sequence[memoryview], is_persistent: bool
    ) -> None:
        """Send status 200. Date, Server and Content-Type would cost 110 bytes of the budget."""
        size = len(message) + sum(map(len, parts))
        start = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (size, message)
        self.has_responded = True
        # Otherwise each record would end in a partly filled packet.
        if size - len(message) + len(start) > RECORD_BYTES:
            self._set_cork(True)
        if size <= _MAXIMUM_JOINED_BYTES:
            self._output = [b"".join([start, *parts])]
        else:
            self._output = [start, *filter(None, parts)]
        self._start_output(IDLE if is_persistent else CLOSED)

    def send_error(self, status: HTTPStatus, retry_seconds: int | None) -> None:
        """Send the last response, and wait a limited time for the rest of the body.

        Closing a socket with unread data resets it, and the client could lose the response.
        """
        body = status.name.lower()
        lines = [
            f"HTTP/1.1 {status.value} {status.phrase}",
            f"Content-Length: {len(body)}",
            "Connection: close",
            *([] if retry_seconds is None else [f"Retry-After: {retry_seconds}"]),
        ]
        self._output = ["\r\n".join([*lines, "", body]).encode("ascii")]
        self._chunks, self._missing_bytes = [], 0
        self._clear_low_watermark()
        self._start_output(DISCARDING)

    def flush_output(self) -> None:
        if self.state != SENDING:
            return
        output = self._output
        try:
            while output:
                self._tls.send(output[0])
                del output[0]
        except SSL.WantWriteError:
            self._watch_events(select.EPOLLOUT)
            self._set_timeout(tls_stream.PROGRESS_TIMEOUT_SECONDS)
            return
        except SSL.Error:
            self.close()
            return
        if self._is_corked:
            self._set_cork(False)
        if self._state_after_output == CLOSED:
            self.close()
            return
        self.state = self._state_after_output
        self._watch_events(select.EPOLLIN)
        if self.state == IDLE:
            self._set_timeout(_KEEPALIVE_SECONDS)
            self._owner.handle_idle(self)
        else:
            self._set_timeout(_LINGER_SECONDS)
            self._discard_input()

    def reset(self) -> None:
        """Close, and discard what the kernel has not yet delivered."""
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close()

    def close(self) -> None:
        if self.state != CLOSED:
            self.state = CLOSED
            self._low_watermark_time = self._interim_time = self._deadline = math.inf
            self._watch_events(0)
            self._socket.close()
            self._owner.handle_close(self)

    def _start_output(self, next_state: int) -> None:
        self.state, self._state_after_output = SENDING, next_state
        self._interim_time = self._deadline = math.inf
        self._owner.schedule_flush(self)

    def _receive_input(self) -> bool:
        """Read whole records if possible, because the kernel cannot wait for the rest of one."""
        record_count = 1
        if self._low_watermark_time < math.inf:
            self._clear_low_watermark()
            record_count = _RECORDS_PER_EVENT
        elif self._is_between_records and not self._has_whole_record():
            return False
        received_bytes = 0
        try:
            for _ in range(record_count):
                self._is_between_records = False
                data = self._tls.recv(RECORD_BYTES)
                self._is_between_records = True
                received_bytes += len(data)
                self._buffer += data
                if len(self._buffer) >= self._missing_bytes:
                    break
                self._keep_buffer(self._missing_bytes)
        except SSL.WantReadError:
            pass
        except SSL.Error as error:  # Also for a client that requests messages and reads none.
            self._fail(ConnectionError(f"the TLS connection ended: {error!r}"))
            return False
        if self.state == DISCARDING:
            self._discard_input()
            return False
        if received_bytes and self.state == RECEIVING:
            self._receive_time = time.monotonic()
            self._deadline = min(
                self._deadline + received_bytes / MINIMUM_BYTES_PER_SECOND,
                self._receive_time + 2 * REQUEST_TIMEOUT_SECONDS,
            )
        return received_bytes > 0

    def _has_whole_record(self) -> bool:
        """If not, have the kernel report the socket when it has, and not for each packet."""
        try:
            queued = self._socket.recv(_MAXIMUM_ENCRYPTED_RECORD_BYTES, socket.MSG_PEEK)
        except BlockingIOError:
            return False
        except OSError:
            queued = b""
        if not queued:
            self._fail(ConnectionError("the client has closed the connection"))
            return False
        record_bytes = _RECORD_HEADER_BYTES + int.from_bytes(queued[3:_RECORD_HEADER_BYTES])
        if _RECORD_HEADER_BYTES <= len(queued) < record_bytes:
            self._set_low_watermark(max(record_bytes, self._missing_bytes))
            return False
        return True

    def _keep_buffer(self, missing_bytes: int) -> None:
        self._chunks.append(self._buffer)
        self._unread_body_bytes -= len(self._buffer)
        self._buffer, self._missing_bytes = b"", missing_bytes - len(self._buffer)

    def _discard_input(self) -> None:
        self._unread_body_bytes -= len(self._buffer)
        self._buffer = b""
        if self._unread_body_bytes <= 0:
            self.close()

    def _fail(self, error: OSError) -> None:
        if self.state == RECEIVING:
            self._owner.handle_failure(self, error)
        else:
            self.close()

    def _set_low_watermark(self, byte_count: int) -> None:
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)
        self._low_watermark_time = time.monotonic() + _LOW_WATERMARK_SECONDS
        self.timer_time = min(self.timer_time, self._low_watermark_time)

    def _clear_low_watermark(self) -> None:
        if self._low_watermark_time < math.inf:
            self._low_watermark_time = math.inf
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)

    def _set_timeout(self, seconds: float) -> None:
        self.timer_time = self._deadline = time.monotonic() + seconds

    def _set_cork(self, is_corked: bool) -> None:
        self._is_corked = is_corked
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)

    def _watch_events(self, events: int) -> None:
        # epoll reports a reset even for an empty mask, so the socket is removed instead.
        if events != self._events:
            poller = self._owner.poller
            if not events:
                poller.unregister(self.descriptor)
            elif self._events:
                poller.modify(self.descriptor, events)
            else:
                poller.register(self.descriptor, events)
            self._events = events
