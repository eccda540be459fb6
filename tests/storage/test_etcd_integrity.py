"""A flipped bit in one etcd member's database is never served or copied, and is repaired."""

import asyncio
import operator
import os
import re
import signal
from contextlib import aclosing, contextmanager
from itertools import pairwise

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.migration.split_keys import list_split_keys
from sparsefed.etcd.comparison.verification import (
    CorruptMemberError,
    VerificationProgress,
    scrub_member,
    verify_learner,
)
from sparsefed.etcd.files.database_file import (
    REVISION_BUCKET,
    CorruptDatabaseError,
    check_database_file,
    list_spans,
)
from sparsefed.storage.checksummed_store import FORMAT_KEY
from sparsefed.storage.etcd_store import EtcdBackend, EtcdStore
from sparsefed.storage.metadata import Entry, MetadataUnavailableError, get_key_range
from tests.support.corruption import flip_bits, truncate_etcd_log
from tests.support.etcd import (
    SilentWitnesses,
    connect_etcd,
    create_local_cluster,
    retry_until_available,
)
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import skip_record_checks
from tests.support.polling import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.integration

VALUE = b"acknowledged"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_local_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        asyncio.run(truncate_etcd_log(cluster))
        yield cluster


class Member:
    """One node's etcd, and a store that asks it first."""

    def __init__(self, cluster, client, name):
        self.node = cluster.nodes[name]
        self.store = EtcdStore(client)
        self._client = client
        self._path = self.node.data_directory / "etcd/member/snap/db"
        address = cluster.config.get_node(name).get_peer_address(PeerService.ETCD_CLIENT)
        [self.endpoint] = [item for item in client.list_endpoints() if item.address == address]

    def prefer_endpoint(self):
        for endpoint in self._client.list_endpoints():
            if endpoint is not self.endpoint:
                self._client.demote_endpoint(endpoint)

    async def read_record(self, key):
        request = rpc_pb2.RangeRequest(key=key.encode())
        response = await retry_until_available(lambda: self.endpoint.call("Range", request, 2))
        return response.kvs[0] if response.kvs else None

    async def commit_database(self):
        await retry_until_available(lambda: self.endpoint.call("Hash", rpc_pb2.HashRequest(), 10))

    def flip_field(self, record, field):
        """Flip the lowest bit of `field`, in every copy of the record that the file has."""
        altered = type(record)()
        altered.CopyFrom(record)
        old = getattr(record, field)
        setattr(
            altered, field, old ^ 1 if field == "mod_revision" else old[:-1] + bytes([old[-1] ^ 1])
        )
        encoded = record.SerializeToString()
        distance = list(map(operator.xor, encoded, altered.SerializeToString())).index(1)
        with pause_process(self.node, "etcd"):
            while (offset := self._path.read_bytes().find(encoded)) >= 0:
                flip_bits(self._path, offset + distance)

    async def corrupt_field(self, key, field):
        """Return the intact record. etcd serves it from memory until it has written the file."""
        record = await self.read_record(key)
        while await self.read_record(key) == record:
            await asyncio.sleep(0.05)
            if record.SerializeToString() in self._path.read_bytes():  # A pause risks an election.
                self.flip_field(record, field)
                # etcd 3.4 keeps a batch's first record in memory until the next write or commit.
                if await self.read_record(key) == record:
                    await self.commit_database()
        return record


@contextmanager
def pause_process(node, role):
    process_id = node.get_process_id(role)
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        if node.get_process_id(role) == process_id:
            os.kill(process_id, signal.SIGCONT)


@pytest.fixture
async def members(cluster):
    """etcd's leader is the first."""
    cluster.wait_until_ready()
    async with connect_etcd(cluster) as client:
        members = []
        for name in cluster.nodes:
            member = Member(cluster, client, name)
            status = await member.endpoint.call("Status", rpc_pb2.StatusRequest(), 10)
            members.insert(int(status.leader != status.header.member_id), member)
        yield members


@pytest.fixture
async def entry(members, request):
    key = f"test/{request.node.name}/0"
    revision = await retry_until_available(lambda: members[0].store.transact({}, {key: VALUE}))
    return Entry(key, VALUE, revision)


