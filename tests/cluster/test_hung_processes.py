"""A node restarts a child process that hangs, and no other."""

import json
import os
import signal
import time

import pytest

from tests.support.injection import inject_patch
from tests.support.patches.short_hang_timeout import shorten_hang_timeout
from tests.support.polling import wait_until
from tests.support.scripted_fleet import run_fleet

pytestmark = pytest.mark.integration

HANG_TIMEOUT_SECONDS = 8


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, shorten_hang_timeout, HANG_TIMEOUT_SECONDS)
    with run_fleet(tmp_path, 3, 3, node_count=3) as running_fleet:
        yield running_fleet


def list_hung_roles(node):
    lines = node.log_path.read_text().splitlines()
    return sorted(json.loads(line)["role"] for line in lines if '"process_hung"' in line)


def test_hung_processes_are_restarted_unless_their_whole_node_was_paused(fleet):
    nodes = fleet.cluster.nodes
    for device in fleet.devices:
        device.contribute()
    roles = {"node0": ["controller", "etcd", "gateway", "storage"], "node1": ["member"]}

    for name, hung_roles in roles.items():
        node = nodes[name]
        process_ids = set(map(node.get_process_id, hung_roles))
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        if name == "node0":
            nodes["node2"].pause()
            time.sleep(HANG_TIMEOUT_SECONDS + 1)
            nodes["node2"].resume()
        wait_until(lambda node=node, ids=process_ids: ids.isdisjoint(node.get_process_ids()))
        fleet.cluster.wait_until_ready()
    fleet.finish_round()

    assert {name: list_hung_roles(node) for name, node in nodes.items()} == roles | {"node2": []}
    assert [record.update_counts[0] for record in fleet.client.list_versions()] == [3]
