"""Detects that a node is slow or isolated, and moves etcd's leadership off a slow node."""

import asyncio
import math
import time
from contextlib import suppress

import msgspec
import structlog

from sparsefed.cluster.config.cluster_config import NodeConfig
from sparsefed.cluster.health.baselines import Baselines
from sparsefed.cluster.health.comparison import (
    SLOW_SECONDS,
    Anomaly,
    HealthReport,
    HealthRequest,
    Sample,
    SampleWindow,
    needs_slow_disk,
)
from sparsefed.cluster.health.link_load import LinkRates
from sparsefed.cluster.health.probes import (
    DiskProbe,
    PeerProbe,
    read_link_counts,
    read_segment_counts,
)
from sparsefed.cluster.health.reachability import wait_for_blob_quorum
from sparsefed.cluster.node.life_cycle import Event, Phase
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.stores import ReplicatedStores
from sparsefed.etcd.members import transfer_leadership
from sparsefed.storage.blobs import BlobData
from sparsefed.storage.metadata import MetadataUnavailableError

SAMPLE_SECONDS = 0.25
IDLE_POLL_SECONDS = 0.5

_IDLE_SAMPLE_SECONDS = 10.0
# With more nodes, those without a vote sample less often, which bounds the load on a voter.
_FULL_RATE_NODE_COUNT = 32
# A node declares itself slow only on recent reports, and stays so despite a few late ones.
_RECENT_REPORT_SECONDS = 0.75
_OLDEST_REPORT_SECONDS = 4.0
# The time without an anomaly after which a node serves again. It doubles with each early relapse.
_FIRST_HOLD_SECONDS = 5.0
_MAXIMUM_HOLD_SECONDS = 80.0
_RECURRENCE_SECONDS = 20.0
# Every transfer of etcd's leadership pauses the writes, so a node that still serves makes few.
_TRANSFER_INTERVAL_SECONDS = 20.0
_ISOLATION_SECONDS = 0.7
_BULK_WRITE_ISOLATION_SECONDS = 1.2
# Devices alone can fill the link of a node that is cut off, so a full link has a timeout too.
_FULL_LINK_ISOLATION_SECONDS = 2.0
# Bursts of devices recur with each round, and the next one would first cause timeouts again.
_SATURATION_HOLD_SECONDS = 60.0
# Longer than one slow write stays in the mean of a report.
_SLOW_QUORUM_SECONDS = 3.0
_FAILOVER_SECONDS = 15.0
# At the usual rate, the probe alone would saturate a disk that the quorum needs.
_SLOW_DISK_PROBE_SECONDS = 10.0

logger = structlog.get_logger()


