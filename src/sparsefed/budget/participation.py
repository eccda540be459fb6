"""Decides which devices the plan counts on, and suspends training while too few take part.

A small part of a trained fleet would undo what the whole fleet has learned. So the leader stores
the peak number of contributors, and compares each count with half of it. While training is
suspended, that half is the automatic quorum. A device contributes once to a version, so this stops
training and discards nothing.

Devices that back off after the cluster's own outage keep the state as it is, for one period between
two contacts. The others then have about one turn each, as they do until any absence is noticed.
So do all silent devices after a restore, which has lost their check-ins since the backup, and
devices that their wire meters have stopped, until the next day: they have used their budget.
journal/participation.md has the alternatives.
"""

import math
from collections.abc import Mapping
from enum import Enum, auto
from typing import NamedTuple

import msgspec

from sparsefed.units import SECONDS_PER_DAY

NEGLIGIBLE_ABSENT_SHARE = 0.25
"""With fewer absent devices than this, the plan is that of all enrolled ones."""
# A plan tolerates this relative error, because its quorum is far below its cohort.
_TOLERATED_SHARE = 0.4
_REQUIRED_SHARE = 0.5
# The fewer devices remain, the longer they take to count as the whole fleet.
_HALF_LIFE_SECONDS = 7 * SECONDS_PER_DAY
# Half of this many devices train a model as well as any larger fleet.
_MAXIMUM_PEAK_COUNT = 4_000
_TOLERATED_GROWTH_FACTOR = 1.1  # Saves writes of the control record.


class TrainingState(Enum):
    ACTIVE = auto()
    SUSPENDED = auto()


class Availability(Enum):
    """How the contributors compare with the required count."""

    SUFFICIENT = auto()
    RETURNING = auto()
    """Sufficient only with those whose absence has a known cause and end."""
    INSUFFICIENT = auto()


TRANSITIONS = {
    (TrainingState.ACTIVE, Availability.SUFFICIENT): TrainingState.ACTIVE,
    (TrainingState.ACTIVE, Availability.RETURNING): TrainingState.ACTIVE,
    (TrainingState.ACTIVE, Availability.INSUFFICIENT): TrainingState.SUSPENDED,
    (TrainingState.SUSPENDED, Availability.SUFFICIENT): TrainingState.ACTIVE,
    (TrainingState.SUSPENDED, Availability.RETURNING): TrainingState.SUSPENDED,
    (TrainingState.SUSPENDED, Availability.INSUFFICIENT): TrainingState.SUSPENDED,
}


class ContributorCounts(NamedTuple):
    """Of the devices that have trained the model, and are neither revoked nor quarantined."""

    total: int
    present: int
    returning: int

    def classify_availability(self, required_count: int) -> Availability:
        if self.present >= required_count:
            return Availability.SUFFICIENT
        is_expected = self.present + self.returning >= required_count
        return Availability.RETURNING if is_expected else Availability.INSUFFICIENT


class ParticipationPeak(msgspec.Struct, frozen=True):
    """The most devices that have trained the current model at one time."""

    device_count: float = 0.0
    time: float = 0.0
    """`device_count` decays from this time on."""
    required_count: int = 0
    """While training is suspended: the minimum of the automatic quorum. Otherwise 0."""

    @property
    def state(self) -> TrainingState:
        return TrainingState.SUSPENDED if self.required_count else TrainingState.ACTIVE


def can_peak_grow(peak: ParticipationPeak, enrolled_count: int, now: float) -> bool:
    maximum_count = min(enrolled_count, _MAXIMUM_PEAK_COUNT)
    return _TOLERATED_GROWTH_FACTOR * _compute_decayed_count(peak, now) < maximum_count


def compute_required_count(peak: ParticipationPeak, now: float) -> int:
    """Return the number of participants below which training is suspended at the time `now`."""
    return math.ceil(_REQUIRED_SHARE * _compute_decayed_count(peak, now))


def _compute_decayed_count(peak: ParticipationPeak, now: float) -> float:
    return peak.device_count * math.pow(0.5, max(now - peak.time, 0) / _HALF_LIFE_SECONDS)


def update_peak(
    peak: ParticipationPeak, counts: ContributorCounts, now: float
) -> ParticipationPeak:
    """Return `peak` itself unless it has changed enough to be stored again."""
    decayed_count = _compute_decayed_count(peak, now)
    count = min(max(decayed_count, counts.present), counts.total, _MAXIMUM_PEAK_COUNT)
    required_count = math.ceil(_REQUIRED_SHARE * count)
    if (
        TRANSITIONS[peak.state, counts.classify_availability(required_count)]
        is TrainingState.ACTIVE
    ):
        required_count = 0
    is_near = decayed_count <= count <= _TOLERATED_GROWTH_FACTOR * decayed_count
    if is_near and required_count == peak.required_count:
        return peak
    return ParticipationPeak(count, now, required_count)


def choose_participant_counts(
    enrolled_counts: Mapping[int, int],
    planned_counts: dict[int, int] | None,
    counts: dict[int, int],
) -> dict[int, int] | None:
    """Return the next `planned_counts`, by tier, which follow only a large change of `counts`.

    None means all enrolled devices.
    """

    def is_near(other_counts: Mapping[int, int], share: float) -> bool:
        error = sum(abs(counts[tier] - count) for tier, count in other_counts.items())
        return error <= share * sum(other_counts.values())

    # After a total outage, the devices that return are most likely the same ones.
    if not any(counts.values()):
        return planned_counts
    if is_near(enrolled_counts, NEGLIGIBLE_ABSENT_SHARE):
        return None
    if is_near(planned_counts or enrolled_counts, _TOLERATED_SHARE):
        return planned_counts
    return counts
