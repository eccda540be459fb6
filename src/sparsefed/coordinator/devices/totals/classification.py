"""Derives a device's state and activity from its summary row.

These functions run in Python for one device, and `kernel` compiles the same ones for a large fleet.
So they use only numbers, and the attributes of their arguments.
"""

import functools
import math
from collections import namedtuple
from collections.abc import Iterable
from enum import Enum
from typing import NamedTuple, Protocol, cast

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES, compute_payload_expansion
from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.coordinator.devices import summary_row
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.summary_row import (
    SummaryRow,
    pack_byte_count,
    summarize_record,
    unpack_byte_count,
)
from sparsefed.coordinator.devices.totals.activity import Activity, DeviceState, get_backoff_end
from sparsefed.coordinator.state.cluster_time import get_day_start
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.protocol.faults import DeviceFault, is_other_interval
from sparsefed.protocol.messages import Reason
from sparsefed.protocol.slack import compute_margin_bytes, compute_retransmission_bytes

# A device that misses its check-in tries again in each following round.
_SILENCE_ROUND_COUNT = 2
# A busy device first delays its check-in by two rounds.
_BUSY_SILENCE_ROUND_COUNT = _SILENCE_ROUND_COUNT + 2
_LATE_SECONDS = 240.0
BUSY_BIT = DeviceFault.BUSY.value
_STALE_BIT = DeviceFault.STALE.value
# A meter holds this share back, for the recovery from its own loss.
_RECOVERY_SHARE = 0.01
# These faults never keep a device from training.
_HARMLESS_FAULTS = int(DeviceFault.GAP | DeviceFault.HOOK | DeviceFault.OUTPUT | DeviceFault.SPIKE)
# Compiled code needs a fixed number of them. The clock keeps no more.
_DOWNTIME_COUNT = 17
# A contact this long before a slot's start belongs to that slot, as in `Schedule.get_slot`.
_SLOT_TOLERANCE_SECONDS = 1e-4


class _Codes(Protocol):
    def __getattr__(self, name: str) -> int: ...


def _number_members(members: Iterable[Enum]) -> _Codes:
    names = [member.name for member in members]
    return cast(_Codes, namedtuple("Codes", names)(*range(len(names))))


STATES, ACTIVITIES = tuple(DeviceState), tuple(Activity)
STATE, ACTIVITY = _number_members(STATES), _number_members(ACTIVITIES)
"""The index of each member, by its name."""
NO_ACTIVITY = -1


class Criteria(NamedTuple):
    """What a `ClusterView` contributes to the classification."""

    time: float
    day: int
    day_start: float
    version: int
    model_version: int
    round_seconds: float
    interval_seconds: int
    upload_bytes: int
    round_start: float
    """The round of an assignment before this time has ended."""
    outage_end: float
    downtimes: tuple[tuple[float, float, float], ...]
    """Of the last outage: the previous downtime's end, this one's start, and the backoff's end."""


class SiteRule(NamedTuple):
    daily_bytes: int
    obstacle: int
    """The activity of all its connected devices, or `NO_ACTIVITY`."""


def create_criteria(view: ClusterView) -> Criteria:
    plan, schedule, outage = view.control.plan, view.schedule, view.clock.outage
    slot = schedule.get_slot(view.time)
    slot -= schedule.get_slot_start(slot) > view.time
    downtimes = [(math.inf, 0.0, 0.0)] * _DOWNTIME_COUNT
    for recovery_start, start in [(-math.inf, outage[0]), *view.clock.recoveries] if outage else ():
        backoff_end = get_backoff_end((start, outage[1] if outage else start))
        downtimes.append((float(recovery_start), float(start), float(backoff_end)))
    return Criteria(
        time=float(view.time),
        day=view.clock.day,
        day_start=float(get_day_start(view.clock)),
        version=view.head.version,
        model_version=view.head.model_version,
        round_seconds=float(plan.round_seconds),
        interval_seconds=view.control.interval_seconds,
        upload_bytes=plan.shells[-1].upload_bytes,
        round_start=schedule.get_slot_start(slot) - _SLOT_TOLERANCE_SECONDS,
        outage_end=float(outage[1]) if outage else -math.inf,
        downtimes=tuple(downtimes[-_DOWNTIME_COUNT:]),
    )


