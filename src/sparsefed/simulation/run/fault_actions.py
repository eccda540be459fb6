"""What each kind of fault does to a local cluster.

A new kind needs a name in `FaultKind` and a class in `FAULT_ACTIONS`. The campaign then draws it.
"""

import numpy as np

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.local_node import LocalNode
from sparsefed.simulation.run.clock_gate import ClockGate
from sparsefed.simulation.scenario.fault_kinds import FaultKind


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

    def start_fault(self, nodes: list[LocalNode]) -> None:
        """Run with all `nodes` paused, which makes a fault on several of them simultaneous."""

    def end_fault(self, nodes: list[LocalNode]) -> None:
        """Run after the fault's duration. The recovery time counts from its return."""
        for node in nodes:
            node.resume()
            node.start()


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


FAULT_ACTIONS: dict[FaultKind, type[FaultAction]] = {
    "kill": _Kill,
    "pause": FaultAction,
    "partition": _Partition,
    "wipe_disk": _WipeDisk,
    "restore_old_disk": _RestoreOldDisk,
}
