"""Validates a new model or an undo, and has the leader publish it after the staged updates."""

import asyncio
import io
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from sparsefed.budget.capacity import compute_manifest_capacity
from sparsefed.budget.memory import estimate_agent_bytes, find_minimum_tier, fits_tier
from sparsefed.budget.plan import Plan
from sparsefed.budget.recipe import PRESETS
from sparsefed.budget.settings import Settings, apply_changes
from sparsefed.coordinator.fleet.registry import ModelRegistry
from sparsefed.coordinator.leader.replacement import plan_new_model
from sparsefed.coordinator.models.head_transitions import cancel_rollback, request_replacement
from sparsefed.coordinator.models.live_blobs import INITIAL_WEIGHTS_KIND
from sparsefed.coordinator.models.records import Head, Replacement, StoredModel
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import REPLACED_MODEL_MESSAGE
from sparsefed.coordinator.state.model_contexts import load_context
from sparsefed.coordinator.state.model_shares import (
    check_budgets,
    check_model_settings,
    check_other_models,
    describe_misfit,
)
from sparsefed.coordinator.state.records import Control
from sparsefed.coordinator.state.view import ClusterView, compare_plan, read_view, write_head
from sparsefed.errors import InputError
from sparsefed.model.conventions import check_new_manifest
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest
from sparsefed.operations.changes.messages import ModelRequest, UndoRequest
from sparsefed.protocol.manifest_transfer import (
    MAXIMUM_COMPRESSED_BYTES,
    compress_manifest,
    decompress_manifest,
)
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.protocol.models import DEFAULT_MODEL_NAME
from sparsefed.protocol.tiers import TIERS

_FORMAT_KEY = "forecaster_format"
_MAXIMUM_MANIFEST_BUDGET_SHARE = 0.25
# The forecaster's manifest is below this, which a direct connection gets from 9,000 bytes a day.
_SMALL_MANIFEST_BYTES = 1_200


async def request_new_model(
    context: CoordinatorContext, request: ModelRequest, first_weights_path: Path | None
) -> bool:
    """Seal the head for the replacement. Return False if the cluster already has the model.

    A pending replacement by another model is cancelled, also one that no leader can publish.
    `first_weights_path` is the initial_weights.npy of this node's configuration directory.
    """
    manifest, weights, digest = await decode_model(request.manifest, request.initial_weights)
    head = await context.model.read_head() or Head()
    is_current = (await context.model.read_epoch()).model_digest == digest
    if is_current and not (
        head.replacement and head.model_version == request.observed_model_version
    ):
        return False
    view = await read_view(context)
    if view.head.model_version != request.observed_model_version:
        raise InputError(REPLACED_MODEL_MESSAGE)
    if is_current:
        return not await _cancel_other_replacement(context, view, digest)
    changes = _keep_budget(view) | request.setting_changes
    changes = reset_recipe(view.control.settings, context.manifest, manifest) | changes
    check_model_settings(view.control, apply_changes(view.control.settings, changes))
    control = plan_new_model(manifest, view, changes, None)
    changes |= await _check_beside_other_models(context, view, manifest, control)
    check_manifest_size(view, manifest, plan_new_model(manifest, view, changes, None).plan)
    if not await _cancel_other_replacement(context, view, digest):
        return True
    view = await read_view(context)
    if not await _can_seal(context, view, request.allow_below_quorum):
        return True
    weights_blob = first_blob = None
    number = view.head.model_version
    if weights is not None:
        np.save(content := io.BytesIO(), weights)
        weights_blob = await context.write_blob(INITIAL_WEIGHTS_KIND, number, content.getbuffer())
    if first_weights_path and not (view.head.model_version or context.model_id):
        data = await asyncio.to_thread(first_weights_path.read_bytes)
        first_blob = await context.write_blob(INITIAL_WEIGHTS_KIND, number, data)
    model = StoredModel(0, digest, compress_manifest(manifest), weights_blob)
    replacement = Replacement(model, changes, first_model_weights=first_blob)
    await _seal_head(context, replacement, request.allow_below_quorum)
    return True


