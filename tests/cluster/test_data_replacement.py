"""A voter keeps its metadata until it has a verified replacement, and always rejoins in the end."""

import asyncio
import os
import re
import resource
import signal
from unittest.mock import AsyncMock

import pytest

from sparsefed.cluster.node.membership import REMOVE_NODE_PATH, RemovalStatus
from sparsefed.cluster.node.peers import create_peer_session
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd import members as etcd_members
from sparsefed.etcd.files.database_file import get_database_path, read_applied_index
from sparsefed.etcd.files.log import CorruptLogError, summarize_log
from sparsefed.etcd.start import empty_starts
from sparsefed.etcd.start.report_exchange import ReportExchange
from sparsefed.etcd.versions import get_local_version, read_cluster_version
from tests.cluster.test_etcd_recovery import list_members
from tests.storage.test_etcd_integrity import Member, pause_process
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_value,
    retry_until_available,
    wait_for_reason,
    write_value,
)
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import delay_verification
from tests.support.polling import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.integration


@pytest.fixture
def node_count():
    return 3


@pytest.fixture
def delay_path(tmp_path, monkeypatch):
    """While this file exists, no member finishes the verification of its copy."""
    inject_patch(monkeypatch, tmp_path, delay_verification, str(tmp_path / "delay"))
    return tmp_path / "delay"


@pytest.fixture
def cluster(tmp_path, node_count, delay_path):
    with create_local_cluster(tmp_path, node_count) as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    async with connect_etcd(cluster) as client:
        await write_value(client, "key", b"acknowledged")
        yield client


def wait_for_result(function):
    results = []
    wait_until(lambda: results.append(function()) or results[-1])
    return results[-1]


def list_logged_member_ids(node):
    """Return the member of each log that the node's disk has."""
    try:
        logs = [summarize_log(path) for path in node.data_directory.glob("etcd*")]
    except (CorruptLogError, OSError):  # etcd is writing.
        return set()
    return {log.member_id for log in logs if log}


def start_learner(cluster, name):
    """Return the IDs of the node's members once it has begun to copy the data."""
    node = cluster.nodes[name]
    [old_id] = wait_for_result(lambda: list_logged_member_ids(node))
    kill_nodes(cluster, name)
    node.start()
    [new_id] = wait_for_result(lambda: list_logged_member_ids(node) - {old_id})
    return old_id, new_id


async def check_recovery(cluster, client):
    cluster.start()
    cluster.wait_until_ready()
    assert await read_value(client, "key") == b"acknowledged"
    assert [item.is_learner for item in await list_members(client)] == [False] * len(cluster.nodes)


async def test_previous_data_is_kept_until_the_copy_is_verified(cluster, client, delay_path):
    node = cluster.nodes["node2"]
    delay_path.touch()

    old_id, new_id = start_learner(cluster, "node2")

    wait_until(lambda: list_logged_member_ids(node) == {old_id, new_id})
    delay_path.unlink()
    await check_recovery(cluster, client)
    assert list_logged_member_ids(node) == {new_id}


async def test_voter_that_a_cold_start_leaves_out_keeps_its_database(cluster, client):
    members = await list_members(client)
    kill_nodes(cluster, "node2")
    await write_value(client, "filler", b"")
    cluster.nodes["node1"].snapshot_disk()
    await write_value(client, "filler", b"")
    cluster.stop()
    cluster.nodes["node1"].restore_disk()

    await check_recovery(cluster, client)

    assert await list_members(client) == members


