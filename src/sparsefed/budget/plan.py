"""The planner's result: the round schedule and the byte limits of both directions."""

import math

import msgspec

from sparsefed.budget.pace import Pace, compute_downlink_factor
from sparsefed.budget.privacy import PrivacyPlan
from sparsefed.budget.recipe import Recipe
from sparsefed.units import SECONDS_PER_DAY

BOOST_SECONDS = 3_600
"""The time constant of `Recipe.initial_move_boost`."""
RETAINED_VERSION_COUNT = 1024
"""At least this many of the newest versions can be downloaded, exported and rolled back to."""
MAXIMUM_RETAINED_VERSION_COUNT = 16_384
"""Bounds the disk use of a window that extends to the last good version, or for slow downloads."""
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class TierPlan(msgspec.Struct, frozen=True, kw_only=True):
    """The schedule of one memory tier."""

    device_count: int
    period_slots: float
    """On average, a device is selected once in this many rounds; at least 1."""
    later_period_seconds: float | None = None
    """At the fast pace: the time between two contacts of a device once that pace has ended."""


class ShellPlan(msgspec.Struct, frozen=True, kw_only=True):
    """The limits of one shell's delta, and of an update whose widest shell is this one."""

    move_limit: float
    """The most indices of the shell that a version changes, as a mean over versions."""
    version_bytes: float
    """The expected download per version, for a device that synchronizes on schedule."""
    nonzero_count: int
    upload_bytes: int
    """An upper bound on the update's payload."""
    norm_bound: int
    """An upper bound on the decoded update's Euclidean norm, in fixed-point units."""


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """A static schedule that spends each device's budget evenly over the day."""

    daily_bytes: int
    round_seconds: float
    quorum: int
    contact_overhead_bytes: int
    maximum_shell_count: int
    tiers: dict[int, TierPlan]
    shells: list[ShellPlan]
    recipe: Recipe
    pace: Pace = Pace.NORMAL
    contacts_per_turn: int = 1
    """One in this many scheduled contacts is a turn to train. The others only download."""
    wide_round_share: float = 1.0
    """The share of the rounds in which devices train their outer shells too."""
    input_noise: float = 1.0
    """The factor on the noise with which devices keep the model from memorizing their rows."""
    fast_seconds: float = 7_200.0
    """The duration of the fast pace. The default is that of release 0.2.0."""
    is_outdated: bool = False
    """True if a migration has changed the settings, until the leader plans again."""
    minimum_update_count: int = 0
    """A version moves no published weight of a shell that fewer of its updates cover."""
    privacy: PrivacyPlan | None = None
    """Set if, and only if, the cluster has local differential privacy."""
    budget_share: float = 1.0
    """The part of `daily_bytes` that this plan spends. Other models have the rest."""

    @property
    def share_bytes(self) -> int:
        return int(self.budget_share * self.daily_bytes)

    @property
    def rounds_per_day(self) -> float:
        return SECONDS_PER_DAY / self.round_seconds

    @property
    def cohort_size(self) -> float:
        """The mean number of devices selected per round."""
        return sum(tier.device_count / tier.period_slots for tier in self.tiers.values())

    @property
    def contacts_per_round(self) -> float:
        return self.cohort_size * self.contacts_per_turn

    def get_contact_slots(self, tier: int) -> float:
        """Return the number of rounds from one scheduled contact of a device to the next."""
        return max(self.tiers[tier].period_slots / self.contacts_per_turn, 1.0)

    def count_trained_shells(self, version: int) -> int:
        """Return the widest slice that devices train in the step from `version`."""
        # A fixed interval could be a multiple of a tier's period, and select the same devices.
        is_wide = version * _GOLDEN_RATIO % 1 < self.wide_round_share
        return self.maximum_shell_count if is_wide else 1

    def compute_move_limit(self, shell: int, version: int) -> int:
        """Return the most indices of `shell` that the step from `version` may change.

        Learning is limited by the downlink only at first, so the first versions get more moves.
        The reserve pays for them: in all, they equal `initial_move_boost` hours of deltas.
        """
        if shell >= self.count_trained_shells(version):
            return 0
        move_limit = self.shells[shell].move_limit / (self.wide_round_share if shell else 1)
        downlink_factor = compute_downlink_factor(self.pace, self.fast_seconds, self.share_bytes)
        boost = self.recipe.initial_move_boost / max(downlink_factor, 1)
        boost_versions = BOOST_SECONDS / self.round_seconds

        def count_moves_before(end: int) -> int:
            extra_versions = -boost_versions * math.expm1(-end / boost_versions)
            total_versions = end + boost * extra_versions
            return int(move_limit * total_versions)

        return count_moves_before(version + 1) - count_moves_before(version)
