"""Passes the sum of a large version from the leader to the standby, which saves a second merge.

The leader keeps the last sum in its cache directory, and its storage process serves that file. It
is only a cache: the standby checks it against the version's digests, or else merges by itself.
"""

import asyncio
import struct
from contextlib import suppress
from pathlib import Path

import msgspec

from sparsefed.coordinator.leader.distributed_merge import PARTIAL_SUM_BYTES_PER_PARAMETER
from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.models.records import VersionRecord
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.partial_sums import PartialSum, SumRequest, encode_partial_sum
from sparsefed.storage.blobs import BlobUnavailableError

_DIRECTORY_NAME = "published-sums"
_TIMEOUT_SECONDS = 10.0


async def write_published_sum(context: CoordinatorContext, version: int, merge: Merge) -> None:
    """Replace the stored sum, unless the segments are cheaper to merge or the disk is needed."""
    minimum_bytes = PARTIAL_SUM_BYTES_PER_PARAMETER * len(merge.sums)
    if merge.byte_count >= minimum_bytes and not context.is_quorum_slow():
        with suppress(OSError):
            await asyncio.to_thread(_write_file, context.cache_directory, version, merge)


def read_published_sum(cache_directory: Path, version: int) -> bytes:
    """Return no bytes if this node does not have the sum."""
    with suppress(OSError):
        return (cache_directory / _DIRECTORY_NAME / str(version)).read_bytes()
    return b""


async def fetch_published_sum(
    context: CoordinatorContext, node_name: str, record: VersionRecord
) -> Merge | None:
    """Return the verified sum of `record`, or None if the node does not provide it."""
    if context.merge_peers is None:
        return None
    request = SumRequest({}, True, context.model_version, published_version=record.version)
    body = msgspec.msgpack.encode(request)
    # The last two are the errors of a damaged file.
    with suppress(BlobUnavailableError, struct.error, ValueError, TypeError):
        if data := await context.merge_peers.request_sum(node_name, body, _TIMEOUT_SECONDS):
            merge = Merge(context.manifest)
            await merge.add_partial_sum(PartialSum(data), {})
            if await asyncio.to_thread(merge.compute_digests) == record.sum_digests:
                merge.byte_count = len(data)  # A lower bound of the segments' size.
                return merge
    return None


def _write_file(cache_directory: Path, version: int, merge: Merge) -> None:
    (directory := cache_directory / _DIRECTORY_NAME).mkdir(parents=True, exist_ok=True)
    for path in directory.iterdir():
        path.unlink()
    (path := directory / "partial").write_bytes(encode_partial_sum((), merge.sums))
    path.rename(directory / str(version))
