"""The faults that need a configuration directory for each node."""

from collections import defaultdict

from sparsefed.campaign.recording.nodes import (
    Files,
    SeparateNodes,
    read_configuration,
    write_configuration,
)
from sparsefed.local_cluster.faults import FaultInjector, Nodes
from sparsefed.local_cluster.local_node import LocalNode


class MachineFaultInjector(FaultInjector):
    def __init__(self, nodes: SeparateNodes, seed: int) -> None:
        super().__init__(nodes, seed)
        self._configurations: dict[LocalNode, list[Files]] = defaultdict(list)

    def take_snapshots(self, nodes: Nodes) -> None:
        super().take_snapshots(nodes)
        for node in nodes:
            self._configurations[node].append(read_configuration(node.config_directory, node.name))

    def _restore_old_configuration(self, victims: Nodes) -> None:
        for node in victims:
            node.kill()
            current = read_configuration(node.config_directory, node.name)
            if earlier := [files for files in self._configurations[node] if files != current]:
                write_configuration(node.config_directory, self._generator.choice(earlier))

    def _restore_old_machine(self, victims: Nodes) -> None:
        """The disk and the configuration directory may come from different times."""
        self._restore_old_disk(victims)
        self._restore_old_configuration(victims)

    def _restore_old_machine_and_kill_all(self, victims: Nodes) -> None:
        self._kill(self._nodes)
        self._restore_old_machine(victims)
