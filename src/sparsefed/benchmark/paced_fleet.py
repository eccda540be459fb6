"""A fleet on the planner's schedule and the real clock, with updates from real training."""

import math
import sys
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace

from sparsefed.benchmark.client import Arrival, ContactResult
from sparsefed.benchmark.fleet import ReplayFleet
from sparsefed.benchmark.load import LoadGenerator, select_payload
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.benchmark.round import summarize_contacts
from sparsefed.benchmark.sites import Sites
from sparsefed.benchmark.trained_updates import sum_payloads
from sparsefed.budget.plan import Plan
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES, Settings
from sparsefed.coordinator.models.records import Epoch
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.errors import InputError
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.protocol.messages import Identity, Reason, ShellProgress
from sparsefed.protocol.tiers import TIERS
from sparsefed.units import SECONDS_PER_DAY

_HISTORY_DEVICE_COUNT = 60
_HISTORY_ROUND_SECONDS = 1.0
# The second checkpoint is that of version 32, so even a short measurement includes one.
_MAXIMUM_HISTORY_VERSION_COUNT = 30
_MAXIMUM_HISTORY_ROUND_COUNT = 300
_MAXIMUM_ROUND_SECONDS = 20.0
_MINIMUM_ROUND_SECONDS = 2.0
_MINIMUM_ROUND_COUNT = 3
# Shares of a round. A gateway assigns no training in its second half, and may delay by 0.05.
_CHECK_IN_WINDOW = (0.03, 0.44)
# By shell count: a device without BLAS, in the planner's round of 180 s.
_TRAINING_SHARES = (0.01, 0.026, 0.09)
_MISSED_SLOT_SHARE = 0.1
_MAXIMUM_SHED_SHARE = 0.02
_BUDGET_REASONS = (Reason.CATCHING_UP, Reason.OVER_BUDGET)
_RECONNECTING_SHARE = 0.05
_KEPT_DOWNLOAD_COUNT = 4  # Per round.
_VERIFIED_DOWNLOAD_COUNT = 8


@dataclass(frozen=True)
class FleetOptions:
    device_count: int
    duration_seconds: float
    contacts_per_second: float | None = None
    """The mean over whole rounds. None means the planner's normal pace."""

    def __post_init__(self) -> None:
        maximum_rate = self.device_count / _MINIMUM_ROUND_SECONDS
        if (self.contacts_per_second or 0) > maximum_rate:
            raise InputError(
                f"contacts_per_second must be at most {maximum_rate:g} for {self.device_count} "
                f"devices, which send one update in a round of {_MINIMUM_ROUND_SECONDS:g} s or more"
            )


