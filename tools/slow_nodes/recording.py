"""Runs the real agents and the replayed load of `sparsefed bench fleet` together."""

import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
from msgspec.structs import replace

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
        self, agent_count: int, inject_faults: Callable[[Schedule], FaultTimes]
    ) -> Recording:
        fleet, round_seconds = self._fleet, self._plan.round_seconds
        process_count = math.ceil(agent_count / _AGENTS_PER_PROCESS)
        round_count = math.floor(self._options.duration_seconds / round_seconds)
        with (
            ThreadPoolExecutor() as executor,
            WorkerPool(process_count, "agents", run_agents) as pool,
        ):
            self._publish_history()
            schedule = self._start_schedule()
            rows = [(f"agent-{i}", f"site-{i}", TIERS[i % len(TIERS)]) for i in range(agent_count)]
            credentials = list(fleet.client.enroll_devices(rows))
            fleet.client.update_settings(cohort_size=len(fleet.devices) + agent_count)
            schedule = fleet.read_schedule()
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
            contacts = [contact for group in agents.result() for contact in group]
            fault_times = faults.result()
        fleet.publish_staged_updates()
        versions = fleet.client.list_versions(self._first_version + 1)
        applied_count = sum(version.update_counts[0] for version in versions)
        return Recording(
            schedule.origin, round_seconds, counts, contacts, applied_count, fault_times
        )

    def _choose_settings(self) -> Settings:
        """Every device is in every round, whose length the agents' enrollment must not change."""
        settings = super()._choose_settings()
        recipe = replace(settings.get_recipe(), maximum_daily_contacts=SECONDS_PER_DAY)
        return replace(
            settings,
            daily_bytes=math.ceil(_BUDGET_FACTOR * settings.daily_bytes),
            round_seconds=recipe.shortest_round_seconds,
            recipe=recipe,
        )
