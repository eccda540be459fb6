"""How often devices train: most often while the model is new, and least once it has converged."""

from enum import StrEnum

from sparsefed.budget.settings import Settings
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

NORMAL_DAILY_CONTACTS = 32.0
"""Bounds a device's training time and flash writes when the budget would pay for more."""
FAST_DAILY_CONTACTS = 160.0
FAST_PACE_SECONDS = 2 * SECONDS_PER_HOUR
PEAK_DAY_CONTACT_COUNT = NORMAL_DAILY_CONTACTS + (
    (FAST_DAILY_CONTACTS - NORMAL_DAILY_CONTACTS) * FAST_PACE_SECONDS / SECONDS_PER_DAY
)
"""The most contacts of the day that contains the fast pace."""
SLOW_PACE_FACTOR = 4.0
"""Rounds are this many times as long, with the same cohort and move limits."""


class Pace(StrEnum):
    FAST = "fast"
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
    if pace != Pace.FAST:
        return count
    # The fast pace spends only what the normal one leaves of a day's budget.
    extra_count = (affordable_count - count) * SECONDS_PER_DAY / FAST_PACE_SECONDS
    return min(count + extra_count, FAST_DAILY_CONTACTS)