def create_site_rule(view: ClusterView, site: SiteSettings) -> SiteRule:
    obstacle = NO_ACTIVITY
    if view.control.settings.paused:
        obstacle = ACTIVITY.PAUSED
    elif site.sharing == "none":
        obstacle = ACTIVITY.NOT_SHARING
    elif site.paused:
        obstacle = ACTIVITY.SITE_PAUSED
    elif not site.is_within_hours(view.convert_to_utc(view.time)):
        obstacle = ACTIVITY.OUTSIDE_HOURS
    return SiteRule(site.daily_bytes or view.control.plan.daily_bytes, obstacle)


class Classification(NamedTuple):
    state: DeviceState
    activity: Activity
    daily_bytes: int
    used_share: float
    """The larger of today's charged and metered bytes, as a share of the budget now in force."""
    is_over_budget: bool
    has_overrun: bool
    has_zero_update: bool


class DeviceClassifier:
    """Classifies device records at the time and with the settings of `view`."""

    def __init__(self, view: ClusterView) -> None:
        self.view = view
        self._criteria = create_criteria(view)
        self._get_site_rule = functools.cache(
            lambda name: create_site_rule(view, view.sites.get(name, DEFAULT_SITE_SETTINGS))
        )

    def classify_device(self, record: DeviceRecord) -> Classification:
        row, criteria = summarize_record(record), self._criteria
        site = self._get_site_rule(record.enrollment.site)
        return Classification(
            STATES[get_state(row, criteria)],
            ACTIVITIES[get_activity(row, criteria, site)],
            site.daily_bytes,
            get_used_bytes(row, criteria) / site.daily_bytes,
            is_over_budget(row, criteria, site),
            has_overrun(row, criteria),
            has_zero_update(row, criteria),
        )


def get_used_bytes(row: SummaryRow, criteria: Criteria) -> int:
    """Return the larger of today's charged and metered bytes."""
    used_bytes = max(unpack_byte_count(row.charged_bytes), unpack_byte_count(row.metered_bytes))
    return used_bytes if _counts_today(row, criteria) else 0


def is_over_budget(row: SummaryRow, criteria: Criteria, site: SiteRule) -> bool:
    """Return whether today's charged bytes exceed the budget now in force."""
    return unpack_byte_count(row.charged_bytes) > site.daily_bytes and _counts_today(row, criteria)


def has_overrun(row: SummaryRow, criteria: Criteria) -> bool:
    """Return whether the device has reported today that its wire meter exceeded a day's budget."""
    return row.flags & summary_row.HAS_OVERRUN != 0 and _counts_today(row, criteria)


def has_zero_update(row: SummaryRow, criteria: Criteria) -> bool:
    """Return whether the device's last update of the current model had only zeros."""
    flags = row.flags & (summary_row.HAS_ZERO_UPDATE | summary_row.REVOKED)
    is_current = row.acknowledged_version >= criteria.model_version
    return flags == summary_row.HAS_ZERO_UPDATE and is_current


def is_connected(row: SummaryRow, criteria: Criteria) -> bool:
    """Return whether a device that has checked in keeps to its schedule."""
    return not _is_overdue(row, criteria, max(row.next_check_in, row.time))


def get_state(row: SummaryRow, criteria: Criteria) -> int:
    if row.flags & summary_row.REVOKED:
        return STATE.REVOKED
    if row.flags & summary_row.QUARANTINED:
        return STATE.QUARANTINED
    if not row.flags & summary_row.HAS_CONTACT:
        return STATE.NEVER_SEEN
    if not is_connected(row, criteria):
        return STATE.SILENT
    if row.reason == Reason.IDENTITY_MISMATCH or row.reason == Reason.CATCHING_UP:
        return STATE.BEHIND
    return STATE.BUSY if row.faults & BUSY_BIT else STATE.ACTIVE


