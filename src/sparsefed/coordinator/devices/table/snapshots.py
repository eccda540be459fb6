"""Reads all records as of one position, without blocking the writer.

A snapshot holds a shared lock on the undo file. While one does, the writer appends each record to
that file before it overwrites it. The table's digest then proves that the snapshot is exact.
"""

import contextlib
import fcntl
import struct
import time
from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec

from sparsefed.coordinator.devices.log_format import CHUNK_SIZE, SEED_REVISION, Rows
from sparsefed.coordinator.devices.table.errors import TableDamagedError, TableUnavailableError
from sparsefed.coordinator.devices.table.files import Header, TableFile, TableFiles
from sparsefed.coordinator.devices.table.indexes import Outcome
from sparsefed.coordinator.devices.table.slots import (
    StoredRecord,
    join_rows,
    sum_checksums,
    unpack_record,
)

# Beyond this, the snapshot of a paused process fails instead of filling the disk.
_MAXIMUM_UNDO_BYTES = 2**30
_LOCK_TIMEOUT_SECONDS, _LOCK_RETRY_SECONDS = 2.0, 0.001
_FRAME_SIZE = struct.Struct("<I")


def try_lock(file: TableFile, operation: int) -> bool:
    try:
        fcntl.flock(file.descriptor, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def wait_for_lock(take_lock: Callable[[], bool]) -> None:
    """A paused holder must not block an event loop for ever."""
    deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
    while not take_lock():
        if time.monotonic() > deadline:
            raise TableUnavailableError("another process has locked the device table")
        time.sleep(_LOCK_RETRY_SECONDS)


def save_for_snapshots(files: TableFiles, records: Mapping[int, StoredRecord]) -> None:
    """Call it after the header has committed the batch that replaces `records`.

    A snapshot of an earlier header has taken its lock by then.
    """
    undo, memory = files.undo, files.memory
    if try_lock(undo, fcntl.LOCK_EX):
        try:
            memory.undo_bytes = 0
            if undo.get_size():
                undo.clear()
        finally:
            fcntl.flock(undo.descriptor, fcntl.LOCK_UN)
    elif (size := memory.undo_bytes) < _MAXIMUM_UNDO_BYTES:
        data = msgspec.msgpack.encode(records)
        undo.write(size, _FRAME_SIZE.pack(len(data)) + data)
        # If the writer is killed before this, the next one overwrites the partial frame.
        memory.undo_bytes = size + _FRAME_SIZE.size + len(data)


class TableSnapshot:
    def __init__(self, files: TableFiles, header: Header, outcomes: Mapping[int, Outcome]) -> None:
        self.position, self.record_count = header.position, header.record_count
        self._files, self._header, self._outcomes = files, header, outcomes
        self._journal = files.read_journal(header)
        self._last_revision = max(header.position.revision, SEED_REVISION)
        self._undo_offset = 0
        self._earlier_records: dict[int, tuple[int, StoredRecord]] = {}

    def read_outcomes(self, batch_ids: Sequence[int]) -> list[list[int] | None]:
        outcomes = map(self._outcomes.get, batch_ids)
        revision = self.position.revision
        return [o.lost_numbers if o and o.revision <= revision else None for o in outcomes]

    def read_chunks(self) -> Iterator[Rows]:
        """Call it once. The chunks are known to belong together only after the last one."""
        digest = 0
        for start in range(0, self.record_count, CHUNK_SIZE):
            numbers = range(start, min(start + CHUNK_SIZE, self.record_count))
            with self._explain_damage():
                records = self._files.read_records(numbers)
            # A record that was overwritten during that read has been saved before.
            self._read_undo_file(start)
            for number in self._earlier_records.keys() & numbers:
                earlier_record = self._earlier_records.pop(number)[1]
                if not self._get_revision(number, records[number - start]):
                    records[number - start] = earlier_record
            for number in self._journal.keys() & numbers:
                records[number - start] = self._journal[number]
            with self._explain_damage():
                revisions, values = zip(*map(unpack_record, numbers, records), strict=True)
                digest += sum_checksums(join_rows(records))
                is_complete = numbers.stop == self.record_count
                if max(revisions) > self._last_revision or (
                    is_complete and digest % 2**64 != self._header.digest
                ):
                    raise TableDamagedError("the device table has records of another position")
            yield Rows(list(numbers), list(revisions), list(values))

    def _read_undo_file(self, first_number: int) -> None:
        size, offset = max(self._files.memory.undo_bytes - self._undo_offset, 0), 0
        data = self._files.undo.read(self._undo_offset, size)
        while offset + _FRAME_SIZE.size <= len(data):
            start = offset + _FRAME_SIZE.size
            stop = start + _FRAME_SIZE.unpack_from(data, offset)[0]
            try:
                records = msgspec.msgpack.decode(data[start:stop], type=dict[int, StoredRecord])
            except msgspec.DecodeError:
                raise TableUnavailableError("the snapshot's undo file is damaged") from None
            for number, record in records.items():
                kept_revision, _ = self._earlier_records.get(number, (0, None))
                revision = self._get_revision(number, record)
                if number >= first_number and revision > kept_revision:
                    self._earlier_records[number] = revision, record
            offset = stop
        self._undo_offset += offset

    def _get_revision(self, number: int, record: StoredRecord) -> int:
        """Return 0 if `record` is later than the snapshot, or partly overwritten."""
        try:
            revision, _ = unpack_record(number, record)
        except (TableDamagedError, struct.error):
            return 0
        return revision if revision <= self._last_revision else 0

    @contextlib.contextmanager
    def _explain_damage(self) -> Iterator[None]:
        """Only the snapshot has failed if the table was replaced, or the undo file is full."""
        try:
            yield
        except TableDamagedError as error:
            header, undo_bytes = self._files.read_header(), self._files.memory.undo_bytes
            is_replaced = header is None or header.load_id != self._header.load_id
            if is_replaced or undo_bytes >= _MAXIMUM_UNDO_BYTES:
                raise TableUnavailableError(
                    "the snapshot of the device table has expired"
                ) from error
            raise
