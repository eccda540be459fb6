"""The table's files. They are read and written with system calls, so no damage causes a signal."""

import ctypes
import errno
import os
import time
import weakref
import zlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.log_format import Position
from sparsefed.coordinator.devices.table.errors import TableDamagedError, TableUnavailableError
from sparsefed.coordinator.devices.table.shared_memory import get_table_memory
from sparsefed.coordinator.devices.table.slots import (
    INLINE_BYTES,
    ROW_BYTES,
    ROW_DTYPE,
    SLOT_BYTES,
    StoredRecord,
    compute_row_checksums,
    get_overflow_capacity,
    get_overflow_extent,
    get_value_checksums,
)

# It covers the layout, so that a table of another one counts as not loaded.
_CHECKSUM_SEED = zlib.crc32(f"1 {ROW_DTYPE.descr} {SLOT_BYTES}".encode())
# Linux caches a large write or read-ahead in folios of up to 2 MiB. On ext4, each later write to
# such a folio then takes 30 microseconds instead of 3.
_WRITE_BYTES = 65_536
_HEADER_BYTES = 256
_HEADER_READ_COUNT, _HEADER_RETRY_SECONDS = 5, 0.01

_RECORDS_DECODER = msgspec.msgpack.Decoder(dict[int, StoredRecord])

# Only Linux has it, and an operator's commands import this module too.
_sync_file_range = getattr(ctypes.PyDLL(None, use_errno=True), "sync_file_range", lambda *_: 0)
# An offset beyond the file's end, a size, and SYNC_FILE_RANGE_WAIT_BEFORE.
_WAIT_ARGUMENTS = ctypes.c_int64(2**40), ctypes.c_int64(1), 1


class Contents(NamedTuple):
    """The committed start of a file that only grows."""

    size: int = 0
    checksum: int = 0


class Header(msgspec.Struct, frozen=True, array_like=True, gc=False):
    load_id: int
    """Random, and new with each load."""
    position: Position
    record_count: int = 0
    digest: int = 0
    overflow_bytes: int = 0
    names: tuple[Contents, Contents] = Contents(), Contents()
    outcomes: Contents = Contents()
    prune_count: int = 0
    """Its parity selects the file of the outcomes."""
    journal: Contents | None = None
    """The last batch's records, until all are in their rows and slots."""


_HEADER_DECODER = msgspec.msgpack.Decoder(Header)


class TableFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._writeback_error = 0
        try:
            self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        except OSError as error:
            raise self._convert_error(error) from error
        weakref.finalize(self, os.close, self.descriptor)
        if hasattr(os, "posix_fadvise"):
            os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_RANDOM)

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def is_deleted(self) -> bool:
        return os.fstat(self.descriptor).st_nlink == 0

    def read(self, offset: int, size: int) -> bytes:
        """Bytes beyond the file's end are zeros, which no checksum accepts."""
        try:
            return os.pread(self.descriptor, size, offset).ljust(size, b"\0")
        except OSError as error:
            raise self._convert_error(error) from error

    def read_items(self, indices: Sequence[int], size: int) -> list[bytes]:
        if isinstance(indices, range) and indices.step == 1:
            data = self.read(indices.start * size, len(indices) * size)
            return list(np.frombuffer(data, f"V{size}").tolist())
        try:
            return [os.pread(self.descriptor, size, i * size).ljust(size, b"\0") for i in indices]
        except OSError as error:
            raise self._convert_error(error) from error

    def write(self, offset: int, data: bytes) -> None:
        try:
            size = 0
            while size < len(data):
                size += os.pwrite(self.descriptor, data[size : size + _WRITE_BYTES], offset + size)
        except OSError as error:
            raise self._convert_error(error) from error

    def check_writeback(self) -> None:
        """Raise TableDamagedError from now on if Linux has failed to write a page to the disk.

        It then drops the page, and a later read returns the old one. A wait for an unused range
        reports such an error of the whole file, once for each descriptor, without any I/O.
        """
        is_failure = _sync_file_range(self.descriptor, *_WAIT_ARGUMENTS)
        if is_failure and (number := ctypes.get_errno()) in (errno.EIO, errno.ENOSPC, errno.EDQUOT):
            self._writeback_error = number
        if self._writeback_error:
            cause = os.strerror(self._writeback_error)
            raise TableDamagedError(f"{self._path} has lost a write: {cause}")

    def clear(self) -> None:
        try:
            os.ftruncate(self.descriptor, 0)
        except OSError as error:
            raise self._convert_error(error) from error

    def append(self, contents: Contents, data: bytes) -> Contents:
        """Write `data` after `contents`. It is committed once the header has the result."""
        self.write(contents.size, data)
        return Contents(contents.size + len(data), zlib.crc32(data, contents.checksum))

    def read_appended(self, known: Contents, contents: Contents) -> bytes:
        data = self.read(known.size, contents.size - known.size)
        if zlib.crc32(data, known.checksum) != contents.checksum:
            raise TableDamagedError(f"{self._path} is damaged")
        return data

    def _convert_error(self, error: OSError) -> TableUnavailableError:
        error_type = TableDamagedError if error.errno == errno.EIO else TableUnavailableError
        return error_type(f"cannot use {self._path}: {error.strerror}")


