"""Validates a new model, and has the leader publish it after the staged updates."""

import asyncio
import io

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from sparsefed.budget.plan import Plan
from sparsefed.budget.recipe import PRESETS
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.leader.replacement import plan_new_model
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.epochs import read_epoch
from sparsefed.coordinator.state.head_transitions import request_rollback
from sparsefed.coordinator.state.records import (
    CONTROL_KEY,
    HEAD_KEY,
    Replacement,
    Rollback,
    StoredModel,
    encode_value,
)
from sparsefed.coordinator.state.segments import count_updates, read_segments
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.errors import InputError
from sparsefed.model.conventions import check_new_manifest
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest
from sparsefed.operations.changes.messages import ModelRequest
from sparsefed.operations.changes.sites import check_site_budget
from sparsefed.protocol.manifest_transfer import (
    MAXIMUM_COMPRESSED_BYTES,
    compress_manifest,
    decompress_manifest,
)

_FORMAT_KEY = "forecaster_format"
_WEIGHTS_BLOB_KIND = "initial_weights"
_MAXIMUM_MANIFEST_BUDGET_SHARE = 0.25


async def request_replacement(context: CoordinatorContext, request: ModelRequest) -> bool:
    """Seal the head for the replacement. Return False if the cluster already has the model.

    Nothing happens while the head is sealed, or has staged updates below a required quorum.
    """
    compressed_manifest = compress_manifest(Manifest.from_json(request.manifest))
    manifest = decompress_manifest(compressed_manifest)  # Exactly what nodes and devices will get.
    check_new_manifest(manifest, has_initial_weights=request.initial_weights is not None)
    weights = _decode_weights(request.initial_weights, manifest)
    digest = await asyncio.to_thread(compute_model_digest, manifest, weights)
    if (await read_epoch(context.metadata)).model_digest == digest:
        return False
    view = await read_view(context)
    if view.head.model_version != request.observed_model_version:
        raise InputError("another command has replaced the model meanwhile")
    changes = request.setting_changes
    if manifest.attributes.get(_FORMAT_KEY) != context.manifest.attributes.get(_FORMAT_KEY):
        changes = _reset_recipe(view.control.settings) | changes
    replacement = Replacement(StoredModel(0, digest, compressed_manifest), changes)
    _check_budgets(view, manifest, plan_new_model(manifest, view, changes).plan)
    staged_count = count_updates(await read_segments(context.metadata, view.head.version))
    lacks_quorum = 0 < staged_count < view.control.plan.quorum and not request.allow_below_quorum
    if view.head.sealed or lacks_quorum:
        return True
    comparisons = {}
    if weights is not None:
        content = io.BytesIO()
        np.save(content, weights)
        blob = await context.blobs.write(_WEIGHTS_BLOB_KIND, 0, content.getbuffer())
        replacement = replace(replacement, model=replace(replacement.model, initial_weights=blob))
        comparisons, view = blob.get_comparisons(), await read_view(context)
    if not view.head.sealed:
        head = request_rollback(view.head, Rollback(0, request.allow_below_quorum, replacement))
        comparisons |= view.get_comparisons(HEAD_KEY, CONTROL_KEY)
        await context.metadata.transact(comparisons, {HEAD_KEY: encode_value(head)})
    return True


def _reset_recipe(settings: Settings) -> dict[str, object]:
    """Return the change that drops values which were tuned for another kind of model."""
    has_own_downlink = settings.get_recipe().downlink != PRESETS[settings.preset].downlink
    return {} if has_own_downlink else {"recipe": None}  # The downlink cannot change.


def _decode_weights(data: bytes | None, manifest: Manifest) -> NDArray[np.float32] | None:
    if data is None:
        return None
    weights = np.frombuffer(data, "<f4", len(data) // 4)
    if len(data) != 4 * manifest.parameter_count or not np.isfinite(weights).all():
        raise InputError(f"initial_weights must be {manifest.parameter_count:,} finite numbers")
    return weights


def _check_budgets(view: ClusterView, manifest: Manifest, plan: Plan) -> None:
    site_budgets = {name: site.daily_bytes for name, site in view.sites.items() if site.daily_bytes}
    for name, daily_bytes in site_budgets.items():
        check_site_budget(name, daily_bytes, plan)
    lowest_budget = min([plan.daily_bytes, *site_budgets.values()])
    limit = min(int(_MAXIMUM_MANIFEST_BUDGET_SHARE * lowest_budget), MAXIMUM_COMPRESSED_BYTES)
    if (size := len(compress_manifest(manifest))) > limit:
        raise InputError(
            f"the compressed manifest has {size:,} bytes, but with a budget of {lowest_budget:,} "
            f"a device can receive at most {limit:,}"
        )
