"""Runs the real agents and the replayed load of `sparsefed bench fleet` together."""

import math
import time
from collections import defaultdict, deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
from msgspec.structs import replace

from sparsefed.benchmark.client import ReplayDevice
from sparsefed.benchmark.paced_fleet import FleetBenchmark
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.process.worker_pool import WorkerPool
from sparsefed.protocol.tiers import TIERS
from sparsefed.units import SECONDS_PER_DAY
from tools.slow_nodes.agents import AgentGroup, ContactRecord, run_agents

# Agents of one process wait for each other's compression, which separate devices would not.
_AGENTS_PER_PROCESS = 4
# Lets the widest tier afford every round too.
_BUDGET_FACTOR = 4

FaultTimes = dict[str, list[float]]
"""Unix times, by a label."""


class Recording(msgspec.Struct):
    start_time: float
    round_seconds: float
    replayed_counts: list[int]
    """The acknowledged updates of the replayed load, by round."""
    contacts: list[ContactRecord]
    applied_count: int
    fault_times: FaultTimes


class MixedFleet(FleetBenchmark):
    def record_rounds(
        self, agent_count: int, device_count: int, inject_faults: Callable[[Schedule], FaultTimes]
    ) -> Recording:
        fleet, round_seconds = self._fleet, self._plan.round_seconds
        process_count = math.ceil(agent_count / _AGENTS_PER_PROCESS)
        round_count = math.floor(self._options.duration_seconds / round_seconds)
        with (
            ThreadPoolExecutor() as executor,
            WorkerPool(process_count, "agents", run_agents) as pool,
        ):
            self._publish_history()
            self._start_schedule()
            self._enroll_idle_devices(device_count)
            rows = [(f"agent-{i}", f"site-{i}", TIERS[i % len(TIERS)]) for i in range(agent_count)]
            credentials = list(fleet.client.enroll_devices(rows))
            cohort_size = fleet.client.get_status().device_count
            fleet.client.update_settings(cohort_size=cohort_size, quorum=self._plan.quorum)
            schedule = fleet.read_schedule()
            schedule = Schedule(schedule.plan, schedule.get_deadline(time.time()))
            end_time = schedule.get_slot_start(round_count)
            groups = [
                AgentGroup(
                    credentials[index::process_count],
                    fleet.manifest,
                    self._payloads,
                    round_seconds,
                    end_time,
                )
                for index in range(process_count)
            ]
            agents = executor.submit(pool.distribute_requests, groups)
            faults = executor.submit(inject_faults, schedule)
            slots = np.array(fleet.find_next_slots(schedule, 0))
            counts = [0] * round_count
            for slot in range(round_count):
                if schedule.get_slot(time.time()) <= slot:
                    results = self._run_round(schedule, slot, slots, math.inf)
                    counts[slot] = sum(item.acknowledged_shell_count > 0 for item in results)
                    self._rotate_devices()
            contacts = [contact for group in agents.result() for contact in group]
            fault_times = faults.result()
        fleet.publish_staged_updates()
        versions = fleet.client.list_versions(self._first_version + 1)
        applied_count = sum(version.update_counts[0] for version in versions)
        return Recording(
            schedule.origin, round_seconds, counts, contacts, applied_count, fault_times
        )

    def _enroll_idle_devices(self, device_count: int) -> None:
        devices, active_count = self._fleet.devices, len(self._fleet.devices)
        if device_count > active_count:
            self._fleet.enroll_devices(device_count - active_count)
        self._idle_devices: dict[int, deque[ReplayDevice]] = defaultdict(deque)
        for device in devices[active_count:]:
            self._idle_devices[len(device.shells)].append(device)
        del devices[active_count:]

    def _rotate_devices(self) -> None:
        """Pass each model to an idle device of its tier, so that the load covers every record."""
        for index, device in enumerate(self._fleet.devices):
            queue = self._idle_devices[len(device.shells)]
            queue.append(device)
            successor = self._fleet.devices[index] = queue.popleft()
            successor.shells, successor.identity = device.shells, device.identity

    def _choose_settings(self) -> Settings:
        """Every device is due in each round, whose length later enrollments must not change."""
        settings = super()._choose_settings()
        recipe = replace(settings.get_recipe(), maximum_daily_contacts=SECONDS_PER_DAY)
        return replace(
            settings,
            daily_bytes=math.ceil(_BUDGET_FACTOR * settings.daily_bytes),
            round_seconds=recipe.shortest_round_seconds,
            recipe=recipe,
        )
