"""Restoring a node's share of the live blobs."""

import asyncio
from collections.abc import Iterator

import structlog

from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.blobs import BlobPointer, BlobUnavailableError, LiveBlobLister, is_garbage
from sparsefed.storage.replication import ReplicatedBlobStore

CONCURRENT_REPAIR_COUNT = 4
# The record log has tens of thousands of blobs, whose repair waits for round trips and fsyncs.
_SMALL_BLOB_BYTES = 2**18
_CONCURRENT_SMALL_REPAIR_COUNT = 8
_VERIFIED_GROUP_SIZE = 128

logger = structlog.get_logger()


async def repair_blobs(
    store: ReplicatedBlobStore,
    directory: BlobDirectory,
    list_live_blobs: LiveBlobLister,
    verify_existing: bool,
) -> int:
    """Delete garbage and fetch missing copies. Return the number that are still missing."""
    watermarks, pointers = await list_live_blobs()
    await asyncio.to_thread(directory.delete_garbage, watermarks)
    pointers = [pointer for pointer in pointers if not is_garbage(pointer.key, watermarks)]
    stored_keys = await asyncio.to_thread(directory.list_keys)
    if verify_existing:
        keys = list(stored_keys.intersection(pointer.key for pointer in pointers))
        for start in range(0, len(keys), _VERIFIED_GROUP_SIZE):
            group = keys[start : start + _VERIFIED_GROUP_SIZE]
            stored_keys -= await asyncio.to_thread(_find_damaged_keys, directory, group)
    missing = [item for item in pointers if item.key not in stored_keys and store.is_holder(item)]
    errors: dict[str, str] = {}

    async def repair_remaining(remaining: Iterator[BlobPointer]) -> None:
        for pointer in remaining:
            try:
                await store.repair(pointer)
            except BlobUnavailableError as error:
                errors[pointer.key] = str(error)

    small = (pointer for pointer in missing if pointer.size <= _SMALL_BLOB_BYTES)
    large = (pointer for pointer in missing if pointer.size > _SMALL_BLOB_BYTES)
    iterators = [small] * _CONCURRENT_SMALL_REPAIR_COUNT + [large] * CONCURRENT_REPAIR_COUNT
    await asyncio.gather(*map(repair_remaining, iterators))
    if errors:
        # The other nodes may have deleted a blob that became garbage during this pass.
        watermarks, _ = await list_live_blobs()
    failures = [error for key, error in errors.items() if not is_garbage(key, watermarks)]
    if failures:
        logger.error("blob_repair_failed", blob_count=len(failures), first_error=failures[0])
    return len(failures)


def _find_damaged_keys(directory: BlobDirectory, keys: list[str]) -> set[str]:
    damaged_keys = set()
    for key in keys:
        try:
            directory.verify_blob(key)
        except BlobUnavailableError:
            damaged_keys.add(key)
    return damaged_keys
