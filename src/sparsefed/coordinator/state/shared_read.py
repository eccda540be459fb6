"""One read at a time for any number of callers, so that requests cannot flood the metadata."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

ValueT = TypeVar("ValueT")


class SharedRead(Generic[ValueT]):
    def __init__(self, read_value: Callable[[], Coroutine[Any, Any, ValueT]]) -> None:
        self._read_value = read_value
        self._task: asyncio.Future[ValueT] | None = None
        self._start_time = 0.0

    async def read(self, maximum_age_seconds: float = 0.0) -> ValueT:
        """Return the result of a read that began at most `maximum_age_seconds` before this call."""
        earliest_time = time.monotonic() - maximum_age_seconds
        if self._task and not self._task.done() and self._start_time < earliest_time:
            await asyncio.shield(self._task)
        if self._task is None or self._start_time < earliest_time:
            self._start_time = time.monotonic()
            self._task = asyncio.create_task(self._read_value())
            self._task.add_done_callback(self._discard_failure)
        return await asyncio.shield(self._task)

    def get_cached(self, maximum_age_seconds: float) -> ValueT | None:
        """Like `read`, but return None instead of waiting."""
        task = self._task
        if task is None or self._start_time < time.monotonic() - maximum_age_seconds:
            return None
        has_result = task.done() and not task.cancelled() and task.exception() is None
        return task.result() if has_result else None

    def record_read(self, value: ValueT, start_time: float) -> None:
        """Adopt the result of another read, which began at the monotonic `start_time`."""
        if start_time > self._start_time and (self._task is None or self._task.done()):
            self._start_time, self._task = start_time, asyncio.Future()
            self._task.set_result(value)

    def _discard_failure(self, task: asyncio.Future[ValueT]) -> None:
        if (task.cancelled() or task.exception()) and task is self._task:
            self._task = None
