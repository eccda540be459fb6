"""The metadata store of a single node: one SQLite file that the node's processes share.

SQLite's pages have no checksums, so a flipped bit can hide a key or lead to an old page. Every key
and its revision is therefore in two tables, which share no page, and every query compares them.
"""

import asyncio
import fcntl
import os
import sqlite3
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from sparsefed.storage.checksummed_store import ChecksummedStore, CorruptionHandler
from sparsefed.storage.metadata import (
    ChangeHandler,
    CorruptMetadataError,
    Entry,
    KeyRange,
    MetadataStore,
    check_operation_count,
    check_transaction,
)
from sparsefed.storage.revision_file import RevisionFile
from sparsefed.storage.sqlite_database import (
    CHECKSUM_QUERY,
    FILE_SUFFIXES,
    VALUE_COLUMN,
    convert_errors,
    migrate_schema,
    read_revision,
    record_recovered_revision,
    register_functions,
    restrict_file_modes,
)

_CHANGE_POLL_SECONDS = 0.2
_RANGE_CONDITION = "key >= ? AND key < ?"

Result = TypeVar("Result")


class DeletedFileError(CorruptMetadataError):
    """A file of the open database is no longer at its path. The other files may be complete."""


class SqliteStore(ChecksummedStore):
    """A `MetadataStore` in the file `path`, which is created if it does not exist."""

    def __init__(self, path: Path, on_corruption: CorruptionHandler | None = None) -> None:
        super().__init__(SqliteBackend(path), str(path), on_corruption)