async def request_undo(context: CoordinatorContext, request: UndoRequest) -> bool:
    """Seal the head for the previous model. Return False if an earlier attempt has published it."""
    view, current = await read_view(context), await context.model.read_stored_model()
    if current is None or current.previous is None:
        raise InputError(REPLACED_MODEL_MESSAGE)
    if current.version != request.observed_model_version:
        records = await context.model.read_versions(current.version, current.version)
        target_version = records[0].rollback_target if records else None
        # An ordinary replacement has the target 0 too.
        if target_version == request.previous_model_version and (target_version or current.is_undo):
            return False
        raise InputError(REPLACED_MODEL_MESSAGE)
    previous, changes = current.previous, request.setting_changes
    manifest = decompress_manifest(previous.manifest)
    check_model_settings(view.control, apply_changes(view.control.settings, changes))
    control = plan_new_model(manifest, view, changes, previous)
    # A budget that was automatic for the previous model too returns to its earlier value.
    if control.settings.daily_bytes is None and previous.settings.daily_bytes is not None:
        changes = _keep_budget(view) | changes
        control = plan_new_model(manifest, view, changes, previous)
    changes = changes | await _check_beside_other_models(context, view, manifest, control)
    # A device that has been enrolled since must download the manifest.
    if sum(view.control.device_counts.values()) > previous.device_count:
        check_manifest_size(view, manifest, control.plan)
    if await _can_seal(context, view, request.allow_below_quorum):
        await context.blobs.read(previous.checkpoint)  # Without it, the head would stay sealed.
        model = StoredModel(
            0, previous.digest, previous.manifest, previous.initial_weights, is_undo=True
        )
        replacement = Replacement(model, changes, is_undo=True)
        await _seal_head(context, replacement, request.allow_below_quorum)
    return True


async def decode_model(
    manifest_json: str, weights_data: bytes | None
) -> tuple[Manifest, NDArray[np.float32] | None, bytes]:
    """Return the manifest exactly as nodes and devices will get it, version 0 and the digest."""
    manifest = decompress_manifest(compress_manifest(Manifest.from_json(manifest_json)))
    check_new_manifest(manifest, has_initial_weights=weights_data is not None)
    weights = _decode_weights(weights_data, manifest)
    return manifest, weights, await asyncio.to_thread(compute_model_digest, manifest, weights)


async def choose_minimum_tier(
    context: CoordinatorContext, registry: ModelRegistry, manifest: Manifest
) -> int:
    """Return the tier from which on an added `manifest` fits beside the models of `registry`."""
    others = [((await load_context(context, DEFAULT_MODEL_ID)).manifest, 0)]
    for model in registry.added:
        if model.model_id != context.model_id:
            other = await load_context(context, model.model_id)
            others.append((other.manifest, model.settings.minimum_tier or 0))
    if (tier := find_minimum_tier(manifest, others)) is None:
        raise InputError(
            f"{manifest.parameter_count:,} parameters do not fit any tier's memory beside the "
            "other models; choose fewer, or pass --minimum-tier to 'add-model'"
        )
    return tier


async def _check_beside_other_models(
    context: CoordinatorContext, view: ClusterView, manifest: Manifest, control: Control
) -> dict[str, int]:
    """Raise InputError, or return the change that keeps an added model from tiers without room.

    `manifest` starts with `control`, in which an undo may have reverted the budget and the tier.
    """
    if not control.models.added:
        return {}
    registry = control.models.replace_settings(context.model_id, control.settings)
    await check_other_models(context, registry, control.plan.daily_bytes)
    try:
        check_budgets(manifest, control, view.sites)
    except InputError as error:
        model, plan = registry.find_by_id(context.model_id), control.plan
        name = model.name if model else DEFAULT_MODEL_NAME
        message = describe_misfit(name, plan.budget_share, plan.daily_bytes, error)
        raise InputError(message) from error
    is_larger = any(
        estimate_agent_bytes(tier, [manifest]) > estimate_agent_bytes(tier, [context.manifest])
        for tier in TIERS
    )
    if not context.model_id:
        if is_larger:
            await _check_default_fits(context, registry, manifest)
        return {}
    tier, current_tier = (item.settings.minimum_tier or 0 for item in (control, view.control))
    if not is_larger and tier >= current_tier:
        return {}
    return {"minimum_tier": max(await choose_minimum_tier(context, registry, manifest), tier)}


