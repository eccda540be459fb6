"""Kills or pauses the leader's node once during `bench fleet`, and measures the effects."""

import asyncio
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, contextmanager, suppress
from typing import Literal

import numpy as np

from sparsefed.benchmark.device_table import Rows
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.models.records import VersionRecord
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.errors import InputError
from sparsefed.etcd.members import transfer_leadership
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.connection import ClusterUnavailableError
from sparsefed.storage.metadata import MetadataUnavailableError

FaultKind = Literal["kill-leader", "pause-leader"]

PEAK_ROUND_SHARE = 0.25
"""The middle of a round's check-ins, at which uploads have reached their full rate too."""

_WINDOW_SECONDS = 10.0
_PREPARATION_SECONDS = 3.0
_POLL_SECONDS = 0.05
_TRANSFER_TIMEOUT_SECONDS, _TRANSFER_ATTEMPT_COUNT = 5.0, 3


class LeaderFault:
    """The node also leads etcd, which is the worst case. A paused node resumes afterwards."""

    def __init__(
        self, cluster: LocalCluster, monitor: ResourceMonitor, kind: FaultKind, round_share: float
    ) -> None:
        self._cluster, self._monitor = cluster, monitor
        self._kind, self._round_share = kind, round_share
        self._fault_time = 0.0  # On the monotonic clock, like the contacts.
        self._delay_seconds: float | None = None

    def move_etcd_leadership(self) -> None:
        """Give it to the node that has the lease."""
        for _ in range(_TRANSFER_ATTEMPT_COUNT):
            with suppress(MetadataUnavailableError):
                return self._transfer_etcd_leadership()
        print("etcd's leadership did not move, so the fault may be a milder one", file=sys.stderr)
        return None

    def _transfer_etcd_leadership(self) -> None:
        cluster = self._cluster
        with cluster.create_operator_client() as client:
            target = cluster.config.get_node(_wait_for_leader(client))
        source = cluster.config.get_node(cluster.find_etcd_leader())
        node = Node(cluster.config, target.name, cluster.nodes[target.name].data_directory)

        async def request_transfer() -> None:
            async with aclosing(node.create_etcd_client()) as etcd_client:
                await transfer_leadership(etcd_client, source, target, _TRANSFER_TIMEOUT_SECONDS)

        if source != target and target.voter:
            asyncio.run(request_transfer())

    @contextmanager
    def inject_fault(self, schedule: Schedule, round_count: int) -> Iterator[None]:
        """Fail the node in one of the rounds that the block runs."""
        if round_count == 0:
            seconds = schedule.plan.round_seconds
            raise InputError(f"a fault needs duration_seconds of at least a round of {seconds:g} s")
        # A storm has begun by then.
        slot = max(round_count // 3, 1) if round_count > 1 else 0
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(self._run_fault, schedule, slot)
            yield
        future.result()

    def summarize_fault(self, contacts: Rows) -> dict[str, float | None]:
        latencies = summarize_fault_latencies(contacts, self._fault_time)
        return latencies | {"fault_publication_delay_seconds": self._delay_seconds}

    def _run_fault(self, schedule: Schedule, slot: int) -> None:
        round_seconds, deadline = schedule.plan.round_seconds, schedule.get_slot_start(slot + 1)
        fault_time = deadline - (1 - self._round_share) * round_seconds
        _sleep_until(min(fault_time, deadline) - _PREPARATION_SECONDS)
        with self._cluster.create_operator_client() as client:
            name = _wait_for_leader(client)
            survivor = client.create_copy(list(self._cluster.nodes).index(name) + 1)
        node = self._cluster.nodes[name]
        with survivor:
            survivor.list_versions()  # This connects.
            self._monitor.sample_processes()
            _sleep_until(fault_time)
            self._fault_time = time.monotonic()
            node.pause()  # Its processes stop at one instant, even if they are then killed.
            if self._kind == "kill-leader":
                node.kill()
            try:
                self._delay_seconds = _measure_publication_delay(survivor, deadline, round_seconds)
                _sleep_until(fault_time + _WINDOW_SECONDS)
            finally:
                if self._kind == "pause-leader":
                    node.resume()


def summarize_fault_latencies(contacts: Rows, fault_time: float) -> dict[str, float | None]:
    # A device that has given up got no reply in all of its contact.
    has_reply = contacts["check_in_seconds"] > 0
    check_ins = np.where(has_reply, contacts["check_in_seconds"], contacts["contact_seconds"])
    ages = np.append(contacts["start_time"], contacts["upload_time"]) - fault_time
    seconds = np.append(check_ins, contacts["acknowledgement_seconds"])
    seconds = seconds[(ages >= 0) & (ages < _WINDOW_SECONDS)]
    return {
        "fault_request_count": len(seconds),
        "fault_p50_seconds": float(np.median(seconds)) if len(seconds) else None,
        "fault_p99_seconds": float(np.percentile(seconds, 99)) if len(seconds) else None,
    }


def is_version_of_round(record: VersionRecord, deadline: float, round_seconds: float) -> bool:
    """Return whether the round that ends at `deadline`, or a later one, has published it."""
    # No cohort is complete before the middle of its round.
    return record.time > deadline - round_seconds * 0.6


@contextmanager
def observe_publications(client: OperatorClient, first_version: int) -> Iterator[dict[int, float]]:
    """Yield a dictionary that gets the Unix time at which each version appears."""
    times: dict[int, float] = {}
    is_stopped = threading.Event()

    def poll_versions() -> None:
        while not is_stopped.wait(2 * _POLL_SECONDS):
            path = f"/v1/versions/{first_version + len(times)}"
            with suppress(ClusterUnavailableError):
                for record in client.request("GET", path, None, list[VersionRecord], 1.0):
                    times[record.version] = time.time()

    with client, ThreadPoolExecutor(1) as executor:
        future = executor.submit(poll_versions)
        try:
            yield times
        finally:
            is_stopped.set()
        future.result()


def _measure_publication_delay(
    client: OperatorClient, deadline: float, round_seconds: float
) -> float | None:
    """Return the time from `deadline` until its round's version appears. None: it did not."""
    _sleep_until(deadline)
    first_version = 0
    while time.time() < deadline + 2 * round_seconds + _WINDOW_SECONDS:
        for record in client.list_versions(first_version):
            if is_version_of_round(record, deadline, round_seconds):
                return time.time() - deadline
            first_version = record.version + 1
        time.sleep(_POLL_SECONDS)
    return None


def _wait_for_leader(client: OperatorClient) -> str:
    while (name := client.get_status().leader) is None:
        time.sleep(_POLL_SECONDS)
    return name


def _sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))
