"""A phase in which further downloads raise a generated fleet's rate above the capacity."""

from dataclasses import dataclass

import numpy as np

from sparsefed.benchmark.device_table import Rows
from sparsefed.errors import InputError


@dataclass(frozen=True)
class Overload:
    factor: float
    """On the fleet's mean rate."""
    start_seconds: float
    duration_seconds: float

    def __post_init__(self) -> None:
        if self.factor < 1:
            raise InputError(f"overload_factor {self.factor:g} must be at least 1")

    def includes_round(self, slot: int, round_seconds: float) -> bool:
        return 0 <= slot * round_seconds - self.start_seconds < self.duration_seconds


def summarize_overload(contacts: Rows) -> dict[str, float]:
    """Return the figures of the time in which the contacts with `is_sheddable` started, if any."""
    sheddable = contacts[contacts["is_sheddable"]]
    if len(sheddable) < 2:
        return {}
    start_time, end_time = sheddable["start_time"].min(), sheddable["start_time"].max()
    is_started = (start_time <= contacts["start_time"]) & (contacts["start_time"] <= end_time)
    end_times = contacts["start_time"] + contacts["contact_seconds"]
    is_answered = (start_time <= end_times) & (end_times <= end_time) & ~contacts["has_failed"]
    turns = contacts[is_started & ~contacts["is_sheddable"]]
    unsent_count = np.count_nonzero(sheddable["has_failed"] & (sheddable["retry_count"] == 0))
    seconds = float(end_time - start_time)
    return {
        "overload_offered_per_second": int(is_started.sum() - unsent_count) / seconds,
        "overload_answered_per_second": int(is_answered.sum()) / seconds,
        "overload_unsent_count": int(unsent_count),
        "overload_update_share": int(np.count_nonzero(turns["acknowledged_shell_count"]))
        / max(len(turns), 1),
    }
