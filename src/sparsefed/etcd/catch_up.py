"""Detects a voter whose catch-up waits behind duplicates in the leader's queue.

While the leader probes a follower, it answers each heartbeat response with the same 1 MB of
entries, and every linearizable read causes a heartbeat. On a slow link, the duplicates take many
times as long as the missing entries, which follow them. etcd has no option for this, but it
discards the queue with the connection. So the member restarts from its own disk after each such
megabyte, until the messages are small. See journal/node-return.md.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, NoReturn

from aetcd.rpc import rpc_pb2

from sparsefed.etcd.files.data_directory import count_received_bytes
from sparsefed.etcd.files.log import CorruptLogError, read_last_requests
from sparsefed.storage.etcd_client import PROBE_REQUEST, EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError

_STALL_TIMEOUT_SECONDS = 1.0
# A restarted member waits this long, plus the time that its restart has taken.
_RESTARTED_STALL_TIMEOUT_SECONDS = 0.1
_FIRST_MESSAGE_TIMEOUT_SECONDS = 1.5
_MINIMUM_LAG_COUNT = 500
# A member that has received all that it had missed can still wait behind the duplicates.
_MINIMUM_REMAINING_REVISIONS = 50
# Each duplicate has the entries that have just arrived. With fewer, waiting is faster.
_MINIMUM_RECEIVED_ENTRY_COUNT = 150
# More than etcd's log needs. It ends the restarts if the others write as fast as these advance.
_MAXIMUM_RESTART_COUNT = 12
_HEALTHY_POLL_SECONDS, _POLL_SECONDS = 1.0, 0.05
_READ_ENTRY_COUNT = 16


class _Progress(NamedTuple):
    timeout_seconds: float
    """After this time without a change, the member restarts."""
    log_index: int
    revision: int = 0


class StalledCatchUpError(Exception):
    """The member must restart from its own disk."""


class StallRestart(NamedTuple):
    """A start that follows a `StalledCatchUpError`."""

    last_index: int
    """Of the member's log."""
    stopped_seconds: float
    restart_count: int
    """The consecutive ones, including this one."""


class CatchUpWatch:
    """For one run of the member of `local_client`, whose data is in `directory`."""

    def __init__(self, local_client: EtcdClient, client: EtcdClient, directory: Path) -> None:
        self._local_client = local_client
        self._client = client
        self._directory = directory

    async def run(
        self,
        restart: StallRestart | None,
        has_voted: Callable[[], bool],
        is_check_overdue: Callable[[], bool],
        get_checked_revision: Callable[[], int],
    ) -> NoReturn:
        """Raise StalledCatchUpError. A member that passes its checks gets no request."""
        if restart and restart.restart_count < _MAXIMUM_RESTART_COUNT:
            await self._watch_progress(
                lambda: self._fetch_log_progress(restart), lambda: not has_voted()
            )
        while True:
            await asyncio.sleep(_HEALTHY_POLL_SECONDS)
            await self._watch_progress(
                lambda: self._fetch_status_progress(get_checked_revision()),
                lambda: has_voted() and is_check_overdue(),
            )

    async def _watch_progress(
        self,
        fetch_progress: Callable[[], Awaitable[_Progress | None]],
        should_continue: Callable[[], bool],
    ) -> None:
        """`fetch_progress` returns None if a restart would not help."""
        previous, change_time = None, 0.0
        while should_continue():
            progress = None
            with suppress(MetadataUnavailableError, CorruptLogError, OSError):
                progress = await fetch_progress()
            current = progress, count_received_bytes(self._directory)
            if progress is None or current != previous:
                previous, change_time = current, time.monotonic()
            elif time.monotonic() - change_time >= progress.timeout_seconds:
                raise StalledCatchUpError
            await asyncio.sleep(_POLL_SECONDS)

    async def _fetch_status_progress(self, checked_revision: int) -> _Progress | None:
        """Return None unless the member has a leader, was far behind a quorum, and still lags."""
        status = await self._local_client.read("Status", rpc_pb2.StatusRequest())
        revision = (await self._client.read("Range", PROBE_REQUEST)).header.revision
        is_lagging = revision - status.header.revision >= _MINIMUM_REMAINING_REVISIONS
        if not (status.leader and is_lagging and revision - checked_revision >= _MINIMUM_LAG_COUNT):
            return None
        return _Progress(_STALL_TIMEOUT_SECONDS, status.raftIndex, status.header.revision)

    async def _fetch_log_progress(self, restart: StallRestart) -> _Progress | None:
        """etcd answers no client until it is current, so this reads the member's log."""
        requests = await asyncio.to_thread(read_last_requests, self._directory, _READ_ENTRY_COUNT)
        index = max(requests, default=restart.last_index)
        lag_count = (await self._client.read("Status", rpc_pb2.StatusRequest())).raftIndex - index
        if lag_count > 0 and index >= restart.last_index + _MINIMUM_RECEIVED_ENTRY_COUNT:
            return _Progress(_RESTARTED_STALL_TIMEOUT_SECONDS + restart.stopped_seconds, index)
        # If the leader has missed an acknowledgement, the member discards the first message too.
        # The timeout grows, because the link may need that long for one message.
        seconds = _FIRST_MESSAGE_TIMEOUT_SECONDS * restart.restart_count + restart.stopped_seconds
        return _Progress(seconds, index) if lag_count >= _MINIMUM_LAG_COUNT else None
