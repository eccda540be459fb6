"""Adds and removes a model, each in one transaction, and lists the models."""

import asyncio
import dataclasses
import io
import re
from typing import Any

import numpy as np
from msgspec.structs import replace

from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import check_cohort_size, create_plan
from sparsefed.budget.progress import Progress
from sparsefed.budget.settings import apply_changes, get_mode
from sparsefed.coordinator.fleet.registry import MODEL_SETTING_NAMES, AddedModel
from sparsefed.coordinator.leader.checkpoint_format import check_checkpoint_size
from sparsefed.coordinator.models.epochs import create_epoch
from sparsefed.coordinator.models.live_blobs import INITIAL_WEIGHTS_KIND
from sparsefed.coordinator.models.records import StoredModel
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import compare_control
from sparsefed.coordinator.state.control_parts import split_control
from sparsefed.coordinator.state.model_contexts import load_context, read_registry
from sparsefed.coordinator.state.model_shares import (
    CONTROL_SHARE_MESSAGE,
    MINIMUM_SHARE,
    check_budgets,
    check_other_models,
    check_shares,
    describe_misfit,
)
from sparsefed.coordinator.state.records import Control
from sparsefed.coordinator.state.view import ClusterView, compare_plan, read_view
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.changes.model import (
    check_manifest_size,
    choose_minimum_tier,
    decode_model,
    reset_recipe,
)
from sparsefed.operations.models.messages import AdditionRequest, ModelStatus
from sparsefed.protocol.manifest_transfer import compress_manifest
from sparsefed.protocol.models import DEFAULT_MODEL_NAME, MODEL_NAME_PATTERN
from sparsefed.protocol.tiers import TIERS

MAXIMUM_ADDED_COUNT = 7


async def add_model(context: CoordinatorContext, name: str, request: AdditionRequest) -> bool:
    """Return False if the cluster already has this model under `name`, with the same settings."""
    if not re.fullmatch(MODEL_NAME_PATTERN, name) or name == DEFAULT_MODEL_NAME:
        raise InputError(
            f"the name {name[:100]!r} must match {MODEL_NAME_PATTERN}, and not be "
            f"{DEFAULT_MODEL_NAME!r}"
        )
    manifest, weights, digest = await decode_model(request.manifest, request.initial_weights)
    check_checkpoint_size(manifest)
    while True:
        view = await read_view(context)
        if existing := view.control.models.find_by_name(name):
            await _check_is_same(context, existing, digest, request.setting_changes)
            return False
        control = await _plan_model(context, view, name, manifest, request.setting_changes)
        added = context.select_model(control.model_id, manifest, 0)
        await check_other_models(added, control.models, control.plan.daily_bytes)
        transaction, parts, blob = compare_control(context, view), split_control(control), None
        if weights is not None:
            np.save(content := io.BytesIO(), weights)
            blob = await added.write_blob(INITIAL_WEIGHTS_KIND, 0, content.getbuffer())
            transaction.compare_replicas(blob)
        model = StoredModel(0, digest, compress_manifest(manifest), blob)
        added.model.create_model(transaction, model, create_epoch(digest, 0))
        added.model.set_observations(transaction, parts.observations)
        added.model.set_plan(transaction, parts.plan)
        context.fleet.set_settings(transaction, parts.settings)
        if await transaction.commit(context.metadata):
            return True


async def remove_model(context: CoordinatorContext, name: str) -> bool:
    """Delete the model with its versions and its staged updates. Return False if it is absent."""
    if name == DEFAULT_MODEL_NAME:
        raise InputError("the default model cannot be removed; 'replace-model' changes it")
    while True:
        view = await read_view(context)
        registry = view.control.models
        if (model := registry.find_by_name(name)) is None:
            return False
        registry = registry.remove_model(model)
        transaction = compare_plan(context, view)
        settings = split_control(replace(view.control, models=registry)).settings
        context.fleet.set_settings(transaction, settings)
        ModelStore(context.metadata, model.model_id).delete_model(transaction)
        if await transaction.commit(context.metadata):
            return True


