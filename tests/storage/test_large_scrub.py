"""The checks that a large store gets instead of calls that visit every key."""

import asyncio
import gc
import re
import shutil
from bisect import bisect_left
from itertools import pairwise

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.migration.devices import get_device_key
from sparsefed.coordinator.migration.split_keys import list_split_keys
from sparsefed.etcd import monitor
from sparsefed.etcd.comparison.old_revisions import is_history_outvoted
from sparsefed.etcd.comparison.verification import (
    CorruptMemberError,
    VerificationProgress,
    verify_learner,
)
from sparsefed.etcd.files import database_file
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import ALL_KEYS, MetadataUnavailableError
from tests.storage.test_etcd_integrity import Member, pause_process
from tests.support.corruption import flip_bits
from tests.support.etcd import (
    SilentWitnesses,
    connect_etcd,
    create_local_cluster,
    retry_until_available,
)
from tests.support.polling import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.integration

LARGE_KEY_COUNT = 3_000_000


@pytest.fixture
def cluster(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        yield cluster


def check_each_step_of_the_tree_walk(node, directory):
    path = database_file.get_database_path(directory)
    with pause_process(node, "etcd"):
        shutil.copytree(node.data_directory / "etcd/member/snap", path.parent)
    spans = database_file.list_spans(path.read_bytes())
    records = [span for span in spans if span.bucket == database_file.REVISION_BUCKET and span.key]
    with path.open("r+b") as file:
        file.truncate(1 << 30)
    database_file.check_database_file(directory)
    boundary = [span for span in spans[4092:4100] if span.key]
    for span in [*boundary, *records[:-1:5000], records[-2]]:
        flip_bits(path, span.offsets.start + 3)
        with pytest.raises(database_file.CorruptDatabaseError, match="out of order"):
            database_file.check_database_file(directory)
        flip_bits(path, span.offsets.start + 3)
    path.write_bytes(b"")
    with pytest.raises(database_file.CorruptDatabaseError, match="empty"):
        database_file.check_database_file(directory)


async def test_database_from_the_leader_is_scrubbed_at_once(tmp_path, monkeypatch):
    node = Node(create_local_cluster(tmp_path / "cluster").config, "node0", tmp_path)
    path, contents = database_file.get_database_path(node.etcd_directory), asyncio.Queue()
    path.parent.mkdir(parents=True)
    path.write_bytes(b"own")
    monkeypatch.setattr(monitor, "scrub_member", lambda *_: contents.put(path.read_bytes()))
    member_monitor = monitor.MemberMonitor(node, None, None, SilentWitnesses(), has_crashed=False)

    async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
        task = tasks.create_task(member_monitor._scrub_each_database(tasks))
        assert await contents.get() == b"own"
        (tmp_path / "received").write_bytes(b"received")
        (tmp_path / "received").replace(path)
        assert await contents.get() == b"received"
        task.cancel()


async def test_learner_keeps_its_progress_until_its_database_is_replaced(tmp_path, monkeypatch):
    node = Node(create_local_cluster(tmp_path / "cluster").config, "node0", tmp_path)
    path, start_keys = database_file.get_database_path(node.etcd_directory), []
    path.parent.mkdir(parents=True)
    path.touch()

    async def verify_with_faults(client, address, split_keys, progress, *_):
        start_keys.append(progress.start_key)
        progress.start_key = b"middle"
        if len(start_keys) == 1:
            raise MetadataUnavailableError
        if len(start_keys) == 2:
            (tmp_path / "received").touch()
            (tmp_path / "received").replace(path)

    monkeypatch.setattr(monitor, "verify_learner", verify_with_faults)
    member_monitor = monitor.MemberMonitor(node, None, None, SilentWitnesses(), has_crashed=False)
    await retry_until_available(member_monitor._verify_database)
    assert start_keys == [b"\0", b"middle", b"\0"]


async def test_verification_resumes_after_faults_and_skips_no_key(cluster, monkeypatch):
    monkeypatch.setattr("sparsefed.etcd.comparison.verification._PAGE_SIZE", 8)
    keys = [f"test/{index:02}" for index in range(60)]
    async with connect_etcd(cluster) as client:
        store = EtcdStore(client)
        await retry_until_available(lambda: store.transact({}, dict.fromkeys(keys, b"value")))
        member, peer, _ = client.list_endpoints()
        call_peer, compared_keys, remaining_page_count, omitted_key = peer.call, set(), 0, None

        async def call_failing_peer(method, request, *arguments):
            nonlocal remaining_page_count
            response = await call_peer(method, request, *arguments)
            if method == "Range" and request.revision:
                if (remaining_page_count := remaining_page_count - 1) < 0:
                    raise MetadataUnavailableError("the peer has failed")
                for item in list(response.kvs):
                    compared_keys.add(item.key.decode())
                    if item.key.decode() == omitted_key:
                        response.kvs.remove(item)
            return response

        async def verify_pages(page_count):
            nonlocal remaining_page_count
            remaining_page_count = page_count
            await verify_learner(
                client,
                member.address,
                lambda _: asyncio.sleep(0, keys[::20]),
                progress,
                SilentWitnesses(),
            )

        monkeypatch.setattr(peer, "call", call_failing_peer)
        progress = VerificationProgress()
        await retry_until_available(lambda: verify_pages(2))
        assert compared_keys >= set(keys)

        async def expect_dispute():
            with pytest.raises(MetadataUnavailableError) as error:
                await verify_pages(len(keys))
            if omitted_key not in str(error.value):
                raise error.value

        progress, omitted_key = VerificationProgress(), keys[10]
        for _ in range(2):
            await retry_until_available(expect_dispute)


async def test_split_ranges_are_small_and_a_flip_at_their_boundary_is_found(cluster):
    async with connect_etcd(cluster) as client:
        store, member = EtcdStore(client), Member(cluster, client, "node0")
        for start in range(0, 21_000, 1000):  # As an earlier release has stored its devices.
            puts = {get_device_key(n): b"record %d" % n**2 for n in range(start, start + 1000)}
            await retry_until_available(lambda puts=puts: store.transact({}, puts))
        split_keys = await retry_until_available(lambda: list_split_keys(store))
        entries = await retry_until_available(lambda: store.read_range(*ALL_KEYS))
        keys = [entry.key for entry in entries]
        indices = [0, *(bisect_left(keys, key) for key in split_keys), len(keys)]
        assert max(end - start for start, end in pairwise(indices)) < len(keys) / 4

        async def verify_member():
            await verify_learner(
                client,
                member.endpoint.address,
                lambda _: asyncio.sleep(0, split_keys),
                VerificationProgress(),
                SilentWitnesses(),
            )

        await retry_until_available(verify_member)
        check_each_step_of_the_tree_walk(member.node, cluster.config.directory / "copy")
        with pause_process(member.node, "member"):
            await member.corrupt_field(split_keys[0], "value")
            with pytest.raises(CorruptMemberError, match=split_keys[0]):
                await retry_until_available(verify_member)


async def test_flip_in_an_old_revision_of_a_large_store_is_found(cluster):
    old_value = b"a value that a later one replaces"
    async with connect_etcd(cluster) as client:
        members = [Member(cluster, client, name) for name in cluster.nodes]
        endpoints, node = [member.endpoint for member in members], members[0].node
        path, store = node.data_directory / "etcd/member/snap/db", EtcdStore(client)
        await retry_until_available(lambda: store.transact({}, {"test": old_value}))
        wait_until(lambda: old_value in path.read_bytes())
        revision = await retry_until_available(lambda: store.transact({}, {"test": b"new"}))
        assert not await is_history_outvoted(endpoints, revision, LARGE_KEY_COUNT)
        gc.unfreeze()  # `get_objects` omits frozen objects.
        retained = gc.get_referents(*gc.get_objects())
        responses = [item for item in retained if type(item) is rpc_pb2.WatchResponse]
        assert not any(old_value in response.SerializeToString() for response in responses)

        with pause_process(node, "member"):
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while not await is_history_outvoted(endpoints, revision, LARGE_KEY_COUNT):
                    with pause_process(node, "etcd"):
                        for match in re.finditer(old_value, path.read_bytes()):
                            flip_bits(path, match.start())
            assert not await is_history_outvoted(endpoints[::-1], revision, LARGE_KEY_COUNT)
