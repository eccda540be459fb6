"""Turns a backup's device records into those with which the restored cluster starts.

The records are read in pages, before the head and the segments. An old record is harmless, like
every record after a restore, unless it lacks the acknowledgement of an update that the backup
holds, or the revocation that a later replacement of its device implies. Only the few records that
may need a change are decoded. The hashes in their summary rows select them.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.erasure import erase_record, get_original_hash
from sparsefed.coordinator.devices.names import hash_key_selector
from sparsefed.coordinator.devices.records import (
    DeviceRecord,
    Receipt,
    decode_record,
    encode_record,
    select_model,
)
from sparsefed.coordinator.devices.restrictions import PlacementIndex
from sparsefed.coordinator.devices.revocations import ContestedExchange
from sparsefed.coordinator.devices.summary_row import REVOKED, SUMMARY_BYTES, SUMMARY_DTYPE
from sparsefed.operations.backup.messages import RECORD_PAGE_SIZE, RecordBatch
from sparsefed.operations.backup.revocation_history import RevocationHistory
from sparsefed.protocol.factory_proof import compute_key_selector


def read_summaries(batch: RecordBatch) -> NDArray[np.void]:
    return np.frombuffer(b"".join([value[:SUMMARY_BYTES] for value in batch.values]), SUMMARY_DTYPE)


def reset_records(batch: RecordBatch, device_count: int) -> RecordBatch:
    """Return the first `device_count` devices' part of `batch`, as if none had checked in yet."""
    records = map(decode_record, batch.values[: device_count - batch.first_number])
    values = [encode_record(DeviceRecord(record.enrollment)) for record in records]
    return RecordBatch(batch.first_number, values)


def join_batches(batches: Iterable[RecordBatch]) -> Iterator[RecordBatch]:
    """Return the same consecutive records in pages of `RECORD_PAGE_SIZE`."""
    first_number, values = 0, list[bytes]()
    for batch in batches:
        values += batch.values
        while len(values) >= RECORD_PAGE_SIZE:
            yield RecordBatch(first_number, values[:RECORD_PAGE_SIZE])
            first_number, values = first_number + RECORD_PAGE_SIZE, values[RECORD_PAGE_SIZE:]
    if values:
        yield RecordBatch(first_number, values)


class RecordEditor:
    """Pass all batches to `index_records`, and then all to `edit_records`."""

    def __init__(
        self,
        history: RevocationHistory,
        receipts: Mapping[int, Mapping[int, Receipt]],
        id_hashes: NDArray[np.uint32],
        revoked_ids: Collection[str],
        placements: PlacementIndex,
    ) -> None:
        """`id_hashes` are those of all records. The operator has named `revoked_ids`.

        `receipts` are by model ID, and then by device number.
        """
        self.device_numbers: dict[str, int] = {}
        """The current number of each ID that is revoked, named or used twice, among others."""
        self.placements = placements
        self.placed_count = 0
        """The devices that a placement has given another site or sharing."""
        self._history = history
        self._receipts = receipts
        self._revoked_ids = revoked_ids
        id_hashes.sort()
        names = [*revoked_ids, *(item.device_id for item in history.revocations)]
        names += (item.device_id for item in placements.list_placements())
        self._id_hashes = {*id_hashes[1:][id_hashes[1:] == id_hashes[:-1]].tolist()}
        self._id_hashes.update(map(get_original_hash, names))
        digests = filter(None, (item.factory_key_digest for item in history.revocations))
        self._key_hashes = {hash_key_selector(compute_key_selector(item)) for item in digests}

    def index_records(self, batches: Iterable[RecordBatch]) -> None:
        for batch in batches if self._id_hashes else ():
            for number, record in self._decode_candidates(batch):
                self._history.add_record(number, record)
                # The replacement of a revoked device has the same ID and a higher number.
                self.device_numbers[record.enrollment.device_id] = number

    def edit_records(
        self, batch: RecordBatch, exchanges: Mapping[int, list[ContestedExchange]]
    ) -> RecordBatch:
        values = list(batch.values)
        for number, record in self._decode_candidates(batch, *self._receipts.values(), exchanges):
            device_id = record.enrollment.device_id
            for model_id, receipts in self._receipts.items():
                if receipt := receipts.get(number):
                    record = _add_receipt(record, model_id, receipt)
            saved = record.enrollment
            if placement := self.placements.find_placement(device_id):
                record = placement.apply_to_record(record)
            is_replaced = number != self.device_numbers.get(device_id, number)
            device = self._history.identify_device(number, record)
            if self._history.decide_revocation(
                device,
                was_revoked=record.enrollment.revoked or is_replaced,
                is_named=device_id in self._revoked_ids,
            ):
                record = record.replace_enrollment(revoked=True)
                if device.device_id != device_id:  # It was erased after the backup.
                    record = erase_record(record)
            else:
                final = record.enrollment
                is_same = (saved.site, saved.shares_nothing) == (final.site, final.shares_nothing)
                self.placed_count += not is_same
            for exchange in exchanges.get(number, ()):
                record = exchange.apply_to_record(record)
            values[number - batch.first_number] = encode_record(record)
        return RecordBatch(batch.first_number, values)

    def _decode_candidates(
        self, batch: RecordBatch, *other_numbers: Mapping[int, object]
    ) -> Iterator[tuple[int, DeviceRecord]]:
        rows = read_summaries(batch)
        numbers = range(batch.first_number, batch.first_number + len(rows))
        is_candidate = (rows["flags"] & REVOKED).astype(bool)
        columns: list[tuple[Collection[int], Iterable[int]]] = [
            (self._id_hashes, rows["id_hash"].tolist()),
            (self._key_hashes, rows["key_hash"].tolist()),
            *((selected, numbers) for selected in other_numbers),
        ]
        for selected, column in columns:
            if selected:
                is_candidate |= np.fromiter(map(selected.__contains__, column), bool, len(rows))
        for index in np.flatnonzero(is_candidate).tolist():
            yield numbers[index], decode_record(batch.values[index])


def _add_receipt(record: DeviceRecord, model_id: int, receipt: Receipt) -> DeviceRecord:
    selected = select_model(record, model_id)
    if receipt.sequence <= selected.progress.receipt.sequence:
        return record
    selected = selected.replace_progress(
        receipt=receipt, selected_version=None, acknowledged_version=receipt.base_version
    )
    return select_model(selected, record.model_id)
