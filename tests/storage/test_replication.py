"""Replication between blob directories, over real sockets."""

import asyncio
import os
import shutil
from contextlib import AsyncExitStack, closing
from unittest.mock import AsyncMock

import pytest

from sparsefed.cluster.config.tls import create_blob_context
from sparsefed.storage import blob_transport, replication
from sparsefed.storage.blob_directory import BlobDirectory, LocalBlobStore
from sparsefed.storage.blob_nodes import LocalBlobNode, RemoteBlobNode
from sparsefed.storage.blob_transport import BlobClient, serve_requests
from sparsefed.storage.blobs import (
    MEMBERSHIP_KEY,
    BlobPointer,
    BlobUnavailableError,
    Replica,
    create_blob_key,
    get_incarnation_key,
)
from sparsefed.storage.repair import repair_blobs
from sparsefed.storage.replication import Placement, ReplicatedBlobStore
from tests.support.etcd import create_local_cluster

pytestmark = pytest.mark.integration

DATA = bytes(range(256)) * 3000


class BlobServer:
    def __init__(self, config, name, path, incarnation):
        self.name = name
        self.path = path
        self.incarnation = incarnation
        self.directory = BlobDirectory(path)
        self.local_node = LocalBlobNode(self.directory, lambda: self.incarnation)
        self.is_responding = asyncio.Event()
        self.is_responding.set()
        self.request_count = 0
        self.address = config.get_node(name).blob_address
        self._tls_context = create_blob_context(config, name)
        self._stack = AsyncExitStack()

    async def start(self):
        server = serve_requests(self._handle_request, self.address, self._tls_context)
        await self._stack.enter_async_context(server)

    async def stop(self):
        await self._stack.aclose()

    async def _handle_request(self, request):
        self.request_count += 1
        await self.is_responding.wait()
        return await self.local_node.handle_request(request)

    def connect(self, client, servers, tolerated_loss_count, leaving_names):
        self.remote_nodes = {other.name: RemoteBlobNode(client, other.address) for other in servers}
        placement = Placement(
            self.remote_nodes | {self.name: self.local_node},
            tolerated_loss_count,
            frozenset(leaving_names),
            frozenset(server.name for server in servers[: 2 * tolerated_loss_count + 1]),
        )
        self.store = ReplicatedBlobStore(
            self.name, self.local_node, lambda: placement, AsyncMock(return_value=placement)
        )

    async def repair(self, pointers, watermarks=None, verify_existing=False):
        async def list_live_blobs():
            return watermarks or {}, pointers

        return await repair_blobs(self.store, self.directory, list_live_blobs, verify_existing)

    async def wait_for_blob(self, pointer):
        while pointer.key not in self.directory.list_keys():
            await asyncio.sleep(0.01)


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    return create_local_cluster(tmp_path_factory.mktemp("cluster"), node_count=9).config


@pytest.fixture
async def start_servers(config, tmp_path):
    async def start(count, tolerated_loss_count=1, leaving_names=()):
        servers = [BlobServer(config, f"node{i}", tmp_path / str(i), 100 + i) for i in range(count)]
        for server in servers:
            await server.start()
            stack.push_async_callback(server.stop)
            server.connect(client, servers, tolerated_loss_count, leaving_names)
        return servers

    with closing(BlobClient(create_blob_context(config, "node0"))) as client:
        async with AsyncExitStack() as stack:
            yield start


def get_replica_names(pointer):
    return {replica.node_name for replica in pointer.replicas}


def corrupt_blob(directory, pointer):
    directory.get_path(pointer.key).write_bytes(b"\xff" + DATA[1:])


@pytest.mark.parametrize("is_cache_current", [True, False])
async def test_each_write_reads_or_compares_the_membership(
    start_servers, monkeypatch, is_cache_current
):
    monkeypatch.setattr("sparsefed.storage.replication._PLACEMENT_READ_INTERVAL_SECONDS", 600)
    writer, *_ = await start_servers(3)
    nodes = writer.remote_nodes | {writer.name: writer.local_node}
    current = Placement(nodes, 1, voter_names=frozenset(nodes), revision=8)
    cached = current if is_cache_current else Placement(nodes, 0, revision=7)
    read_placement = AsyncMock(return_value=current)
    store = ReplicatedBlobStore(writer.name, writer.local_node, lambda: cached, read_placement)

    pointers = [await store.write("segment", version, DATA) for version in range(2)]

    assert [len(pointer.replicas) for pointer in pointers] == [2, 2]
    compared = [pointer.get_comparisons().get(MEMBERSHIP_KEY) for pointer in pointers]
    assert (read_placement.await_count, compared) == (
        (1, [None, 8]) if is_cache_current else (2, [None, None])
    )


