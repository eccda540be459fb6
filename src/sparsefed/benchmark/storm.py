"""A region of a generated fleet that is without power at first, and then boots all at once."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.benchmark.device_table import Numbers, Rows
from sparsefed.benchmark.traffic import Traffic
from sparsefed.device.schedule import compute_boot_spread

_BOOT_SECONDS = 90
_RECOVERED_SHARE = 0.99
_MAXIMUM_BASELINE_ROUND_COUNT = 4


class StormResult(msgspec.Struct):
    first_slot: int
    recovery_seconds: NDArray[np.float32]
    """Of each device, from the start of `first_slot`. Infinite if it has not recovered."""
    failure_count: int
    update_counts: list[int]
    """Of the other devices, by slot."""
    boot_spread_seconds: int


class Storm:
    """Its devices boot and retry like agents, at the times that replies to the others announce."""

    def __init__(self, traffic: Traffic, numbers: Numbers, round_count: int) -> None:
        """`numbers` must be sorted."""
        self._traffic, self._numbers = traffic, numbers
        traffic.reserve_devices(numbers)
        self._first_slot = min(max(round_count // 3, 1), _MAXIMUM_BASELINE_ROUND_COUNT)
        self.start_time = traffic.schedule.get_slot_start(self._first_slot)
        self._generator = np.random.default_rng([2, int(numbers[0])])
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
        arrivals["attempt_limit"][self._failure_counts[indices] > 0] = 1
        arrivals["is_deferrable"] = True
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

    def get_result(self) -> StormResult:
        return StormResult(
            self._first_slot,
            np.sort(self._recovery_times - self.start_time).astype(np.float32),
            int(self._failure_counts.sum()),
            self._update_counts.tolist(),
            int(self._spread_seconds),
        )


def summarize_storm(shards: Sequence[StormResult], round_seconds: float) -> dict[str, float | None]:
    """The recovery time is None if the run has ended before it."""
    seconds = np.concatenate([shard.recovery_seconds for shard in shards])
    end_seconds = float(np.quantile(seconds, _RECOVERED_SHARE, method="higher"))
    is_recovered, first_slot = math.isfinite(end_seconds), shards[0].first_slot
    end_slot = first_slot + int(end_seconds // round_seconds) + 1 if is_recovered else None
    update_counts = np.sum([shard.update_counts for shard in shards], axis=0)
    during = update_counts[first_slot:end_slot]
    # The first round lacks the devices that make up for a missed turn.
    before = update_counts[min(first_slot - 1, 1) : first_slot]
    failure_count = sum(shard.failure_count for shard in shards)
    return {
        "storm_recovery_seconds": end_seconds if is_recovered else None,
        "storm_recovered_share": float(np.isfinite(seconds).mean()),
        "storm_update_share": float(during.mean() / max(before.mean(), 1)),
        "storm_failed_attempts_per_device": failure_count / len(seconds),
        "storm_boot_spread_seconds": max(shard.boot_spread_seconds for shard in shards),
    }
