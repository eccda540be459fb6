"""A fleet on the planner's schedule and the real clock, with updates from real training.

Shards on several hosts each replay a share of the devices, and communicate only through the
cluster. Shard 0 prepares it and enrolls the fleet, except for one last device of each other shard.
Those enroll theirs in turn when they are ready, and then wait for shard 0 to start the rounds.
"""

import math
import sys
import time
from contextlib import ExitStack, nullcontext
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from sparsefed.benchmark.client import ContactResult
from sparsefed.benchmark.contacts import ARRIVAL_DTYPE, CONTACT_DTYPE, summarize_contacts
from sparsefed.benchmark.device_table import DeviceTable, Numbers, Rows
from sparsefed.benchmark.fleet import ReplayFleet
from sparsefed.benchmark.fleet_report import ShardResult
from sparsefed.benchmark.leader_fault import LeaderFault, observe_publications
from sparsefed.benchmark.load import LoadGenerator
from sparsefed.benchmark.overload import Overload
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.benchmark.sites import Sites
from sparsefed.benchmark.storm import Storm
from sparsefed.benchmark.traffic import Traffic
from sparsefed.budget.plan import Plan
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES, Settings, get_default_daily_bytes
from sparsefed.coordinator.models.records import Epoch
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.errors import InputError
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.protocol.messages import Identity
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
_POLL_SECONDS = 0.2
# In this time, the other shards read the versions and the status.
_START_DELAY_SECONDS = 2.0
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
    shard_index: int = 0
    shard_count: int = 1
    has_external_fault: bool = False
    overload: Overload | None = None

    def __post_init__(self) -> None:
        if not 0 <= self.shard_index < self.shard_count:
            raise InputError(
                f"expected 0 <= shard_index {self.shard_index} < shard_count {self.shard_count}"
            )
        if (
            self.shard_count > 1
            and self.device_count < 2 * _HISTORY_DEVICE_COUNT * self.shard_count
        ):
            raise InputError(f"each shard needs at least {2 * _HISTORY_DEVICE_COUNT} devices")
        if not 0 < self.training_share <= 1:
            raise InputError(
                f"training_share {self.training_share:g} must be above 0 and at most 1"
            )
        if self.storm_share is not None and not 0 < self.storm_share < 1:
            raise InputError(f"storm_share {self.storm_share:g} must be between 0 and 1")
        if self.training_share < 1 and self.contacts_per_second is None:
            raise InputError("training_share needs contacts_per_second")
        if self.overload and self.contacts_per_second is None:
            raise InputError("overload_factor needs contacts_per_second")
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
        numbers = np.arange(options.device_count, dtype=np.int32)
        self._own_numbers = numbers[self._is_own(numbers)]
        self._settings = self._choose_settings()
        self._plan = self._create_plan(self._settings)
        self._storm_numbers = None
        if options.storm_share is not None:
            region = self._sites.select_region(options.storm_share, _HISTORY_DEVICE_COUNT)
            self._storm_numbers = region[self._is_own(region)]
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

    def run_rounds(self, fault: LeaderFault | None = None) -> tuple[ShardResult, dict[str, Any]]:
        """Measure the whole rounds that fit the duration, or else the start of one round.

        Also return the figures of the nodes, which are None if they run on other machines.
        """
        fleet, options = self._fleet, self._options
        if options.shard_index == 0:
            self._publish_history()
        if fault:
            fault.move_etcd_leadership()
        traffic, start_status = self._start_traffic()
        schedule, first_version = traffic.schedule, traffic.first_version
        round_seconds, duration_seconds = self._plan.round_seconds, options.duration_seconds
        round_count = math.floor(duration_seconds / round_seconds + 1e-6)
        storm = self._create_storm(traffic, round_count)
        start_time, start_cpu_seconds = time.time(), self._monitor.sample_processes()
        print(f"the rounds of {round_seconds:g} s began at {schedule.origin}", file=sys.stderr)
        end_time = schedule.origin + (round_count * round_seconds or duration_seconds)
        with ExitStack() as stack:
            stack.enter_context(self._monitor.track_peak_pss())
            publication_times: dict[int, float] = {}
            if options.has_external_fault:
                client = fleet.client.create_copy(options.shard_index)
                observer = observe_publications(client, first_version + 1)
                publication_times = stack.enter_context(observer)
            with fault.inject_fault(schedule, round_count) if fault else nullcontext():
                contacts = self._run_traffic(traffic, end_time, storm)
            fleet.wait_until_open()
        cpu_seconds = self._monitor.measure_cpu_seconds(start_cpu_seconds)
        seconds = time.time() - start_time
        node_figures = self._summarize_usage(cpu_seconds, contacts, seconds)
        node_figures |= fault.summarize_fault(contacts) if fault else {}
        status = fleet.client.get_status()
        if options.shard_count > 1:
            time.sleep(round_seconds)  # Other shards finish their contacts in unchanged rounds.
        fleet.publish_staged_updates()
        for name in ("start_time", "upload_time"):
            contacts[name][contacts[name] > 0] += time.time() - time.monotonic()
        step = len(self._samples) // _VERIFIED_DOWNLOAD_COUNT + 1
        result = ShardResult(
            shard_index=options.shard_index,
            shard_count=options.shard_count,
            start_time=schedule.origin,
            round_seconds=round_seconds,
            measured_seconds=seconds,
            version_count=status.version - first_version,
            background_work=_check_background_work(start_status, status),
            contacts=contacts,
            payloads=self._payloads,
            shell_bounds=list(fleet.manifest.shell_bounds),
            versions=fleet.client.list_versions(first_version + 1),
            are_downloads_correct=all(map(fleet.verify_download, self._samples[::step])),
            publication_times=publication_times,
            storm=storm.get_result() if storm else None,
        )
        return result, node_figures

    def _summarize_usage(
        self, cpu_seconds: dict[str, float], contacts: Rows, seconds: float
    ) -> dict[str, Any]:
        total_seconds = sum(cpu_seconds.values())
        update_count = int(np.count_nonzero(contacts["acknowledged_shell_count"]))
        usage = {
            "coordinator_cores": total_seconds / seconds,
            "cpu_seconds_per_contact": total_seconds / max(len(contacts), 1),
            "cpu_seconds_per_update": total_seconds / max(update_count, 1),
            "cpu_seconds_by_role": cpu_seconds,
            "node_peak_pss_bytes": self._monitor.node_peak_pss_bytes,
        }
        return usage if cpu_seconds else dict.fromkeys(usage)

    def _is_own(self, numbers: Numbers) -> NDArray[np.bool_]:
        """Shard 0 holds the state of the devices that have published the history."""
        options = self._options
        shard_indices = numbers // len(TIERS) % options.shard_count
        is_own: NDArray[np.bool_] = (
            shard_indices * (numbers >= _HISTORY_DEVICE_COUNT) == options.shard_index
        )
        return is_own

    def _create_plan(self, settings: Settings) -> Plan:
        indices = range(self._options.device_count)
        counts = {tier: len(indices[first :: len(TIERS)]) for first, tier in enumerate(TIERS)}
        return create_plan(self._fleet.manifest, settings, counts)

    def _choose_settings(self) -> Settings:
        """At another pace than the planner's, the budget scales so that a contact is the same."""
        options = self._options
        if options.shard_count == 1:
            settings = self._fleet.client.get_status().settings
        else:  # Shard 0 may have changed the cluster's already.
            parameter_count = self._fleet.manifest.parameter_count
            settings = Settings(daily_bytes=get_default_daily_bytes(parameter_count))
        # Nodes of another release must accept the updates that this one has trained.
        norm_bound = self._create_plan(settings).recipe.norm_bound
        recipe = replace(settings.get_recipe(), initial_move_boost=0.0, norm_bound=norm_bound)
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
        self._request_secrets(np.arange(min(_HISTORY_DEVICE_COUNT, self._options.device_count)))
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
            fleet.publish_staged_updates()
            control = fleet.client.update_settings(paused=True, round_seconds=SECONDS_PER_DAY - 1)
            # If the leader has taken some of them for absent, it would plan for the others only.
            if control.participant_counts is None:
                return
            fleet.client.update_settings(paused=False, round_seconds=_HISTORY_ROUND_SECONDS)

    def _run_history_rounds(self, last_version: float) -> None:
        fleet, schedule = self._fleet, self._fleet.read_schedule()
        numbers = np.arange(min(_HISTORY_DEVICE_COUNT, self._options.device_count))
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

    def _request_secrets(self, numbers: Numbers, enrolls: bool = True) -> None:
        self._table.request_secrets(self._fleet.client, numbers, self._sites.indices, enrolls)

    def _enroll_fleet(self) -> None:
        """Return once all shards have the secrets of their devices."""
        options, own_numbers = self._options, self._own_numbers
        numbers = np.arange(options.device_count, dtype=np.int32)
        # The last device that shard 0 enrolls, and then the one of each other shard.
        last_numbers = numbers[-options.shard_count :]
        if options.shard_index == 0:
            time.sleep(2 * _HISTORY_ROUND_SECONDS)  # The last short round keeps its deadline.
            self._request_secrets(numbers[_HISTORY_DEVICE_COUNT : last_numbers[0] + 1])
        else:
            earlier_numbers = own_numbers[own_numbers < last_numbers[0]]
            self._request_secrets(earlier_numbers, enrolls=False)
            self._request_secrets(last_numbers[[options.shard_index - 1]], enrolls=False)
            self._request_secrets(last_numbers[[options.shard_index]])
        if options.shard_count > 1:
            self._request_secrets(last_numbers, enrolls=False)

    def _start_traffic(self) -> tuple[Traffic, ClusterStatus]:
        """Enroll the fleet and start its rounds. Return their traffic, and the status before."""
        client, options, start_time = self._fleet.client, self._options, time.monotonic()
        self._enroll_fleet()
        seconds = time.monotonic() - start_time
        print(f"enrolled {options.device_count} devices in {seconds:.0f} s", file=sys.stderr)
        checksums, status = self._read_checksums(), client.get_status()
        download_count = None
        if options.contacts_per_second is not None:
            rate = (1 - options.training_share) * options.contacts_per_second
            download_count = round(rate * self._plan.round_seconds / options.shard_count)
        if options.shard_index == 0:
            time.sleep(_START_DELAY_SECONDS if options.shard_count > 1 else 0)
            fields = {name: getattr(self._settings, name) for name in _SETTING_NAMES}
            control = client.update_settings(**fields, recipe=self._select_recipe_values())
        else:
            while (control := client.update_settings()).settings.paused:
                time.sleep(_POLL_SECONDS)
        schedule = Schedule(control.plan, control.schedule_origin)
        arguments = self._table, self._sites, schedule, checksums, download_count
        return Traffic(*arguments, self._own_numbers, options.shard_count), status

    def _select_recipe_values(self) -> dict[str, Any]:
        return {name: getattr(self._settings.get_recipe(), name) for name in _RECIPE_NAMES}

    def _read_checksums(self) -> Numbers:
        rows = [record.checksums for record in self._fleet.client.list_versions()]
        return np.array([[0] * self._fleet.manifest.shell_count, *rows])

    def _create_storm(self, traffic: Traffic, round_count: int) -> Storm | None:
        if self._storm_numbers is None:
            return None
        return Storm(traffic, self._storm_numbers, round_count)

    def _count_surplus_downloads(self, slot: int) -> int | None:
        """Return None outside the overload."""
        options, round_seconds = self._options, self._plan.round_seconds
        if not (options.overload and options.overload.includes_round(slot, round_seconds)):
            return None
        assert options.contacts_per_second is not None
        rate = (options.overload.factor - 1) * options.contacts_per_second
        return round(rate * round_seconds / options.shard_count)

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
            arrivals = traffic.create_round(slot, self._count_surplus_downloads(slot))
            if storm:
                arrivals = np.concatenate([arrivals, storm.create_round(slot)])
            self._load.start_arrivals(arrivals[arrivals["time"] < end_time])
        collect_contacts(end_time, waits_for_all=True)
        return np.concatenate([np.zeros(0, CONTACT_DTYPE), *batches])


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
    counts = [f"{name} {figures[name]}" for name in ("failed_contact_count", "retry_count")]
    items = f"round {slot}: contact_count {len(contacts)}", *latencies, *counts
    print(*items, sep=", ", file=sys.stderr)
