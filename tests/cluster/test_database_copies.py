"""A copy of a database is no witness for its source, and two copies suffice for a repair."""

import asyncio
import os
import re
import signal
import struct
from contextlib import ExitStack, asynccontextmanager, suppress
from unittest.mock import AsyncMock

import pytest
from aetcd.rpc import kv_pb2, rpc_pb2

from sparsefed.etcd.comparison.verification import (
    CorruptMemberError,
    VerificationProgress,
    verify_learner,
)
from sparsefed.etcd.files.data_directory import is_database_verified
from sparsefed.etcd.files.database_file import (
    REVISION_BUCKET,
    CorruptDatabaseError,
    check_database_file,
    get_database_path,
    list_spans,
)
from sparsefed.etcd.files.database_records import RecordChecker
from sparsefed.etcd.members import transfer_leadership
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import (
    MAXIMUM_OPERATION_COUNT,
    MetadataUnavailableError,
    get_key_range,
)
from tests.storage.test_etcd_integrity import Member, pause_process
from tests.support.corruption import flip_bits, truncate_etcd_log
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_value,
    retry_until_available,
    write_value,
)
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import (
    skip_record_checks,
    skip_record_checks_and_compactions,
)
from tests.support.polling import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.integration

KEY = "test/key"


@pytest.fixture
def without_record_checks(tmp_path, monkeypatch):
    """Stands for damage that the file does not show, such as in a page that etcd has rewritten."""
    inject_patch(monkeypatch, tmp_path, skip_record_checks)


def get_path(node):
    return get_database_path(node.data_directory / "etcd")


async def commit_database(cluster, client, name="node0"):
    """Make the member of `name` write all earlier transactions to its file."""
    member = Member(cluster, client, name)
    await member.read_record(KEY)
    await member.commit_database()


async def write_and_delete_key(cluster, client):
    await write_value(client, KEY, b"deleted")
    await retry_until_available(lambda: EtcdStore(client).transact({}, {}, [get_key_range(KEY)]))
    await commit_database(cluster, client)


def hide_deletion(node):
    """Flip a bit in the key of the deletion's record, which brings the key back at a start."""
    record = b"t" + kv_pb2.KeyValue(key=KEY.encode()).SerializeToString()
    matches = list(re.finditer(re.escape(record), get_path(node).read_bytes()))
    assert matches
    for match in matches:
        flip_bits(get_path(node), match.end() - 1)


async def make_leader(cluster, client, name):
    async def transfer():
        leader_name = await asyncio.to_thread(cluster.find_etcd_leader)
        if leader_name != name:
            source, target = map(cluster.config.get_node, [leader_name, name])
            await transfer_leadership(client, source, target, 2)
            raise MetadataUnavailableError

    await retry_until_available(transfer)


async def wait_for_records(cluster, client, expected):
    async def compare_members():
        for name in cluster.nodes:
            if await Member(cluster, client, name).read_record(KEY) != expected:
                raise MetadataUnavailableError

    await retry_until_available(compare_members)
    cluster.wait_until_ready()


def list_corrupt_names(cluster):
    logs = {name: node.log_path.read_text() for name, node in cluster.nodes.items()}
    return {name for name, log in logs.items() if "etcd_data_corrupt" in log}


def wait_until_verified(cluster):
    directories = [node.data_directory / "etcd" for node in cluster.nodes.values()]
    wait_until(lambda: all(map(is_database_verified, directories)))


def resume_and_wait_for_copy(node):
    """Resume a paused node's etcd, which is too far behind for the leader's log."""
    inode = get_path(node).stat().st_ino
    os.kill(node.get_process_id("etcd"), signal.SIGCONT)
    wait_until(lambda: get_path(node).stat().st_ino != inode)


async def restart_damaged_source(cluster, client, lagging_nodes, damage_source):
    """Restart node0 after `damage_source`, while the paused `lagging_nodes` need a copy."""
    source = cluster.nodes["node0"]
    for node in lagging_nodes:
        node.pause()
    await truncate_etcd_log(cluster)
    await write_and_delete_key(cluster, client)
    source.drain()
    damage_source(source)
    source.start()
    wait_until(lambda: "etcd_restart" in source.log_path.read_text())


