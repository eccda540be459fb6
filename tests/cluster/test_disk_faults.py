"""Acknowledged updates survive faults of the disks that hold them. Each test ends in the audit."""

import os
import resource
import signal
from contextlib import ExitStack, contextmanager

import pytest

from sparsefed.operations.client import OperatorClient
from sparsefed.storage.blob_directory import BlobDirectory
from tests.support.polling import wait_until
from tests.support.scripted_fleet import run_fleet

pytestmark = pytest.mark.integration

DEVICE_COUNT = 3


@contextmanager
def run_audited_fleet(directory, node_count=3):
    with run_fleet(directory, DEVICE_COUNT, DEVICE_COUNT, node_count) as fleet:
        yield fleet
        result = fleet.run_audit()
    assert result.violations == []
    assert result.applied_count == result.acknowledged_count > 0


def stage_updates(fleet, node_name="node0"):
    for device in fleet.devices:
        device.address = fleet.cluster.config.get_node(node_name).device_address
        device.contribute()


def get_blobs(node):
    return BlobDirectory(node.data_directory / "blobs")


def list_segments(node):
    return {key for key in get_blobs(node).list_keys() if key.startswith("segment/")}


def restart_all(cluster):
    cluster.stop()
    cluster.start()
    cluster.wait_until_ready()


def test_every_disk_is_replaced_in_turn_between_acknowledgement_and_merge(tmp_path):
    with run_audited_fleet(tmp_path, node_count=4) as fleet:
        stage_updates(fleet, "node3")  # It has no vote.
        for node in fleet.cluster.nodes.values():
            node.wipe_disk()
            node.start()
            fleet.cluster.wait_until_ready()
        fleet.finish_round()


def test_corrupt_blobs_on_two_nodes_are_repaired_at_start(tmp_path):
    with run_audited_fleet(tmp_path) as fleet:
        stage_updates(fleet)
        nodes = list(fleet.cluster.nodes.values())
        wait_until(lambda: all(len(list_segments(node)) >= DEVICE_COUNT for node in nodes))
        expected = {key: get_blobs(nodes[2]).read(key) for key in list_segments(nodes[2])}
        for node in nodes[:2]:
            for key, data in expected.items():
                get_blobs(node).get_path(key).write_bytes(data[::-1])

        restart_all(fleet.cluster)

        for node in nodes:
            assert {key: get_blobs(node).read(key) for key in expected} == expected
        fleet.finish_round()


def move_leadership(cluster, name):
    """Pause the other nodes' controllers until the node `name` holds the lease."""
    config = cluster.config
    process_ids = [n.get_process_id("controller") for n in cluster.nodes.values() if n.name != name]
    client = OperatorClient(
        [config.get_node(name).operator_address],
        config.load_authority("operator"),
        config.load_operator_token(),
    )
    with client, ExitStack() as stack:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
            stack.callback(os.kill, process_id, signal.SIGCONT)
        wait_until(lambda: client.get_status().leader == name)
    cluster.wait_until_ready()


@pytest.mark.parametrize("leader_name", ["node0", "node1", "node2"])
def test_leader_with_a_full_disk_does_not_stop_training_and_recovers(tmp_path, leader_name):
    with run_audited_fleet(tmp_path) as fleet:
        nodes = fleet.cluster.nodes
        full_node = nodes[leader_name]
        healthy_node = next(node for node in nodes.values() if node is not full_node)
        stage_updates(fleet)
        move_leadership(fleet.cluster, leader_name)
        full_node.limit_file_size(0)
        wait_until(lambda: full_node.get_process_id("etcd") is None)
        fleet.finish_round()
        # The full node answers 503, on which an agent tries its next address.
        wait_until(lambda: fleet.cluster.get_unready_reason(leader_name))
        fleet.cluster.wait_until_ready(names=[healthy_node.name])
        stage_updates(fleet, healthy_node.name)
        fleet.finish_round()

        full_node.limit_file_size(resource.RLIM_INFINITY)

        wait_until(lambda: list_segments(full_node) == list_segments(healthy_node))
        fleet.cluster.wait_until_ready()


def test_paused_replica_does_not_stop_acknowledgements(tmp_path):
    with run_audited_fleet(tmp_path) as fleet:
        healthy_node, _, paused_node = fleet.cluster.nodes.values()
        paused_node.pause()
        wait_until(lambda: fleet.client.get_status().leader != paused_node.name)
        stage_updates(fleet)
        paused_node.resume()

        wait_until(lambda: list_segments(paused_node) == list_segments(healthy_node))
        fleet.finish_round()


def test_segments_below_the_checkpoint_are_deleted_on_every_node(tmp_path):
    with run_audited_fleet(tmp_path) as fleet:
        stage_updates(fleet)
        first_segments = list_segments(fleet.cluster.nodes["node0"])
        assert first_segments
        fleet.finish_round()
        for _ in range(20):
            stage_updates(fleet)
            fleet.finish_round()

        for node in fleet.cluster.nodes.values():
            wait_until(lambda node=node: not first_segments & list_segments(node))
