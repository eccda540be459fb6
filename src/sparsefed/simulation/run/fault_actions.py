"""What each kind of fault does to a local cluster.

A new kind needs a name in `FaultKind` and a class in `FAULT_ACTIONS`. The campaign then draws it.
"""

import os
import signal
from functools import partial

import numpy as np

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.local_node import LocalNode
from sparsefed.simulation.run.bit_flips import flip_random_bit
from sparsefed.simulation.run.clock_gate import ClockGate
from sparsefed.simulation.run.restore_fault import back_up_cluster, wipe_and_restore_cluster
from sparsefed.simulation.scenario.fault_kinds import FaultKind
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

_JUMP_DAYS = (-20_000, -1, 0, 1, 365)


class FaultAction:
    """One fault. By itself, it pauses its nodes for the fault's duration."""

    def __init__(
        self, cluster: LocalCluster, gate: ClockGate, generator: np.random.Generator
    ) -> None:
        self._cluster = cluster
        self._gate = gate
        self._generator = generator

    def prepare_fault(self) -> None:
        """Run on the healthy cluster, as soon as the previous fault has recovered."""

    def wait_for_fault_time(self, fault_time: float) -> None:
        self._gate.hold_at(fault_time)

    def start_fault(self, nodes: list[LocalNode]) -> None:
        """Run with all `nodes` paused, which makes a fault on several of them simultaneous."""

    def end_fault(self, nodes: list[LocalNode]) -> None:
        """Run after the fault's duration. The recovery time counts from its return."""
        for node in nodes:
            node.resume()
            node.start()

    def restore_cluster(self, nodes: list[LocalNode]) -> None:
        """Run after the first commit that follows `end_fault`."""


class _Kill(FaultAction):
    def start_fault(self, nodes: list[LocalNode]) -> None:
        for node in nodes:
            node.kill()


class _Partition(FaultAction):
    def start_fault(self, nodes: list[LocalNode]) -> None:
        self._cluster.partition(*(node.name for node in nodes))
        for node in nodes:
            node.resume()

    def end_fault(self, nodes: list[LocalNode]) -> None:
        self._cluster.heal()


class _ClockJump(FaultAction):
    """Sets the nodes' simulated wall clocks to another day and hour.

    They are corrected before their midnight, at which a majority would renew the budgets early.
    """

    def start_fault(self, nodes: list[LocalNode]) -> None:
        now = self._gate.window.end
        day = now // SECONDS_PER_DAY + self._generator.choice(_JUMP_DAYS)
        error = float(
            day * SECONDS_PER_DAY + self._generator.integers(1, 12) * SECONDS_PER_HOUR - now
        )
        all_nodes = self._cluster.nodes.values()
        self._gate.wall_clock_errors = tuple(error * (node in nodes) for node in all_nodes)
        self._gate.lower_limit(now + 10 * SECONDS_PER_HOUR)
        for node in nodes:
            node.resume()

    def end_fault(self, nodes: list[LocalNode]) -> None:
        self._gate.wall_clock_errors = (0.0,)


class _OverlappingRestart(_Kill):
    """While the target is dead, restarts another node cleanly, or kills only its etcd.

    The target stays dead until the others have committed a version without it.
    """

    def end_fault(self, nodes: list[LocalNode]) -> None:
        others = [node for node in self._cluster.nodes.values() if node not in nodes]
        node = others[self._generator.integers(len(others))]
        if self._generator.integers(2) and (process_id := node.get_process_id("etcd")):
            os.kill(process_id, signal.SIGKILL)
        else:
            node.drain()
            node.start()

    def restore_cluster(self, nodes: list[LocalNode]) -> None:
        for node in nodes:
            node.start()


class _WipeDisk(FaultAction):
    def start_fault(self, nodes: list[LocalNode]) -> None:
        for node in nodes:
            node.wipe_disk()


class _RestoreOldDisk(FaultAction):
    def prepare_fault(self) -> None:
        for node in self._cluster.nodes.values():
            node.snapshot_disk()

    def start_fault(self, nodes: list[LocalNode]) -> None:
        for node in nodes:
            node.restore_disk()


class _RestoreBackup(FaultAction):
    """After the target's pause, every node loses its disk, and an earlier backup is restored."""

    def wait_for_fault_time(self, fault_time: float) -> None:
        start = max(self._gate.window.start, self._cluster.config.simulated_start_time or 0)
        backup_time = start + self._generator.uniform(0, 0.9) * (fault_time - start)
        self._gate.hold_at(backup_time)
        back_up_cluster(self._cluster, self._gate, (backup_time + fault_time) / 2)
        super().wait_for_fault_time(fault_time)

    def end_fault(self, nodes: list[LocalNode]) -> None:
        super().end_fault(nodes)
        self._gate.run_between_windows(partial(wipe_and_restore_cluster, self._cluster))


class _FlipBit(FaultAction):
    """The node runs with the flipped bit for the fault's duration, and then restarts with it."""

    def start_fault(self, nodes: list[LocalNode]) -> None:
        for node in nodes:
            node.wait_until_paused()
            flip_random_bit(node.data_directory, self._generator)
            node.resume()

    def end_fault(self, nodes: list[LocalNode]) -> None:
        # A start checks the whole disk, so the next fault cannot meet a second damaged one.
        for node in nodes:
            node.kill()
            node.start()


FAULT_ACTIONS: dict[FaultKind, type[FaultAction]] = {
    "kill": _Kill,
    "pause": FaultAction,
    "partition": _Partition,
    "clock_jump": _ClockJump,
    "overlapping_restart": _OverlappingRestart,
    "wipe_disk": _WipeDisk,
    "restore_old_disk": _RestoreOldDisk,
    "restore_backup": _RestoreBackup,
    "flip_bit": _FlipBit,
}
