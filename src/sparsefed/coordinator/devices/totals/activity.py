"""What a device's record says about it: its state, its use of the budget, and why it trains or not.

`operations.health.activities` has the text and the advice for each `Activity`.
"""

import functools
from enum import StrEnum, auto

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES, compute_payload_expansion
from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS
from sparsefed.coordinator.devices.ledger_counts import get_dated_bytes, get_limit_bytes
from sparsefed.coordinator.devices.records import Contact, DeviceRecord, Ledger
from sparsefed.coordinator.state.cluster_time import get_day_start
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.protocol.faults import DeviceFault, is_other_interval
from sparsefed.protocol.messages import Reason, Verdict, compute_digest
from sparsefed.protocol.slack import compute_margin_bytes, compute_retransmission_bytes
from sparsefed.units import SECONDS_PER_HOUR

# A device that misses its check-in tries again in each following round.
_SILENCE_ROUND_COUNT = 2
# A busy device first delays its check-in by two rounds.
_BUSY_SILENCE_ROUND_COUNT = _SILENCE_ROUND_COUNT + 2
_LATE_SECONDS = 240.0
_BUSY_BIT = DeviceFault.BUSY.value
# Duplicated and reordered check-ins also look like a meter that has gone back.
_DUPLICATE_CHECK_IN_BYTES = 4 * CONTACT_OVERHEAD_BYTES
# A meter holds this share back, for the recovery from its own loss.
_RECOVERY_SHARE = 0.01
# These faults never keep a device from training.
_HARMLESS_FAULTS = DeviceFault.GAP | DeviceFault.HOOK | DeviceFault.OUTPUT | DeviceFault.SPIKE
# The codec omits zeros.
_ZERO_UPDATE_DIGEST = compute_digest(b"")
# With its jitter, a device's backoff is at most twice as long as its failures so far, or this.
_MAXIMUM_BACKOFF_SECONDS = 8.0 * SECONDS_PER_HOUR


class DeviceState(StrEnum):
    ACTIVE = "active"
    SILENT = "silent"
    NEVER_SEEN = "never_seen"
    REVOKED = "revoked"
    QUARANTINED = "quarantined"
    BUSY = "busy"
    BEHIND = "behind"
    """It checks in, but has another model, or could not afford the current version."""


class Activity(StrEnum):
    """What a device is doing, or the first thing that keeps it from training."""

    REVOKED = auto()
    NEVER_SEEN = auto()
    STATE_LOST = auto()
    METER_STOPPED = auto()
    EARLIER_METER_STOP = auto()
    OUTDATED_AGENT = auto()
    BACKING_OFF = auto()
    UNREACHABLE = auto()
    QUARANTINED = auto()
    PAUSED = auto()
    SITE_PAUSED = auto()
    OUTSIDE_HOURS = auto()
    BUSY = auto()
    OTHER_INTERVAL = auto()
    NO_ROWS = auto()
    COLLECTING_ROWS = auto()
    STALE_TELEMETRY = auto()
    CANNOT_TRAIN = auto()
    OTHER_MODEL = auto()
    LATE_CHECK_IN = auto()
    OVER_BUDGET = auto()
    BUDGET_SPENT = auto()
    EARLIER_BUDGET_SPENT = auto()
    REPEATED_TRANSFER = auto()
    CATCHING_UP = auto()
    NO_UPDATE = auto()
    INVALID_UPDATE = auto()
    LATE_UPDATE = auto()
    TRAINING = auto()
    STAGED = auto()
    IDLE = auto()


_ORDER = list(Activity)
ABSENT = frozenset(_ORDER[: _ORDER.index(Activity.OVER_BUDGET)])
"""The plan expects no updates from these devices."""
FAILED = frozenset({Activity.NO_UPDATE, Activity.INVALID_UPDATE})
READY = frozenset({Activity.TRAINING, Activity.STAGED, Activity.IDLE})
WITHOUT_DATA = frozenset(
    {Activity.NO_ROWS, Activity.COLLECTING_ROWS, Activity.STALE_TELEMETRY, Activity.CANNOT_TRAIN}
)
STOPPED_BY_METER = frozenset(
    {Activity.STATE_LOST, Activity.METER_STOPPED, Activity.EARLIER_METER_STOP}
)

