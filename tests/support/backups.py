"""Steps of the tests that back up and restore an `OperatedCluster`."""

import re

from sparsefed.operations.client import OperatorClient


def train_rounds(cluster, round_count):
    for _ in range(round_count):
        for device in cluster.devices:
            device.contribute()
        cluster.start_next_round()


def restart_nodes(cluster, wipes_disks):
    for node in cluster.cluster.nodes.values():
        node.wipe_disk() if wipes_disks else node.kill()
    cluster.cluster.start()


def lose_all_disks(cluster):
    restart_nodes(cluster, wipes_disks=True)
    cluster.cluster.wait_until_ready()


def call_after_request(monkeypatch, path_pattern, function):
    """Call `function` once, after the first request whose path matches."""
    request_binary = OperatorClient.request_binary

    def send_request(client, method, path, *arguments):
        response = request_binary(client, method, path, *arguments)
        if re.search(path_pattern, path):
            monkeypatch.undo()
            function()
        return response

    monkeypatch.setattr(OperatorClient, "request_binary", send_request)
