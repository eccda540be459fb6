"""Nodes on other Python builds, in containers, and with other kinds of addresses."""

import json
import os
import signal
import socket
import subprocess
import sys

import psutil
import pytest
from msgspec.structs import replace

from sparsefed.cluster.config.cluster_config import NodeConfig
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.local_cluster.launcher import LocalCluster, create_local_node
from sparsefed.network.listening import create_server_socket
from tests.support.devices.device_link import (
    enter_new_namespace,
    require_namespaces,
    run_in_thread,
)
from tests.support.etcd import create_local_cluster
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, SETTINGS
from tests.support.patches.host_environments import adopt_orphans, delete_names_that_conda_lacks
from tests.support.polling import wait_until
from tests.support.simulations import run_sparsefed

pytestmark = pytest.mark.integration

# gRPC's default would keep the first address for 30 s.
_NEW_ADDRESS_PROGRAM = """
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from sparsefed.storage.etcd_client import CHANNEL_OPTIONS

channel = grpc.insecure_channel("voter.test:8444", CHANNEL_OPTIONS)
for address in ("127.0.0.2", "127.0.0.3"):
    Path(sys.argv[1]).write_text(f"{address} voter.test")
    server = grpc.server(ThreadPoolExecutor(1))
    server.add_insecure_port(f"{address}:8444")
    server.start()
    try:
        channel.unary_unary("/Missing/Method")(b"", timeout=20, wait_for_ready=True)
    except grpc.RpcError as error:
        print(error.code().name)
    server.stop(None).wait()
"""


def run_in_namespace(function):
    """Return the result of `function` in a new network namespace that has only loopback."""

    def enter_and_run():
        enter_new_namespace()
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return function()

    require_namespaces()
    return run_in_thread(enter_and_run)


def test_node_and_commands_run_on_the_python_of_conda(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, delete_names_that_conda_lacks)
    with create_local_cluster(tmp_path / "cluster", node_count=1) as cluster:
        status, _, errors = run_sparsefed("cluster", "wait", "--config", cluster.config.directory)

    assert (status, errors) == (0, "")


def test_supervisor_reaps_the_etcd_of_a_killed_member_process(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, adopt_orphans)
    with create_local_cluster(tmp_path / "cluster") as cluster:
        node = cluster.nodes["node0"]
        etcd_id = node.get_process_id("etcd")

        os.kill(node.get_process_id("member"), signal.SIGKILL)

        wait_until(lambda: not psutil.pid_exists(etcd_id), 30)
        wait_until(lambda: node.get_process_id("etcd"))
        cluster.wait_until_ready()


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="IPv6 is disabled")
@pytest.mark.parametrize("listen_host", [None, "::"])
def test_node_with_a_host_name_accepts_both_address_families(listen_host):
    node = NodeConfig(name="node0", host="node0.test", listen_host=listen_host)

    def connect_with_both_families():
        with create_server_socket(node.get_listen_host(), node.device_port):
            for address in ("127.0.0.1", "::1"):
                socket.create_connection((address, node.device_port)).close()

    run_in_namespace(connect_with_both_families)


def test_log_names_an_ipv4_caller_of_a_dual_stack_port_by_its_ipv4_address(tmp_path):
    node = replace(create_local_node("node0"), listen_host="::ffff:127.0.0.1")
    config = create_cluster(tmp_path, [node], MANIFEST, settings=SETTINGS, gateway_count=1)
    with LocalCluster(config) as cluster:
        assert run_sparsefed("pause", "--config", tmp_path)[0] == 0

    events = map(json.loads, cluster.nodes["node0"].log_path.read_text().splitlines())
    assert {event["caller"] for event in events if "caller" in event} == {"127.0.0.1"}


def test_address_of_no_interface_is_refused_with_the_remedy(tmp_path):
    node = NodeConfig(name="node0", host="198.51.100.7")
    create_cluster(tmp_path, [node], MANIFEST, settings=SETTINGS)

    status, _, errors = run_in_namespace(lambda: run_sparsefed("node", "--config", tmp_path))

    assert status == 1
    assert "198.51.100.7 is not an address of this machine" in errors
    assert "listen_host" in errors


def test_etcd_client_follows_a_name_to_its_new_address(tmp_path):
    (hosts_path := tmp_path / "hosts").touch()
    script = 'mount --bind "$1" /etc/hosts && exec "$2" -c "$3" "$1"'
    command = ["unshare", "--mount", "sh", "-c", script, "sh", hosts_path, sys.executable]

    output = run_in_namespace(lambda: subprocess.check_output([*command, _NEW_ADDRESS_PROGRAM]))

    assert output.split() == [b"UNIMPLEMENTED"] * 2
