"""Accepts the devices' connections, polls them, and bounds their number and their handshakes.

One callback serves all ready sockets, a stage at a time: TLS input, then the handler. Responses
leave together too. Under load the polls are spaced out, because code that runs for many connections
in a row stays in the processor's caches. See journal/batch-gateway.md.

A connection waits in a `ConnectionQueue` until the gateway has capacity. The kernel's queue has no
priorities, and drops what does not fit, so a busy gateway keeps that one empty.
"""

import asyncio
import contextlib
import math
import resource
import select
import socket
import struct
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Iterable

from OpenSSL import SSL

from sparsefed.coordinator.gateway.connection_queue import ConnectionQueue
from sparsefed.coordinator.gateway.handler import Gateway
from sparsefed.coordinator.gateway.hello_filter import detach_filter
from sparsefed.coordinator.gateway.http_connection import HttpConnection
from sparsefed.coordinator.gateway.shedding import Shedder
from sparsefed.coordinator.gateway.steering import Steering, create_steering
from sparsefed.network.listening import accept_connections
from sparsefed.protocol.slack import GATEWAY_WINDOW_BYTES, MAXIMUM_BUFFER_BYTES

MAXIMUM_CONNECTION_COUNT = 16_384
# An agent has one request at a time. The older ones are those of connections that it has lost.
MAXIMUM_DEVICE_REQUEST_COUNT = 4

# The remaining descriptors are for blobs, cached differences and the other nodes.
_DESCRIPTOR_SHARE = 0.75
# Enough for full batches, and low enough that requests are seldom shed after their handshake.
_MAXIMUM_BACKLOG_COUNT = 960
_DEFERRABLE_BACKLOG_SHARE = 2 / 3
# A stalled handshake holds up the queue for no longer.
_HANDSHAKE_SECONDS = 1.0
# Between two groups of handshakes, a busy process first finishes what it has started.
_HANDSHAKE_GROUP_SIZE = 32
_CAPACITY_POLL_SECONDS = 0.005
_EVENTS_PER_POLL = 512
# Linux visits all sockets of an epoll that is added to the event loop's, so between pauses a timer
# polls instead, until this many polls in a row have had no events.
_MAXIMUM_EMPTY_POLL_COUNT = 16
_STANDBY_PAUSE_SECONDS = 0.1
# Further connections are left to the other gateways for one standby pause, unless many wait.
_SHORT_QUEUE_SIZE = 64
_LONG_KERNEL_QUEUE_SIZE = 512
_QUEUE_SIZES = struct.Struct("24xII")  # Of a listening socket's TCP_INFO: current and maximum.
_MINIMUM_SWEEP_SECONDS = 0.05
# Below FIRST_INTERIM_SECONDS, so a request that starts after a sweep is not yet due at the next.
_MAXIMUM_SWEEP_SECONDS = 0.5
# The other sweeps visit only the connections with a request.
_FULL_SWEEP_SECONDS = 1.0
_SHUTDOWN_SECONDS = 5


