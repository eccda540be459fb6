"""Cycles through the campaign's node faults, and through those that need an undisturbed cluster."""

import re
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from sparsefed.cluster.administration import add_node, remove_node
from sparsefed.local_cluster.faults import FaultInjector, Nodes
from sparsefed.local_cluster.launcher import LocalCluster, create_local_node

from .clocks import set_clock_offset

_RECOVERY_TIMEOUT_SECONDS = 180
_CLOCK_OFFSETS_SECONDS = (-1.7e9, -86_400, -3_600, 45, 8 * 3_600, 365 * 86_400)
_FLIPPED_PATTERNS = ("etcd/member/snap/db", "etcd/member/wal/*.wal", "blobs/**/*", "**/*")
_FLIP_COUNT = 20


class FaultCycle(FaultInjector):
    def __init__(self, cluster: LocalCluster, seed: int, name_pattern: str = "") -> None:
        """Only the faults whose names match the regular expression are injected."""
        super().__init__(cluster, seed)
        self._faults: list[Callable[[Nodes], None]] = [self._kill_all, self._kill_process]
        self._faults += [self._kill, self._pause, self._jump_clocks, self._jump_all_clocks]
        if len(self._nodes) > 1:
            self._faults += [
                self._partition,
                self._delay_traffic,
                self._throttle_processes,
                self._flip_bits,
                self._restart_beside_dead_voters,
                self._wipe,
                self._restore_old_disk,
                self._corrupt_blobs,
                self._corrupt_files,
                self._corrupt_files_and_kill_all,
                self._kill_during_recovery,
                self._kill_majority,
                self._wipe_and_kill_all,
                self._restore_old_disk_and_kill_all,
                self._restore_old_disk_beside_partition,
                self._change_membership,
            ]
        self._faults = [item for item in self._faults if re.search(name_pattern, _get_name(item))]

    def inject_faults(self, seconds: float) -> Counter[str]:
        """Cycle through the faults in random order. Return how often each was injected."""
        end_time = time.monotonic() + seconds
        counts: Counter[str] = Counter()
        self.take_snapshots(self._nodes)
        while self._faults:
            for fault in self._generator.sample(self._faults, len(self._faults)):
                time.sleep(self._generator.uniform(2, 5))
                if time.monotonic() > end_time:
                    return counts
                self.take_snapshots([self._generator.choice(self._nodes)])
                with self._cluster.create_operator_client() as client:
                    victims = self.choose_victims(client.get_status().leader, len(self._voters))
                name = _get_name(fault)
                start = time.monotonic()
                fault(victims)
                self._cluster.start()
                self._cluster.wait_until_ready(_RECOVERY_TIMEOUT_SECONDS)
                counts[name] += 1
                names = ", ".join(node.name for node in victims)
                print(f"{start:.1f} to {time.monotonic():.1f}: {name} ({names})", flush=True)
        return counts

    def _jump_clocks(self, victims: Nodes) -> None:
        """One node restarts while the clocks are wrong."""
        offset_seconds = self._generator.choice(_CLOCK_OFFSETS_SECONDS)
        for node in victims:
            set_clock_offset(node, offset_seconds)
        self._kill([self._generator.choice(self._nodes)])
        self._cluster.start()
        self._cluster.wait_until_ready(_RECOVERY_TIMEOUT_SECONDS)
        self._hold()
        for node in victims:
            set_clock_offset(node, 0)

    def _jump_all_clocks(self, _victims: Nodes) -> None:
        self._jump_clocks(self._nodes)

    def _delay_traffic(self, victims: Nodes) -> None:
        pairs = [(a.name, b.name) for a in victims for b in self._nodes if a is not b]
        self._cluster.set_delays(dict.fromkeys(pairs, self._generator.uniform(0.1, 0.6)))
        time.sleep(12)
        self._cluster.set_delays({})

    def _throttle_processes(self, victims: Nodes) -> None:
        for _ in range(25):
            for node in victims:
                node.pause()
            time.sleep(0.35)
            for node in victims:
                node.resume()
            time.sleep(0.05)

    def _flip_bits(self, victims: Nodes) -> None:
        """The victims run with the damage. A restart then ends it, before the next fault."""
        pattern = self._generator.choice(_FLIPPED_PATTERNS)
        for node in victims:
            node.pause()
            node.wait_until_paused()
            paths = list(filter(Path.is_file, sorted(node.data_directory.glob(pattern))))
            for path in self._generator.choices(paths, k=_FLIP_COUNT) if paths else ():
                self._overwrite_file(path, "flip")
            node.resume()
        time.sleep(8)
        self._kill(victims)

    def _restart_beside_dead_voters(self, victims: Nodes) -> None:
        self._kill(victims)
        node = self._generator.choice(self._list_others(victims))
        node.drain()
        node.start()
        self._cluster.wait_until_ready(_RECOVERY_TIMEOUT_SECONDS, [node.name])

    def _corrupt_blobs(self, victims: Nodes) -> None:
        self._kill(victims)
        for node in victims:
            for path in filter(Path.is_file, (node.data_directory / "blobs").rglob("*")):
                path.write_bytes(path.read_bytes()[:-1])

    def _corrupt_files_and_kill_all(self, victims: Nodes) -> None:
        self._kill(self._nodes)
        self._overwrite_files(victims)

    def _change_membership(self, victims: Nodes) -> None:
        """Add a node, restart the victims with an empty disk, and remove that node, dead or not."""
        cluster, name = self._cluster, f"added{self._generator.randrange(10**6)}"
        node = replace(create_local_node(name), voter=self._generator.random() < 0.5)
        cluster.apply_config(add_node(cluster.config, node))
        cluster.wait_until_ready(_RECOVERY_TIMEOUT_SECONDS)
        self._hold()
        self._wipe(victims)
        cluster.start()
        cluster.wait_until_ready(_RECOVERY_TIMEOUT_SECONDS)
        if self._generator.random() < 0.5:
            cluster.nodes[name].kill()
        config = remove_node(cluster.config, name, _RECOVERY_TIMEOUT_SECONDS, lambda _: None)
        cluster.apply_config(config)


def _get_name(fault: Callable[[Nodes], None]) -> str:
    return fault.__name__.lstrip("_")
