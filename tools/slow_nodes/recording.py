"""Runs the real agents and the replayed load of `sparsefed bench fleet` together."""

import math
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import repeat
from operator import methodcaller
from threading import Lock

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.benchmark.client import Arrival, ContactResult
from sparsefed.benchmark.load import LoadGenerator, LoadOptions, Payloads, Workload
from sparsefed.benchmark.paced_fleet import FleetBenchmark
from sparsefed.budget.pace import Pace, compute_downlink_factor
from sparsefed.budget.plan import Plan
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.tiers import TIERS
from tools.slow_nodes.agents import AgentPlan, ContactRecord

FaultTimes = dict[str, list[float]]
"""Unix times, by a label."""


class Recording(msgspec.Struct):
    start_time: float
    round_seconds: float
    replayed_counts: list[int]
    """The acknowledged updates of the replayed load, by the round of their verdict."""
    replayed_reasons: list[dict[str, int]]
    """The last reasons of its other contacts, by the round in which they began."""
    contacts: list[ContactRecord]
    applied_count: int
    fault_times: FaultTimes


class OverlappingLoad(LoadGenerator):
    """Has spare processes, so that a round starts while contacts of the previous one retry."""

    def __init__(self, options: LoadOptions) -> None:
        super().__init__(options)
        self.acknowledgement_times: list[float] = []
        self._spare = LoadGenerator(options)
        self._lock = Lock()
        self._active_numbers: set[int] = set()

    def __exit__(self, *_: object) -> None:
        self._spare.__exit__()
        super().__exit__()

    def train_payloads(self, manifest: Manifest, plan: Plan) -> Payloads:
        payloads = super().train_payloads(manifest, plan)
        request = methodcaller("set_payloads", payloads)
        self._spare._pool.call_workers(dict.fromkeys(range(self._process_count), request))
        return payloads

    def run_arrivals(self, workload: Workload, arrivals: Sequence[Arrival]) -> list[ContactResult]:
        arrivals = [item for item in arrivals if item.device.number not in self._active_numbers]
        offset_seconds = time.time() - time.monotonic()
        start_times = {item.device.number: item.time + offset_seconds for item in arrivals}
        self._active_numbers.update(start_times)
        if self._lock.acquire(blocking=False):
            results = super().run_arrivals(workload, arrivals)
            self._lock.release()
        else:
            results = self._spare.run_arrivals(workload, arrivals)
        self._active_numbers.difference_update(start_times)
        self.acknowledgement_times += [
            start_times[item.device.number] + item.contact_seconds
            for item in results
            if item.acknowledged_shell_count
        ]
        return results


class MixedFleet(FleetBenchmark):
    """Its load must be an `OverlappingLoad`."""

    def record_rounds(
        self,
        agent_count: int,
        run_agents: Callable[[AgentPlan], list[ContactRecord]],
        inject_faults: Callable[[Schedule], FaultTimes],
    ) -> Recording:
        fleet, round_seconds = self._fleet, self._plan.round_seconds
        round_count = math.floor(self._options.duration_seconds / round_seconds)
        self._publish_history()
        schedule = self._start_schedule()
        slots = np.array(self._slots)
        plan = AgentPlan(
            self._reserve_devices(schedule, slots, agent_count, round_count),
            fleet.manifest.to_json(),
            self._payloads,
            round_seconds,
            list(map(schedule.get_check_in_time, range(round_count), repeat(0))),
            schedule.get_slot_start(round_count),
        )
        reasons: list[dict[str, int]] = [{}] * round_count

        def run_round(slot: int) -> None:
            time.sleep(max(schedule.get_slot_start(slot) - time.time(), 0))
            if schedule.get_slot(time.time()) <= slot:
                results = self._run_round(schedule, slot, slots, math.inf)
                others = [item for item in results if not item.acknowledged_shell_count]
                count = len(results) - len(others)
                reasons[slot] = dict(Counter(item.reason.name.lower() for item in others))
                print(f"Round {slot}: {count} replayed updates, {reasons[slot]}", flush=True)

        with ThreadPoolExecutor() as executor, ThreadPoolExecutor(2) as round_executor:
            agents = executor.submit(run_agents, plan)
            faults = executor.submit(inject_faults, schedule)
            list(round_executor.map(run_round, range(round_count)))
        fleet.publish_staged_updates()
        versions = fleet.client.list_versions(self._first_version + 1)
        assert isinstance(self._load, OverlappingLoad)
        counts = [0] * round_count
        for acknowledgement_time in self._load.acknowledgement_times:
            if (slot := schedule.get_slot(acknowledgement_time)) >= 0:
                counts[min(slot, round_count - 1)] += 1
        return Recording(
            schedule.origin,
            round_seconds,
            counts,
            reasons,
            agents.result(),
            sum(version.update_counts[0] for version in versions),
            faults.result(),
        )

    def _choose_settings(self) -> Settings:
        """Without a rate, use the rounds of the fast pace, which are the shortest by default."""
        settings = super()._choose_settings()
        if self._options.contacts_per_second is not None:
            return settings
        counts = dict.fromkeys(TIERS, self._options.device_count // len(TIERS))
        defaults = self._fleet.client.get_status().settings
        plan = create_plan(self._fleet.manifest, defaults, counts, pace=Pace.FAST)
        factor = compute_downlink_factor(Pace.FAST, plan.fast_seconds)
        return msgspec.structs.replace(
            settings,
            daily_bytes=round(factor * plan.daily_bytes),
            round_seconds=plan.round_seconds,
            cohort_size=round(plan.cohort_size),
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