@pytest.mark.parametrize(("count", "tolerated_loss_count"), [(3, 1), (5, 2), (9, 1)])
async def test_write_returns_at_the_quorum_and_reaches_all_holders(
    start_servers, count, tolerated_loss_count
):
    servers = await start_servers(count, tolerated_loss_count)

    pointer = await servers[-1].store.write("segment", 7, DATA)

    replicas = [server for server in servers if server.name in get_replica_names(pointer)]
    assert len(replicas) == tolerated_loss_count + 1
    assert all(server.directory.read(pointer.key) == DATA for server in replicas)
    assert pointer.get_comparisons() == {
        get_incarnation_key(server.name): server.incarnation for server in replicas
    }
    holders = [server for server in servers if server.store.is_holder(pointer)]
    assert holders == [*servers[: 2 * tolerated_loss_count], servers[-1]]
    for server in holders:
        await server.wait_for_blob(pointer)
    for server in servers:
        assert await server.store.read(pointer) == DATA


async def test_slow_replica_does_not_delay_a_write_and_gets_its_copy_later(start_servers):
    writer, slow, _ = await start_servers(3)
    slow.is_responding.clear()

    pointer = await writer.store.write("segment", 0, DATA)

    assert get_replica_names(pointer) == {"node0", "node2"}
    slow.is_responding.set()
    await slow.wait_for_blob(pointer)


async def test_writes_held_up_by_a_slow_replica_are_bounded(start_servers, monkeypatch):
    monkeypatch.setattr(replication, "MAXIMUM_LAG_BYTES", 2 * len(DATA))
    monkeypatch.setattr(replication, "HEDGE_SECONDS", 60)
    writer, slow, _ = await start_servers(3)
    slow.is_responding.clear()

    pointers = [await writer.store.write("segment", version, DATA) for version in range(10)]

    assert slow.request_count <= 3
    assert await slow.repair(pointers) == 0
    assert slow.directory.list_keys() == {pointer.key for pointer in pointers}


async def test_write_is_hedged_to_the_next_node_when_two_holders_are_slow(start_servers):
    servers = await start_servers(4)
    for server in servers[1:3]:
        server.is_responding.clear()

    pointer = await servers[0].store.write("segment", 0, DATA)

    assert get_replica_names(pointer) == {"node0", "node3"}


async def test_read_is_hedged_past_a_slow_replica(start_servers):
    servers = await start_servers(4)
    pointer = await servers[0].store.write("segment", 0, DATA)
    servers[0].is_responding.clear()

    assert await servers[3].store.read(pointer) == DATA


async def test_writer_whose_disk_fails_uses_the_other_nodes(start_servers):
    writer, *_ = await start_servers(3)
    shutil.rmtree(writer.path)

    pointer = await writer.store.write("segment", 0, DATA)

    assert get_replica_names(pointer) == {"node1", "node2"}
    assert await writer.store.read(pointer) == DATA


async def test_write_fails_without_a_quorum(start_servers):
    writer, unregistered, dead = await start_servers(3)
    unregistered.incarnation = 0
    await dead.stop()

    with pytest.raises(BlobUnavailableError, match="starting or leaving"):
        await writer.store.write("segment", 0, DATA)


async def test_corrupt_copies_are_never_returned_and_are_repaired(start_servers):
    servers = await start_servers(3)
    pointer = await servers[0].store.write("segment", 0, DATA)
    for server in servers:
        await server.wait_for_blob(pointer)
    for server in servers[:2]:
        corrupt_blob(server.directory, pointer)

    assert await servers[0].store.read(pointer) == DATA
    assert await servers[1].repair([pointer], verify_existing=True) == 0
    assert [server.directory.read(pointer.key) for server in servers] == [DATA] * 3

    for server in servers:
        corrupt_blob(server.directory, pointer)
    with pytest.raises(BlobUnavailableError, match="corrupt"):
        await servers[0].store.read(pointer)
    assert await servers[0].repair([pointer], verify_existing=True) == 1


async def test_body_that_does_not_match_its_key_is_not_stored(start_servers):
    writer, receiver, _ = await start_servers(3)

    with pytest.raises(BlobUnavailableError, match="does not match"):
        await writer.remote_nodes["node1"].write(create_blob_key("segment", 0, DATA), DATA[:-1])

    assert not receiver.directory.list_keys()


@pytest.mark.parametrize(
    "size", [0, 1, blob_transport.CHUNK_BYTES, 20 * blob_transport.CHUNK_BYTES + 1]
)
async def test_blob_crosses_a_connection_that_a_restart_has_closed(start_servers, size):
    writer, receiver = await start_servers(2)
    data = os.urandom(size)
    key = create_blob_key("segment", 0, data)
    assert await writer.remote_nodes["node1"].write(key, data) == receiver.incarnation

    await receiver.stop()
    await receiver.start()

    assert await writer.remote_nodes["node1"].read(key, size) == data