async def check_reads(member, entry):
    member.prefer_endpoint()
    assert await retry_until_available(lambda: member.store.read([entry.key])) == [entry]
    member.prefer_endpoint()
    key_range = get_key_range(entry.key)
    assert await retry_until_available(lambda: member.store.read_range(*key_range)) == [entry]


async def wait_for_repair(cluster, members, record):
    async def compare_members():
        records = [await member.read_record(record.key.decode()) for member in members]
        if any(other != records[0] for other in records):
            raise MetadataUnavailableError
        assert (records[0].key, records[0].value) == (record.key, record.value)

    await retry_until_available(compare_members)
    cluster.wait_until_ready()


@pytest.mark.parametrize("field", ["key", "value", "mod_revision"])
async def test_corrupt_member_is_outvoted_and_repaired(cluster, members, entry, field):
    with pause_process(members[0].node, "member"):  # Delays the repair.
        record = await members[0].corrupt_field(entry.key, field)
        await check_reads(members[0], entry)

    await wait_for_repair(cluster, members, record)
    assert "etcd_data_corrupt" in members[0].node.log_path.read_text()


async def test_key_that_a_restart_hides_on_one_member_is_still_read(cluster, members, entry):
    with pause_process(members[0].node, "member"):
        record = await members[0].corrupt_field(entry.key, "key")
        cluster.stop()
    cluster.start()

    await check_reads(members[0], entry)
    await wait_for_repair(cluster, members, record)


async def test_comparison_that_holds_only_on_a_corrupt_member_is_no_commit(cluster, members, entry):
    member = members[1]
    with pause_process(member.node, "member"):
        record = await member.corrupt_field(entry.key, "mod_revision")
        member.prefer_endpoint()
        with pytest.raises(MetadataUnavailableError):
            await member.store.transact({entry.key: entry.revision ^ 1}, {entry.key: b"lost"})
        await check_reads(member, entry)

    await wait_for_repair(cluster, members, record)


@pytest.mark.parametrize("field", ["key", "mod_revision"])
async def test_copy_of_a_corrupt_leader_gets_no_vote(cluster, members, entry, field):
    leader, joining_member, _ = members
    # The flipped key will equal this one.
    await leader.store.transact({}, {entry.key[:-1] + chr(ord(entry.key[-1]) ^ 1): VALUE})
    with pause_process(leader.node, "member"):
        record = await leader.corrupt_field(entry.key, field)
        joining_member.node.wipe_disk()
        joining_member.node.start()
        wait_until(lambda: any(joining_member.node.data_directory.glob("etcd/member/snap/*.snap")))

    await wait_for_repair(cluster, members, record)


async def test_format_1_values_are_migrated(cluster):
    values = {f"released/{index:03}": b"\x01" * index for index in range(300)}
    async with connect_etcd(cluster) as client:
        await EtcdBackend(client).transact({}, values, [get_key_range(FORMAT_KEY)])

        entries = await EtcdStore(client).read_range("released/", "released0")

    assert {entry.key: entry.value for entry in entries} == values


@pytest.mark.parametrize("pattern", ["wal/*.wal", "snap/db"])
async def test_flip_in_data_that_only_a_start_reads_is_found(members, entry, pattern):
    """Otherwise such flips would accumulate on several nodes."""
    node, old_value = members[1].node, f"old value in {pattern}".encode()
    for value in (old_value, VALUE):
        await members[1].store.transact({}, {entry.key: value})
    [path] = node.data_directory.glob(f"etcd/member/{pattern}")
    wait_until(lambda: old_value in path.read_bytes())
    log_size = node.log_path.stat().st_size

    with pause_process(node, "etcd"):
        for match in re.finditer(re.escape(old_value), path.read_bytes()):
            flip_bits(path, match.start())

    wait_until(lambda: b"etcd_data_corrupt" in node.log_path.read_bytes()[log_size:])
    wait_until(lambda: b"etcd_data_unusable" in node.log_path.read_bytes()[log_size:])


