"""etcd's own voters agree with the membership, so that the tolerated failures stay tolerated."""

import asyncio
import os
import signal
from unittest.mock import Mock

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.cli.main import main
from sparsefed.cluster.administration import add_node, remove_node
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.node.membership import ADD_NODE_PATH, REMOVE_NODE_PATH, RemovalStatus
from sparsefed.errors import InputError
from sparsefed.etcd import members as etcd_members
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.operations.client import OperatorClient
from sparsefed.storage.blobs import get_incarnation_key
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    read_value,
    retry_until_available,
    write_value,
)
from tests.support.polling import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path):
    with create_local_cluster(tmp_path) as running_cluster:
        yield running_cluster


async def list_member_urls(client):
    members = await retry_until_available(lambda: etcd_members.list_members(client))
    return {member.peer_url for member in members}


@pytest.mark.parametrize("is_learner", [False, True])
async def test_registered_replacement_without_a_vote_replaces_no_voter(cluster, is_learner):
    spare = create_local_node("spare")
    config = add_node(cluster.config, spare)
    async with connect_etcd(cluster) as client:
        # A node registers through the other voters, before its own member has joined.
        await write_value(client, get_incarnation_key("spare"), b"0")
        if is_learner:
            url = etcd_members.get_peer_url(spare)
            await retry_until_available(lambda: etcd_members.add_learner(client, url))

    with pytest.raises(InputError, match="spare has no vote"):
        remove_node(config, "node1", TIMEOUT_SECONDS, print)

    assert remove_node(config, "spare", TIMEOUT_SECONDS, print).nodes == cluster.config.nodes


async def test_removal_waits_while_a_remaining_voter_has_lost_its_vote(cluster):
    spare = create_local_node("spare")
    cluster.apply_config(add_node(cluster.config, spare))
    cluster.wait_until_ready()
    spare_url, leaving_url = map(etcd_members.get_peer_url, (spare, cluster.config.nodes[1]))

    with cluster.create_operator_client() as operator:
        assert operator.request("POST", REMOVE_NODE_PATH, "node1", RemovalStatus).unrepaired_names
        cluster.nodes["spare"].kill()
        async with connect_etcd(cluster) as client:
            # As the first step of a rejoin does.
            await retry_until_available(lambda: etcd_members.remove_member(client, spare_url))

            def list_awaited_names():
                status = operator.request("POST", REMOVE_NODE_PATH, "node1", RemovalStatus)
                return status.unrepaired_names

            wait_until(lambda: not {"node0", "node2"}.intersection(list_awaited_names()))
            assert list_awaited_names() == ["spare"]
            assert leaving_url in await list_member_urls(client)

    cluster.nodes["spare"].start()
    assert len(remove_node(cluster.config, "node1", TIMEOUT_SECONDS, print).nodes) == 3


async def test_etcd_voter_outside_the_membership_is_removed(cluster):
    url = etcd_members.get_peer_url(create_local_node("removed"))
    async with connect_etcd(cluster) as client, asyncio.timeout(TIMEOUT_SECONDS):
        request = rpc_pb2.MemberAddRequest(peerURLs=[url])
        await retry_until_available(lambda: client.write("MemberAdd", request))

        while url in await list_member_urls(client):
            await asyncio.sleep(0.1)

        cluster.nodes["node2"].kill()
        await write_value(client, "key", b"value")
        assert await read_value(client, "key") == b"value"


@pytest.mark.parametrize("has_address", [False, True])
def test_repeat_of_an_interrupted_addition_without_a_name_adds_one_node(
    cluster, monkeypatch, has_address
):
    directory, send_request = cluster.config.directory, OperatorClient.request
    address = [f"127.0.0.1:{reserve_port_block()}"] if has_address else []
    arguments = ["cluster", "add-node", *address, f"--config={directory}"]

    def lose_response(client, method, path, *other_arguments, **options):
        response = send_request(client, method, path, *other_arguments, **options)
        if path == ADD_NODE_PATH:
            raise ConnectionError
        return response

    with monkeypatch.context() as patch:
        patch.setattr(OperatorClient, "request", lose_response)
        assert main(arguments) == 1
    with monkeypatch.context() as patch:
        patch.setattr("sparsefed.cli.cluster.shlex.join", Mock(side_effect=KeyboardInterrupt))
        assert main(arguments) == 128 + signal.SIGINT  # Before the command has printed its result.

    assert main(arguments) == 0
    assert [node.name for node in load_config(directory).nodes][3:] == ["node3"]
    assert main(["cluster", "add-node", f"--config={directory}"]) == 0
    assert [node.name for node in load_config(directory).nodes][3:] == ["node3", "node4"]


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_cluster_that_is_left_with_one_etcd_voter_recovers(cluster, is_restarted):
    first_url, second_url, _ = map(etcd_members.get_peer_url, cluster.config.nodes)
    async with connect_etcd(cluster, "node2") as client:
        await write_value(client, "key", b"value")
        cluster.nodes["node0"].kill()
        await retry_until_available(lambda: etcd_members.remove_member(client, first_url))
        # Its etcd commits the removal, and the paused process does not rejoin.
        os.kill(cluster.nodes["node1"].get_process_id("member"), signal.SIGSTOP)
        await retry_until_available(lambda: etcd_members.remove_member(client, second_url))
        assert len(await list_member_urls(client)) == 1

    for name in ["node1", "node2"] if is_restarted else ["node1"]:
        cluster.nodes[name].kill()
    cluster.start()
    cluster.wait_until_ready()

    async with connect_etcd(cluster) as client:
        assert await read_value(client, "key") == b"value"
