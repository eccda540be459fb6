"""The barrier at which a simulated fleet's shards wait for the clock's next window."""

import asyncio
import contextlib
import math
import time

from sparsefed.coordinator.state.records import Clock, Window
from sparsefed.units import SECONDS_PER_DAY

_MAXIMUM_WINDOW_SECONDS = 3600
_POLL_SECONDS = 2.0
_SHARD_LEASE_SECONDS = 30.0
_JOIN_TIMEOUT_SECONDS = 300.0


class NotLeaderError(Exception):
    """This node does not run the barrier. Ask the leader."""


def create_next_clock(window: Window, deadline: float) -> Clock:
    """Return the window after `window`. It ends at the round's deadline or the next whole hour."""
    start = window.end
    next_hour = (math.floor(start / _MAXIMUM_WINDOW_SECONDS) + 1) * _MAXIMUM_WINDOW_SECONDS
    next_window = Window(window.index + 1, start, min(deadline, next_hour))
    return Clock(int(start // SECONDS_PER_DAY), window=next_window)


class ShardBarrier:
    """It lives in the leader's memory. After a failover, the shards' retries rebuild it."""

    def __init__(self) -> None:
        self.completed = asyncio.Event()
        """Set when a shard's arrival completes the window."""
        self._window: Window | None = None
        self._advanced = asyncio.Event()
        self._shard_count = 0
        self._finished: set[int] = set()
        self._contact_times: dict[int, float] = {}
        self._last_join_time = 0.0

    async def finish_window(
        self, shard_index: int, shard_count: int, finished_index: int
    ) -> Window:
        """Return the current window once it is later than `finished_index`, or after a timeout.

        Every call renews the shard's lease, so a call with an earlier index is a heartbeat.
        """
        window = self._get_window()
        if shard_index not in self._contact_times:
            self._last_join_time = time.monotonic()
        self._contact_times[shard_index] = time.monotonic()
        self._shard_count = shard_count
        if finished_index >= window.index:
            self._finished.add(shard_index)
            if len(self._finished) >= shard_count:
                self.completed.set()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._advanced.wait(), _POLL_SECONDS)
        return self._get_window()

    def set_window(self, window: Window | None) -> None:
        """Announce the stored window, or None when this node stops leading."""
        if window == self._window:
            return
        if window is None:
            self._contact_times.clear()
        self._window = window
        self._finished.clear()
        self._advanced.set()
        self._advanced = asyncio.Event()

    def is_finished(self) -> bool:
        """Return whether every shard has finished the window or has lost its lease."""
        if self._window is None or not self._finished:
            return False
        timeout = _JOIN_TIMEOUT_SECONDS if self._window.index < 0 else _SHARD_LEASE_SECONDS
        expiry_time = time.monotonic() - timeout
        return all(
            shard in self._finished
            or self._contact_times.get(shard, self._last_join_time) < expiry_time
            for shard in range(self._shard_count)
        )

    def _get_window(self) -> Window:
        if self._window is None:
            raise NotLeaderError("this node is not the leader of a cluster with a simulated clock")
        return self._window
