"""Groups concurrent calls into batches, so that they share one round trip or one fsync."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

_MAXIMUM_INTERVAL_SECONDS = 0.12
_SATURATED_CALL_COUNT = 64
_TIMER_RESOLUTION_SECONDS = 0.001


class Pacer:
    """Spaces the batches of a process by the number of calls that are waiting in all of them.

    A batch costs the cluster as much CPU as about a hundred of its items. The interval grows with
    the square of the load, so a few concurrent calls are hardly delayed.
    See journal/batch-pacing.md.
    """

    def __init__(self) -> None:
        self.call_count = 0

    def get_interval_seconds(self) -> float:
        return _MAXIMUM_INTERVAL_SECONDS * min(self.call_count / _SATURATED_CALL_COUNT, 1) ** 2


class Batcher(Generic[ItemT, ResultT]):
    """A batch is what has arrived since the previous one started."""

    def __init__(
        self,
        process: Callable[[list[ItemT]], Awaitable[Sequence[ResultT]]],
        maximum_size: int,
        pacer: Pacer,
        concurrency: int = 1,
    ) -> None:
        self._process = process
        self._maximum_size = maximum_size
        self._pacer = pacer
        self._concurrency = concurrency
        self._queue: deque[tuple[ItemT, asyncio.Future[ResultT]]] = deque()
        self._workers: set[asyncio.Task[None]] = set()
        self._last_start_time = 0.0

    async def submit(self, item: ItemT) -> ResultT:
        """Return the result for `item`, or raise the exception of its batch."""
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._queue.append((item, future))
        self._workers = {worker for worker in self._workers if not worker.done()}
        if len(self._workers) < self._concurrency:
            self._workers.add(asyncio.create_task(self._drain_queue()))
        self._pacer.call_count += 1
        try:
            return await future
        finally:
            self._pacer.call_count -= 1

    async def _drain_queue(self) -> None:
        while self._queue:
            delay = self._last_start_time + self._pacer.get_interval_seconds() - time.monotonic()
            if delay > _TIMER_RESOLUTION_SECONDS and len(self._queue) < self._maximum_size:
                await asyncio.sleep(delay)
            else:
                self._last_start_time = time.monotonic()
                size = min(len(self._queue), self._maximum_size)
                await self._run_batch([self._queue.popleft() for _ in range(size)])

    async def _run_batch(self, batch: list[tuple[ItemT, asyncio.Future[ResultT]]]) -> None:
        try:
            results = await self._process([item for item, _ in batch])
        except Exception as error:
            for _, future in batch:
                if not future.cancelled():
                    future.set_exception(error)
        else:
            for (_, future), result in zip(batch, results, strict=True):
                if not future.cancelled():
                    future.set_result(result)
