"""How often devices train: most often while the model is new, and least once it has converged."""

from enum import StrEnum

from sparsefed.budget.settings import Settings
from sparsefed.units import SECONDS_PER_DAY

NORMAL_DAILY_CONTACTS = 32.0
"""Bounds a device's training time and flash writes when the budget would pay for more."""
FAST_DAILY_CONTACTS = 240.0
FAST_PACE_SECONDS = 4_320
FAST_ROUND_FACTOR = 1 / 3
"""On the shortest round. More versions gain more than the local steps that slow devices omit."""
FAST_BUDGET_SHARE = 0.45
"""The fast pace may spend this share of a day's bytes, or all that the normal pace leaves."""
_FAST_DAY_SHARE = FAST_PACE_SECONDS / SECONDS_PER_DAY
SLOW_PACE_FACTOR = 4.0
"""Rounds are this many times as long, with the same cohort and move limits."""


class Pace(StrEnum):
    FAST = "fast"
    REDUCED = "reduced"  # For the rest of its day, repays what the fast pace has borrowed.
    NORMAL = "normal"
    SLOW = "slow"


def is_pace_automatic(settings: Settings) -> bool:
    """Return False if the operator has chosen the round length or the number of contacts."""
    return settings.round_seconds is None and settings.get_recipe().maximum_daily_contacts is None


def limit_daily_contacts(settings: Settings, pace: Pace, affordable_count: float) -> float:
    """Return the rate of contacts of a device whose budget pays for `affordable_count` a day."""
    if settings.round_seconds is not None:
        return affordable_count
    limit = settings.get_recipe().maximum_daily_contacts or NORMAL_DAILY_CONTACTS
    count = min(affordable_count, limit)
    if pace not in (Pace.FAST, Pace.REDUCED):
        return count
    surplus_count = affordable_count - (1 - _FAST_DAY_SHARE) * count
    fast_count = max(surplus_count, FAST_BUDGET_SHARE * affordable_count)
    fast_count = min(fast_count, _FAST_DAY_SHARE * FAST_DAILY_CONTACTS)
    if pace == Pace.FAST:
        return fast_count / _FAST_DAY_SHARE
    return count - max(fast_count - surplus_count, 0) / (1 - _FAST_DAY_SHARE)


def get_downlink_factor(pace: Pace) -> float:
    """Return the rate at which `pace` spends the downlink's bytes, relative to the normal one."""
    factors = {
        Pace.FAST: FAST_BUDGET_SHARE / _FAST_DAY_SHARE,
        Pace.REDUCED: (1 - FAST_BUDGET_SHARE) / (1 - _FAST_DAY_SHARE),
    }
    return factors.get(pace, 1.0)
