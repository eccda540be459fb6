"""The schema of a single node's SQLite file, and the checks that show damage or lost commits."""

import os
import shutil
import sqlite3
import tempfile
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import xxhash

from sparsefed.errors import InputError
from sparsefed.files import sync_directory
from sparsefed.storage.checksummed_store import get_content, is_damaged
from sparsefed.storage.metadata import CorruptMetadataError, MetadataUnavailableError
from sparsefed.storage.revision_file import RevisionFile

# Of the database, its log and the index of its log.
FILE_SUFFIXES = ("", "-wal", "-shm")
_FIRST_REVISION = 1
# Every commit stores this sum in `counter`, so it ties all pages of `revisions` to the last commit.
CHECKSUM_QUERY = "SELECT ifnull(sum(hash_row(key, revision)), 0) FROM revisions"
_FIRST_CHECKSUM_VERSION = 4
# Item i turns schema version i into version i + 1.
_MIGRATIONS = (
    f"""
    CREATE TABLE entries (
        key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL
    ) WITHOUT ROWID;
    CREATE TABLE counter (revision INTEGER NOT NULL);
    INSERT INTO counter VALUES ({_FIRST_REVISION});
    """,
    """
    CREATE TABLE revisions (key TEXT PRIMARY KEY, revision INTEGER NOT NULL) WITHOUT ROWID;
    INSERT INTO revisions SELECT key, revision FROM entries;
    """,
    "",  # The tables are unchanged, but 0.2.0 must refuse the values that 0.3.0 stores.
    # The row already has a checksum if the log is of this version, and the database file is old.
    f"""
    ALTER TABLE counter ADD COLUMN checksum INTEGER;
    UPDATE counter SET checksum = ifnull(checksum, ({CHECKSUM_QUERY}));
    """,
    "",  # The tables are unchanged, but 0.3.1 must refuse metadata format 4.
    "",  # The same for 0.4.0 and metadata format 5.
)
SCHEMA_VERSION = len(_MIGRATIONS)
# A flipped bit can change a column's storage class.
VALUE_COLUMN = "CAST(ifnull(value, '') AS BLOB)"
# The statements are fixed, so any other error means that the file has changed.
_TRANSIENT_ERROR_NAMES = tuple(
    f"SQLITE_{name}" for name in ("BUSY", "LOCKED", "FULL", "IOERR", "CANTOPEN", "PROTOCOL", "PERM")
)
# SQLite reports a read that fails with EIO as CORRUPT. A read-only file system and a flipped bit in
# the header both give READONLY.
_AMBIGUOUS_ERROR_NAMES = ("SQLITE_CORRUPT", "SQLITE_READONLY")


class SuspectedCorruptionError(CorruptMetadataError):
    """SQLite gives this result for a damaged file, but also for an intact one on a failing disk."""

    def __init__(self, path: Path, detail: str) -> None:
        super().__init__(f"{path} is corrupt or cannot be accessed ({detail})")
        self.detail = detail


@contextmanager
def convert_errors(path: Path) -> Iterator[None]:
    """Raise CorruptMetadataError for a damaged `path`, or else MetadataUnavailableError."""
    try:
        yield
    except OSError as error:
        raise MetadataUnavailableError(f"{path}: {error}") from error
    except sqlite3.ProgrammingError:
        raise
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        name = getattr(error, "sqlite_errorname", "")
        if name.startswith(_TRANSIENT_ERROR_NAMES):
            raise MetadataUnavailableError(f"{path}: {error}") from error
        detail = repr(str(error)[:80])  # The message can quote many lines of a damaged schema.
        if name.startswith(_AMBIGUOUS_ERROR_NAMES):
            raise SuspectedCorruptionError(path, detail) from error
        raise CorruptMetadataError(f"{path} is corrupt ({detail})") from error


def restrict_file_modes(path: Path) -> None:
    """The metadata holds secrets. SQLite gives a new log the mode of the database file."""
    path.touch(0o600)
    for suffix in FILE_SUFFIXES:
        with suppress(FileNotFoundError):
            Path(f"{path}{suffix}").chmod(0o600)


def register_functions(connection: sqlite3.Connection) -> None:
    connection.create_function("hash_row", 2, _hash_row, deterministic=True)


def _hash_row(key: str, revision: int) -> int:
    """Return 32 bits, so that the sum over 2**31 rows fits SQLite's integers."""
    return xxhash.xxh3_64_intdigest(key.encode(), revision) >> 32


def migrate_schema(connection: sqlite3.Connection, path: Path) -> None:
    """Create or upgrade the tables. The caller holds the writers' lock."""
    schema_version = _read_schema_version(connection, path)
    if schema_version < SCHEMA_VERSION:
        record_recovered_revision(path, _check_history(connection, path))
        script = "".join(_MIGRATIONS[schema_version:])
        connection.executescript(
            f"BEGIN IMMEDIATE; {script} PRAGMA user_version = {SCHEMA_VERSION}; COMMIT;"
        )
        _compare_checksum(connection, path)


