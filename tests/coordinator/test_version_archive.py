import asyncio
import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.models.keys import (
    CHECKPOINT_KEY,
    HEAD_KEY,
    QUALITY_PREFIX,
    VERSION_PREFIX,
    get_archive_key,
    get_quality_key,
    get_version_key,
)
from sparsefed.coordinator.models.live_blobs import list_live_blobs
from sparsefed.coordinator.models.records import Checkpoint, Head, VersionQuality
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.models.version_archive import archive_versions, read_version_history
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.records import ConfigurationState
from sparsefed.operations.backup import snapshot
from sparsefed.storage.blobs import BlobPointer, is_garbage
from sparsefed.storage.metadata import scan_prefix

HEAD_VERSION = 3200
OLDEST_VERSION = 2176


@pytest.fixture
async def history(harness):
    """Copies of one real version's record, up to `HEAD_VERSION`."""
    await harness.run_round()
    metadata = harness.context.metadata
    [first] = await ModelStore(metadata).read_versions(1, 1)
    history = [replace(first, version=v, checksums=[v] * 3) for v in range(1, HEAD_VERSION + 1)]
    for start in range(0, HEAD_VERSION, 1000):
        puts = {}
        for record in history[start : start + 1000]:
            quality = VersionQuality(record.version, {})
            puts[get_version_key(record.version)] = records.encode_value(record)
            puts[get_quality_key(record.version)] = records.encode_value(quality)
        await metadata.transact({}, puts)
    head = Head(HEAD_VERSION, oldest_version=OLDEST_VERSION)
    await metadata.transact({}, {HEAD_KEY: records.encode_value(head)})
    return history


async def list_keys(harness, prefix):
    return [entry.key async for entry in scan_prefix(harness.context.metadata, prefix)]


async def test_archived_records_leave_the_metadata_and_stay_readable(harness, history):
    context = harness.context
    await asyncio.gather(*(archive_versions(context, OLDEST_VERSION) for _ in range(2)))

    version_keys = await list_keys(harness, VERSION_PREFIX)
    assert version_keys == list(map(get_version_key, range(2048, HEAD_VERSION + 1)))
    assert (await list_keys(harness, QUALITY_PREFIX))[0] == get_quality_key(1024)
    assert await read_version_history(context, 0, HEAD_VERSION) == history
    for first, last in [(1, 1), (1023, 1024), (2000, 2100), (3000, 5000), (9, 8)]:
        assert await read_version_history(context, first, last) == history[first - 1 : last]
    assert await DifferenceStore(context).read_checksum(0, 77) == 77
    watermarks, pointers = await list_live_blobs(context.model)
    archive_keys = [pointer.key for pointer in pointers if pointer.key.startswith("archive/")]
    assert [is_garbage(key, watermarks) for key in archive_keys] == [False, False]


async def test_restore_during_a_listing_makes_no_expired_blob_live(harness, history, monkeypatch):
    metadata, read_range = harness.context.metadata, harness.context.metadata.read_range
    expired_blob = history[0].moves.blob
    checkpoint = Checkpoint(HEAD_VERSION, BlobPointer(f"checkpoint/{HEAD_VERSION}/0", 1))
    [head] = await metadata.read([HEAD_KEY])
    restored = {head.key: head.value, CHECKPOINT_KEY: records.encode_value(checkpoint)}
    await metadata.transact({}, {head.key: records.encode_value(Head())})

    async def restore_and_read(*arguments):
        await metadata.transact({}, restored)
        return await read_range(*arguments)

    monkeypatch.setattr(metadata, "read_range", restore_and_read)
    _, pointers = await list_live_blobs(ModelStore(metadata))

    assert expired_blob.key not in {pointer.key for pointer in pointers}
    assert checkpoint.blob in pointers


@pytest.mark.parametrize("read_index", range(4))
async def test_backup_misses_no_record_that_is_archived_between_its_reads(
    harness, history, monkeypatch, read_index
):
    context, read_range = harness.context, harness.context.metadata.read_range
    read_indices, node = itertools.count(), mock.AsyncMock(device_authority_certificate="")
    node.read_configuration_state.return_value = ConfigurationState(0, (), 0, b"", {})

    async def read_and_archive(*arguments):
        entries = await read_range(*arguments)
        if next(read_indices) == read_index:
            await archive_versions(context, OLDEST_VERSION)
        return entries

    monkeypatch.setattr(context.metadata, "read_range", read_and_archive)
    contents = await snapshot.read_contents(context, node, "backup", HEAD_VERSION)

    expected_keys = {get_archive_key(0), get_archive_key(1024)}
    expected_keys |= set(map(get_version_key, range(2048, HEAD_VERSION + 1)))
    assert expected_keys <= contents.values.keys()
    assert sum(pointer.key.startswith("archive/") for pointer in contents.pointers) == 2
