"""The device table on LMDB, which lost to fixed slots. See journal/device-table.md."""

import contextlib
import itertools
import struct
import threading
import weakref
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import lmdb
import msgspec
import numpy as np
import xxhash

from sparsefed.coordinator.devices.log_format import CHUNK_SIZE, Position, Rows
from sparsefed.coordinator.devices.names import NAME_HASHES, hash_device_id, hash_key_selector
from sparsefed.coordinator.devices.summary_row import SUMMARY_BYTES
from sparsefed.coordinator.devices.table.errors import TableDamagedError

_MAP_BYTES = 2**36
_HEADER_KEY = b"header"
_PREFIX = struct.Struct("<QQ")  # Revision, checksum.


class _Databases:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.environment = lmdb.open(
            str(directory), _MAP_BYTES, sync=False, readahead=False, max_dbs=3, mode=0o700
        )
        self.records = self.environment.open_db(b"records")
        self.outcomes = self.environment.open_db(b"outcomes")
        self.names = self.environment.open_db(b"names", dupsort=True, dupfixed=True)


# LMDB allows a process to open a directory only once.
_open_databases: weakref.WeakValueDictionary[Path, _Databases] = weakref.WeakValueDictionary()
_open_lock = threading.Lock()


def _compute_checksum(number: int, revision: int, value: bytes) -> int:
    return xxhash.xxh3_64_intdigest(value, ((revision << 32) + number) % 2**64)


class _Transaction:
    def __init__(self, databases: _Databases, transaction: Any) -> None:
        self.databases, self.lmdb = databases, transaction

    def get_item(self, key: bytes, database: Any = None) -> Any:
        if (data := self.lmdb.get(key, db=database)) is None:
            return None
        if xxhash.xxh3_64_digest(key + data[8:]) != data[:8]:
            raise TableDamagedError(f"the device table's item {key!r} is damaged")
        return msgspec.msgpack.decode(data[8:])

    def put_item(self, key: bytes, item: object, database: Any = None) -> None:
        data = msgspec.msgpack.encode(item)
        self.lmdb.put(key, xxhash.xxh3_64_digest(key + data) + data, db=database)

    def get_header(self) -> tuple[Position, int]:
        if (header := self.get_item(_HEADER_KEY)) is None:
            raise TableDamagedError("the device table is not loaded")
        return Position(*header[0]), header[1]

    def get_record(self, number: int) -> tuple[int, bytes]:
        data = self.lmdb.get(number.to_bytes(4), db=self.databases.records)
        if data and len(data) >= _PREFIX.size:
            (revision, checksum), value = _PREFIX.unpack_from(data), data[_PREFIX.size :]
            if checksum == _compute_checksum(number, revision, value):
                return revision, value
        raise TableDamagedError(f"record {number} of the device table is missing or damaged")

    def put_record(self, number: int, revision: int, value: bytes, earlier: bytes = b"") -> None:
        key = number.to_bytes(4)
        data = _PREFIX.pack(revision, _compute_checksum(number, revision, value)) + value
        self.lmdb.put(key, data, append=not earlier, db=self.databases.records)
        if (hashes := value[NAME_HASHES]) != earlier[NAME_HASHES]:
            for name in filter(any, (hashes[:4], hashes[4:])):
                self.lmdb.put(name, key, db=self.databases.names)


class TableSnapshot:
    def __init__(self, transaction: _Transaction) -> None:
        self._transaction = transaction
        self.position, self.record_count = transaction.get_header()

    def read_chunks(self) -> Iterator[Rows]:
        for start in range(0, self.record_count, CHUNK_SIZE):
            numbers = list(range(start, min(start + CHUNK_SIZE, self.record_count)))
            records = list(map(self._transaction.get_record, numbers))
            yield Rows(numbers, [item[0] for item in records], [item[1] for item in records])

    def read_outcomes(self, batch_ids: Sequence[int]) -> list[list[int] | None]:
        database = self._transaction.databases.outcomes
        items = [self._transaction.get_item(item.to_bytes(8), database) for item in batch_ids]
        return [item and item[1] for item in items]


