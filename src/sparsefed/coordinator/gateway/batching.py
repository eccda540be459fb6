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
# A small batch first waits for the running ones. The stores' cost is per batch, and all gateways
# share them, so many small batches at a time only wait for each other there.
SMALL_BATCH_SIZE = 64
_MAXIMUM_OVERLAP_DELAY_SECONDS = 0.2
_TIMER_RESOLUTION_SECONDS = 0.001


class Batcher(Generic[ItemT]):
    """`process` reports the result or the failure of each item itself."""

    def __init__(
        self,
        process: Callable[[list[ItemT]], Coroutine[Any, Any, None]],
        maximum_size: int,
        get_delay: DelayFunction,
        next_stage: "Batcher[Any] | None" = None,
    ) -> None:
        """A small batch also waits for the running batches of `next_stage`."""
        self._next_stage = next_stage
        self._previous_stage: Batcher[Any] | None = None
        if next_stage is not None:
            next_stage._previous_stage = self
        self._process = process
        self._maximum_size = maximum_size
        self._start_lengths = 1, SMALL_BATCH_SIZE, maximum_size
        self._get_delay = get_delay
        # Each item has its arrival time.
        self._queue: deque[tuple[ItemT, float]] = deque()
        # The length of the queue up to its last urgent item.
        self._urgent_length = 0
        # The running ones, with their start times.
        self._batches: dict[asyncio.Task[None], float] = {}
        self._timer: asyncio.Handle | None = None

    def submit(self, item: ItemT, is_urgent: bool = False) -> None:
        """A batch with an urgent item skips the delay of `get_delay`."""
        self._queue.append((item, time.monotonic()))
        length = len(self._queue)
        if (is_urgent and not self._urgent_length) or length in self._start_lengths:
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
            if size < self._maximum_size and (delay := self._choose_delay(size)) > 0:
                self._schedule_start(delay)
                return
            items = [self._queue.popleft()[0] for _ in range(size)]
            self._urgent_length = max(self._urgent_length - size, 0)
            batch = asyncio.create_task(self._process(items))
            self._batches[batch] = time.monotonic()
            batch.add_done_callback(self._finish_batch)

    def _choose_delay(self, size: int) -> float:
        now, arrival_time = time.monotonic(), self._queue[0][1]
        if not self._urgent_length and (delay := self._get_delay(size, now - arrival_time)) > 0:
            return delay
        later_batches = self._next_stage._batches if self._next_stage else {}
        start_times = [*self._batches.values(), *later_batches.values()]
        if size >= SMALL_BATCH_SIZE or not start_times:
            return 0
        # An older batch may be waiting for a failed node.
        return min(arrival_time, max(start_times)) + _MAXIMUM_OVERLAP_DELAY_SECONDS - now

    def _finish_batch(self, batch: asyncio.Task[None]) -> None:
        del self._batches[batch]
        if not batch.cancelled():
            self._start_batches()
            if self._previous_stage is not None:
                self._previous_stage._start_batches()
