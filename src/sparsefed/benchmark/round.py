"""Full rounds of generated updates against a real cluster."""

import itertools
import math
import random
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, Literal

import xxhash
from msgspec.structs import replace

from sparsefed.benchmark import first_version
from sparsefed.benchmark.client import ContactResult, ReplayDevice
from sparsefed.benchmark.contacts import encode_contacts, summarize_contacts
from sparsefed.benchmark.fleet import ReplayFleet
from sparsefed.benchmark.load import LoadGenerator
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES
from sparsefed.compression.codec import encode_dense
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.errors import InputError
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import ShellProgress
from sparsefed.protocol.slack import compute_download_slack_bytes
from sparsefed.protocol.tiers import TIERS
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

COHORT_MARGIN = 4 * len(TIERS)
"""Bounds how much smaller than the mean a round's cohort is. A tier's range of ranks is rounded,
and has up to three partial blocks, each of which can lack its turn."""
# Contacts happen in the clock's last window of a round, but while a device may still start.
_CONTACT_LEAD_SECONDS = 600
# The turn, and the downloads that the planner books every 4 to 5 hours.
_DAILY_CONTACT_COUNT = 7


@dataclass(frozen=True)
class RoundFault:
    """A node failure that begins `delay_seconds` into the round and lasts until its end."""

    kind: Literal["kill", "pause"]
    target: Literal["leader", "follower"]
    delay_seconds: float


@dataclass(frozen=True)
class RoundOptions:
    update_count: int
    device_count: int
    round_count: int = 1
    shard_index: int = 0
    shard_count: int = 1
    fault: RoundFault | None = None

    def __post_init__(self) -> None:
        if self.device_count < max(self.update_count, len(TIERS)):
            raise InputError(
                f"device_count {self.device_count} must be at least update_count "
                f"{self.update_count}, and at least {len(TIERS)}"
            )
        if not 0 <= self.shard_index < self.shard_count <= self.update_count:
            raise InputError(
                f"expected 0 <= shard_index {self.shard_index} < shard_count {self.shard_count} "
                f"<= update_count {self.update_count}"
            )


