"""What etcd, gRPC and browsers require of a cluster's files."""

import os
import signal
import socket

import pytest
from aetcd.rpc import rpc_pb2
from cryptography import x509
from msgspec.structs import replace

from sparsefed.cluster.config.creation import create_cluster
from sparsefed.errors import InputError
from sparsefed.etcd import versions
from sparsefed.etcd.members import get_peer_url, list_members
from sparsefed.local_cluster.launcher import LocalCluster, create_local_node
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_exit_error,
    retry_until_available,
    wait_for_reason,
)
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, SETTINGS
from tests.support.patches.node_patches import report_etcd_version
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


@pytest.fixture
def install_etcd(tmp_path, monkeypatch):
    def write_executable(version):
        path = tmp_path / "etcd"
        path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\necho 'Go Version: go1.24.0'\n")
        path.chmod(0o700)
        monkeypatch.setattr(versions, "find_etcd", lambda: path)

    return write_executable


@pytest.mark.parametrize(
    ("version", "has_timeouts"),
    [("3.4.22", True), ("3.5.7", False), ("3.5.37", True), ("3.6.5", False), ("3.6.18", True)],
)
def test_supported_etcd_versions(install_etcd, version, has_timeouts):
    install_etcd(version)

    versions.check_etcd_version()

    assert versions.has_peer_timeouts() == has_timeouts


@pytest.mark.parametrize("version", ["3.4.16", "3.5.6", "3.6.4", "3.7.0"])
def test_unsupported_etcd_versions(install_etcd, version):
    install_etcd(version)

    with pytest.raises(InputError, match=f"is version {version}; it must be"):
        versions.check_etcd_version()


def test_missing_etcd_has_a_remedy_that_needs_no_checkout(monkeypatch):
    monkeypatch.setattr(versions.shutil, "which", lambda *_, **__: None)
    with pytest.raises(InputError, match="Debian's is etcd-server"):
        versions.find_etcd()


def test_node_with_an_older_etcd_series_exits_and_keeps_its_data(tmp_path, monkeypatch):
    with create_local_cluster(tmp_path) as cluster:
        node = cluster.nodes["node0"]
        node.kill()
        inject_patch(monkeypatch, tmp_path, report_etcd_version, "3.3.0")

        assert "3.3.0, which cannot join the other voters' etcd 3." in read_exit_error(node)
        assert any(node.data_directory.glob("etcd/member/wal/*.wal"))


def test_etcd_that_skips_a_series_is_refused_in_every_kind_of_start(tmp_path, monkeypatch):
    major, minor = versions.read_version(versions.find_etcd()).series
    expected = f"run {major}.{minor + 1} on every voter first"
    with create_local_cluster(tmp_path) as cluster:
        node = cluster.nodes["node0"]
        database_path = node.data_directory / "etcd/member/snap/db"
        wait_until(lambda: b"clusterVersion%d.%d" % (major, minor) in database_path.read_bytes())
        node.drain()
        inject_patch(monkeypatch, tmp_path, report_etcd_version, f"{major}.{minor + 2}.18")
        assert expected in read_exit_error(node)

        node.snapshot_disk()
        node.wipe_disk()
        assert expected in read_exit_error(node)

        node.restore_disk()
        cluster.stop()
        node.start()
        monkeypatch.undo()
        cluster.start()
        wait_until(lambda: not node.is_running)
        assert expected in node.log_path.read_text().splitlines()[-1]


async def test_joining_node_removes_a_dead_member_whose_name_does_not_resolve(tmp_path):
    with create_local_cluster(tmp_path, node_count=5) as cluster:
        async with connect_etcd(cluster) as client:
            *expected_urls, dead_url = map(get_peer_url, cluster.config.nodes)
            members = await retry_until_available(lambda: list_members(client))
            [dead_id] = [member.member_id for member in members if member.peer_url == dead_url]
            kill_nodes(cluster, "node3", "node4")
            # Resolvers refuse an empty label without a query.
            request = rpc_pb2.MemberUpdateRequest(ID=dead_id, peerURLs=["https://a..invalid:1"])
            await retry_until_available(lambda: client.write("MemberUpdate", request))

            cluster.nodes["node3"].start()
            cluster.wait_until_ready(names=["node3"])

            members = await retry_until_available(lambda: list_members(client))
            assert {member.peer_url for member in members} == set(expected_urls)


def test_cluster_with_non_canonical_ipv6_hosts_has_a_quorum(tmp_path):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("IPv6 is disabled")
    nodes = [replace(create_local_node(f"node{index}"), host="0:0::0001") for index in range(3)]
    config = create_cluster(tmp_path, nodes, MANIFEST, settings=SETTINGS, gateway_count=1)

    with LocalCluster(config) as cluster, cluster.create_operator_client() as client:
        assert client.get_status().version == 0


def test_browser_can_import_the_operator_authorities_of_two_clusters(tmp_path):
    configs = [create_local_cluster(tmp_path / name, node_count=1).config for name in "ab"]
    paths = [config.get_authority_path("operator") for config in configs]
    paths.append(configs[0].get_identity_path("node0", "operator"))

    first, second, node = (x509.load_pem_x509_certificate(path.read_bytes()) for path in paths)

    assert first.subject != second.subject
    assert first.serial_number != second.serial_number
    assert {item.not_valid_before_utc.year for item in (first, node)} == {1970}


def test_etcd_without_peer_timeouts_restarts_if_it_stalls_after_a_partition(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, report_etcd_version, "3.6.5")
    with create_local_cluster(tmp_path, partitionable=True) as cluster:
        node = cluster.nodes["node0"]
        cluster.partition("node0")
        wait_for_reason(cluster, "node0", "waiting for node1, node2.")
        # The proxy cannot stall a connection, so a paused process stands in for that.
        os.kill(node.get_process_id("etcd"), signal.SIGSTOP)

        cluster.heal()

        cluster.wait_until_ready()
        assert "etcd_restart" in node.log_path.read_text()
