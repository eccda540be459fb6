"""Many versions on the planner's own schedule, with devices that miss rounds and are replaced."""

import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from sparsefed.benchmark.client import ContactResult
from sparsefed.benchmark.fleet import ReplayFleet
from sparsefed.benchmark.load import LoadGenerator
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.benchmark.sites import get_device_id
from sparsefed.coordinator.state.scheduler import Schedule

_OFFLINE_SHARE = 0.15
# An absence is log-normal in rounds: the median is 3, and 1 in 100 is longer than 300.
_ABSENCE_LOG_MEAN = 1.1
_ABSENCE_LOG_DEVIATION = 2.0
_REPLACED_SHARE = 0.002
"""Of the contacts: the device is revoked afterwards, and a new one is enrolled."""


@dataclass(frozen=True)
class SoakOptions:
    device_count: int
    version_count: int
    report_interval: int
    cohort_size: int | None = None
    round_seconds: float | None = None


class SoakBenchmark:
    def __init__(
        self,
        fleet: ReplayFleet,
        load: LoadGenerator,
        options: SoakOptions,
        monitor: ResourceMonitor,
    ) -> None:
        self._fleet = fleet
        self._load = load
        self._options = options
        self._monitor = monitor
        self._generator = np.random.default_rng(0)
        self._version = 0
        self._due_times = np.empty(0)
        self._staged_updates: list[tuple[int, int]] = []
        self._is_verified = True

    def run_versions(self) -> Iterator[dict[str, Any]]:
        """Yield the figures of each `report_interval` versions. CPU time is that of all nodes.

        Memory, descriptors and disk are those of the node that uses most.
        """
        options = self._options
        self._prepare_cluster()
        while self._version < options.version_count:
            first_version, start_cpu_seconds = self._version, self._monitor.sample_processes()
            last_version = min(first_version + options.report_interval, options.version_count)
            results, start_time = [], time.monotonic()
            while self._version < last_version:
                results += self._run_round()
            version_count = self._version - first_version
            cpu_seconds = {
                role: round((seconds - start_cpu_seconds.get(role, 0.0)) / version_count, 3)
                for role, seconds in self._monitor.sample_processes().items()
            }
            update_count = sum(result.acknowledged_shell_count > 0 for result in results)
            yield {
                "version": self._version,
                "updates_per_version": update_count / version_count,
                "downlink_bytes": sum(result.downlink_bytes for result in results),
                "seconds_per_version": (time.monotonic() - start_time) / version_count,
                "cpu_seconds_per_version": sum(cpu_seconds.values()),
                "cpu_seconds_by_role": cpu_seconds,
                **self._monitor.measure_usage(),
                "verified": self._is_verified,
            }

    def _prepare_cluster(self) -> None:
        fleet, options = self._fleet, self._options
        fleet.enroll_devices(options.device_count)
        fleet.client.update_settings(
            cohort_size=options.cohort_size, round_seconds=options.round_seconds
        )
        fleet.finish_window()
        schedule = fleet.read_schedule()
        slots = fleet.find_next_slots(schedule, schedule.get_slot(fleet.window.start))
        self._due_times = np.array([schedule.get_slot_start(slot) for slot in slots])

    def _run_round(self) -> list[ContactResult]:
        fleet = self._fleet
        schedule = fleet.read_schedule()
        # After a change of pace, the current window keeps the end that it had.
        deadline = max(schedule.get_deadline(fleet.window.start), fleet.window.end)
        indices = self._select_online_devices(schedule, deadline)
        workload = fleet.create_workload(schedule, self._version)
        self._load.run_contacts(workload, [fleet.devices[index] for index in indices])
        results = self._load.collect_results()
        fleet.update_devices(result.device for result in results)
        self._due_times[indices] = [fleet.devices[index].next_check_in for index in indices]
        self._staged_updates += [
            (result.device.number, result.acknowledged_shell_count)
            for result in results
            if result.acknowledged_shell_count
        ]
        fleet.advance_clock(deadline)
        if fleet.client.list_versions(self._version + 1):
            self._version += 1
            specs = [workload.describe_update(*update) for update in self._staged_updates]
            self._is_verified &= fleet.verify_version(self._version, specs, self._load)
            self._staged_updates.clear()
        self._churn_devices(indices)
        return results

    def _select_online_devices(self, schedule: Schedule, deadline: float) -> list[int]:
        due_indices = np.flatnonzero(self._due_times < deadline)
        is_offline = self._generator.random(len(due_indices)) < _OFFLINE_SHARE
        absences = self._generator.lognormal(
            _ABSENCE_LOG_MEAN, _ABSENCE_LOG_DEVIATION, np.count_nonzero(is_offline)
        )
        self._due_times[due_indices[is_offline]] = deadline + absences * schedule.plan.round_seconds
        return list(due_indices[~is_offline])

    def _churn_devices(self, indices: list[int]) -> None:
        retired = [index for index in indices if self._generator.random() < _REPLACED_SHARE]
        if retired:
            self._fleet.client.revoke_devices(map(get_device_id, retired))
            self._fleet.enroll_devices(len(retired))
            self._due_times[retired] = np.inf
            self._due_times = np.append(self._due_times, np.zeros(len(retired)))
