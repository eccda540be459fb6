"""etcd's own list of members. A node's member is identified by its peer URL."""

import asyncio
import socket
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import urlsplit

import aiohttp
import msgspec
from aetcd.rpc import rpc_pb2

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.node.peers import call_peer, get_origin
from sparsefed.etcd.versions import EtcdVersion, parse_version
from sparsefed.storage.etcd_client import READ_TIMEOUT_SECONDS, EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError


class EtcdMember(NamedTuple):
    member_id: int
    peer_url: str
    is_learner: bool


class MemberStatus(NamedTuple):
    leader_id: int
    commit_index: int
    revision: int
    file_bytes: int
    used_bytes: int
    has_errors: bool
    """Whether the cluster has an alarm, or the member has no leader."""


class _PeerMember(msgspec.Struct, rename={"peer_urls": "peerURLs"}):
    id: int
    peer_urls: list[str]


class _PeerVersion(msgspec.Struct):
    etcdcluster: str


def get_peer_url(node: NodeConfig) -> str:
    return get_origin(node, PeerService.ETCD_PEER)


async def list_members(client: EtcdClient) -> list[EtcdMember]:
    members = await client.fetch_members()
    return [EtcdMember(item.ID, item.peerURLs[0], item.isLearner) for item in members]


async def fetch_member_status(client: EtcdClient) -> MemberStatus:
    """Return the status of a member that is connected to a quorum."""
    endpoint = await client.probe_quorum()
    status = await endpoint.call("Status", rpc_pb2.StatusRequest(), READ_TIMEOUT_SECONDS)
    return MemberStatus(
        leader_id=status.leader,
        commit_index=status.raftIndex,
        revision=status.header.revision,
        file_bytes=status.dbSize,
        used_bytes=status.dbSizeInUse,
        has_errors=bool(status.errors),
    )


async def fetch_applied_index(client: EtcdClient, node: NodeConfig) -> int:
    """Return the last entry that the member of `node` has applied, or 0 without an answer."""
    for endpoint in client.list_endpoints():
        if endpoint.address == node.get_peer_address(PeerService.ETCD_CLIENT):
            with suppress(MetadataUnavailableError):
                request = rpc_pb2.StatusRequest()
                status = await endpoint.call("Status", request, READ_TIMEOUT_SECONDS)
                return int(status.raftAppliedIndex)
    return 0


async def fetch_peer_urls(session: aiohttp.ClientSession, node: NodeConfig) -> dict[int, str]:
    """Return the peer URL of every member that the etcd of `node` knows. Needs no quorum."""
    members = await call_peer(session, node, PeerService.ETCD_PEER, "/members", list[_PeerMember])
    return {member.id: member.peer_urls[0] for member in members or []}


async def fetch_cluster_version(session: aiohttp.ClientSession, node: NodeConfig) -> EtcdVersion:
    """Return the lowest series of the members, as the etcd of `node` knows it, or else 0.0.0."""
    response = await call_peer(session, node, PeerService.ETCD_PEER, "/version", _PeerVersion)
    return parse_version(response.etcdcluster if response else "")


async def transfer_leadership(
    client: EtcdClient, source: NodeConfig, target: NodeConfig, timeout_seconds: float
) -> bool:
    """Make the member of `target` the leader. Return False unless that of `source` was."""
    address = source.get_peer_address(PeerService.ETCD_CLIENT)
    endpoint = next((item for item in client.list_endpoints() if item.address == address), None)
    if endpoint is None:
        return False
    # Both calls answer from local state, so they do not wait for the slow link.
    status = await endpoint.call("Status", rpc_pb2.StatusRequest(), READ_TIMEOUT_SECONDS)
    if status.leader != status.header.member_id:
        return False
    response = await endpoint.call("MemberList", rpc_pb2.MemberListRequest(), READ_TIMEOUT_SECONDS)
    for member in response.members:
        if member.peerURLs[0] == get_peer_url(target):
            request = rpc_pb2.MoveLeaderRequest(targetID=member.ID)
            await endpoint.call("MoveLeader", request, timeout_seconds)
            return True
    return False


async def remove_member(client: EtcdClient, peer_url: str) -> None:
    """Remove the member at `peer_url`, if there is one."""
    for member in await list_members(client):
        if member.peer_url == peer_url:
            await remove_member_by_id(client, member.member_id)


async def remove_member_by_id(client: EtcdClient, member_id: int) -> None:
    await client.write("MemberRemove", rpc_pb2.MemberRemoveRequest(ID=member_id))


async def remove_unresolvable_members(client: EtcdClient, minimum_voter_count: int) -> None:
    """A joining etcd retries such a member's name for 30 s. If its node returns, it rejoins."""
    voters = [member for member in await list_members(client) if not member.is_learner]
    if len(voters) <= minimum_voter_count:
        return
    urls = [member.peer_url for member in voters if not await _is_resolvable(member.peer_url)]
    if len(voters) - len(urls) >= minimum_voter_count:
        for url in urls:
            await remove_member(client, url)


async def _is_resolvable(url: str) -> bool:
    try:
        await asyncio.to_thread(socket.getaddrinfo, urlsplit(url).hostname, None)
    except (socket.gaierror, UnicodeError):
        return False
    return True


async def add_learner(client: EtcdClient, peer_url: str) -> dict[int, str]:
    """Add a member without a vote. Return the peer URL of every member, by id."""
    request = rpc_pb2.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
    response = await client.write("MemberAdd", request)
    return {member.ID: member.peerURLs[0] for member in response.members}


async def promote_learner(client: EtcdClient, member_id: int) -> None:
    """Give the learner a vote. etcd refuses until the learner has caught up."""
    await client.write("MemberPromote", rpc_pb2.MemberPromoteRequest(ID=member_id))