class RoundBenchmark:
    """`cluster` is None if the nodes run on other machines: their usage is then not measured."""

    def __init__(
        self,
        fleet: ReplayFleet,
        load: LoadGenerator,
        options: RoundOptions,
        cluster: LocalCluster | None,
    ) -> None:
        self._fleet = fleet
        self._load = load
        self._options = options
        self._cluster = cluster
        self._monitor = None if cluster is None else ResourceMonitor(cluster)
        self._start_time = 0.0
        self._start_cpu_seconds: dict[str, float] = {}

    def run_rounds(self) -> Iterator[dict[str, Any]]:
        """Yield each round's figures."""
        with self._fleet.send_heartbeats():
            schedule = self._prepare_cluster()
            for base_version in range(1, self._options.round_count + 1):
                yield self._run_round(schedule, base_version)

    def _prepare_cluster(self) -> Schedule:
        fleet, options = self._fleet, self._options
        status = fleet.client.get_status()
        if not status.is_simulated or status.version > 0:
            raise InputError("the benchmark needs a new cluster with a simulated clock")
        recipe = fleet.read_default_recipe()
        fleet.enroll_devices(options.device_count)
        fleet.finish_window()
        if options.shard_index == 0:
            first_version.stage_first_version(fleet)
        while not fleet.client.list_versions():
            fleet.finish_window()
        first_version.synchronize_first_device(fleet)
        if options.shard_index == 0:
            cohort_size = min(options.update_count + COHORT_MARGIN, options.device_count)
            hour_count = SECONDS_PER_DAY / SECONDS_PER_HOUR * cohort_size / options.device_count
            # In a small budget, the costs that do not follow the model's size would displace the
            # widest shell: retransmissions, and what the gateway reserves for later contacts.
            fixed_bytes = compute_download_slack_bytes(status.plan.daily_bytes, is_gateway=False)
            fixed_bytes += _DAILY_CONTACT_COUNT * CONTACT_OVERHEAD_BYTES
            fleet.client.update_settings(
                recipe=replace(recipe, maximum_daily_contacts=1),
                # In every round, a device downloads all versions again.
                daily_bytes=(status.plan.daily_bytes + fixed_bytes) * options.round_count,
                round_seconds=max(math.ceil(hour_count), 2) * SECONDS_PER_HOUR,
                cohort_size=cohort_size,
                quorum=options.update_count,
            )
        fleet.finish_window()
        schedule = fleet.read_schedule()
        fleet.advance_clock(schedule.get_deadline(fleet.window.start))
        return schedule

    def _run_round(self, schedule: Schedule, base_version: int) -> dict[str, Any]:
        fleet, options = self._fleet, self._options
        deadline = schedule.get_deadline(fleet.window.start)
        workload = fleet.create_workload(schedule, base_version)
        cohort = self._select_cohort(schedule)
        own_devices = cohort[options.shard_index :: options.shard_count]
        self._load.run_contacts(workload, own_devices, lambda: self._start_measurement(deadline))
        seal_time = time.monotonic()
        with ThreadPoolExecutor(1) as executor:
            clock = executor.submit(fleet.advance_clock, deadline)
            fleet.wait_for_version(base_version + 1, clock.done)
            end_time = time.monotonic()
            usage = self._summarize_usage()
        clock.result()
        results = self._load.collect_results()
        fleet.update_devices(result.device for result in results)
        specs = [workload.describe_update(device.number, len(device.shells)) for device in cohort]
        return {
            "update_count": len(cohort),
            "updates_per_second": len(cohort) / (end_time - self._start_time),
            "round_seconds": end_time - self._start_time,
            "publish_seconds": end_time - seal_time,
            **summarize_contacts(encode_contacts(results)),
            **usage,
            "verified": (
                all(result.acknowledged_shell_count for result in results)
                and self._verify_downloads(base_version, results)
                # The first shard checks the sum of the whole cohort.
                and (
                    options.shard_index > 0
                    or fleet.verify_version(base_version + 1, specs, self._load)
                )
            ),
        }

    def _select_cohort(self, schedule: Schedule) -> list[ReplayDevice]:
        """Return the round's devices, at version 0, in an order that all shards agree on."""
        slot = schedule.get_slot(self._fleet.window.start)
        next_slots = self._fleet.find_next_slots(schedule, slot)
        tiers: list[list[ReplayDevice]] = [[] for _ in TIERS]
        for index, device in enumerate(self._fleet.devices):
            if next_slots[index] == slot:
                device.shells = [ShellProgress(0)] * len(device.shells)
                tiers[index % len(TIERS)].append(device)
        interleaved = itertools.chain.from_iterable(itertools.zip_longest(*tiers))
        cohort = list(filter(None, interleaved))[: self._options.update_count]
        random.Random(slot).shuffle(cohort)  # Every shard and process gets a mix of tiers.
        return cohort

    def _start_measurement(self, deadline: float) -> None:
        self._fleet.advance_clock(deadline - _CONTACT_LEAD_SECONDS)
        if self._options.fault is not None:
            self._schedule_fault(self._options.fault)
        if self._monitor is not None:
            self._start_cpu_seconds = self._monitor.sample_processes()
        self._start_time = time.monotonic()

    def _schedule_fault(self, fault: RoundFault) -> None:
        cluster, monitor = self._cluster, self._monitor
        if cluster is None or monitor is None:
            raise InputError("a fault can be injected only into a cluster on this machine")
        leader_name = self._fleet.client.get_status().leader
        node = next(
            node
            for name, node in cluster.nodes.items()
            if (name == leader_name) == (fault.target == "leader")
        )

        def inject_fault() -> None:
            monitor.sample_processes()
            {"kill": node.kill, "pause": node.pause}[fault.kind]()

        timer = threading.Timer(fault.delay_seconds, inject_fault)
        timer.daemon = True
        timer.start()

    def _summarize_usage(self) -> dict[str, Any]:
        if self._monitor is None:
            return {"coordinator_cpu_seconds": None, "node_peak_rss_bytes": None}
        cpu_seconds = self._monitor.measure_cpu_seconds(self._start_cpu_seconds)
        return {
            "coordinator_cpu_seconds": sum(cpu_seconds.values()),
            "cpu_seconds_by_role": cpu_seconds,
            "node_peak_rss_bytes": self._monitor.node_peak_rss_bytes,
        }

    def _verify_downloads(self, version: int, results: Sequence[ContactResult]) -> bool:
        """Return whether each device received the encoding of its slice of `version`."""
        lattice = self._fleet.client.download_lattice(version)
        bounds = itertools.pairwise(self._fleet.manifest.shell_bounds)
        downloads = itertools.accumulate(
            encode_dense(lattice[start:stop]) for start, stop in bounds
        )
        digests = [xxhash.xxh3_64_intdigest(download) for download in downloads]
        return all(
            result.download_digest == digests[len(result.device.shells) - 1] for result in results
        )
