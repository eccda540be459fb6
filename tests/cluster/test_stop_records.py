"""While a voter is dead, another restarts from its own disk if, and only if, that is current."""

import os
import re
import shutil
import signal

import pytest

from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd import members as etcd_members
from sparsefed.etcd.files.log import LogSummary
from sparsefed.etcd.files.run_marker import create_run_marker, is_log_of_last_run
from sparsefed.etcd.member_service import MemberService
from sparsefed.etcd.start.report_exchange import ReportExchange
from sparsefed.etcd.start.stop_records import RecordTransfer, StopRecords
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_value,
    retry_until_available,
    serve_exchanges,
    wait_for_reason,
    write_value,
)
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

LOG = LogSummary(
    member_id=1,
    position=(2, 9),
    committed_voter_ids=frozenset({1, 2, 3}),
    latest_voter_ids=frozenset({1, 2, 3}),
)


@pytest.fixture
def cluster(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    async with connect_etcd(cluster) as client:
        yield client


@pytest.fixture
async def exchanges(tmp_path):
    async with serve_exchanges(tmp_path, [LOG] * 3) as exchanges:
        yield exchanges


async def check_operator_is_needed(cluster, client):
    for name in ["node0", "node1"]:
        wait_for_reason(cluster, name, "The disk of node1 cannot be proved current")
        wait_for_reason(cluster, name, "sparsefed cluster recover --missing-node node2'")
    with pytest.raises(MetadataUnavailableError):
        await EtcdStore(client).read(["key"])
    cluster.start()
    cluster.wait_until_ready()
    assert await read_value(client, "key") == b"acknowledged"


async def test_restarts_and_crashes_need_no_operator_while_a_voter_is_dead(cluster, client):
    members = await retry_until_available(lambda: etcd_members.list_members(client))
    kill_nodes(cluster, "node2")

    for fault in ["restart", "etcd", "member"]:
        for name in ["node0", "node1"]:
            node, value = cluster.nodes[name], f"{fault} {name}".encode()
            await write_value(client, "key", value)
            etcd_id = node.get_process_id("etcd")
            if fault == "restart":
                node.drain()
                node.start()
            else:
                os.kill(node.get_process_id(fault), signal.SIGKILL)
            wait_until(lambda n=node, old=etcd_id: n.get_process_id("etcd") not in (None, old))

            assert await read_value(client, "key") == value
            cluster.wait_until_ready(names=["node0", "node1"])

    assert await retry_until_available(lambda: etcd_members.list_members(client)) == members


async def test_log_of_a_killed_etcd_is_durable_before_its_stop_record_exists(cluster, monkeypatch):
    kill_nodes(cluster, "node0")
    node = Node(cluster.config, "node0", cluster.nodes["node0"].data_directory)
    create_run_marker(node)
    exchange, synced_inodes = ReportExchange(node, None), set()

    def record_fsync(descriptor):
        if not exchange.stop_records.node_names:
            synced_inodes.add(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", record_fsync)

    await MemberService(node, None, None, exchange, None)._publish_log()

    [path] = node.etcd_directory.glob("member/wal/*.wal")
    assert exchange.stop_records.node_names == {"node0"}
    assert synced_inodes >= {path.stat().st_ino, path.parent.stat().st_ino}


@pytest.mark.xfail(
    strict=True,
    raises=MetadataUnavailableError,
    reason="without a stop record or the third log, a current disk looks like an old copy",
)
async def test_killed_voter_needs_no_operator_while_another_is_missing(cluster, client):
    kill_nodes(cluster, "node2")
    await write_value(client, "key", b"acknowledged")
    kill_nodes(cluster, "node1")

    cluster.nodes["node1"].start()

    wait_until(lambda: (text := cluster.get_unready_reason("node1")) is None or "proved" in text)
    [entry] = await EtcdStore(client).read(["key"])
    assert entry.value == b"acknowledged"


async def test_current_voter_and_old_disk_do_not_start_without_the_missing_log(cluster, client):
    """node0 and node1 cannot tell this from the previous test, but only node2 has the write."""
    current_node, old_node, _ = cluster.nodes.values()
    old_node.snapshot_disk()
    current_node.pause()
    os.kill(current_node.get_process_id("etcd"), signal.SIGKILL)  # It would buffer entries.
    await write_value(client, "key", b"acknowledged")
    kill_nodes(cluster, "node1", "node2")

    old_node.restore_disk()
    old_node.start()
    current_node.resume()

    await check_operator_is_needed(cluster, client)


async def test_old_disk_does_not_match_the_stop_record(cluster, client):
    node = cluster.nodes["node1"]
    node.snapshot_disk()
    kill_nodes(cluster, "node2")
    await write_value(client, "key", b"acknowledged")
    node.drain()

    node.restore_disk()
    node.start()

    await check_operator_is_needed(cluster, client)


async def test_stop_record_validates_a_disk_only_once(cluster, client):
    node = cluster.nodes["node1"]
    kill_nodes(cluster, "node2")
    node.drain()
    node.snapshot_disk()
    node.start()
    await write_value(client, "key", b"acknowledged")

    node.restore_disk()
    node.start()

    await check_operator_is_needed(cluster, client)


async def test_directory_that_is_replaced_under_a_running_etcd_gets_no_record(
    cluster, client, tmp_path
):
    node = cluster.nodes["node1"]
    node.snapshot_disk()
    kill_nodes(cluster, "node2")
    await write_value(client, "key", b"acknowledged")

    node.pause()
    os.kill(node.get_process_id("etcd"), signal.SIGKILL)
    shutil.move(node.data_directory / "etcd", tmp_path / "current")
    shutil.move(tmp_path / "snapshots/node1/disk/etcd", node.data_directory / "etcd")
    node.resume()

    await check_operator_is_needed(cluster, client)


async def test_holder_passes_a_record_on_when_it_stops(tmp_path):
    with create_local_cluster(tmp_path, node_count=5) as cluster:
        async with connect_etcd(cluster) as client:
            kill_nodes(cluster, "node3", "node4")
            await write_value(client, "key", b"acknowledged")

            cluster.nodes["node0"].drain()
            log = cluster.nodes["node0"].log_path.read_text()
            [holder_name] = re.findall(r'"stop_record_holder": "(\w+)"', log)
            cluster.nodes[holder_name].drain()
            for name in ["node0", holder_name]:
                cluster.nodes[name].start()

            assert await read_value(client, "key") == b"acknowledged"


def test_log_without_a_committed_entry_is_not_of_the_last_run(tmp_path):
    node = Node(create_local_cluster(tmp_path).config, "node0", tmp_path)
    create_run_marker(node)

    node.state.etcd_commit_index = 9
    assert is_log_of_last_run(node, LOG)
    node.state.etcd_commit_index = 10
    assert not is_log_of_last_run(node, LOG)


async def test_record_has_one_holder_at_a_time(exchanges):
    holder, stopping, owner = exchanges
    stopping.stop_records.add_record("node2", LOG)
    owner.stop_records.close()

    assert await stopping.transfer_stop_records() == "node0"
    assert [item.stop_records.node_names for item in exchanges] == [{"node2"}, set(), set()]

    owner.stop_records = StopRecords()
    assert await owner.poll_agreement() is None
    assert [item.stop_records.node_names for item in exchanges] == [set(), set(), {"node2"}]
    assert owner.is_disk_current
    assert not holder.is_disk_current


async def test_voter_discards_its_records_before_a_cold_start_can_begin(exchanges):
    holder, owner, _ = exchanges
    holder.stop_records.add_record("node1", LOG)

    await holder.poll_agreement()
    await owner.poll_agreement()

    assert not owner.is_disk_current


@pytest.mark.parametrize("start_member", [StopRecords.clear, lambda item: item.pop_record("a")])
def test_transfer_that_arrives_after_the_member_may_have_started_is_refused(start_member):
    records = StopRecords()
    transfer = RecordTransfer(records.token, {"a": LOG})
    assert records.accept_transfer(transfer)

    start_member(records)

    assert not records.accept_transfer(transfer)
    assert records.get_record("a") is None
