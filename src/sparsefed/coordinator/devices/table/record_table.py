"""The device table: a cache of the record log, in files that a node's processes share.

**One writer at a time**, which the caller ensures, commits a batch in four steps. It writes the new
records to the journal, and appends names and the outcome. It writes a header that includes them,
which is the commit. It copies the records to their rows and slots. It then drops the journal from
the header. If it is killed, the next writer repeats the last two steps. A batch of only new records
needs no journal, because nobody reads beyond the header's count.

**Readers take no lock**, so a paused process blocks none. They prefer the journal's records. A
checksum error is damage only if the header has not changed meanwhile; otherwise they read again.

**Nothing is synced.** After a power loss or a copy of the disk, pages of different ages can be
mixed. So the first process that opens the table compares all rows with the header's digest, and
each row has the checksum of its value. From then on, shared memory has that checksum too, which
shows a write that the disk has dropped. So all processes that write a table must be forked from one
that has a `RecordTable` for it. See journal/device-table.md.
"""

import contextlib
import fcntl
import os
import secrets
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from sparsefed.coordinator.devices.log_format import CHUNK_SIZE, Position, Rows
from sparsefed.coordinator.devices.names import NAME_HASHES, hash_device_id, hash_key_selector
from sparsefed.coordinator.devices.table.errors import TableDamagedError, TableUnavailableError
from sparsefed.coordinator.devices.table.files import Contents, Header, TableFile, TableFiles
from sparsefed.coordinator.devices.table.indexes import (
    NameIndex,
    Outcome,
    OutcomeIndex,
    encode_names,
    encode_outcomes,
)
from sparsefed.coordinator.devices.table.shared_memory import (
    MAXIMUM_RECORD_COUNT,
    get_table_memory,
)
from sparsefed.coordinator.devices.table.slots import (
    ROW_DTYPE,
    StoredRecord,
    get_inline_values,
    get_overflow_extent,
    join_rows,
    pack_records,
    pack_values,
    sum_checksums,
    unpack_record,
)
from sparsefed.coordinator.devices.table.snapshots import (
    TableSnapshot,
    save_for_snapshots,
    try_lock,
    wait_for_lock,
)

ResultT = TypeVar("ResultT")

_IDS, _KEYS = range(2)
_READ_ATTEMPT_COUNT = 100


class _OpenTable:
    """A process's files and indexes for one load of the table."""

    def __init__(self, directory: Path) -> None:
        self.process_id, self.files = os.getpid(), TableFiles(directory)
        self.load_id: int | None = None
        self.names, self.outcomes = (NameIndex(), NameIndex()), OutcomeIndex()
        self._users = TableFile(directory / "users")
        wait_for_lock(self._register_user)

    def _register_user(self) -> bool:
        if try_lock(self._users, fcntl.LOCK_EX) and (header := self.files.read_header()):
            try:
                self.load_checksums(header)
            except TableDamagedError:
                self.files.clear()
        return try_lock(self._users, fcntl.LOCK_SH)

    def load_checksums(self, header: Header) -> None:
        """Verify all rows against the digest. No other process may write meanwhile."""
        memory, digest = self.files.memory, 0
        memory.is_complete = False
        for start in range(0, header.record_count, CHUNK_SIZE):
            stop = min(start + CHUNK_SIZE, header.record_count)
            rows = self.read_summaries(header, range(start, stop))
            memory.checksums[start:stop] = rows["value_checksum"]
            digest += sum_checksums(rows)
        if digest % 2**64 != header.digest:
            raise TableDamagedError("the device table's rows do not match its digest")
        memory.is_complete = True

    def read_records(self, header: Header, numbers: Sequence[int]) -> list[StoredRecord]:
        journal, records = self.files.read_journal(header), self.files.read_records(numbers)
        return list(map(journal.get, numbers, records)) if journal else records

    def read_summaries(self, header: Header, numbers: range) -> NDArray[Any]:
        journal, (rows, wrong_numbers) = (
            self.files.read_journal(header),
            self.files.read_rows(numbers),
        )
        if set(wrong_numbers).difference(journal):
            raise TableDamagedError(f"row {wrong_numbers[0]} of the device table is damaged")
        if changed_numbers := [number for number in journal if number in numbers]:
            rows = rows.copy()
            indices = np.subtract(changed_numbers, numbers.start)
            rows[indices] = join_rows([journal[number] for number in changed_numbers])
        return rows

    def read_outcomes(self, header: Header) -> dict[int, Outcome]:
        if header.prune_count != self.outcomes.prune_count:
            self.outcomes = OutcomeIndex(header.prune_count)
        self.outcomes.update(self.files.outcomes[header.prune_count % 2], header.outcomes)
        return self.outcomes.by_batch_id


