"""The contract between a source of measurements and the agent."""

import math
from abc import ABC, abstractmethod
from collections.abc import Mapping
from dataclasses import dataclass, field

from sparsefed.telemetry.faults import FileFaults

DEFAULT_INTERVAL_SECONDS = 300.0
MINIMUM_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True, slots=True)
class Sample:
    """One measurement. `boot_id` and `uptime_seconds` identify and order it."""

    boot_id: str
    uptime_seconds: float
    timestamp: float
    """The wall clock in Unix seconds. It may be unset or step, so it only labels rows."""
    values: Mapping[str, float]
    """By column name in lower snake case. An absent column or NaN is a missing value."""
    line_number: int = field(default=0, compare=False)
    """0 if the source has no lines."""


@dataclass(frozen=True, slots=True)
class Schema:
    """How samples make rows: a gauge gives its mean, and a counter its increase per interval."""

    interval_seconds: float
    columns: tuple[str, ...]
    """The target comes first."""
    counter_columns: tuple[str, ...] = ()


class SampleSource(ABC):
    """The agent polls a source twice a second, also during training, so it must never block."""

    has_past = False
    """Whether it has samples from before the agent's start, so that none at all is a fault."""
    has_rates = False
    """Whether a sample's values are the means since the previous sample."""

    def __init__(self, name: str) -> None:
        self.name = name
        """What the log calls this source."""
        self.faults: FileFaults = {}
        """What the last read has found."""
        self.write_time: float | None = None
        """The modification time of the file with the last read's samples, if there is a file."""
        self.maximum_sleep_seconds = math.inf
        """A source that measures when it is read needs a read within each row."""

    def check_columns(self, columns: tuple[str, ...]) -> None:  # noqa: B027
        """Raise InputError if no sample can ever have the target `columns[0]`."""

    def has_lagging_copy(self) -> bool:
        """Return whether many more reads would overflow the buffer of another model's source."""
        return False

    def read_newest_samples(self) -> list[Sample]:
        """Return the last samples of a source with a past, without changing its position."""
        return []

    @abstractmethod
    def read_samples(self) -> list[Sample]:
        """Return the next samples, at most a few hundred. Record an error in `faults`."""

    def get_position(self) -> bytes:
        """Return what `seek` needs to continue after the last read, in another process."""
        return b""

    def seek(self, position: bytes) -> None:  # noqa: B027
        """Continue at `position`, or at the oldest available sample if `position` is empty."""
