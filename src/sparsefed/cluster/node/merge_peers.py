"""Chooses the nodes that compute partial sums for the leader, and sends them its requests."""

import asyncio
from functools import partial

from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.stores import ReplicatedStores
from sparsefed.storage.blob_transport import Frame, FrameType
from sparsefed.storage.blobs import BlobData, BlobUnavailableError
from sparsefed.storage.hedging import discard_outcome
from sparsefed.storage.replication import Placement

_PROBE_INTERVAL_SECONDS = 1.0
_PROBE_TIMEOUT_SECONDS = 4.0


def select_peer(placement: Placement, leader_name: str, writer_name: str) -> str | None:
    """Return the node that adds the segments of `writer_name`, or None if the leader holds them.

    A blob is on R consecutive nodes of the ring, so the leader and every R-th node after it hold
    all blobs. More peers would share the work further, but each sends a sum of the model's size.
    """
    holders = placement.list_holders(writer_name)
    if leader_name in holders:
        return None
    ring = placement.list_ring(leader_name)
    return next(name for name in ring[:: len(holders)] if name in holders)


class RingMergePeers:
    """The `MergePeers` of a replicated cluster."""

    def __init__(self, node: Node, stores: ReplicatedStores) -> None:
        self._node = node
        self._stores = stores

    def select_peer(self, writer_name: str) -> str | None:
        return select_peer(self._stores.get_placement(), self._node.name, writer_name)

    async def request_sum(self, name: str, body: bytes, timeout_seconds: float) -> BlobData:
        addresses = {node.name: node.blob_address for node in self._node.membership.load().nodes}
        if name not in addresses:
            raise BlobUnavailableError(f"node {name} is no longer a member")
        send = partial(self._stores.blob_client.request, addresses[name])
        request = asyncio.create_task(send(Frame(FrameType.SUM, body=body), timeout_seconds))
        try:
            # A large sum takes long, so a probe has to tell a busy node from a silent one.
            while not (await asyncio.wait([request], timeout=_PROBE_INTERVAL_SECONDS))[0]:
                await send(Frame(FrameType.STATUS), _PROBE_TIMEOUT_SECONDS)
            return request.result()
        finally:
            request.add_done_callback(discard_outcome)
            request.cancel()
