"""Decides which devices of a generated fleet contact the cluster in each round, and when."""

import math

import numpy as np
from numpy.typing import NDArray

from sparsefed.benchmark.contacts import ARRIVAL_DTYPE, FinishedContacts
from sparsefed.benchmark.device_table import DeviceTable, Numbers, Rows
from sparsefed.benchmark.sites import Sites
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.device.schedule import QUICK_RETRY_COUNT
from sparsefed.protocol.tiers import TIERS

# Shares of a round. A gateway assigns no training in its second half, and may delay by 0.05.
_CHECK_IN_WINDOW = (0.03, 0.44)
_DOWNLOAD_WINDOW = (0.03, 1.0)
# By shell count: a device without BLAS, in the planner's round of 180 s.
_TRAINING_SHARES = np.array([0.01, 0.026, 0.09])
# After its quick retries, an agent returns in the next of the planner's rounds.
_RETURN_SECONDS = 180
_MISSED_SLOT_SHARE = 0.1
_RECONNECTING_SHARE = 0.05
_KEPT_DOWNLOAD_COUNT = 4  # Per round.
_CANDIDATE_FACTOR = 2
_UNSCHEDULED_SLOT = np.iinfo(np.int32).max
_BUSY_SLOT = -1


class Traffic:
    """Devices follow the schedule and their replies. Further ones download, to reach a rate."""

    def __init__(
        self,
        table: DeviceTable,
        sites: Sites,
        schedule: Schedule,
        checksums: Numbers,
        download_count: int | None,
        own_numbers: Numbers,
        shard_count: int,
    ) -> None:
        """`checksums[version, shell]` covers the versions at which devices start.

        `download_count` is the number of contacts without training in each round. None: devices
        only follow the schedule, and keep to its check-in times. Only `own_numbers` have contacts.
        """
        self.schedule, self.first_version = schedule, len(checksums) - 1
        self._table, self._sites = table, sites
        self._checksums, self._download_count = checksums, download_count
        self._generator = np.random.default_rng([1, int(own_numbers[0])])
        self._slots = np.full(table.device_count, _BUSY_SLOT, np.int32)
        """When each device is due. A device gets its first slot only two rounds before it."""
        self._is_reserved = np.ones(table.device_count, bool)
        self._slots[own_numbers], self._is_reserved[own_numbers] = _UNSCHEDULED_SLOT, False
        self._own_numbers, self._shard_count = own_numbers, shard_count
        self._scheduled_slot_count = 0
        self._download_cursor = len(own_numbers) // 2

    def reserve_devices(self, numbers: Numbers) -> None:
        """Give these devices no contact until `record_contacts` has seen one."""
        self._slots[numbers], self._is_reserved[numbers] = _BUSY_SLOT, True

    def list_scheduled_devices(self, slot: int, is_turn: bool = True) -> Numbers:
        """Return the cohort of `slot`, or else the devices that it schedules for a download."""
        schedule = self.schedule
        numbers = (
            position % count * len(TIERS) + index
            for index, tier in enumerate(TIERS)
            if (count := schedule.plan.tiers[tier].device_count)
            for position in schedule.get_ring_positions(tier, slot)
            if schedule.is_turn(tier, position) == is_turn
        )
        return np.fromiter(numbers, np.int64)

    def create_round(self, slot: int, surplus_count: int | None = None) -> Rows:
        """Return the arrivals of `slot`. During an overload, `surplus_count` more download."""
        sites, slots = self._sites, self._slots
        sites.advance_round()
        for later_slot in range(self._scheduled_slot_count, slot + 2):
            numbers = self.list_scheduled_devices(later_slot)
            slots[numbers[slots[numbers] == _UNSCHEDULED_SLOT]] = later_slot
        self._scheduled_slot_count = slot + 2
        downloads = self._select_downloads(slot, surplus_count or 0)
        numbers = np.flatnonzero((slots <= slot) & (slots != _BUSY_SLOT))
        numbers = numbers[sites.is_online[sites.indices[numbers]]]
        # The devices that an outage has held back check in at the same moment.
        is_overdue = sites.has_returned[sites.indices[numbers]] & (slots[numbers] < slot)
        site_shares = sites.draw_shares()[sites.indices[numbers]]
        shares = np.where(is_overdue, site_shares, self._generator.random(len(numbers)))
        times = self._compute_times(slot, _CHECK_IN_WINDOW, shares)
        if self._download_count is None:
            regular = numbers[~is_overdue].tolist()
            times[~is_overdue] = [self.schedule.get_check_in_time(slot, n) for n in regular]
        shares = self._generator.random(len(downloads))
        times = np.concatenate([times, self._compute_times(slot, _DOWNLOAD_WINDOW, shares)])
        numbers = np.concatenate([numbers, downloads])
        arrivals = self.create_arrivals(numbers, times, self._draw_versions(slot, numbers))
        arrivals["is_deferrable"][len(numbers) - len(downloads) :] = True
        arrivals["is_sheddable"] = arrivals["is_deferrable"] & (surplus_count is not None)
        return arrivals

    def create_arrivals(
        self, numbers: Numbers, times: NDArray[np.float64], versions: Numbers
    ) -> Rows:
        """A device without an earlier contact starts at `versions[i]`."""
        count, generator = len(numbers), self._generator
        self._slots[numbers] = _BUSY_SLOT
        arrivals = np.zeros(count, ARRIVAL_DTYPE)
        arrivals["device"] = self._table.read_rows(numbers, versions, self._checksums)
        arrivals["time"], arrivals["attempt_limit"] = times, 1 + QUICK_RETRY_COUNT
        shares = _TRAINING_SHARES[arrivals["device"]["state"]["shell_count"] - 1]
        shares = shares * generator.uniform(0.5, 2, count)
        arrivals["training_seconds"] = shares * self.schedule.plan.round_seconds
        arrivals["reconnects"] = generator.random(count) < _RECONNECTING_SHARE
        arrivals["keeps_download"] = generator.random(count) * count < _KEPT_DOWNLOAD_COUNT
        site_indices = self._sites.indices[numbers]
        arrivals["uplink_bytes_per_second"] = self._sites.uplink_bytes_per_second[site_indices]
        return arrivals

    def record_contacts(self, finished: FinishedContacts) -> None:
        self._table.write_rows(finished.devices)
        answered = finished.contacts[finished.contacts["next_check_in"] > 0]
        seconds = answered["next_check_in"] - self.schedule.origin
        self._slots[answered["number"]] = seconds // self.schedule.plan.round_seconds
        numbers = finished.contacts["number"][finished.contacts["has_failed"]]
        slot_count = math.ceil(_RETURN_SECONDS / self.schedule.plan.round_seconds)
        self._slots[numbers[~self._is_reserved[numbers]]] = self._scheduled_slot_count + slot_count
        is_shed = finished.contacts["has_failed"] & finished.contacts["is_sheddable"]
        self._slots[finished.contacts["number"][is_shed]] = _UNSCHEDULED_SLOT

    def _compute_times(
        self, slot: int, window: tuple[float, float], shares: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        shares = window[0] + shares * (window[1] - window[0])
        return self.schedule.get_slot_start(slot) + shares * self.schedule.plan.round_seconds

    def _select_downloads(self, slot: int, surplus_count: int) -> Numbers:
        """Return the scheduled downloads, with as many fewer or more as the rate requires."""
        numbers = self.list_scheduled_devices(slot, is_turn=False)
        numbers = numbers[self._slots[numbers] >= slot]
        self._slots[numbers] = _UNSCHEDULED_SLOT
        is_online = self._sites.is_online[self._sites.indices[numbers]]
        if self._download_count is None:
            self._slots[numbers[~is_online]] = slot + 1
            return numbers[is_online]
        numbers = numbers[is_online][: self._download_count]
        self._slots[numbers] = _BUSY_SLOT
        idle_count = self._download_count + surplus_count - len(numbers)
        return np.append(numbers, self._select_idle(slot, idle_count))

    def _select_idle(self, slot: int, count: int) -> Numbers:
        """Return the next online devices in a ring, except for those that are about to be due."""
        ring_size = len(self._own_numbers)
        offsets = np.arange(min(_CANDIDATE_FACTOR * count, ring_size))
        numbers = self._own_numbers[(self._download_cursor + offsets) % ring_size]
        is_free = (self._slots[numbers] > slot + 1) & ~self._is_reserved[numbers]
        indices = np.flatnonzero(is_free & self._sites.is_online[self._sites.indices[numbers]])
        self._download_cursor += (
            indices.item(count - 1) + 1 if 0 < count <= len(indices) else len(offsets)
        )
        return numbers[indices[:count]]

    def _draw_versions(self, slot: int, numbers: Numbers) -> Numbers:
        """Return the version of each device's last contact before the run, as far as it exists."""
        plan, last_version = self.schedule.plan, self.first_version
        periods = np.array([plan.tiers[tier].period_slots for tier in TIERS])
        if self._download_count is None:
            periods /= plan.contacts_per_turn
        else:
            download_count = self._download_count * self._shard_count
            periods *= plan.cohort_size / (plan.cohort_size + download_count)
        missed_counts = self._generator.geometric(1 - _MISSED_SLOT_SHARE, len(numbers)) - 1
        ages = periods[numbers % len(TIERS)] - slot - missed_counts
        # A history that is shorter than a period has larger versions.
        ages /= max(periods.max() / max(last_version, 1), 1)
        versions: Numbers = last_version - ages.round().astype(np.int64).clip(0, last_version)
        return versions