async def test_invalid_key_and_oversized_body_are_refused(start_servers, monkeypatch):
    writer, receiver = await start_servers(2)
    monkeypatch.setattr(blob_transport, "MAXIMUM_BLOB_BYTES", len(DATA) - 1)

    with pytest.raises(BlobUnavailableError, match="not a blob key"):
        await writer.remote_nodes["node1"].read("../0/key", 0)
    with pytest.raises(BlobUnavailableError):
        await writer.remote_nodes["node1"].write(create_blob_key("segment", 0, DATA), DATA)
    assert receiver.request_count == 1


async def test_garbage_is_only_what_lies_below_its_own_watermark(start_servers):
    [server] = await start_servers(1, tolerated_loss_count=0)
    blobs = [("segment", 4), ("segment", 5), ("moves", 0)]
    old, *live = [await server.store.write(kind, version, DATA) for kind, version in blobs]
    abandoned, in_progress = server.path / ".a.tmp", server.path / ".b.tmp"
    abandoned.touch()
    in_progress.touch()
    os.utime(abandoned, (0, 0))

    assert await server.repair([old], {"segment": 5}) == 0

    assert server.directory.list_keys() == {pointer.key for pointer in live}
    assert [abandoned.exists(), in_progress.exists()] == [False, True]


async def test_single_node_store_detects_corruption(tmp_path):
    store = LocalBlobStore(tmp_path)
    pointer = await store.write("segment", 0, memoryview(DATA))
    assert await store.read(pointer) == DATA

    corrupt_blob(BlobDirectory(tmp_path), pointer)

    with pytest.raises(BlobUnavailableError, match="corrupt"):
        await store.read(pointer)


async def test_substitute_replica_repairs_its_copy_while_the_holders_are_stopped(start_servers):
    *voters, first_stopped, second_stopped = await start_servers(5)
    await first_stopped.stop()
    await second_stopped.stop()
    pointer = await voters[2].store.write("segment", 0, DATA)

    for server in voters:
        server.directory.get_path(pointer.key).unlink(missing_ok=True)
        assert await server.repair([pointer]) == 0

    replicas = [server for server in voters if server.name in get_replica_names(pointer)]
    assert [server.directory.read(pointer.key) for server in replicas] == [DATA] * 2
    corrupt_blob(replicas[0].directory, pointer)
    assert await replicas[0].repair([pointer], verify_existing=True) == 0
    assert replicas[0].directory.read(pointer.key) == DATA


@pytest.mark.parametrize("leaving_names", [(), ("node6",)])
async def test_voters_keep_a_blob_whose_replica_was_removed(start_servers, leaving_names):
    servers = await start_servers(7, leaving_names=leaving_names)
    for server in servers[3:]:
        await server.stop()
    voters, key = servers[:3], create_blob_key("segment", 0, DATA)
    voters[0].directory.write(key, DATA)
    replicas = (Replica("node0", 100), Replica("node6" if leaving_names else "removed", 1))
    pointer = BlobPointer(key, len(DATA), replicas, writer_name="node3")

    for server in reversed(voters):
        server.directory.get_path(key).unlink(missing_ok=True)
        assert await server.repair([pointer]) == 0

    assert [server.directory.read(key) for server in voters] == [DATA] * 3


@pytest.mark.parametrize(("count", "loss_count"), [(4, 1), (9, 1), (9, 2)])
async def test_every_majority_of_the_voters_has_a_written_blob(start_servers, count, loss_count):
    servers = await start_servers(count, loss_count)
    voters = servers[: 2 * loss_count + 1]

    for version, writer in enumerate(servers):
        pointer = await writer.store.write("segment", version, DATA)

        assert sum(pointer.key in voter.directory.list_keys() for voter in voters) > loss_count
        assert get_replica_names(pointer) <= {voter.name for voter in voters}


@pytest.mark.parametrize("slow_index", range(3))
async def test_slow_voter_is_replaced_by_another_voter(start_servers, slow_index):
    servers = await start_servers(6)
    servers[slow_index].is_responding.clear()

    pointer = await servers[3].store.write("segment", 0, DATA)

    assert get_replica_names(pointer) == {"node0", "node1", "node2"} - {f"node{slow_index}"}


async def test_voters_fetch_a_blob_that_only_non_voters_could_store(start_servers):
    servers = await start_servers(6)
    for voter in servers[:3]:
        await voter.stop()

    pointer = await servers[3].store.write("segment", 0, DATA)

    for voter in servers[:3]:
        assert await voter.repair([pointer]) == 0
        assert voter.directory.read(pointer.key) == DATA
