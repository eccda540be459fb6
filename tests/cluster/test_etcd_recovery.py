"""No acknowledged metadata write is lost, whichever disks the voters restart with."""

import asyncio

import pytest

from sparsefed.cli.main import main
from sparsefed.cluster.etcd import members as etcd_members
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_value,
    retry_until_available,
    wait_for_reason,
    write_value,
)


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
    assert [member.is_learner for member in await list_members(client)] == [False] * 3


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
