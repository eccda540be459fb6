"""Idle connections and extreme requests get a refusal, and never stop a node."""

import resource
import socket
import ssl
import subprocess
from contextlib import ExitStack

import pytest

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.errors import InputError
from sparsefed.protocol.messages import Verdict
from tests.support.operated_cluster import SETTINGS, run_operated_cluster

pytestmark = pytest.mark.integration

DESCRIPTOR_LIMIT = 256


def test_idle_connections_on_every_listener_do_not_stop_training(tmp_path, monkeypatch):
    class LimitedProcess(subprocess.Popen):
        def __init__(self, *arguments, **options):
            super().__init__(*arguments, **options)
            resource.prlimit(self.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)

    monkeypatch.setattr(subprocess, "Popen", LimitedProcess)
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with run_operated_cluster(tmp_path, 3) as cluster, ExitStack() as stack:
        devices = cluster.enroll([("a", "Oslo", 128), ("b", "Oslo", 128)])
        context = ssl.create_default_context(cadata=cluster.config.load_authority("operator"))
        for node in cluster.config.nodes:
            peer_ports = [
                node.peer_port + PeerService.BLOBS,
                node.peer_port + PeerService.COLD_START,
            ]
            for _ in range(DESCRIPTOR_LIMIT + 20):
                for port in (node.device_port, *peer_ports, node.operator_port):
                    connection = stack.enter_context(
                        socket.create_connection((node.host, port), 20)
                    )
                stack.enter_context(context.wrap_socket(connection, server_hostname=node.host))

        cluster.start_next_round()
        assert [device.contribute().verdict for device in devices] == [Verdict.ACKNOWLEDGED] * 2
        cluster.start_next_round()

        for index, node in enumerate(cluster.cluster.nodes.values()):
            with cluster.create_client(index) as client:
                assert client.get_status().version == 1
            assert "process_exited" not in node.log_path.read_text()


def test_extreme_bodies_get_status_400(cluster):
    authorization = f"Bearer {cluster.config.load_operator_token()}"
    routes = [("PATCH", "/v1/settings"), ("POST", "/v1/rollback"), ("POST", "/v1/devices/enroll")]
    bodies = [
        b'{"a":' * 100_000,
        b'{"preset": "\xff"}',
        b'{"recipe": {"maximum_daily_contacts": 1e-300}}',
        b'{"recipe": {"shortest_round_seconds": 1e9}}',
        b'{"target_version": 0, "observed_version": -100000000000000}',
    ]

    for method, path in routes:
        for body in bodies:
            assert cluster.send_request(method, path, authorization, body)[0] == 400, body[:50]


def test_malformed_head_writes_no_traceback(cluster):
    assert cluster.send_request("GET", "/readyz", "x" * 10_000)[0] == 400
    assert "Traceback" not in cluster.cluster.nodes["node0"].log_path.read_text()


def test_only_a_new_cluster_changes_what_the_stored_model_depends_on(cluster):
    for changes in ({"preset": "uncompressed"}, {"recipe": {"downlink": "exact"}}):
        with pytest.raises(InputError, match="only a new cluster can change it"):
            cluster.client.update_settings(**changes)
    assert cluster.client.get_status().settings == SETTINGS

    recipe = cluster.client.update_settings(recipe={"step_count": 3}).plan.recipe

    assert (recipe.step_count, recipe.server_rate) == (3, SETTINGS.recipe.server_rate)
