"""Lets a loop sleep until metadata changes.

A watch is only a hint. It can be late, silent or spurious, so its user reads the keys through the
store, with all integrity checks, after every wakeup, and wakes up after a timeout too.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from typing import NoReturn

from sparsefed.storage.metadata import (
    MetadataStore,
    MetadataUnavailableError,
    get_key_range,
    get_prefix_end,
)

FALLBACK_POLL_SECONDS = 30.0
_RETRY_SECONDS = 0.1


class Watch:
    def __init__(self) -> None:
        self.revision = 0
        """That of the last reported write, or 0 if it is unknown."""
        self._changed = asyncio.Event()

    def record_change(self, revision: int) -> None:
        self.revision = revision
        self._changed.set()

    async def wait_for_change(self, timeout_seconds: float = FALLBACK_POLL_SECONDS) -> bool:
        """Return whether a change has been reported since the last call returned."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._changed.wait()
        is_changed = self._changed.is_set()
        self._changed.clear()
        return is_changed


@asynccontextmanager
async def watch_keys(
    store: MetadataStore, keys: Sequence[str], prefixes: Sequence[str] = ()
) -> AsyncIterator[Watch]:
    key_ranges = [*map(get_key_range, keys), *((item, get_prefix_end(item)) for item in prefixes)]
    watch = Watch()
    task = asyncio.create_task(store.report_changes(key_ranges, watch.record_change))
    try:
        yield watch
    finally:
        task.cancel()


async def repeat_on_change(
    store: MetadataStore,
    keys: Sequence[str],
    action: Callable[[], Awaitable[object]],
    timeout_seconds: float = FALLBACK_POLL_SECONDS,
) -> NoReturn:
    """Run `action` now and after each change of `keys`, and retry it while there is no quorum."""
    async with watch_keys(store, keys) as watch:
        while True:
            try:
                await action()
                await watch.wait_for_change(timeout_seconds)
            except MetadataUnavailableError:
                await asyncio.sleep(_RETRY_SECONDS)
