"""Changes the pace as the model ages, and replaces a plan that a migration has outdated."""

import dataclasses

import structlog
from msgspec.structs import replace

from sparsefed.budget.pace import (
    NORMAL_DAILY_CONTACTS,
    Pace,
    is_fast_pace_affordable,
    is_pace_automatic,
)
from sparsefed.budget.progress import SAMPLE_INTERVAL_SECONDS, Progress, advance_progress
from sparsefed.coordinator.devices.totals.activity import WITHOUT_DATA
from sparsefed.coordinator.devices.totals.scan import FleetScan
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.state.cluster_time import get_day_start
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import refresh_plan, write_observations
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.units import SECONDS_PER_DAY

# On the real clock, the leader's background scan is always recent enough.
_SCAN_REUSE_SECONDS = 600.0
# The first devices that have data may use this share of the fast pace's versions.
_EARLY_VERSION_SHARE = 0.1

_logger = structlog.get_logger()


async def update_pace(
    context: CoordinatorContext, fleet: FleetScanner, view: ClusterView, now: float
) -> bool:
    """Return True if the control record in `view` is out of date, and must be read again."""
    progress = await _measure_progress(fleet, view, now)
    control = view.control
    if progress is not None:
        control = replace(control, progress=progress)
    elif not control.plan.is_outdated:
        return False
    control = refresh_plan(context.manifest, dataclasses.replace(view, control=control, time=now))
    is_written = await write_observations(context, view, control)
    if is_written and control.plan.pace != view.control.plan.pace:
        plan = control.plan
        _logger.info(
            "pace_changed",
            pace=plan.pace.value,
            version=view.head.version,
            round_seconds=plan.round_seconds,
        )
    return True


async def _start_fast_pace(fleet: FleetScanner, view: ClusterView, now: float) -> Progress | None:
    """Wait until most devices have data. After a few versions, do so at the normal pace."""
    if (scan := await _get_recent_scan(fleet, view, now, reuse_seconds=0)) is None:
        return None
    plan, progress = view.control.plan, view.control.progress
    if not _lacks_data(scan):
        return replace(progress, sample_time=now)
    if view.head.model_age * plan.round_seconds < _EARLY_VERSION_SHARE * plan.fast_seconds:
        return replace(progress, sample_version=view.head.version)
    # A small budget learns more without a late fast pace: see journal/first-day.md.
    is_deferred = is_fast_pace_affordable(plan.fast_seconds)
    return replace(progress, pace=Pace.NORMAL, sample_time=now, is_fast_pace_deferred=is_deferred)


def _lacks_data(scan: FleetScan) -> bool:
    total = scan.summary.total
    count = sum(total.activities.get(activity, 0) for activity in WITHOUT_DATA)
    return 2 * count > total.connected_count or not total.connected_count


async def _get_recent_scan(
    fleet: FleetScanner, view: ClusterView, now: float, reuse_seconds: float = _SCAN_REUSE_SECONDS
) -> FleetScan | None:
    if fleet.latest and now - fleet.latest.view.time <= reuse_seconds:
        return fleet.latest
    return await fleet.poll_scan(dataclasses.replace(view, time=now))


async def _measure_progress(fleet: FleetScanner, view: ClusterView, now: float) -> Progress | None:
    """Return None if no sample is due."""
    control, version = view.control, view.head.version
    plan, progress = control.plan, control.progress
    is_training = version != progress.sample_version and not control.settings.paused
    if view.head.sealed or not is_training or not is_pace_automatic(control.settings):
        return None
    sampled = replace(progress, sample_time=now, sample_version=version)
    if progress.pace == Pace.FAST:
        # It starts with the first version, because a cluster can wait days for its devices.
        if not progress.sample_time:
            return await _start_fast_pace(fleet, view, now) if view.head.model_age else None
        version_count = view.head.model_age - progress.fast_start_age
        is_over = version_count * plan.round_seconds >= plan.fast_seconds
        is_over |= abs(now - progress.sample_time) >= plan.fast_seconds
        return replace(sampled, pace=Pace.REDUCED) if is_over else None
    if progress.is_fast_pace_deferred:
        scan = await _get_recent_scan(fleet, view, now)
        if scan and not _lacks_data(scan):
            return Progress(Pace.FAST, sample_time=now, fast_start_age=view.head.model_age)
    contact_count = plan.rounds_per_day / max(tier.period_slots for tier in plan.tiers.values())
    if progress.pace == Pace.REDUCED:
        is_over = abs(now - progress.sample_time) >= SECONDS_PER_DAY - plan.fast_seconds
        if contact_count < NORMAL_DAILY_CONTACTS / 2:  # A small budget is whole again at midnight.
            is_over |= get_day_start(view.clock) > progress.sample_time
        # The next plan would refuse the larger updates of devices that are training.
        is_over &= now < view.schedule.get_check_in_time(view.schedule.get_slot(now), rank=0)
        return replace(sampled, pace=Pace.NORMAL) if is_over else None
    if abs(now - progress.sample_time) < SAMPLE_INTERVAL_SECONDS:
        return None
    if (scan := await _get_recent_scan(fleet, view, now)) is None:
        return None
    percents = [report.percent for report in scan.active_reports]
    is_budget_limited = plan.pace == Pace.NORMAL and round(contact_count) < NORMAL_DAILY_CONTACTS
    return advance_progress(sampled, percents, is_budget_limited)
