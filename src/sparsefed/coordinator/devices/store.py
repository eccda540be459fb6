"""The store of the device records.

Devices have consecutive numbers, and a record is never deleted. Each read returns the record's
revision, and a write takes effect only if the record still has it. The writes of one call take
effect together or not at all, with the rest of their `Transaction`. A revision is opaque to
callers, and no method shows how or where a record is stored.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from sparsefed.coordinator.devices import keys
from sparsefed.coordinator.devices.lookup import DeviceLookup
from sparsefed.coordinator.devices.records import (
    DeviceCounts,
    DeviceRecord,
    decode_record,
    encode_record,
)
from sparsefed.coordinator.state.records import encode_value
from sparsefed.coordinator.state.transactions import RecordQuery, Transaction, query_record
from sparsefed.errors import InputError
from sparsefed.protocol.factory_proof import compute_key_selector
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.storage.metadata import MAXIMUM_OPERATION_COUNT, Entry, MetadataStore


class StoredDevice(NamedTuple):
    number: int
    record: DeviceRecord
    revision: int
    """In a write: that of the record which `record` replaces."""


class DeviceStore:
    """Its records have the progress of `model_id` selected."""

    counts = query_record(keys.DEVICE_COUNTS_KEY, DeviceCounts)

    def __init__(
        self,
        metadata: MetadataStore,
        model_id: int = DEFAULT_MODEL_ID,
        lookup: DeviceLookup | None = None,
    ) -> None:
        self._metadata = metadata
        self._model_id = model_id
        self._lookup = lookup or DeviceLookup(metadata)

    def replace_metadata(self, metadata: MetadataStore) -> "DeviceStore":
        """Return a store that uses `metadata`, a wrapper of the same one, and the same index."""
        return DeviceStore(metadata, self._model_id, self._lookup)

    def query_device(self, number: int) -> RecordQuery[StoredDevice | None]:
        return RecordQuery(keys.get_device_key(number), self._decode_optional_device)

    async def read_range(self, numbers: range) -> list[StoredDevice]:
        """Return the existing devices with these consecutive `numbers`."""
        return list(map(self._decode_device, await self._read_entries(numbers)))

    async def scan_range(self, numbers: range) -> list[DeviceRecord]:
        """Like `read_range`, but faster, for a reader that needs only the records."""
        entries = await self._read_entries(numbers)
        return [decode_record(entry.value, self._model_id) for entry in entries]

    async def export_range(self, numbers: range) -> dict[str, bytes]:
        """Like `read_range`, as the entries of a backup."""
        return {entry.key: entry.value for entry in await self._read_entries(numbers)}

    async def read_devices(self, numbers: Sequence[int]) -> list[StoredDevice]:
        """Return the devices with `numbers`. Raise InputError if one does not exist."""
        if not numbers:
            return []
        span = range(min(numbers), max(numbers) + 1)
        # In etcd, a key costs a third as much in a range as in a read of its own.
        is_dense = span.start >= 0 and span.stop - span.start <= 2 * len(numbers)
        found = await (self.read_range(span) if is_dense else self._read_existing(numbers))
        devices = {device.number: device for device in found}
        try:
            return [devices[number] for number in numbers]
        except KeyError as error:
            raise InputError(f"no device has the number {error}") from None

    async def find_by_ids(self, device_ids: Collection[str]) -> dict[str, StoredDevice]:
        """Return those that are enrolled. A replacement has the same ID and a higher number."""
        expected_ids = set(device_ids)
        devices = await self._read_existing(await self._lookup.find_by_ids(device_ids))
        return {
            item.record.enrollment.device_id: item
            for item in devices
            if item.record.enrollment.device_id in expected_ids
        }

    async def find_key_holders(self, digests: Collection[bytes]) -> list[StoredDevice]:
        """Return the devices with these factory keys. At most one per key is not revoked."""
        return await self.find_selector_holders(set(map(compute_key_selector, digests)))

    async def find_selector_holders(self, selectors: Collection[bytes]) -> list[StoredDevice]:
        """Like `find_key_holders`, for the results of `compute_key_selector`."""
        devices = await self._read_existing(await self._lookup.find_by_selectors(selectors))
        return [
            device
            for device in devices
            if (digest := device.record.enrollment.factory_key_digest)
            and compute_key_selector(digest) in selectors
        ]

    async def find_id_holders(self, device_id: str) -> list[StoredDevice]:
        """Return every device that has had `device_id`, ordered by number."""
        devices = await self._read_existing(await self._lookup.find_by_ids([device_id]))
        return [device for device in devices if device.record.enrollment.device_id == device_id]

    def set_records(self, transaction: Transaction, devices: Iterable[StoredDevice]) -> None:
        for number, record, revision in devices:
            key = keys.get_device_key(number)
            transaction.comparisons[key], transaction.puts[key] = revision, encode_record(record)

    async def write_records(
        self, devices: Iterable[StoredDevice], transaction: Transaction | None = None
    ) -> bool:
        """Commit `devices` with `transaction`. Return False if a record has changed meanwhile."""
        self.set_records(transaction := transaction or Transaction(), devices)
        return await transaction.commit(self._metadata)

    def enroll_devices(
        self,
        transaction: Transaction,
        new_records: Mapping[int, DeviceRecord],
        keyed_records: Mapping[int, DeviceRecord],
        counts: DeviceCounts,
    ) -> None:
        """Add `new_records`, and make them and the new factory keys of `keyed_records` findable.

        Both are by number. `transaction` must compare the counts from before the caller's search
        for the IDs and keys, which proves that they are still unused.
        """
        for number, record in new_records.items():
            transaction.puts[keys.get_device_key(number)] = encode_record(record)
        self._lookup.add_page(transaction, {**keyed_records, **new_records})
        self.set_counts(transaction, counts)

    def set_counts(self, transaction: Transaction, counts: DeviceCounts) -> None:
        transaction.puts[keys.DEVICE_COUNTS_KEY] = encode_value(counts)

    async def _read_entries(self, numbers: range) -> list[Entry]:
        # A limit would not do: etcd visits every key up to the range's end to count them.
        start_key, end_key = map(keys.get_device_key, (numbers.start, numbers.stop))
        return await self._metadata.read_range(start_key, end_key)

    async def _read_existing(self, numbers: Sequence[int]) -> list[StoredDevice]:
        device_keys, devices = list(map(keys.get_device_key, numbers)), list[StoredDevice]()
        for start in range(0, len(numbers), MAXIMUM_OPERATION_COUNT):
            batch = await self._metadata.read(device_keys[start : start + MAXIMUM_OPERATION_COUNT])
            devices += map(self._decode_device, filter(None, batch))
        return devices

    def _decode_device(self, entry: Entry) -> StoredDevice:
        number = int(entry.key.removeprefix(keys.DEVICE_PREFIX))
        return StoredDevice(number, decode_record(entry.value, self._model_id), entry.revision)

    def _decode_optional_device(self, entry: Entry | None) -> StoredDevice | None:
        return self._decode_device(entry) if entry else None
