"""A consistent snapshot of the cluster-wide records."""

import dataclasses
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import overload

from cachetools import LRUCache
from msgspec.structs import replace

from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.state.cluster_time import find_cluster_time, get_earliest_time
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    CLOCK_KEY,
    CONTROL_KEY,
    HEAD_KEY,
    SITES_KEY,
    Clock,
    Control,
    Head,
    Sites,
    decode_value,
    encode_value,
)
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.metadata import Entry, MetadataUnavailableError

_sites_by_digest: LRUCache[bytes, Mapping[str, SiteSettings]] = LRUCache(2)


class ModelChangedError(MetadataUnavailableError):
    """This process has the manifest of another model than the cluster's, and will be restarted."""


class RestoreInProgressError(MetadataUnavailableError):
    """The cluster serves nothing until the restore of a backup is complete."""

    MESSAGE = "a restore has not finished; if it was interrupted, repeat 'sparsefed restore'"


@dataclass(frozen=True)
class ClusterView:
    head: Head
    control: Control
    clock: Clock
    revisions: dict[str, int]
    """By key, for the comparisons of a transaction."""
    time: float
    """The cluster's time at the read; on a simulated clock, the start of the window."""
    has_exact_time: bool = True
    """If False, `time` is only a lower bound, until the leader has read this node's clocks."""
    sites: Mapping[str, SiteSettings] = field(default_factory=dict)
    """Those that have their own settings."""
    budget_share: float = 1.0
    """After `select_site`: the site's budget divided by the fleet's."""

    def select_site(self, site: str) -> "ClusterView":
        """Return the view for a device of `site`: its plan has the site's `daily_bytes`."""
        if site not in self.sites or (daily_bytes := self.sites[site].daily_bytes) is None:
            return self
        plan = self.control.plan
        control = replace(self.control, plan=replace(plan, daily_bytes=daily_bytes))
        return dataclasses.replace(
            self, control=control, budget_share=daily_bytes / plan.daily_bytes
        )

    @property
    def schedule(self) -> Schedule:
        return Schedule(self.control.plan, self.control.schedule_origin)

    @overload
    def convert_to_utc(self, cluster_time: float) -> float: ...
    @overload
    def convert_to_utc(self, cluster_time: None) -> None: ...
    def convert_to_utc(self, cluster_time: float | None) -> float | None:
        """Return a stored time in Unix seconds, for operators and devices."""
        return None if cluster_time is None else cluster_time + self.clock.utc_offset

    def get_comparisons(self, *keys: str) -> dict[str, int]:
        return {key: self.revisions[key] for key in keys}


async def read_view(context: CoordinatorContext) -> ClusterView:
    view, _ = await read_view_with(context, ())
    return view


async def read_view_with(
    context: CoordinatorContext, keys: Sequence[str]
) -> tuple[ClusterView, list[Entry | None]]:
    """Read the view and `keys` in one linearizable snapshot."""
    head, control, clock, *entries = await context.metadata.read(
        [HEAD_KEY, CONTROL_KEY, CLOCK_KEY, *keys]
    )
    if head is not None and control is None:
        raise RestoreInProgressError(RestoreInProgressError.MESSAGE)
    if head is None or control is None or clock is None:
        raise MetadataUnavailableError("the cluster is not initialized yet")
    head_record, control_record = (
        decode_value(Head, head.value),
        decode_value(Control, control.value),
    )
    if head_record.model_version != context.model_version:
        raise ModelChangedError("the node is loading the cluster's new model")
    digest = control_record.sites_digest
    if (sites := _sites_by_digest.get(digest) if digest else {}) is None:
        if SITES_KEY not in keys:
            view, entries = await read_view_with(context, [*keys, SITES_KEY])
            return view, entries[:-1]
        sites = _cache_sites(entries[keys.index(SITES_KEY)])
    clock_record = decode_value(Clock, clock.value)
    now = find_cluster_time(clock_record, context.node_name)
    view = ClusterView(
        head=head_record,
        control=control_record,
        clock=clock_record,
        revisions={entry.key: entry.revision for entry in (head, control, clock)},
        time=get_earliest_time(clock_record) if now is None else now,
        has_exact_time=now is not None,
        sites=sites,
    )
    return view, entries


def _cache_sites(entry: Entry | None) -> Mapping[str, SiteSettings]:
    if entry is None:
        raise MetadataUnavailableError("the settings of the sites are missing")
    sites = decode_value(Sites, entry.value).settings
    _sites_by_digest[compute_digest(entry.value)] = sites
    return sites


async def write_head(context: CoordinatorContext, view: ClusterView, head: Head) -> bool:
    """Replace the head of `view`. Return False if it or the control record has changed since."""
    comparisons, puts = view.get_comparisons(HEAD_KEY, CONTROL_KEY), {HEAD_KEY: encode_value(head)}
    return await context.metadata.transact(comparisons, puts) is not None


async def write_clock(context: CoordinatorContext, view: ClusterView, clock: Clock) -> bool:
    """Replace the clock of `view`. Return False if it has changed since."""
    puts = {CLOCK_KEY: encode_value(clock)}
    return await context.metadata.transact(view.get_comparisons(CLOCK_KEY), puts) is not None
