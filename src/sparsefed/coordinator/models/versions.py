"""Reads and writes the stored form of published versions."""

import itertools
from collections.abc import Container, Sequence

from sparsefed.coordinator.models.records import Head, ShellPayloads
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.errors import InputError
from sparsefed.storage.blobs import BlobStore

_BLOB_FORMAT_VERSION = b"\x01"


def is_version_retained(head: Head, version: int) -> bool:
    return version == 0 or head.oldest_version <= version <= head.version


def check_version_is_retained(head: Head, version: int, saved: Container[int] = ()) -> None:
    """`saved` are the versions that tags, pins and rollouts keep beyond the window."""
    if not is_version_retained(head, version) and version not in saved:
        prefix = "0 and " if head.oldest_version else ""
        raise InputError(
            f"version {version} is not available: the cluster has versions "
            f"{prefix}{head.oldest_version} to {head.version}"
        )


async def check_version_is_readable(
    context: CoordinatorContext, view: ClusterView, version: int
) -> None:
    """Raise InputError unless an operator may name `version`."""
    check_version_is_retained(view.head, version, view.rollouts.saved)
    for record in await context.model.read_versions(version, version):
        if record.is_withheld:
            raise InputError(
                f"version {version} is not available: its update count {record.update_counts[0]} "
                f"was below minimum_update_count, so it kept the weights of version {version - 1}"
            )


async def write_payloads(
    context: CoordinatorContext, kind: str, version: int, payloads: Sequence[bytes]
) -> ShellPayloads:
    pointer = await context.write_blob(kind, version, join_payloads(payloads))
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
