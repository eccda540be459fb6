"""Elects the leader. The lease only avoids duplicated work: safety comes from transactions."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress

from sparsefed.coordinator.fleet.records import Lease
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import decode_value
from sparsefed.storage.metadata import Entry, MetadataUnavailableError
from sparsefed.storage.watches import Watch, watch_keys

_RENEWAL_SECONDS = 1.0
_EXPIRY_SECONDS = 3.0
# A renewal each second would take half of a slow disk's operations.
_SLOW_QUORUM_RENEWAL_SECONDS = 10.0
_SLOW_QUORUM_EXPIRY_SECONDS = 30.0
_RETRY_SECONDS = 0.2
# A slow node leads only if no other node has taken the lease in this time, and then offers it
# again after the second one. Otherwise a cluster of slow nodes would publish nothing.
_SLOW_NODE_DELAY_SECONDS = 3.0
_SLOW_NODE_TERM_SECONDS = 60.0
_MAXIMUM_RELEASE_DELAY_SECONDS = 20.0
# For this long after it has resigned, a node competes for the lease like a slow one.
_RESIGNATION_SECONDS = 60.0


class LeaderLease:
    """A lease expires when its key has not changed for a while, so no wall clocks are compared."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.renewal_count = 0
        self._context = context
        self._metadata, self._key = context.metadata, context.fleet.lease.key
        self._revision = 0
        self._observed_time = time.monotonic()
        self._is_resigning = False
        self._resignation_time = -math.inf

    async def acquire(self) -> None:
        """Return once this node holds the lease."""
        self._is_resigning = False
        async with watch_keys(self._metadata, [self._key]) as watch:
            while True:
                try:
                    entry = await self._read_entry()
                    if self._get_remaining_seconds(entry) > 0:
                        await self._watch_renewals(watch, entry)
                    elif await self._write_lease():
                        return
                except MetadataUnavailableError:
                    await asyncio.sleep(_RETRY_SECONDS)

    def request_release(self) -> None:
        """Make `renew_until_lost` release the lease, because this node makes no progress."""
        self._is_resigning, self._resignation_time = True, time.monotonic()

    async def renew_until_lost(self, is_version_due: Callable[[], bool] = bool) -> None:
        """Return once another node holds the lease, or this one has released it.

        A successor must first replay, so a slow node publishes a version that is due by itself.
        """
        term_seconds = _SLOW_NODE_TERM_SECONDS if self._context.is_node_slow() else 0.0
        earliest_release_time = time.monotonic() + term_seconds
        while True:
            age_seconds = time.monotonic() - self._observed_time
            await asyncio.sleep(max(_RENEWAL_SECONDS - age_seconds, _RETRY_SECONDS))
            if self._context.is_quorum_slow() and age_seconds < _SLOW_QUORUM_RENEWAL_SECONDS:
                continue
            if not self._context.is_node_slow():
                earliest_release_time = max(earliest_release_time, time.monotonic())
            release_time = earliest_release_time + is_version_due() * _MAXIMUM_RELEASE_DELAY_SECONDS
            is_release_due = self._context.is_node_slow() and time.monotonic() >= release_time
            with suppress(MetadataUnavailableError):
                if is_release_due or self._is_resigning:
                    await self._context.fleet.delete_lease(self._revision)
                elif await self._write_lease():
                    self.renewal_count += 1
                    continue
                # A renewal with an unknown outcome can also have changed the revision.
                if not self._is_own(await self._read_entry()):
                    return

    def _get_remaining_seconds(self, entry: Entry | None) -> float:
        """Return for how much longer the lease must stay unchanged before this node replaces it."""
        if self._is_own(entry):
            return 0.0
        has_resigned = time.monotonic() < self._resignation_time + _RESIGNATION_SECONDS
        seconds = _SLOW_NODE_DELAY_SECONDS if has_resigned or self._context.is_node_slow() else 0.0
        if entry is not None:
            is_quorum_slow = self._context.is_quorum_slow()
            seconds += _SLOW_QUORUM_EXPIRY_SECONDS if is_quorum_slow else _EXPIRY_SECONDS
        return self._observed_time + seconds - time.monotonic()

    async def _watch_renewals(self, watch: Watch, entry: Entry | None) -> None:
        """Return once the renewals of `entry` have stopped, or after any other change."""
        while await watch.wait_for_change(self._get_remaining_seconds(entry)):
            if watch.revision < max(self._revision, 1):
                return
            self._observe_revision(watch.revision)

    async def _read_entry(self) -> Entry | None:
        [entry] = await self._metadata.read([self._key])
        self._observe_revision(entry.revision if entry else 0)
        return entry

    async def _write_lease(self) -> bool:
        lease = Lease(self._context.node_name)
        if revision := await self._context.fleet.write_lease(lease, self._revision):
            self._observe_revision(revision)
        return revision is not None

    def _observe_revision(self, revision: int) -> None:
        if revision != self._revision:
            self._revision, self._observed_time = revision, time.monotonic()

    def _is_own(self, entry: Entry | None) -> bool:
        return bool(entry and decode_value(Lease, entry.value).node_name == self._context.node_name)