async def _check_default_fits(
    context: CoordinatorContext, registry: ModelRegistry, manifest: Manifest
) -> None:
    added = [(m, (await load_context(context, m.model_id)).manifest) for m in registry.added]
    for tier in TIERS:
        held = {m.name: item for m, item in added if tier >= (m.settings.minimum_tier or 0)}
        if held and not fits_tier(tier, [manifest, *held.values()]):
            raise InputError(
                f"the new model does not fit the {tier} MB tier beside {', '.join(held)}; remove "
                "that first, and add it again afterwards"
            )


async def _cancel_other_replacement(
    context: CoordinatorContext, view: ClusterView, digest: bytes
) -> bool:
    """Return whether no replacement by another model than `digest` is left."""
    pending = view.head.replacement
    is_other = pending is not None and pending.model.digest != digest
    return not is_other or await write_head(context, view, cancel_rollback(view.head))


async def _can_seal(
    context: CoordinatorContext, view: ClusterView, allow_below_quorum: bool
) -> bool:
    staged_count = count_updates(await context.model.read_segments(view.head.version))
    lacks_quorum = 0 < staged_count < view.control.plan.quorum and not allow_below_quorum
    return not view.head.sealed and not lacks_quorum


async def _seal_head(
    context: CoordinatorContext, replacement: Replacement, allow_below_quorum: bool
) -> None:
    """Try it once. The client repeats its request until the model is published."""
    if (view := await read_view(context)).head.sealed:
        return
    transaction = compare_plan(context, view)
    for blob in (replacement.model.initial_weights, replacement.first_model_weights):
        if blob and not replacement.is_undo:  # The blobs of an undo are already committed.
            transaction.compare_replicas(blob)
    head = request_replacement(view.head, replacement, allow_below_quorum)
    context.model.set_head(transaction, head, view.revisions.head)
    await transaction.commit(context.metadata)


def _keep_budget(view: ClusterView) -> dict[str, object]:
    """Return the change that fixes an automatic budget, which would follow the model's size."""
    is_automatic = view.control.settings.daily_bytes is None
    return {"daily_bytes": view.control.plan.daily_bytes} if is_automatic else {}


def reset_recipe(settings: Settings, current: Manifest, manifest: Manifest) -> dict[str, object]:
    """Return the change that drops values which were tuned for another kind of model."""
    if manifest.attributes.get(_FORMAT_KEY) == current.attributes.get(_FORMAT_KEY):
        return {}
    has_own_downlink = settings.get_recipe().downlink != PRESETS[settings.preset].downlink
    return {} if has_own_downlink else {"recipe": None}  # The downlink cannot change.


def _decode_weights(data: bytes | None, manifest: Manifest) -> NDArray[np.float32] | None:
    if data is None:
        return None
    weights = np.frombuffer(data, "<f4", len(data) // 4)
    if len(data) != 4 * manifest.parameter_count or not np.isfinite(weights).all():
        raise InputError(f"initial_weights must be {manifest.parameter_count:,} finite numbers")
    return weights


def check_manifest_size(view: ClusterView, manifest: Manifest, plan: Plan) -> None:
    site_budgets = [site.daily_bytes for site in view.sites.values() if site.daily_bytes]
    daily_bytes = min([plan.daily_bytes, *site_budgets])
    lowest_budget = int(plan.budget_share * daily_bytes)
    limit = min(
        int(_MAXIMUM_MANIFEST_BUDGET_SHARE * lowest_budget),
        max(int(compute_manifest_capacity(daily_bytes, plan.budget_share)), _SMALL_MANIFEST_BYTES),
        MAXIMUM_COMPRESSED_BYTES,
    )
    if (size := len(compress_manifest(manifest))) > limit:
        raise InputError(
            f"the compressed manifest has {size:,} bytes, but with a budget of {lowest_budget:,} "
            f"a device can receive at most {limit:,}"
        )
