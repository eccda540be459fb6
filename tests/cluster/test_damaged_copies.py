"""A flip on a running leader is repaired after a lagging voter has copied it, whatever it hits."""

from contextlib import asynccontextmanager

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.etcd.versions import get_local_version
from sparsefed.storage.checksummed_store import add_checksum
from sparsefed.storage.etcd_store import EtcdStore
from tests.cluster.test_compaction_revisions import FINISHED, SCHEDULED, set_counter
from tests.cluster.test_database_copies import (
    KEY,
    commit_database,
    list_corrupt_names,
    make_leader,
    resume_and_wait_for_copy,
    wait_for_records,
    wait_until_verified,
)
from tests.storage.test_etcd_integrity import Member, pause_process
from tests.support.corruption import truncate_etcd_log, write_log_entries
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    read_value,
    retry_until_available,
    write_value,
)

pytestmark = pytest.mark.integration

OTHER_KEY = b"test/other"


async def compact_database(cluster, client):
    """Return the compaction revision once node0's file has it."""

    async def write_and_compact():
        revision = await EtcdStore(client).transact({}, {OTHER_KEY.decode(): bytes(2000)})
        request = rpc_pb2.CompactionRequest(revision=revision, physical=True)
        await Member(cluster, client, "node0").endpoint.call("Compact", request, 10)
        return revision

    revision = await retry_until_available(write_and_compact)
    await commit_database(cluster, client)
    return revision


@asynccontextmanager
async def check_repair_of_copy(cluster, has_power_loss):
    """Yield the leader, node0, to be damaged. Then let node2 copy it, and wait for the repair."""
    source, intact_node, lagging_node = cluster.nodes.values()
    wait_until_verified(cluster)
    async with connect_etcd(cluster) as client:
        lagging_node.pause()
        await truncate_etcd_log(cluster)
        await write_value(client, KEY, b"acknowledged")
        member = Member(cluster, client, source.name)
        record = await member.read_record(KEY)
        with pause_process(source, "member"):
            await make_leader(cluster, client, source.name)
            yield client, member
            await make_leader(cluster, client, source.name)  # The caller has paused its etcd.
            resume_and_wait_for_copy(lagging_node)
            # The copy's file gets a record after any revision to which the damage has raised it.
            request = rpc_pb2.PutRequest(key=OTHER_KEY, value=add_checksum(OTHER_KEY, b""))
            await retry_until_available(lambda: member.endpoint.call("Put", request, 10))
            await commit_database(cluster, client, lagging_node.name)
            if has_power_loss:
                cluster.stop()
        lagging_node.resume()
        cluster.start()

        wait_until_verified(cluster)
        await wait_for_records(cluster, client, record)
        await write_value(client, KEY, b"later")
    assert intact_node.name not in list_corrupt_names(cluster)


@pytest.mark.parametrize(("field", "has_power_loss"), [("key", False), ("value", True)])
async def test_damaged_membership_is_repaired(tmp_path, field, has_power_loss):
    """No node can read it, although a rejoin starts with that read."""
    with create_local_cluster(tmp_path) as cluster:
        async with check_repair_of_copy(cluster, has_power_loss) as (_, member):
            await member.corrupt_field(MEMBERSHIP_KEY, field)

        assert list_corrupt_names(cluster) == {"node0", "node2"}


@pytest.mark.parametrize("name", [FINISHED, SCHEDULED])
async def test_damaged_compaction_revision_is_repaired(tmp_path, name):
    with create_local_cluster(tmp_path) as cluster:
        async with check_repair_of_copy(cluster, has_power_loss=True) as (client, member):
            revision = await compact_database(cluster, client)
            with pause_process(member.node, "etcd"):
                set_counter(member.node.data_directory / "etcd", name, revision | 1 << 10)


async def test_member_that_had_to_start_with_known_damage_loses_a_tie(tmp_path):
    """The start raises its revision, after which its file passes the check."""
    name = FINISHED if get_local_version().series == (3, 4) else SCHEDULED
    with create_local_cluster(tmp_path) as cluster:
        wait_until_verified(cluster)
        async with connect_etcd(cluster) as client:
            await write_log_entries(cluster, 2000)  # Fewer entries would refute the revision.
            await write_value(client, KEY, b"acknowledged")
            revision = await compact_database(cluster, client)
            cluster.stop()
            set_counter(cluster.nodes["node0"].data_directory / "etcd", name, revision | 1 << 10)
            cluster.nodes["node2"].wipe_disk()

            cluster.start()

            cluster.wait_until_ready()
            await write_value(client, OTHER_KEY.decode(), b"")
            assert await read_value(client, KEY) == b"acknowledged"
        assert "node1" not in list_corrupt_names(cluster)