class TableFiles:
    def __init__(self, directory: Path) -> None:
        try:
            directory.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise TableUnavailableError(f"cannot create {directory}: {error.strerror}") from error
        self.memory = get_table_memory(directory)
        self._files: list[TableFile] = []
        self._directory = directory
        self._last_header: tuple[bytes, Header | None] = b"", None
        self.header, self.journal, self.undo = map(self._open, ["header", "journal", "undo"])
        self._rows, self._slots, self._overflow = map(self._open, ["rows", "slots", "overflow"])
        self.names = self._open("ids"), self._open("keys")
        self.outcomes = self._open("outcomes-0"), self._open("outcomes-1")

    def clear(self) -> None:
        for file in self._files:  # The header is first.
            file.clear()
        self.memory.undo_bytes = self.memory.header_revision = 0

    def read_header(self) -> Header | None:
        """Return None if the table is not loaded, or its header is damaged or old."""
        for _ in range(_HEADER_READ_COUNT):
            minimum_revision = self.memory.header_revision
            try:
                data = self.header.read(0, _HEADER_BYTES)
            except TableDamagedError:
                break
            if (
                header := self._decode_header(data)
            ) and header.position.revision >= minimum_revision:
                return header
            if not any(data):
                break
            time.sleep(_HEADER_RETRY_SECONDS)  # A read can overlap a write.
        return None

    def write_header(self, header: Header) -> None:
        """A signal cannot interrupt this write, because it lies within one page."""
        data = msgspec.msgpack.encode(header)
        data = (bytes([len(data)]) + data).ljust(_HEADER_BYTES - 4, b"\0")
        self.header.write(0, zlib.crc32(data, _CHECKSUM_SEED).to_bytes(4) + data)
        self.memory.header_revision = header.position.revision

    def read_journal(self, header: Header) -> dict[int, StoredRecord]:
        if header.journal is None:
            return {}
        return _RECORDS_DECODER.decode(self.journal.read_appended(Contents(), header.journal))

    def read_records(self, numbers: Sequence[int]) -> list[StoredRecord]:
        """The results are not verified, but an old row is replaced by an invalid one."""
        rows = self._rows.read_items(numbers, ROW_BYTES)
        self._rows.check_writeback()
        if self.memory.is_complete:  # A row's own checksum shows only an old slot.
            is_old = get_value_checksums(rows) != self.memory.checksums.take(numbers)
            for index in is_old.nonzero()[0].tolist():
                rows[index] = bytes(ROW_BYTES)
        slots = self._slots.read_items(numbers, SLOT_BYTES)
        extents = list(map(get_overflow_extent, slots))
        total_size = sum(size for _, size in {extent for extent in extents if extent[1] > 0})
        # The sizes in damaged slots could exhaust the memory.
        if total_size and total_size > self._overflow.get_size():
            raise TableDamagedError("the slots of the device table are damaged")
        overflows = [self._overflow.read(*extent) if extent[1] > 0 else b"" for extent in extents]
        return list(zip(rows, slots, overflows, strict=True))

    def clear_overflow(self, slot: bytes) -> None:
        if size := get_overflow_capacity(slot):
            self._overflow.write(get_overflow_extent(slot)[0], bytes(size))

    def write_records(self, records: Mapping[int, StoredRecord]) -> None:
        for _, slot, overflow in records.values():
            if overflow:
                self._overflow.write(get_overflow_extent(slot)[0], overflow)
        numbers, start = sorted(records), 0
        rows, slots = ([records[number][part] for number in numbers] for part in range(2))
        for stop, number in enumerate(numbers, 1):
            if number + 1 not in records:  # Consecutive records share their system calls.
                self._rows.write(numbers[start] * ROW_BYTES, b"".join(rows[start:stop]))
                self._slots.write(numbers[start] * SLOT_BYTES, b"".join(slots[start:stop]))
                start = stop
        self.memory.checksums[numbers] = get_value_checksums(rows)

    def append_records(
        self, first_number: int, rows: NDArray[Any], slots: NDArray[Any], values: Sequence[bytes]
    ) -> None:
        """Write the result of `pack_values` for consecutive numbers."""
        for index, value in enumerate(values):
            if len(value) > INLINE_BYTES:
                offset, _ = get_overflow_extent(slots[index].tobytes())
                self._overflow.write(offset, value[INLINE_BYTES:])
        self._rows.write(first_number * ROW_BYTES, rows.tobytes())
        self._slots.write(first_number * SLOT_BYTES, slots.tobytes())
        self.memory.checksums[first_number : first_number + len(rows)] = rows["value_checksum"]

    def read_rows(self, numbers: range) -> tuple[NDArray[Any], list[int]]:
        """Return the rows, and the numbers of those that are damaged or old."""
        # A copy, because a batch can follow the read while this thread waits for the GIL.
        checksums = self.memory.checksums[numbers.start : numbers.stop]
        earlier_checksums = checksums.copy()
        data = self._rows.read(numbers.start * ROW_BYTES, len(numbers) * ROW_BYTES)
        self._rows.check_writeback()
        rows = np.frombuffer(data, ROW_DTYPE)
        all_numbers = np.arange(numbers.start, numbers.start + len(numbers), dtype=np.uint64)
        is_wrong = rows["checksum"] != compute_row_checksums(rows, all_numbers)
        if self.memory.is_complete:
            stored = rows["value_checksum"]
            is_wrong |= (stored != earlier_checksums) & (stored != checksums)
        return rows, all_numbers[is_wrong].tolist()

    def read_slots(self, numbers: range) -> bytes:
        return self._slots.read(numbers.start * SLOT_BYTES, len(numbers) * SLOT_BYTES)

    def _decode_header(self, data: bytes) -> Header | None:
        last_data, header = self._last_header
        if data != last_data:
            if zlib.crc32(data[4:], _CHECKSUM_SEED) != int.from_bytes(data[:4]):
                return None
            self._last_header = data, (header := _HEADER_DECODER.decode(data[5 : 5 + data[4]]))
        return header

    def _open(self, name: str) -> TableFile:
        self._files.append(TableFile(self._directory / name))
        return self._files[-1]
