"""An I/O error proves no damage, so a single node must not advise a restore after one."""

import asyncio
import errno
import os
import shutil
import sqlite3
from unittest import mock

import pytest

from sparsefed.cluster.node.single_copy import refuse_corrupt_database, report_corruption
from sparsefed.cluster.services import blob_maintenance
from sparsefed.errors import InputError
from sparsefed.storage import sqlite_database
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.metadata import CorruptMetadataError
from sparsefed.storage.sqlite_store import SqliteStore
from tests.support.coordinator_harness import CoordinatorHarness

PAGE_BYTES = 4096


@pytest.fixture
async def node(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path)
    await harness.run_round()
    await harness.context.metadata.close()
    node = mock.Mock(sqlite_path=tmp_path / "metadata.sqlite", blob_directory=tmp_path / "blobs")
    node.life_cycle.wait_for_phase = mock.AsyncMock()
    return node


def raise_result_of_read_error():
    """SQLite turns SQLITE_IOERR_CORRUPTFS, its result for EIO, into this."""
    error = sqlite3.DatabaseError("database disk image is malformed")
    error.sqlite_errorname = "SQLITE_CORRUPT"
    raise error


def assert_advises_no_restore(message, path):
    assert str(path) in message
    assert "keep the data directory" in message
    assert "sparsefed restore" not in message


@pytest.mark.parametrize("is_lasting", [False, True])
def test_start_advises_no_restore_of_an_intact_database(node, monkeypatch, is_lasting):
    connect = sqlite3.connect

    def connect_with_fault(database, **options):
        if database.startswith(node.sqlite_path.as_uri()):
            raise_result_of_read_error()
        return connect(database, **options)

    monkeypatch.setattr(sqlite3, "connect", connect_with_fault)
    if is_lasting:
        monkeypatch.setattr(shutil, "copy", mock.Mock(side_effect=OSError(5, "Input/output error")))

    with pytest.raises(InputError) as failure:
        refuse_corrupt_database(node)
    assert_advises_no_restore(str(failure.value), node.sqlite_path)


def test_start_proves_a_damaged_page_and_says_to_keep_the_directory(node):
    with node.sqlite_path.open("r+b") as file:
        file.seek(PAGE_BYTES)
        file.write(b"\xff" * PAGE_BYTES)

    expected = rf"{node.sqlite_path} is corrupt \(.*Keep the data directory.*sparsefed restore"
    with pytest.raises(InputError, match=expected):
        refuse_corrupt_database(node)


def test_running_node_advises_no_restore_after_a_read_error(node):
    path = node.sqlite_path
    with pytest.raises(CorruptMetadataError) as failure, sqlite_database.convert_errors(path):
        raise_result_of_read_error()

    report_corruption(node, failure.value)

    assert_advises_no_restore(node.stop_with_error.call_args.args[0], path)


async def test_node_stops_if_a_blob_stays_unreadable(node, monkeypatch):
    (path,) = node.blob_directory.glob("moves.1.*")
    path.unlink()
    path.symlink_to("/proc/self/mem")  # A read at offset 0 fails with EIO.
    sleep = mock.AsyncMock(side_effect=[None, None, asyncio.CancelledError])
    monkeypatch.setattr(asyncio, "sleep", sleep)
    metadata = SqliteStore(node.sqlite_path)

    with pytest.raises(asyncio.CancelledError):
        await blob_maintenance.maintain_local_blobs(node, metadata)

    await metadata.close()
    node.stop_with_error.assert_called_once()
    assert_advises_no_restore(node.stop_with_error.call_args.args[0], path)


@pytest.mark.parametrize("error_number", [errno.EMFILE, errno.ENFILE, errno.ENOMEM])
@pytest.mark.parametrize("is_listing", [False, True])
async def test_exhausted_resources_do_not_stop_the_node(
    node, monkeypatch, error_number, is_listing
):
    metadata = SqliteStore(node.sqlite_path)
    failure = mock.Mock(side_effect=OSError(error_number, os.strerror(error_number)))
    sleep = mock.AsyncMock(side_effect=[None, None, None, asyncio.CancelledError])

    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "sleep", sleep)
        if is_listing:
            patch.setattr(BlobDirectory, "list_keys", failure)
        else:
            patch.setattr(BlobDirectory, "get_path", lambda *_: mock.Mock(open=failure))
        with pytest.raises(asyncio.CancelledError):
            await blob_maintenance.maintain_local_blobs(node, metadata)

    await metadata.close()
    assert failure.call_count == 4
    node.stop_with_error.assert_not_called()
