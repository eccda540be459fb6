"""A size-bounded cache of asynchronous results that loads each key once at a time."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Sequence
from typing import Generic, TypeVar

from cachetools import LRUCache

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")


class TaskCache(Generic[KeyT, ValueT]):
    def __init__(
        self,
        load: Callable[[KeyT], Awaitable[ValueT]],
        maximum_bytes: int,
        measure: Callable[[ValueT], int],
    ) -> None:
        self._load = load
        self._measure = measure
        self._values: LRUCache[KeyT, ValueT] = LRUCache(maximum_bytes, measure)
        self._tasks: dict[KeyT, asyncio.Task[ValueT]] = {}

    async def get(self, key: KeyT) -> ValueT:
        """Return the value of `key`. A failure reaches all current callers and is not cached."""
        if key in self._values:
            return self._values[key]
        return await asyncio.shield(self._start_load(key))

    def get_cached(self, key: KeyT) -> ValueT | None:
        return self._values.get(key)

    async def get_all(self, keys: Sequence[KeyT]) -> list[ValueT]:
        """Return the values of `keys`, loading the missing ones concurrently."""
        found = {key: self._values[key] for key in keys if key in self._values}
        missing = [key for key in keys if key not in found]
        found.update(zip(missing, await asyncio.gather(*map(self.get, missing)), strict=True))
        return [found[key] for key in keys]

    def _start_load(self, key: KeyT) -> asyncio.Task[ValueT]:
        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(self._load_and_store(key))
        return self._tasks[key]

    async def _load_and_store(self, key: KeyT) -> ValueT:
        try:
            value = await self._load(key)
            if self._measure(value) <= self._values.maxsize:
                self._values[key] = value
            return value
        finally:
            del self._tasks[key]
