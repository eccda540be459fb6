"""Runs the real agents and the replayed load of `sparsefed bench fleet` together."""

import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import repeat

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.benchmark.paced_fleet import FleetBenchmark
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.process.worker_pool import WorkerPool
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.tiers import TIERS
from tools.slow_nodes.agents import AgentGroup, ContactRecord, run_agents

# Agents of one process wait for each other's compression, which separate devices would not.
_AGENTS_PER_PROCESS = 4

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
            slots = np.array(fleet.find_next_slots(schedule, 0))
            credentials = self._reserve_devices(schedule, slots, agent_count, round_count)
            start_times = list(map(schedule.get_check_in_time, range(round_count), repeat(0)))
            end_time = schedule.get_slot_start(round_count)
            groups = [
                AgentGroup(
                    credentials[index::process_count],
                    fleet.manifest,
                    self._payloads,
                    round_seconds,
                    start_times,
                    end_time,
                )
                for index in range(process_count)
            ]
            agents = executor.submit(pool.distribute_requests, groups)
            faults = executor.submit(inject_faults, schedule)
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

    def _reserve_devices(
        self, schedule: Schedule, slots: NDArray[np.int64], agent_count: int, round_count: int
    ) -> list[list[Credential]]:
        """Return each agent's device in each round, and move their `slots` past the last round."""
        fleet, next_slots = self._fleet, slots.copy()
        credentials: list[list[Credential]] = [[] for _ in range(agent_count)]
        workload, daily_bytes = self._workload, schedule.plan.daily_bytes
        endpoints = tuple(workload.addresses), workload.authority_certificate
        template = Credential("agent", 0, 0, b"", *endpoints, fleet.devices[0].day, daily_bytes)
        tier_indices = np.arange(len(slots)) % len(TIERS)
        period = math.floor(min(tier.period_slots for tier in schedule.plan.tiers.values()))
        for slot in range(round_count):
            if slot and slot % period == 0:
                next_slots = np.array(fleet.find_next_slots(schedule, slot))
            is_free = (next_slots == slot) & (slots < round_count)
            for tier_index, tier in enumerate(TIERS):
                indices = np.flatnonzero(is_free & (tier_indices == tier_index))[::-1]
                for index, items in zip(
                    indices, credentials[tier_index :: len(TIERS)], strict=False
                ):
                    device, slots[index] = fleet.devices[index], round_count
                    items.append(
                        replace(
                            template, device_number=device.number, secret=device.secret, tier=tier
                        )
                    )
        if any(len(items) < round_count for items in credentials):
            raise SystemExit(f"--device-count is too low for {agent_count} agents in every round")
        return credentials
