import pytest
from aiohttp import web

from sparsefed.coordinator.state.records import CHANGE_PREFIX
from sparsefed.operations import change_guard
from sparsefed.operations.change_guard import ChangeGuard, read_change_watermarks, read_last_change
from sparsefed.storage.blob_directory import BlobDirectory, LocalBlobStore
from sparsefed.storage.metadata import scan_prefix
from sparsefed.storage.sqlite_store import SqliteStore


async def test_large_changes_keep_fewer_entries_and_refuse_older_requests(tmp_path, monkeypatch):
    monkeypatch.setattr(change_guard, "_RETAINED_SUBJECT_COUNT", 30)
    metadata, change_ids, entry_counts = SqliteStore(tmp_path / "metadata"), [], []
    blobs = LocalBlobStore(tmp_path / "blobs")
    for index, subject_count in enumerate([1, 1, 1, 1, 10, 10]):
        assignments = {f"{index}/{subject}": 0 for subject in range(subject_count)}
        await ChangeGuard(metadata, blobs, None, assignments, "group").transact({}, {})
        change_ids.append((await read_last_change(metadata))[0])
        entry_counts.append(len([entry async for entry in scan_prefix(metadata, CHANGE_PREFIX)]))

    assert entry_counts == [1, 2, 3, 4, 3, 3]
    await ChangeGuard(metadata, blobs, change_ids[2], {"other": 0}, "group").check_order()
    with pytest.raises(web.HTTPConflict):
        await ChangeGuard(metadata, blobs, change_ids[1], {"other": 0}, "group").check_order()
    await metadata.close()


async def test_large_change_is_in_a_blob_that_expires_with_its_entry(tmp_path, monkeypatch):
    monkeypatch.setattr(change_guard, "_RETAINED_SUBJECT_COUNT", 2000)
    metadata, blobs = SqliteStore(tmp_path / "metadata"), LocalBlobStore(tmp_path / "blobs")
    change_ids, directory = [], BlobDirectory(tmp_path / "blobs")
    for index in range(4):
        assignments = {f"{index}/{subject}": 0 for subject in range(1000)}
        await ChangeGuard(metadata, blobs, None, assignments, "group").transact({}, {})
        change_ids.append((await read_last_change(metadata))[0])
    directory.delete_garbage(await read_change_watermarks(metadata))

    assert len(directory.list_keys()) == 2
    assert max([len(entry.value) async for entry in scan_prefix(metadata, CHANGE_PREFIX)]) < 200
    await ChangeGuard(metadata, blobs, change_ids[1], {"other": 0}, "group").check_order()
    with pytest.raises(web.HTTPPreconditionFailed):
        await ChangeGuard(metadata, blobs, change_ids[1], {"2/999": 0}, "group").check_order()
    with pytest.raises(web.HTTPConflict):
        await ChangeGuard(metadata, blobs, change_ids[1], {"2/999": 1}, "group").check_order()
    await metadata.close()