async def test_member_that_skips_its_log_is_repaired(cluster, members, entry):
    node = members[1].node
    node.drain()
    path = node.data_directory / "etcd/member/snap/db"
    for match in re.finditer(b"consistent_index", path.read_bytes()):
        flip_bits(path, match.end() + 3)
    node.start()
    await members[1].read_record(entry.key)

    await retry_until_available(lambda: members[1].store.transact({}, {entry.key: b"new"}))

    members[1].prefer_endpoint()
    [result] = await retry_until_available(lambda: members[1].store.read([entry.key]))
    assert result.value == b"new"
    await wait_for_repair(cluster, members, await members[0].read_record(entry.key))


async def test_one_peer_refutes_a_revision_above_the_length_of_the_log(
    cluster, members, entry, monkeypatch, tmp_path
):
    inject_patch(monkeypatch, tmp_path, skip_record_checks)
    node, record = members[1].node, await members[1].read_record(entry.key)
    node.drain()
    path = node.data_directory / "etcd/member/snap/db"
    last_record_key = max(re.findall(rb"(?s)\0{6}.._\0{8}\n", path.read_bytes()))
    for match in re.finditer(re.escape(last_record_key), path.read_bytes()):
        flip_bits(path, match.start() + 2)

    with pause_process(members[2].node, "etcd"):
        node.start()
        wait_until(lambda: re.search(r"its revision is \d{13}", node.log_path.read_text()))

    await wait_for_repair(cluster, members, record)


async def test_one_peer_refutes_a_crashed_member_with_an_old_value(cluster, members, entry):
    peer, member, _ = members
    addresses = [peer.endpoint.address, member.endpoint.address]
    node = Node(cluster.config, "node0", cluster.config.directory / "unused")
    with pause_process(member.node, "member"):
        await member.corrupt_field(entry.key, "mod_revision")
        await peer.store.transact({}, {"test/later": b""})
        peer.prefer_endpoint()
        assert await peer.store.transact({entry.key: entry.revision}, {entry.key: b"new"})

        async with aclosing(node.create_etcd_client(addresses)) as client:
            scrub = scrub_member(
                client,
                member.endpoint.address,
                list_split_keys,
                SilentWitnesses(),
                has_crashed=True,
            )
            with pytest.raises(CorruptMemberError, match="missing or old"):
                await asyncio.wait_for(scrub, TIMEOUT_SECONDS)

    await wait_for_repair(cluster, members, await peer.read_record(entry.key))


async def test_tie_of_two_members_changes_no_revision(cluster, members, entry):
    """The revisions of the record log's entries are their order."""
    peer, member, _ = members
    address = peer.endpoint.address
    node = Node(cluster.config, "node0", cluster.config.directory / "unused")
    with pause_process(member.node, "member"):
        record = await member.corrupt_field(entry.key, "mod_revision")

        async with aclosing(node.create_etcd_client([address, member.endpoint.address])) as client:
            arguments = client, address, list_split_keys, VerificationProgress(), SilentWitnesses()

            async def compare_members():
                with pytest.raises(MetadataUnavailableError) as error:
                    await verify_learner(*arguments, has_vote=True)
                if "disagree" not in str(error.value):
                    raise error.value

            await retry_until_available(compare_members)

    await wait_for_repair(cluster, members, record)
    await check_reads(member, entry)


def test_flipped_page_number_or_record_offset_is_found_in_the_file(members, tmp_path):
    node, path = members[0].node, tmp_path / "member/snap/db"
    node.snapshot_disk()
    path.parent.mkdir(parents=True)
    snapshot_directory = node.log_path.parents[1] / "snapshots" / node.name / "disk"
    data = (snapshot_directory / "etcd/member/snap/db").read_bytes()
    path.write_bytes(data)
    check_database_file(tmp_path)
    page_start = next(
        index.offsets.start
        for index, record in pairwise(list_spans(data))
        if record.bucket == REVISION_BUCKET and record.key
    )

    for distance in (0, 16, 20, 23):  # The page's number; its first record's flags and offset.
        path.write_bytes(data)
        flip_bits(path, page_start + distance)
        with pytest.raises(CorruptDatabaseError):
            check_database_file(tmp_path)
