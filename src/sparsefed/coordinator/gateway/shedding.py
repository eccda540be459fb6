"""Decides which share of the new connections the kernel lets through to a node's gateways.

An agent that gets no answer opens up to five connections. At three times the capacity, accepting
and closing them would take half of a gateway. So once many of one priority wait, the gateways admit
only about twice as many of those as they serve. See journal/overload.md.
"""

import asyncio
import socket
import time

import structlog

from sparsefed.coordinator.gateway import hello_filter
from sparsefed.coordinator.gateway.connection_queue import ConnectionQueue

_INTERVAL_SECONDS = 0.25
# Of regular and of deferrable connections. The queue absorbs a shorter burst, or a slow commit.
_LONG_QUEUE_SIZES = 8_192, 2_048
# The surplus keeps the gateway busy, and lets the share double in each interval after an overload.
_SURPLUS_FACTOR = 2
_MINIMUM_STEP_FACTOR = 0.25
_MINIMUM_ADMITTED_SHARE = 0.001

_logger = structlog.get_logger()


class Shedder:
    def __init__(
        self, server_socket: socket.socket, queue: ConnectionQueue, state: "memoryview[float]"
    ) -> None:
        """All gateways on `server_socket` share `state`, whose floats are initially 0.

        They are the dropped share of each priority, and the time of the last adjustment.
        """
        self._server_socket, self._state = server_socket, state
        self._queues = queue.regular, queue.deferrable
        self._timer: asyncio.Handle | None = None
        self._has_warned = self._has_attached_filter = False

    def watch_queues(self) -> None:
        """Adjust the shares at intervals, for as long as a queue is long or a filter is in use."""
        is_shedding = any(self._state[i] or self._is_queue_long(i) for i in (0, 1))
        # After a pause, this process may have attached a filter that `state` no longer shows.
        if self._timer is None and (is_shedding or self._has_attached_filter):
            for entries in self._queues:
                entries.added_count = entries.taken_count = 0
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(_INTERVAL_SECONDS, self._handle_timer)

    def stop(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def _is_queue_long(self, index: int) -> bool:
        return len(self._queues[index]) >= _LONG_QUEUE_SIZES[index]

    def _handle_timer(self) -> None:
        self._timer, now = None, time.monotonic()
        # Another gateway may have reacted to the same interval.
        if now - self._state[-1] >= 0.9 * _INTERVAL_SECONDS:
            self._state[-1] = now
            self._set_admitted_shares(self._choose_share(0), self._choose_share(1))
        self.watch_queues()

    def _choose_share(self, index: int) -> float:
        entries, factor = self._queues[index], float(_SURPLUS_FACTOR)
        if self._is_queue_long(index) and entries.taken_count < entries.added_count:
            factor = max(factor * entries.taken_count / entries.added_count, _MINIMUM_STEP_FACTOR)
        return min(max(factor * (1 - self._state[index]), _MINIMUM_ADMITTED_SHARE), 1.0)

    def _set_admitted_shares(self, regular_share: float, deferrable_share: float) -> None:
        """If the process is killed at any point, `state` shows a filter that is still attached."""
        self._has_attached_filter = min(regular_share, deferrable_share) < 1
        if not self._has_attached_filter:
            hello_filter.detach_filter(self._server_socket)
        self._state[0], self._state[1] = 1 - regular_share, 1 - deferrable_share
        if not self._has_attached_filter:
            return
        try:
            hello_filter.attach_filter(self._server_socket, regular_share, deferrable_share)
        except OSError as error:
            hello_filter.detach_filter(self._server_socket)
            if not self._has_warned:
                self._has_warned = True
                _logger.warning("overload_filter_unavailable", error=str(error))
