"""What can be wrong with a telemetry file."""

from dataclasses import dataclass, field
from enum import StrEnum, auto

from sparsefed.errors import InputError


class FileFault(StrEnum):
    """A coarse kind of fault. It reveals no telemetry value, so it may leave the device."""

    UNREADABLE = auto()
    """An I/O error, or bytes that are not lines of UTF-8 text."""
    MISSING_COLUMN = auto()
    INVALID_ROWS = auto()
    """Invalid cells, or rows without a header."""
    WRONG_DATES = auto()
    COUNTER = auto()
    """A column resembles a cumulative counter, and no option classifies it."""
    AMBIGUOUS = auto()
    """The file has two readings, and an option must select one."""


FileFaults = dict[FileFault, str]
"""The first message of each kind. A message can quote values, so it stays on the device."""


@dataclass
class Diagnostics:
    faults: FileFaults = field(default_factory=dict)
    notes: set[str] = field(default_factory=set)
    """The reader's assumptions."""

    def report_fault(self, message: str, kind: FileFault = FileFault.INVALID_ROWS) -> None:
        self.faults.setdefault(kind, message)


class AmbiguityError(InputError):
    """The rows so far have two readings. Later rows or an option can exclude one."""

    def __init__(self, message: str, row: int = 0) -> None:
        super().__init__(message)
        self.row = row