def get_activity(row: SummaryRow, criteria: Criteria, site: SiteRule) -> int:
    if row.flags & summary_row.REVOKED:
        return ACTIVITY.REVOKED
    if not row.flags & summary_row.HAS_CONTACT:
        return ACTIVITY.NEVER_SEEN
    if row.flags & summary_row.HAS_LOST_STATE and _is_ledger_current(row, criteria):
        return ACTIVITY.STATE_LOST
    if is_connected(row, criteria):
        obstacle = _find_obstacle(row, criteria, site)
        return _get_progress(row, criteria) if obstacle == NO_ACTIVITY else obstacle
    is_outdated = row.flags & summary_row.IS_OF_FIRST_RELEASE
    default = ACTIVITY.OUTDATED_AGENT if is_outdated else ACTIVITY.UNREACHABLE
    return _explain_missed_check_in(row, criteria, site, default)


def _counts_today(row: SummaryRow, criteria: Criteria) -> bool:
    return row.day == criteria.day and not row.flags & summary_row.REVOKED


def _is_ledger_current(row: SummaryRow, criteria: Criteria) -> bool:
    """A device that its meter has stopped returns in the first rounds of the next day."""
    age_days = criteria.day - row.day
    return age_days == 0 or (age_days == 1 and not _is_overdue(row, criteria, criteria.day_start))


def _explain_missed_check_in(
    row: SummaryRow, criteria: Criteria, site: SiteRule, default: int
) -> int:
    """Return `default` unless the row shows the cause."""
    # A wire meter enforces the last budget that a reply has told it.
    known_bytes = unpack_byte_count(row.known_daily_bytes) or site.daily_bytes
    if _is_ledger_current(row, criteria) and _is_spent(row, criteria, known_bytes):
        is_earlier = row.day < criteria.day or not _is_spent(row, criteria, site.daily_bytes)
        return ACTIVITY.EARLIER_METER_STOP if is_earlier else ACTIVITY.METER_STOPPED
    return ACTIVITY.BACKING_OFF if _is_backing_off(row, criteria) else default


def _is_spent(row: SummaryRow, criteria: Criteria, daily_bytes: int) -> bool:
    """Return whether the rest of `daily_bytes` may be too little for a check-in.

    The meter's count is from before the transfers of the last contact.
    """
    payload_bytes = row.transfer_bytes + (criteria.upload_bytes if row.reason == Reason.NONE else 0)
    wire_bytes = unpack_byte_count(row.metered_bytes) + 2 * CONTACT_OVERHEAD_BYTES
    wire_bytes += round(compute_payload_expansion(daily_bytes, True) * payload_bytes)
    retransmission_bytes = compute_retransmission_bytes(daily_bytes, True)
    slack_bytes = max(compute_margin_bytes(daily_bytes), retransmission_bytes)
    used_bytes = max(wire_bytes, unpack_byte_count(row.charged_bytes))
    return used_bytes + slack_bytes >= (1 - _RECOVERY_SHARE) * daily_bytes


def _is_overdue(row: SummaryRow, criteria: Criteria, expected_time: float) -> bool:
    return criteria.time > expected_time + _get_grace_seconds(row, criteria)


def _get_grace_seconds(row: SummaryRow, criteria: Criteria) -> float:
    round_count = _BUSY_SILENCE_ROUND_COUNT if row.faults & BUSY_BIT else _SILENCE_ROUND_COUNT
    return round_count * (row.round_seconds or criteria.round_seconds)


def _is_backing_off(row: SummaryRow, criteria: Criteria) -> bool:
    """Return whether the cluster's own outage explains the missed check-in."""
    due_time, index = max(row.next_check_in, row.time), _DOWNTIME_COUNT - 1
    if due_time > criteria.outage_end:
        return False
    # A downtime after which the cluster had recovered has not affected this device.
    while index > 0 and criteria.downtimes[index][0] >= due_time:
        index -= 1
    was_due = criteria.downtimes[index][1] - _get_grace_seconds(row, criteria) <= due_time
    return was_due and not _is_overdue(row, criteria, criteria.downtimes[index][2])


