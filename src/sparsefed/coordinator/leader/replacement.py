"""Publishes the initial weights of another model as the next version, in a new epoch."""

import asyncio
import dataclasses
from typing import Any

import structlog
from msgspec.structs import replace

from sparsefed.budget.pace import Pace
from sparsefed.budget.progress import Progress
from sparsefed.budget.settings import apply_changes
from sparsefed.coordinator.leader.master import MasterModel
from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.leader.retention import CHECKPOINT_KIND, MOVES_KIND
from sparsefed.coordinator.state import head_transitions, records
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import apply_settings
from sparsefed.coordinator.state.epochs import create_epoch, read_epoch
from sparsefed.coordinator.state.versions import write_payloads
from sparsefed.coordinator.state.view import ClusterView, write_head
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.manifest_transfer import decompress_manifest

_logger = structlog.get_logger()


def plan_new_model(
    manifest: Manifest, view: ClusterView, changes: dict[str, Any]
) -> records.Control:
    """Return the control record with which `manifest` starts, or raise InputError."""
    view = dataclasses.replace(view, control=replace(view.control, progress=Progress(Pace.FAST)))
    return apply_settings(manifest, view, apply_changes(view.control.settings, changes))


async def publish_replacement(
    context: CoordinatorContext, view: ClusterView, replacement: records.Replacement
) -> None:
    """Try it in one transaction. The sealed head of `view` must have no staged update."""
    manifest, version = decompress_manifest(replacement.model.manifest), view.head.version + 1
    try:
        control = plan_new_model(manifest, view, replacement.setting_changes)
    except InputError as error:  # The settings or the fleet have changed since the request.
        _logger.warning("model_replacement_cancelled", error=str(error))
        await write_head(context, view, head_transitions.cancel_rollback(view.head))
        return
    master, merge = await asyncio.to_thread(MasterModel, manifest), Merge(manifest)
    state = await asyncio.to_thread(master.encode_checkpoint)
    checkpoint = await context.blobs.write(CHECKPOINT_KIND, version, state)
    moves = await write_payloads(context.blobs, MOVES_KIND, version, [b""] * manifest.shell_count)
    earlier_digests = (await read_epoch(context.metadata)).list_model_digests()
    values = {
        records.HEAD_KEY: head_transitions.publish_replacement(view.head),
        records.CONTROL_KEY: control,
        records.EPOCH_KEY: create_epoch(replacement.model.digest, version, earlier_digests),
        records.MODEL_KEY: replace(replacement.model, version=version),
        records.CHECKPOINT_KEY: records.Checkpoint(version, checkpoint),
        records.MODEL_HEALTH_KEY: records.ModelHealth(version, is_worse=False, last_good_version=0),
        records.get_version_key(version): records.VersionRecord(
            version=version,
            time=view.time,
            update_counts=merge.count_shell_updates(),
            sum_digests=await asyncio.to_thread(merge.compute_digests),
            checksums=await asyncio.to_thread(master.compute_checksums),
            moves=moves,
            recipe=control.plan.recipe,
            quorum=0,
            rollback_target=0,
        ),
    }
    comparisons = view.get_comparisons(records.HEAD_KEY, records.CONTROL_KEY)
    if await context.metadata.transact(
        comparisons | checkpoint.get_comparisons() | moves.blob.get_comparisons(),
        {key: records.encode_value(value) for key, value in values.items()},
        [(records.SNAPSHOT_PREFIX, records.get_snapshot_key(version))],
    ):
        _logger.info("model_replaced", version=version, model_digest=replacement.model.digest.hex())
