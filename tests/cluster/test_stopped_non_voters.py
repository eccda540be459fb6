"""Training and removals while non-voters are stopped."""

import json
import os
import signal

import pytest

from sparsefed.cluster.administration import remove_node
from tests.cluster.test_partial_sums import count_events
from tests.support.etcd import create_local_cluster, kill_nodes
from tests.support.polling import TIMEOUT_SECONDS, wait_until
from tests.support.scripted_fleet import run_fleet

pytestmark = pytest.mark.integration

# A slow write is hedged to node1. One segment without that copy is enough.
DEVICE_COUNT = 12


def test_version_is_published_without_two_non_voters_and_one_voter(tmp_path):
    with run_fleet(
        tmp_path, DEVICE_COUNT, DEVICE_COUNT, node_count=5, real_round_seconds=3600, voter_count=3
    ) as fleet:
        nodes, (*devices, last_device) = fleet.cluster.nodes, fleet.devices
        for device in devices:
            device.address = fleet.cluster.config.get_node("node3").device_address
            device.contribute()
        last_device.address = fleet.cluster.config.get_node("node1").device_address
        last_device.train()

        for name in ("node3", "node4", "node0"):
            nodes[name].drain()
        for name in ("node1", "node2"):  # The leader may have the segments' sum in memory.
            os.kill(nodes[name].get_process_id("controller"), signal.SIGKILL)
        wait_until(last_device.try_upload)

        wait_until(
            lambda: fleet.client.list_versions() or count_events(fleet, "leader_makes_no_progress")
        )
        if not fleet.client.list_versions():
            pytest.fail("the leader logged leader_makes_no_progress instead of publishing")


def test_dead_non_voter_is_removed_while_two_others_are_stopped(tmp_path):
    with create_local_cluster(tmp_path, 6, voter_count=3) as cluster:
        path = cluster.nodes["node0"].data_directory / "membership.json"
        wait_until(lambda: json.loads(path.read_bytes())["format_version"] > 1)
        kill_nodes(cluster, "node3", "node4", "node5")

        config = remove_node(cluster.config, "node3", TIMEOUT_SECONDS, print)

        assert [node.name for node in config.nodes if not node.voter] == ["node4", "node5"]
