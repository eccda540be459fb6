"""The round schedule: a pure function of the plan, so any gateway can name a device's next slot.

Each tier's ranks form a ring, and each slot selects the next range of that ring. Enrollment
interleaves the sites when it assigns ranks, so every slot draws on many sites.
A plan for fewer devices than are enrolled has smaller rings, around which the ranks wrap.
"""

import math
from dataclasses import dataclass

from sparsefed.budget.plan import Plan

# Cohort sizes are fractions with this denominator, so that slot boundaries are exact integers.
_COHORT_DENOMINATOR = 1 << 20
# Check-ins start after the previous version is normally published, and leave time for training.
_FIRST_CHECK_IN_SHARE = 0.03
_CHECK_IN_SPREAD_SHARE = 0.12
# Keeps a computed slot boundary from rounding into the adjacent slot.
_TOLERANCE_SECONDS = 1e-4
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


@dataclass(frozen=True)
class Schedule:
    plan: Plan
    origin: float

    def get_slot(self, time: float) -> int:
        return math.floor((time - self.origin + _TOLERANCE_SECONDS) / self.plan.round_seconds)

    def get_first_slot_from(self, time: float) -> int:
        """Return the first slot that does not start before `time`."""
        return math.ceil((time - self.origin - _TOLERANCE_SECONDS) / self.plan.round_seconds)

    def get_slot_start(self, slot: int) -> float:
        return self.origin + slot * self.plan.round_seconds

    def get_deadline(self, time: float) -> float:
        """Return the end of the slot that contains `time`."""
        return self.get_slot_start(self.get_slot(time) + 1)

    def get_period_seconds(self, tier: int) -> float:
        return self.plan.tiers[tier].period_slots * self.plan.round_seconds

    def get_check_in_time(self, slot: int, rank: int) -> float:
        share = _FIRST_CHECK_IN_SHARE + _CHECK_IN_SPREAD_SHARE * (rank * _GOLDEN_RATIO % 1)
        return self.get_slot_start(slot) + share * self.plan.round_seconds

    def find_next_slot(self, tier: int, rank: int, first_slot: int) -> int:
        """Return the first slot from `first_slot` on that selects the device."""
        position = self._get_ring_position(tier, first_slot)
        position += (rank - position) % self._get_ring_size(tier)
        return position * _COHORT_DENOMINATOR // self._get_cohort_numerator(tier)

    def is_scheduled(self, tier: int, rank: int, slot: int) -> bool:
        return self.find_next_slot(tier, rank, slot) == slot

    def get_ring_positions(self, tier: int, slot: int) -> range:
        """Return the ranks that `slot` selects, before they wrap around the ring."""
        return range(self._get_ring_position(tier, slot), self._get_ring_position(tier, slot + 1))

    def count_cohort(self, slot: int) -> int:
        """Return the number of devices that `slot` selects."""
        return sum(
            len(self.get_ring_positions(tier, slot))
            for tier, tier_plan in self.plan.tiers.items()
            if tier_plan.device_count
        )

    def _get_ring_position(self, tier: int, slot: int) -> int:
        return -(-slot * self._get_cohort_numerator(tier) // _COHORT_DENOMINATOR)

    def _get_cohort_numerator(self, tier: int) -> int:
        cohort_size = self._get_ring_size(tier) / self.plan.tiers[tier].period_slots
        return max(1, round(cohort_size * _COHORT_DENOMINATOR))

    def _get_ring_size(self, tier: int) -> int:
        return max(self.plan.tiers[tier].device_count, 1)