@contextlib.asynccontextmanager
async def serve_devices(
    gateway: Gateway,
    server_socket: socket.socket,
    tls_context: SSL.Context,
    on_activity: Callable[[], None] = lambda: None,
    steering: Steering | None = None,
) -> AsyncIterator["Listener"]:
    """Serve on `server_socket`. On exit, close it and finish the requests in progress.

    `on_activity` is called after new connections and each authenticated request.
    """
    _set_gateway_window(server_socket)
    listener = Listener(
        gateway, server_socket, tls_context, on_activity, steering or create_steering(1)[0]
    )
    try:
        with accept_connections(
            server_socket,
            listener.enqueue_connections,
            listener.choose_pause,
            listener.choose_delay,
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
    """The `ConnectionOwner` of the devices' connections."""

    def __init__(
        self,
        gateway: Gateway,
        server_socket: socket.socket,
        tls_context: SSL.Context,
        on_activity: Callable[[], None],
        steering: Steering,
    ) -> None:
        self._steering = steering
        self._on_activity = on_activity
        self._gateway = gateway
        self._tls_context = tls_context
        self._loop = asyncio.get_running_loop()
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._connection_limit = min(
            MAXIMUM_CONNECTION_COUNT, int(descriptor_limit * _DESCRIPTOR_SHARE)
        )
        self._queue = ConnectionQueue()
        self._server_socket = server_socket
        self._shedder = Shedder(server_socket, self._queue, steering.shedding_state)
        self._shedder.watch_queues()  # An earlier listener may have left its filter.
        self._delay_end_time = math.inf
        self._connections: dict[int, HttpConnection] = {}
        # The connections that a new one may replace, from the longest idle one on.
        self._idle_connections: OrderedDict[HttpConnection, None] = OrderedDict()
        # By device number: those with an authenticated request, from the oldest request on.
        self._active_connections: dict[int, list[HttpConnection]] = {}
        # By device number: the one on which the device is going to upload.
        self._training_connections: dict[int, HttpConnection] = {}
        self._device_numbers: dict[HttpConnection, int] = {}
        self._handshake_start_times: OrderedDict[HttpConnection, float] = OrderedDict()
        self._unflushed: list[HttpConnection] = []
        self._start_timer: asyncio.Handle | None = None
        self._sweep_timer: asyncio.Handle | None = None
        self._full_sweep_time = 0.0
        self._poll_timer: asyncio.Handle | None = None
        self._all_closed: asyncio.Future[None] | None = None
        self.poller = select.epoll()
        self._watch_poller()

    async def stop(self) -> None:
        self._all_closed = self._loop.create_future()
        self._shedder.stop()
        self._queue.close_all()
        for connection in [*self._idle_connections, *self._training_connections.values()]:
            connection.close()
        try:
            if self._connections:
                await asyncio.wait([self._all_closed], timeout=_SHUTDOWN_SECONDS)
        finally:
            for connection in list(self._connections.values()):
                connection.close()
            for timer in filter(None, (self._start_timer, self._sweep_timer, self._poll_timer)):
                timer.cancel()
            self._loop.remove_reader(self.poller.fileno())
            self.poller.close()

    def reset_connections(self) -> None:
        """Abort all transfers, so that their devices continue on another node."""
        for connection in list(self._connections.values()):
            connection.reset()

    def enqueue_connections(self, sockets: list[socket.SocketType]) -> None:
        self._on_activity()
        queue = self._queue
        queue.add_connections(sockets)
        self._shedder.watch_queues()
        excess_count = len(queue) + len(self._connections) - self._connection_limit
        for _ in range(queue.shed_connections(excess_count)):
            if self._idle_connections:
                next(iter(self._idle_connections)).close()
            else:
                queue.close_connection()  # The device tries another node.
        if self._start_timer is None:
            self._start_timer = self._loop.call_soon(self._start_connections)

    def choose_pause(self) -> float:
        """Return the seconds for which no connection is accepted, now that none waits."""
        self._steering.claim_connections()
        self._delay_end_time = math.inf
        # During a pause, a busy gateway would take this one's share of the connections.
        return self._gateway.pacer.choose_pause() if self._steering.is_load_light() else 0

    def choose_delay(self) -> float:
        """Return the seconds for which the waiting connections are left to other gateways."""
        self._steering.report_uploads(self._gateway.get_upload_share())
        if self._steering.is_claimed():
            return _STANDBY_PAUSE_SECONDS
        if len(self._queue) < _SHORT_QUEUE_SIZE:
            return 0
        self._steering.mark_busy()
        self._delay_end_time = min(self._delay_end_time, time.monotonic() + _STANDBY_PAUSE_SECONDS)
        if time.monotonic() >= self._delay_end_time or self._queue.is_overloaded():
            return 0
        info = self._server_socket.getsockopt(
            socket.IPPROTO_TCP, socket.TCP_INFO, _QUEUE_SIZES.size
        )
        size, maximum_size = _QUEUE_SIZES.unpack(info)
        return (
            _CAPACITY_POLL_SECONDS if size < min(maximum_size / 2, _LONG_KERNEL_QUEUE_SIZE) else 0
        )

    def schedule_flush(self, connection: HttpConnection) -> None:
        if not self._unflushed:
            self._loop.call_soon(self._flush_connections)
        self._unflushed.append(connection)

    def handle_idle(self, connection: HttpConnection) -> None:
        device_number = self._device_numbers.get(connection)
        self._release_connection(connection)
        if self._all_closed is not None:
            connection.close()
            return
        if device_number is not None and connection in self._gateway.upload_deadlines:
            if earlier := self._training_connections.get(device_number):
                self._release_connection(earlier)
                self._idle_connections[earlier] = None
            self._training_connections[device_number] = connection
            self._device_numbers[connection] = device_number
        else:
            self._idle_connections[connection] = None
        if connection.has_input():
            self._loop.call_soon(self._handle_inputs, [connection])

    def handle_failure(self, connection: HttpConnection, error: OSError) -> None:
        self._gateway.handle_failure(connection, error)

    def handle_close(self, connection: HttpConnection) -> None:
        self._gateway.handle_close(connection)
        self._release_connection(connection)
        self._handshake_start_times.pop(connection, None)
        del self._connections[connection.descriptor]
        if self._all_closed is not None and not self._connections:
            self._all_closed.set_result(None)

    def _start_connections(self) -> None:
        self._start_timer, backlog_count = None, self._count_backlog()
        count, deferrable_count = (
            min(round(share * _MAXIMUM_BACKLOG_COUNT) - backlog_count, _HANDSHAKE_GROUP_SIZE)
            for share in (1, _DEFERRABLE_BACKLOG_SHARE)
        )
        entries = self._queue.take_connections(count, deferrable_count)
        started = [self._create_connection(*entry) for entry in entries]
        if self._queue:
            delay = 0 if started else _CAPACITY_POLL_SECONDS
            self._start_timer = self._loop.call_later(delay, self._start_connections)
        if self._sweep_timer is None and started:
            self._sweep_timer = self._loop.call_later(_MAXIMUM_SWEEP_SECONDS, self._sweep_timers)
        self._handle_inputs([item for item in started if item.handle_events()])

    def _create_connection(
        self, connected_socket: socket.SocketType, has_input: bool
    ) -> HttpConnection:
        detach_filter(connected_socket)
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        connection = HttpConnection(self, self._tls_context, connected_socket)
        connection.limit_retransmissions(self._gateway.smallest_daily_bytes)
        self._connections[connection.descriptor] = connection
        self._idle_connections[connection] = None
        if has_input:  # A silent connection does not hold up the queue.
            self._handshake_start_times[connection] = time.monotonic()
        return connection

    def _count_backlog(self) -> int:
        """Return the number of requests that wait for the stores, or are about to arrive."""
        start_times = self._handshake_start_times
        oldest_time = time.monotonic() - _HANDSHAKE_SECONDS
        while start_times and next(iter(start_times.values())) < oldest_time:
            start_times.popitem(last=False)
        return len(start_times) + self._gateway.count_waiting_requests()

    def _watch_poller(self) -> None:
        self._poll_timer = None
        self._loop.add_reader(self.poller.fileno(), self._poll_connections)

    def _poll_connections(self, empty_count: int = 0) -> None:
        """`empty_count` is the number of preceding polls by the timer that had no events."""
        start_time, pause_seconds = time.monotonic(), self._gateway.pacer.choose_pause()
        events = self.poller.poll(0, _EVENTS_PER_POLL)
        empty_count = 0 if events else empty_count + 1
        try:
            ready = [self._connections[descriptor] for descriptor, _ in events]
            self._handle_inputs([connection for connection in ready if connection.handle_events()])
        finally:
            if pause_seconds and empty_count < _MAXIMUM_EMPTY_POLL_COUNT:
                if self._poll_timer is None:
                    self._loop.remove_reader(self.poller.fileno())
                is_complete = len(events) < _EVENTS_PER_POLL
                seconds = start_time + pause_seconds - time.monotonic() if is_complete else 0
                self._poll_timer = self._loop.call_later(
                    seconds, self._poll_connections, empty_count
                )
            elif self._poll_timer is not None:
                self._watch_poller()

    def _handle_inputs(self, connections: Iterable[HttpConnection]) -> None:
        for connection in connections:
            self._handshake_start_times.pop(connection, None)
            self._gateway.handle_input(connection, self._start_request)

    def _flush_connections(self) -> None:
        connections, self._unflushed = self._unflushed, []
        for connection in connections:
            connection.flush_output()

    def _sweep_timers(self) -> None:
        now, connections = time.monotonic(), self._gateway.get_request_connections()
        if is_full_sweep := now >= self._full_sweep_time:
            self._full_sweep_time = now + _FULL_SWEEP_SECONDS
            connections = self._connections.values()
        next_time = min([item.timer_time for item in connections], default=math.inf)
        self._sweep_timer = None
        if self._connections:
            seconds = min(max(next_time - now, _MINIMUM_SWEEP_SECONDS), _MAXIMUM_SWEEP_SECONDS)
            self._sweep_timer = self._loop.call_later(seconds, self._sweep_timers)
        if next_time <= now:
            due = [item for item in connections if item.timer_time <= now]
            self._handle_inputs([item for item in due if item.handle_timer(now)])
        if is_full_sweep and len(self._connections) >= self._connection_limit:
            self._release_late_connections(now)

    def _release_late_connections(self, now: float) -> None:
        for connection in list(self._training_connections.values()):
            if self._gateway.upload_deadlines[connection] < now:
                self._release_connection(connection)
                self._idle_connections[connection] = None

    def _start_request(self, connection: HttpConnection, device_number: int) -> None:
        self._on_activity()
        self._release_connection(connection)
        self._device_numbers[connection] = device_number
        connections = self._active_connections.setdefault(device_number, [])
        connections.append(connection)
        if len(connections) > MAXIMUM_DEVICE_REQUEST_COUNT:
            connections[0].close()

    def _release_connection(self, connection: HttpConnection) -> None:
        """Remove `connection` from the idle, the training or the active ones."""
        if (device_number := self._device_numbers.pop(connection, None)) is None:
            self._idle_connections.pop(connection, None)
        elif self._training_connections.get(device_number) is connection:
            del self._training_connections[device_number]
        else:
            self._active_connections[device_number].remove(connection)
            if not self._active_connections[device_number]:
                del self._active_connections[device_number]