@pytest.mark.usefixtures("without_record_checks")
@pytest.mark.parametrize("node_count", [3, 5])
async def test_damaged_leader_and_its_copies_do_not_outvote_the_others(tmp_path, node_count):
    with create_local_cluster(tmp_path, node_count) as cluster:
        source, *others = cluster.nodes.values()
        intact_nodes, lagging_nodes = others[: node_count // 2], others[node_count // 2 :]
        async with connect_etcd(cluster) as client:
            await restart_damaged_source(cluster, client, lagging_nodes, hide_deletion)
            wait_until(lambda: source.get_process_id("etcd"))
            with pause_process(source, "member"):  # Delays its repair.
                with ExitStack() as stack:
                    for node in intact_nodes:
                        stack.enter_context(pause_process(node, "member"))
                    await make_leader(cluster, client, source.name)
                    for node in lagging_nodes:
                        resume_and_wait_for_copy(node)
                        assert await Member(cluster, client, node.name).read_record(KEY)
                # A restart makes each of them compare its database at once.
                for node in intact_nodes:
                    etcd_id = node.get_process_id("etcd")
                    os.kill(etcd_id, signal.SIGKILL)
                    wait_until(lambda n=node, i=etcd_id: n.get_process_id("etcd") not in (None, i))
                    cluster.wait_until_ready(names=[node.name])
                for node in lagging_nodes:
                    node.resume()

            await wait_for_records(cluster, client, None)
        assert list_corrupt_names(cluster).isdisjoint(node.name for node in intact_nodes)


async def test_leader_and_its_copy_that_both_find_damage_are_repaired(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        source, _, lagging_node = cluster.nodes.values()
        async with connect_etcd(cluster) as client:
            lagging_node.pause()
            await truncate_etcd_log(cluster)
            await write_value(client, KEY, b"acknowledged")
            with pause_process(source, "member"):
                await make_leader(cluster, client, source.name)
                record = await Member(cluster, client, source.name).corrupt_field(KEY, "key")
                await make_leader(cluster, client, source.name)  # The flip has paused its etcd.
                resume_and_wait_for_copy(lagging_node)
                lagging_node.resume()

            await wait_for_records(cluster, client, record)
        assert list_corrupt_names(cluster) == {source.name, lagging_node.name}


@pytest.mark.usefixtures("without_record_checks")
async def test_tie_is_decided_while_the_third_voter_rejoins(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        async with connect_etcd(cluster) as client:
            await write_and_delete_key(cluster, client)
            kill_nodes(cluster, "node2")
            cluster.nodes["node0"].drain()
            hide_deletion(cluster.nodes["node0"])

            cluster.start()

            await wait_for_records(cluster, client, None)
        assert "node1" not in list_corrupt_names(cluster)


async def test_member_does_not_start_from_a_page_with_a_flipped_element_count(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        node = cluster.nodes["node0"]
        async with connect_etcd(cluster) as client:
            values = {f"test/{index}": bytes(index) for index in range(100)}
            await retry_until_available(lambda: EtcdStore(client).transact({}, values))
            await write_and_delete_key(cluster, client)
        node.drain()
        data = get_path(node).read_bytes()
        spans = [span for span in list_spans(data) if span.bucket == REVISION_BUCKET]
        index = next(index for index, span in enumerate(spans) if span.key) - 1
        check_each_flip_is_found(data, spans[index:], tmp_path / "copy")
        count_offset = spans[index].offsets.start + 10
        flip_bits(get_path(node), count_offset, data[count_offset] & -data[count_offset])
        log_size = node.log_path.stat().st_size

        node.start()

        cluster.wait_until_ready()
        log = node.log_path.read_bytes()[log_size:]
        assert b"etcd_rejoin" in log
        assert b"voting" not in log.partition(b"etcd_rejoin")[0]


async def test_flipped_deletion_is_repaired_while_the_third_voter_rejoins(tmp_path):
    other_key = KEY[:-1] + chr(ord(KEY[-1]) ^ 1)
    with create_local_cluster(tmp_path) as cluster:
        async with connect_etcd(cluster) as client:
            await write_value(client, other_key, b"acknowledged")
            await write_and_delete_key(cluster, client)
            kill_nodes(cluster, "node2")
            cluster.nodes["node0"].drain()
            hide_deletion(cluster.nodes["node0"])

            cluster.start()

            assert await read_value(client, other_key) == b"acknowledged"
            await wait_for_records(cluster, client, None)
        assert list_corrupt_names(cluster) == {"node0"}


async def delete_in_largest_transaction(cluster, client):
    puts = {f"filler/{index}": b"" for index in range(MAXIMUM_OPERATION_COUNT - 1)}
    await write_value(client, KEY, b"deleted")
    await retry_until_available(lambda: EtcdStore(client).transact({}, puts, [get_key_range(KEY)]))
    await commit_database(cluster, client)


async def delete_like_release_0_3_0(cluster, client):
    request = rpc_pb2.DeleteRangeRequest(key=KEY.encode())
    await write_value(client, KEY, b"deleted")
    await retry_until_available(lambda: client.write("DeleteRange", request))
    await commit_database(cluster, client)


@pytest.mark.parametrize(
    "delete_key",
    [
        write_and_delete_key,
        delete_in_largest_transaction,
        pytest.param(
            delete_like_release_0_3_0,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="the flipped file equals an intact one in which the other key was deleted",
            ),
        ),
    ],
)
async def test_flip_that_deletes_another_existing_key_is_found_in_the_file(tmp_path, delete_key):
    with create_local_cluster(tmp_path) as cluster:
        async with connect_etcd(cluster) as client:
            await write_value(client, KEY[:-1] + chr(ord(KEY[-1]) ^ 1), b"acknowledged")
            await delete_key(cluster, client)
    hide_deletion(node := cluster.nodes["node0"])

    with pytest.raises(CorruptDatabaseError):
        check_database_file(node.data_directory / "etcd")


@asynccontextmanager
async def copy_database(directory, damage_source, node_count=3):
    """Yield a cluster in which node2 has a copy of node0's file, and neither node compares it.

    Of five voters, node3 has a copy too, and node4 is paused.
    """
    with create_local_cluster(directory, node_count, voter_count=node_count) as cluster:
        source, *others = cluster.nodes.values()
        intact_nodes, lagging_nodes = [others[0], *others[3:]], others[1:3]
        wait_until_verified(cluster)
        async with connect_etcd(cluster) as client:
            await restart_damaged_source(cluster, client, lagging_nodes, damage_source)
            for node in intact_nodes:
                node.pause()  # The source cannot compare its database before it is paused.
            wait_until(lambda: source.get_process_id("etcd"))
            with pause_process(source, "member"):
                for node in intact_nodes:
                    node.resume()
                await make_leader(cluster, client, source.name)
                for node in lagging_nodes:
                    resume_and_wait_for_copy(node)
                    await Member(cluster, client, node.name).read_record(KEY)
                for node in intact_nodes[1:]:
                    node.pause()
                yield cluster


async def read_from_source_and_copy(cluster):
    async with connect_etcd(cluster) as client:
        client.demote_endpoint(Member(cluster, client, "node1").endpoint)
        return await EtcdStore(client).read([KEY])


@pytest.mark.usefixtures("without_record_checks")
async def test_live_third_voter_contradicts_a_source_and_its_copy(tmp_path):
    async with copy_database(tmp_path, hide_deletion) as cluster:
        with pytest.raises(MetadataUnavailableError, match="contradicts"):
            await read_from_source_and_copy(cluster)
        # A read's second attempt can start from the third voter's answer, as this does.
        async with connect_etcd(cluster, "node1") as client:
            with pytest.raises(MetadataUnavailableError, match="contradicts"):
                await EtcdStore(client).transact({KEY: 0}, {})

        for node in cluster.nodes.values():
            node.resume()

        async with connect_etcd(cluster) as client:
            await wait_for_records(cluster, client, None)
        assert "node1" not in list_corrupt_names(cluster)


async def compare_deleted_key(cluster):
    """Send a transaction whose comparison holds only on the source and its copy."""
    async with connect_etcd(cluster) as client:
        member = Member(cluster, client, "node0")
        comparisons = {KEY: (await member.read_record(KEY)).mod_revision}
        client.demote_endpoint(Member(cluster, client, "node1").endpoint)
        # Otherwise the read with which a new store starts could be refused.
        store = EtcdStore(client, accepts_copies=True)
        with pytest.raises(MetadataUnavailableError, match="contradicts"):
            await store.transact(comparisons, {"test/other": b"lost"})


@pytest.mark.usefixtures("without_record_checks")
async def test_source_and_its_copy_do_not_confirm_a_transaction(tmp_path):
    async with copy_database(tmp_path, hide_deletion) as cluster:
        await compare_deleted_key(cluster)


@pytest.mark.parametrize("node_count", [3, 5])
async def test_intact_voter_is_kept_after_a_source_and_its_copy_apply_an_extra_write(
    tmp_path, monkeypatch, node_count
):
    inject_patch(monkeypatch, tmp_path, skip_record_checks_and_compactions)
    async with copy_database(tmp_path, hide_deletion, node_count) as cluster:
        await compare_deleted_key(cluster)

        for name in cluster.nodes.keys() - {"node4"}:
            cluster.nodes[name].resume()

        wait_until(lambda: list_corrupt_names(cluster))
        assert "node1" not in list_corrupt_names(cluster)
        for node in cluster.nodes.values():
            node.resume()
        async with connect_etcd(cluster) as client:
            await wait_for_records(cluster, client, None)
            assert await read_value(client, "test/other") is None
        assert list_corrupt_names(cluster).isdisjoint({"node1", "node4"})


@pytest.mark.usefixtures("without_record_checks")
@pytest.mark.parametrize("has_extra_write", [False, True])
async def test_intact_voter_is_kept_if_the_first_difference_is_compacted(tmp_path, has_extra_write):
    async with copy_database(tmp_path, hide_deletion) as cluster, connect_etcd(cluster) as client:
        member = Member(cluster, client, "node1")
        await write_value(client, "test/later", b"")
        revision = (await member.read_record("test/later")).mod_revision
        await client.write("Compact", rpc_pb2.CompactionRequest(revision=revision))
        if has_extra_write:
            await compare_deleted_key(cluster)

        for node in cluster.nodes.values():
            node.resume()

        pattern = "etcd_members_disagree|etcd_data_corrupt"
        wait_until(lambda: re.search(pattern, member.node.log_path.read_text()))
        assert "node1" not in list_corrupt_names(cluster)


@pytest.mark.usefixtures("without_record_checks")
async def test_tie_is_logged_if_the_common_revision_is_compacted(tmp_path):
    async with copy_database(tmp_path, hide_deletion) as cluster, connect_etcd(cluster) as client:
        source, node = Member(cluster, client, "node0").endpoint, cluster.nodes["node1"]
        request = rpc_pb2.TxnRequest()
        request.compare.add(key=KEY.encode(), target=rpc_pb2.Compare.MOD, mod_revision=0)
        request.failure.add().request_put.key = b"test/other"

        async def write_batch():
            calls = [source.call("Txn", request, TIMEOUT_SECONDS) for _ in range(100)]
            return max(item.header.revision for item in await asyncio.gather(*calls))

        async def write_batch_and_compact():
            compaction = rpc_pb2.CompactionRequest(revision=await write_batch())
            await source.call("Compact", compaction, TIMEOUT_SECONDS)

        with pause_process(node, "member"):
            # Only node0 and its copy apply these. Lease renewals cannot close a gap of this size.
            for operation in [write_batch] * 19 + [write_batch_and_compact]:
                await retry_until_available(operation)  # An election drops proposals.
            log_size = node.log_path.stat().st_size

        for paused_node in cluster.nodes.values():
            paused_node.resume()

        wait_until(lambda: b"etcd_members_disagree" in node.log_path.read_bytes()[log_size:])
        assert node.name not in list_corrupt_names(cluster)


async def test_learner_that_has_applied_its_log_but_is_behind_is_corrupt(tmp_path, monkeypatch):
    with create_local_cluster(tmp_path) as cluster:
        async with connect_etcd(cluster) as client:
            learner, *_ = client.list_endpoints()
            call_member, witnesses = learner.call, AsyncMock()
            witnesses.list_verified_addresses.return_value = set()

            async def call_learner(method, request, seconds):
                if method == "Range" and not request.serializable:
                    raise MetadataUnavailableError("rpc not supported for learner")
                response = await call_member(method, request, seconds)
                if method == "Status":
                    response.header.revision = 1
                    response.raftAppliedIndex *= not is_slow
                return response

            async def verify_member():
                split_keys, progress = AsyncMock(return_value=[]), VerificationProgress()
                await verify_learner(client, learner.address, split_keys, progress, witnesses)

            monkeypatch.setattr(learner, "call", call_learner)
            is_slow = True
            with pytest.raises(MetadataUnavailableError):
                await verify_member()
            is_slow = False
            with pytest.raises(CorruptMemberError, match="its revision is 1,"):
                await retry_until_available(verify_member)


@pytest.mark.parametrize("missing_indices", [[0], [1, 2, 3], [1], [2]])
def test_missing_record_is_damage_unless_it_is_compacted(missing_indices):
    checker, revisions = RecordChecker(), [(2, 0), (3, 0), (3, 1), (3, 2), (4, 0)]
    for index, (revision, subrevision) in enumerate(revisions):
        if index not in missing_indices:
            record = kv_pb2.KeyValue(key=b"%d" % index, mod_revision=revision)
            revision_key = struct.pack(">QcQ", revision, b"_", subrevision)
            checker.add_record(revision_key, record.SerializeToString())
    revision, _ = revisions[missing_indices[0]]

    checker.check_gaps(compacted_revision=revision)
    with pytest.raises(CorruptDatabaseError, match=f"revision {revision} lacks"):
        checker.check_gaps(compacted_revision=revision - 1)


async def test_intact_source_and_its_verified_copy_serve_without_the_third_voter(tmp_path):
    async with copy_database(tmp_path, lambda _: None) as cluster, connect_etcd(cluster) as client:
        for node in cluster.nodes.values():
            node.resume()
        wait_until_verified(cluster)
        cluster.nodes["node1"].pause()

        await write_value(client, KEY, b"acknowledged")

        assert await read_value(client, KEY) == b"acknowledged"


@pytest.mark.usefixtures("without_record_checks")
async def test_source_and_its_unverified_copy_do_not_confirm_a_read(tmp_path):
    async with copy_database(tmp_path, hide_deletion) as cluster:
        cluster.nodes["node1"].kill()

        for _ in range(10):
            with suppress(MetadataUnavailableError):
                if await read_from_source_and_copy(cluster) != [None]:
                    pytest.fail("the deleted key was read")


def check_each_flip_is_found(data, spans, directory):
    """Flip each bit of a leaf's header and first element, of a deletion, and most of a write."""
    index_span, record_span, *_ = spans
    [deletion_span] = [
        span
        for span in spans
        if span.key
        and KEY.encode() in data[span.offsets.start : span.offsets.stop]
        and span.key.endswith(b"t")
    ]
    path = get_database_path(directory)
    path.parent.mkdir(parents=True)
    path.write_bytes(data)
    check_database_file(directory)
    record = kv_pb2.KeyValue.FromString(data[record_span.offsets[17] : record_span.offsets.stop])
    offsets = [
        *index_span.offsets[:12],
        *index_span.offsets[16:32],
        *deletion_span.offsets[17:],
        *record_span.offsets[:9],
        *record_span.offsets[17 : 19 + len(record.key)],
        *record_span.offsets[-len(record.value) - 2 :][:20],
    ]
    creation_offset = record_span.offsets[20 + len(record.key)]
    flip_bits(path, creation_offset, 0x40)  # The key would be created after its write.
    with pytest.raises(CorruptDatabaseError, match="invalid field"):
        check_database_file(directory)
    flip_bits(path, creation_offset, 0x40)
    for offset in offsets:
        for bit in range(8):
            flip_bits(path, offset, 1 << bit)
            with pytest.raises(CorruptDatabaseError):
                check_database_file(directory)
            flip_bits(path, offset, 1 << bit)