_BEHIND_REASONS = (Reason.IDENTITY_MISMATCH, Reason.CATCHING_UP)
_UNSERVED_REASONS = (
    Reason.IDENTITY_MISMATCH,
    Reason.OVER_BUDGET,
    Reason.TOO_MANY_REPEATS,
    Reason.STALE_TRANSFER,
    Reason.REVOKED,
)
_DAILY_ACTIVITIES = {
    Reason.OVER_BUDGET: Activity.BUDGET_SPENT,
    Reason.TOO_MANY_REPEATS: Activity.REPEATED_TRANSFER,
    Reason.CATCHING_UP: Activity.CATCHING_UP,
}
_RECEIPT_ACTIVITIES = {
    Reason.VERSION_CLOSED: Activity.LATE_UPDATE,
    Reason.INVALID_PAYLOAD: Activity.INVALID_UPDATE,
    Reason.NORM_EXCEEDED: Activity.INVALID_UPDATE,
    Reason.TOO_MANY_REPEATS: Activity.REPEATED_TRANSFER,
}


class DeviceClassifier:
    """Classifies device records at the time and with the settings of `view`."""

    def __init__(self, view: ClusterView) -> None:
        self.view = view
        self._day_start = get_day_start(view.clock)
        self._find_site_activity = functools.cache(functools.partial(_find_site_activity, view))

    def get_daily_bytes(self, record: DeviceRecord) -> int:
        site = self.view.sites.get(record.enrollment.site, DEFAULT_SITE_SETTINGS)
        return site.daily_bytes or self.view.control.plan.daily_bytes

    def get_used_bytes(self, record: DeviceRecord) -> int:
        """Return the larger of today's charged and metered bytes."""
        return _get_used_bytes(record.ledger) if record.ledger.day == self.view.clock.day else 0

    def get_used_share(self, record: DeviceRecord) -> float:
        """Return `get_used_bytes` as a share of the budget now in force."""
        return (
            0.0
            if record.enrollment.revoked
            else self.get_used_bytes(record) / self.get_daily_bytes(record)
        )

    def is_over_budget(self, record: DeviceRecord) -> bool:
        """Return whether today's charged bytes exceed the budget now in force."""
        is_current = record.ledger.day == self.view.clock.day and not record.enrollment.revoked
        return is_current and record.ledger.charged_bytes > self.get_daily_bytes(record)

    def get_overrun_bytes(self, record: DeviceRecord) -> int:
        """Return the wire meter's excess over every budget of a day, as it was reported today."""
        ledger = record.ledger
        if record.enrollment.revoked or ledger.day != self.view.clock.day:
            return 0
        limit_bytes = get_limit_bytes(ledger)
        is_known = limit_bytes and not _has_lost_state(ledger)
        excess_bytes = get_dated_bytes(ledger) - limit_bytes if is_known else 0
        return max(excess_bytes, ledger.previous_overrun_bytes)

    def is_connected(self, record: DeviceRecord) -> bool:
        """Return whether the device keeps to its schedule of check-ins."""
        if (contact := record.progress.contact) is None or record.enrollment.revoked:
            return False
        return not self._is_overdue(record, contact, max(contact.next_check_in, contact.time))

    def get_state(self, record: DeviceRecord) -> DeviceState:
        if record.enrollment.revoked:
            return DeviceState.REVOKED
        if record.progress.quarantine is not None:
            return DeviceState.QUARANTINED
        if record.progress.contact is None:
            return DeviceState.NEVER_SEEN
        if not self.is_connected(record):
            return DeviceState.SILENT
        if record.progress.contact.reason in _BEHIND_REASONS:
            return DeviceState.BEHIND
        return DeviceState.BUSY if record.agent.faults & _BUSY_BIT else DeviceState.ACTIVE

    def get_activity(self, record: DeviceRecord) -> Activity:
        if record.enrollment.revoked:
            return Activity.REVOKED
        if (contact := record.progress.contact) is None:
            return Activity.NEVER_SEEN
        if _has_lost_state(record.ledger) and self._is_ledger_current(record, contact):
            return Activity.STATE_LOST
        if self.is_connected(record):
            return self._find_obstacle(record, contact) or self._get_progress(record, contact)
        if activity := self._explain_missed_check_in(record, contact):
            return activity
        # Only 0.1.0 issued credentials without an enrollment ID, and reported no agent version.
        is_outdated = record.enrollment.enrollment_id == record.agent.agent_version == 0
        return Activity.OUTDATED_AGENT if is_outdated else Activity.UNREACHABLE

    def has_zero_update(self, record: DeviceRecord) -> bool:
        """Return whether the device's last update of the current model had only zeros."""
        receipt = record.progress.receipt
        return (
            receipt.digest == _ZERO_UPDATE_DIGEST
            and receipt.verdict is Verdict.ACKNOWLEDGED
            and receipt.base_version >= self.view.head.model_version
            and not record.enrollment.revoked
        )

    def _is_ledger_current(self, record: DeviceRecord, contact: Contact) -> bool:
        """A device that its meter has stopped returns in the first rounds of the next day."""
        age_days = self.view.clock.day - record.ledger.day
        return age_days == 0 or (
            age_days == 1 and not self._is_overdue(record, contact, self._day_start)
        )

    def _explain_missed_check_in(self, record: DeviceRecord, contact: Contact) -> Activity | None:
        """Return None unless the record shows the cause."""
        ledger, daily_bytes = record.ledger, self.get_daily_bytes(record)
        # A wire meter enforces the last budget that a reply has told it.
        known_bytes = contact.verdict_daily_bytes or ledger.daily_bytes or daily_bytes
        if self._is_ledger_current(record, contact) and self._is_spent(record, known_bytes):
            is_earlier = ledger.day < self.view.clock.day or not self._is_spent(record, daily_bytes)
            return Activity.EARLIER_METER_STOP if is_earlier else Activity.METER_STOPPED
        return Activity.BACKING_OFF if self._is_backing_off(record, contact) else None

    def _is_spent(self, record: DeviceRecord, daily_bytes: int) -> bool:
        """Return whether the rest of `daily_bytes` may be too little for a check-in.

        The meter's count is from before the transfers of the last contact.
        """
        ledger, shells = record.ledger, self.view.control.plan.shells
        payload_bytes = sum(part.length for part in record.progress.transfer.parts)
        if record.progress.contact and record.progress.contact.reason == Reason.NONE:
            payload_bytes += shells[-1].upload_bytes
        wire_bytes = get_metered_bytes(ledger) + 2 * CONTACT_OVERHEAD_BYTES
        wire_bytes += round(compute_payload_expansion(daily_bytes) * payload_bytes)
        slack_bytes = max(
            compute_margin_bytes(daily_bytes), compute_retransmission_bytes(daily_bytes)
        )
        used_bytes = max(wire_bytes, ledger.charged_bytes)
        return used_bytes + slack_bytes >= (1 - _RECOVERY_SHARE) * daily_bytes

    def _is_overdue(self, record: DeviceRecord, contact: Contact, expected_time: float) -> bool:
        return self.view.time > expected_time + self._get_grace_seconds(record, contact)

    def _get_grace_seconds(self, record: DeviceRecord, contact: Contact) -> float:
        is_busy = record.agent.faults & _BUSY_BIT
        round_count = _BUSY_SILENCE_ROUND_COUNT if is_busy else _SILENCE_ROUND_COUNT
        return round_count * (contact.round_seconds or self.view.control.plan.round_seconds)

    def _is_backing_off(self, record: DeviceRecord, contact: Contact) -> bool:
        """Return whether the cluster's own outage explains the missed check-in."""
        if (outage := self.view.clock.outage) is None:
            return False
        (start, end), due_time = outage, max(contact.next_check_in, contact.time)
        for recovery_start, recovery_end in self.view.clock.recoveries:
            if recovery_start < due_time:  # The earlier downtime has not affected this device.
                start = recovery_end
        was_due = start - self._get_grace_seconds(record, contact) <= due_time <= end
        return was_due and not self._is_overdue(record, contact, get_backoff_end((start, end)))

    def _find_obstacle(self, record: DeviceRecord, contact: Contact) -> Activity | None:
        if record.progress.quarantine is not None:
            return Activity.QUARANTINED
        if activity := self._find_site_activity(record.enrollment.site):
            return activity
        if record.agent.faults & _BUSY_BIT:
            return Activity.BUSY
        if contact.reason == Reason.IDENTITY_MISMATCH:
            return Activity.OTHER_MODEL
        if contact.reason == Reason.CANNOT_TRAIN:
            if is_other_interval(record.agent.interval_seconds, self.view.control.interval_seconds):
                return Activity.OTHER_INTERVAL
            return _classify_missing_data(record)
        if self.view.time > max(contact.next_check_in, contact.time) + _LATE_SECONDS:
            return self._explain_missed_check_in(record, contact) or Activity.LATE_CHECK_IN
        if record.ledger.day != self.view.clock.day:
            return None
        if self.get_used_share(record) >= 1:
            return Activity.OVER_BUDGET if self.is_over_budget(record) else Activity.BUDGET_SPENT
        is_raised = 0 < record.ledger.daily_bytes < self.get_daily_bytes(record)
        if is_raised and contact.reason == Reason.OVER_BUDGET:
            return Activity.EARLIER_BUDGET_SPENT
        return _DAILY_ACTIVITIES.get(contact.reason)

    def _get_progress(self, record: DeviceRecord, contact: Contact) -> Activity:
        if record.progress.acknowledged_version == self.view.head.version:
            return Activity.STAGED
        if record.progress.selected_version is None:
            return _RECEIPT_ACTIVITIES.get(record.progress.receipt.reason, Activity.IDLE)
        if contact.has_missed_update or has_missed_update(
            record, self.view.schedule, self.view.time
        ):
            return Activity.NO_UPDATE
        return _RECEIPT_ACTIVITIES.get(record.progress.receipt.reason, Activity.TRAINING)


