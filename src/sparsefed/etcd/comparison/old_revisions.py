"""Compares the members' old revisions and deletions, from which etcd builds its index at a start.

A member applies no write while it reads its history, so the members are asked one at a time.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

import grpc
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from sparsefed.process.allocator import release_free_memory
from sparsefed.storage.etcd_client import EtcdEndpoint
from sparsefed.storage.etcd_store import RANGE_TIMEOUT_SECONDS
from sparsefed.storage.metadata import MetadataUnavailableError

# `HashKV` visits the current revision of every key too, which takes about 0.1 s for this many.
_MAXIMUM_HASHED_KEY_COUNT = 150_000
_WATCHED_REVISION_COUNTS = (4, 8, 16, 32, 64, 128, 256, 512, 1024)
_SUFFICIENT_EVENT_COUNT = 20_000

Result = TypeVar("Result")


async def is_history_outvoted(
    endpoints: Sequence[EtcdEndpoint], revision: int, key_count: int
) -> bool:
    """Return whether two members agree on another history up to `revision` than `endpoints[0]`."""
    with suppress(MetadataUnavailableError):
        if key_count <= _MAXIMUM_HASHED_KEY_COUNT:
            return await _compare_hashes(endpoints, revision)
        return len(endpoints) > 2 and await _compare_events(endpoints, revision)
    return False


def _is_outvoted(own: object, *others: object) -> bool:
    return own not in others and any(others.count(other) > 1 for other in others)


async def _compare_hashes(endpoints: Sequence[EtcdEndpoint], revision: int) -> bool:
    request = rpc_pb2.HashKVRequest(revision=revision)
    responses = [await item.call("HashKV", request, RANGE_TIMEOUT_SECONDS) for item in endpoints]
    compact_revision = responses[0].compact_revision
    if _is_outvoted(*(r.hash for r in responses if r.compact_revision == compact_revision)):
        return True
    # That hash omits the records that the last compaction kept and that are now old.
    has_old_records = 0 < compact_revision < revision - 1
    return has_old_records and await _compare_hashes(endpoints, compact_revision + 1)


async def _compare_events(endpoints: Sequence[EtcdEndpoint], revision: int) -> bool:
    """A revision has from one to thousands of events, so the watched range starts small."""
    for count in _WATCHED_REVISION_COUNTS:
        revisions = range(max(revision - count, 1) + 1, revision + 1)
        histories = [await _read_events(endpoint, revisions) for endpoint in endpoints]
        release_free_memory()  # A response can have 50 MB.
        if _is_outvoted(*histories):
            return True
        if len(histories[0]) >= _SUFFICIENT_EVENT_COUNT:
            break
    return False


async def _read_events(endpoint: EtcdEndpoint, revisions: range) -> list[int]:
    """Return a hash of each write and deletion in `revisions`, with the record that it replaced."""
    hashes = await map_events(endpoint, revisions, lambda event: hash(event.SerializeToString()))
    # This fails after a compaction, which silently removes the replaced records from the events.
    request = rpc_pb2.RangeRequest(key=b"\0", revision=revisions.start - 1, serializable=True)
    await endpoint.call("Range", request, RANGE_TIMEOUT_SECONDS)
    return hashes


async def map_events(
    endpoint: EtcdEndpoint, revisions: range, convert_event: Callable[[Any], Result]
) -> list[Result]:
    """Return the result of `convert_event` for each write and deletion in `revisions`."""
    fields = {"key": b"\0", "range_end": b"\0", "start_revision": revisions.start, "prev_kv": True}
    stream = rpc_pb2_grpc.WatchStub(endpoint.channel).Watch(
        [rpc_pb2.WatchRequest(create_request=fields)], timeout=RANGE_TIMEOUT_SECONDS
    )
    results: list[Result] = []
    try:
        # An unfinished iterator of the stream would keep its last response in memory.
        while response := await stream.read():
            events = [event for event in response.events if event.kv.mod_revision in revisions]
            results += map(convert_event, events)
            last_revision = response.events[-1].kv.mod_revision if response.events else 0
            if response.canceled or last_revision >= revisions[-1]:
                break
    except grpc.aio.AioRpcError as error:
        raise MetadataUnavailableError(f"etcd at {endpoint.address}: {error.details()}") from None
    finally:
        stream.cancel()
    return results
