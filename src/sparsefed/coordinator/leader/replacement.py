"""Publishes another model as the next version, in a new epoch, and keeps the replaced one."""

import asyncio
import dataclasses
from typing import Any

import structlog
from msgspec.structs import asdict, replace

from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import check_cohort_size
from sparsefed.budget.progress import Progress
from sparsefed.budget.settings import Settings, apply_changes
from sparsefed.coordinator.devices.restrictions import select_fleet_values
from sparsefed.coordinator.leader.checkpoint_format import check_checkpoint_size
from sparsefed.coordinator.leader.master import MasterModel
from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.models import head_transitions
from sparsefed.coordinator.models.epochs import create_epoch
from sparsefed.coordinator.models.live_blobs import (
    CHECKPOINT_KIND,
    MOVES_KIND,
    PREVIOUS_CHECKPOINT_KIND,
)
from sparsefed.coordinator.models.records import (
    PreviousModel,
    Replacement,
    StoredModel,
    VersionRecord,
)
from sparsefed.coordinator.models.versions import write_payloads
from sparsefed.coordinator.rollouts.transitions import reset_for_new_model
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import apply_settings, set_plan
from sparsefed.coordinator.state.control_parts import split_control
from sparsefed.coordinator.state.restriction_log import record_settings
from sparsefed.coordinator.state.site_budgets import check_sites
from sparsefed.coordinator.state.view import ClusterView, write_head
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.manifest_transfer import compress_manifest, decompress_manifest

_logger = structlog.get_logger()


def compute_new_settings(
    settings: Settings, changes: dict[str, Any], resumed: PreviousModel | None
) -> Settings:
    """Return the settings after a replacement with `changes`. `resumed` is set for an undo."""
    return apply_changes(_revert_settings(settings, resumed) if resumed else settings, changes)


def plan_new_model(
    manifest: Manifest,
    view: ClusterView,
    changes: dict[str, Any],
    resumed: PreviousModel | None,
) -> records.Control:
    """Return the control record with which `manifest` starts, or raise InputError."""
    settings = compute_new_settings(view.control.settings, changes, resumed)
    control = replace(view.control, progress=Progress(Pace.FAST))
    if resumed:
        control = replace(control, participation_peak=resumed.participation_peak)
    view = dataclasses.replace(view, control=control)
    control = apply_settings(manifest, view, settings)
    if not resumed:
        check_checkpoint_size(manifest)
    check_cohort_size(control.plan, control.settings)
    check_sites(view.sites, manifest, control)
    return control


async def publish_replacement(
    context: CoordinatorContext,
    view: ClusterView,
    replacement: Replacement,
    replaced_master: MasterModel,
) -> None:
    """Try it in one transaction. The sealed head of `view` must have no staged update."""
    manifest, version = decompress_manifest(replacement.model.manifest), view.head.version + 1
    epoch = await context.model.read_epoch()
    replaced = await context.model.read_stored_model() or StoredModel(
        0, epoch.model_digest, compress_manifest(context.manifest), replacement.first_model_weights
    )
    if replaced.version != view.head.model_version:  # Another leader has published it.
        return
    resumed = replaced.previous if replacement.is_undo else None
    try:
        control = plan_new_model(manifest, view, replacement.setting_changes, resumed)
    except InputError as error:  # The settings or the fleet have changed since the request.
        _logger.warning("model_replacement_cancelled", error=str(error))
        await write_head(context, view, head_transitions.cancel_rollback(view.head))
        return
    previous, comparisons = await _retain_model(
        context, view, replaced, replaced_master, control.settings, resumed is not None
    )
    master, merge = await asyncio.to_thread(MasterModel, manifest), Merge(manifest)
    payloads = [b""] * manifest.shell_count
    if resumed:
        data = await context.blobs.read(resumed.checkpoint)
        await asyncio.to_thread(master.restore_checkpoint, version, data)
        del data
        payloads = await asyncio.to_thread(master.encode_snapshot)
    state = await asyncio.to_thread(master.encode_checkpoint)
    checkpoint = await context.write_blob(CHECKPOINT_KIND, version, state)
    moves = await write_payloads(context, MOVES_KIND, version, payloads)
    head = head_transitions.publish_replacement(view.head, resumed.age if resumed else 0)
    digest = replacement.model.digest
    record = VersionRecord(
        version=version,
        time=view.time,
        update_counts=merge.count_shell_updates(),
        sum_digests=await asyncio.to_thread(merge.compute_digests),
        checksums=await asyncio.to_thread(master.compute_checksums),
        moves=moves,
        recipe=control.plan.recipe,
        quorum=0,
        rollback_target=resumed.version if resumed else 0,
    )
    transaction, parts = set_plan(context, view, control), split_control(control)
    transaction.comparisons |= comparisons
    context.fleet.set_settings(transaction, parts.settings)
    values = select_fleet_values(view.control, control, replacement.setting_changes)
    await record_settings(context.metadata, transaction, {None: values})
    context.model.set_observations(transaction, parts.observations)
    if head.rollouts_digest:
        rollouts = reset_for_new_model(view.rollouts, view.time)
        head = context.model.set_rollouts(transaction, head, rollouts)
    context.model.set_head(transaction, head, view.revisions.head)
    context.model.add_version(transaction, record, None, version)
    context.model.start_model(
        transaction,
        replace(replacement.model, version=version, previous=previous),
        create_epoch(digest, version, epoch.list_model_digests()),
        checkpoint,
    )
    if await transaction.commit(context.metadata):
        _logger.info("model_replaced", version=version, model_digest=digest.hex())


async def _retain_model(
    context: CoordinatorContext,
    view: ClusterView,
    model: StoredModel,
    master: MasterModel,
    successor_settings: Settings,
    is_undo: bool,
) -> tuple[PreviousModel, dict[str, int]]:
    """Return the target of the next undo, and the comparisons that make its new blob durable."""
    head, settings, previous = view.head, view.control.settings, model.previous
    if previous and previous.age and not head.model_age and not is_undo:
        # Correcting a model that no device could train must not discard the trained one.
        settings = _revert_settings(settings, previous)
        return replace(previous, settings=settings, successor_settings=successor_settings), {}
    state = await asyncio.to_thread(master.encode_checkpoint)
    checkpoint = await context.write_blob(PREVIOUS_CHECKPOINT_KIND, head.version, state)
    previous = PreviousModel(
        version=head.version,
        age=head.model_age,
        digest=model.digest,
        manifest=model.manifest,
        initial_weights=model.initial_weights,
        checkpoint=checkpoint,
        settings=settings,
        successor_settings=successor_settings,
        participation_peak=view.control.participation_peak,
        device_count=sum(view.control.device_counts.values()),
    )
    return previous, checkpoint.get_comparisons()


def _revert_settings(settings: Settings, previous: PreviousModel) -> Settings:
    """Return the settings of `previous`, with what an operator has changed after its end."""
    first_values = asdict(previous.successor_settings)
    changes = {name: v for name, v in asdict(settings).items() if v != first_values[name]}
    return replace(previous.settings, **changes)
