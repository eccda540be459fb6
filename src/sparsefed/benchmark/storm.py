"""A region of a generated fleet that is without power at first, and then boots all at once."""

import math

import numpy as np

from sparsefed.benchmark.device_table import Numbers, Rows
from sparsefed.benchmark.traffic import Traffic
from sparsefed.device.schedule import QUICK_RETRY_COUNT, compute_boot_spread

_BOOT_SECONDS = 90
_RECOVERED_SHARE = 0.99
_MAXIMUM_BASELINE_ROUND_COUNT = 4


class Storm:
    """Its devices boot and retry like agents, at the times that replies to the others announce."""

    def __init__(self, traffic: Traffic, numbers: Numbers, round_count: int) -> None:
        """`numbers` must be sorted."""
        self._traffic, self._numbers = traffic, numbers
        traffic.reserve_devices(numbers)
        self._first_slot = min(max(round_count // 3, 1), _MAXIMUM_BASELINE_ROUND_COUNT)
        self.start_time = traffic.schedule.get_slot_start(self._first_slot)
        self._generator = np.random.default_rng(2)
        self._attempt_times = np.full(len(numbers), math.inf)
        self._recovery_times = np.full(len(numbers), math.inf)
        self._failure_counts = np.zeros(len(numbers), np.int32)
        self._spread_seconds, self._retry_seconds = 0, traffic.schedule.plan.round_seconds
        self._update_counts = np.zeros(round_count, np.int64)

    def create_round(self, slot: int) -> Rows:
        """Return the arrivals of `slot`."""
        traffic, generator, count = self._traffic, self._generator, len(self._numbers)
        if slot == self._first_slot:
            spread_seconds = compute_boot_spread(self._retry_seconds, self._spread_seconds)
            delays = generator.uniform(0, [_BOOT_SECONDS, spread_seconds], (count, 2))
            self._attempt_times = self.start_time + delays.sum(axis=1)
        indices = np.flatnonzero(self._attempt_times < traffic.schedule.get_slot_start(slot + 1))
        times = np.maximum(self._attempt_times[indices], traffic.schedule.get_slot_start(slot))
        self._attempt_times[indices] = math.inf
        versions = generator.integers(0, traffic.first_version, len(indices), endpoint=True)
        arrivals = traffic.create_arrivals(self._numbers[indices], times, versions)
        is_first = self._failure_counts[indices] == 0
        arrivals["attempt_limit"] = np.where(is_first, 1 + QUICK_RETRY_COUNT, 1)
        return arrivals

    def record_contacts(self, contacts: Rows, unix_offset: float) -> None:
        """`unix_offset` converts the monotonic times of `contacts`."""
        self._spread_seconds = contacts["boot_spread_seconds"].max(initial=self._spread_seconds)
        self._retry_seconds = contacts["retry_seconds"].max(initial=self._retry_seconds)
        times, schedule = contacts["start_time"] + unix_offset, self._traffic.schedule
        indices = self._numbers.searchsorted(contacts["number"]).clip(max=len(self._numbers) - 1)
        is_own = self._numbers[indices] == contacts["number"]
        update_times = times[~is_own & (contacts["acknowledged_shell_count"] > 0)]
        slots = ((update_times - schedule.origin) // schedule.plan.round_seconds).astype(np.int64)
        np.add.at(self._update_counts, slots.clip(0, len(self._update_counts) - 1), 1)

        is_own &= np.isinf(self._recovery_times[indices])
        contacts, indices = contacts[is_own], indices[is_own]
        end_times = times[is_own] + contacts["contact_seconds"]
        self._failure_counts[indices] += contacts["retry_count"]
        self._recovery_times[indices] = np.where(contacts["is_current"], end_times, math.inf)
        retry_times = end_times + self._generator.uniform(0, self._retry_seconds, len(indices))
        has_failed = contacts["next_check_in"] == 0
        self._attempt_times[indices] = np.where(has_failed, retry_times, math.inf)

    def summarize_recovery(self) -> dict[str, float | None]:
        """The recovery time is None if the run has ended before it."""
        end_time = float(np.quantile(self._recovery_times, _RECOVERED_SHARE, method="higher"))
        is_recovered = math.isfinite(end_time)
        end_slot = self._traffic.schedule.get_slot(end_time) + 1 if is_recovered else None
        during = self._update_counts[self._first_slot : end_slot]
        # The first round lacks the devices that make up for a missed turn.
        before = self._update_counts[min(self._first_slot - 1, 1) : self._first_slot]
        return {
            "storm_recovery_seconds": end_time - self.start_time if is_recovered else None,
            "storm_recovered_share": float(np.isfinite(self._recovery_times).mean()),
            "storm_update_share": float(during.mean() / max(before.mean(), 1)),
            "storm_failed_attempts_per_device": float(self._failure_counts.mean()),
            "storm_boot_spread_seconds": int(self._spread_seconds),
        }
