"""The simulated clock: it advances by one window when all shards of a fleet have finished one."""

import asyncio
import contextlib
import math
import time
from typing import Annotated

import msgspec
from msgspec.structs import replace

from sparsefed.coordinator.clock.budget_day import advance_budget_day
from sparsefed.coordinator.clock.driver import RoundTime
from sparsefed.coordinator.fleet.records import Clock, Window
from sparsefed.coordinator.state.cluster_time import get_day_end
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView, write_clock
from sparsefed.storage.watches import Watch

_MAXIMUM_WINDOW_SECONDS = 3600
_POLL_SECONDS = 2.0
_SHARD_LEASE_SECONDS = 30.0
_JOIN_TIMEOUT_SECONDS = 300.0


class NotLeaderError(Exception):
    """This node does not run the barrier. Ask the leader."""


class WindowOptions(msgspec.Struct, frozen=True):
    """What the shards ask of the next window. All shards of a fleet ask for the same."""

    early_seal_cohort_limit: int = 0
    """With a smaller cohort, a window ends in mid-round, where the leader can seal early."""
    wall_clock_errors: tuple[Annotated[float, msgspec.Meta(ge=-1e10, le=1e10)], ...] = (0.0,)
    """For each node, the seconds by which its simulated wall clock is ahead."""


class WindowRequest(msgspec.Struct, frozen=True):
    shard_index: int
    shard_count: int
    finished_window_index: int
    options: WindowOptions = WindowOptions()


def create_next_clock(
    clock: Clock, window: Window, latest_end: float, wall_clock_errors: tuple[float, ...]
) -> Clock:
    """Return the clock of the window after `window`. It crosses no whole hour and no day's end."""
    start = window.end
    wall_times = [start + error for error in wall_clock_errors]
    clock = advance_budget_day(clock, start, wall_times, len(wall_times))
    next_hour = (math.floor(start / _MAXIMUM_WINDOW_SECONDS) + 1) * _MAXIMUM_WINDOW_SECONDS
    end = min(latest_end, next_hour, get_day_end(clock))
    return replace(clock, window=Window(window.index + 1, start, end))


class ShardBarrier:
    """It lives in the leader's memory. After a failover, the shards' retries rebuild it."""

    def __init__(self) -> None:
        self.completed = asyncio.Event()
        """Set when a shard's arrival completes the window."""
        self.options = WindowOptions()
        self._window: Window | None = None
        self._advanced = asyncio.Event()
        self._shard_count = 0
        self._finished: set[int] = set()
        self._contact_times: dict[int, float] = {}
        self._last_join_time = 0.0

    async def finish_window(self, request: WindowRequest) -> Window:
        """Return the current window once it is later than the finished one, or after a timeout.

        Every call renews the shard's lease, so a call with an earlier index is a heartbeat.
        """
        window = self._get_window()
        shard_index, shard_count = request.shard_index, request.shard_count
        if shard_index not in self._contact_times:
            self._last_join_time = time.monotonic()
        self._contact_times[shard_index] = time.monotonic()
        self._shard_count = shard_count
        if request.finished_window_index >= window.index:
            self.options = request.options
            self._finished.add(shard_index)
            if len(self._finished) >= shard_count:
                self.completed.set()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_POLL_SECONDS):
                    await self._advanced.wait()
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


class SimulatedClockDriver:
    """It announces a window only once the leader has taken its steps at the window's start.

    A new budget day can change the plan, which the first check-ins would otherwise race with.
    """

    def __init__(self, context: CoordinatorContext) -> None:
        self.barrier = ShardBarrier()
        self._context = context
        self._finished_window: Window | None = None
        self._unannounced_window: Window | None = None

    async def synchronize_clock(self) -> None:
        await asyncio.Event().wait()  # Only finished windows move this clock.

    def get_round_time(self, view: ClusterView) -> RoundTime | None:
        window = view.clock.window
        self.barrier.completed.clear()
        self._finished_window = None
        if window is None or window != self._unannounced_window:
            self._unannounced_window = None
            self.barrier.set_window(window)
            self._finished_window = window if self.barrier.is_finished() else None
        if self._finished_window is not None:
            return RoundTime(self._finished_window.end)
        if window is None or (window.index < 0 and not view.head.sealed):
            return None  # The plan changes while the shards enroll their devices.
        # The devices of one window do not act in the order of their times.
        return RoundTime(window.start, can_seal_early=False)

    async def wait_for_time(self, view: ClusterView, watch: Watch, poll_seconds: float) -> None:
        window, options = self._finished_window, self.barrier.options
        if window is not None and view.head.deadline is not None:
            end = min(view.head.deadline, view.schedule.get_deadline(window.end))
            middle = end - view.control.plan.round_seconds / 2
            cohort_size = view.schedule.count_cohort(view.schedule.get_slot(window.end))
            if cohort_size < options.early_seal_cohort_limit and middle > window.end:
                end = middle
            clock = create_next_clock(view.clock, window, end, options.wall_clock_errors)
            if await write_clock(self._context, view, clock):
                self._unannounced_window = clock.window
                return
        elif self._unannounced_window is not None:
            self.barrier.set_window(self._unannounced_window)
            self._unannounced_window = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(poll_seconds):
                await self.barrier.completed.wait()

    def list_standby_candidates(self) -> list[str]:
        return []

    def stop_driving(self) -> None:
        self._unannounced_window = None
        self.barrier.set_window(None)
