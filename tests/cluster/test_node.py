"""A node's listeners and processes."""

import os
import signal
import socket

import psutil
import pytest

from sparsefed.cluster.config.cluster_config import PeerService
from tests.support.etcd import create_local_cluster
from tests.support.peer_requests import is_answered
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_local_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.mark.parametrize("service", PeerService)
def test_peer_listeners_require_a_peer_certificate(cluster, service):
    config = cluster.config

    assert is_answered(config, service, config.get_identity_path("node1", "peer"))
    assert not is_answered(config, service, config.get_identity_path("node1", "operator"))
    assert not is_answered(config, service, config.get_identity_path("node1", "device"))
    assert not is_answered(config, service, None)


def test_abandoned_handshake_is_not_logged(cluster):
    node = cluster.config.nodes[0]

    with socket.create_connection((node.host, node.device_port)) as connection:
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(1) == b""

    cluster.wait_until_ready()
    assert "handshake" not in cluster.nodes[node.name].log_path.read_text()


@pytest.mark.parametrize("role", ["gateway", "controller", "storage", "member", "etcd"])
def test_killed_process_is_restarted(cluster, role):
    node = cluster.nodes["node2"]
    process_id = node.get_process_id(role)

    os.kill(process_id, signal.SIGKILL)

    wait_until(lambda: node.get_process_id(role) not in (None, process_id))
    cluster.wait_until_ready()


def test_leader_whose_controller_keeps_crashing_is_replaced(cluster):
    with cluster.create_operator_client() as client:
        wait_until(lambda: client.get_status().leader)
        node = cluster.nodes[client.get_status().leader]

        def crash_controller():
            if process_id := node.get_process_id("controller"):
                os.kill(process_id, signal.SIGKILL)
                wait_until(lambda: node.get_process_id("controller") != process_id)
            return client.get_status().leader not in (None, node.name)

        wait_until(crash_controller)
    cluster.wait_until_ready()


def test_children_die_with_the_supervisor(cluster):
    supervisor, *children = map(psutil.Process, cluster.nodes["node2"].get_process_ids())

    supervisor.kill()

    def has_exited(process):
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE

    wait_until(lambda: all(map(has_exited, children)))
    cluster.nodes["node2"].wait()
    cluster.start()
    cluster.wait_until_ready()
