"""Detects a voter whose catch-up waits behind duplicates in the leader's queue.

While the leader probes a follower, it answers each heartbeat response with the same 1 MB of
entries, and every linearizable read causes a heartbeat. A follower that was paused or cut off can
answer thousands of buffered heartbeats at once. The duplicates then fill the leader's link, and its
full queue drops the later entries, which starts the next probe. etcd has no option for this, but it
discards the queue with the connection. See journal/node-return.md.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, NoReturn

from aetcd.rpc import rpc_pb2

from sparsefed.etcd.files.data_directory import count_received_bytes, is_replacement_pending
from sparsefed.storage.etcd_client import PROBE_REQUEST, EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError

STALL_TIMEOUT_SECONDS = 2.0
# With fewer, each duplicate is small.
_MINIMUM_LAG_REVISIONS = 500
_HEALTHY_POLL_SECONDS, _POLL_SECONDS = 1.0, 0.25


class StalledCatchUpError(Exception):
    """The member must restart from its own disk."""


class _Progress(NamedTuple):
    commit_index: int
    revision: int
    received_bytes: int


async def watch_catch_up(
    local_client: EtcdClient,
    client: EtcdClient,
    directory: Path,
    is_current: Callable[[], bool],
    get_timeout_seconds: Callable[[], float],
) -> NoReturn:
    """Raise StalledCatchUpError. It sends no request while `is_current` returns True."""
    previous, change_time = None, 0.0
    while True:
        await asyncio.sleep(_POLL_SECONDS if previous else _HEALTHY_POLL_SECONDS)
        progress = None
        if not (is_current() or is_replacement_pending(directory)):
            progress = await _fetch_progress(local_client, client, directory)
        if progress is None or progress != previous:
            previous, change_time = progress, time.monotonic()
        elif (seconds := time.monotonic() - change_time) >= get_timeout_seconds():
            raise StalledCatchUpError(f"at revision {progress.revision} for {seconds:.1f} s")


async def _fetch_progress(
    local_client: EtcdClient, client: EtcdClient, directory: Path
) -> _Progress | None:
    """Return None unless the member has a leader, and is far behind a quorum."""
    with suppress(MetadataUnavailableError):
        status = await local_client.read("Status", rpc_pb2.StatusRequest())
        revision = (await client.read("Range", PROBE_REQUEST)).header.revision
        if status.leader and revision - status.header.revision >= _MINIMUM_LAG_REVISIONS:
            byte_count = count_received_bytes(directory)
            return _Progress(status.raftIndex, status.header.revision, byte_count)
    return None
