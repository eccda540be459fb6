"""Reads and writes the stored form of published versions."""

import itertools
from collections.abc import Sequence

from sparsefed.coordinator.state.records import (
    SNAPSHOT_PREFIX,
    Head,
    ShellPayloads,
    Snapshot,
    VersionRecord,
    decode_value,
    get_version_key,
)
from sparsefed.errors import InputError
from sparsefed.storage.blobs import BlobStore
from sparsefed.storage.metadata import MetadataStore, scan_prefix

VERSION_PAGE_SIZE = 1024
"""The records of one range read, and of one archive. The stored archives depend on it."""

_BLOB_FORMAT_VERSION = b"\x01"


def is_version_retained(head: Head, version: int) -> bool:
    return version == 0 or head.oldest_version <= version <= head.version


def check_version_is_retained(head: Head, version: int) -> None:
    if not is_version_retained(head, version):
        prefix = "0 and " if head.oldest_version else ""
        raise InputError(
            f"version {version} is not available: the cluster has versions "
            f"{prefix}{head.oldest_version} to {head.version}"
        )


async def read_versions(metadata: MetadataStore, first: int, last: int) -> list[VersionRecord]:
    """Return the records of the versions `first` to `last`, inclusive, that are not archived."""
    records = []
    for start in range(max(first, 1), last + 1, VERSION_PAGE_SIZE):
        stop = min(start + VERSION_PAGE_SIZE, last + 1)
        entries = await metadata.read_range(get_version_key(start), get_version_key(stop))
        records += [decode_value(VersionRecord, entry.value) for entry in entries]
    return records


async def read_snapshots(metadata: MetadataStore) -> list[Snapshot]:
    """Return the retained snapshots, oldest first."""
    entries = scan_prefix(metadata, SNAPSHOT_PREFIX)
    return [decode_value(Snapshot, entry.value) async for entry in entries]


async def write_payloads(
    blobs: BlobStore, kind: str, version: int, payloads: Sequence[bytes]
) -> ShellPayloads:
    pointer = await blobs.write(kind, version, join_payloads(payloads))
    return ShellPayloads(pointer, [len(payload) for payload in payloads])


async def read_payloads(blobs: BlobStore, stored: ShellPayloads) -> list[bytes]:
    data = await blobs.read(stored.blob)
    offsets = list_payload_offsets(stored.sizes)
    return [data[start:stop] for start, stop in itertools.pairwise(offsets)]


def join_payloads(payloads: Sequence[bytes]) -> bytes:
    """Return the content of a blob of sparse payloads."""
    return b"".join([_BLOB_FORMAT_VERSION, *payloads])


def list_payload_offsets(sizes: Sequence[int]) -> list[int]:
    """Return the offset of each payload in the result of `join_payloads`, and the total size."""
    return list(itertools.accumulate(sizes, initial=len(_BLOB_FORMAT_VERSION)))
