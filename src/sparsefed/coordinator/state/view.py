"""A consistent snapshot of the cluster-wide records."""

import dataclasses
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import NamedTuple, overload

from cachetools import LRUCache
from msgspec.structs import replace

from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.log_pages import LAST_BATCH_QUERY
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.fleet.records import Clock, Sites
from sparsefed.coordinator.migration.formats import is_migration_pending
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.rollouts.records import NO_ROLLOUTS, Rollouts
from sparsefed.coordinator.state.cluster_time import find_cluster_time, get_earliest_time
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control_parts import ControlParts, join_added_control, join_control
from sparsefed.coordinator.state.records import Control, decode_value
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.coordinator.state.transactions import (
    QueryResults,
    RecordQuery,
    Transaction,
    run_queries,
)
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.metadata import Entry, MetadataUnavailableError

_sites_by_digest: LRUCache[bytes, Mapping[str, SiteSettings]] = LRUCache(2)
_rollouts_by_digest: LRUCache[bytes, Rollouts] = LRUCache(32)


class ModelChangedError(MetadataUnavailableError):
    """This process has the manifest of another model than the cluster's, and will be restarted."""


class ModelRemovedError(ModelChangedError):
    """The cluster no longer has the added model of a context."""


class UnknownModelError(ModelChangedError):
    """No model with the ID exists or was removed. The cluster awaits a restore, or is from one."""


class RestoreInProgressError(MetadataUnavailableError):
    """The cluster serves nothing until the restore of a backup is complete."""

    MESSAGE = "a restore has not finished; if it was interrupted, repeat 'sparsefed restore'"


class Revisions(NamedTuple):
    """Of the records of a view, for the comparisons of a transaction."""

    head: int = 0
    clock: int = 0
    settings: int = 0
    counts: int = 0
    observations: int = 0
    plan: int = 0


@dataclass(frozen=True)
class ClusterView:
    head: Head
    control: Control
    clock: Clock
    revisions: Revisions
    time: float
    """The cluster's time at the read; on a simulated clock, the start of the window."""
    has_exact_time: bool = True
    """If False, `time` is only a lower bound, until the leader has read this node's clocks."""
    sites: Mapping[str, SiteSettings] = field(default_factory=dict)
    """Those that have their own settings."""
    budget_share: float = 1.0
    """After `select_site`: the site's budget divided by the fleet's."""
    rollouts: Rollouts = field(default_factory=Rollouts)

    def select_site(self, site: str) -> "ClusterView":
        """Return the view for a device of `site`: its plan has the site's `daily_bytes`."""
        if site not in self.sites or (daily_bytes := self.sites[site].daily_bytes) is None:
            return self
        plan = self.control.plan
        control = replace(self.control, plan=replace(plan, daily_bytes=daily_bytes))
        return dataclasses.replace(
            self, control=control, budget_share=daily_bytes / plan.daily_bytes
        )

    @cached_property
    def schedule(self) -> Schedule:
        return Schedule(self.control.plan, self.control.schedule_origin)

    @overload
    def convert_to_utc(self, cluster_time: float) -> float: ...
    @overload
    def convert_to_utc(self, cluster_time: None) -> None: ...
    def convert_to_utc(self, cluster_time: float | None) -> float | None:
        """Return a stored time in Unix seconds, for operators and devices."""
        return None if cluster_time is None else cluster_time + self.clock.utc_offset


async def read_view(context: CoordinatorContext) -> ClusterView:
    view, _ = await read_view_with(context, ())
    return view


