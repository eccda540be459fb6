"""Groups requests into batches, so that they share one round trip or one fsync."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

ItemT = TypeVar("ItemT")

DelayFunction = Callable[[int, float], float]
"""Takes the number of waiting items and the age of the oldest. Returns the seconds after which to
ask again, or 0 to start their batch."""

# Batches overlap, so that a slow round trip does not also delay the next batch.
_CONCURRENT_BATCH_COUNT = 3
_TIMER_RESOLUTION_SECONDS = 0.001


class Batcher(Generic[ItemT]):
    """`process` reports the result or the failure of each item itself."""

    def __init__(
        self,
        process: Callable[[list[ItemT]], Coroutine[Any, Any, None]],
        maximum_size: int,
        get_delay: DelayFunction,
    ) -> None:
        self._process = process
        self._maximum_size = maximum_size
        self._get_delay = get_delay
        # Each item has its arrival time.
        self._queue: deque[tuple[ItemT, float]] = deque()
        # The length of the queue up to its last urgent item.
        self._urgent_length = 0
        self._batches: set[asyncio.Task[None]] = set()
        self._timer: asyncio.Handle | None = None

    def submit(self, item: ItemT, is_urgent: bool = False) -> None:
        """A batch with an urgent item has no delay."""
        self._queue.append((item, time.monotonic()))
        length = len(self._queue)
        if (is_urgent and not self._urgent_length) or length in (1, self._maximum_size):
            self._schedule_start(0)
        if is_urgent:
            self._urgent_length = length

    def _schedule_start(self, delay: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        loop = asyncio.get_running_loop()
        if delay:
            self._timer = loop.call_later(delay + _TIMER_RESOLUTION_SECONDS, self._start_batches)
        else:
            self._timer = loop.call_soon(self._start_batches)

    def _start_batches(self) -> None:
        while self._queue and len(self._batches) < _CONCURRENT_BATCH_COUNT:
            size = min(len(self._queue), self._maximum_size)
            if size < self._maximum_size and not self._urgent_length:
                delay = self._get_delay(size, time.monotonic() - self._queue[0][1])
                if delay > 0:
                    self._schedule_start(delay)
                    return
            items = [self._queue.popleft()[0] for _ in range(size)]
            self._urgent_length = max(self._urgent_length - size, 0)
            self._batches.add(batch := asyncio.create_task(self._process(items)))
            batch.add_done_callback(self._finish_batch)

    def _finish_batch(self, batch: asyncio.Task[None]) -> None:
        self._batches.remove(batch)
        if not batch.cancelled():
            self._start_batches()
