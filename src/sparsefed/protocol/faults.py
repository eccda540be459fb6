"""What a device reports about its own faults: their kinds, never a value or a column."""

from enum import IntFlag

_INTERVAL_TOLERANCE_FACTOR = 1.4


class DeviceFault(IntFlag):
    """The bits of `CheckIn.faults`. A device reports each until a day after it has ended."""

    SPIKE = 1 << 0
    """A few values were far outside their column's range."""
    UNIT_CHANGE = 1 << 1
    """A column's level changed abruptly by a large factor."""
    COUNTER = 1 << 2
    """A column was cumulative."""
    ZEROS = 1 << 3
    """A column was zero for hours while the others showed a load."""
    STUCK = 1 << 4
    """A column repeated one nonzero value for hours, and no rate limit explains it."""
    GAP = 1 << 5
    """Hours of rows are missing."""
    WRONG_DATES = 1 << 6
    STALE = 1 << 7
    """The telemetry file is absent, or gets no new rows with a target."""
    INVALID_FILE = 1 << 8
    """The telemetry file is unreadable or ambiguous, lacks a column, or has invalid rows."""
    OUTPUT = 1 << 9
    """Forecasts could not be computed or written."""
    BUSY = 1 << 10
    """The busy signal is set. Unlike the others, this bit ends with its cause."""
    OTHER_INTERVAL = 1 << 11
    """Its row interval, and so its horizon, is not the fleet's. The coordinator sets this bit."""
    HOOK = 1 << 12
    """The program that sets the link's width failed or timed out."""


def is_other_interval(seconds: int, fleet_seconds: int) -> bool:
    """Return whether two row intervals differ by more than jitter. 0 is unknown."""
    shorter, longer = min(seconds, fleet_seconds), max(seconds, fleet_seconds)
    return 0 < _INTERVAL_TOLERANCE_FACTOR * shorter < longer


def list_fault_names(faults: int) -> list[str]:
    """Return the names of the known bits of `faults`, in lower case."""
    return [name.lower() for name, fault in DeviceFault.__members__.items() if faults & fault]
