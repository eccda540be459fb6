"""What can be wrong with a telemetry file."""

from enum import StrEnum, auto


class FileFault(StrEnum):
    """A coarse kind of fault. It reveals no telemetry value, so it may leave the device."""

    UNREADABLE = auto()
    """An I/O error, another encoding, or no header."""
    MISSING_COLUMN = auto()
    INVALID_ROWS = auto()
    WRONG_DATES = auto()
    COUNTER = auto()
    """A column resembles a cumulative counter, and no option classifies it."""
    AMBIGUOUS = auto()
    """The file has two readings, and an option must select one."""


FileFaults = dict[FileFault, str]
"""The first message of each kind. A message can quote values, so it stays on the device."""
