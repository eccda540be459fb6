"""Elects the leader. The lease only avoids duplicated work: safety comes from transactions.

The holder rewrites the lease every second, and names its standby in it. Another node replaces a
lease that has not changed for a while, so no wall clocks are compared. The standby publishes
meanwhile, so that time can be generous whenever the cause may be load instead of a fault.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Collection
from contextlib import suppress

from sparsefed.coordinator.fleet.records import Lease
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import decode_value
from sparsefed.storage.metadata import Entry, MetadataUnavailableError
from sparsefed.storage.watches import Watch, watch_keys

_RENEWAL_SECONDS = 1.0
_EXPIRY_SECONDS = 3.0
# The expiry is at least this multiple of the longest recent time between two renewals.
_GAP_FACTOR, _GAP_COUNT = 2.5, 60
# It grows by this multiple of the contender's own latency, which the holder probably has too.
_LATENCY_FACTOR = 4
# A longer gap or latency is a pause, which says nothing about the load.
_MAXIMUM_DELAY_SECONDS = 4.0
# A renewal each second would take half of a slow disk's operations.
_SLOW_QUORUM_RENEWAL_SECONDS = 10.0
_SLOW_QUORUM_EXPIRY_SECONDS = 30.0
_SATURATED_EXPIRY_SECONDS = 15.0
_RETRY_SECONDS = 0.2
# A watch reports only revisions, so a contender reads the standby's name this often.
_READ_INTERVAL_SECONDS = 4.5
# The standby takes a lease this much earlier than the other nodes.
_STANDBY_LEAD_SECONDS = 0.6
# The leader names another standby once its node has been unreachable for this long.
_STANDBY_TIMEOUT_SECONDS = 10.0
# A slow node leads only if no other node has taken the lease in this time, and then offers it
# again after the second one. Otherwise a cluster of slow nodes would publish nothing.
_SLOW_NODE_DELAY_SECONDS = 3.0
_SLOW_NODE_TERM_SECONDS = 60.0
# With a standby, a leader outlasts a single anomaly, which makes its node slow for about 6 s.
_SLOW_NODE_TOLERANCE_SECONDS = 8.0
# For this long after it has resigned, a node competes for the lease like a slow one.
_RESIGNATION_SECONDS = 60.0


class LeaderLease:
    """`list_candidates` returns the reachable nodes that may become the holder's standby."""

    def __init__(
        self, context: CoordinatorContext, list_candidates: Callable[[], Collection[str]] = tuple
    ) -> None:
        self.renewal_count = 0
        self.holder_name = self.standby_name = ""
        """From the last lease that this node has read or written."""
        self._context = context
        self._list_candidates = list_candidates
        self._metadata, self._key = context.metadata, context.fleet.lease.key
        self._revision = 0
        self._observed_time = self._standby_time = time.monotonic()
        self._gap_seconds: deque[float] = deque(maxlen=_GAP_COUNT)
        self._latency_seconds = 0.0
        """The longest delay of this node's reads and timers since the last renewal."""
        self._is_resigning = False
        self._resignation_time = -math.inf

    async def acquire(self) -> None:
        """Return once this node holds the lease."""
        self._is_resigning = False
        self._gap_seconds.clear()
        async with watch_keys(self._metadata, [self._key]) as watch:
            due_time = time.monotonic()
            while True:
                try:
                    entry = await self._read_entry()
                    seconds = time.monotonic() - due_time
                    self._latency_seconds = max(self._latency_seconds, seconds)
                    if self._get_remaining_seconds(entry) > 0:
                        due_time = await self._watch_renewals(watch, entry)
                    elif await self._write_lease():
                        return
                except MetadataUnavailableError:
                    await asyncio.sleep(_RETRY_SECONDS)
                    # The holder could not renew either.
                    due_time = self._observed_time = time.monotonic()

    def request_release(self) -> None:
        """Make `renew_until_lost` release the lease, because this node makes no progress."""
        self._is_resigning, self._resignation_time = True, time.monotonic()

    async def renew_until_lost(self) -> None:
        """Return once another node holds the lease, or this one has released it."""
        term_seconds = _SLOW_NODE_TERM_SECONDS if self._context.is_node_slow() else 0.0
        release_time = time.monotonic() + term_seconds
        while True:
            age_seconds = time.monotonic() - self._observed_time
            await asyncio.sleep(max(_RENEWAL_SECONDS - age_seconds, _RETRY_SECONDS))
            if self._context.is_quorum_slow() and age_seconds < _SLOW_QUORUM_RENEWAL_SECONDS:
                continue
            if self.standby_name and not self._context.is_node_slow():
                release_time = max(release_time, time.monotonic() + _SLOW_NODE_TOLERANCE_SECONDS)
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
        if self.standby_name not in ("", self._context.node_name):
            seconds += _STANDBY_LEAD_SECONDS
        if entry is not None:
            seconds += self._compute_expiry_seconds()
        return self._observed_time + seconds - time.monotonic()

    def _compute_expiry_seconds(self) -> float:
        if self._context.is_quorum_slow():
            return _SLOW_QUORUM_EXPIRY_SECONDS
        gap_seconds = min(max(self._gap_seconds, default=0.0), _MAXIMUM_DELAY_SECONDS)
        extra_seconds = _LATENCY_FACTOR * min(self._latency_seconds, _MAXIMUM_DELAY_SECONDS)
        seconds = (
            _SATURATED_EXPIRY_SECONDS if self._context.has_saturated_links() else _EXPIRY_SECONDS
        )
        return max(_GAP_FACTOR * gap_seconds, seconds) + extra_seconds

    async def _watch_renewals(self, watch: Watch, entry: Entry | None) -> float:
        """Return once the lease must be read again, with the time at which that was due."""
        read_time = time.monotonic() + _READ_INTERVAL_SECONDS
        while True:
            due_time = time.monotonic() + self._get_remaining_seconds(entry)
            if not await watch.wait_for_change(due_time - time.monotonic()):
                return due_time
            if watch.revision < max(self._revision, 1) or time.monotonic() > read_time:
                return time.monotonic()
            self._observe_revision(watch.revision)

    async def _read_entry(self) -> Entry | None:
        [entry] = await self._metadata.read([self._key])
        self._observe_revision(entry.revision if entry else 0)
        if entry is not None:
            self._observe_lease(decode_value(Lease, entry.value))
        return entry

    async def _write_lease(self) -> bool:
        lease = Lease(self._context.node_name, self._select_standby())
        if revision := await self._context.fleet.write_lease(lease, self._revision):
            self._observe_revision(revision)
            self._observe_lease(lease)
        return revision is not None

    def _select_standby(self) -> str:
        """Keep the standby while its node answers, because another must first load the model."""
        own_name, now = self._context.node_name, time.monotonic()
        names = [name for name in self._list_candidates() if name != own_name]
        if self.standby_name in names:
            self._standby_time = now
        is_kept = now < self._standby_time + _STANDBY_TIMEOUT_SECONDS
        if is_kept and self.standby_name not in ("", own_name):
            return self.standby_name
        return next(iter(names), "")

    def _observe_lease(self, lease: Lease) -> None:
        if lease.node_name != self.holder_name:
            self._gap_seconds.clear()
        self.holder_name, self.standby_name = lease.node_name, lease.standby_name

    def _observe_revision(self, revision: int) -> None:
        if revision != self._revision:
            now = time.monotonic()
            self._gap_seconds.append(now - self._observed_time)
            self._revision, self._observed_time, self._latency_seconds = revision, now, 0.0

    def _is_own(self, entry: Entry | None) -> bool:
        return entry is not None and self.holder_name == self._context.node_name