async def list_models(context: CoordinatorContext) -> list[ModelStatus]:
    async def read_status(model_id: int) -> ModelStatus:
        selected = await load_context(context, model_id)
        view = await read_view(selected)
        settings, added = view.control.settings, view.control.models.find_by_id(model_id)
        return ModelStatus(
            name=added.name if added else DEFAULT_MODEL_NAME,
            model_id=model_id,
            budget_share=settings.budget_share or 1.0,
            minimum_tier=settings.minimum_tier or TIERS[0],
            parameter_count=selected.manifest.parameter_count,
            version=view.head.version,
            paused=settings.paused,
        )

    registry = await read_registry(context.metadata)
    return await asyncio.gather(*map(read_status, registry.list_ids()))


async def _plan_model(
    context: CoordinatorContext,
    view: ClusterView,
    name: str,
    manifest: Manifest,
    changes: dict[str, Any],
) -> Control:
    """An omitted setting is the default model's, except the control groups and its own pause."""
    default, registry = view.control, view.control.models
    _check_can_add(view, changes)
    defaults = reset_recipe(default.settings, context.manifest, manifest)
    is_paused = default.settings.paused and all(model.settings.paused for model in registry.added)
    defaults |= {"paused": is_paused, "control_share": None}
    settings = apply_changes(default.settings, defaults | changes)
    settings = replace(settings, daily_bytes=default.plan.daily_bytes)
    model = AddedModel(registry.last_id + 1, name, settings)
    registry = replace(registry, added=(*registry.added, model), last_id=model.model_id)
    check_shares(registry)
    if settings.minimum_tier is None:
        tier = await choose_minimum_tier(context, default.models, manifest)
        settings = replace(settings, minimum_tier=tier)
    elif settings.minimum_tier not in TIERS:
        raise InputError(f"minimum_tier must be one of {TIERS}, not {settings.minimum_tier}")
    try:
        plan = create_plan(manifest, settings, default.device_counts, pace=Pace.FAST)
        check_cohort_size(plan, settings)
        control = Control(
            settings,
            default.device_counts,
            plan,
            default.schedule_origin,  # With rounds of equal length, both models share connections.
            progress=Progress(Pace.FAST),
            sites_digest=default.sites_digest,
            models=registry.replace_settings(model.model_id, settings),
            model_id=model.model_id,
            fleet_settings=default.settings,
        )
        check_budgets(manifest, control, view.sites)
        check_manifest_size(dataclasses.replace(view, control=control), manifest, plan)
    except InputError as error:
        message = describe_misfit(name, model.budget_share, default.plan.daily_bytes, error)
        raise InputError(message) from error
    return control


def _check_can_add(view: ClusterView, changes: dict[str, Any]) -> None:
    settings = view.control.settings
    if not changes.get("budget_share"):
        raise InputError(
            f"an added model needs a budget_share between {MINIMUM_SHARE} and {1 - MINIMUM_SHARE}"
        )
    if names := changes.keys() - set(MODEL_SETTING_NAMES):
        raise InputError(f"{min(names)} applies to all models; change it with 'configure'")
    if changes.get("control_share") is not None:
        raise InputError(CONTROL_SHARE_MESSAGE)
    if settings.privacy_epsilon is not None:
        raise InputError(
            "with local differential privacy, a device has one update to give, so the cluster "
            "trains only one model"
        )
    if not get_mode(settings.preset).has_budget:
        raise InputError(f"the preset {settings.preset} has no budget that models could share")
    if len(view.control.models.added) >= MAXIMUM_ADDED_COUNT:
        raise InputError(f"at most {MAXIMUM_ADDED_COUNT} models can be added; remove one first")


async def _check_is_same(
    context: CoordinatorContext, model: AddedModel, digest: bytes, changes: dict[str, Any]
) -> None:
    if (await ModelStore(context.metadata, model.model_id).read_epoch()).model_digest != digest:
        raise InputError(
            f"the cluster has another model named {model.name!r}; change it with "
            f"'replace-model --model {model.name}'"
        )
    if apply_changes(model.settings, changes) != model.settings:
        raise InputError(
            f"the cluster has the model {model.name!r} with other settings; change them with "
            f"'configure --model {model.name}'"
        )
