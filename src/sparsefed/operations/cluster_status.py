"""The state of the cluster and of the open round. Reading it scans no device records."""

import asyncio

import msgspec

from sparsefed.budget.plan import Plan
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.rollouts.site_names import add_site_names
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.model_shares import is_share_sufficient
from sparsefed.coordinator.state.view import read_view_with
from sparsefed.operations.backup.freshness import read_backup_state
from sparsefed.operations.node import NodeInterface, NodeStatus
from sparsefed.operations.quality import count_zero_versions, get_last_good_version
from sparsefed.operations.rollouts.messages import RolloutStatus, describe_rollouts
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

_RECENT_VERSION_COUNT = 8


class ClusterStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Times are Unix seconds on the cluster's clock."""

    time: float
    day: int
    is_simulated: bool
    version: int
    """The newest published version."""
    version_time: float | None
    oldest_version: int
    """The start of the retention window."""
    is_sealed: bool
    """Whether the next version is being merged."""
    deadline: float | None
    staged_update_count: int
    aborted_count: int
    device_count: int
    participant_count: int | None = None
    """Set while the plan counts on far fewer devices than are enrolled."""
    parameter_count: int
    leader: str | None
    nodes: list[NodeStatus]
    settings: Settings
    plan: Plan
    is_worse_than_regression: bool = False
    last_good_version: int | None = None
    """A retained version. None until enough devices have compared one with their regression."""
    checkpoint_version: int | None = None
    """A new leader replays the versions after this one."""
    model_version: int = 0
    """The first version of the current model."""
    previous_model_version: int | None = None
    """The version whose model and weights `replace-model --undo` would publish."""
    sites: dict[str, SiteSettings] = {}
    """Those that have their own settings."""
    required_count: int = 0
    """The devices that must take part for training to continue, while fewer do. Otherwise 0."""
    rollback_version: int | None = None
    """A rollback that is newer than the reports behind `is_worse_than_regression`."""
    changes_since_backup: tuple[str, ...] = ()
    """The rotations and membership changes that need a new backup."""
    backup_time: float | None = None
    """The time of the last complete backup's snapshot, if one is known."""
    backup_due_time: float | None = None
    zero_version_count: int = 0
    """The number of recent versions, if every update in them had only zeros. Otherwise 0."""
    rollouts: RolloutStatus = RolloutStatus()
    model_names: tuple[str, ...] = (DEFAULT_MODEL_NAME,)
    """Of all the cluster's models. Every other field of a model is of the requested one."""
    is_share_too_small: bool = False
    """Whether the model's share of a budget, as an earlier release has accepted it, starves it."""

    @property
    def is_merge_late(self) -> bool:
        return self.is_sealed and self.deadline is not None and self.time > self.deadline

    @property
    def is_backup_overdue(self) -> bool:
        is_due = self.backup_due_time is not None and self.time >= self.backup_due_time
        return is_due and self.device_count > 0

    @property
    def is_backup_needed(self) -> bool:
        return self.is_backup_overdue or bool(self.changes_since_backup)

    @property
    def phase(self) -> str:
        if self.is_sealed:
            return "merging"
        return "paused" if self.settings.paused else "collecting"


async def read_cluster_status(context: CoordinatorContext, node: NodeInterface) -> ClusterStatus:
    fleet, model = context.fleet, context.model
    view, results = await read_view_with(
        context, [fleet.lease, model.health, model.stored_model, model.checkpoint]
    )
    lease, health = results.get_result(fleet.lease), results.get_result(model.health)
    stored_model = results.get_result(model.stored_model)
    previous_model = stored_model.previous if stored_model else None
    checkpoint = results.get_result(model.checkpoint)
    head = view.head
    is_worse = health is not None and health.is_worse
    recent_version = max(head.version - _RECENT_VERSION_COUNT + 1, head.model_version, 1)
    first_version = (
        min(health.version + 1, recent_version) if health and is_worse else recent_version
    )
    nodes, segments, versions, backup = await asyncio.gather(
        node.list_nodes(),
        context.model.read_segments(head.version),
        context.model.read_versions(first_version, head.version),
        read_backup_state(context.metadata, node),
    )
    rollback_versions = [
        record.version
        for record in versions
        if record.rollback_target is not None and health and record.version > health.version
    ]
    return ClusterStatus(
        time=view.convert_to_utc(view.time),
        day=view.clock.day,
        is_simulated=view.clock.window is not None,
        version=head.version,
        version_time=view.convert_to_utc(versions[-1].time) if versions else None,
        oldest_version=head.oldest_version,
        is_sealed=head.sealed,
        deadline=view.convert_to_utc(head.deadline),
        staged_update_count=sum(len(segment.updates) for segment in segments.values()),
        aborted_count=head.aborted_count,
        device_count=sum(view.control.device_counts.values()),
        participant_count=sum((view.control.participant_counts or {}).values()) or None,
        parameter_count=context.manifest.parameter_count,
        leader=lease.node_name if lease else None,
        nodes=nodes,
        settings=view.control.settings,
        plan=view.control.plan,
        checkpoint_version=checkpoint.version if checkpoint else 0,
        model_version=head.model_version,
        previous_model_version=previous_model.version if previous_model else None,
        required_count=view.control.participation_peak.required_count,
        sites=dict(view.sites),
        model_names=(DEFAULT_MODEL_NAME, *(item.name for item in view.control.models.added)),
        is_share_too_small=not is_share_sufficient(
            context.manifest, view.control, view.sites.values()
        ),
        is_worse_than_regression=is_worse,
        rollback_version=rollback_versions[-1] if is_worse and rollback_versions else None,
        changes_since_backup=backup.changes,
        backup_time=view.convert_to_utc(backup.time),
        backup_due_time=view.convert_to_utc(backup.due_time),
        zero_version_count=count_zero_versions(
            context.manifest, [record for record in versions if record.version >= recent_version]
        ),
        rollouts=describe_rollouts(await add_site_names(context, view)),
        last_good_version=get_last_good_version(health, head) if health else None,
    )