@pytest.mark.parametrize("node_count", [3, 5])
async def test_full_disks_keep_their_logs_and_are_named(cluster, client, node_count):
    nodes = list(cluster.nodes.values())
    member_ids = [wait_for_result(lambda n=node: list_logged_member_ids(n)) for node in nodes]
    minority, majority = nodes[: node_count // 2], nodes[node_count // 2 :]
    for node in minority:
        node.limit_file_size(0)
        wait_for_reason(cluster, node.name, "An operator must free space")
    cluster.wait_until_ready(names=[node.name for node in majority])
    # These disks fill before any of their members stops. The next test has the other order.
    for node in majority:
        node.pause()
    for node in majority:
        node.limit_file_size(0)
    for node in majority:
        node.resume()

    for node in nodes:
        wait_for_reason(cluster, node.name, "An operator must free space")
        wait_for_reason(cluster, node.name, "node0, node1, node2")
    assert [list_logged_member_ids(node) for node in nodes] == member_ids
    nodes[-1].wipe_disk()
    nodes[-1].start()
    wait_for_reason(cluster, nodes[-1].name, "cannot write to the disk of node0, node1")
    for node in nodes:
        node.limit_file_size(resource.RLIM_INFINITY)
    await check_recovery(cluster, client)


@pytest.mark.xfail(strict=True, reason="a member that waits for a quorum does not check its disk")
def test_disk_that_fills_while_its_member_waits_is_named(cluster):
    node = cluster.nodes["node2"]
    for name in ("node0", "node1"):
        log_offset = len(node.log_path.read_text())  # Only the last stop counts.
        cluster.nodes[name].limit_file_size(0)
        wait_for_reason(cluster, name, "An operator must free space")
    waiting = re.compile("etcd_stopping.*etcd is starting.*disk of node0, node1", re.DOTALL)
    wait_until(lambda: waiting.search(node.log_path.read_text(), log_offset))

    node.limit_file_size(0)

    wait_until(lambda: "node0, node1, node2" in cluster.get_unready_reason("node0"), 15)


async def test_cold_start_does_not_wait_for_a_full_disk(cluster, client):
    cluster.nodes["node0"].limit_file_size(0)
    kill_nodes(cluster, "node1", "node2")

    cluster.start()

    cluster.wait_until_ready(names=["node1", "node2"])
    assert await read_value(client, "key") == b"acknowledged"


async def test_learner_that_is_removed_before_it_knows_a_peer_rejoins(cluster, client, delay_path):
    node = cluster.nodes["node2"]
    delay_path.touch()
    kill_nodes(cluster, "node2")
    old_ids = {member.member_id for member in await list_members(client)}
    node.start()
    wait_until(lambda: len(list_logged_member_ids(node)) == 2)
    etcd_id = node.get_process_id("etcd")
    os.kill(etcd_id, signal.SIGSTOP)  # Like one with an empty log, it learns nothing from peers.
    assert {member.member_id for member in await list_members(client)} - old_ids

    peer_url = etcd_members.get_peer_url(cluster.config.get_node("node2"))
    await retry_until_available(lambda: etcd_members.remove_member(client, peer_url))

    delay_path.unlink()
    await check_recovery(cluster, client)


@pytest.mark.parametrize("node_count", [5])
async def test_paused_learner_does_not_block_another_rejoin(cluster, client, delay_path):
    delay_path.touch()
    start_learner(cluster, "node4")
    os.kill(cluster.nodes["node4"].get_process_id("etcd"), signal.SIGSTOP)
    kill_nodes(cluster, "node3")
    delay_path.unlink()

    await check_recovery(cluster, client)


async def test_learner_that_answers_but_applies_nothing_is_removed(
    cluster, client, delay_path, monkeypatch
):
    delay_path.touch()
    _, learner_id = start_learner(cluster, "node2")
    node = Node(cluster.config, "node0", delay_path.parent)
    status = await retry_until_available(lambda: etcd_members.fetch_member_status(client))
    learner = cluster.config.get_node("node2")
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while await etcd_members.fetch_applied_index(client, learner) < status.commit_index:
            await asyncio.sleep(empty_starts.POLL_SECONDS)
    # Freezing a file system needs root, so a constant index stands in for a hung disk.
    monkeypatch.setattr(etcd_members, "fetch_applied_index", AsyncMock(return_value=1))
    monkeypatch.setattr(empty_starts, "STALLED_LEARNER_TIMEOUT_SECONDS", 1)

    async with create_peer_session(cluster.config, node.name) as session:
        exchange = ReportExchange(node, session)
        starts = empty_starts.EmptyStarts(node, client, session, exchange)
        await retry_until_available(lambda: starts._wait_for_other_learner(exchange.membership))

    assert learner_id not in {member.member_id for member in await list_members(client)}
    delay_path.unlink()
    await check_recovery(cluster, client)


@pytest.mark.parametrize("node_count", [5])
async def test_leaving_learner_does_not_block_another_rejoin(cluster, client, delay_path):
    """Its removal is interrupted, so it keeps running and is never promoted."""
    delay_path.touch()
    start_learner(cluster, "node4")
    with cluster.create_operator_client() as operator:
        assert operator.request("POST", REMOVE_NODE_PATH, "node4", RemovalStatus).unrepaired_names
    delay_path.unlink()
    kill_nodes(cluster, "node3")

    cluster.nodes["node3"].start()

    cluster.wait_until_ready(TIMEOUT_SECONDS, ["node3"])
    assert [item.is_learner for item in await list_members(client)] == [False] * 4
    wait_for_reason(cluster, "node4", "sparsefed cluster remove-node node4")


async def test_incomplete_copy_is_no_log_in_a_cold_start(cluster, client, delay_path):
    """Otherwise it could win while its source cannot start, and lack acknowledged writes."""
    source, copying_node, _ = cluster.nodes.values()
    peer_url = etcd_members.get_peer_url(cluster.config.get_node("node2"))
    kill_nodes(cluster, "node2")
    await retry_until_available(lambda: etcd_members.remove_member(client, peer_url))
    await write_value(client, "key", b"acknowledged")
    cluster.stop()
    copying_node.wipe_disk()
    delay_path.touch()
    cluster.start()
    wait_until(lambda: list_logged_member_ids(copying_node))

    with pause_process(source, "member"):
        copying_node.kill()
        copying_node.start()
        wait_until(lambda: not list_logged_member_ids(copying_node))

    delay_path.unlink()
    await check_recovery(cluster, client)


async def test_repaired_voter_leaves_a_stop_record(cluster, client):
    node = cluster.nodes["node0"]
    path = get_database_path(node.data_directory / "etcd")
    wait_until(lambda: b"acknowledged" in path.read_bytes())
    node.drain()
    path.write_bytes(path.read_bytes().replace(b"acknowledged", b"acknowledgee"))
    await check_recovery(cluster, client)
    assert b"etcd_data_corrupt" in node.log_path.read_bytes()

    node.drain()
    cluster.nodes["node1"].drain()
    node.start()

    cluster.wait_until_ready(names=["node0", "node2"])


async def test_text_that_resembles_the_counters_of_etcd_is_not_read_as_them(cluster, client):
    node = cluster.nodes["node0"]
    directory = node.data_directory / "etcd"
    await write_value(client, "site", b"consistent_index-lab clusterVersion3.9.0")
    wait_until(lambda: b"consistent_index-lab" in get_database_path(directory).read_bytes())
    node.drain()

    assert 0 < read_applied_index(directory) <= summarize_log(directory).position[1]
    assert read_cluster_version(directory).series <= get_local_version().series
    await check_recovery(cluster, client)
    assert b"etcd_data_corrupt" not in node.log_path.read_bytes()


@pytest.mark.parametrize("node_count", [5])
async def test_voter_gives_up_its_vote_while_it_waits_for_another_learner(
    cluster, client, delay_path
):
    """Otherwise a damaged leader cannot stop, and the learner copies its database repeatedly."""
    delay_path.touch()
    start_learner(cluster, "node4")
    [old_id] = list_logged_member_ids(cluster.nodes["node3"])
    kill_nodes(cluster, "node3")

    cluster.nodes["node3"].start()

    async with asyncio.timeout(TIMEOUT_SECONDS):
        while old_id in {member.member_id for member in await list_members(client)}:
            await asyncio.sleep(0.05)
    delay_path.unlink()
    await check_recovery(cluster, client)


@pytest.mark.parametrize("node_count", [5])
async def test_two_members_with_empty_logs_start_in_one_cold_start(cluster, client):
    peer_url = etcd_members.get_peer_url(cluster.config.get_node("node4"))
    kill_nodes(cluster, "node4")
    await retry_until_available(lambda: etcd_members.remove_member(client, peer_url))
    await write_value(client, "key", b"acknowledged")
    for name in ["node0", "node1"]:
        await Member(cluster, client, name).read_record("key")
    cluster.stop()
    for name in ["node2", "node3"]:
        cluster.nodes[name].wipe_disk()

    await check_recovery(cluster, client)
