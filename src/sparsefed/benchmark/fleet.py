"""A generated fleet on a cluster whose schedule clock the benchmark advances.

The cluster has a simulated clock, so a round's deadline comes as soon as its last contact ends.
Everything that is measured runs in real time.
"""

import itertools
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import xxhash

from sparsefed.benchmark.client import DeviceState
from sparsefed.benchmark.load import LoadGenerator, Workload
from sparsefed.benchmark.updates import UpdateSpec
from sparsefed.budget.settings import Settings, get_default_daily_bytes
from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import ShellProgress
from sparsefed.protocol.tiers import TIERS, get_shell_count
from sparsefed.units import SECONDS_PER_DAY

_START_TIME = 20_000 * SECONDS_PER_DAY
_DEVICES_PER_SITE = 44
_VERSION_POLL_SECONDS = 0.05
_HEARTBEAT_SECONDS = 5.0


@contextmanager
def start_cluster(
    node_count: int, parameter_count: int, gateway_count: int | None
) -> Iterator[LocalCluster]:
    """Run a cluster for the forecaster in a temporary directory."""
    manifest = create_manifest(ForecasterConfig(parameter_count))
    with (
        tempfile.TemporaryDirectory(prefix="sparsefed-bench-") as directory,
        LocalCluster.create(
            Path(directory) / "cluster",
            node_count,
            manifest,
            Settings(daily_bytes=get_default_daily_bytes(parameter_count)),
            simulated_start_time=_START_TIME,
            gateway_count=gateway_count,
        ) as cluster,
    ):
        yield cluster


def get_device_id(index: int) -> str:
    return f"benchmark-{index}"


class Fleet:
    """Device `i` is in tier `TIERS[i % 3]`. Several shards can drive one fleet in lockstep."""

    def __init__(self, config: ClusterConfig, shard_index: int = 0, shard_count: int = 1) -> None:
        self.client = create_operator_client(config)
        self.manifest = config.load_manifest()
        self.devices: list[DeviceState] = []
        self._config = config
        self._shard = shard_index, shard_count
        self._window_index = -1

    def enroll_devices(self, count: int) -> None:
        indices = range(len(self.devices), len(self.devices) + count)
        rows = [
            (get_device_id(index), f"site-{index // _DEVICES_PER_SITE}", TIERS[index % len(TIERS)])
            for index in indices
        ]
        self.devices += [
            DeviceState(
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
        digests = [
            xxhash.xxh3_128_digest(total[start:stop].data)
            for start, stop in itertools.pairwise(bounds)
        ]
        counts = [sum(spec.size >= stop for spec in specs) for stop in bounds[1:]]
        return any(
            (record.version, record.sum_digests, record.update_counts) == (version, digests, counts)
            for record in self.client.list_versions(version)
        )

    def update_devices(self, states: Iterable[DeviceState]) -> None:
        """Adopt the states that the load generator's processes have returned."""
        by_number = {state.number: state for state in states}
        self.devices = [by_number.get(device.number, device) for device in self.devices]
