"""How the table stores one record: a row, a slot and, for a large value, an overflow extent.

| Part     | Offset in its file    | Contents                                                  |
|----------|-----------------------|-----------------------------------------------------------|
| row      | number * `ROW_BYTES`  | revision, summary row, value checksum, row checksum       |
| slot     | number * `SLOT_BYTES` | size, the overflow extent's position, the following bytes |
| overflow | from the slot         | the rest                                                  |

The value checksum covers all three parts and the number. The row checksum is linear, so NumPy
verifies millions of rows without their slots, and its sum over all rows is the table's digest.
"""

import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from sparsefed.coordinator.devices.summary_row import SUMMARY_BYTES, SUMMARY_DTYPE
from sparsefed.coordinator.devices.table.errors import TableDamagedError

ROW_DTYPE = np.dtype(
    [("revision", "<i8"), *SUMMARY_DTYPE.descr, ("value_checksum", "<u4"), ("checksum", "<u8")]
)
ROW_BYTES = ROW_DTYPE.itemsize
SLOT_BYTES = 288

StoredRecord = tuple[bytes, bytes, bytes]
"""The row, the slot and the overflow."""

_ROW = struct.Struct(f"<q{SUMMARY_BYTES}sI8x")
# The head has the value's size (24 bits), the extent's size class (8) and its first unit (32).
_SLOT = struct.Struct(f"<Q{SLOT_BYTES - 8}s")
_HEAD = struct.Struct("<Q")
_SIZE_MASK = 2**24 - 1
_INLINE_BYTES = SUMMARY_BYTES + SLOT_BYTES - _HEAD.size
_UNIT_BYTES = 128
_MULTIPLIER = 0x9E3779B97F4A7C15
_WORD_MULTIPLIERS = np.array(
    [xxh3_64_intdigest(b"", index) | 1 for index in range(ROW_BYTES // 8 - 1)], np.uint64
)


def get_overflow_extent(slot: bytes) -> tuple[int, int]:
    """Return the offset and the used size. A damaged slot gives arbitrary ones."""
    (head,) = _HEAD.unpack_from(slot)
    return (head >> 32) * _UNIT_BYTES, (head & _SIZE_MASK) - _INLINE_BYTES


def get_overflow_capacity(slot: bytes) -> int:
    size_class: int = _HEAD.unpack_from(slot)[0] >> 24 & 0xFF
    return _UNIT_BYTES << size_class - 1 if size_class else 0


def unpack_record(number: int, record: StoredRecord) -> tuple[int, bytes]:
    """Return the revision and the value, or raise TableDamagedError."""
    row, slot, overflow = record
    (revision, summary, checksum), (head, inline) = _ROW.unpack(row), _SLOT.unpack(slot)
    value = (summary + inline + overflow)[: head & _SIZE_MASK]
    if not revision or checksum != _compute_checksum(number, revision, head, value):
        raise TableDamagedError(f"record {number} of the device table is damaged")
    return revision, value


def pack_records(
    records: Sequence[tuple[int, int, bytes, bytes]], overflow_bytes: int
) -> tuple[dict[int, StoredRecord], int]:
    """Return the stored forms by number, and the new size of the overflow file.

    Each of `records` is a number, a revision, a value, and the earlier slot or b"". A record keeps
    its extent until it outgrows it. The next is at least twice as large, which bounds the waste.
    """
    numbers, rows, slots, overflows = [], [], [], []
    for number, revision, value, earlier_slot in records:
        extent = _HEAD.unpack_from(earlier_slot)[0] >> 24 if earlier_slot else 0
        if overflow := value[_INLINE_BYTES:]:
            size_class = ((len(overflow) - 1) // _UNIT_BYTES).bit_length() + 1
            if size_class > extent & 0xFF:
                extent = overflow_bytes // _UNIT_BYTES << 8 | size_class
                overflow_bytes += _UNIT_BYTES << size_class - 1
        if len(value) > _SIZE_MASK:
            raise ValueError(f"record {number} has {len(value)} bytes, more than {_SIZE_MASK}")
        head = extent << 24 | len(value)
        numbers.append(number)
        rows.append(_ROW.pack(revision, value, _compute_checksum(number, revision, head, value)))
        slots.append(_SLOT.pack(head, value[SUMMARY_BYTES:]))
        overflows.append(overflow)
    array = np.frombuffer(bytearray().join(rows), ROW_DTYPE)
    array["checksum"] = compute_row_checksums(array, np.array(numbers, np.uint64))
    stored = zip(array.view(f"V{ROW_BYTES}").tolist(), slots, overflows, strict=True)
    return dict(zip(numbers, stored, strict=True)), overflow_bytes


def compute_row_checksums(rows: NDArray[Any], numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    words = rows.view("<u8").reshape(len(rows), ROW_BYTES // 8)[:, :-1]
    checksums: NDArray[np.uint64] = np.einsum("ij,j", words, _WORD_MULTIPLIERS)
    return checksums + (numbers + 1) * np.uint64(_MULTIPLIER)


def join_rows(records: Sequence[StoredRecord]) -> NDArray[Any]:
    return np.frombuffer(b"".join([record[0] for record in records]), ROW_DTYPE)


def get_inline_values(slots: bytes) -> NDArray[np.uint8]:
    return np.frombuffer(slots, np.uint8).reshape(-1, SLOT_BYTES)[:, _HEAD.size :]


def get_value_checksums(rows: Sequence[bytes]) -> NDArray[np.uint32]:
    return np.frombuffer(b"".join(rows), ROW_DTYPE)["value_checksum"]


def sum_checksums(rows: NDArray[Any]) -> int:
    return int(rows["checksum"].sum())


def _compute_checksum(number: int, revision: int, head: int, value: bytes) -> int:
    return xxh3_64_intdigest(value, ((revision << 32) + number) * _MULTIPLIER + head) >> 32
