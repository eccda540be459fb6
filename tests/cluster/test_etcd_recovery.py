"""No acknowledged metadata write is lost, whichever disks the voters restart with."""

import asyncio
import os
from contextlib import ExitStack, suppress

import pytest
from aetcd.rpc import rpc_pb2
from msgspec.structs import replace

from sparsefed.cli.main import main
from sparsefed.cluster.administration import start_without_voters
from sparsefed.cluster.config.cluster_config import save_config
from sparsefed.etcd import members as etcd_members
from sparsefed.etcd.files import log as etcd_log
from sparsefed.etcd.files.data_directory import is_replacement_pending
from sparsefed.etcd.files.database_file import get_database_path
from sparsefed.etcd.files.log import SECTOR_BYTES, summarize_log
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.storage.test_etcd_integrity import Member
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
from tests.support.patches.node_patches import delay_promotion
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path):
    with create_local_cluster(tmp_path, partitionable=True) as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    async with connect_etcd(cluster) as client:
        await write_value(client, "key", b"old")
        yield client


async def list_members(client):
    return await retry_until_available(lambda: etcd_members.list_members(client))


async def check_recovery(cluster, client, expected_value):
    cluster.start()
    cluster.wait_until_ready()
    assert await read_value(client, "key") == expected_value
    assert [member.is_learner for member in await list_members(client)] == [False] * len(
        cluster.nodes
    )


@pytest.mark.parametrize("disk_fault", ["restore_disk", "wipe_disk"])
async def test_voter_with_a_lost_disk_cannot_outvote_the_only_copy(cluster, client, disk_fault):
    cluster.nodes["node1"].snapshot_disk()
    kill_nodes(cluster, "node2")
    await write_value(client, "key", b"acknowledged")
    kill_nodes(cluster, "node0", "node1")
    getattr(cluster.nodes["node1"], disk_fault)()

    for name in ["node1", "node2"]:
        cluster.nodes[name].start()
    for name in ["node1", "node2"]:
        wait_for_reason(cluster, name, "waiting for node0.")

    with pytest.raises(MetadataUnavailableError):
        await EtcdStore(client).read(["key"])
    await check_recovery(cluster, client, b"acknowledged")


async def test_restarted_voter_becomes_a_new_member(cluster, client):
    cluster.nodes["node1"].snapshot_disk()
    await write_value(client, "key", b"acknowledged")
    members = await list_members(client)

    cluster.nodes["node1"].restore_disk()

    await check_recovery(cluster, client, b"acknowledged")
    [new_member] = set(await list_members(client)) - set(members)
    assert new_member.peer_url == etcd_members.get_peer_url(cluster.config.get_node("node1"))


async def test_running_voter_stops_for_a_cold_start_when_the_others_restart(cluster, client):
    kill_nodes(cluster, "node0", "node1")

    await check_recovery(cluster, client, b"old")


@pytest.mark.parametrize(
    ("has_learner", "loses_disk"), [(False, False), (True, False), (True, True)]
)
async def test_power_loss_in_the_middle_of_a_rejoin(cluster, client, has_learner, loses_disk):
    peer_url = etcd_members.get_peer_url(cluster.config.get_node("node2"))
    kill_nodes(cluster, "node2")
    await retry_until_available(lambda: etcd_members.remove_member(client, peer_url))
    if has_learner:
        await etcd_members.add_learner(client, peer_url)
    await write_value(client, "key", b"acknowledged")

    kill_nodes(cluster, "node0", "node1")
    if loses_disk:
        cluster.nodes["node0"].wipe_disk()

    await check_recovery(cluster, client, b"acknowledged")


async def test_power_loss_while_only_the_learner_has_the_entry_after_its_promotion(
    tmp_path, monkeypatch
):
    inject_patch(monkeypatch, tmp_path, delay_promotion, str(delay_path := tmp_path / "delay"))
    value = b"uncommitted" * 200
    # The leader must accept two proposals after it has lost its quorum.
    config = replace(create_local_cluster(tmp_path).config, election_timeout_seconds=3.0)
    save_config(config)
    with LocalCluster(config) as cluster:
        directories = {name: node.data_directory / "etcd" for name, node in cluster.nodes.items()}
        async with connect_etcd(cluster) as client:
            await write_value(client, "key", b"acknowledged")
            leader_name = await asyncio.to_thread(cluster.find_etcd_leader)
            follower_name, learner_name = cluster.nodes.keys() - {leader_name}
            delay_path.touch()
            kill_nodes(cluster, learner_name)
            cluster.start()
            previous_directory = directories[learner_name].with_suffix(".previous")
            wait_until(previous_directory.exists)
            wait_until(lambda: not previous_directory.exists())
            [learner_id] = [
                item.member_id for item in await list_members(client) if item.is_learner
            ]

            kill_nodes(cluster, follower_name)
            endpoint = Member(cluster, client, leader_name).endpoint
            for method, request in [
                ("MemberPromote", rpc_pb2.MemberPromoteRequest(ID=learner_id)),
                ("Put", rpc_pb2.PutRequest(key=b"unused", value=value)),
            ]:
                with suppress(MetadataUnavailableError):
                    await endpoint.call(method, request, 0.3)
            paths = [
                max(directories[name].glob("member/wal/*.wal"))
                for name in (leader_name, learner_name)
            ]
            wait_until(lambda: all(value in path.read_bytes() for path in paths))
            kill_nodes(cluster, leader_name, learner_name)
            with paths[0].open("r+b") as file:  # The leader's write is torn.
                file.truncate(file.read().index(value) + SECTOR_BYTES)
            logs = [summarize_log(directories[name]) for name in (leader_name, learner_name)]
            assert logs[0].position < logs[1].position
            assert all(learner_id in log.latest_voter_ids - log.committed_voter_ids for log in logs)
            delay_path.unlink()

            await check_recovery(cluster, client, b"acknowledged")


