"""Groups concurrent calls into batches, so that they share one round trip or one fsync."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NamedTuple, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

DelayFunction = Callable[[int, float], float]
"""Takes the number of waiting calls and the age of the oldest. Returns the seconds after which to
ask again, or 0 to start their batch."""

# Batches overlap, so that a slow round trip does not also delay the next batch.
_CONCURRENT_BATCH_COUNT = 3
_TIMER_RESOLUTION_SECONDS = 0.001


class _Call(NamedTuple, Generic[ItemT, ResultT]):
    item: ItemT
    future: asyncio.Future[ResultT]
    arrival_time: float
    is_urgent: bool


class Batcher(Generic[ItemT, ResultT]):
    """`process` returns each item's result or exception."""

    def __init__(
        self,
        process: Callable[[list[ItemT]], Awaitable[Sequence[ResultT | Exception]]],
        maximum_size: int,
        get_delay: DelayFunction,
    ) -> None:
        self._process = process
        self._maximum_size = maximum_size
        self._get_delay = get_delay
        self._queue: deque[_Call[ItemT, ResultT]] = deque()
        self._urgent_count = 0
        self._batches: set[asyncio.Task[None]] = set()
        self._timer: asyncio.Handle | None = None

    def submit(self, item: ItemT, is_urgent: bool = False) -> asyncio.Future[ResultT]:
        """Return the result for `item`. A batch with an urgent call has no delay."""
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._queue.append(_Call(item, future, time.monotonic(), is_urgent))
        self._urgent_count += is_urgent
        if is_urgent or len(self._queue) in (1, self._maximum_size):
            self._schedule_start(0)
        return future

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
            if size < self._maximum_size and not self._urgent_count:
                delay = self._get_delay(size, time.monotonic() - self._queue[0].arrival_time)
                if delay > 0:
                    self._schedule_start(delay)
                    return
            calls = [self._queue.popleft() for _ in range(size)]
            self._urgent_count -= sum(call.is_urgent for call in calls)
            self._batches.add(batch := asyncio.create_task(self._run_batch(calls)))
            batch.add_done_callback(self._finish_batch)

    def _finish_batch(self, batch: asyncio.Task[None]) -> None:
        self._batches.remove(batch)
        if not batch.cancelled():
            self._start_batches()

    async def _run_batch(self, calls: list[_Call[ItemT, ResultT]]) -> None:
        try:
            results = await self._process([call.item for call in calls])
        except Exception as error:
            results = [error] * len(calls)
        for call, result in zip(calls, results, strict=True):
            if call.future.cancelled():
                continue
            if isinstance(result, Exception):
                call.future.set_exception(result)
            else:
                call.future.set_result(result)
