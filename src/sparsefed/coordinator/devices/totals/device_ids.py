"""Reads the IDs of consecutive devices without decoding their records, which is 8 times faster."""

import numpy as np
from xxhash import xxh32_intdigest

from sparsefed.coordinator.devices.records import (
    DeviceRecord,
    Enrollment,
    decode_enrollment,
    encode_record,
)
from sparsefed.coordinator.devices.summary_row import SUMMARY_BYTES
from sparsefed.coordinator.devices.table import RecordTable

SEPARATOR = b"\xff"  # UTF-8 never has this byte.

# The ID is a record's first field. MessagePack has a length below 32 in the string's tag.
_TAG_OFFSET = (
    encode_record(DeviceRecord(Enrollment("id", "", 0, 0)))[SUMMARY_BYTES:].index(b"id") - 1
)
_LENGTH_MASK, _LONG_STRING_TAG = 31, 0xD9


def read_device_ids(table: RecordTable, numbers: range) -> list[bytes]:
    """Return the UTF-8 IDs of the existing devices. The rows' hashes verify them."""
    hashes = table.read_summaries(numbers)["id_hash"]
    numbers = numbers[: len(hashes)]
    values = table.read_unverified_values(numbers).copy()
    is_long = values[:, _TAG_OFFSET] == _LONG_STRING_TAG
    lengths = np.where(is_long, values[:, _TAG_OFFSET + 1], values[:, _TAG_OFFSET] & _LENGTH_MASK)
    starts = (_TAG_OFFSET + 1 + is_long).astype(np.int16)
    stops = starts + lengths
    values[np.arange(len(values)), stops] = SEPARATOR[0]
    columns = np.arange(stops.max(initial=0) + 1, dtype=np.int16)
    is_selected = (columns >= starts[:, None]) & (columns <= stops[:, None])
    ids = bytes(values[:, : len(columns)][is_selected].data).split(SEPARATOR)[:-1]
    if np.array_equal(np.fromiter(map(xxh32_intdigest, ids), np.uint32, len(ids)), hashes):
        return ids
    # This read reports damage.
    enrollments = (decode_enrollment(row[1]) for row in table.read_rows(numbers) if row)
    return [item.device_id.encode(errors="replace") for item in enrollments]
