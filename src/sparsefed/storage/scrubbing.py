"""The background checks that find corruption in metadata that nothing reads."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from sparsefed.storage.metadata import (
    ALL_KEYS,
    SCAN_PAGE_SIZE,
    MetadataStore,
    MetadataUnavailableError,
    scan_pages,
)

MINIMUM_INTERVAL_SECONDS = 15.0
"""Of every background check. Even that of an empty store costs tens of milliseconds."""
_FIRST_RETRY_SECONDS = 2.0
_MAXIMUM_INTERVAL_SECONDS = 3600.0
# A check costs a cluster about 20 microseconds per key, so a node's checks use 0.5% of a core.
_INTERVAL_SECONDS_PER_KEY = 4e-3


async def read_all_entries(store: MetadataStore) -> int:
    """Have `store` verify every entry. Return their number."""
    return sum([len(page) async for page in scan_pages(store, ALL_KEYS, SCAN_PAGE_SIZE)])


async def repeat_check(
    check: Callable[[], Awaitable[int]], on_success: Callable[[], None]
) -> NoReturn:
    """Call `check`, which returns its key count, until it raises an error that is not transient."""
    key_count, minimum_seconds = 0, _FIRST_RETRY_SECONDS / 2
    while True:
        start_time = time.monotonic()
        try:
            key_count, minimum_seconds = await check(), MINIMUM_INTERVAL_SECONDS
            on_success()
        except MetadataUnavailableError:  # Quick retries would add to an overload.
            minimum_seconds = min(2 * minimum_seconds, MINIMUM_INTERVAL_SECONDS)
        seconds = min(key_count * _INTERVAL_SECONDS_PER_KEY, _MAXIMUM_INTERVAL_SECONDS)
        await asyncio.sleep(max(start_time + seconds - time.monotonic(), minimum_seconds))
