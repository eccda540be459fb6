"""The behavior that the SQLite store and the etcd store must share."""

import asyncio
from contextlib import AsyncExitStack
from unittest.mock import AsyncMock

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.storage import metadata
from sparsefed.storage.etcd_client import EtcdEndpoint
from sparsefed.storage.etcd_store import EtcdBackend, EtcdStore
from sparsefed.storage.metadata import (
    MAXIMUM_OPERATION_COUNT,
    Entry,
    FailoverError,
    MetadataUnavailableError,
    RangeRequest,
    get_key_range,
    get_prefix_end,
    scan_prefix,
)
from sparsefed.storage.sqlite_store import SqliteStore
from sparsefed.storage.watches import watch_keys
from tests.support.etcd import connect_etcd, create_local_cluster
from tests.support.polling import TIMEOUT_SECONDS

pytestmark = pytest.mark.integration

TEST_RANGE = ("test/", "test1")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_local_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture(params=["sqlite", "etcd"])
async def stores(request, tmp_path):
    """Three connections to one empty store."""
    async with AsyncExitStack() as stack:
        if request.param == "sqlite":
            stores = [SqliteStore(tmp_path / "metadata.sqlite") for _ in range(3)]
            for store in stores:
                stack.push_async_callback(store.close)
        else:
            cluster = request.getfixturevalue("cluster")
            stores = [
                EtcdStore(await stack.enter_async_context(connect_etcd(cluster, name)))
                for name in cluster.nodes
            ]
        await stores[0].transact({}, {}, [TEST_RANGE])
        yield stores


@pytest.fixture
def store(stores):
    return stores[0]


async def list_keys(store):
    return [entry.key for entry in await store.read_range(*TEST_RANGE)]


async def test_attached_range_is_from_the_same_revision(store):
    request, is_etcd = RangeRequest("test/b", "test1", 2), isinstance(store, EtcdStore)
    await store.transact({}, {"test/a": b"a", "test/c": b"c", "test/d": b"d"})

    revision, entries = await store.transact_with_range({"test/b": 0}, {"test/b": b"b"}, request)

    expected = await store.read_range(*request)
    assert expected[0] == Entry("test/b", b"b", revision)
    assert entries == (expected if is_etcd else None)
    keys = ["test/a", "test/x"]
    assert await store.read_with_range(keys, request) == (await store.read(keys), entries)
    assert await store.transact_with_range({"test/b": 0}, {"test/b": b""}, request) == (None, None)


async def test_read_returns_entries_in_request_order(store):
    revision = await store.transact({}, {"test/a": b"\0\xff", "test/é": b""})
    first, second = Entry("test/a", b"\0\xff", revision), Entry("test/é", b"", revision)

    entries = await store.read(["test/é", "test/b", "test/a", "test/a"])

    assert entries == [second, None, first, first]
    assert await store.read([]) == []


async def test_failed_comparison_writes_nothing(store):
    revision = await store.transact({}, {"test/a": b"1", "test/b": b"1"})

    for comparisons in [{"test/a": 0}, {"test/c": revision}, {"test/a": revision, "test/b": 1}]:
        assert not await store.transact(comparisons, {"test/c": b"2"}, [get_key_range("test/b")])

    assert await list_keys(store) == ["test/a", "test/b"]


async def test_recreated_key_never_has_an_earlier_revision(store):
    first_revision = await store.transact({"test/a": 0}, {"test/a": b"1"})
    await store.transact({"test/a": first_revision}, {}, [get_key_range("test/a")])

    assert await store.transact({"test/a": 0}, {"test/a": b"1"}) > first_revision
    assert await store.transact({"test/a": first_revision}, {"test/a": b"2"}) is None


async def test_ranges_are_ordered_and_exclude_their_end(store):
    await store.transact(
        {}, dict.fromkeys(["test/é", "test/b", "test/a1", "test/a", "test/B"], b"")
    )

    assert await list_keys(store) == ["test/B", "test/a", "test/a1", "test/b", "test/é"]
    assert [entry.key for entry in await store.read_range("test/a", "test/z", 1)] == ["test/a"]
    await store.transact({}, {}, [("test/a", "test/b")])
    assert await list_keys(store) == ["test/B", "test/b", "test/é"]


@pytest.mark.parametrize("key_count", [0, 6, 7])
async def test_scan_yields_each_key_of_the_prefix_once(store, monkeypatch, key_count):
    monkeypatch.setattr(metadata, "SCAN_PAGE_SIZE", 3)
    keys = ["test/" + "k" * length for length in range(1, key_count + 1)]
    await store.transact({}, dict.fromkeys([*keys, get_prefix_end("test/")], b""))

    assert [entry.key async for entry in scan_prefix(store, "test/")] == keys


