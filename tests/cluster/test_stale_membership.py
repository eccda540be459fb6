"""A node whose copy of the membership is old still writes enough replicas."""

import asyncio
import errno

import msgspec
import pytest

from sparsefed.cluster.administration import add_node
from sparsefed.cluster.node.membership import ADD_NODE_PATH, Membership, MembershipCache
from sparsefed.cluster.node.registration import watch_membership
from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.models.keys import SEGMENT_PREFIX
from sparsefed.coordinator.models.records import Segment
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY, decode_value
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.operations.client import OperatorClient
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import get_prefix_end
from sparsefed.storage.sqlite_store import SqliteStore
from tests.storage.test_etcd_integrity import pause_process
from tests.support.etcd import connect_etcd, create_local_cluster, retry_until_available
from tests.support.polling import TIMEOUT_SECONDS, wait_until
from tests.support.scripted_fleet import run_fleet

pytestmark = pytest.mark.integration


async def test_update_has_three_replicas_after_the_fifth_voter_is_added(tmp_path):
    with run_fleet(tmp_path, 2, 2, node_count=3, real_round_seconds=3600) as fleet:
        cluster, device = fleet.cluster, fleet.devices[0]
        cluster.apply_config(add_node(cluster.config, create_local_node("node3")))
        cluster.wait_until_ready()
        config = cluster.config
        device.address = config.get_node("node0").device_address
        device.train()
        addresses = [config.get_node("node1").operator_address]
        credentials = config.load_authority("operator"), config.load_operator_token()

        # Only the storage process refreshes the copy in the background.
        with pause_process(cluster.nodes["node0"], "storage"):
            with OperatorClient(addresses, *credentials) as client:
                client.request("POST", ADD_NODE_PATH, create_local_node("node4"), Membership)
            wait_until(device.try_upload)

        async with connect_etcd(cluster) as client:
            key_range = SEGMENT_PREFIX, get_prefix_end(SEGMENT_PREFIX)
            [entry] = await retry_until_available(lambda: EtcdStore(client).read_range(*key_range))
        assert len(decode_value(Segment, entry.value).blob.replicas) == 3


async def test_node_with_a_full_disk_follows_the_membership_and_stores_it_later(
    tmp_path, monkeypatch
):
    config = create_local_cluster(tmp_path / "cluster").config
    node, registered, attempts = Node(config, "node0", tmp_path), asyncio.Event(), asyncio.Queue()
    nodes = (*config.nodes, create_local_node("node3"))

    def fail_write(path, _value):
        attempts.put_nowait(path)
        raise OSError(errno.ENOSPC, "No space left on device")

    metadata = SqliteStore(node.sqlite_path)
    await metadata.transact({}, {MEMBERSHIP_KEY: msgspec.json.encode(Membership(nodes=nodes))})
    async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
        with monkeypatch.context() as patch:
            patch.setattr("sparsefed.cluster.node.membership.write_checksummed_json", fail_write)
            task = tasks.create_task(watch_membership(node, metadata, registered))
            for _ in range(2):
                await attempts.get()
            assert node.membership.load().nodes == nodes
            assert not registered.is_set()
        await registered.wait()
        task.cancel()
    await metadata.close()

    assert MembershipCache(node.membership.path, ()).load().nodes == nodes
