"""The round schedule: a pure function of the plan, so any gateway can name a device's next slot.

Each tier's ranks form a ring, and each slot contacts the next range of that ring. Enrollment
interleaves the sites when it assigns ranks, so every slot draws on many sites.
A plan for fewer devices than are enrolled has smaller rings, around which the ranks wrap.

In each block of `Plan.contacts_per_turn` ranks, one has turns and the others only download. That
group changes after a number of laps of the ring. A residual helps only a device that has several
turns in a row, so the groups of a large fleet change rarely. See journal/synchronization.md.
"""

import math
import zlib
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from sparsefed.budget.plan import Plan

# Rates are fractions with this denominator, so that slot boundaries are exact integers.
_DENOMINATOR = 1 << 20
# Check-ins start after the previous version is normally published, and leave time for training.
_FIRST_CHECK_IN_SHARE = 0.03
_CHECK_IN_SPREAD_SHARE = 0.12
# Keeps a computed slot boundary from rounding into the adjacent slot.
_TOLERANCE_SECONDS = 1e-4
# A group of this many devices has enough data to train alone for a while.
_MINIMUM_LASTING_GROUP_SIZE = 20_000
_GROUP_LAP_COUNT = 32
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
        if change_count := -self._get_group_index(tier, position) % self.plan.contacts_per_turn:
            ring_size, lap_count = self._get_ring_size(tier), self._group_lap_count
            position += (change_count * lap_count - position // ring_size % lap_count) * ring_size
        return self._get_slot_at(tier, position)

    def is_scheduled(self, tier: int, rank: int, slot: int) -> bool:
        """Return whether the device is in the cohort of `slot`."""
        position = self._find_position(tier, rank, slot)
        return self.is_turn(tier, position) and self._get_slot_at(tier, position) == slot

    def get_ring_positions(self, tier: int, slot: int) -> range:
        """Return the ranks that `slot` contacts, before they wrap around the ring."""
        return range(self._get_ring_position(tier, slot), self._get_ring_position(tier, slot + 1))

    def is_turn(self, tier: int, position: int) -> bool:
        return self._get_group_index(tier, position) % self.plan.contacts_per_turn == 0

    def count_cohort(self, slot: int) -> int:
        """Return the number of devices that `slot` selects."""
        count = 0
        for tier, tier_plan in self.plan.tiers.items():
            positions = self.get_ring_positions(tier, slot)
            while positions and tier_plan.device_count:
                lap = positions[: tier_plan.device_count - positions[0] % tier_plan.device_count]
                count += self._count_earlier_turns(tier, lap[-1]) + self.is_turn(tier, lap[-1])
                count -= self._count_earlier_turns(tier, lap[0])
                positions = positions[len(lap) :]
        return count

    def _count_earlier_turns(self, tier: int, position: int) -> int:
        """Count the turns before `position` in its lap."""
        block_size = self.plan.contacts_per_turn
        block, offset = divmod(position % self._get_ring_size(tier), block_size)
        return block + (0 < self._get_group_index(tier, position) % block_size <= offset)

    @cached_property
    def _group_lap_count(self) -> int:
        device_count = sum(tier.device_count for tier in self.plan.tiers.values())
        is_large = device_count >= _MINIMUM_LASTING_GROUP_SIZE * self.plan.contacts_per_turn
        return _GROUP_LAP_COUNT if is_large and self.plan.privacy is None else 1

    def _get_group_index(self, tier: int, position: int) -> int:
        lap, rank = divmod(position, self._get_ring_size(tier))
        # Ranks repeat the order of the sites, so equal offsets in all blocks would select only some
        # sites. Without the origin, each new schedule would start with the same group.
        offset = zlib.crc32(b"%d %d" % (self.origin, rank // self.plan.contacts_per_turn))
        return rank + lap // self._group_lap_count + offset

    def _find_position(self, tier: int, rank: int, first_slot: int) -> int:
        position = self._get_ring_position(tier, first_slot)
        return position + (rank - position) % self._get_ring_size(tier)

    def _get_slot_at(self, tier: int, position: int) -> int:
        return position * _DENOMINATOR // self._contact_numerators[tier]

    def _get_ring_position(self, tier: int, slot: int) -> int:
        return -(-slot * self._contact_numerators[tier] // _DENOMINATOR)

    @cached_property
    def _contact_numerators(self) -> dict[int, int]:
        """By tier, the contacts of a slot."""
        counts = {
            t: self._get_ring_size(t) / self.plan.get_contact_slots(t) for t in self.plan.tiers
        }
        return {tier: max(1, round(count * _DENOMINATOR)) for tier, count in counts.items()}

    def _get_ring_size(self, tier: int) -> int:
        return max(self.plan.tiers[tier].device_count, 1)
