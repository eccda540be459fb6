"""Finds devices by their ID or their factory key.

Each key costs etcd hundreds of bytes of memory. So each enrollment appends one page of hashes, and
a process keeps the pages that it has read. A hash only names candidates, and the records decide.
See journal/million-devices.md.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from sparsefed.coordinator.devices.keys import LOOKUP_PREFIX, get_lookup_key
from sparsefed.coordinator.devices.records import DeviceRecord, LookupPage
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.protocol.factory_proof import compute_key_selector
from sparsefed.storage.metadata import (
    Entry,
    MetadataStore,
    get_prefix_end,
    scan_pages,
)

_NUMBER_MASK = 2**32 - 1
_PAGES_PER_READ = 128


class _Table(NamedTuple):
    items: NDArray[np.uint64] = np.empty(0, np.uint64)
    """Those of all pages, in ascending order."""
    last_page: Entry | None = None
    page_count: int = 0


def create_page_puts(page_index: int, devices: Mapping[int, DeviceRecord]) -> dict[str, bytes]:
    """Return the page that finds `devices`, which are by number."""
    items = [
        (_get_id_name(record.enrollment.device_id), number) for number, record in devices.items()
    ]
    items += [
        (_get_factory_key_name(compute_key_selector(record.enrollment.factory_key_digest)), number)
        for number, record in devices.items()
        if record.enrollment.factory_key_digest
    ]
    hashes = _hash_names([name for name, _ in items])
    values = hashes | np.array([number for _, number in items], np.uint64)
    page = LookupPage(values.astype("<u8").tobytes())
    return {get_lookup_key(page_index): encode_value(page)}


class DeviceLookup:
    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._table = _Table()
        self._current_table = SharedRead(self._update_table)

    async def find_by_ids(self, device_ids: Collection[str]) -> list[int]:
        """Return the candidates' numbers in ascending order."""
        return await self._find_numbers(list(map(_get_id_name, device_ids)))

    async def find_by_selectors(self, selectors: Collection[bytes]) -> list[int]:
        """Like `find_by_ids`, for the results of `compute_key_selector`."""
        return await self._find_numbers(list(map(_get_factory_key_name, selectors)))

    def add_page(self, transaction: Transaction, devices: Mapping[int, DeviceRecord]) -> None:
        """Append `devices` to the pages that the last search has read."""
        puts = create_page_puts(self._table.page_count, devices)
        transaction.comparisons |= dict.fromkeys(puts, 0)
        transaction.puts |= puts

    async def _find_numbers(self, names: list[str]) -> list[int]:
        if not names:
            return []
        table, hashes = await self._current_table.read(), _hash_names(names)
        starts = table.items.searchsorted(hashes).tolist()
        stops = table.items.searchsorted(hashes | _NUMBER_MASK, "right").tolist()
        ranges = map(range, starts, stops)
        return sorted({table.items.item(i) & _NUMBER_MASK for indices in ranges for i in indices})

    async def _update_table(self) -> _Table:
        table, entries = self._table, list[Entry]()
        start = table.last_page.key if table.last_page else LOOKUP_PREFIX
        key_range = start, get_prefix_end(LOOKUP_PREFIX)
        async for batch in scan_pages(self._metadata, key_range, _PAGES_PER_READ):
            entries += batch
        if table.last_page and (not entries or entries.pop(0) != table.last_page):
            self._table = _Table()  # The metadata was replaced.
            return await self._update_table()
        if pages := [decode_value(LookupPage, entry.value) for entry in entries]:
            items = np.concatenate([table.items, *(np.frombuffer(p.items, "<u8") for p in pages)])
            items[len(table.items) :].sort()
            items.sort(kind="stable")  # It merges two sorted runs in linear time.
            self._table = _Table(items, entries[-1], table.page_count + len(pages))
        return self._table


def _get_id_name(device_id: str) -> str:
    return f"device_id/{device_id}"


def _get_factory_key_name(selector: bytes) -> str:
    return f"factory/{selector.hex()}"


def _hash_names(names: Collection[str]) -> NDArray[np.uint64]:
    return np.array([xxhash.xxh32_intdigest(name.encode()) << 32 for name in names], np.uint64)