def has_missed_update(record: DeviceRecord, schedule: Schedule, time: float) -> bool:
    """Return whether the round of the device's assignment has ended without its update."""
    if record.progress.selected_version is None or record.progress.contact is None:
        return False
    return time >= schedule.get_deadline(record.progress.contact.time)


def get_metered_bytes(ledger: Ledger) -> int:
    return get_dated_bytes(ledger) + (ledger.unmetered_bytes if _has_lost_state(ledger) else 0)


def get_held_version(record: DeviceRecord, contact: Contact) -> int:
    """Return the newest version that the device is known to have activated.

    `contact.version` precedes that contact's download. An update proves its base version.
    """
    was_assigned = contact.reason == Reason.NONE
    return (
        max(contact.version, record.progress.receipt.base_version)
        if was_assigned
        else contact.version
    )


def find_sent_version(record: DeviceRecord, contact: Contact) -> int | None:
    """Return the version to which the last contact's download leads, until one confirms it."""
    if contact.reason in _UNSERVED_REASONS:
        return None
    versions = [
        part.to_version
        for part in record.progress.transfer.parts
        if part.shell == 0 and part.offset + part.length == part.size
    ]
    return versions[-1] if versions and versions[-1] > get_held_version(record, contact) else None


def get_backoff_end(outage: tuple[float, float]) -> float:
    """Return the time by which the devices that `outage` has made back off try again."""
    start, end = outage
    return end + min(2 * (end - start), _MAXIMUM_BACKOFF_SECONDS)


def _classify_missing_data(record: DeviceRecord) -> Activity:
    """An agent reports its row interval once it has enough rows to train."""
    is_new = record.progress.acknowledged_version is None and not record.agent.interval_seconds
    faults = record.agent.faults & ~int(_HARMLESS_FAULTS)
    if is_new and faults in (0, DeviceFault.STALE):
        return Activity.NO_ROWS if faults else Activity.COLLECTING_ROWS
    return Activity.STALE_TELEMETRY if faults & DeviceFault.STALE else Activity.CANNOT_TRAIN


def _has_lost_state(ledger: Ledger) -> bool:
    return ledger.is_meter_lost or ledger.unmetered_bytes > _DUPLICATE_CHECK_IN_BYTES


def _get_used_bytes(ledger: Ledger) -> int:
    return max(ledger.charged_bytes, get_metered_bytes(ledger))


def _find_site_activity(view: ClusterView, name: str) -> Activity | None:
    site = view.sites.get(name, DEFAULT_SITE_SETTINGS)
    if view.control.settings.paused:
        return Activity.PAUSED
    if site.paused:
        return Activity.SITE_PAUSED
    return None if site.is_within_hours(view.convert_to_utc(view.time)) else Activity.OUTSIDE_HOURS
