"""Chooses the pace from the errors that devices report, in percent of persistence's error."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from sparsefed.budget.pace import Pace
from sparsefed.units import SECONDS_PER_HOUR

SAMPLE_INTERVAL_SECONDS = 6 * SECONDS_PER_HOUR
"""A device reports its error this often."""

_MINIMUM_REPORT_COUNT = 5
_PERCENT_LIMITS = (0, 150)  # A few broken devices must not move the mean.
_SAMPLE_WEIGHT = 0.4
_MINIMUM_IMPROVEMENT_PERCENT = 1.0
_MINIMUM_SHIFT_PERCENT = 5.0  # A weekend alone moves the mean by about 4.
_FLEET_GROWTH_FACTOR = 1.5
_STEADY_SAMPLE_COUNT = 4
# Where the budget limits the contacts, the error falls for days by less than the reports can show.
_BUDGET_LIMITED_SAMPLE_COUNT = 20


class Progress(msgspec.Struct, frozen=True):
    """The pace, and the statistics from which the next one follows."""

    pace: Pace = Pace.NORMAL
    sample_time: float = 0.0
    sample_version: int = 0
    sample_count: int = 0
    steady_count: int = 0
    """The samples since the error last changed."""
    error_percent: float = 0.0
    """The fleet's mean, smoothed over the samples."""
    reference_percent: float = 0.0
    """`error_percent` at its last change, or at the start of the slow pace."""
    reference_report_count: int = 0
    is_fast_pace_deferred: bool = False
    """Whether the fast pace is still to come, because most devices have had no data for it."""
    fast_start_age: int = 0
    """The model's age at the start of a deferred fast pace."""


def advance_progress(
    progress: Progress, percents: Sequence[int], is_budget_limited: bool
) -> Progress:
    """Return `progress` after a sample with the latest report of each device."""
    if len(percents) < _MINIMUM_REPORT_COUNT:
        return replace(progress, pace=Pace.NORMAL, steady_count=0)
    values = np.clip(percents, *_PERCENT_LIMITS)
    standard_error = float(values.std()) / math.sqrt(len(values))
    weight = _SAMPLE_WEIGHT if progress.sample_count else 1.0
    percent = weight * float(values.mean()) + (1 - weight) * progress.error_percent
    progress = replace(progress, error_percent=percent, sample_count=progress.sample_count + 1)
    rebased = replace(progress, reference_percent=percent, reference_report_count=len(values))

    is_slow, improvement = progress.pace == Pace.SLOW, progress.reference_percent - percent
    if (
        abs(improvement) > max(_MINIMUM_SHIFT_PERCENT, 2 * standard_error)
        or (not is_slow and improvement > max(_MINIMUM_IMPROVEMENT_PERCENT, standard_error))
        or len(values) > _FLEET_GROWTH_FACTOR * progress.reference_report_count
    ):
        return replace(rebased, pace=Pace.NORMAL, steady_count=0)
    is_warming_up = is_budget_limited and progress.sample_count < _BUDGET_LIMITED_SAMPLE_COUNT
    if is_slow or is_warming_up or progress.steady_count + 1 < _STEADY_SAMPLE_COUNT:
        return replace(progress, steady_count=progress.steady_count + 1)
    return replace(rebased, pace=Pace.SLOW)
