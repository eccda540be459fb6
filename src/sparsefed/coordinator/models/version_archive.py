"""Moves the records of expired versions from the metadata store into blobs, and reads them back.

The audit needs every version's digests, and a device that returns needs its version's checksums.
An archive's blob is the format version (one byte) and a zlib stream of a MessagePack array of the
stored values.
"""

import asyncio
import zlib

import msgspec

from sparsefed.coordinator.models.keys import (
    ARCHIVE_PREFIX,
    QUALITY_PREFIX,
    VERSION_PREFIX,
    get_archive_key,
    get_quality_key,
    get_version_key,
)
from sparsefed.coordinator.models.live_blobs import ARCHIVE_KIND
from sparsefed.coordinator.models.records import VersionArchive, VersionRecord
from sparsefed.coordinator.models.store import VERSION_PAGE_SIZE, ModelStore
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.storage.metadata import scan_prefix

_BLOB_FORMAT_VERSION = b"\x01"


async def archive_versions(context: CoordinatorContext, oldest_version: int) -> None:
    """Archive each whole page of versions below `oldest_version`, and expire their quality records.

    A conflict ends the work, and the next call continues it.
    """
    metadata, prefix = context.metadata, context.model.key_prefix
    end_key = prefix + get_version_key(_get_page_start(oldest_version))
    while entries := await metadata.read_range(prefix + VERSION_PREFIX, end_key, VERSION_PAGE_SIZE):
        first_version = decode_value(VersionRecord, entries[0].value).version
        page_start = _get_page_start(first_version)
        stop_key = prefix + get_version_key(page_start + VERSION_PAGE_SIZE)
        values = msgspec.msgpack.encode([entry.value for entry in entries if entry.key < stop_key])
        data = _BLOB_FORMAT_VERSION + await asyncio.to_thread(zlib.compress, values)
        blob = await context.write_blob(ARCHIVE_KIND, page_start, data)
        key = prefix + get_archive_key(page_start)
        transaction = Transaction(
            {key: 0} | blob.get_comparisons(),
            {key: encode_value(VersionArchive(first_version, blob))},
            # The quality history reaches one page further back than the retention window.
            [
                (prefix + VERSION_PREFIX, stop_key),
                (prefix + QUALITY_PREFIX, prefix + get_quality_key(page_start)),
            ],
        )
        if not await context.model.commit_unless_removed(transaction):
            return


async def read_archives(model: ModelStore) -> list[VersionArchive]:
    entries = scan_prefix(model.metadata, model.key_prefix + ARCHIVE_PREFIX)
    return [decode_value(VersionArchive, entry.value) async for entry in entries]


async def read_version_history(
    context: CoordinatorContext, first: int, last: int
) -> list[VersionRecord]:
    """Return the records of the published versions `first` to `last`, archived ones included."""
    records: list[VersionRecord] = []
    for page_start in range(_get_page_start(first), last + 1, VERSION_PAGE_SIZE):
        if versions := range(
            max(first, page_start, 1), min(last + 1, page_start + VERSION_PAGE_SIZE)
        ):
            # A page moves in one transaction, so reading in this order cannot miss it.
            page = await context.model.read_versions(versions[0], versions[-1])
            records += page or await _read_archived_page(context, versions)
    return records


async def _read_archived_page(context: CoordinatorContext, versions: range) -> list[VersionRecord]:
    key = context.model.key_prefix + get_archive_key(_get_page_start(versions.start))
    [entry] = await context.metadata.read([key])
    if entry is None:
        return []
    archive = decode_value(VersionArchive, entry.value)
    data = await context.blobs.read(archive.blob)
    if data[:1] != _BLOB_FORMAT_VERSION:
        raise ValueError(f"blob {archive.blob.key} has the unsupported format {data[:1].hex()}")
    values = msgspec.msgpack.decode(zlib.decompress(data[1:]), type=list[bytes])
    return [
        decode_value(VersionRecord, values[version - archive.first_version]) for version in versions
    ]


def _get_page_start(version: int) -> int:
    return version - version % VERSION_PAGE_SIZE
