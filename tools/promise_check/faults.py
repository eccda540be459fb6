"""Injects faults into a cluster on this machine, never more at a time than it must tolerate."""

import os
import random
import re
import signal
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from sparsefed.cluster.etcd.administration import add_node, remove_node
from sparsefed.local_cluster.launcher import LocalCluster, create_local_node
from sparsefed.local_cluster.local_node import LocalNode

from .clocks import set_clock_offset

_RECOVERY_TIMEOUT_SECONDS = 180
_ROLES = ("etcd", "member", "storage", "controller", "gateway")
_CORRUPTED_PATTERNS = (
    "**/*",
    "*.json",
    "identity.json",
    "membership.json",
    "etcd/member/wal/*",
    "etcd/member/snap/*",
)
# etcd preallocates its log, and only the start of it holds records.
_MAXIMUM_CORRUPTED_BYTES = 1 << 23
_CLOCK_OFFSETS_SECONDS = (-1.7e9, -86_400, -3_600, 45, 8 * 3_600, 365 * 86_400)
_FLIPPED_PATTERNS = ("etcd/member/snap/db", "etcd/member/wal/*.wal", "blobs/**/*", "**/*")
_FLIP_COUNT = 20

Nodes = list[LocalNode]


class FaultInjector:
    """Each fault hits f nodes. Every other time, the leader is among them."""

    def __init__(self, cluster: LocalCluster, seed: int, name_pattern: str = "") -> None:
        """Only the faults whose names match the regular expression are injected."""
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._nodes = list(cluster.nodes.values())
        self._voters = [cluster.nodes[node.name] for node in cluster.config.nodes if node.voter]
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
        for node in self._nodes:
            node.snapshot_disk()
        while self._faults:
            for fault in self._generator.sample(self._faults, len(self._faults)):
                time.sleep(self._generator.uniform(2, 5))
                if time.monotonic() > end_time:
                    return counts
                self._generator.choice(self._nodes).snapshot_disk()
                victims, name = self._choose_victims(), _get_name(fault)
                start = time.monotonic()
                fault(victims)
                self._cluster.start()
                self._cluster.wait_until_ready(_RECOVERY_TIMEOUT_SECONDS)
                counts[name] += 1
                names = ", ".join(node.name for node in victims)
                print(f"{start:.1f} to {time.monotonic():.1f}: {name} ({names})", flush=True)
        return counts

    def _choose_victims(self) -> Nodes:
        nodes = self._generator.sample(self._nodes, len(self._nodes))
        if self._generator.random() < 0.5:
            with self._cluster.create_operator_client() as client:
                leader_name = client.get_status().leader
            nodes.sort(key=lambda node: node.name != leader_name)
        return nodes[: max((len(self._voters) - 1) // 2, 1)]

    def _hold(self) -> None:
        time.sleep(self._generator.uniform(0.5, 7))

    def _kill(self, victims: Nodes) -> None:
        for node in victims:
            node.pause()  # All stop at the same instant, although killing takes time.
        for node in victims:
            node.kill()
        self._hold()

    def _kill_all(self, _victims: Nodes) -> None:
        self._kill(self._nodes)

    def _kill_majority(self, victims: Nodes) -> None:
        self._kill([*victims, *self._list_others(victims)[len(victims) :]])

    def _kill_process(self, victims: Nodes) -> None:
        for role in self._generator.sample(_ROLES, 3):
            for node in victims:
                if process_id := node.get_process_id(role):
                    os.kill(process_id, signal.SIGKILL)
            time.sleep(1.5)

    def _kill_during_recovery(self, victims: Nodes) -> None:
        self._kill(victims)
        self._cluster.start()
        time.sleep(self._generator.uniform(1, 4))
        self._kill(self._nodes)

    def _pause(self, victims: Nodes) -> None:
        for node in victims:
            node.pause()
        self._hold()
        for node in victims:
            node.resume()

    def _partition(self, victims: Nodes) -> None:
        self._cluster.partition(*(node.name for node in victims))
        self._hold()
        self._cluster.heal()

    def _jump_clocks(self, victims: Nodes) -> None:
        """One node restarts while the clocks are wrong."""
        offset_seconds = self._generator.choice(_CLOCK_OFFSETS_SECONDS)
        for node in victims:
            set_clock_offset(self._cluster.config, node.name, offset_seconds)
        self._kill([self._generator.choice(self._nodes)])
        self._cluster.start()
        self._cluster.wait_until_ready(_RECOVERY_TIMEOUT_SECONDS)
        self._hold()
        for node in victims:
            set_clock_offset(self._cluster.config, node.name, 0)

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

    def _wipe(self, victims: Nodes) -> None:
        for node in victims:
            node.wipe_disk()

    def _restore_old_disk(self, victims: Nodes) -> None:
        for node in victims:
            node.restore_disk()

    def _corrupt_blobs(self, victims: Nodes) -> None:
        self._kill(victims)
        for node in victims:
            for path in filter(Path.is_file, (node.data_directory / "blobs").rglob("*")):
                path.write_bytes(path.read_bytes()[:-1])

    def _corrupt_files(self, victims: Nodes) -> None:
        self._kill(victims)
        self._overwrite_files(victims)

    def _corrupt_files_and_kill_all(self, victims: Nodes) -> None:
        self._kill(self._nodes)
        self._overwrite_files(victims)

    def _overwrite_files(self, victims: Nodes) -> None:
        for node in victims:
            pattern = self._generator.choice(_CORRUPTED_PATTERNS)
            mode = self._generator.choice(["empty", "truncate", "zero", "randomize", "flip"])
            print(f"{node.name}: {mode} {pattern}", flush=True)
            for path in filter(Path.is_file, sorted(node.data_directory.glob(pattern))):
                self._overwrite_file(path, mode)

    def _overwrite_file(self, path: Path, mode: str) -> None:
        with path.open("r+b") as file:
            content = bytearray(file.read(_MAXIMUM_CORRUPTED_BYTES).rstrip(b"\0"))
            offset = self._generator.randrange(len(content) or 1)
            file.seek(0)
            match mode:
                case "empty" | "truncate":
                    file.truncate(offset if mode == "truncate" else 0)
                case "zero":
                    file.write(bytes(len(content)))
                case "randomize":
                    file.write(self._generator.randbytes(len(content)))
                case "flip" if content:
                    content[offset] ^= 1 << self._generator.randrange(8)
                    file.write(content)

    def _wipe_and_kill_all(self, victims: Nodes) -> None:
        self._kill(self._nodes)
        self._wipe(victims)

    def _restore_old_disk_and_kill_all(self, victims: Nodes) -> None:
        self._kill(self._nodes)
        self._restore_old_disk(victims)

    def _restore_old_disk_beside_partition(self, victims: Nodes) -> None:
        """The victims forget writes that the isolated nodes never saw, and then meet only those."""
        others = self._list_others(victims)
        isolated, witness = others[:-1], others[-1]
        for node in victims:
            node.snapshot_disk()
        self._cluster.partition(*(node.name for node in isolated))
        time.sleep(8)
        witness.pause()
        self._restore_old_disk(victims)
        self._cluster.heal()
        self._cluster.start()
        time.sleep(8)
        witness.resume()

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

    def _list_others(self, victims: Nodes) -> Nodes:
        return [node for node in self._voters if node not in victims]


def _get_name(fault: Callable[[Nodes], None]) -> str:
    return fault.__name__.lstrip("_")
