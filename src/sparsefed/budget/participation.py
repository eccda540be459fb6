"""Keeps a remnant of the fleet from undoing what the whole fleet has learned.

A device contributes once to a version, so a quorum above the remnant's size stops training and
discards nothing. journal/participation.md has the alternatives.
"""

import math

import msgspec

from sparsefed.units import SECONDS_PER_DAY

_REQUIRED_SHARE = 0.5
# The smaller a remnant is, the longer it takes to count as the whole fleet.
_HALF_LIFE_SECONDS = 7 * SECONDS_PER_DAY
# Half of this many devices train a model as well as any larger fleet.
_MAXIMUM_PEAK_COUNT = 4_000
_TOLERATED_GROWTH_FACTOR = 1.1  # Saves writes of the control record.


class ParticipationPeak(msgspec.Struct, frozen=True):
    """The most devices that have trained the current model at one time."""

    device_count: float = 0.0
    time: float = 0.0
    """`device_count` decays from this time on."""
    required_count: int = 0
    """While too few of them take part: the minimum of the automatic quorum. Otherwise 0."""


def can_peak_grow(peak: ParticipationPeak, enrolled_count: int, now: float) -> bool:
    maximum_count = min(enrolled_count, _MAXIMUM_PEAK_COUNT)
    return _TOLERATED_GROWTH_FACTOR * _compute_decayed_count(peak, now) < maximum_count


def compute_required_count(peak: ParticipationPeak, now: float) -> int:
    """Return the number of participants below which training waits at the time `now`."""
    return math.ceil(_REQUIRED_SHARE * _compute_decayed_count(peak, now))


def _compute_decayed_count(peak: ParticipationPeak, now: float) -> float:
    return peak.device_count * math.pow(0.5, max(now - peak.time, 0) / _HALF_LIFE_SECONDS)


def update_peak(
    peak: ParticipationPeak,
    contributor_count: int,
    present_count: int,
    now: float,
    backing_off_count: int = 0,
) -> ParticipationPeak:
    """Return `peak` itself unless it has changed enough to be stored again.

    `contributor_count` devices have trained the model and are neither revoked nor quarantined.
    `present_count` of them take part at the time `now`. `backing_off_count` more are absent only
    because of the cluster's own outage, so they neither start nor end the wait.
    """
    decayed_count = _compute_decayed_count(peak, now)
    count = min(max(decayed_count, present_count), contributor_count, _MAXIMUM_PEAK_COUNT)
    required_count = math.ceil(_REQUIRED_SHARE * count)
    if present_count + (0 if peak.required_count else backing_off_count) >= required_count:
        required_count = 0
    is_near = decayed_count <= count <= _TOLERATED_GROWTH_FACTOR * decayed_count
    if is_near and required_count == peak.required_count:
        return peak
    return ParticipationPeak(count, now, required_count)
