"""Runs the real agents and the replayed load of `sparsefed bench fleet` together."""

import math
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import repeat

import msgspec
import numpy as np

from sparsefed.benchmark.paced_fleet import FleetBenchmark
from sparsefed.benchmark.traffic import Traffic
from sparsefed.budget.pace import Pace, compute_downlink_factor
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import Reason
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


class MixedFleet(FleetBenchmark):
    def record_rounds(
        self,
        agent_count: int,
        run_agents: Callable[[AgentPlan], list[ContactRecord]],
        inject_faults: Callable[[Schedule], FaultTimes],
    ) -> Recording:
        fleet, round_seconds = self._fleet, self._plan.round_seconds
        round_count = math.floor(self._options.duration_seconds / round_seconds)
        self._publish_history()
        traffic, _ = self._start_traffic()
        schedule = traffic.schedule
        plan = AgentPlan(
            self._reserve_devices(traffic, agent_count, round_count),
            fleet.manifest.to_json(),
            self._payloads,
            round_seconds,
            list(map(schedule.get_check_in_time, range(round_count), repeat(0))),
            schedule.get_slot_start(round_count),
        )
        with ThreadPoolExecutor() as executor:
            agents = executor.submit(run_agents, plan)
            faults = executor.submit(inject_faults, schedule)
            contacts = self._run_traffic(traffic, plan.end_time)
        fleet.publish_staged_updates()
        versions = fleet.client.list_versions(traffic.first_version + 1)
        counts = [0] * round_count
        reasons: list[Counter[str]] = [Counter() for _ in range(round_count)]
        for contact in contacts:
            contact_time = contact["start_time"] + time.time() - time.monotonic()
            is_acknowledged = contact["acknowledged_shell_count"]
            contact_time += contact["contact_seconds"] if is_acknowledged else 0
            slot = min(schedule.get_slot(contact_time), round_count - 1)
            if is_acknowledged:
                counts[slot] += 1
            else:
                reasons[slot][Reason(int(contact["reason"])).name.lower()] += 1
        return Recording(
            schedule.origin,
            round_seconds,
            counts,
            list(map(dict, reasons)),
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
        factor = compute_downlink_factor(Pace.FAST, plan.fast_seconds, plan.daily_bytes)
        return msgspec.structs.replace(
            settings,
            daily_bytes=round(factor * plan.daily_bytes),
            round_seconds=plan.round_seconds,
            cohort_size=round(plan.cohort_size),
        )

    def _reserve_devices(
        self, traffic: Traffic, agent_count: int, round_count: int
    ) -> list[list[Credential]]:
        """Return each agent's device in each round, and take them out of the replayed load."""
        credentials: list[list[Credential]] = [[] for _ in range(agent_count)]
        workload = self._fleet.create_workload(traffic.schedule, 0)
        endpoints = tuple(workload.addresses), workload.authority_certificate
        day = self._fleet.client.get_status().day
        template = Credential("agent", 0, 0, b"", *endpoints, day, workload.plan.daily_bytes)
        reserved: set[int] = set()
        for slot in range(round_count):
            free = sorted(set(traffic.list_scheduled_devices(slot).tolist()) - reserved)[::-1]
            for tier_index, tier in enumerate(TIERS):
                numbers = [number for number in free if number % len(TIERS) == tier_index]
                for number, items in zip(
                    numbers, credentials[tier_index :: len(TIERS)], strict=False
                ):
                    reserved.add(number)
                    secret = self._table.get_secret(number)
                    items.append(replace(template, device_number=number, secret=secret, tier=tier))
        traffic.reserve_devices(np.fromiter(reserved, int))
        if any(len(items) < round_count for items in credentials):
            raise SystemExit(f"--device-count is too low for {agent_count} agents in every round")
        return credentials
