"""A gateway's part: it tells a device its group, and adds the device's counts to its record."""

import operator
from typing import NamedTuple

from sparsefed.coordinator.devices.records import DeviceRecord, ImpactEntry, ImpactReport
from sparsefed.coordinator.impact.groups import find_group, is_sampled
from sparsefed.coordinator.rollouts.assignment import find_pin
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.impact import (
    MAXIMUM_ERROR_LEVEL,
    MAXIMUM_REPORTED_DAY_COUNT,
    ImpactCounts,
    ImpactGroup,
)
from sparsefed.protocol.messages import DEFAULT_MODEL_ID, MAXIMUM_ERROR_PERCENT, CheckIn
from sparsefed.protocol.serving import SERVING_VERSION_CODE
from sparsefed.units import MINUTES_PER_DAY

OPEN_DAY_COUNT = 2
"""The newest days, whose sums are only in the device records."""

_RECORDED_DAY_COUNT = OPEN_DAY_COUNT + 2  # The leader stores a day before a record drops it.
_MAXIMUM_MINUTE_COUNT = 2 * MINUTES_PER_DAY  # A row can be a day long, and a clock can step.
_GROUPS = frozenset(ImpactGroup)


class ImpactSums(NamedTuple):
    """Each figure of a group is the ratio of two of these."""

    minute_count: int = 0
    error_weight: int = 0
    """Each day's minutes, times the regression's coarse squared error."""
    error_percent_sum: int = 0
    """Each day's percentage, times its weight."""
    width_minute_count: int = 0
    wide_minutes: int = 0
    congested_minutes: int = 0
    metered_day_count: int = 0
    metered_bytes: int = 0


class Membership(NamedTuple):
    group: ImpactGroup | None = None
    reporting_group: int = 0
    """`Reply.impact_group`."""
    is_sampled: bool = False
    """Whether its finished days count. A pinned device may have some from before the pin."""


NO_MEMBERSHIP = Membership()


def find_membership(
    manifest: Manifest,
    view: ClusterView,
    device_number: int,
    record: DeviceRecord,
    check_in: CheckIn,
) -> Membership:
    """A device that could not report, or whose version is pinned, is in no group."""
    share = view.control.settings.control_share
    if (
        share is None
        or "forecaster" not in manifest.attributes  # The setting outlasts a replacement.
        or record.privacy is not None
        or record.model_id != DEFAULT_MODEL_ID
        or check_in.agent_version < SERVING_VERSION_CODE
    ):
        return NO_MEMBERSHIP
    is_reporting = is_sampled(device_number, sum(view.control.device_counts.values()))
    if find_pin(view.rollouts, record.enrollment.site) is not None:
        return Membership(is_sampled=is_reporting)
    group = find_group(device_number, share)
    return Membership(group, group if is_reporting else 0, is_reporting)


def update_impact_report(
    report: ImpactReport | None, check_in: CheckIn, group: int, day: int
) -> ImpactReport | None:
    """Add what is new in `check_in` to the sums of the ledger's `day`. A repeat adds nothing.

    With `group` 0, only the finished days count, each under its own group.
    """
    old = report or ImpactReport()
    counted_days, metered_day = old.counted_days, old.metered_day
    additions = []
    for counts in check_in.impact_counts[:MAXIMUM_REPORTED_DAY_COUNT]:
        if counts.day not in counted_days and _is_possible(counts):
            counted_days += (counts.day,)
            additions.append((counts.group, convert_counts(counts)))
    # Only the first check-in of a day has the meter's final count of an earlier one.
    final_bytes = check_in.spent_bytes - check_in.carried_bytes
    is_final = metered_day < check_in.day < day and not check_in.is_day_running
    if group and is_final and 0 < final_bytes < 2**50:
        metered_day = check_in.day
        additions.append((group, ImpactSums(metered_day_count=1, metered_bytes=final_bytes)))
    if not additions:
        return report
    sums = {(entry.day, entry.group): entry.sums for entry in old.entries}
    for added_group, added in additions:
        previous = sums.get((day, added_group), ImpactSums())
        sums[day, added_group] = tuple(map(operator.add, previous, added))
    entries = (
        ImpactEntry(*key, x) for key, x in sums.items() if key[0] > day - _RECORDED_DAY_COUNT
    )
    return ImpactReport(counted_days[-MAXIMUM_REPORTED_DAY_COUNT:], metered_day, tuple(entries))


def convert_counts(counts: ImpactCounts) -> ImpactSums:
    minutes, percent = counts.minute_count, counts.regression_percent
    weight = 0 if percent is None else minutes << counts.error_level
    return ImpactSums(
        minutes,
        weight,
        weight * (percent or 0),
        0 if counts.wide_minutes is None else minutes,
        counts.wide_minutes or 0,
        0 if counts.wide_minutes is None else counts.congested_minutes,
    )


def _is_possible(counts: ImpactCounts) -> bool:
    # Each of the three is rounded.
    used_minutes = (counts.wide_minutes or 0) + counts.congested_minutes - 1
    return (
        counts.group in _GROUPS
        and counts.error_level <= MAXIMUM_ERROR_LEVEL
        and used_minutes <= counts.minute_count <= _MAXIMUM_MINUTE_COUNT
        and (counts.regression_percent or 0) <= MAXIMUM_ERROR_PERCENT
    )