async def read_view_with(
    context: CoordinatorContext, queries: Sequence[RecordQuery[object]], reads_log: bool = False
) -> tuple[ClusterView, QueryResults]:
    """Read the view and `queries` in one linearizable snapshot."""
    fleet, devices, model = context.fleet, context.devices, context.model
    view_queries: list[RecordQuery[object]] = [model.head, fleet.clock, fleet.settings]
    view_queries += [devices.counts, model.observations, model.plan]
    run = context.log.run_queries if reads_log else partial(run_queries, context.metadata)
    default_plan = context.default_context.model.plan if context.default_context else None
    results = await run([*view_queries, *queries, *filter(None, [default_plan])])
    head, settings = results.get_result(model.head), results.get_result(fleet.settings)
    if head is not None and settings is None:
        if await is_migration_pending(context.metadata):
            raise MetadataUnavailableError("the metadata has not been migrated yet")
        raise RestoreInProgressError(RestoreInProgressError.MESSAGE)
    added_model = settings.models.find_by_id(context.model_id) if settings else None
    if default_plan and settings and not added_model:
        raise ModelRemovedError(f"the cluster has no model with the ID {context.model_id}")
    clock, counts = results.get_result(fleet.clock), results.get_result(devices.counts)
    observations, plan = results.get_result(model.observations), results.get_result(model.plan)
    if not (head and clock and settings and counts and observations and plan):
        raise MetadataUnavailableError("the cluster is not initialized yet")
    check_model_version(context, head)
    digest = settings.sites_digest
    if (sites := _sites_by_digest.get(digest) if digest else {}) is None:
        if fleet.sites.key not in results.entries:
            return await read_view_with(context, [*queries, fleet.sites])
        sites = _cache_sites(results.entries[fleet.sites.key])
    digest = head.rollouts_digest
    if (rollouts := _rollouts_by_digest.get(digest) if digest else NO_ROLLOUTS) is None:
        if model.rollouts.key not in results.entries:
            return await read_view_with(context, [*queries, model.rollouts], reads_log)
        if (rollouts := results.get_result(model.rollouts)) is None:
            raise MetadataUnavailableError("the record of the rollouts is missing")
        _rollouts_by_digest[digest] = rollouts
    now = find_cluster_time(clock, context.node_name)
    parts = ControlParts(settings, counts, observations, plan)
    if added_model and default_plan and (budget := results.get_result(default_plan)):
        control = join_added_control(parts, added_model, budget.plan.daily_bytes)
    else:
        control = join_control(parts)
    view = ClusterView(
        head=head,
        control=control,
        clock=clock,
        revisions=Revisions(*map(results.get_revision, view_queries)),
        time=get_earliest_time(clock) if now is None else now,
        has_exact_time=now is not None,
        sites=sites,
        rollouts=rollouts,
    )
    return view, results


def check_model_version(context: CoordinatorContext, head: Head) -> None:
    if head.model_version != context.model_version:
        raise ModelChangedError("the node is loading the cluster's new model")


async def read_view_and_devices(
    context: CoordinatorContext, queries: Sequence[RecordQuery[object]], numbers: Sequence[int]
) -> tuple[ClusterView, QueryResults, list[StoredDevice | None]]:
    """Like `read_view_with`, with the devices `numbers`. No record is newer than the view."""
    view, results = await read_view_with(context, [*queries, LAST_BATCH_QUERY], reads_log=True)
    devices = await context.devices.read_optional(numbers, results.get_result(LAST_BATCH_QUERY))
    last_revision = results.get_revision(LAST_BATCH_QUERY)
    if any(device and device.revision > last_revision for device in devices):
        # Usually a concurrent write. Only a read of the log excludes a table of another history.
        devices = await context.devices.read_optional(numbers)
        view, results = await read_view_with(context, queries)
    return view, results, devices


def _cache_sites(entry: Entry | None) -> Mapping[str, SiteSettings]:
    if entry is None:
        raise MetadataUnavailableError("the settings of the sites are missing")
    sites = decode_value(Sites, entry.value).settings
    _sites_by_digest[compute_digest(entry.value)] = sites
    return sites


def compare_plan(context: CoordinatorContext, view: ClusterView) -> Transaction:
    """Return a transaction that commits only under the settings and the plan of `view`."""
    transaction = Transaction()
    transaction.compare_revision(context.fleet.settings, view.revisions.settings)
    transaction.compare_revision(context.model.plan, view.revisions.plan)
    return transaction


async def write_head(context: CoordinatorContext, view: ClusterView, head: Head) -> bool:
    """Replace the head of `view`. Return False if it, the settings or the plan have changed."""
    context.model.set_head(transaction := compare_plan(context, view), head, view.revisions.head)
    return await transaction.commit(context.metadata)


async def write_clock(
    context: CoordinatorContext,
    view: ClusterView,
    clock: Clock,
    transaction: Transaction | None = None,
) -> bool:
    """Replace the clock of `view`, within `transaction`. Return False after a conflict."""
    transaction = transaction or Transaction()
    transaction.compare_revision(context.fleet.clock, view.revisions.clock)
    context.fleet.set_clock(transaction, clock)
    return await transaction.commit(context.metadata)
