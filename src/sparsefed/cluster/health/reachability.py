"""Detects that a node reaches too few blob ports to store a blob, although etcd may work."""

import asyncio
from contextlib import suppress

from sparsefed.cluster.config.cluster_config import NodeConfig
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.status import fetch_status
from sparsefed.cluster.node.stores import Stores
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.hedging import collect_results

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
    """Return at the first quorum of answers, so that a silent node does not delay a recovery."""
    membership = node.membership.load()
    for members in (membership.voters, membership.nodes):  # Non-voters can be many.
        with suppress(BlobUnavailableError):
            await collect_results(
                (asyncio.create_task(_check_blob_port(node, stores, item)) for item in members),
                BlobUnavailableError,
                _TIMEOUT_SECONDS,
                required_count=membership.tolerated_loss_count + 1,
                initial_count=len(members),
                cancel_remaining=False,  # Cancelling a request closes its connection.
            )
            return True
        if len(members) == len(membership.nodes):
            break
    return False


async def _check_blob_port(node: Node, stores: Stores, member: NodeConfig) -> None:
    if await fetch_status(node, stores, member, _TIMEOUT_SECONDS) is None:
        raise BlobUnavailableError("no status")
