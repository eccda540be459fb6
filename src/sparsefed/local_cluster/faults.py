"""Injects faults into a cluster on this machine, never more at a time than it must tolerate."""

import os
import random
import resource
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.local_node import LocalNode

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
_MAXIMUM_HOLD_SECONDS = 7.0
_REJOIN_TIMEOUT_SECONDS = 30.0

Nodes = list[LocalNode]


class FaultInjector:
    """Each fault hits f nodes. Every other time, the leader is among them."""

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._snapshot_counts: Counter[LocalNode] = Counter()

    def inject_fault(self, name: str, victims: Nodes) -> None:
        """Return when the fault has ended. The caller starts the nodes that it has killed."""
        getattr(self, f"_{name}")(victims)

    def take_snapshots(self, nodes: Nodes) -> None:
        """Each old disk is one of all the snapshots of its node so far."""
        for node in nodes:
            node.snapshot_disk(str(self._snapshot_counts[node]))
            self._snapshot_counts[node] += 1

    def choose_victims(self, leader_name: str | None, voter_count: int) -> Nodes:
        nodes = self._generator.sample(self._nodes, len(self._nodes))
        if self._generator.random() < 0.5:
            nodes.sort(key=lambda node: node.name != leader_name)
        return nodes[: max((voter_count - 1) // 2, 1)]

    @property
    def _nodes(self) -> Nodes:
        return list(self._cluster.nodes.values())

    @property
    def _voters(self) -> Nodes:
        names = {node.name for node in self._cluster.config.nodes if node.voter}
        return [node for node in self._nodes if node.name in names]

    def _hold(self) -> None:
        time.sleep(self._generator.uniform(0.5, _MAXIMUM_HOLD_SECONDS))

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

    def _wipe(self, victims: Nodes) -> None:
        for node in victims:
            node.wipe_disk()

    def _wipe_voters_with_stopped_non_voters(self, _victims: Nodes) -> None:
        """Replace each voter's disk in turn, each once all voters are ready."""
        voters = self._voters
        self._kill([node for node in self._nodes if node not in voters])
        # An unready voter ends the fault. It may need a remedy that only the caller can apply.
        with suppress(TimeoutError):
            for node in self._generator.sample(voters, len(voters)):
                self._cluster.wait_until_ready(
                    _REJOIN_TIMEOUT_SECONDS, [voter.name for voter in voters]
                )
                node.wipe_disk()
                node.start()

    def _fill_disk(self, victims: Nodes) -> None:
        with _fail_writes(victims):
            self._hold()

    def _fill_all_disks(self, _victims: Nodes) -> None:
        self._fill_disk(self._nodes)

    def _fill_disk_and_kill_others(self, victims: Nodes) -> None:
        with _fail_writes(victims):
            self._kill(self._list_others(victims))
            self._cluster.start()
            time.sleep(_MAXIMUM_HOLD_SECONDS)

    def _restore_old_disk(self, victims: Nodes) -> None:
        for node in victims:
            node.restore_disk(str(self._generator.randrange(self._snapshot_counts[node])))

    def _corrupt_files(self, victims: Nodes) -> None:
        self._kill(victims)
        self._overwrite_files(victims)

    def _overwrite_files(self, victims: Nodes) -> None:
        for node in victims:
            pattern = self._generator.choice(_CORRUPTED_PATTERNS)
            mode = self._generator.choice(["empty", "truncate", "zero", "randomize", "flip"])
            print(f"{node.name}: {mode} {pattern}", file=sys.stderr, flush=True)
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
        for node in victims:
            node.restore_disk()
        self._cluster.heal()
        self._cluster.start()
        time.sleep(8)
        witness.resume()

    def _list_others(self, victims: Nodes) -> Nodes:
        return [node for node in self._voters if node not in victims]


@contextmanager
def _fail_writes(nodes: Nodes) -> Iterator[None]:
    """Stands for a full disk, because mounting a small file system needs privileges."""
    for node in nodes:
        node.limit_file_size(0)
    try:
        yield
    finally:
        for node in nodes:
            node.limit_file_size(resource.RLIM_INFINITY)