class FleetBenchmark:
    def __init__(
        self,
        fleet: ReplayFleet,
        load: LoadGenerator,
        options: FleetOptions,
        monitor: ResourceMonitor,
    ) -> None:
        self._fleet = fleet
        self._load = load
        self._options = options
        self._monitor = monitor
        self._generator = np.random.default_rng(0)
        self._sites = Sites(options.device_count, self._generator)
        self._settings = self._choose_settings()
        self._plan = self._create_plan(self._settings)
        self._workload = fleet.create_workload(Schedule(self._plan, 0), 0)
        self._payloads = load.train_payloads(fleet.manifest, self._plan)

    def run_rounds(self) -> dict[str, Any]:
        """Measure the whole rounds that fit the duration, or else the start of one round."""
        self._publish_history()
        schedule = self._start_schedule()
        round_seconds, duration_seconds = self._plan.round_seconds, self._options.duration_seconds
        round_count = math.floor(duration_seconds / round_seconds + 1e-6)
        # For a large fleet, computing the slots only now would delay the first round.
        is_expected = schedule.plan.tiers == self._plan.tiers
        slots = np.array(self._slots if is_expected else self._fleet.find_next_slots(schedule, 0))
        results: list[ContactResult] = []
        start_status = self._fleet.client.get_status()
        time.sleep(max(schedule.get_check_in_time(0, rank=0) - time.time(), 0))
        start_time, start_cpu_seconds = time.monotonic(), self._monitor.sample_processes()
        with self._monitor.track_peak_pss():
            for slot in range(max(round_count, 1)):
                if batch := self._run_round(schedule, slot, slots, start_time + duration_seconds):
                    results += batch
                    _print_progress(slot, batch)
            end_time = start_time + (round_count * round_seconds or duration_seconds)
            time.sleep(max(end_time - time.monotonic(), 0))
            self._fleet.wait_until_open()
        cpu_seconds = self._monitor.measure_cpu_seconds(start_cpu_seconds)
        seconds, total_cpu_seconds = time.monotonic() - start_time, sum(cpu_seconds.values())
        status = self._fleet.client.get_status()
        acknowledged = [result for result in results if result.acknowledged_shell_count]
        if not acknowledged:
            raise InputError(
                f"no update was acknowledged in duration_seconds {duration_seconds:g}; "
                f"a round takes {round_seconds:g} s"
            )
        reasons = Counter(r.reason for r in results if not r.acknowledged_shell_count)
        shed_share = sum(map(self._is_shed, results)) / len(results)
        usage = {
            "coordinator_cores": total_cpu_seconds / seconds,
            "cpu_seconds_per_contact": total_cpu_seconds / len(results),
            "cpu_seconds_per_update": total_cpu_seconds / len(acknowledged),
            "cpu_seconds_by_role": cpu_seconds,
            "node_peak_pss_bytes": self._monitor.node_peak_pss_bytes,
        }
        return {
            "start_time": schedule.origin,
            "measured_seconds": seconds,
            "round_seconds": round_seconds,
            "version_count": status.version - self._first_version,
            **_check_background_work(start_status, status),
            "contact_count": len(results),
            "update_count": len(acknowledged),
            "contacts_per_second": len(results) / seconds,
            "egress_bytes_per_contact": sum(r.egress_bytes for r in results) / len(results),
            **(usage if cpu_seconds else dict.fromkeys(usage)),  # The nodes may be remote.
            **summarize_contacts(results),
            "unacknowledged_counts": {key.name.lower(): count for key, count in reasons.items()},
            "shed_share": shed_share,
            "is_correct": (is_correct := self._verify_results(acknowledged)),
            "verified": is_correct and shed_share <= _MAXIMUM_SHED_SHARE,
        }

    def _is_shed(self, result: ContactResult) -> bool:
        # A device that has missed its very first slot cannot make up for it.
        is_prompt = result.check_in_seconds < self._plan.round_seconds / 2
        is_unscheduled = result.reason is Reason.NOT_SELECTED and is_prompt
        return not (
            result.acknowledged_shell_count or result.reason in _BUDGET_REASONS or is_unscheduled
        )

    def _create_plan(self, settings: Settings) -> Plan:
        indices = range(self._options.device_count)
        counts = {tier: len(indices[first :: len(TIERS)]) for first, tier in enumerate(TIERS)}
        return create_plan(self._fleet.manifest, settings, counts)

    def _choose_settings(self) -> Settings:
        """At another pace than the planner's, the budget scales so that a contact is the same."""
        options, settings = self._options, self._fleet.client.get_status().settings
        # Nodes of another release must accept the updates that this one has trained.
        norm_bound = self._create_plan(settings).recipe.norm_bound
        recipe = replace(
            self._fleet.read_default_recipe(), initial_move_boost=0.0, norm_bound=norm_bound
        )
        settings = replace(settings, recipe=recipe)
        plan = self._create_plan(settings)
        if (rate := options.contacts_per_second) is None:
            # Otherwise the leader would switch a young model to the fast pace.
            return replace(
                settings,
                round_seconds=plan.round_seconds,
                cohort_size=max(round(plan.cohort_size), 1),
            )
        longest_seconds = min(_MAXIMUM_ROUND_SECONDS, options.device_count / rate)
        seconds = min(options.duration_seconds / _MINIMUM_ROUND_COUNT, longest_seconds)
        seconds = max(math.floor(seconds), _MINIMUM_ROUND_SECONDS)
        factor = max(rate * plan.round_seconds / plan.cohort_size, 1)
        daily_contacts = math.ceil(rate * SECONDS_PER_DAY / options.device_count)
        return replace(
            settings,
            daily_bytes=math.ceil(plan.daily_bytes * factor),
            # Otherwise the leader would plan only for the devices that have checked in so far.
            round_seconds=seconds,
            cohort_size=max(math.floor(rate * seconds), 1),
            recipe=replace(
                recipe, shortest_round_seconds=seconds, maximum_daily_contacts=daily_contacts
            ),
        )

    def _publish_history(self) -> None:
        """Have a few devices publish, in short rounds, the versions that the fleet starts at."""
        fleet, plan = self._fleet, self._plan
        status = fleet.client.get_status()
        if status.is_simulated or status.version or status.device_count:
            raise InputError("the benchmark needs a new cluster on the real clock")
        fleet.enroll_devices(min(_HISTORY_DEVICE_COUNT, self._options.device_count))
        # A version keeps the size that it has in `plan`.
        scale = plan.daily_bytes / MAXIMUM_DAILY_BYTES * plan.round_seconds / _HISTORY_ROUND_SECONDS
        shares = tuple(scale * share for share in plan.recipe.downlink_shares)
        fleet.client.update_settings(
            recipe=replace(plan.recipe, downlink_shares=shares),
            daily_bytes=MAXIMUM_DAILY_BYTES,
            round_seconds=_HISTORY_ROUND_SECONDS,
            quorum=1,
        )
        period = max(tier.period_slots for tier in plan.tiers.values())
        while True:
            self._run_history_rounds(min(period + 2, _MAXIMUM_HISTORY_VERSION_COUNT))
            self._first_version = fleet.publish_staged_updates()
            control = fleet.client.update_settings(paused=True, round_seconds=SECONDS_PER_DAY - 1)
            # If the leader has taken some of them for absent, it would plan for the others only.
            if control.participant_counts is None:
                return
            fleet.client.update_settings(paused=False, round_seconds=_HISTORY_ROUND_SECONDS)

    def _run_history_rounds(self, last_version: float) -> None:
        fleet, schedule = self._fleet, self._fleet.read_schedule()
        for _ in range(_MAXIMUM_HISTORY_ROUND_COUNT):
            status = fleet.client.get_status()
            if status.version >= last_version and status.participant_count is None:
                return
            slot = schedule.get_slot(time.time()) + 1
            arrival_time = _convert_to_monotonic(schedule.get_check_in_time(slot, rank=0))
            arrivals = [Arrival(device, arrival_time) for device in fleet.devices]
            results = self._load.run_arrivals(self._workload, arrivals)
            fleet.update_devices(result.device for result in results)
        raise TimeoutError(f"the machine is too slow for rounds of {_HISTORY_ROUND_SECONDS:g} s")

    def _start_schedule(self) -> Schedule:
        fleet = self._fleet
        time.sleep(2 * _HISTORY_ROUND_SECONDS)  # The last short round keeps its deadline.
        history_count = len(fleet.devices)
        if self._options.device_count > history_count:
            fleet.enroll_devices(self._options.device_count - history_count)
        slots = self._slots = fleet.find_next_slots(Schedule(self._plan, 0), 0)
        missed_counts = self._generator.geometric(1 - _MISSED_SLOT_SHARE, len(slots)) - 1
        for index, device in list(enumerate(fleet.devices))[history_count:]:
            period = round(self._plan.tiers[TIERS[index % len(TIERS)]].period_slots)
            version = self._first_version + slots[index] - period + int(missed_counts[index])
            version = min(max(version, 0), self._first_version)
            device.shells = [ShellProgress(version)] * len(device.shells)
        self._assign_identities()
        fields = {name: getattr(self._settings, name) for name in Settings.__struct_fields__}
        control = fleet.client.update_settings(**fields)
        return Schedule(control.plan, control.schedule_origin)

    def _assign_identities(self) -> None:
        client = self._fleet.client
        epoch = client.request("GET", "/v1/epoch", None, Epoch)
        records = {record.version: record for record in client.list_versions()}
        for device in self._fleet.devices:
            checksums = tuple(
                records[progress.version].checksums[shell] if progress.version else 0
                for shell, progress in enumerate(device.shells)
            )
            device.identity = Identity(epoch.model_digest, epoch.epoch_id, checksums)

    def _run_round(
        self, schedule: Schedule, slot: int, slots: np.ndarray[Any, Any], end_time: float
    ) -> list[ContactResult]:
        """Run the contacts of `slot`, and update each device's next slot in `slots`."""
        devices = self._fleet.devices
        sites = self._sites
        sites.advance_round()
        due_indices = np.flatnonzero((slots <= slot) & sites.is_online).tolist()
        indices = {devices[index].number: index for index in due_indices}
        # The devices that an outage has held back check in at the same moment.
        is_overdue = sites.has_returned & (slots < slot)
        shares = np.where(is_overdue, sites.draw_shares(), self._generator.random(len(slots)))
        arrivals = [
            self._create_arrival(schedule, slot, index, shares.item(index), is_overdue.item(index))
            for index in due_indices
        ]
        results = self._load.run_arrivals(
            self._workload, [arrival for arrival in arrivals if arrival.time < end_time]
        )
        for result in results:
            index = indices[result.device.number]
            devices[index] = result.device
            slots[index] = schedule.get_slot(result.device.next_check_in)
        return results

    def _create_arrival(
        self, schedule: Schedule, slot: int, index: int, window_share: float, is_overdue: bool
    ) -> Arrival:
        device, round_seconds = self._fleet.devices[index], schedule.plan.round_seconds
        if self._options.contacts_per_second is None and not is_overdue:
            arrival_time = schedule.get_check_in_time(slot, device.number)
        else:
            first_share, last_share = _CHECK_IN_WINDOW
            share = first_share + window_share * (last_share - first_share)
            arrival_time = schedule.get_slot_start(slot) + share * round_seconds
        training_share = _TRAINING_SHARES[len(device.shells) - 1] * self._generator.uniform(0.5, 2)
        return Arrival(
            device,
            _convert_to_monotonic(arrival_time),
            training_share * round_seconds,
            reconnects=self._generator.random() < _RECONNECTING_SHARE,
            keeps_download=self._generator.random() < _KEPT_DOWNLOAD_COUNT / self._plan.cohort_size,
            uplink_bytes_per_second=self._sites.uplink_bytes_per_second.item(index),
        )

    def _verify_results(self, acknowledged: Sequence[ContactResult]) -> bool:
        """Return whether every version has exactly its updates, and sampled downloads are right."""
        fleet = self._fleet
        versions = range(self._first_version, fleet.publish_staged_updates())
        is_verified = all(result.base_version in versions for result in acknowledged)
        for version in versions:
            results = [result for result in acknowledged if result.base_version == version]
            payloads = Counter(
                select_payload(
                    self._payloads, r.device.number + r.device.sequence, r.acknowledged_shell_count
                )
                for r in results
            )
            total = sum_payloads(payloads, fleet.manifest.parameter_count)
            shell_counts = [result.acknowledged_shell_count for result in results]
            is_verified &= fleet.verify_sum(version + 1, total, shell_counts)
        sampled = [result for result in acknowledged if result.download]
        step = len(sampled) // _VERIFIED_DOWNLOAD_COUNT + 1
        return is_verified and all(map(fleet.verify_download, sampled[::step]))


def _check_background_work(start: ClusterStatus, end: ClusterStatus) -> dict[str, bool | None]:
    """Return whether a checkpoint, and a scrub on every node, ended between the two."""
    results: dict[str, bool | None] = {
        "includes_checkpoint": end.checkpoint_version != start.checkpoint_version,
        "includes_scrub": all(
            before.scrub_count < after.scrub_count
            for before, after in zip(start.nodes, end.nodes, strict=False)
        ),
    }
    if end.checkpoint_version is None:  # Release 0.2.0 reports neither.
        return dict.fromkeys(results)
    if not all(results.values()):
        print("the run lacks a checkpoint or a scrub; increase duration_seconds", file=sys.stderr)
    return results


def _print_progress(slot: int, results: Sequence[ContactResult]) -> None:
    figures = summarize_contacts(results)
    latencies = [f"{name} {value:.2f}" for name, value in figures.items() if "_p" in name]
    print(f"round {slot}: contact_count {len(results)}", *latencies, sep=", ", file=sys.stderr)


def _convert_to_monotonic(unix_time: float) -> float:
    return unix_time - time.time() + time.monotonic()
