"""A fleet on the planner's schedule and the real clock, with updates from real training."""

import math
import sys
import time
from collections import Counter
from contextlib import nullcontext
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from sparsefed.benchmark.client import ContactResult
from sparsefed.benchmark.contacts import (
    ARRIVAL_DTYPE,
    CONTACT_DTYPE,
    select_payload,
    summarize_contacts,
)
from sparsefed.benchmark.device_table import DeviceTable, Numbers, Rows
from sparsefed.benchmark.fleet import ReplayFleet
from sparsefed.benchmark.leader_fault import LeaderFault
from sparsefed.benchmark.load import LoadGenerator
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.benchmark.sites import Sites
from sparsefed.benchmark.storm import Storm
from sparsefed.benchmark.traffic import Traffic
from sparsefed.benchmark.trained_updates import sum_payloads
from sparsefed.budget.plan import Plan
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES, Settings
from sparsefed.coordinator.models.records import Epoch
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.errors import InputError
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.protocol.messages import Identity, Reason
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
_MAXIMUM_SHED_SHARE = 0.02
_BUDGET_REASONS = (Reason.CATCHING_UP, Reason.OVER_BUDGET)
_VERIFIED_DOWNLOAD_COUNT = 8
# Only these are sent, because nodes of an earlier release refuse the fields that they do not know.
_SETTING_NAMES = ("daily_bytes", "round_seconds", "cohort_size", "quorum", "paused")
_RECIPE_NAMES = (
    "initial_move_boost",
    "norm_bound",
    "downlink_shares",
    "shortest_round_seconds",
    "maximum_daily_contacts",
)


