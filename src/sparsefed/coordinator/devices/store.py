"""The store of the device records.

Devices have consecutive numbers, and a record is never deleted. Each read returns the record's
revision, and a write takes effect only if the record still has it. The writes of one call take
effect together or not at all, with the rest of their `Transaction`. A revision is opaque to
callers, and no method shows how or where a record is stored.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices import keys
from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.coordinator.devices.log_format import Rows
from sparsefed.coordinator.devices.records import (
    DeviceCounts,
    DeviceRecord,
    decode_record,
    encode_record,
)
from sparsefed.coordinator.devices.summary_row import SUMMARY_DTYPE, SummaryRow, encode_summary
from sparsefed.coordinator.devices.table import RecordTable
from sparsefed.coordinator.state.records import encode_value
from sparsefed.coordinator.state.transactions import Transaction, query_record
from sparsefed.errors import InputError
from sparsefed.protocol.factory_proof import compute_key_selector
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.storage.metadata import MetadataStore


class StoredDevice(NamedTuple):
    number: int
    record: DeviceRecord
    revision: int
    """In a write: that of the record which `record` replaces, or 0 for a new device."""


def create_rows(devices: Sequence[StoredDevice]) -> Rows:
    return Rows(
        [device.number for device in devices],
        [device.revision for device in devices],
        [encode_record(device.record) for device in devices],
    )


class DeviceStore:
    """Its records have the progress of `model_id` selected. It commits through `metadata`."""

    counts = query_record(keys.DEVICE_COUNTS_KEY, DeviceCounts)

    def __init__(
        self, metadata: MetadataStore, log: RecordLog, model_id: int = DEFAULT_MODEL_ID
    ) -> None:
        self._metadata = metadata
        self._log = log
        self._model_id = model_id

    async def read_optional(
        self, numbers: Sequence[int], last_batch_id: int = 0
    ) -> list[StoredDevice | None]:
        """`last_batch_id` is as in `RecordLog.read`."""
        rows = await self._log.read(lambda table: table.read_rows(numbers), last_batch_id)
        return [
            row and StoredDevice(number, decode_record(row[1], self._model_id), row[0])
            for number, row in zip(numbers, rows, strict=True)
        ]

    async def read_range(self, numbers: range) -> list[StoredDevice]:
        """Return the existing devices with these consecutive `numbers`."""
        return list(filter(None, await self.read_optional(numbers)))

    async def read_summaries(self, numbers: range) -> NDArray[Any]:
        """Like `read_range`, but only the `SummaryRow` fields, as an array."""
        return await self._log.read(lambda table: self.summarize_records(table, numbers))

    def summarize_records(self, table: RecordTable, numbers: range) -> NDArray[Any]:
        """The table stores only the default model's rows. Those of others derive from records."""
        rows = table.read_summaries(numbers)
        if self._model_id == DEFAULT_MODEL_ID or not len(rows):
            return rows
        stored = filter(None, table.read_rows(numbers[: len(rows)]))
        data = b"".join([encode_summary(decode_record(item[1], self._model_id)) for item in stored])
        summaries, rows = np.frombuffer(data, SUMMARY_DTYPE), rows.copy()
        for name in SummaryRow._fields:
            rows[name] = summaries[name]
        return rows

    async def read_devices(self, numbers: Sequence[int]) -> list[StoredDevice]:
        """Return the devices with `numbers`. Raise InputError if one does not exist."""
        devices = await self.read_optional(numbers) if numbers else []
        if None in devices:
            raise InputError(f"no device has the number {numbers[devices.index(None)]}")
        return list(filter(None, devices))

    async def find_by_ids(self, device_ids: Collection[str]) -> dict[str, StoredDevice]:
        """Return those that are enrolled. A replacement has the same ID and a higher number."""
        expected_ids = set(device_ids)
        return {
            item.record.enrollment.device_id: item
            for item in await self._read_candidates(lambda table: table.find_by_ids(expected_ids))
            if item.record.enrollment.device_id in expected_ids
        }

    async def find_key_holders(self, digests: Collection[bytes]) -> list[StoredDevice]:
        """Return the devices with these factory keys. At most one per key is not revoked."""
        return await self.find_selector_holders(set(map(compute_key_selector, digests)))

    async def find_selector_holders(self, selectors: Collection[bytes]) -> list[StoredDevice]:
        """Like `find_key_holders`, for the results of `compute_key_selector`."""
        return [
            device
            for device in await self._read_candidates(lambda t: t.find_by_selectors(selectors))
            if (digest := device.record.enrollment.factory_key_digest)
            and compute_key_selector(digest) in selectors
        ]

    async def find_id_holders(self, device_id: str) -> list[StoredDevice]:
        """Return every device that has had `device_id`, ordered by number."""
        return await self.find_all_id_holders([device_id])

    async def find_all_id_holders(self, device_ids: Collection[str]) -> list[StoredDevice]:
        expected_ids = set(device_ids)
        devices = await self._read_candidates(lambda table: table.find_by_ids(expected_ids))
        return [device for device in devices if device.record.enrollment.device_id in expected_ids]

    async def write_records(
        self, devices: Iterable[StoredDevice], transaction: Transaction | None = None
    ) -> bool:
        """Commit `devices` with `transaction`. Return False if a record has changed meanwhile.

        With new devices, `transaction` must compare and set the counts from before the caller's
        search for their IDs and keys, which proves that those and the numbers are still unused.
        """
        transaction, by_number = transaction or Transaction(), {d.number: d for d in devices}
        if not by_number:
            return await transaction.commit(self._metadata)
        rows = create_rows([by_number[number] for number in sorted(by_number)])
        return await self._log.write_atomically(rows, transaction, self._metadata)

    def set_counts(self, transaction: Transaction, counts: DeviceCounts) -> None:
        transaction.puts[keys.DEVICE_COUNTS_KEY] = encode_value(counts)

    async def _read_candidates(
        self, find_numbers: Callable[[RecordTable], list[int]]
    ) -> list[StoredDevice]:
        def read_found(table: RecordTable) -> list[StoredDevice]:
            numbers = find_numbers(table)
            return [
                StoredDevice(number, decode_record(row[1], self._model_id), row[0])
                for number, row in zip(numbers, table.read_rows(numbers), strict=True)
                if row
            ]

        return await self._log.read(read_found)
