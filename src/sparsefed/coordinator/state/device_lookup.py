"""Finds devices by their index keys, which name an ID or a factory key.

Each key costs etcd hundreds of bytes of memory, so index keys are stored as such only while a node
has a release before 0.3.0. From then on, each enrollment appends a page of their hashes, and a
process keeps the pages that it has read. See journal/million-devices.md.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.records import DeviceNumber, LookupPage, decode_value, encode_value
from sparsefed.coordinator.state.releases import RELEASE_0_3, is_release_active
from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.storage.metadata import (
    MAXIMUM_OPERATION_COUNT,
    Entry,
    MetadataStore,
    get_prefix_end,
    scan_pages,
)

_NUMBER_MASK = 2**32 - 1
_PAGES_PER_READ = 128


class StoredDevice(NamedTuple):
    number: int
    record: records.DeviceRecord
    revision: int


class _Table(NamedTuple):
    items: NDArray[np.uint64] = np.empty(0, np.uint64)
    """Those of all pages, in ascending order."""
    last_page: Entry | None = None
    page_count: int = 0
    has_every_device: bool = False


def decode_device(entry: Entry) -> StoredDevice:
    number = int(entry.key.removeprefix(records.DEVICE_PREFIX))
    return StoredDevice(number, decode_value(records.DeviceRecord, entry.value), entry.revision)


def encode_page(numbers: Mapping[str, int], earlier_device_count: int) -> bytes:
    """`numbers` has the device numbers by index key."""
    items = _hash_keys(numbers) | np.fromiter(numbers.values(), np.uint64)
    return encode_value(LookupPage(earlier_device_count, items.astype("<u8").tobytes()))


class DeviceLookup:
    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._table = _Table()
        self._current_table = SharedRead(self._update_table)

    async def find_by_ids(self, device_ids: Collection[str]) -> dict[str, StoredDevice]:
        """Return those that are enrolled. A replacement has the same ID and a higher number."""
        expected_ids = set(device_ids)
        devices = await self._read_candidates(list(map(records.get_device_id_key, device_ids)))
        return {
            item.record.device_id: item for item in devices if item.record.device_id in expected_ids
        }

    async def find_key_holders(self, digests: Collection[bytes]) -> list[StoredDevice]:
        """Return the devices with these factory keys. At most one per key is not revoked."""
        devices = await self._read_candidates(list(map(records.get_factory_index_key, digests)))
        return [device for device in devices if device.record.factory_key_digest in digests]

    async def can_write_pages(self) -> bool:
        return self._table.page_count > 0 or await is_release_active(self._metadata, RELEASE_0_3)

    async def create_writes(
        self, numbers: Mapping[str, int], device_count: int
    ) -> tuple[dict[str, int], dict[str, bytes]]:
        """Return the comparisons and puts that add `numbers` to `device_count` earlier devices."""
        if not await self.can_write_pages():
            return {}, {key: encode_value(DeviceNumber(number)) for key, number in numbers.items()}
        key = records.get_lookup_key(self._table.page_count)
        return {key: 0}, {key: encode_page(numbers, device_count)}

    async def _read_candidates(self, index_keys: list[str]) -> list[StoredDevice]:
        """Return the devices of `index_keys` and of those with equal hashes, ordered by number."""
        if not index_keys:
            return []
        # An index key may move into a page meanwhile, so the pages are read last.
        entries = [] if self._table.has_every_device else await self._metadata.read(index_keys)
        numbers = {decode_value(DeviceNumber, entry.value).number for entry in entries if entry}
        table, hashes = await self._current_table.read(), _hash_keys(index_keys)
        starts = table.items.searchsorted(hashes).tolist()
        stops = table.items.searchsorted(hashes | _NUMBER_MASK, "right").tolist()
        numbers |= {
            table.items.item(i) & _NUMBER_MASK for r in map(range, starts, stops) for i in r
        }
        keys, devices = list(map(records.get_device_key, sorted(numbers))), list[StoredDevice]()
        for start in range(0, len(keys), MAXIMUM_OPERATION_COUNT):
            batch = await self._metadata.read(keys[start : start + MAXIMUM_OPERATION_COUNT])
            # A backup can have pages of devices that were enrolled after its head.
            devices += map(decode_device, filter(None, batch))
        return devices

    async def _update_table(self) -> _Table:
        table, entries = self._table, list[Entry]()
        start = table.last_page.key if table.last_page else records.LOOKUP_PREFIX
        key_range = start, get_prefix_end(records.LOOKUP_PREFIX)
        async for batch in scan_pages(self._metadata, key_range, _PAGES_PER_READ):
            entries += batch
        if table.last_page and (not entries or entries.pop(0) != table.last_page):
            self._table = _Table()  # The conversion has ended, or the metadata was replaced.
            return await self._update_table()
        if pages := [decode_value(LookupPage, entry.value) for entry in entries]:
            items = np.concatenate([table.items, *(np.frombuffer(p.items, "<u8") for p in pages)])
            items[len(table.items) :].sort()
            items.sort(kind="stable")  # It merges two sorted runs in linear time.
            has_every_device = table.has_every_device or pages[0].earlier_device_count == 0
            self._table = _Table(
                items, entries[-1], table.page_count + len(pages), has_every_device
            )
        return self._table


def _hash_keys(index_keys: Collection[str]) -> NDArray[np.uint64]:
    return np.array([xxhash.xxh32_intdigest(key.encode()) << 32 for key in index_keys], np.uint64)
