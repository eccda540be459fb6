"""What nodes tell each other about their clocks, disks and recovery."""

import asyncio
import shutil
import time
from typing import Literal

import msgspec

from sparsefed.cluster.config.cluster_config import NodeConfig
from sparsefed.cluster.node.peers import TIMEOUT_SECONDS
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.stores import ReplicatedStores, Stores, read_membership
from sparsefed.operations.node import NodeStatus
from sparsefed.storage.blob_transport import Frame, FrameType
from sparsefed.storage.blobs import BlobUnavailableError


class PeerStatus(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    wall_time: float
    unready_reason: str | None
    disk_free_bytes: int
    repaired_revision: int


def get_local_status(node: Node) -> PeerStatus:
    return PeerStatus(
        wall_time=time.time(),
        unready_reason=node.get_unready_reason(),
        disk_free_bytes=shutil.disk_usage(node.data_directory).free,
        repaired_revision=node.state.repaired_revision,
    )


async def fetch_status(node: Node, stores: Stores, member: NodeConfig) -> PeerStatus | None:
    """Return None if `member` is unreachable."""
    if not isinstance(stores, ReplicatedStores) or member.name == node.name:
        return get_local_status(node)
    try:
        request = Frame(FrameType.STATUS)
        response = await stores.blob_client.request(member.blob_address, request, TIMEOUT_SECONDS)
    except BlobUnavailableError:
        return None
    return msgspec.json.decode(response, type=PeerStatus)


async def list_nodes(node: Node, stores: Stores) -> list[NodeStatus]:
    async def describe_member(member: NodeConfig) -> NodeStatus:
        status = await fetch_status(node, stores, member)
        return NodeStatus(
            name=member.name,
            operator_address=member.operator_address,
            is_voter=member.voter,
            is_reachable=status is not None,
            unready_reason=status.unready_reason if status else None,
            clock_offset_seconds=status.wall_time - time.time() if status else None,
            disk_free_bytes=status.disk_free_bytes if status else None,
        )

    membership = await read_membership(node, stores)
    return await asyncio.gather(*map(describe_member, membership.nodes))


async def read_node_times(node: Node, stores: Stores) -> dict[str, float | None]:
    """Return every member's wall clock, or None for a member that is unreachable."""

    # On the monotonic clock, so that a step of this node's wall clock moves only its own reading.
    async def read_offset(member: NodeConfig) -> float | None:
        status = await fetch_status(node, stores, member)
        return status.wall_time - time.monotonic() if status else None

    members = node.membership.load().nodes
    offsets = await asyncio.gather(*map(read_offset, members))
    now = time.monotonic()
    return {
        member.name: None if offset is None else now + offset
        for member, offset in zip(members, offsets, strict=True)
    }
