"""Lets the thread that injects node faults hold the simulated clock."""

import math
import threading
import time
from collections.abc import Callable

from sparsefed.coordinator.fleet.records import Window
from sparsefed.simulation.run.shard_pool import ShardPool


class GateClosedError(Exception):
    """The run has ended."""


class ClockGate:
    """A window that ends after `limit` runs, but is not finished until the limit is raised."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._limit = -math.inf
        self._is_closed = False
        self._task: Callable[[ShardPool], None] | None = None
        self._window_start_seconds = time.monotonic()
        self.window = Window(-1, -math.inf, -math.inf)
        self.wall_clock_errors: tuple[float, ...] = (0.0,)
        """For each node, the error of its simulated wall clock in the next windows."""
        self.window_seconds = 0.0
        """The real time that the devices took in the last window."""

    def start_window(self, window: Window) -> None:
        with self._condition:
            self.window, self._window_start_seconds = window, time.monotonic()
            self._condition.notify_all()

    def wait_until_released(self, shards: ShardPool) -> None:
        """Block until the current window may be finished."""
        self.window_seconds = time.monotonic() - self._window_start_seconds
        with self._condition:
            while not self._is_closed and (self._task or self.window.end > self._limit):
                if self._task is None:
                    self._condition.wait()
                else:
                    self._task(shards)
                    self._task = None
                    self._condition.notify_all()

    def run_between_windows(self, task: Callable[[ShardPool], None]) -> None:
        """Block until the thread that drives the shards has run `task`, with all devices idle."""
        with self._condition:
            self._task = task
            self._condition.notify_all()
            self._condition.wait_for(lambda: self._task is None or self._is_closed)
        self.check_open()

    def set_limit(self, limit: float) -> None:
        with self._condition:
            self._limit = limit
            self._condition.notify_all()

    def lower_limit(self, limit: float) -> None:
        self.set_limit(min(limit, self._limit))

    def hold_at(self, limit: float) -> None:
        """Set the limit, and block until the window that contains it has started."""
        self.set_limit(limit)
        with self._condition:
            self._condition.wait_for(lambda: self.window.end > limit or self._is_closed)
        self.check_open()

    def check_open(self) -> None:
        if self._is_closed:
            raise GateClosedError

    def sleep(self, seconds: float) -> None:
        """Sleep in real time. Raise GateClosedError as soon as the gate is closed."""
        with self._condition:
            self._condition.wait_for(lambda: self._is_closed, seconds)
        self.check_open()

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