@pytest.mark.parametrize("promotion_count", [1, 3])
async def test_power_loss_while_only_the_fourth_voter_has_the_last_entry(
    tmp_path, monkeypatch, promotion_count
):
    """`promotion_count` of the three other voters have the promotion, but not its commit."""
    inject_patch(monkeypatch, tmp_path, delay_promotion, str(delay_path := tmp_path / "delay"))
    with create_local_cluster(tmp_path, 5) as cluster:
        directories = [node.data_directory / "etcd" for node in cluster.nodes.values()]
        async with connect_etcd(cluster) as client:
            delay_path.touch()
            kill_nodes(cluster, "node3", "node4")
            peer_url = etcd_members.get_peer_url(cluster.config.get_node("node4"))
            await retry_until_available(lambda: etcd_members.remove_member(client, peer_url))
            cluster.nodes["node3"].start()
            wait_until(lambda: is_replacement_pending(directories[3]))
            wait_until(lambda: not is_replacement_pending(directories[3]))
            await write_value(client, "key", b"acknowledged")
            databases = [read_database(cluster.nodes[f"node{index}"]) for index in range(4)]
            learner_id = summarize_log(directories[3]).member_id
            while any(member.is_learner for member in await list_members(client)):
                with suppress(MetadataUnavailableError):
                    await etcd_members.promote_learner(client, learner_id)
            await write_value(client, "unused", b"")
            for index in range(4):
                await Member(cluster, client, f"node{index}").read_record("unused")

            kill_nodes(cluster, *cluster.nodes)
            for index, database in enumerate(databases):
                get_database_path(directories[index]).write_bytes(database)
                entry_count = 2 if index == 3 else int(index < promotion_count)
                truncate_log_at_promotion(directories[index], entry_count)
            delay_path.unlink()

            await check_recovery(cluster, client, b"acknowledged")


def read_database(node):
    node.pause()
    node.wait_until_paused()
    database = get_database_path(node.data_directory / "etcd").read_bytes()
    node.resume()
    return database


def truncate_log_at_promotion(directory, entry_count):
    """Keep `entry_count` entries from the log's last membership change on, without their commit."""
    [path] = directory.glob("member/wal/*.wal")
    records = etcd_log._read_records(path, is_last=True)
    entries = [(data, end) for kind, data, _, end in records if kind == etcd_log.ENTRY_RECORD]
    promotion_index = max(
        index
        for index, (data, _) in enumerate(entries)
        if etcd_log._decode_fields(data)[1] == etcd_log.CONFIGURATION_ENTRY
    )
    os.truncate(path, entries[promotion_index + entry_count - 1][1])


async def test_failed_recovery_does_not_keep_a_new_cluster_from_forming(tmp_path):
    cluster = create_local_cluster(tmp_path)
    with ExitStack() as stack:
        stack.callback(cluster.stop)
        for name in ["node0", "node1"]:
            cluster.nodes[name].start()
        for name in ["node0", "node1"]:
            wait_for_reason(cluster, name, "waiting for node2.")
        await start_without_voters(cluster.config, ["node2"])

        cluster.start()

        cluster.wait_until_ready()


async def test_cluster_stops_and_says_why_when_two_disks_are_lost(cluster, client):
    cluster.stop()
    cluster.nodes["node0"].wipe_disk()
    cluster.nodes["node1"].wipe_disk()

    cluster.start()

    wait_for_reason(cluster, "node0", "too many disks are lost")
    with pytest.raises(MetadataUnavailableError):
        await EtcdStore(client).read(["key"])


async def test_operator_can_start_without_a_missing_voter(cluster, client, capsys):
    async def recover(*arguments):
        command = ["cluster", "recover", f"--config={cluster.config.directory}", *arguments]
        return await asyncio.to_thread(main, command)

    kill_nodes(cluster, *cluster.nodes)
    for name in ["node0", "node1"]:
        cluster.nodes[name].start()
    for name in ["node0", "node1"]:
        wait_for_reason(cluster, name, "waiting for node2.")

    assert await recover("--missing-node=node2") == 1
    assert "may be lost" in capsys.readouterr().err
    assert await recover("--missing-node=node1", "--accept-data-loss") == 1
    assert "node1 is running" in capsys.readouterr().err
    assert await recover("--missing-node=node2", "--accept-data-loss") == 0

    await write_value(client, "key", b"acknowledged")
    await check_recovery(cluster, client, b"acknowledged")


async def test_client_routes_around_each_paused_member(cluster, client):
    for name, node in cluster.nodes.items():
        node.pause()
        await write_value(client, "key", name.encode())
        assert await read_value(client, "key") == name.encode()
        node.resume()


def test_partitioned_node_is_unready_until_the_partition_heals(cluster):
    cluster.partition("node0")

    wait_for_reason(cluster, "node0", "no quorum")
    cluster.wait_until_ready(names=["node1", "node2"])

    cluster.heal()
    cluster.wait_until_ready()
