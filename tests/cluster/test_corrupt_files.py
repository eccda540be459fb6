"""Nodes recover from corrupt files in their data directories, without an operator."""

import json
import random

import pytest

from sparsefed.cluster.config.cluster_config import NodeConfig
from sparsefed.cluster.node.membership import Membership, MembershipCache
from sparsefed.files import write_atomically
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_value,
    wait_for_reason,
    write_value,
)
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import set_snapshot_interval
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

DATABASE_PATH = "etcd/member/snap/db"
SNAPSHOT_ENTRY_COUNT = 100


def truncate_content(content):
    return b""


def randomize_content(content):
    return random.Random(0).randbytes(min(len(content), 2**16))


def change_node_name(content):
    """The JSON stays valid, so only its checksum shows the change."""
    return content.replace(b'"node2"', b'"node3"')


def corrupt_files(node, pattern, corrupt_content):
    paths = [path for path in node.data_directory.glob(pattern) if path.is_file()]
    assert paths
    for path in paths:
        path.write_bytes(corrupt_content(path.read_bytes()))


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, set_snapshot_interval, SNAPSHOT_ENTRY_COUNT)
    with create_local_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    async with connect_etcd(cluster) as client:
        await write_value(client, "key", b"acknowledged")
        yield client


async def check_recovery(cluster, client):
    cluster.start()
    cluster.wait_until_ready()
    assert await read_value(client, "key") == b"acknowledged"


@pytest.mark.parametrize("corrupt_content", [truncate_content, randomize_content])
async def test_cold_start_with_every_file_of_one_node_corrupt(cluster, client, corrupt_content):
    cluster.stop()

    corrupt_files(cluster.nodes["node0"], "**/*", corrupt_content)

    await check_recovery(cluster, client)


async def test_json_files_are_restored_on_all_nodes_and_the_data_is_kept(cluster, client):
    nodes = cluster.nodes.values()
    # The migration sets the format of the membership shortly after the first start.
    paths = [node.data_directory / "membership.json" for node in nodes]
    wait_until(lambda: all(json.loads(path.read_bytes())["format_version"] > 1 for path in paths))
    cluster.stop()
    expected = {
        path: path.read_bytes() for node in nodes for path in node.data_directory.glob("*.json")
    }
    assert len(expected) == 6

    for node, fault in zip(
        nodes, [truncate_content, randomize_content, change_node_name], strict=True
    ):
        corrupt_files(node, "*.json", fault)

    await check_recovery(cluster, client)
    wait_until(lambda: {path: path.read_bytes() for path in expected} == expected)


@pytest.mark.parametrize("corrupt_content", [truncate_content, randomize_content])
async def test_cold_start_leaves_out_a_member_whose_database_is_corrupt(
    cluster, client, corrupt_content
):
    # After a snapshot, etcd cannot rebuild the database from its log.
    for _ in range(SNAPSHOT_ENTRY_COUNT):
        await write_value(client, "filler", b"")
    wait_until(lambda: any(cluster.nodes["node0"].data_directory.glob("etcd/member/snap/*.snap")))
    # node0 gets the highest log and node2 the lowest, so the first plan needs node0.
    kill_nodes(cluster, "node2")
    await write_value(client, "key", b"acknowledged")
    cluster.nodes["node1"].snapshot_disk()
    await write_value(client, "filler", b"")
    cluster.stop()
    cluster.nodes["node1"].restore_disk()

    corrupt_files(cluster.nodes["node0"], DATABASE_PATH, corrupt_content)

    await check_recovery(cluster, client)
    assert "etcd_data_unusable" in cluster.nodes["node0"].log_path.read_text()


@pytest.mark.parametrize("pattern", ["**/*", DATABASE_PATH])
async def test_cluster_with_only_corrupt_disks_waits_and_deletes_nothing(cluster, client, pattern):
    cluster.stop()
    for node in cluster.nodes.values():
        corrupt_files(node, pattern, randomize_content)
    paths = [node.data_directory / DATABASE_PATH for node in cluster.nodes.values()]
    expected_contents = [path.read_bytes() for path in paths]

    cluster.start()

    for name in cluster.nodes:
        wait_for_reason(cluster, name, "too many disks are lost")
    assert [path.read_bytes() for path in paths] == expected_contents


async def test_repaired_databases_are_used_without_a_restart(cluster, client):
    cluster.stop()
    paths = [node.data_directory / DATABASE_PATH for node in cluster.nodes.values()]
    contents = [path.read_bytes() for path in paths]
    for node in cluster.nodes.values():
        corrupt_files(node, DATABASE_PATH, randomize_content)
    cluster.start()
    wait_for_reason(cluster, "node0", "too many disks are lost")

    for path, content in zip(paths, contents, strict=True):
        write_atomically(path, [content])

    await check_recovery(cluster, client)


def test_missing_history_file_gets_its_start_time_back(cluster):
    """Without it, the disk would count as older than one from before a restore."""
    node = cluster.nodes["node0"]
    path = node.data_directory / "etcd/history.json"
    expected = path.read_bytes()

    node.drain()
    path.unlink()
    node.start()
    cluster.wait_until_ready()
    assert path.read_bytes() == expected

    path.unlink()
    wait_until(path.exists)
    assert path.read_bytes() == expected


def test_membership_cache_rewrites_a_file_that_becomes_corrupt(tmp_path):
    path = tmp_path / "membership.json"
    initial_nodes = (NodeConfig(name="a", host="a"),)
    membership = Membership(nodes=(NodeConfig(name="b", host="b"),), revision=7)
    cache = MembershipCache(path, initial_nodes)
    cache.update(membership)
    assert cache.load() == membership

    write_atomically(path, [path.read_bytes().replace(b'"revision":7', b'"revision":9')])

    assert cache.load() == membership
    assert MembershipCache(path, initial_nodes).load() == Membership(
        nodes=initial_nodes, revision=1
    )
    cache.update(membership)
    assert MembershipCache(path, initial_nodes).load() == membership
