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
from sparsefed.coordinator.state.cluster_time import ClockReading, read_local_clocks
from sparsefed.operations.node import NodeStatus
from sparsefed.storage.blob_transport import Frame, FrameType
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.metadata import MetadataUnavailableError
from sparsefed.version import UNREPORTED_VERSION, VERSION

_MAXIMUM_ROUND_TRIP_SECONDS = 1.5
# A request on a new connection takes three round trips, and a node may be 0.3 s away.
_STATUS_TIMEOUT_SECONDS = 2.0
# Longer than a reboot, so that the first machines to return do not become the majority.
_STOPPED_NODE_SECONDS = 600.0


class PeerStatus(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    wall_time: float
    boot_id: str = ""
    uptime: float = 0.0
    unready_reason: str | None
    disk_free_bytes: int
    repaired_revision: int
    software_version: str = UNREPORTED_VERSION
    scrub_count: int = 0


def get_local_status(node: Node) -> PeerStatus:
    clocks = read_local_clocks()
    return PeerStatus(
        wall_time=clocks.wall_time,
        boot_id=clocks.boot_id,
        uptime=clocks.uptime,
        unready_reason=node.get_unready_reason(),
        disk_free_bytes=shutil.disk_usage(node.data_directory).free,
        repaired_revision=node.state.repaired_revision,
        software_version=VERSION,
        scrub_count=node.state.scrub_count,
    )


async def fetch_status(
    node: Node, stores: Stores, member: NodeConfig, timeout_seconds: float = _STATUS_TIMEOUT_SECONDS
) -> PeerStatus | None:
    """Return None if `member` is unreachable."""
    if not isinstance(stores, ReplicatedStores) or member.name == node.name:
        return get_local_status(node)
    try:
        request = Frame(FrameType.STATUS)
        response = await stores.blob_client.request(member.blob_address, request, timeout_seconds)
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
            software_version=status.software_version if status else None,
            scrub_count=status.scrub_count if status else 0,
            is_leaving=member.name in membership.leaving_names,
        )

    try:
        membership = await read_membership(node, stores)
    except MetadataUnavailableError:
        membership = node.membership.load()  # The dashboard names the nodes that a quorum lacks.
    return await asyncio.gather(*map(describe_member, membership.nodes))


async def read_node_clocks(node: Node, stores: Stores) -> dict[str, ClockReading | None]:
    """Return every member's clocks at one instant, or None for a member that is unreachable."""
    arrivals: dict[str, tuple[PeerStatus, float]] = {}

    async def read_member(member: NodeConfig) -> None:
        start = time.monotonic()
        status = await fetch_status(node, stores, member, TIMEOUT_SECONDS)
        # A slow response has an unknown age, for example if this process was paused meanwhile.
        if status and (end := time.monotonic()) - start <= _MAXIMUM_ROUND_TRIP_SECONDS:
            arrivals[member.name] = status, end

    members = node.membership.load().nodes
    await asyncio.gather(*map(read_member, members))
    readings: dict[str, ClockReading | None] = {member.name: None for member in members}
    now = time.monotonic()
    for name, (status, arrival_time) in arrivals.items():
        age = now - arrival_time
        readings[name] = ClockReading(status.boot_id, status.uptime + age, status.wall_time + age)
    return readings


class NodeClockReader:
    """Omits stopped nodes without a vote: the cluster runs without them, and so must its clock."""

    def __init__(self, node: Node, stores: Stores) -> None:
        self._node = node
        self._stores = stores
        self._failure_uptimes: dict[str, float] = {}
        """For each unreachable node without a vote, this machine's uptime at its first failure."""

    async def read_clocks(self) -> dict[str, ClockReading | None]:
        readings = await read_node_clocks(self._node, self._stores)
        uptime = read_local_clocks().uptime
        self._failure_uptimes = {
            member.name: self._failure_uptimes.get(member.name, uptime)
            for member in self._node.membership.load().nodes
            if not member.voter and readings.get(member.name) is None
        }
        return {
            name: reading
            for name, reading in readings.items()
            if uptime < self._failure_uptimes.get(name, uptime) + _STOPPED_NODE_SECONDS
        }