class HealthMonitor:
    """It samples only while devices are active or a latency is high, and otherwise seldom."""

    def __init__(self, node: Node, stores: ReplicatedStores) -> None:
        self._node = node
        self._stores = stores
        self._window = SampleWindow()
        self._disk_probe = DiskProbe(probe_path := node.data_directory / "disk-probe")
        # An operator who deletes only the baselines declares that the distance has changed.
        self._has_new_disk = not probe_path.exists()
        with suppress(OSError):
            probe_path.touch()
        self._reported_baselines: dict[str, float] = {}
        self._baselines = Baselines(node.data_directory / "round-trips")
        self._peer_probes: dict[NodeConfig, PeerProbe] = {}
        self._peer_activity_time = self._anomaly_time = self._recovery_time = -math.inf
        self._hold_seconds = _FIRST_HOLD_SECONDS
        self._transfer: asyncio.Task[None] | None = None
        self._next_transfer_time = 0.0
        self._blob_quorum_check: asyncio.Task[None] | None = None
        self._disk_probe_time = 0.0
        self._peer_answer_time = 0.0
        """When all other voters last answered in time."""
        self._fast_quorum_time = math.inf
        self._full_link_time = -math.inf
        self._quorum_wait_time = math.inf
        """The start of the running `_wait_for_quorum`."""

    def handle_request(self, body: BlobData) -> bytes:
        """Answer a `PeerProbe`."""
        request = msgspec.json.decode(body, type=HealthRequest)
        if request.has_devices:
            self._peer_activity_time = time.monotonic()
        if request.baseline_seconds is not None:
            self._reported_baselines[request.link] = request.baseline_seconds
        seconds = self._baselines.get_seconds(request.link)
        seconds = min(seconds, self._reported_baselines.get(request.link, math.inf))
        is_ready = self._node.get_unready_reason() is None
        report = self._window.create_report(is_ready)
        if not math.isinf(seconds):
            report = msgspec.structs.replace(report, known_baseline_seconds=seconds)
        return msgspec.json.encode(report)

    async def run(self) -> None:
        self._node.set_blob_quorum_missing(False)  # An earlier process may have set it.
        async with asyncio.TaskGroup() as tasks:
            await self._measure_baseline(tasks)
            while True:
                await self._wait_for_activity()
                quorum = self._get_quorum()
                self._start_peer_probes(tasks, quorum)
                self._start_disk_probe(tasks)
                sample = await self._measure_sample(quorum)
                self._window.add_sample(sample)
                self._detect_isolation(tasks, sample)
                self._check_blob_quorum(tasks, sample)
                self._detect_slow_quorum(sample, quorum)
                self._detect_saturation()
                self._detect_silent_peer(sample)
                reports = self._collect_reports(_RECENT_REPORT_SECONDS)
                anomaly = self._window.find_anomaly(reports.values(), quorum)
                self._update_state(anomaly, quorum)
                anomaly = anomaly or self._window.find_distance_anomaly(reports.values(), quorum)
                if anomaly and self._node.runs_etcd and self._can_start_transfer():
                    target = min(reports, key=lambda voter: reports[voter].round_trip_seconds)
                    self._transfer = tasks.create_task(self._transfer_leadership(target, anomaly))

    def _get_quorum(self) -> int:
        return len(self._node.membership.load().voters) // 2 + 1

    async def _measure_baseline(self, tasks: asyncio.TaskGroup) -> None:
        """Probe until the node serves, so that a later delay is not taken for its distance."""
        while self._node.life_cycle.phase not in (Phase.SERVING, Phase.SLOW):
            self._start_peer_probes(tasks, self._get_quorum())
            await asyncio.sleep(SAMPLE_SECONDS)

    def _can_start_transfer(self) -> bool:
        is_due = self._node.is_slow() or time.monotonic() >= self._next_transfer_time
        return is_due and (self._transfer is None or self._transfer.done())

    async def _wait_for_activity(self) -> None:
        node = self._node
        if not node.runs_etcd:
            skipped_count = len(node.membership.load().nodes) // _FULL_RATE_NODE_COUNT
            await asyncio.sleep(skipped_count * SAMPLE_SECONDS)
        deadline = time.monotonic() + _IDLE_SAMPLE_SECONDS
        await node.life_cycle.wait_for_phase(Phase.SERVING, Phase.SLOW)
        while not (self._is_active() or time.monotonic() > deadline):
            await asyncio.sleep(IDLE_POLL_SECONDS)

    def _is_active(self) -> bool:
        return (
            self._node.has_active_devices()
            or self._node.is_slow()
            or self._window.has_high_latency()
            or time.monotonic() - self._peer_activity_time < _OLDEST_REPORT_SECONDS
        )

    def _start_peer_probes(self, tasks: asyncio.TaskGroup, quorum: int) -> None:
        # A node that has moved to another host has other links.
        links = {
            voter: f"{self._node.config.host} {voter.host} {voter.name}"
            for voter in self._node.membership.load().voters
            if voter.name != self._node.name
        }
        client, baselines = self._stores.blob_client, self._baselines
        self._peer_probes = {
            voter: self._peer_probes.get(voter)
            or PeerProbe(
                client,
                voter.blob_address,
                f"{self._node.name} {link}",
                baselines.get_seconds(link),
                self._has_new_disk,
            )
            for voter, link in links.items()
        }
        seconds = {link: self._peer_probes[voter].shortest_seconds for voter, link in links.items()}
        baselines.store_seconds(tasks, seconds | self._reported_baselines)
        reports = self._collect_reports(_OLDEST_REPORT_SECONDS)
        has_stalled = any(probe.count_stalls() for probe in self._peer_probes.values())
        is_loss_suspected = self._window.is_loss_suspected(reports.values(), quorum, has_stalled)
        for probe in self._peer_probes.values():
            probe.has_devices = self._node.has_active_devices()
            probe.is_repeating = is_loss_suspected
            probe.start_operation(tasks)

    def _start_disk_probe(self, tasks: asyncio.TaskGroup) -> None:
        if time.monotonic() >= self._disk_probe_time:
            self._disk_probe.start_operation(tasks)
            if self._node.is_quorum_slow():
                self._disk_probe_time = time.monotonic() + _SLOW_DISK_PROBE_SECONDS

    async def _measure_sample(self, quorum: int) -> Sample:
        start_time, start_counts = time.monotonic(), read_segment_counts()
        end_time, start_link_counts = start_time + SAMPLE_SECONDS, read_link_counts()
        await asyncio.sleep(SAMPLE_SECONDS)
        now, counts, probes = time.monotonic(), read_segment_counts(), self._peer_probes.values()
        seconds = sorted(probe.get_seconds() for probe in probes)
        shortest_seconds = sorted(probe.shortest_seconds for probe in probes)
        stall_counts = sorted(probe.count_stalls() for probe in probes)
        link_counts = zip(start_link_counts, read_link_counts(), strict=True)
        *byte_rates, packet_rate = ((new - old) / (now - start_time) for old, new in link_counts)
        return Sample(
            round_trip_seconds=max(seconds[: quorum - 1], default=0.0),
            sync_seconds=self._disk_probe.get_seconds(),
            stall_count=max(stall_counts[: quorum - 1], default=0),
            segment_count=counts[0] - start_counts[0],
            retransmission_count=counts[1] - start_counts[1],
            is_busy=now > end_time + SLOW_SECONDS or now < self._node.state.bulk_write_end_time,
            link_rates=LinkRates(*byte_rates),
            packet_rate=packet_rate,
            is_replicating=now < self._node.state.replication_end_time,
            baseline_seconds=max(shortest_seconds[: quorum - 1], default=0.0),
        )

    def _detect_isolation(self, tasks: asyncio.TaskGroup, sample: Sample) -> None:
        """An election or a slow disk stalls only etcd, and busy peers stall only the probes."""
        now = time.monotonic()
        if sample.round_trip_seconds > SLOW_SECONDS and self._quorum_wait_time == math.inf:
            self._quorum_wait_time = now
            tasks.create_task(self._wait_for_quorum())
        silent_seconds = min(sample.round_trip_seconds, now - self._quorum_wait_time)
        # A probe that has waited for a whole sample at the link's peak rate is in a queue.
        is_waiting = sample.round_trip_seconds > SAMPLE_SECONDS
        if is_waiting and not self._node.state.is_isolated and self._window.is_link_full():
            self._full_link_time = now
        if silent_seconds <= _FULL_LINK_ISOLATION_SECONDS:
            silent_seconds = min(silent_seconds, now - self._full_link_time)
        is_writing = now < self._node.state.bulk_write_end_time
        if not sample.is_busy or (is_writing and silent_seconds > _BULK_WRITE_ISOLATION_SECONDS):
            self._node.set_isolated(silent_seconds > _ISOLATION_SECONDS)

    def _check_blob_quorum(self, tasks: asyncio.TaskGroup, sample: Sample) -> None:
        is_checking = self._blob_quorum_check is not None and not self._blob_quorum_check.done()
        if sample.round_trip_seconds > _ISOLATION_SECONDS and not is_checking:
            check = wait_for_blob_quorum(self._node, self._stores)
            self._blob_quorum_check = tasks.create_task(check)

    def _detect_slow_quorum(self, sample: Sample, quorum: int) -> None:
        now, probes = time.monotonic(), self._peer_probes.values()
        reports = [item for probe in probes if (item := probe.find_report(_OLDEST_REPORT_SECONDS))]
        if self._node.runs_etcd:
            reports.append(self._window.create_report(is_ready=True))
        if sample.is_busy or not needs_slow_disk(reports, quorum):
            self._fast_quorum_time = now
        elif now > self._fast_quorum_time + _SLOW_QUORUM_SECONDS:
            if now > self._node.state.slow_quorum_end_time:
                logger.warning("quorum_needs_slow_disk")
            self._node.state.slow_quorum_end_time = now + _MAXIMUM_HOLD_SECONDS

    def _detect_silent_peer(self, sample: Sample) -> None:
        """If the quorum is late too, the cause is load, under which batches must stay large."""
        probes = self._peer_probes.values()
        now = time.monotonic()
        if all(probe.get_seconds() < probe.shortest_seconds + SLOW_SECONDS for probe in probes):
            self._peer_answer_time, self._node.state.failover_end_time = now, 0.0
        elif sample.round_trip_seconds <= SLOW_SECONDS:
            self._node.state.failover_end_time = self._peer_answer_time + _FAILOVER_SECONDS

    def _detect_saturation(self) -> None:
        """etcd's messages wait in the queues of this node's link, and in those of the voters."""
        reports = [
            probe.find_report(_OLDEST_REPORT_SECONDS) for probe in self._peer_probes.values()
        ]
        if self._window.is_link_saturated() or any(item and item.is_saturated for item in reports):
            if not self._node.has_saturated_links():
                logger.warning("links_saturated")
            self._node.state.saturation_end_time = time.monotonic() + _SATURATION_HOLD_SECONDS

    async def _wait_for_quorum(self) -> None:
        while True:
            with suppress(MetadataUnavailableError):
                await self._stores.etcd_client.probe_quorum()
                break
            await asyncio.sleep(SAMPLE_SECONDS)
        self._quorum_wait_time = math.inf
        self._node.set_isolated(False)

    def _collect_reports(self, maximum_age_seconds: float) -> dict[NodeConfig, HealthReport]:
        """Return the reports of the healthy voters."""
        return {
            voter: report
            for voter, probe in self._peer_probes.items()
            if (report := probe.find_report(maximum_age_seconds)) and report.is_healthy
        }

    def _update_state(self, anomaly: Anomaly | None, quorum: int) -> None:
        node, now = self._node, time.monotonic()
        if anomaly:
            self._anomaly_time = now
        if node.is_slow():
            is_needed = len(self._collect_reports(_OLDEST_REPORT_SECONDS)) < quorum
            if is_needed or now > self._anomaly_time + self._hold_seconds:
                self._recovery_time = now
                node.life_cycle.apply_event(Event.LATENCY_NORMAL)
                logger.info("slow_node_serves_again", has_recovered=not is_needed)
        # Saturated disks take turns at being the slowest.
        elif anomaly and anomaly.affects_devices and not node.is_quorum_slow():
            doubled_seconds = min(2 * self._hold_seconds, _MAXIMUM_HOLD_SECONDS)
            is_recurrence = now < self._recovery_time + _RECURRENCE_SECONDS
            self._hold_seconds = doubled_seconds if is_recurrence else _FIRST_HOLD_SECONDS
            node.life_cycle.apply_event(Event.LATENCY_HIGH, anomaly.description)
            logger.warning("node_is_slow", cause=anomaly.description)

    async def _transfer_leadership(self, target: NodeConfig, anomaly: Anomaly) -> None:
        # etcd abandons a transfer after one election timeout, and does not report that.
        seconds = 2 * self._node.cluster_config.election_timeout_seconds
        client = self._stores.etcd_client
        try:
            if await transfer_leadership(client, self._node.config, target, seconds):
                self._next_transfer_time = time.monotonic() + _TRANSFER_INTERVAL_SECONDS
                logger.info("etcd_leadership_moved", target=target.name, cause=anomaly.description)
        except MetadataUnavailableError as error:
            logger.warning("etcd_leadership_transfer_failed", error=str(error))
