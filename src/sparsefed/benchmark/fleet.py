"""A generated fleet, and the operator's side of its cluster.

On a simulated clock, which the benchmark advances, a round's deadline comes as soon as its last
contact ends. Everything that is measured runs in real time.
"""

import io
import itertools
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from sparsefed.benchmark.client import ContactResult, ReplayDevice
from sparsefed.benchmark.load import LoadGenerator, Workload
from sparsefed.benchmark.sites import get_device_id, get_site_index, get_site_name
from sparsefed.benchmark.updates import UpdateSpec
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings, get_default_daily_bytes
from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.compression.codec import add_payload
from sparsefed.coordinator.models.records import VersionRecord
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import ShellProgress
from sparsefed.protocol.tiers import TIERS, get_shell_count
from sparsefed.units import SECONDS_PER_DAY

_START_TIME = 20_000 * SECONDS_PER_DAY
_VERSION_POLL_SECONDS = 0.05
_HEARTBEAT_SECONDS = 5.0


@contextmanager
def start_cluster(
    node_count: int,
    parameter_count: int,
    gateway_count: int | None,
    is_simulated: bool = True,
    python: str = sys.executable,
) -> Iterator[LocalCluster]:
    """Run a cluster for the forecaster in a temporary directory, with the release of `python`."""
    manifest = create_manifest(ForecasterConfig(parameter_count))
    with tempfile.TemporaryDirectory(prefix="sparsefed-bench-") as directory:
        cluster = LocalCluster.create(
            Path(directory) / "cluster",
            node_count,
            manifest,
            Settings(daily_bytes=get_default_daily_bytes(parameter_count)),
            simulated_start_time=_START_TIME if is_simulated else None,
            gateway_count=gateway_count,
        )
        for node in cluster.nodes.values():
            node.python = python
        with cluster:
            yield cluster


def is_sum_recorded(
    record: VersionRecord, bounds: Sequence[int], total: NDArray[np.int64], shell_counts: list[int]
) -> bool:
    """Return whether updates with `shell_counts` and the sum `total` went into the version."""
    digests = [
        xxhash.xxh3_128_digest(total[start:stop].data) for start, stop in itertools.pairwise(bounds)
    ]
    counts = [sum(count > shell for count in shell_counts) for shell in range(len(digests))]
    return (record.sum_digests, record.update_counts) == (digests, counts)


class ReplayFleet:
    """Device `i` is in tier `TIERS[i % 3]`. Several shards can drive one fleet in lockstep."""

    def __init__(self, config: ClusterConfig, shard_index: int = 0, shard_count: int = 1) -> None:
        self.client = create_operator_client(config)
        self.manifest = config.load_manifest()
        self.devices: list[ReplayDevice] = []
        self._config = config
        self._shard = shard_index, shard_count
        self._window_index = -1

    def enroll_devices(self, count: int) -> None:
        indices = range(len(self.devices), len(self.devices) + count)
        rows = [
            (get_device_id(index), get_site_name(get_site_index(index)), TIERS[index % len(TIERS)])
            for index in indices
        ]
        self.devices += [
            ReplayDevice(
                credential.device_number,
                credential.secret,
                [ShellProgress(0)] * get_shell_count(credential.tier, self.manifest),
            )
            for credential in self.client.enroll_devices(rows)
        ]

    def find_next_slots(self, schedule: Schedule, first_slot: int) -> list[int]:
        """Return each device's first scheduled slot from `first_slot` on."""
        slots = [0] * len(self.devices)
        for first_index, tier in enumerate(TIERS):
            indices = range(first_index, len(self.devices), len(TIERS))
            # Enrollment assigns a tier's ranks in the order of device numbers.
            for rank, index in enumerate(sorted(indices, key=lambda i: self.devices[i].number)):
                slots[index] = schedule.find_next_slot(tier, rank, first_slot)
        return slots

    def read_default_recipe(self) -> Recipe:
        return self.client.get_status().settings.get_recipe()

    def read_schedule(self) -> Schedule:
        control = self.client.update_settings()
        return Schedule(control.plan, control.schedule_origin)

    def create_workload(self, schedule: Schedule, base_version: int) -> Workload:
        return Workload(
            self._config.device_addresses or [node.device_address for node in self._config.nodes],
            self._config.get_authority_path("device").read_text("utf-8"),
            self.manifest,
            schedule.plan,
            base_version,
        )

    def finish_window(self) -> None:
        """Wait until all shards and the leader have finished the clock's current window."""
        while True:
            window = self.client.finish_window(*self._shard, self._window_index)
            if window.index > self._window_index:
                self.window, self._window_index = window, window.index
                return

    def advance_clock(self, target_time: float) -> None:
        """Finish windows until the current one contains `target_time`, or is later."""
        while self.window.end <= target_time:
            self.finish_window()

    def wait_for_version(self, version: int, is_round_over: Callable[[], bool]) -> None:
        """Return once `version` is published, or the round has ended without it."""
        with create_operator_client(self._config) as client:
            while not is_round_over() and not client.list_versions(version):
                time.sleep(_VERSION_POLL_SECONDS)

    @contextmanager
    def send_heartbeats(self) -> Iterator[None]:
        """Keep the other shards from advancing the clock without this one."""
        is_stopped = threading.Event()

        def repeat_heartbeat() -> None:
            with create_operator_client(self._config) as client:
                while not is_stopped.wait(_HEARTBEAT_SECONDS):
                    if self._window_index >= 0:
                        client.finish_window(*self._shard, -1)

        threading.Thread(target=repeat_heartbeat, daemon=True).start()
        try:
            yield
        finally:
            is_stopped.set()

    def verify_version(
        self, version: int, specs: Sequence[UpdateSpec], load: LoadGenerator
    ) -> bool:
        """Return whether exactly the updates `specs` went into `version`."""
        bounds = self.manifest.shell_bounds
        total = load.compute_reference_sum(specs, bounds[-1])
        shell_counts = [bounds.index(spec.size) for spec in specs]
        return any(
            record.version == version and is_sum_recorded(record, bounds, total, shell_counts)
            for record in self.client.list_versions(version)
        )

    def verify_download(self, result: ContactResult) -> bool:
        """Return whether the contact received the differences that its reply named."""
        download = io.BytesIO(result.download)
        for part in result.parts:
            payload = download.read(part.length)
            if part.length == part.size:  # The budget can cut a difference short.
                shell = slice(*self.manifest.shell_bounds[part.shell : part.shell + 2])
                lattice = self.client.download_lattice(part.from_version)[shell].astype(np.int32)
                add_payload(lattice, payload)
                if (lattice != self.client.download_lattice(part.to_version)[shell]).any():
                    return False
        return True

    def wait_until_open(self) -> None:
        while self.client.get_status().is_sealed:
            time.sleep(_VERSION_POLL_SECONDS)

    def publish_staged_updates(self) -> int:
        """On the real clock, end the round at any update count. Return the open version."""
        self.client.update_settings(quorum=1, cohort_size=None, round_seconds=1)
        while (status := self.client.get_status()).staged_update_count or status.is_sealed:
            time.sleep(_VERSION_POLL_SECONDS)
        return status.version

    def update_devices(self, states: Iterable[ReplayDevice]) -> None:
        """Adopt the states that the load generator's processes have returned."""
        by_number = {state.number: state for state in states}
        self.devices = [by_number.get(device.number, device) for device in self.devices]
