"""Runs blocking device code concurrently on one thread.

Threads would spend a large share of a shard's time on handing over the GIL
(journal/simulator-speed.md). Only the long operations on a large model gain from them.
"""

import selectors
import socket
import time
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from greenlet import getcurrent, greenlet

from sparsefed.units import SECONDS_PER_HOUR


class _SocketWaiter(NamedTuple):
    task: greenlet
    deadline: float


class SuspendableCall:
    """A call that starts outside a `TaskLoop`, suspends itself once, and ends inside a task."""

    def __init__(self) -> None:
        self._call = greenlet()
        self.can_suspend = self.is_suspended = False

    def start(self, function: Callable[[], None]) -> None:
        """Return when `function` has returned, or has called `suspend`."""
        self._call, self.can_suspend = greenlet(function), True
        try:
            self._call.switch()
        finally:
            self.can_suspend = False

    def suspend(self) -> None:
        self.is_suspended = True
        self._call.parent.switch()

    def resume(self) -> None:
        """Return when the suspended function has returned."""
        self._call.parent, self.is_suspended = getcurrent(), False
        self._call.switch()

    def cancel(self) -> None:
        """Unwind the function, if it is suspended."""
        if self.is_suspended:
            self._call.parent, self.is_suspended = getcurrent(), False
            self._call.throw()


class TaskLoop:
    """Each task is a greenlet, which runs until it calls one of the `wait` methods."""

    def __init__(self, thread_count: int = 0) -> None:
        self._executor = ThreadPoolExecutor(thread_count) if thread_count else None
        self._main = getcurrent()
        self._selector = selectors.DefaultSelector()
        self._idle_waiters: list[greenlet] = []
        self._deferred_tasks: deque[greenlet] = deque()

    @property
    def has_threads(self) -> bool:
        return self._executor is not None

    def run_computation(self, function: Callable[[], None]) -> None:
        """Call `function`, in a thread if there is one. It must share no state with other tasks."""
        if self._executor is None:
            return function()
        future = self._executor.submit(function)
        receiver, sender = socket.socketpair()
        future.add_done_callback(lambda _: sender.close())
        with receiver:
            while not self.wait_for_socket(receiver, selectors.EVENT_READ, SECONDS_PER_HOUR):
                pass
        return future.result()

    def run_tasks(self, functions: Iterable[Callable[[], None]]) -> None:
        """Return when all `functions` have returned. Raise the first exception of any of them."""
        for function in functions:
            greenlet(function).switch()
        while self._selector.get_map() or self._deferred_tasks or self._idle_waiters:
            while self._selector.get_map() or self._deferred_tasks:
                if self._deferred_tasks and not self._selector.select(0):
                    self._deferred_tasks.popleft().switch()
                else:
                    self._resume_socket_waiters()
            waiters, self._idle_waiters = self._idle_waiters, []
            for task in waiters:
                task.switch()

    def wait_for_socket(
        self, connection: socket.socket, event: int, timeout_seconds: float
    ) -> bool:
        """Return whether `connection` became ready for the selector `event` within the timeout."""
        waiter = _SocketWaiter(getcurrent(), time.monotonic() + timeout_seconds)
        self._selector.register(connection, event, waiter)
        is_ready: bool = self._main.switch()
        self._selector.unregister(connection)
        return is_ready

    def wait_for_ready_tasks(self) -> None:
        """Return once no socket is ready, so that the caller computes while the others wait."""
        self._deferred_tasks.append(getcurrent())
        self._main.switch()

    def wait_until_idle(self) -> None:
        """Return once no task waits for a socket, so that the caller may block the thread."""
        self._idle_waiters.append(getcurrent())
        self._main.switch()

    def _resume_socket_waiters(self) -> None:
        oldest = min(self._selector.get_map().values(), key=lambda key: key.data.deadline)
        ready = [key for key, _ in self._selector.select(oldest.data.deadline - time.monotonic())]
        if not ready:
            oldest.data.task.switch(False)
        for key in ready:
            key.data.task.switch(True)
