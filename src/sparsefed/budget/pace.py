"""How often devices train: most often while the model is new, and least once it has converged."""

from enum import StrEnum

from sparsefed.budget.settings import Settings
from sparsefed.units import SECONDS_PER_DAY

NORMAL_DAILY_CONTACTS = 32.0
"""Bounds a device's training time and flash writes when the budget would pay for more."""
PEAK_DAY_CONTACT_COUNT = 43
"""The same bound for the day that contains the fast pace."""
FAST_DAILY_CONTACTS = 240.0
FAST_ROUND_FACTOR = 1 / 3
"""On the shortest round. More versions gain more than the local steps that slow devices omit."""
FAST_BUDGET_SHARE = 0.75
"""The share of a day's bytes that the fast pace may spend."""
_SMALLEST_FAST_BUDGET_SHARE = 0.45
_REDUCED_PACE_BYTES = 25_000
"""Five contacts, for devices that are too slow for the fast rounds, and to find faulty ones."""
_FAST_SECONDS_RANGE = 0.05 * SECONDS_PER_DAY, 0.1 * SECONDS_PER_DAY
SLOW_PACE_FACTOR = 4.0
"""Rounds are this many times as long, with the same cohort."""
_MINIMUM_SLOW_DAILY_CONTACTS = 4
# At the slow pace, a fleet that is larger than training needs gets this share of the deltas' bytes.
_SETTLED_DOWNLINK_SHARE = 0.4
_MINIMUM_SETTLED_DAILY_BYTES = 200_000
_SETTLED_DEAD_ZONE_FACTOR = 1.25


class Pace(StrEnum):
    FAST = "fast"
    REDUCED = "reduced"  # For the rest of its day, repays what the fast pace has borrowed.
    NORMAL = "normal"
    SLOW = "slow"

    @property
    def is_first_day(self) -> bool:
        return self in (Pace.FAST, Pace.REDUCED)


def is_pace_automatic(settings: Settings) -> bool:
    """Return False if the operator has chosen the round length or the number of contacts.

    With local privacy, no report shows the progress, and a device has no second update.
    """
    is_chosen = settings.round_seconds or settings.get_recipe().maximum_daily_contacts
    return not is_chosen and settings.privacy_epsilon is None


def _choose_budget_share(daily_bytes: int) -> float:
    share = 1 - _REDUCED_PACE_BYTES / daily_bytes
    return min(max(share, _SMALLEST_FAST_BUDGET_SHARE), FAST_BUDGET_SHARE)


def choose_fast_seconds(daily_bytes: int, affordable_count: float) -> float:
    """Return the duration of the fast pace, if every tier can afford so many contacts a day."""
    fast_count = _choose_budget_share(daily_bytes) * affordable_count
    seconds = fast_count / FAST_DAILY_CONTACTS * SECONDS_PER_DAY
    return min(max(seconds, _FAST_SECONDS_RANGE[0]), _FAST_SECONDS_RANGE[1])


def is_fast_pace_affordable(fast_seconds: float) -> bool:
    """Return whether the budget pays for a fast pace of the full length."""
    return fast_seconds >= _FAST_SECONDS_RANGE[1]


def limit_daily_contacts(
    settings: Settings, pace: Pace, fast_seconds: float, daily_bytes: int, affordable_count: float
) -> float:
    """Return the rate of contacts of a device whose budget pays for `affordable_count` a day."""
    if settings.round_seconds is not None:
        return affordable_count
    limit = settings.get_recipe().maximum_daily_contacts or NORMAL_DAILY_CONTACTS
    fast_share = fast_seconds / SECONDS_PER_DAY
    fast_count = min(
        _choose_budget_share(daily_bytes) * affordable_count, fast_share * FAST_DAILY_CONTACTS
    )
    if pace == Pace.FAST:
        return fast_count / fast_share
    if pace == Pace.REDUCED:
        return (min(affordable_count, PEAK_DAY_CONTACT_COUNT) - fast_count) / (1 - fast_share)
    return min(affordable_count, limit)


def choose_slow_factor(daily_contact_count: float) -> float:
    """Return the factor on the round length for devices that can afford so many contacts."""
    return min(max(daily_contact_count / _MINIMUM_SLOW_DAILY_CONTACTS, 1), SLOW_PACE_FACTOR)


def choose_settled_share(daily_downlink_bytes: float) -> float:
    """Return the share of the slow pace's downloads that a large fleet keeps, to save egress."""
    share = _MINIMUM_SETTLED_DAILY_BYTES / max(daily_downlink_bytes, 1)
    return min(max(share, _SETTLED_DOWNLINK_SHARE), 1)


def widen_dead_zone(dead_zone: float, settled_share: float) -> float:
    """A settled model seldom reaches its limit on the moves, so only this reduces their bytes."""
    progress = (1 - settled_share) / (1 - _SETTLED_DOWNLINK_SHARE)
    return dead_zone * (1 + progress * (_SETTLED_DEAD_ZONE_FACTOR - 1))


def compute_downlink_factor(pace: Pace, fast_seconds: float, daily_bytes: int) -> float:
    """Return the rate at which `pace` spends the downlink's bytes, relative to the normal one."""
    fast_share = fast_seconds / SECONDS_PER_DAY
    budget_share = _choose_budget_share(daily_bytes)
    factors = {
        Pace.FAST: budget_share / fast_share,
        Pace.REDUCED: (1 - budget_share) / (1 - fast_share),
    }
    return factors.get(pace, 1.0)