class RecordTable:
    """All methods but `get_position` and those of a load need a loaded table."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._memory = get_table_memory(directory)
        self._table: _OpenTable | None = None
        self._loading: tuple[TableFiles, Header] | None = None
        self._lock = threading.RLock()

    def get_position(self) -> Position | None:
        """Return None if the table is not loaded."""
        _, header = self._open()
        return header.position if header else None

    def read_header(self) -> Header:
        return self._open_loaded()[1]

    def read_rows(self, numbers: Sequence[int]) -> list[tuple[int, bytes] | None]:
        """Return each record's revision and value. A concurrent batch may show in only some."""

        def read(table: _OpenTable, header: Header) -> list[tuple[int, bytes] | None]:
            count = header.record_count
            if not numbers or (min(numbers) >= 0 and max(numbers) < count):
                return list(map(unpack_record, numbers, table.read_records(header, numbers)))
            known = [number for number in numbers if 0 <= number < count]
            results = map(unpack_record, known, table.read_records(header, known))
            return [next(results) if 0 <= number < count else None for number in numbers]

        return self._read(read)

    def read_summaries(self, numbers: range) -> NDArray[Any]:
        """Return the existing rows of consecutive `numbers`, with the fields of `SummaryRow`."""

        def read(table: _OpenTable, header: Header) -> NDArray[Any]:
            return table.read_summaries(
                header, numbers[: max(header.record_count - numbers.start, 0)]
            )

        return self._read(read) if numbers else np.empty(0, ROW_DTYPE)

    def read_unverified_values(self, numbers: range) -> NDArray[np.uint8]:
        """Return the 280 bytes after each record's summary row. They may be damaged or old."""
        return get_inline_values(self._open_loaded()[0].files.read_slots(numbers))

    def read_outcomes(self, batch_ids: Sequence[int]) -> list[list[int] | None]:
        """Return the numbers whose write was lost, or None for an unknown batch."""
        outcomes = map(self._read(_OpenTable.read_outcomes).get, batch_ids)
        return [list(outcome.lost_numbers) if outcome else None for outcome in outcomes]

    def find_by_ids(self, device_ids: Collection[str]) -> list[int]:
        """Return the candidates' numbers in ascending order."""
        return sorted(set(self.find_id_hashes(map(hash_device_id, device_ids))[1].tolist()))

    def find_by_selectors(self, selectors: Collection[bytes]) -> list[int]:
        """Like `find_by_ids`, for the results of `compute_key_selector`."""
        return sorted(set(self._find_hashes(_KEYS, map(hash_key_selector, selectors))[1].tolist()))

    def find_id_hashes(self, hashes: Iterable[int]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return pairs of an index into `hashes` and the number of a device with this ID hash."""
        return self._find_hashes(_IDS, hashes)

    def verify_range(self, numbers: range) -> None:
        """Raise TableDamagedError if one of the existing records of `numbers` is damaged."""
        self.read_rows(range(numbers.start, numbers.start + len(self.read_summaries(numbers))))

    @contextlib.contextmanager
    def open_snapshot(self) -> Iterator[TableSnapshot]:
        self._open_loaded()
        undo = TableFile(self._directory / "undo")  # A lock belongs to one open file.
        wait_for_lock(lambda: try_lock(undo, fcntl.LOCK_SH))
        try:
            yield self._read(
                lambda t, header: TableSnapshot(t.files, header, t.read_outcomes(header))
            )
        finally:
            fcntl.flock(undo.descriptor, fcntl.LOCK_UN)

    def apply_batch(self, position: Position, rows: Rows) -> None:
        """Write the records that have their expected revision, and store the others' numbers.

        Numbers have no gaps, so a new record takes effect only with the next unused one.
        """
        files, header = self._begin_write()
        if _is_continuation(header, rows) and not any(rows.revisions):
            header = _append_records(files, header, [position.revision] * len(rows.values), rows)
            files.write_header(_append_outcome(files, header, position, []))
            return
        count, writes, lost_numbers = header.record_count, [], []
        numbers = [number for number in rows.numbers if 0 <= number < count]
        stored = dict(zip(numbers, files.read_records(numbers), strict=True))
        replaced, earlier_names = {}, []
        for number, expected, value in zip(rows.numbers, rows.revisions, rows.values, strict=True):
            if record := stored.pop(number, None):
                revision, earlier_value = unpack_record(number, record)
                if revision >= position.revision:
                    raise TableDamagedError(f"record {number} is ahead of the device table")
                if revision == expected:
                    replaced[number] = record
                    writes.append((number, position.revision, value, record[1]))
                    earlier_names.append(earlier_value[NAME_HASHES])
                    continue
            elif number == count < MAXIMUM_RECORD_COUNT and not expected:
                count += 1
                writes.append((number, position.revision, value, b""))
                earlier_names.append(b"")
                continue
            lost_numbers.append(number)
        records, overflow_bytes = pack_records(writes, header.overflow_bytes)
        named = {
            number: records[number]
            for (number, _, value, _), names in zip(writes, earlier_names, strict=True)
            if value[NAME_HASHES] != names
        }
        # An erasure changes a record's names. It must leave no earlier value in unused bytes.
        cleared_numbers = renamed_numbers = named.keys() & replaced.keys()
        if overflow_bytes != header.overflow_bytes:
            cleared_numbers = renamed_numbers | {
                number
                for number, (_, slot, _) in replaced.items()
                if get_overflow_extent(slot)[0] != get_overflow_extent(records[number][1])[0]
            }
        if renamed_numbers:
            files.journal.clear()
        header = replace(
            _append_outcome(files, header, position, lost_numbers),
            record_count=count,
            digest=(header.digest + _sum_records(records) - _sum_records(replaced)) % 2**64,
            overflow_bytes=overflow_bytes,
            names=_append_names(files, header, list(named), join_rows(list(named.values()))),
            journal=files.journal.append(Contents(), msgspec.msgpack.encode(records)),
        )
        files.write_header(header)
        _copy_journal(files, header, records, replaced, [replaced[n][1] for n in cleared_numbers])

    def prune_outcomes(self, end_revision: int, kept_ids: Collection[int]) -> None:
        """Delete the outcomes of the batches before `end_revision`, except those of `kept_ids`."""
        files, header = self._begin_write()
        outcomes, kept_ids = self._read(_OpenTable.read_outcomes), set(kept_ids)
        kept = {
            batch_id: outcome
            for batch_id, outcome in outcomes.items()
            if outcome.revision >= end_revision or batch_id in kept_ids
        }
        if len(kept) < len(outcomes):
            count = header.prune_count + 1
            contents = files.outcomes[count % 2].append(Contents(), encode_outcomes(kept))
            files.write_header(replace(header, outcomes=contents, prune_count=count))

    def discard(self) -> None:
        """Empty the table for all processes, and begin a load."""
        with self._lock:
            self._table = _OpenTable(self._directory)
            self._table.files.clear()
            self._loading = self._table.files, Header(secrets.randbits(63), Position(0, 0, 0))

    def load_chunk(self, rows: Rows) -> None:
        """Add the records that follow those of the load so far, with their own revisions."""
        files, header = self._get_loading()
        if not _is_continuation(header, rows):
            raise ValueError(f"the chunk does not continue at record {header.record_count}")
        self._loading = files, _append_records(files, header, rows.revisions, rows)

    def finish_loading(self, position: Position, outcomes: Mapping[int, list[int]]) -> None:
        files, header = self._get_loading()
        # With this revision, a delayed `prune_outcomes` for an earlier checkpoint keeps them.
        data = encode_outcomes(
            {key: Outcome(position.revision, numbers) for key, numbers in outcomes.items()}
        )
        contents = files.outcomes[0].append(Contents(), data)
        self._memory.is_complete = True
        files.write_header(replace(header, position=position, outcomes=contents))
        self._loading = None

    def _get_loading(self) -> tuple[TableFiles, Header]:
        if self._loading is None:
            raise RuntimeError("a load of the device table must begin with discard()")
        return self._loading

    def _begin_write(self) -> tuple[TableFiles, Header]:
        table, header = self._open_loaded()
        if not self._memory.is_complete:  # A reader outside the node had opened the table first.
            table.load_checksums(header)
        if header.journal is not None:
            records = table.files.read_journal(header)
            replaced = dict(zip(records, table.files.read_records(list(records)), strict=True))
            header = _copy_journal(table.files, header, records, replaced)
        return table.files, header

    def _find_hashes(
        self, kind: int, hashes: Iterable[int]
    ) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        def read(table: _OpenTable, header: Header) -> NameIndex:
            table.names[kind].update(table.files.names[kind], header.names[kind])
            return table.names[kind]

        with self._lock:
            keys = list(hashes)
            return (self._read(read) if keys else NameIndex()).find_matches(keys)

    def _read(self, read: Callable[[_OpenTable, Header], ResultT]) -> ResultT:
        for _ in range(_READ_ATTEMPT_COUNT):
            with self._lock:
                table, header = self._open_loaded()
                try:
                    result = read(table, header)
                except TableDamagedError:
                    if table.files.read_header() == header:
                        raise
                    continue
                # The records of another load may be valid, but older.
                if (later := table.files.read_header()) and later.load_id == header.load_id:
                    return result
        raise TableUnavailableError("the device table has changed during every read")

    def _open_loaded(self) -> tuple[_OpenTable, Header]:
        table, header = self._open()
        if header is None:
            raise TableUnavailableError("the device table is not loaded")
        return table, header

    def _open(self) -> tuple[_OpenTable, Header | None]:
        with self._lock:
            table = self._table
            # A deleted header would not show that another process has loaded the other files anew.
            if table and table.process_id == os.getpid() and not table.files.header.is_deleted():
                header = table.files.read_header()
                if header and header.load_id == table.load_id:
                    return table, header
            # Another load has other indexes, and new files if some had been deleted.
            table = self._table = _OpenTable(self._directory)
            header = table.files.read_header()
            table.load_id = header.load_id if header else None
            return table, header


def _copy_journal(
    files: TableFiles,
    header: Header,
    records: Mapping[int, StoredRecord],
    replaced: Mapping[int, StoredRecord],
    cleared_slots: Iterable[bytes] = (),
) -> Header:
    save_for_snapshots(files, replaced)
    for slot in cleared_slots:
        files.clear_overflow(slot)
    files.write_records(records)
    files.write_header(header := replace(header, journal=None))
    return header


def _sum_records(records: Mapping[int, StoredRecord]) -> int:
    return sum_checksums(join_rows(list(records.values())))


def _is_continuation(header: Header, rows: Rows) -> bool:
    count = header.record_count + len(rows.numbers)
    return count <= MAXIMUM_RECORD_COUNT and rows.numbers == list(range(header.record_count, count))


def _append_records(files: TableFiles, header: Header, revisions: list[int], batch: Rows) -> Header:
    """Write the values of `batch` after the last record. Return the header that includes them."""
    numbers, values = batch.numbers, batch.values
    rows, slots, overflow_bytes = pack_values(
        numbers, revisions, values, [0] * len(values), header.overflow_bytes
    )
    files.append_records(header.record_count, rows, slots, values)
    return replace(
        header,
        record_count=header.record_count + len(values),
        digest=(header.digest + sum_checksums(rows)) % 2**64,
        overflow_bytes=overflow_bytes,
        names=_append_names(files, header, numbers, rows),
    )


def _append_outcome(
    files: TableFiles, header: Header, position: Position, lost_numbers: list[int]
) -> Header:
    outcome = encode_outcomes({position.batch_id: Outcome(position.revision, lost_numbers)})
    outcomes = files.outcomes[header.prune_count % 2].append(header.outcomes, outcome)
    return replace(header, position=position, outcomes=outcomes)


def _append_names(
    files: TableFiles, header: Header, numbers: list[int], rows: NDArray[Any]
) -> tuple[Contents, Contents]:
    if not numbers:
        return header.names
    array = np.array(numbers, np.uint64)
    return (
        files.names[_IDS].append(header.names[_IDS], encode_names(rows["id_hash"], array)),
        files.names[_KEYS].append(header.names[_KEYS], encode_names(rows["key_hash"], array)),
    )