@dataclass(frozen=True)
class FleetOptions:
    device_count: int
    duration_seconds: float
    contacts_per_second: float | None = None
    """The mean over whole rounds. None means the planner's normal pace."""
    training_share: float = 1.0
    """The share of `contacts_per_second` that trains. The other contacts only download."""
    storm_share: float | None = None
    """The share of the devices that is without power at first, and then boots at once."""

    def __post_init__(self) -> None:
        if not 0 < self.training_share <= 1:
            raise InputError(
                f"training_share {self.training_share:g} must be above 0 and at most 1"
            )
        if self.storm_share is not None and not 0 < self.storm_share < 1:
            raise InputError(f"storm_share {self.storm_share:g} must be between 0 and 1")
        if self.training_share < 1 and self.contacts_per_second is None:
            raise InputError("training_share needs contacts_per_second")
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
        self._sites = Sites(options.device_count, np.random.default_rng(0))
        self._table = DeviceTable(fleet.manifest, options.device_count)
        self._settings = self._choose_settings()
        self._plan = self._create_plan(self._settings)
        self._storm_numbers = None
        if options.storm_share is not None:
            self._storm_numbers = self._sites.select_region(
                options.storm_share, _HISTORY_DEVICE_COUNT
            )
            if (
                not len(self._storm_numbers)
                or options.duration_seconds < 2 * self._plan.round_seconds
            ):
                raise InputError(
                    f"storm_share needs more than {_HISTORY_DEVICE_COUNT} devices, and "
                    f"duration_seconds of two rounds of {self._plan.round_seconds:g} s"
                )
        self._payloads = load.train_payloads(fleet.manifest, self._plan)
        epoch = fleet.client.request("GET", "/v1/epoch", None, Epoch)
        workload = fleet.create_workload(Schedule(self._plan, 0), 0)
        load.prepare_arrivals(
            workload, Identity(epoch.model_digest, epoch.epoch_id), self._payloads
        )
        self._samples: list[ContactResult] = []

    def run_rounds(self, fault: LeaderFault | None = None) -> dict[str, Any]:
        """Measure the whole rounds that fit the duration, or else the start of one round."""
        self._publish_history()
        if fault:
            fault.move_etcd_leadership()
        traffic, start_status = self._start_traffic()
        schedule = traffic.schedule
        round_seconds, duration_seconds = self._plan.round_seconds, self._options.duration_seconds
        round_count = math.floor(duration_seconds / round_seconds + 1e-6)
        storm = self._create_storm(traffic, round_count)
        start_time, start_cpu_seconds = time.time(), self._monitor.sample_processes()
        end_time = schedule.origin + (round_count * round_seconds or duration_seconds)
        with self._monitor.track_peak_pss():
            with fault.inject_fault(schedule, round_count) if fault else nullcontext():
                contacts = self._run_traffic(traffic, end_time, storm)
            self._fleet.wait_until_open()
        cpu_seconds = self._monitor.measure_cpu_seconds(start_cpu_seconds)
        seconds, total_cpu_seconds = time.time() - start_time, sum(cpu_seconds.values())
        status = self._fleet.client.get_status()
        is_acknowledged = contacts["acknowledged_shell_count"] > 0
        if not (update_count := int(is_acknowledged.sum())):
            raise InputError(
                f"no update was acknowledged in duration_seconds {duration_seconds:g}; "
                f"a round takes {round_seconds:g} s"
            )
        reasons = Counter(contacts["reason"][~is_acknowledged].tolist())
        shed_share = self._measure_shed_share(contacts)
        usage = {
            "coordinator_cores": total_cpu_seconds / seconds,
            "cpu_seconds_per_contact": total_cpu_seconds / len(contacts),
            "cpu_seconds_per_update": total_cpu_seconds / update_count,
            "cpu_seconds_by_role": cpu_seconds,
            "node_peak_pss_bytes": self._monitor.node_peak_pss_bytes,
        }
        return {
            "start_time": schedule.origin,
            "measured_seconds": seconds,
            "round_seconds": round_seconds,
            "version_count": status.version - self._first_version,
            **_check_background_work(start_status, status),
            "contact_count": len(contacts),
            "update_count": update_count,
            "contacts_per_second": len(contacts) / seconds,
            "egress_bytes_per_contact": float(contacts["egress_bytes"].mean()),
            **(usage if cpu_seconds else dict.fromkeys(usage)),  # The nodes may be remote.
            **summarize_contacts(contacts),
            **(fault.summarize_fault(contacts) if fault else {}),
            **(storm.summarize_recovery() if storm else {}),
            "unacknowledged_counts": {Reason(key).name.lower(): n for key, n in reasons.items()},
            "shed_share": shed_share,
            "is_correct": (is_correct := self._verify_results(contacts[is_acknowledged])),
            "verified": is_correct and shed_share <= _MAXIMUM_SHED_SHARE,
        }

    def _measure_shed_share(self, contacts: Rows) -> float:
        is_prompt = contacts["check_in_seconds"] < self._plan.round_seconds / 2
        is_served = (contacts["reason"] == Reason.NOT_SELECTED) & is_prompt & contacts["is_current"]
        is_served |= np.isin(contacts["reason"], _BUDGET_REASONS)
        return float(np.mean(~is_served & (contacts["acknowledged_shell_count"] == 0)))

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
        factor = max(rate * plan.round_seconds / plan.contacts_per_round, 1)
        daily_contacts = math.ceil(rate * SECONDS_PER_DAY / options.device_count)
        return replace(
            settings,
            daily_bytes=math.ceil(plan.daily_bytes * factor),
            # Otherwise the leader would plan only for the devices that have checked in so far.
            round_seconds=seconds,
            cohort_size=max(math.floor(options.training_share * rate * seconds), 1),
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
        self._table.enroll_devices(fleet.client, self._sites.indices[:_HISTORY_DEVICE_COUNT])
        share = (
            self._options.training_share
            if self._options.contacts_per_second
            else 1 / plan.contacts_per_turn
        )
        period = share * max(tier.period_slots for tier in plan.tiers.values())
        # A version keeps the size that it has in `plan`, unless it stands for several.
        scale = plan.daily_bytes / MAXIMUM_DAILY_BYTES * plan.round_seconds / _HISTORY_ROUND_SECONDS
        scale *= max(period / _MAXIMUM_HISTORY_VERSION_COUNT, 1)
        shares = tuple(scale * share for share in plan.recipe.downlink_shares)
        fleet.client.update_settings(
            recipe=self._select_recipe_values() | {"downlink_shares": shares},
            daily_bytes=MAXIMUM_DAILY_BYTES,
            round_seconds=_HISTORY_ROUND_SECONDS,
            quorum=1,
        )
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
        numbers = np.arange(self._table.enrolled_count)
        for _ in range(_MAXIMUM_HISTORY_ROUND_COUNT):
            status = fleet.client.get_status()
            if status.version >= last_version and status.participant_count is None:
                return
            slot = schedule.get_slot(time.time()) + 1
            arrivals = np.zeros(len(numbers), ARRIVAL_DTYPE)
            arrivals["device"] = self._table.read_rows(numbers, 0 * numbers, np.zeros((1, 1), int))
            arrivals["time"] = schedule.get_check_in_time(slot, rank=0)
            arrivals["uplink_bytes_per_second"] = arrivals["attempt_limit"] = math.inf
            self._load.start_arrivals(arrivals)
            self._table.write_rows(self._load.collect_arrivals(waits=True).devices)
        raise TimeoutError(f"the machine is too slow for rounds of {_HISTORY_ROUND_SECONDS:g} s")

    def _start_traffic(self) -> tuple[Traffic, ClusterStatus]:
        """Enroll the fleet and start its rounds. Return their traffic, and the status before."""
        client, table, options = self._fleet.client, self._table, self._options
        time.sleep(2 * _HISTORY_ROUND_SECONDS)  # The last short round keeps its deadline.
        start_time = time.monotonic()
        table.enroll_devices(client, self._sites.indices[table.enrolled_count :])
        seconds = time.monotonic() - start_time
        print(f"enrolled {table.enrolled_count} devices in {seconds:.0f} s", file=sys.stderr)
        checksums, status = self._read_checksums(), client.get_status()
        download_count = None
        if options.contacts_per_second is not None:
            rate = (1 - options.training_share) * options.contacts_per_second
            download_count = round(rate * self._plan.round_seconds)
        fields = {name: getattr(self._settings, name) for name in _SETTING_NAMES}
        control = client.update_settings(**fields, recipe=self._select_recipe_values())
        schedule = Schedule(control.plan, control.schedule_origin)
        return Traffic(table, self._sites, schedule, checksums, download_count), status

    def _select_recipe_values(self) -> dict[str, Any]:
        return {name: getattr(self._settings.get_recipe(), name) for name in _RECIPE_NAMES}

    def _read_checksums(self) -> Numbers:
        rows = [record.checksums for record in self._fleet.client.list_versions()]
        return np.array([[0] * self._fleet.manifest.shell_count, *rows])

    def _create_storm(self, traffic: Traffic, round_count: int) -> Storm | None:
        if self._storm_numbers is None:
            return None
        return Storm(traffic, self._storm_numbers, round_count)

    def _run_traffic(self, traffic: Traffic, end_time: float, storm: Storm | None = None) -> Rows:
        """Return the contacts that start before `end_time`, once all have ended."""
        batches: list[Rows] = []

        def collect_contacts(wait_until: float, waits_for_all: bool = False) -> None:
            time.sleep(max(wait_until - time.time(), 0))
            finished = self._load.collect_arrivals(waits_for_all)
            traffic.record_contacts(finished)
            if storm:
                storm.record_contacts(finished.contacts, time.time() - time.monotonic())
            self._samples += finished.samples
            if len(finished.contacts):
                _print_progress(len(batches), finished.contacts)
                batches.append(finished.contacts)

        for slot in range(traffic.schedule.get_first_slot_from(end_time)):
            collect_contacts(traffic.schedule.get_slot_start(slot))
            arrivals = traffic.create_round(slot)
            if storm:
                arrivals = np.concatenate([arrivals, storm.create_round(slot)])
            self._load.start_arrivals(arrivals[arrivals["time"] < end_time])
        collect_contacts(end_time, waits_for_all=True)
        return np.concatenate([np.zeros(0, CONTACT_DTYPE), *batches])

    def _verify_results(self, acknowledged: Rows) -> bool:
        """Return whether every version has exactly its updates, and sampled downloads are right."""
        fleet = self._fleet
        versions = range(self._first_version, fleet.publish_staged_updates())
        is_verified = bool(np.isin(acknowledged["base_version"], versions).all())
        for version in versions:
            rows = acknowledged[acknowledged["base_version"] == version]
            indices = (rows["number"] + rows["sequence"]).tolist()
            shell_counts = rows["acknowledged_shell_count"].tolist()
            payloads = Counter(map(partial(select_payload, self._payloads), indices, shell_counts))
            total = sum_payloads(payloads, fleet.manifest.parameter_count)
            is_verified &= fleet.verify_sum(version + 1, total, shell_counts)
        step = len(self._samples) // _VERIFIED_DOWNLOAD_COUNT + 1
        return is_verified and all(map(fleet.verify_download, self._samples[::step]))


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


def _print_progress(slot: int, contacts: Rows) -> None:
    figures = summarize_contacts(contacts)
    latencies = [f"{name} {value:.2f}" for name, value in figures.items() if "_p" in name]
    print(f"round {slot}: contact_count {len(contacts)}", *latencies, sep=", ", file=sys.stderr)