async def test_operation_limit_is_the_same_for_reads_and_writes(store):
    keys = [f"test/{index}" for index in range(MAXIMUM_OPERATION_COUNT)]

    revision, has_failed_over = None, False
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while revision is None:
            revisions = [entry.revision if entry else 0 for entry in await store.read(keys)]
            comparisons = dict(zip(keys, revisions, strict=True))
            try:
                revision = await store.transact(comparisons, dict.fromkeys(keys, bytes(1000)))
            except FailoverError:  # A busy machine can cause an election.
                has_failed_over = True
            # Only the late commit of an attempt with an unknown outcome can fail a comparison.
            assert revision is not None or has_failed_over
    entries = await store.read(keys)
    assert {(entry.revision, entry.value) for entry in entries} == {(revision, bytes(1000))}
    with pytest.raises(ValueError, match="exceed the limit"):
        await store.transact({}, dict.fromkeys([*keys, "test/extra"], b""))
    with pytest.raises(ValueError, match="exceed the limit"):
        await store.read([*keys, "test/extra"])


async def test_put_inside_a_deleted_range_is_rejected(store):
    with pytest.raises(ValueError, match="contains a written key"):
        await store.transact({}, {"test/a": b""}, [TEST_RANGE])


async def test_concurrent_increments_are_atomic_and_read_as_snapshots(stores):
    keys = ["test/a", "test/b"]
    await stores[0].transact({}, dict.fromkeys(keys, b"0"))

    async def increment(store, count):
        while count:
            first, second = await store.read(keys)
            assert first.value == second.value
            puts = dict.fromkeys(keys, b"%d" % (int(first.value) + 1))
            count -= await store.transact({first.key: first.revision}, puts) is not None

    await asyncio.gather(*(increment(store, 10) for store in stores * 2))

    assert [entry.value for entry in await stores[1].read(keys)] == [b"60", b"60"]


async def test_concurrent_writes_share_one_quorum_probe(cluster, monkeypatch):
    async with connect_etcd(cluster) as client:
        probe_quorum = AsyncMock(side_effect=MetadataUnavailableError)
        monkeypatch.setattr(client, "probe_quorum", probe_quorum)
        writes = [EtcdBackend(client).transact({}, {"test/a": b""}) for _ in range(100)]

        errors = await asyncio.gather(*writes, return_exceptions=True)

    assert {type(error) for error in errors} == {MetadataUnavailableError}
    assert probe_quorum.await_count == 1


async def test_stale_answer_of_an_etcd_member_is_never_returned(cluster, monkeypatch):
    call_member = EtcdEndpoint.call
    stale_addresses = set()

    async def replay_old_response(endpoint, method, request, timeout_seconds):
        if method == "Txn" and endpoint.address in stale_addresses:
            return old_response
        return await call_member(endpoint, method, request, timeout_seconds)

    async with connect_etcd(cluster) as client:
        store = EtcdStore(client)
        operation = rpc_pb2.RequestOp(request_range=rpc_pb2.RangeRequest(key=b"stale/a"))
        old_response = await client.read("Txn", rpc_pb2.TxnRequest(success=[operation]))
        revision = await store.transact({}, {"stale/a": b""})
        stale_addresses.add((await client.probe_quorum()).address)
        monkeypatch.setattr(EtcdEndpoint, "call", replay_old_response)

        assert await store.read_range("stale/", "stale0") == [Entry("stale/a", b"", revision)]

        stale_addresses.update(
            node.get_peer_address(PeerService.ETCD_CLIENT) for node in cluster.config.nodes
        )
        with pytest.raises(MetadataUnavailableError, match="was already seen"):
            await store.read_range("stale/", "stale0")


async def test_watch_reports_writes_and_deletions_of_another_connection(stores):
    async with watch_keys(stores[0], ["test/key"], ["test/prefix/"]) as watch:
        assert await watch.wait_for_change(TIMEOUT_SECONDS)
        for puts, delete_ranges in [
            ({"test/key": b"1"}, []),
            ({"test/prefix/a": b"1"}, []),
            ({}, [get_key_range("test/key")]),
        ]:
            while await watch.wait_for_change(1.0):
                pass
            await stores[1].transact({}, puts, delete_ranges)
            assert await watch.wait_for_change(TIMEOUT_SECONDS)
