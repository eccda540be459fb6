"""The blob store of a cluster: 2f + 1 copies, and a write quorum of f + 1, to tolerate f losses.

The write quorum consists of voters, so that every majority of the voters can read every blob.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from sparsefed.storage.blob_nodes import BlobNode, LocalBlobNode
from sparsefed.storage.blobs import (
    BlobData,
    BlobPointer,
    BlobUnavailableError,
    Replica,
    create_blob_key,
)
from sparsefed.storage.hedging import collect_results, discard_outcome

HEDGE_SECONDS = 0.25
HEDGE_BYTES_PER_SECOND = 100_000_000
INLINE_DIGEST_BYTES = 2**22
# A node past either limit gets no further writes, which bounds the memory that it can hold up.
# It fetches what it missed in its next repair pass.
MAXIMUM_LAG_SECONDS = 2.0
MAXIMUM_LAG_BYTES = 256 * 2**20
# At most this long, transactions fail because this node has missed a change of the membership.
_PLACEMENT_READ_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class Placement:
    """The nodes that store blobs. They form a ring, in the order of their names."""

    nodes: Mapping[str, BlobNode]
    tolerated_loss_count: int
    leaving_names: frozenset[str] = frozenset()
    """Nodes that can be read but are not on the ring."""
    voter_names: frozenset[str] = frozenset()
    revision: int = 0
    """Of the membership."""

    def list_ring(self, writer_name: str) -> list[str]:
        """Return the ring, starting at `writer_name` or, if that node is gone, its successor."""
        names = self.nodes.keys() - self.leaving_names
        return sorted(names, key=lambda name: (name < writer_name, name))

    def list_holders(self, writer_name: str) -> list[str]:
        """Return the nodes that keep the blobs of `writer_name`."""
        return self.list_ring(writer_name)[: 2 * self.tolerated_loss_count + 1]

    def list_voters(self, writer_name: str) -> list[str]:
        """Return the voters on the ring, in an order that spreads the writers over them."""
        names = sorted(self.voter_names - self.leaving_names)
        first_index = sum(name < writer_name for name in self.nodes) % max(len(names), 1)
        return names[first_index:] + names[:first_index]

    def select_blob_holders(self, pointer: BlobPointer) -> set[str]:
        """Return the nodes that must have the blob of `pointer` before they are ready.

        Any number of non-voters may be stopped, so the writer's holders may never get a copy.
        The f + 1 replicas had one. Unless that many are voters, all voters keep a copy too.
        """
        ring_names = self.nodes.keys() - self.leaving_names
        names = {replica.node_name for replica in pointer.replicas} & ring_names
        if len(names & self.voter_names) <= self.tolerated_loss_count:
            names |= self.voter_names & ring_names
        return names.union(self.list_holders(pointer.writer_name))


class ReplicatedBlobStore:
    """A `BlobStore` on the nodes of `get_placement`, of which `node_name` is `local_node`.

    `get_placement` may be out of date, so a write confirms its quorum with `read_placement`. For a
    moment after that, writes leave this to the transactions that store their pointers.
    """

    def __init__(
        self,
        node_name: str,
        local_node: LocalBlobNode,
        get_placement: Callable[[], Placement],
        read_placement: Callable[[], Awaitable[Placement]],
    ) -> None:
        self._read_placement = read_placement
        self._node_name = node_name
        self._local_node = local_node
        self._get_placement = get_placement
        self._read_revision, self._next_read_time = 0, 0.0
        # The start time and size of each unfinished write, by node, oldest first.
        self._writes: dict[str, dict[asyncio.Task[Replica], tuple[float, int]]] = defaultdict(dict)

    async def write(self, kind: str, version: int, data: BlobData) -> BlobPointer:
        if memoryview(data).nbytes <= INLINE_DIGEST_BYTES:
            key = create_blob_key(kind, version, data)
        else:
            key = await asyncio.to_thread(create_blob_key, kind, version, data)
        placement, now = self._get_placement(), time.monotonic()
        if 0 < placement.revision == self._read_revision and now < self._next_read_time:
            pointer = await self._write_replicas(key, data, placement)
            return replace(pointer, membership_revision=placement.revision)
        self._next_read_time = now + _PLACEMENT_READ_INTERVAL_SECONDS
        current_placement = asyncio.ensure_future(self._read_placement())
        try:
            pointer = await self._write_replicas(key, data, placement)
            placement = await current_placement
            self._read_revision = placement.revision
        finally:
            current_placement.add_done_callback(discard_outcome)
            current_placement.cancel()
        if len(pointer.replicas) <= placement.tolerated_loss_count:
            return await self._write_replicas(key, data, placement)
        return pointer

    async def _write_replicas(self, key: str, data: BlobData, placement: Placement) -> BlobPointer:
        size = memoryview(data).nbytes
        quorum = placement.tolerated_loss_count + 1
        holders = placement.list_holders(self._node_name)
        writes: dict[str, asyncio.Task[Replica]] = {}

        def start_write(name: str) -> asyncio.Task[Replica]:
            if name not in writes:
                writes[name] = self._start_write(name, placement.nodes[name], key, data)
            return writes[name]

        async def collect_replicas(names: list[str]) -> list[Replica]:
            names.sort(key=lambda name: (name not in writes, self._is_lagging(name)))
            return await collect_results(
                map(start_write, names),
                BlobUnavailableError,
                _get_hedge_seconds(size),
                required_count=quorum,
                initial_count=max(quorum, len(writes.keys() & names)),
                cancel_remaining=False,
            )

        for name in holders:
            if not self._is_lagging(name):
                start_write(name)
        try:
            replicas = await collect_replicas(placement.list_voters(self._node_name))
        except BlobUnavailableError:
            # Copies on non-voters are as durable. The voters fetch theirs in their next repair.
            replicas = await collect_replicas(placement.list_ring(self._node_name))
        finally:
            writes.clear()  # A failed task's traceback would form a cycle that retains `data`.
        # Each further replica would be one more node whose restart fails the transaction.
        return BlobPointer(key, size, tuple(replicas[:quorum]), self._node_name)

    async def read(self, pointer: BlobPointer) -> bytes:
        directory = self._local_node.directory
        with suppress(BlobUnavailableError):
            return await self._local_node.read(pointer.key, pointer.size)
        data = await self._fetch_remote_copy(pointer)
        if directory.get_path(pointer.key).exists():
            with suppress(BlobUnavailableError):
                await asyncio.to_thread(directory.write, pointer.key, data)
        return data

    def is_holder(self, pointer: BlobPointer) -> bool:
        """Return whether this node must keep a copy."""
        return self._node_name in self._get_placement().select_blob_holders(pointer)

    async def repair(self, pointer: BlobPointer) -> None:
        """Fetch a copy from another node unless this node's is intact."""
        try:
            await asyncio.to_thread(self._local_node.directory.verify_blob, pointer.key)
        except BlobUnavailableError:
            data = await self._fetch_remote_copy(pointer)
            await asyncio.to_thread(self._local_node.directory.write, pointer.key, data)

    async def _fetch_remote_copy(self, pointer: BlobPointer) -> bytes:
        placement = self._get_placement()
        replica_names = {replica.node_name for replica in pointer.replicas}
        names = [*placement.list_ring(pointer.writer_name), *placement.leaving_names]
        names.sort(key=lambda name: (self._is_lagging(name), name not in replica_names))
        attempts = (
            asyncio.create_task(placement.nodes[name].read(pointer.key, pointer.size))
            for name in names
            if name != self._node_name
        )
        hedge_seconds = _get_hedge_seconds(pointer.size)
        return (await collect_results(attempts, BlobUnavailableError, hedge_seconds))[0]

    def _start_write(
        self, name: str, node: BlobNode, key: str, data: BlobData
    ) -> asyncio.Task[Replica]:
        async def write_replica() -> Replica:
            return Replica(name, await node.write(key, data))

        task = asyncio.create_task(write_replica())
        self._writes[name][task] = (time.monotonic(), memoryview(data).nbytes)
        task.add_done_callback(self._writes[name].pop)
        task.add_done_callback(discard_outcome)
        return task

    def _is_lagging(self, name: str) -> bool:
        writes = self._writes[name].values()
        oldest_allowed = time.monotonic() - MAXIMUM_LAG_SECONDS
        return (
            any(start_time < oldest_allowed for start_time, _ in writes)
            or sum(size for _, size in writes) > MAXIMUM_LAG_BYTES
        )


def _get_hedge_seconds(size: int) -> float:
    return HEDGE_SECONDS + size / HEDGE_BYTES_PER_SECOND
