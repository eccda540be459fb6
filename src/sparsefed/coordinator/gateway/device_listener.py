"""Accepts the devices' connections, and bounds their number and the rate of their handshakes.

A connection waits in a queue until the gateway has capacity. There it costs a descriptor, but no
handshake and no buffer. See journal/overload.md.
"""

import asyncio
import contextlib
import functools
import resource
import socket
import struct
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable

from OpenSSL import SSL

from sparsefed.coordinator.gateway.handler import Gateway
from sparsefed.coordinator.gateway.http_connection import HttpConnection
from sparsefed.coordinator.gateway.steering import Steering, create_steering
from sparsefed.network.listening import accept_connections
from sparsefed.network.tls_stream import TlsStream
from sparsefed.protocol.slack import GATEWAY_WINDOW_BYTES, MAXIMUM_BUFFER_BYTES

MAXIMUM_CONNECTION_COUNT = 16_384
# An agent has one request at a time. The older ones are those of connections that it has lost.
MAXIMUM_DEVICE_REQUEST_COUNT = 4

# The remaining descriptors are for blobs, cached differences and the other nodes.
_DESCRIPTOR_SHARE = 0.75
# Enough for full batches, and low enough that requests are seldom shed after their handshake.
_MAXIMUM_BACKLOG_COUNT = 320
# A stalled handshake holds up the queue for no longer.
_HANDSHAKE_SECONDS = 1.0
_CAPACITY_POLL_SECONDS = 0.005
# Under load, handshakes run in bursts, which saves wakeups and cache misses.
_BUSY_REQUEST_COUNT = 16
_ACCEPT_PAUSE_SECONDS = 0.05
_STANDBY_PAUSE_SECONDS = 2 * _ACCEPT_PAUSE_SECONDS
# Further connections are left to the other gateways, until the kernel's queue is half full.
_SHORT_QUEUE_SIZE = 32
_QUEUE_SIZES = struct.Struct("24xII")  # Of a listening socket's TCP_INFO: current and maximum.
_SHUTDOWN_SECONDS = 5
_TCP_ESTABLISHED = b"\x01"


@contextlib.asynccontextmanager
async def serve_devices(
    gateway: Gateway,
    server_socket: socket.socket,
    tls_context: SSL.Context,
    on_activity: Callable[[], None] = lambda: None,
    steering: Steering | None = None,
) -> AsyncIterator["Listener"]:
    """Serve on `server_socket`. On exit, close it and finish the requests in progress.

    `on_activity` is called for each new connection and each authenticated request.
    """
    _set_gateway_window(server_socket)
    listener = Listener(gateway, tls_context, on_activity, steering or create_steering(1)[0])
    try:
        with accept_connections(
            server_socket,
            listener.enqueue_connection,
            listener.choose_pause,
            functools.partial(listener.choose_delay, server_socket),
        ):
            yield listener
    finally:
        await listener.stop()


def _set_gateway_window(server_socket: socket.socket) -> None:
    """Tell devices by the SYN-ACK's window that no load balancer or proxy is their TCP peer."""
    # The window has at most half of the buffer, whose default `tcp_rmem` sets. Linux doubles the
    # size, and no longer tunes it.
    if server_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) < 2 * GATEWAY_WINDOW_BYTES:
        server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, MAXIMUM_BUFFER_BYTES)
    server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, GATEWAY_WINDOW_BYTES)


