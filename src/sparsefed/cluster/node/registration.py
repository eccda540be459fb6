"""Keeps a node's membership cache current and its incarnation registered."""

import asyncio

import structlog

from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.storage.blobs import get_incarnation_key
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError
from sparsefed.storage.watches import watch_keys

_RETRY_SECONDS = 0.05

_logger = structlog.get_logger()


async def watch_membership(node: Node, metadata: MetadataStore) -> None:
    """Return once the node is no longer a member."""
    async with watch_keys(metadata, [MEMBERSHIP_KEY, get_incarnation_key(node.name)]) as watch:
        while not node.state.is_removed:
            try:
                await _apply_membership(node, metadata)
            except MetadataUnavailableError:
                await asyncio.sleep(_RETRY_SECONDS)
            else:
                await watch.wait_for_change()


async def _apply_membership(node: Node, metadata: MetadataStore) -> None:
    membership = await node.membership.refresh(metadata)
    if node.name in membership.leaving_names:
        node.state.incarnation = 0
    elif any(member.name == node.name for member in membership.nodes):
        await _register_incarnation(node, metadata)
    else:
        _logger.warning("node_is_not_a_member", remedy="sparsefed cluster add-node")
        node.state.is_removed = True


async def _register_incarnation(node: Node, metadata: MetadataStore) -> None:
    """Invalidate every uncommitted pointer to a copy that an earlier start of this node made."""
    key = get_incarnation_key(node.name)
    (entry,) = await metadata.read([key])
    if entry is None or entry.revision != node.state.incarnation:
        # The comparison keeps an attempt that timed out from replacing a later one.
        revision = await metadata.transact({key: entry.revision if entry else 0}, {key: b""})
        node.state.incarnation = revision or 0
