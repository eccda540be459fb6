"""The table's files. They are read and written with system calls, so no damage causes a signal."""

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
from sparsefed.coordinator.devices.table.slots import (
    ROW_BYTES,
    ROW_DTYPE,
    SLOT_BYTES,
    StoredRecord,
    compute_row_checksums,
    get_overflow_extent,
)

# It covers the layout, so that a table of another one counts as not loaded.
_CHECKSUM_SEED = zlib.crc32(f"1 {ROW_DTYPE.descr} {SLOT_BYTES}".encode())
_HEADER_BYTES = 256
_HEADER_READ_COUNT, _HEADER_RETRY_SECONDS = 5, 0.01

_RECORDS_DECODER = msgspec.msgpack.Decoder(dict[int, StoredRecord])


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
        try:
            self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        except OSError as error:
            raise self._convert_error(error) from error
        weakref.finalize(self, os.close, self.descriptor)

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def read(self, offset: int, size: int) -> bytes:
        """Bytes beyond the file's end are zeros, which no checksum accepts."""
        try:
            return os.pread(self.descriptor, size, offset).ljust(size, b"\0")
        except OSError as error:
            raise self._convert_error(error) from error

    def write(self, offset: int, data: bytes) -> None:
        try:
            while (size := os.pwrite(self.descriptor, data, offset)) < len(data):
                offset, data = offset + size, data[size:]
        except OSError as error:
            raise self._convert_error(error) from error

    def clear(self) -> None:
        try:
            os.ftruncate(self.descriptor, 0)
        except OSError as error:
            raise self._convert_error(error) from error

    def append(self, contents: Contents, data: bytes) -> Contents:
        """Write `data` after `contents`. It is committed once the header has the result."""
        if data:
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
        self._files: list[TableFile] = []
        self._directory = directory
        self.header, self.journal, self.undo = map(self._open, ["header", "journal", "undo"])
        self._rows, self._slots, self._overflow = map(self._open, ["rows", "slots", "overflow"])
        self.names = self._open("ids"), self._open("keys")
        self.outcomes = self._open("outcomes-0"), self._open("outcomes-1")

    def clear(self) -> None:
        for file in self._files:  # The header is first.
            file.clear()

    def read_header(self) -> Header | None:
        """Return None if the table is not loaded, or its header is damaged."""
        for _ in range(_HEADER_READ_COUNT):
            data = self.header.read(0, _HEADER_BYTES)
            if zlib.crc32(data[4:], _CHECKSUM_SEED) == int.from_bytes(data[:4]):
                return _HEADER_DECODER.decode(data[5 : 5 + data[4]])
            if not any(data):
                break
            time.sleep(_HEADER_RETRY_SECONDS)  # A read can overlap a write.
        return None

    def write_header(self, header: Header) -> None:
        """A signal cannot interrupt this write, because it lies within one page."""
        data = msgspec.msgpack.encode(header)
        data = (bytes([len(data)]) + data).ljust(_HEADER_BYTES - 4, b"\0")
        self.header.write(0, zlib.crc32(data, _CHECKSUM_SEED).to_bytes(4) + data)

    def read_journal(self, header: Header) -> dict[int, StoredRecord]:
        if header.journal is None:
            return {}
        return _RECORDS_DECODER.decode(self.journal.read_appended(Contents(), header.journal))

    def read_records(self, numbers: Sequence[int]) -> list[StoredRecord]:
        """The results are not verified."""
        if isinstance(numbers, range) and numbers.step == 1:
            rows = _read_items(self._rows, numbers, ROW_BYTES)
            slots = _read_items(self._slots, numbers, SLOT_BYTES)
        else:
            rows = [self._rows.read(number * ROW_BYTES, ROW_BYTES) for number in numbers]
            slots = [self._slots.read(number * SLOT_BYTES, SLOT_BYTES) for number in numbers]
        overflows = [
            self._overflow.read(offset, size) if size > 0 else b""
            for offset, size in map(get_overflow_extent, slots)
        ]
        return list(zip(rows, slots, overflows, strict=True))

    def write_records(self, records: Mapping[int, StoredRecord]) -> None:
        numbers, start = sorted(records), 0
        for stop, number in enumerate(numbers, 1):
            if number + 1 not in records:  # Consecutive records share their system calls.
                run = [records[item] for item in numbers[start:stop]]
                self._rows.write(numbers[start] * ROW_BYTES, b"".join([r[0] for r in run]))
                self._slots.write(numbers[start] * SLOT_BYTES, b"".join([r[1] for r in run]))
                start = stop
        for _, slot, overflow in records.values():
            if overflow:
                self._overflow.write(get_overflow_extent(slot)[0], overflow)

    def read_rows(self, numbers: range) -> tuple[NDArray[Any], list[int]]:
        """Return the rows, and the numbers of those whose checksum is wrong."""
        data = self._rows.read(numbers.start * ROW_BYTES, len(numbers) * ROW_BYTES)
        rows = np.frombuffer(data, ROW_DTYPE)
        all_numbers = np.arange(numbers.start, numbers.start + len(numbers), dtype=np.uint64)
        is_wrong = rows["checksum"] != compute_row_checksums(rows, all_numbers)
        return rows, all_numbers[is_wrong].tolist()

    def _open(self, name: str) -> TableFile:
        self._files.append(TableFile(self._directory / name))
        return self._files[-1]


def _read_items(file: TableFile, numbers: range, size: int) -> list[bytes]:
    data = file.read(numbers.start * size, len(numbers) * size)
    items: list[bytes] = np.frombuffer(data, f"V{size}").tolist()
    return items