def record_recovered_revision(path: Path, revision: int) -> None:
    """A killed writer may have left the commit of `revision` in the page cache only."""
    # SQLite holds no lock on its log, so closing this descriptor releases none.
    with suppress(FileNotFoundError), Path(f"{path}-wal").open("rb") as log_file:
        os.fsync(log_file.fileno())
    sync_directory(path.parent)
    RevisionFile(path).write(revision)


def read_revision(connection: sqlite3.Connection, path: Path, committed_revision: int) -> int:
    """Return the database's revision, which must be at least `committed_revision`."""
    match connection.execute("SELECT revision FROM counter").fetchall():
        case [(int(revision),)]:
            if revision < committed_revision:
                raise CorruptMetadataError(
                    f"{path} ends at revision {revision}, but revision {committed_revision} was "
                    f"committed: that file or {path.name}-wal is lost, old or corrupt"
                )
            return revision
    raise CorruptMetadataError(f"{path} is corrupt (no revision counter)")


def check_database(path: Path) -> None:
    """Raise CorruptMetadataError for a damaged structure or lost commits. Changes no file."""
    with _connect_offline(path) as connection:
        _check_history(connection, path)
        (result,) = connection.execute("PRAGMA quick_check(1)").fetchone()
        if result != "ok":
            raise SuspectedCorruptionError(path, result.splitlines()[-1])
        _compare_checksum(connection, path)


def confirm_damage(path: Path, check: Callable[[Path], None]) -> None:
    """Run `check` on a stopped database, and raise CorruptMetadataError only for proved damage.

    A suspicion counts if `check` also fails on a copy, for which every byte has been read.
    """
    try:
        check(path)
    except SuspectedCorruptionError as error:
        try:
            with convert_errors(path), tempfile.TemporaryDirectory() as directory:
                logs = (Path(f"{path}{suffix}") for suffix in ("-wal", "-journal"))
                for source in filter(Path.exists, [path, RevisionFile(path).path, *logs]):
                    shutil.copy(source, directory)
                check(Path(directory, path.name))
        except CorruptMetadataError:
            raise CorruptMetadataError(f"{path} is corrupt ({error.detail})") from error
        message = f"{path} is intact, but a read of it has failed ({error.detail})"
        raise MetadataUnavailableError(message) from error


def verify_checksum(path: Path) -> None:
    """Raise CorruptMetadataError if any key is older than the last commit. Writers may run."""
    with _connect_offline(path) as connection:
        _compare_checksum(connection, path)


def _compare_checksum(connection: sqlite3.Connection, path: Path) -> None:
    """SQLite accepts any database file beside its log, which has only the latest pages."""
    if _read_schema_version(connection, path) < _FIRST_CHECKSUM_VERSION:
        return
    query = f"SELECT checksum = ({CHECKSUM_QUERY}) FROM counter"
    if connection.execute(query).fetchall() != [(1,)]:
        raise CorruptMetadataError(
            f"{path} is old or corrupt (its keys differ from those of the last commit)"
        )


def read_offline_value(path: Path, key: str) -> bytes | None:
    """Return the value of `key`, if any, in either format. Changes no file."""
    with _connect_offline(path) as connection:
        if not _read_schema_version(connection, path):
            return None
        query = f"SELECT {VALUE_COLUMN} FROM entries WHERE key = ?"
        row = connection.execute(query, [key]).fetchone()
    if row and is_damaged(key.encode(), row[0]):
        raise CorruptMetadataError(f"{path} is corrupt (checksum mismatch at {key!r})")
    return get_content(key.encode(), row[0]) or row[0] if row else None


@contextmanager
def _connect_offline(path: Path) -> Iterator[sqlite3.Connection]:
    if _has_content(path):
        # A crash during the database's creation leaves a journal, which a reader cannot roll back.
        uri = f"{path.as_uri()}?mode={'rw' if Path(f'{path}-journal').exists() else 'ro'}"
    elif _has_content(Path(f"{path}-wal")):
        # SQLite would delete the write-ahead log of an empty database.
        raise CorruptMetadataError(f"{path} is empty or missing")
    else:
        uri = ":memory:"
    with convert_errors(path), closing(sqlite3.connect(uri, uri=True)) as connection:
        register_functions(connection)
        yield connection


def _check_history(connection: sqlite3.Connection, path: Path) -> int:
    """Return the revision of a database of any schema version that has all its commits."""
    revision_file = RevisionFile(path)
    committed_revision = revision_file.read()
    schema_version = _read_schema_version(connection, path)
    if schema_version == 0:
        if committed_revision > _FIRST_REVISION:
            raise CorruptMetadataError(f"{path} is empty or missing, or {path.name}-wal is lost")
        return _FIRST_REVISION
    if schema_version > 1 and not committed_revision:
        raise CorruptMetadataError(f"{revision_file.path} is missing")
    return read_revision(connection, path, committed_revision)


def _read_schema_version(connection: sqlite3.Connection, path: Path) -> int:
    schema_version: int = connection.execute("PRAGMA user_version").fetchone()[0]
    if not 0 <= schema_version <= SCHEMA_VERSION:
        raise InputError(
            f"{path} has schema version {schema_version}, not {SCHEMA_VERSION}: "
            "a later release wrote it, or it is corrupt"
        )
    return schema_version


def _has_content(path: Path) -> bool:
    return path.exists() and path.stat().st_size > 0