def _find_obstacle(row: SummaryRow, criteria: Criteria, site: SiteRule) -> int:
    if row.flags & summary_row.QUARANTINED:
        return ACTIVITY.QUARANTINED
    if site.obstacle == ACTIVITY.NOT_SHARING or row.flags & summary_row.SHARES_NOTHING:
        is_mismatch = row.reason == Reason.IDENTITY_MISMATCH
        return ACTIVITY.OTHER_MODEL if is_mismatch else ACTIVITY.NOT_SHARING
    if site.obstacle != NO_ACTIVITY:
        return site.obstacle
    if row.faults & BUSY_BIT:
        return ACTIVITY.BUSY
    if row.reason == Reason.IDENTITY_MISMATCH:
        return ACTIVITY.OTHER_MODEL
    if row.reason == Reason.PRIVACY_MISMATCH:
        return ACTIVITY.PRIVACY_MISMATCH
    if row.reason == Reason.CANNOT_TRAIN:
        if is_other_interval(row.interval_seconds, criteria.interval_seconds):
            return ACTIVITY.OTHER_INTERVAL
        return _classify_missing_data(row)
    if criteria.time > max(row.next_check_in, row.time) + _LATE_SECONDS:
        return _explain_missed_check_in(row, criteria, site, ACTIVITY.LATE_CHECK_IN)
    if row.day != criteria.day:
        return NO_ACTIVITY
    if get_used_bytes(row, criteria) >= site.daily_bytes:
        is_over = is_over_budget(row, criteria, site)
        return ACTIVITY.OVER_BUDGET if is_over else ACTIVITY.BUDGET_SPENT
    if row.reason == Reason.OVER_BUDGET:
        rounded_bytes = unpack_byte_count(pack_byte_count(site.daily_bytes))
        is_raised = 0 < unpack_byte_count(row.daily_bytes) < rounded_bytes
        return ACTIVITY.EARLIER_BUDGET_SPENT if is_raised else ACTIVITY.BUDGET_SPENT
    if row.reason == Reason.TOO_MANY_REPEATS:
        return ACTIVITY.REPEATED_TRANSFER
    return ACTIVITY.CATCHING_UP if row.reason == Reason.CATCHING_UP else NO_ACTIVITY


def _get_progress(row: SummaryRow, criteria: Criteria) -> int:
    if row.flags & summary_row.HAS_TRAINED and row.acknowledged_version == criteria.version:
        return ACTIVITY.STAGED
    if row.flags & summary_row.IS_SPENT:
        return ACTIVITY.ALLOWANCE_SPENT
    is_selected = row.flags & summary_row.IS_SELECTED
    has_missed = row.flags & summary_row.HAS_MISSED_UPDATE or row.time < criteria.round_start
    if is_selected and has_missed:
        return ACTIVITY.NO_UPDATE
    if row.receipt_reason == Reason.VERSION_CLOSED:
        return ACTIVITY.LATE_UPDATE
    if row.receipt_reason == Reason.INVALID_PAYLOAD or row.receipt_reason == Reason.NORM_EXCEEDED:
        return ACTIVITY.INVALID_UPDATE
    if row.receipt_reason == Reason.TOO_MANY_REPEATS:
        return ACTIVITY.REPEATED_TRANSFER
    return ACTIVITY.TRAINING if is_selected else ACTIVITY.IDLE


def _classify_missing_data(row: SummaryRow) -> int:
    """An agent reports its row interval once it has enough rows to train."""
    is_new = not row.flags & summary_row.HAS_TRAINED and not row.interval_seconds
    faults = row.faults & ~_HARMLESS_FAULTS
    if is_new and not faults & ~_STALE_BIT:
        return ACTIVITY.NO_ROWS if faults else ACTIVITY.COLLECTING_ROWS
    return ACTIVITY.STALE_TELEMETRY if faults & _STALE_BIT else ACTIVITY.CANNOT_TRAIN


ROW_FUNCTIONS = (
    pack_byte_count,
    unpack_byte_count,
    get_used_bytes,
    is_over_budget,
    has_overrun,
    has_zero_update,
    is_connected,
    get_state,
    get_activity,
    _counts_today,
    _is_ledger_current,
    _explain_missed_check_in,
    _is_spent,
    _is_overdue,
    _get_grace_seconds,
    _is_backing_off,
    _find_obstacle,
    _get_progress,
    _classify_missing_data,
)
"""Those that `kernel` compiles."""
