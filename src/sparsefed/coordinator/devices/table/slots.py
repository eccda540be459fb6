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
INLINE_BYTES = SUMMARY_BYTES + SLOT_BYTES - _HEAD.size
_INLINE_DTYPE = np.dtype([("summary", f"V{SUMMARY_BYTES}"), ("rest", f"V{SLOT_BYTES - 8}")])
_PACKED_ROW_DTYPE = np.dtype([("revision", "<i8"), _INLINE_DTYPE.descr[0], ("checksums", "V12")])
_SLOT_DTYPE = np.dtype([("head", "<u8"), _INLINE_DTYPE.descr[1]])
_UNIT_BYTES = 128
_MULTIPLIER = 0x9E3779B97F4A7C15
_WORD_MULTIPLIERS = np.array(
    [xxh3_64_intdigest(b"", index) | 1 for index in range(ROW_BYTES // 8 - 1)], np.uint64
)


def get_overflow_extent(slot: bytes) -> tuple[int, int]:
    """Return the offset and the used size. A damaged slot gives arbitrary ones."""
    (head,) = _HEAD.unpack_from(slot)
    return (head >> 32) * _UNIT_BYTES, (head & _SIZE_MASK) - INLINE_BYTES


def get_overflow_capacity(slot: bytes) -> int:
    size_class: int = _HEAD.unpack_from(slot)[0] >> 24 & 0xFF
    return _UNIT_BYTES << size_class - 1 if size_class else 0


def unpack_record(number: int, record: StoredRecord) -> tuple[int, bytes]:
    """Return the revision and the value, or raise TableDamagedError."""
    row, slot, overflow = record
    (revision, summary, checksum), (head, inline) = _ROW.unpack(row), _SLOT.unpack(slot)
    value = (summary + inline + overflow)[: head & _SIZE_MASK]
    seed = _compute_seed(number, revision, head)
    if not revision or checksum != xxh3_64_intdigest(value, seed) >> 32:
        raise TableDamagedError(f"record {number} of the device table is damaged")
    return revision, value


def pack_records(
    records: Sequence[tuple[int, int, bytes, bytes]], overflow_bytes: int
) -> tuple[dict[int, StoredRecord], int]:
    """Return the stored forms by number, and the new size of the overflow file.

    Each of `records` is a number, a revision, a value, and the earlier slot or b"".
    """
    if not records:
        return {}, overflow_bytes
    numbers, revisions, values, earlier_slots = zip(*records, strict=True)
    extents = [_HEAD.unpack_from(slot)[0] >> 24 if slot else 0 for slot in earlier_slots]
    rows, slots, overflow_bytes = pack_values(numbers, revisions, values, extents, overflow_bytes)
    overflows = [value[INLINE_BYTES:] for value in values]
    row_list, slot_list = rows.view(f"V{ROW_BYTES}").tolist(), slots.view(f"V{SLOT_BYTES}").tolist()
    stored = zip(row_list, slot_list, overflows, strict=True)
    return dict(zip(numbers, stored, strict=True)), overflow_bytes


def pack_values(
    numbers: Sequence[int],
    revisions: Sequence[int],
    values: Sequence[bytes],
    extents: Sequence[int],
    overflow_bytes: int,
) -> tuple[NDArray[Any], NDArray[Any], int]:
    """Return the rows, the slots, and the new size of the overflow file.

    `extents` are the upper 40 bits of the earlier heads, or 0. A record keeps its extent until it
    outgrows it. The next is at least twice as large, which bounds the waste.
    """
    sizes, extents = np.fromiter(map(len, values), np.uint64, len(values)), list(extents)
    for index in np.flatnonzero(sizes > INLINE_BYTES).tolist():
        if (size := len(values[index])) > _SIZE_MASK:
            raise ValueError(f"record {numbers[index]} has {size} bytes, more than {_SIZE_MASK}")
        size_class = ((size - INLINE_BYTES - 1) // _UNIT_BYTES).bit_length() + 1
        if size_class > extents[index] & 0xFF:
            extents[index] = overflow_bytes // _UNIT_BYTES << 8 | size_class
            overflow_bytes += _UNIT_BYTES << size_class - 1
    inline = np.array(values, f"S{INLINE_BYTES}").view(_INLINE_DTYPE)
    rows, slots = np.empty(len(values), _PACKED_ROW_DTYPE), np.empty(len(values), _SLOT_DTYPE)
    rows["revision"], rows["summary"], slots["rest"] = revisions, inline["summary"], inline["rest"]
    slots["head"] = np.array(extents, np.uint64) << np.uint64(24) | sizes
    number_array = np.array(numbers, np.uint64)
    seeds = _compute_seed(number_array, rows["revision"].astype(np.uint64), slots["head"])
    digests = np.fromiter(map(xxh3_64_intdigest, values, seeds.tolist()), np.uint64, len(values))
    rows = rows.view(ROW_DTYPE)
    rows["value_checksum"] = digests >> np.uint64(32)
    rows["checksum"] = compute_row_checksums(rows, number_array)
    return rows, slots, overflow_bytes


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


def _compute_seed(number: Any, revision: Any, head: Any) -> Any:
    """Of the value checksum, modulo 2^64. The arguments are integers, or arrays of uint64."""
    return ((revision << 32) + number) * _MULTIPLIER + head
