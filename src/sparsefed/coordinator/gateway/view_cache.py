"""Keeps a gateway's last read of the view, so that a batch can be decided without another one.

Such a decision is only a guess. It takes effect through a commit that compares the revision of
every key of the view, so the view is then known to be current, as if it had just been read. The
log compares the device's record. See journal/request-round-trips.md.
"""

import asyncio
import dataclasses
import math
import time
from collections.abc import Mapping
from typing import NamedTuple

from sparsefed.coordinator.devices.log_pages import LAST_BATCH_QUERY
from sparsefed.coordinator.gateway.epoch_cache import EpochCache
from sparsefed.coordinator.state.cluster_time import find_cluster_time
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import QueryResults
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.storage.metadata import get_key_range

# Below the lifetime of the cached secrets, which each read renews.
MAXIMUM_AGE_SECONDS = 0.5


class CachedView(NamedTuple):
    view: ClusterView
    epoch_cache: EpochCache
    comparisons: Mapping[str, int]
    """The revisions of the keys of `view`."""
    last_batch_id: int
    """Of the record log, in the same snapshot."""


class ViewCache:
    """It returns a view only while `watch_changes` runs."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._cached: CachedView | None = None
        self._read_time = 0.0
        self._change_time = math.inf
        self.changed = asyncio.Event()
        """Set after each reported change."""

    async def watch_changes(self) -> None:
        """A change that is reported late costs a failed commit, and no wrong answer."""
        fleet, model = self._context.fleet, self._context.model
        queries = model.head, fleet.clock, fleet.settings, model.observations, model.plan
        key_ranges = [get_key_range(query.key) for query in queries]
        self._change_time = time.monotonic()
        try:
            await self._context.metadata.report_changes(key_ranges, self._record_change)
        finally:
            self._change_time = math.inf

    def _record_change(self, _revision: int) -> None:
        self.invalidate()
        self.changed.set()

    def invalidate(self) -> None:
        """Discard the results of all reads that have started."""
        self._change_time = max(self._change_time, time.monotonic())

    def record_read(
        self, view: ClusterView, epoch_cache: EpochCache, results: QueryResults, start_time: float
    ) -> None:
        """Keep the result of a read that began at the monotonic `start_time`."""
        if start_time > self._read_time and LAST_BATCH_QUERY.key in results.entries:
            comparisons = {
                key: entry.revision if entry else 0
                for key, entry in results.entries.items()
                if key != LAST_BATCH_QUERY.key
            }
            last_batch_id = results.get_result(LAST_BATCH_QUERY)
            self._cached = CachedView(view, epoch_cache, comparisons, last_batch_id)
            self._read_time = start_time

    def find_view(self) -> CachedView | None:
        """Return the last view with the current time, unless it is probably out of date."""
        oldest_time = max(self._change_time, time.monotonic() - MAXIMUM_AGE_SECONDS)
        if (cached := self._cached) is None or self._read_time <= oldest_time:
            return None
        if (now := find_cluster_time(cached.view.clock, self._context.node_name)) is None:
            return None
        return cached._replace(view=dataclasses.replace(cached.view, time=now, has_exact_time=True))
