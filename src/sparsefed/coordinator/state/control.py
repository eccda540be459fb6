"""Cluster creation and the operator's changes to a running cluster."""

import asyncio
import time
from collections.abc import Callable, Mapping
from typing import Any

import structlog
from msgspec.structs import replace

from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import check_cohort_size, create_plan
from sparsefed.budget.progress import Progress
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.devices.restrictions import select_fleet_values
from sparsefed.coordinator.fleet.records import Clock, Window
from sparsefed.coordinator.models.head_transitions import request_rollback
from sparsefed.coordinator.models.records import Head, Rollback
from sparsefed.coordinator.models.versions import check_version_is_readable
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control_parts import split_control
from sparsefed.coordinator.state.model_shares import (
    check_budgets,
    check_model_settings,
    check_other_models,
)
from sparsefed.coordinator.state.records import Control
from sparsefed.coordinator.state.restriction_log import record_settings
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.coordinator.state.view import ClusterView, compare_plan, read_view, write_head
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.tiers import TIERS
from sparsefed.units import SECONDS_PER_DAY

REPLACED_MODEL_MESSAGE = "another command has replaced the model meanwhile"

_POLL_SECONDS = 0.05

_logger = structlog.get_logger()


async def initialize_cluster(
    context: CoordinatorContext, settings: Settings, simulated_start_time: float | None
) -> None:
    """Create the cluster-wide records, unless they exist."""
    if await context.model.read_head():
        return  # `settings` are no longer in force, and need not fit this release.
    start = time.time() if simulated_start_time is None else simulated_start_time
    window = None if simulated_start_time is None else Window(-1, start, start)
    device_counts = dict.fromkeys(TIERS, 0)
    plan = create_plan(context.manifest, settings, device_counts, pace=Pace.FAST)
    control = Control(settings, device_counts, plan, start, progress=Progress(Pace.FAST))
    transaction, parts = Transaction(), split_control(control)
    context.model.set_head(transaction, Head(), revision=0)
    context.fleet.set_clock(transaction, Clock(int(start // SECONDS_PER_DAY), window=window))
    context.fleet.set_settings(transaction, parts.settings)
    context.devices.set_counts(transaction, parts.counts)
    context.model.set_observations(transaction, parts.observations)
    context.model.set_plan(transaction, parts.plan)
    await transaction.commit(context.metadata)


def compare_control(context: CoordinatorContext, view: ClusterView) -> Transaction:
    """Return a transaction that commits only if no part of `view.control` has changed."""
    transaction = compare_plan(context, view)
    transaction.compare_revision(context.devices.counts, view.revisions.counts)
    transaction.compare_revision(context.model.observations, view.revisions.observations)
    return transaction


def set_plan(context: CoordinatorContext, view: ClusterView, control: Control) -> Transaction:
    """Return the transaction for the plan of `control`. The caller adds the input that changed."""
    transaction = compare_control(context, view)
    context.model.set_plan(transaction, split_control(control).plan)
    return transaction


async def write_observations(
    context: CoordinatorContext, view: ClusterView, control: Control
) -> bool:
    """Store the leader's observations and their plan. Return False if `view` is out of date."""
    transaction = set_plan(context, view, control)
    context.model.set_observations(transaction, split_control(control).observations)
    return await transaction.commit(context.metadata)


def replan_control(
    manifest: Manifest, view: ClusterView, settings: Settings, device_counts: dict[int, int]
) -> Control:
    """Return the control record for new settings or a larger fleet.

    Check-in times that devices already have stay valid: a device is selected once it is due.
    """
    control = view.control
    plan = create_plan(
        manifest, settings, device_counts, control.participant_counts, control.progress.pace
    )
    if settings.quorum is None:
        plan = replace(plan, quorum=max(plan.quorum, control.participation_peak.required_count))
    has_same_rounds = plan.round_seconds == control.plan.round_seconds
    origin = control.schedule_origin if has_same_rounds else view.time
    return replace(
        control,
        settings=settings,
        device_counts=device_counts,
        plan=plan,
        schedule_origin=origin,
    )


def refresh_plan(manifest: Manifest, view: ClusterView) -> Control:
    """Return `view.control` with the plan for its pace and participants.

    Settings that an earlier release has accepted may not fit this planner. They keep their plan.
    """
    control = view.control
    try:
        return replan_control(manifest, view, control.settings, control.device_counts)
    except InputError as error:
        remedy = "change the settings with 'sparsefed configure'"
        _logger.warning("previous_plan_kept", error=str(error), remedy=remedy)
        return replace(control, plan=replace(control.plan, is_outdated=False))


def apply_settings(manifest: Manifest, view: ClusterView, settings: Settings) -> Control:
    """Return the control record for new `settings`. Raise InputError if they cannot fit."""
    control = replan_control(manifest, view, settings, view.control.device_counts)
    # These settings must change even while the fleet is too small for its cohort.
    previous = view.control.settings
    exempt_names = ("paused", "quorum", "minimum_update_count", "device_addresses", "widening")
    exempt = {name: getattr(previous, name) for name in exempt_names}
    is_changed = replace(settings, **exempt) != previous
    if (
        is_changed
        or control.plan.shells[0].upload_bytes != view.control.plan.shells[0].upload_bytes
        or any(
            getattr(settings, name) != exempt[name] for name in ("quorum", "minimum_update_count")
        )
    ):
        check_budgets(manifest, control, view.sites, view.control)
    if is_changed:
        check_cohort_size(control.plan, settings)
    return control


def apply_settings_to_current_model(
    manifest: Manifest, view: ClusterView, settings: Settings
) -> Control:
    """Like `apply_settings`, but `paused` changes even if the stored settings no longer fit."""
    try:
        return apply_settings(manifest, view, settings)
    except InputError:
        if replace(settings, paused=view.control.settings.paused) != view.control.settings:
            raise
        return replace(view.control, settings=settings)


def amend_replacement(head: Head, changes: Mapping[str, Any]) -> Head:
    """Return `head` with a pending replacement that keeps these later changes of the settings."""
    if head.rollback is None or head.replacement is None:
        return head
    amended = {**head.replacement.setting_changes, **changes}
    replacement = replace(head.replacement, setting_changes=amended)
    return replace(head, rollback=replace(head.rollback, replacement=replacement))


async def change_settings(
    context: CoordinatorContext,
    change: Callable[[Settings], Settings],
    observed_revision: int | None = None,
    explicit_changes: Mapping[str, Any] | None = None,
) -> Control | None:
    """Apply `change` to the current settings. Raise InputError if the result cannot fit.

    Return None, and change nothing, if the settings are no longer at `observed_revision`.
    `explicit_changes` has the fields that `change` sets, which a pending replacement must keep.
    """
    while True:
        view = await read_view(context)
        if observed_revision not in (None, view.revisions.settings):
            return None
        settings = change(view.control.settings)
        check_model_settings(view.control, settings)
        control = apply_settings_to_current_model(context.manifest, view, settings)
        if control.models.added:
            registry = split_control(control).settings.models
            await check_other_models(context, registry, control.plan.daily_bytes)
        transaction = set_plan(context, view, control)
        context.fleet.set_settings(transaction, split_control(control).settings)
        values = select_fleet_values(view.control, control, explicit_changes or {})
        await record_settings(context.metadata, transaction, {None: values})
        transaction.compare_revision(context.model.head, view.revisions.head)
        if (head := amend_replacement(view.head, explicit_changes or {})) != view.head:
            context.model.set_head(transaction, head, view.revisions.head)
        if await transaction.commit(context.metadata):
            return control


async def roll_back(
    context: CoordinatorContext,
    target_version: int,
    observed_version: int,
    allow_below_quorum: bool = False,
) -> int:
    """Have the leader publish the weights of `target_version` again. Return the new version.

    If that has happened since `observed_version`, this is a retry and returns that version.
    Raise InputError after another rollback or a replacement since `observed_version`.
    """
    is_requested = False
    while True:
        view = await _wait_until_open(context)
        head = view.head
        if head.model_version > observed_version:
            raise InputError(REPLACED_MODEL_MESSAGE)
        records = await context.model.read_versions(observed_version + 1, head.version)
        if rollbacks := [record for record in records if record.rollback_target is not None]:
            if (last := rollbacks[-1]).rollback_target == target_version:
                return last.version
            raise InputError(
                f"another command has meanwhile published version {last.version} with the "
                f"weights of version {last.rollback_target}"
            )
        if is_requested:
            raise InputError(
                f"version {head.version} has acknowledged updates, but fewer than the quorum of "
                f"{view.control.plan.quorum}. They must be committed before a rollback: wait for "
                "the next version, or pass --allow-below-quorum"
            )
        await check_version_is_readable(context, view, target_version)
        rollback = Rollback(target_version, allow_below_quorum)
        is_requested = await write_head(context, view, request_rollback(head, rollback))


async def _wait_until_open(context: CoordinatorContext) -> ClusterView:
    while (view := await read_view(context)).head.sealed:
        await asyncio.sleep(_POLL_SECONDS)
    return view