class RecordTable:
    def __init__(self, directory: Path) -> None:
        self._directory = directory.resolve()
        self._databases: _Databases | None = None

    def get_position(self) -> Position | None:
        with contextlib.suppress(TableDamagedError), self._begin() as transaction:
            return transaction.get_header()[0]
        return None

    def read_rows(self, numbers: Sequence[int]) -> list[tuple[int, bytes] | None]:
        with self._begin() as transaction:
            _, count = transaction.get_header()
            return [transaction.get_record(item) if 0 <= item < count else None for item in numbers]

    def read_outcomes(self, batch_ids: Sequence[int]) -> list[list[int] | None]:
        with self.open_snapshot() as snapshot:
            return snapshot.read_outcomes(batch_ids)

    def find_by_ids(self, device_ids: Collection[str]) -> list[int]:
        return self._find_numbers(map(hash_device_id, device_ids))

    def find_by_selectors(self, selectors: Collection[bytes]) -> list[int]:
        return self._find_numbers(map(hash_key_selector, selectors))

    def apply_batch(self, position: Position, rows: Rows) -> None:
        with self._begin(is_write=True) as transaction:
            (_, count), lost_numbers = transaction.get_header(), []
            for number, expected, value in zip(
                rows.numbers, rows.revisions, rows.values, strict=True
            ):
                revision, earlier = transaction.get_record(number) if number < count else (0, b"")
                if revision == expected and number <= count:
                    transaction.put_record(number, position.revision, value, earlier)
                    count += number == count
                else:
                    lost_numbers.append(number)
            key, outcome = position.batch_id.to_bytes(8), (position.revision, lost_numbers)
            transaction.put_item(key, outcome, transaction.databases.outcomes)
            transaction.put_item(_HEADER_KEY, (position, count))

    def prune_outcomes(self, end_revision: int, kept_ids: Collection[int]) -> None:
        with self._begin(is_write=True) as transaction:
            database = transaction.databases.outcomes
            for key in list(transaction.lmdb.cursor(database).iternext(values=False)):
                is_old = transaction.get_item(key, database)[0] < end_revision
                if is_old and int.from_bytes(key) not in kept_ids:
                    transaction.lmdb.delete(key, db=database)

    def discard(self) -> None:
        with self._begin(is_write=True) as transaction:
            databases = transaction.databases
            transaction.lmdb.delete(_HEADER_KEY)
            for database in databases.records, databases.outcomes, databases.names:
                transaction.lmdb.drop(database, delete=False)

    def load_chunk(self, rows: Rows) -> None:
        with self._begin(is_write=True) as transaction:
            for row in zip(rows.numbers, rows.revisions, rows.values, strict=True):
                transaction.put_record(*row)

    def finish_loading(self, position: Position, outcomes: Mapping[int, list[int]]) -> None:
        with self._begin(is_write=True) as transaction:
            databases = transaction.databases
            for batch_id, lost_numbers in outcomes.items():
                transaction.put_item(batch_id.to_bytes(8), (0, lost_numbers), databases.outcomes)
            count = transaction.lmdb.stat(databases.records)["entries"]
            transaction.put_item(_HEADER_KEY, (position, count))

    @contextlib.contextmanager
    def open_snapshot(self) -> Iterator[TableSnapshot]:
        with self._begin() as transaction:
            yield TableSnapshot(transaction)

    def read_summaries(self, numbers: range) -> np.ndarray:
        """The checksums are not verified, which favors LMDB."""
        with self._begin() as transaction:
            cursor = transaction.lmdb.cursor(transaction.databases.records)
            cursor.set_key(numbers.start.to_bytes(4))
            values = list(itertools.islice(cursor.iternext(keys=False), len(numbers)))
        return np.array(values, f"S{_PREFIX.size + SUMMARY_BYTES}")

    def verify_range(self, numbers: range) -> None:
        self.read_rows(numbers)

    def _find_numbers(self, hashes: Iterable[int]) -> list[int]:
        numbers = set[int]()
        with self._begin() as transaction:
            transaction.get_header()
            cursor = transaction.lmdb.cursor(transaction.databases.names)
            for name_hash in hashes:
                if cursor.set_key(name_hash.to_bytes(4, "little")):
                    numbers.update(map(int.from_bytes, cursor.iternext_dup()))
        return sorted(numbers)

    @contextlib.contextmanager
    def _begin(self, is_write: bool = False) -> Iterator[_Transaction]:
        if (databases := self._databases) is None:
            with _open_lock:
                databases = _open_databases.get(self._directory) or _Databases(self._directory)
                self._databases = _open_databases[self._directory] = databases
        with databases.environment.begin(write=is_write) as transaction:
            yield _Transaction(databases, transaction)
