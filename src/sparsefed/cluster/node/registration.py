"""Keeps a node's membership cache current and its incarnation registered."""

import asyncio
from functools import partial

import structlog

from sparsefed.cluster.node.life_cycle import Event
from sparsefed.cluster.node.membership import describe_refused_edit
from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.migration.formats import INCARNATION_VALUE
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.storage.blobs import get_incarnation_key
from sparsefed.storage.metadata import MetadataStore
from sparsefed.storage.watches import repeat_on_change

_logger = structlog.get_logger()


async def watch_membership(node: Node, metadata: MetadataStore, registered: asyncio.Event) -> None:
    keys = [MEMBERSHIP_KEY, get_incarnation_key(node.name)]
    await repeat_on_change(metadata, keys, partial(_apply_membership, node, metadata, registered))


async def _apply_membership(node: Node, metadata: MetadataStore, registered: asyncio.Event) -> None:
    membership = await node.membership.refresh(metadata)
    if node.name in membership.leaving_names:
        node.state.incarnation = 0
    elif problem := describe_refused_edit(node.config, membership):
        node.stop_with_error(problem)  # The start could not check this on an empty disk.
    elif any(member.name == node.name for member in membership.nodes):
        node.membership.check_stored()  # The other processes need the file. An error is retried.
        await _register_incarnation(node, metadata)
        if node.state.incarnation:
            registered.set()
    else:
        stop_removed_node(node)


def stop_removed_node(node: Node) -> None:
    _logger.warning("node_is_not_a_member", remedy="sparsefed cluster add-node")
    node.life_cycle.apply_event(Event.STOP_REQUESTED)


async def _register_incarnation(node: Node, metadata: MetadataStore) -> None:
    """Invalidate every uncommitted pointer to a copy that an earlier start of this node made."""
    key = get_incarnation_key(node.name)
    (entry,) = await metadata.read([key])
    if entry is None or entry.revision != node.state.incarnation:
        # The comparison keeps an attempt that timed out from replacing a later one.
        comparisons = {key: entry.revision if entry else 0}
        revision = await metadata.transact(comparisons, {key: INCARNATION_VALUE})
        node.state.incarnation = revision or 0
