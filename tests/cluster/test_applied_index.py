"""A member never starts with an applied index that would make it skip or repeat a write."""

import re
import shutil
from contextlib import ExitStack

import psutil
import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.etcd.files.applied_index import check_applied_index
from sparsefed.etcd.files.database_file import (
    CorruptDatabaseError,
    check_database_file,
    get_database_path,
    read_applied_index,
)
from sparsefed.etcd.process import FIXED_OPTIONS
from sparsefed.storage.metadata import MetadataUnavailableError, get_key_range
from tests.cluster.test_database_copies import (
    KEY,
    commit_database,
    list_corrupt_names,
    wait_until_verified,
)
from tests.storage.test_etcd_integrity import Member, pause_process
from tests.support.corruption import write_log_entries
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_value,
    retry_until_available,
    write_value,
)
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def set_applied_index(directory, index):
    path = get_database_path(directory)
    pattern = rb"(?s)(?<=consistent_index).{8}"
    path.write_bytes(re.sub(pattern, lambda _: index.to_bytes(8, "big"), path.read_bytes()))


def check_directory(directory):
    check_applied_index(directory, check_database_file(directory))


async def copy_member(cluster, client, directory):
    """Copy node0's etcd directory, after the commit of all earlier transactions."""
    await commit_database(cluster, client)
    node = cluster.nodes["node0"]
    shutil.rmtree(directory, ignore_errors=True)
    with pause_process(node, "etcd"):
        threads = [
            psutil.Process(item.id)
            for item in psutil.Process(node.get_process_id("etcd")).threads()
        ]
        wait_until(lambda: all(thread.status() == psutil.STATUS_STOPPED for thread in threads))
        shutil.copytree(
            node.data_directory / "etcd", directory, ignore=shutil.ignore_patterns("*.tmp")
        )
    return directory


async def replace_value(cluster, client, value):
    """Write `value` with a comparison of KEY's revision, like a renewal of the lease."""
    member = Member(cluster, client, "node0")

    async def compare_and_write():
        record = await member.read_record(KEY)
        comparisons = {KEY: record.mod_revision if record else 0}
        if not await member.store.transact(comparisons, {KEY: value}):
            raise MetadataUnavailableError

    await retry_until_available(compare_and_write)


@pytest.fixture
def cluster(tmp_path):
    with create_local_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    async with connect_etcd(cluster) as client:
        yield client


async def test_wrong_index_is_found_among_writes_of_the_same_value(cluster, client, tmp_path):
    for _ in range(3):
        await replace_value(cluster, client, b"value")
    earlier = await copy_member(cluster, client, tmp_path / "earlier")
    await replace_value(cluster, client, b"value")
    later = await copy_member(cluster, client, tmp_path / "later")
    shutil.copytree(later / "member/wal", earlier / "member/wal", dirs_exist_ok=True)
    cases = [
        (earlier, read_applied_index(later), "lacks the write"),
        (later, read_applied_index(earlier), "has the write"),
    ]

    for directory, index, message in cases:
        check_directory(directory)
        set_applied_index(directory, index)
        with pytest.raises(CorruptDatabaseError, match=message):
            check_directory(directory)


async def test_entries_without_an_effect_are_no_damage(cluster, client, tmp_path):
    """etcd 3.5 saves the index of such an entry, and 3.4 does so at a snapshot."""
    member = Member(cluster, client, "node0")

    async def check_after(operation):
        while True:
            await retry_until_available(operation)
            await member.read_record(KEY)
            status = await member.endpoint.call("Status", rpc_pb2.StatusRequest(), 10)
            directory = await copy_member(cluster, client, tmp_path / "copy")
            check_directory(directory)
            # Otherwise, the lease has been renewed meanwhile.
            if read_applied_index(directory) <= status.raftAppliedIndex:
                set_applied_index(directory, status.raftAppliedIndex)
                return check_directory(directory)

    async def repeat_transaction():
        revision = await member.store.transact({}, {KEY: b"value"})
        for _ in range(2):
            await member.store.transact({KEY: revision}, {KEY: b"value"})

    async def compare_deleted_key():
        revision = await member.store.transact({}, {KEY: b"value"})
        await member.store.transact({}, {}, [get_key_range(KEY)])
        await member.store.transact({KEY: revision}, {KEY: b"refused"})

    async def write_during_alarm():
        with pytest.raises(MetadataUnavailableError):
            await member.store.transact({}, {KEY: b"refused"})

    await check_after(repeat_transaction)
    await check_after(compare_deleted_key)
    with ExitStack() as stack:
        for node in cluster.nodes.values():  # Each would clear the alarm.
            stack.enter_context(pause_process(node, "member"))
        request = rpc_pb2.AlarmRequest(action="ACTIVATE", memberID=1, alarm="NOSPACE")
        await retry_until_available(lambda: client.write("Alarm", request))
        await check_after(write_during_alarm)
        await write_log_entries(cluster, 2 * FIXED_OPTIONS["snapshot-count"])
        await check_after(write_during_alarm)


@pytest.mark.parametrize("node_count", [3, 5])
@pytest.mark.parametrize("is_too_low", [False, True])
async def test_wrong_index_loses_no_write_after_a_power_loss(tmp_path, node_count, is_too_low):
    with create_local_cluster(tmp_path / "cluster", node_count, voter_count=node_count) as cluster:
        wait_until_verified(cluster)
        directory = cluster.nodes["node0"].data_directory / "etcd"
        async with connect_etcd(cluster) as client:
            # These voters get copies, which are no witnesses.
            kill_nodes(cluster, *list(cluster.nodes)[node_count // 2 + 1 :])
            await write_log_entries(cluster, FIXED_OPTIONS["snapshot-count"])
            await write_value(client, KEY, b"first")
            earlier = await copy_member(cluster, client, tmp_path / "earlier")
            await write_value(client, KEY, b"replaced")
            await replace_value(cluster, client, b"acknowledged")
            await commit_database(cluster, client)
            kill_nodes(cluster, *cluster.nodes)
            index = read_applied_index(earlier if is_too_low else directory)
            if not is_too_low:
                shutil.copyfile(get_database_path(earlier), get_database_path(directory))
            set_applied_index(directory, index)

            cluster.start()

            cluster.wait_until_ready()
            assert await read_value(client, KEY) == b"acknowledged"
        assert list_corrupt_names(cluster) == {"node0"}
