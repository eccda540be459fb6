"""The states of a device, and the reasons why it trains or not.

`classification` derives them, and `operations.health.activities` has the text and the advice.
"""

from enum import StrEnum, auto

from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.units import SECONDS_PER_HOUR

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
    NOT_SHARING = auto()
    PRIVACY_MISMATCH = auto()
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
    ALLOWANCE_SPENT = auto()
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


def has_missed_update(record: DeviceRecord, schedule: Schedule, time: float) -> bool:
    """Return whether the round of the device's assignment has ended without its update."""
    if record.progress.selected_version is None or record.progress.contact is None:
        return False
    return time >= schedule.get_deadline(record.progress.contact.time)


def get_backoff_end(outage: tuple[float, float]) -> float:
    """Return the time by which the devices that `outage` has made back off try again."""
    start, end = outage
    return end + min(2 * (end - start), _MAXIMUM_BACKOFF_SECONDS)