class Listener:
    def __init__(
        self,
        gateway: Gateway,
        tls_context: SSL.Context,
        on_activity: Callable[[], None],
        steering: Steering,
    ) -> None:
        self._steering = steering
        self._on_activity = on_activity
        self._gateway = gateway
        self._tls_context = tls_context
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._connection_limit = min(MAXIMUM_CONNECTION_COUNT, descriptor_limit * _DESCRIPTOR_SHARE)
        self._queue: asyncio.Queue[socket.socket] = asyncio.Queue()
        self._tasks: dict[TlsStream, asyncio.Task[None]] = {}
        # The connections without an authenticated request, from the longest idle one on.
        self._idle_streams: OrderedDict[TlsStream, None] = OrderedDict()
        # The other connections, by device number, from the oldest request on.
        self._active_streams: dict[int, list[TlsStream]] = {}
        self._device_numbers: dict[TlsStream, int] = {}
        self._handshake_start_times: OrderedDict[TlsStream, float] = OrderedDict()
        self._is_stopping = False
        self._starter = asyncio.create_task(self._start_connections())

    async def stop(self) -> None:
        self._is_stopping = True
        self._starter.cancel()
        while not self._queue.empty():
            self._queue.get_nowait().close()
        while self._idle_streams:
            self._close_longest_idle()
        if self._tasks:
            _, unfinished = await asyncio.wait(self._tasks.values(), timeout=_SHUTDOWN_SECONDS)
            for task in unfinished:
                task.cancel()

    def reset_connections(self) -> None:
        """Abort all transfers, so that their devices continue on another node."""
        for stream, task in self._tasks.items():
            stream.enable_reset()
            task.cancel()

    def enqueue_connection(self, connected_socket: socket.socket) -> None:
        self._on_activity()
        if self._queue.qsize() + len(self._tasks) >= self._connection_limit:
            if not self._idle_streams:
                connected_socket.close()  # The device tries another node.
                return
            self._close_longest_idle()
        self._queue.put_nowait(connected_socket)

    def choose_pause(self) -> float:
        """Return the seconds for which no connection is accepted, now that none waits."""
        self._steering.claim_connections()
        has_load = self._gateway.count_waiting_requests() >= _BUSY_REQUEST_COUNT
        # During a pause, a busy gateway would take this one's share of the connections.
        return _ACCEPT_PAUSE_SECONDS if has_load and self._steering.is_load_light() else 0

    def choose_delay(self, server_socket: socket.socket) -> float:
        """Return the seconds for which the waiting connections are left to other gateways."""
        if self._steering.is_claimed():
            return _STANDBY_PAUSE_SECONDS
        if self._queue.qsize() < _SHORT_QUEUE_SIZE:
            return 0
        self._steering.mark_busy()
        info = server_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _QUEUE_SIZES.size)
        size, maximum_size = _QUEUE_SIZES.unpack(info)
        return _CAPACITY_POLL_SECONDS if size < maximum_size / 2 else 0

    def _close_longest_idle(self) -> None:
        stream, _ = self._idle_streams.popitem(last=False)
        self._tasks[stream].cancel()

    async def _start_connections(self) -> None:
        while True:
            while self._count_backlog() >= _MAXIMUM_BACKLOG_COUNT:
                await asyncio.sleep(_CAPACITY_POLL_SECONDS)
            connected_socket = await self._queue.get()
            state = connected_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
            if state != _TCP_ESTABLISHED:  # The device's timeout has passed.
                connected_socket.close()
                continue
            stream = TlsStream(self._tls_context, connected_socket)
            with contextlib.suppress(OSError):  # A silent connection does not hold up the queue.
                connected_socket.recv(1, socket.MSG_PEEK)
                self._handshake_start_times[stream] = time.monotonic()
            self._tasks[stream] = asyncio.create_task(self._serve_connection(stream))
            # With one handshake per iteration, a busy process first finishes what it has started.
            await asyncio.sleep(0)

    def _count_backlog(self) -> int:
        """Return the number of requests that wait for the stores, or are about to arrive."""
        start_times = self._handshake_start_times
        oldest_time = time.monotonic() - _HANDSHAKE_SECONDS
        while start_times and next(iter(start_times.values())) < oldest_time:
            start_times.popitem(last=False)
        return len(start_times) + self._gateway.count_waiting_requests()

    def _start_request(self, stream: TlsStream, device_number: int) -> None:
        self._on_activity()
        del self._idle_streams[stream]
        self._device_numbers[stream] = device_number
        streams = self._active_streams.setdefault(device_number, [])
        streams.append(stream)
        if len(streams) > MAXIMUM_DEVICE_REQUEST_COUNT:
            self._tasks[streams[0]].cancel()
            self._end_request(streams[0])

    def _end_request(self, stream: TlsStream) -> None:
        if (device_number := self._device_numbers.pop(stream, None)) is not None:
            self._active_streams[device_number].remove(stream)
            if not self._active_streams[device_number]:
                del self._active_streams[device_number]

    async def _serve_connection(self, stream: TlsStream) -> None:
        connection = HttpConnection(stream)
        start_request = functools.partial(self._start_request, stream)
        try:
            with contextlib.suppress(ConnectionError, TimeoutError):
                connection.limit_retransmissions(self._gateway.smallest_daily_bytes)
                while not self._is_stopping:
                    self._idle_streams[stream] = None
                    await connection.wait_for_request()
                    self._handshake_start_times.pop(stream, None)
                    if not await self._gateway.handle_request(connection, start_request):
                        break
                    self._end_request(stream)
        finally:
            self._end_request(stream)
            self._idle_streams.pop(stream, None)
            self._handshake_start_times.pop(stream, None)
            del self._tasks[stream]
            stream.close()
