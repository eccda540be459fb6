"""A single node's store returns what was committed, or raises CorruptMetadataError."""

import asyncio
import os
import shutil
import sqlite3
from contextlib import asynccontextmanager, closing

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.simulation.run.bit_flips import flip_random_bit
from sparsefed.storage.checksummed_store import FORMAT_KEY, add_checksum, get_content, is_damaged
from sparsefed.storage.metadata import ALL_KEYS, CorruptMetadataError, MetadataUnavailableError
from sparsefed.storage.revision_file import RevisionFile
from sparsefed.storage.sqlite_database import check_database
from sparsefed.storage.sqlite_store import SqliteBackend, SqliteStore
from tests.support.corruption import flip_bits

VALUES = {f"device/{index:04}": b"\x01" + b"%d" % index * 20 for index in range(600)}
VALUES |= {"incarnations/node0": b"", "segment/0": bytes(range(256)) * 40}
FORMAT_1_SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE entries (
    key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL
) WITHOUT ROWID;
CREATE TABLE counter (revision INTEGER NOT NULL);
INSERT INTO counter VALUES (7);
PRAGMA user_version = 1;
"""


@pytest.fixture
def path(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data" / "metadata.sqlite"


@pytest.fixture
def format_1_path(path):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.executescript(FORMAT_1_SCHEMA)
        connection.executemany("INSERT INTO entries VALUES (?, ?, 7)", VALUES.items())
    return path


@asynccontextmanager
async def open_store(path):
    check_database(path)
    store = SqliteStore(path)
    try:
        yield store
    finally:
        await store.close()


async def read_values(path):
    async with open_store(path) as store:
        return {entry.key: entry.value for entry in await store.read_range(*ALL_KEYS)}


def execute_script(path, script):
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)


def copy_files(path, name):
    """Return the database as a crash would leave it."""
    return shutil.copytree(path.parent, path.parents[1] / name) / path.name


@pytest.mark.parametrize("content", [b"", b"\x01content"])
def test_no_flip_of_a_key_or_value_looks_intact_or_like_format_1(content):
    stored = b"key" + add_checksum(b"key", content)
    assert get_content(b"key", stored[3:]) == content
    for bit_index in range(8 * len(stored)):
        flipped = (int.from_bytes(stored) ^ 1 << bit_index).to_bytes(len(stored))
        assert get_content(flipped[:3], flipped[3:]) is None
        assert is_damaged(flipped[:3], flipped[3:])


async def test_concurrent_migrations_keep_every_value(format_1_path):
    assert await asyncio.gather(*(read_values(format_1_path) for _ in range(3))) == [VALUES] * 3


async def test_interrupted_migration_continues(format_1_path, monkeypatch):
    transact = SqliteBackend.transact

    async def commit_and_fail(*arguments):
        await transact(*arguments)
        raise MetadataUnavailableError

    with monkeypatch.context() as patch:
        patch.setattr(SqliteBackend, "transact", commit_and_fail)
        with pytest.raises(MetadataUnavailableError):
            await read_values(format_1_path)

    assert await read_values(format_1_path) == VALUES


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE entries SET value = x'01' WHERE key = 'segment/0'",
        "UPDATE entries SET value = x'' WHERE key = 'segment/0'",
        "UPDATE entries SET value = (SELECT min(value) FROM entries WHERE key < 's') "
        "WHERE key = 'segment/0'",
        "UPDATE entries SET revision = revision - 1 WHERE key = 'segment/0'",
        "UPDATE entries SET key = 'regment/0' WHERE key = 'segment/0'",
        "DELETE FROM entries WHERE key = 'segment/0'",
        f"DELETE FROM entries WHERE key = '{FORMAT_KEY}'",
    ],
)
async def test_altered_or_missing_entry_is_an_error_that_names_the_file(format_1_path, statement):
    await read_values(format_1_path)
    execute_script(format_1_path, statement)

    async with open_store(format_1_path) as store:
        with pytest.raises(CorruptMetadataError, match=str(format_1_path)):
            await store.read(["segment/0"])
        with pytest.raises(CorruptMetadataError, match=str(format_1_path)):
            await store.read_range("segment/", "segment0")


async def test_hidden_key_cannot_be_created_again(path):
    async with open_store(path) as store:
        await store.transact({}, {"key": b"first"})
        execute_script(path, "DELETE FROM entries WHERE key = 'key'")

        with pytest.raises(CorruptMetadataError):
            await store.transact({"key": 0}, {"key": b"second"})


@pytest.mark.parametrize("fault", ["lost", "old", "old after a checkpoint", "flipped", "truncated"])
async def test_log_without_its_last_commit_is_noticed(path, fault):
    async with open_store(path) as store:
        await store.transact({}, {"key": b"1"})
    async with open_store(path) as store:
        await store.transact({}, {"key": b"2"})
        old_log = path.with_suffix(".sqlite-wal").read_bytes()
        await store.transact({}, {"key": b"3"})
        if fault != "old after a checkpoint":
            path = copy_files(path, "crashed")
    log_path = path.with_suffix(".sqlite-wal")
    if fault == "lost":
        log_path.unlink()
    elif fault == "flipped":
        flip_bits(log_path, log_path.stat().st_size - 1)
    else:
        log_path.write_bytes(log_path.read_bytes()[:-1] if fault == "truncated" else old_log)

    with pytest.raises(CorruptMetadataError, match=r"metadata\.sqlite-wal is lost, old or corrupt"):
        check_database(path)


async def write_after_lost_checkpoint(path, old_content, puts, delete_ranges=()):
    """Return a crashed copy in which only the replaced database file had the given change."""
    async with open_store(path) as store:
        await store.transact({}, puts, delete_ranges)
    async with open_store(path) as store:  # Closing the first one has made a checkpoint.
        await store.transact({}, {"segment/0": VALUES["segment/0"]})
        crashed_path = copy_files(path, "crashed")
    check_database(crashed_path)
    crashed_path.write_bytes(old_content)
    return crashed_path


@pytest.mark.parametrize(
    ("puts", "delete_ranges"),
    [
        ({"device/0001": VALUES["device/0002"]}, []),
        ({}, [("device/0001", "device/0002")]),
    ],
)
async def test_old_database_file_with_the_current_log_is_noticed(path, puts, delete_ranges):
    async with open_store(path) as store:
        await store.transact({}, VALUES)
    path = await write_after_lost_checkpoint(path, path.read_bytes(), puts, delete_ranges)

    with pytest.raises(CorruptMetadataError, match=r"metadata\.sqlite is old or corrupt"):
        check_database(path)


async def test_migration_does_not_accept_an_old_database_file_with_a_later_log(path):
    async with open_store(path) as store:
        await store.transact({}, VALUES)
    execute_script(path, "ALTER TABLE counter DROP COLUMN checksum; PRAGMA user_version = 3")
    old_content = path.read_bytes()
    assert await read_values(path) == VALUES
    puts = {"device/0001": VALUES["device/0002"]}
    path = await write_after_lost_checkpoint(path, old_content, puts)

    with pytest.raises(CorruptMetadataError, match=r"metadata\.sqlite is old or corrupt"):
        await read_values(path)


async def test_checksum_follows_overlapping_deletions_and_rewritten_keys(path):
    async with open_store(path) as store:
        await store.transact({}, VALUES)
        ranges = [("device/0001", "device/0300"), ("device/0200", "device/0400")]
        await store.transact({}, {"device/0500": b"new", "key": b"new"}, ranges)

    assert len(await read_values(path)) == len(VALUES) - 399 + 1


@pytest.mark.parametrize("pattern", ["metadata.sqlite*", "metadata.revision"])
async def test_lost_file_is_noticed(path, pattern):
    await read_values(path)
    for lost_path in path.parent.glob(pattern):
        lost_path.unlink()

    with pytest.raises(CorruptMetadataError, match=f"{pattern} is .*missing"):
        check_database(path)


async def test_commit_that_a_crash_left_unrecorded_is_recorded_before_it_is_served(path):
    async with open_store(path) as store:
        revision = await store.transact({}, {"key": b"value"})
    RevisionFile(path).write(revision - 1)

    assert await read_values(path) == {"key": b"value"}
    assert RevisionFile(path).read() == revision


async def test_recovered_commit_is_made_durable_before_it_is_recorded(path, monkeypatch):
    async with open_store(path) as store:
        revision = await store.transact({}, {"key": b"value"})
        path = copy_files(path, "killed")  # The log may be in the page cache only.
    RevisionFile(path).write(revision - 1)
    sync_file, recorded_revisions = os.fsync, []

    def observe_sync(descriptor):
        if os.path.samestat(os.fstat(descriptor), path.with_suffix(".sqlite-wal").stat()):
            recorded_revisions.append(RevisionFile(path).read())
        sync_file(descriptor)

    monkeypatch.setattr(os, "fsync", observe_sync)

    assert await read_values(path) == {"key": b"value"}
    assert recorded_revisions == [revision - 1]


async def test_no_flipped_bit_changes_a_result(path):
    async with open_store(path) as store:
        await store.transact({}, dict.fromkeys(VALUES, b"old value"))
        await store.transact({}, dict(list(VALUES.items())[:400]))
    async with open_store(path) as store:
        await store.transact({}, dict(list(VALUES.items())[400:]))
        expected = await store.read_range(*ALL_KEYS)
        original_path = copy_files(path, "original")
    generator, detected_count = np.random.default_rng(0), 0

    for index in range(300):
        path = copy_files(original_path, "trial")
        flip = flip_random_bit(path.parent, generator)
        try:
            async with open_store(path) as store:
                read = store.read(list(VALUES)) if index % 2 else store.read_range(*ALL_KEYS)
                assert await read == expected, flip
        except (CorruptMetadataError, InputError):
            detected_count += 1
        shutil.rmtree(path.parent)

    assert detected_count > 150


@pytest.mark.parametrize("suffix", ["", "-wal", "-shm"])
@pytest.mark.parametrize("is_replaced", [False, True])
async def test_commit_to_an_unlinked_file_is_not_confirmed(tmp_path, suffix, is_replaced):
    errors, path = [], tmp_path / f"unlinked.sqlite{suffix}"
    store = SqliteStore(tmp_path / "unlinked.sqlite", errors.append)
    await store.transact({}, {"first": b"1"})
    content = path.read_bytes()
    path.unlink()
    if is_replaced:
        path.write_bytes(content)

    with pytest.raises(CorruptMetadataError, match=f"{path.name} was deleted or replaced"):
        await store.transact({}, {"second": b"2"})
    await store.close()
    assert len(errors) == 1


async def test_commits_in_a_deleted_log_are_saved(tmp_path):
    (tmp_path / "running").mkdir()
    store = SqliteStore(tmp_path / "running/unlinked.sqlite")
    await store.transact({}, {"first": b"1"})
    (tmp_path / "running/unlinked.sqlite-wal").unlink()
    with pytest.raises(CorruptMetadataError):
        await store.transact({}, {"second": b"2"})
    shutil.copytree(tmp_path / "running", tmp_path / "killed")
    await store.close()

    store = SqliteStore(tmp_path / "killed/unlinked.sqlite")
    [entry] = await store.read(["first"])
    await store.close()
    assert entry.value == b"1"


async def test_commit_during_which_the_file_is_deleted_is_never_read(tmp_path, monkeypatch):
    """A device that retries would get the stored verdict as its acknowledgement."""
    path, write_rows = tmp_path / "unlinked.sqlite", SqliteBackend._write_rows
    store, other_store = SqliteStore(path), SqliteStore(path)
    for item in (store, other_store):
        await item.read(["verdict"])

    def delete_and_write(*arguments):
        path.unlink()
        write_rows(*arguments)

    monkeypatch.setattr(SqliteBackend, "_write_rows", delete_and_write)
    with pytest.raises(CorruptMetadataError, match="was deleted"):
        await store.transact({}, {"verdict": b"1"})
    for item in (store, other_store):
        with pytest.raises(CorruptMetadataError, match="was deleted"):
            await item.read(["verdict"])
        await item.close()
