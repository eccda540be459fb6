"""Detects that a node reaches too few blob ports to store a blob, although etcd may work."""

import asyncio

from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.status import fetch_status
from sparsefed.cluster.node.stores import Stores

_TIMEOUT_SECONDS = 3.0
_RETRY_SECONDS = 0.5
_TOLERATED_FAILURE_COUNT = 2


async def wait_for_blob_quorum(node: Node, stores: Stores) -> None:
    """Return once enough nodes for a write answer. Keep `node` unready after repeated failures."""
    failure_count = 0
    while not await _reaches_blob_quorum(node, stores):
        failure_count += 1
        if failure_count > _TOLERATED_FAILURE_COUNT:
            node.set_blob_quorum_missing(True)
        await asyncio.sleep(_RETRY_SECONDS)
    node.set_blob_quorum_missing(False)


async def _reaches_blob_quorum(node: Node, stores: Stores) -> bool:
    """Request the status, because a node of 0.2.0 answers no health probe."""
    membership = node.membership.load()
    for members in (membership.voters, membership.nodes):  # Non-voters can be many.
        statuses = await asyncio.gather(
            *(fetch_status(node, stores, member, _TIMEOUT_SECONDS) for member in members)
        )
        if sum(status is not None for status in statuses) > membership.tolerated_loss_count:
            return True
        if len(members) == len(membership.nodes):
            break
    return False
