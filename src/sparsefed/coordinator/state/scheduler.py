"""The round schedule: a pure function of the plan, so any gateway can name a device's next slot.

Each tier's ranks form a ring, and each slot contacts the next range of that ring. Enrollment
interleaves the sites when it assigns ranks, so every slot draws on many sites.
`Plan.training_share` of those contacts are turns, which form the slot's cohort, and the others only
download. The turns are evenly spaced among the ranks, and shift by one rank with each lap.
A plan for fewer devices than are enrolled has smaller rings, around which the ranks wrap.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

from sparsefed.budget.plan import Plan

# Rates are fractions with this denominator, so that slot boundaries are exact integers.
_DENOMINATOR = 1 << 20
# Check-ins start after the previous version is normally published, and leave time for training.
_FIRST_CHECK_IN_SHARE = 0.03
_CHECK_IN_SPREAD_SHARE = 0.12
# Keeps a computed slot boundary from rounding into the adjacent slot.
_TOLERANCE_SECONDS = 1e-4
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class ScheduledContact(NamedTuple):
    slot: int
    is_turn: bool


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
        """Return the time from one scheduled contact of a device to the next."""
        return self.plan.get_contact_slots(tier) * self.plan.round_seconds

    def get_check_in_time(self, slot: int, rank: int, is_download_only: bool = False) -> float:
        spread_share = 1 - _FIRST_CHECK_IN_SHARE if is_download_only else _CHECK_IN_SPREAD_SHARE
        share = _FIRST_CHECK_IN_SHARE + spread_share * (rank * _GOLDEN_RATIO % 1)
        return self.get_slot_start(slot) + share * self.plan.round_seconds

    def find_next_contact(self, tier: int, rank: int, first_slot: int) -> ScheduledContact:
        """Return the device's first scheduled contact from `first_slot` on."""
        position = self._find_position(tier, rank, first_slot)
        return ScheduledContact(self._get_slot_at(tier, position), self.is_turn(tier, position))

    def find_next_slot(self, tier: int, rank: int, first_slot: int) -> int:
        """Return the first slot from `first_slot` on that selects the device for training."""
        position = self._find_position(tier, rank, first_slot)
        index, numerator = self._get_turn_index(tier, position), self._turn_numerator
        lap_count = ((self._count_turns(index) + 1) * _DENOMINATOR - 1) // numerator - index
        return self._get_slot_at(tier, position + lap_count * self._get_ring_size(tier))

    def is_scheduled(self, tier: int, rank: int, slot: int) -> bool:
        """Return whether the device is in the cohort of `slot`."""
        return self.find_next_slot(tier, rank, slot) == slot

    def get_ring_positions(self, tier: int, slot: int) -> range:
        """Return the ranks that `slot` contacts, before they wrap around the ring."""
        return range(self._get_ring_position(tier, slot), self._get_ring_position(tier, slot + 1))

    def is_turn(self, tier: int, position: int) -> bool:
        index = self._get_turn_index(tier, position)
        return self._count_turns(index + 1) > self._count_turns(index)

    def count_cohort(self, slot: int) -> int:
        """Return the number of devices that `slot` selects."""
        count = 0
        for tier, tier_plan in self.plan.tiers.items():
            positions = self.get_ring_positions(tier, slot)
            while positions and tier_plan.device_count:
                lap = positions[: tier_plan.device_count - positions[0] % tier_plan.device_count]
                index = self._get_turn_index(tier, lap[0])
                count += self._count_turns(index + len(lap)) - self._count_turns(index)
                positions = positions[len(lap) :]
        return count

    @property
    def _turn_numerator(self) -> int:
        return max(1, round(self.plan.training_share * _DENOMINATOR))

    def _get_turn_index(self, tier: int, position: int) -> int:
        # Without the origin, each new schedule would start with the same devices.
        return sum(divmod(position, self._get_ring_size(tier))) + int(self.origin)

    def _count_turns(self, end_index: int) -> int:
        return end_index * self._turn_numerator // _DENOMINATOR

    def _find_position(self, tier: int, rank: int, first_slot: int) -> int:
        position = self._get_ring_position(tier, first_slot)
        return position + (rank - position) % self._get_ring_size(tier)

    def _get_slot_at(self, tier: int, position: int) -> int:
        return position * _DENOMINATOR // self._get_contact_numerator(tier)

    def _get_ring_position(self, tier: int, slot: int) -> int:
        return -(-slot * self._get_contact_numerator(tier) // _DENOMINATOR)

    def _get_contact_numerator(self, tier: int) -> int:
        contact_count = self._get_ring_size(tier) / self.plan.get_contact_slots(tier)
        return max(1, round(contact_count * _DENOMINATOR))

    def _get_ring_size(self, tier: int) -> int:
        return max(self.plan.tiers[tier].device_count, 1)