class SqliteBackend(MetadataStore):
    """A `MetadataStore` without checksums that detects missing keys and lost commits."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._revision_file = RevisionFile(path)
        # One thread owns the connection, which keeps fsync off the event loop.
        self._executor = ThreadPoolExecutor(1, "sqlite")
        self._lock_file = path.with_suffix(".lock").open("wb")
        with convert_errors(path), self._lock_writers():
            restrict_file_modes(path)
            self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            self._connection.execute("PRAGMA journal_mode = WAL")
            self._connection.execute("PRAGMA synchronous = FULL")
            self._connection.execute("PRAGMA cell_size_check = ON")
            register_functions(self._connection)
            migrate_schema(self._connection, path)
            # SQLite keeps these files until the last connection closes.
            paths = [Path(f"{path}{suffix}") for suffix in FILE_SUFFIXES]
            self._open_files = {item: item.stat() for item in paths}

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        check_operation_count(len(keys))
        entries = await self._run(lambda: self._read_snapshot(lambda: self._select_keys(keys)))
        return [entries.get(key) for key in keys]

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        def select_range() -> list[Entry]:
            condition = f"{_RANGE_CONDITION} ORDER BY key LIMIT ?"
            return self._select(condition, (start, end, limit or -1))

        return await self._run(lambda: self._read_snapshot(select_range))

    async def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange] = (),
    ) -> int | None:
        check_transaction(comparisons, puts, delete_ranges)
        return await self._run(lambda: self._commit(comparisons, puts, delete_ranges))

    async def report_changes(
        self, key_ranges: Sequence[KeyRange], on_change: ChangeHandler
    ) -> None:
        """Report the commits of all keys and all processes."""
        reported_revision = None
        while True:
            with suppress(CorruptMetadataError, OSError):  # A read reports a lasting fault.
                if (revision := self._revision_file.read()) != reported_revision:
                    reported_revision = revision
                    on_change(0)
            await asyncio.sleep(_CHANGE_POLL_SECONDS)

    async def close(self) -> None:
        await self._run(self._connection.close)
        self._executor.shutdown()
        self._lock_file.close()

    async def _run(self, function: Callable[[], Result]) -> Result:
        with convert_errors(self._path):
            return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    @contextmanager
    def _lock_writers(self) -> Iterator[None]:
        # SQLite's busy handler polls with sleeps of up to 100 ms. flock wakes a waiter at once.
        fcntl.flock(self._lock_file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.flock(self._lock_file, fcntl.LOCK_UN)

    def _read_snapshot(self, select: Callable[[], Result]) -> Result:
        """Return the result of `select` at the revision that the revision file has."""
        with suppress(CorruptMetadataError), self._connection as connection:
            recorded_revision = self._revision_file.read()
            connection.execute("BEGIN")
            if read_revision(connection, self._path, recorded_revision) == recorded_revision:
                return select()
        # A writer is between its commit and the end of its record, or it has crashed there.
        with self._lock_writers(), self._connection as connection:
            self._check_open_files()
            connection.execute("BEGIN")
            self._synchronize_revision()
            return select()

    def _synchronize_revision(self) -> int:
        """Return the database's revision once it is recorded. Needs the writers' lock."""
        recorded_revision = self._revision_file.read()
        revision = read_revision(self._connection, self._path, recorded_revision)
        if revision > recorded_revision:
            record_recovered_revision(self._path, revision)
        return revision

    def _select(self, condition: str, parameters: Sequence[str | int]) -> list[Entry]:
        execute = self._connection.execute
        query = f"SELECT key, {VALUE_COLUMN}, revision FROM entries WHERE {condition}"
        rows = execute(query, parameters).fetchall()
        expected = execute(f"SELECT key, revision FROM revisions WHERE {condition}", parameters)
        if [(key, revision) for key, _, revision in rows] != expected.fetchall():
            raise CorruptMetadataError(f"{self._path} is corrupt (a key is missing or altered)")
        return list(map(Entry._make, rows))

    def _select_keys(self, keys: Sequence[str]) -> dict[str, Entry]:
        condition = f"{_create_key_condition(keys)} ORDER BY key"
        return {entry.key: entry for entry in self._select(condition, keys)}

    def _commit(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange],
    ) -> int | None:
        with self._lock_writers():
            self._check_open_files()
            with self._connection as connection:
                connection.execute("BEGIN IMMEDIATE")
                revision = self._synchronize_revision() + 1
                entries = self._select_keys(list(comparisons))
                for key, expected_revision in comparisons.items():
                    if (entries[key].revision if key in entries else 0) != expected_revision:
                        return None
                self._write_rows(revision, puts, delete_ranges)
            self._check_open_files()
            self._revision_file.write(revision)
            return revision

    def _check_open_files(self) -> None:
        """SQLite commits to an unlinked file without an error, but no restart finds that commit.

        This precedes each write of the revision file, so no read returns such a commit either.
        """
        for path, status in self._open_files.items():
            if not (path.exists() and os.path.samestat(path.stat(), status)):
                # The commits in an unlinked log can still be saved.
                self._connection.execute("PRAGMA wal_checkpoint(FULL)")
                raise DeletedFileError(f"{path} was deleted or replaced while it was open")

    def _write_rows(
        self, revision: int, puts: Mapping[str, bytes], delete_ranges: Sequence[KeyRange]
    ) -> None:
        connection = self._connection
        connection.execute("UPDATE counter SET revision = ?", [revision])
        for key_range in delete_ranges:
            self._adjust_checksum("-", _RANGE_CONDITION, key_range)
            for table in ("entries", "revisions"):
                connection.execute(f"DELETE FROM {table} WHERE {_RANGE_CONDITION}", key_range)
        keys = list(puts)
        self._adjust_checksum("-", _create_key_condition(keys), keys)
        rows = [(key, value, revision) for key, value in puts.items()]
        connection.executemany("REPLACE INTO entries VALUES (?, ?, ?)", rows)
        revision_rows = [(key, revision) for key in puts]
        connection.executemany("REPLACE INTO revisions VALUES (?, ?)", revision_rows)
        self._adjust_checksum("+", _create_key_condition(keys), keys)

    def _adjust_checksum(self, operator: str, condition: str, parameters: Sequence[str]) -> None:
        change = f"{operator} ({CHECKSUM_QUERY} WHERE {condition})"
        self._connection.execute(f"UPDATE counter SET checksum = checksum {change}", parameters)


def _create_key_condition(keys: Sequence[str]) -> str:
    return f"key IN ({','.join('?' * len(keys))})"
