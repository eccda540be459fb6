"""Each trial starts from the same disk. The node must publish the right next version, or stop."""

import copy
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np

from sparsefed.errors import InputError
from sparsefed.operations.connection import ClusterUnavailableError
from sparsefed.simulation.run.bit_flips import BitFlip
from tests.support.polling import wait_until
from tests.support.scripted_fleet import ScriptedFleet, run_fleet
from tools.bit_flips.observation import (
    VIOLATION,
    Trial,
    ViolationError,
    check_values,
    create_client,
    flip_node_bit,
    read_values,
)

NODE_NAME = "node0"
# Enough for B-trees with interior pages.
DEVICE_COUNT = 120
QUORUM = 3
MODES = ("running", "stopped")


def run_trials(
    directory: Path, flip_count: int, generator: np.random.Generator, kinds: Collection[str]
) -> Iterator[Trial]:
    with run_fleet(directory, DEVICE_COUNT, QUORUM) as fleet:
        cluster, node = fleet.cluster, fleet.cluster.nodes[NODE_NAME]
        _create_history(fleet)
        expected = dict(read_values(cluster, NODE_NAME))
        node.snapshot_disk()
        copy.copy(fleet).finish_round()
        expected_next = dict(read_values(cluster, NODE_NAME))
        fleet.client = create_client(cluster, NODE_NAME, retry_seconds=0)
        for _ in range(flip_count):
            mode = MODES[generator.integers(len(MODES))]
            node.restore_disk()
            if mode == "running":
                node.start()
                cluster.wait_until_ready()
            node.pause()
            node.wait_until_paused()
            flip = flip_node_bit(node.data_directory, generator, kinds)
            node.resume()
            if mode == "stopped":
                node.start()
            try:
                outcome = _observe_node(copy.copy(fleet), mode, flip, expected, expected_next)
            except (ViolationError, AssertionError, OSError, InputError) as error:
                outcome = f"{VIOLATION}: {error!r}"
            yield Trial(mode, flip, outcome)


def _create_history(fleet: ScriptedFleet) -> None:
    """Leave published versions in the database file, and staged updates in its log."""
    for _ in range(3):
        for device in fleet.devices[:QUORUM]:
            device.contribute()
        fleet.finish_round()
    fleet.cluster.drain()
    fleet.cluster.start()
    fleet.cluster.wait_until_ready()
    for device in fleet.devices[:QUORUM]:
        device.contribute()


def _observe_node(
    fleet: ScriptedFleet,
    mode: str,
    flip: BitFlip,
    expected: dict[str, object],
    expected_next: dict[str, object],
) -> str:
    cluster, node = fleet.cluster, fleet.cluster.nodes[NODE_NAME]

    def publish_next_version() -> None:
        if fleet.client.get_status().version == expected["version"]:
            fleet.finish_round()

    def restart_node() -> None:
        node.kill()
        node.start()

    def check_node(expected_values: dict[str, object]) -> None:
        cluster.wait_until_ready()
        check_values(read_values(cluster, NODE_NAME, retry_seconds=0), expected_values)

    steps = [lambda: check_node(expected), publish_next_version, lambda: check_node(expected_next)]
    if mode == "running":  # A cache may hide the flip until the next start.
        steps += [restart_node, steps[-1]]

    def is_finished() -> bool:
        with suppress(ClusterUnavailableError, ChildProcessError):
            while steps:
                steps[0]()
                del steps[0]
        return not steps or not node.is_running

    wait_until(is_finished)
    if node.is_running:
        return "unaffected"
    last_line = node.log_path.read_text("utf-8").splitlines()[-1]
    # SQLite does not say whether a page came from the database or from its log.
    file_name = flip.path.name.removesuffix("-wal").removesuffix("-shm")
    if node.wait() != 1 or not last_line.startswith("sparsefed") or file_name not in last_line:
        raise ViolationError(f"the node exited with status {node.wait()}: {last_line}")
    return "stopped"
