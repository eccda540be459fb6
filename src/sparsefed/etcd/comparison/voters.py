"""Compares etcd's own members, which decide its quorum, with the voters of the membership."""

import asyncio
from contextlib import suppress
from typing import NoReturn

import structlog

from sparsefed.cluster.node.membership import Membership
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.stores import ReplicatedStores, read_membership
from sparsefed.etcd.members import (
    EtcdMember,
    get_peer_url,
    list_members,
    remove_member_by_id,
)
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError

_COMPARISON_INTERVAL_SECONDS = 5.0
# Every read needs two members.
_MINIMUM_VOTE_COUNT = 2

_logger = structlog.get_logger()


async def list_voting_names(client: EtcdClient, membership: Membership) -> set[str]:
    """Return the nodes that have a vote in etcd, whether or not they are running."""
    return _select_voting_names(await list_members(client), membership)


async def compare_members_periodically(node: Node, stores: ReplicatedStores) -> NoReturn:
    """A node that joins during its removal leaves a member, which every quorum then counts."""
    while True:
        with suppress(MetadataUnavailableError):
            await _remove_unknown_members(node, stores)
        await asyncio.sleep(_COMPARISON_INTERVAL_SECONDS)


async def _remove_unknown_members(node: Node, stores: ReplicatedStores) -> None:
    members = await list_members(stores.etcd_client)
    if not _select_unknown_members(members, node.membership.load()):
        return
    # Read after `members`, because a node enters the membership before it adds its member.
    membership = await read_membership(node, stores)
    if len(_select_voting_names(members, membership)) >= _MINIMUM_VOTE_COUNT:
        for member in _select_unknown_members(members, membership):
            await remove_member_by_id(stores.etcd_client, member.member_id)
            _logger.warning("unknown_etcd_member_removed", peer_url=member.peer_url)


def _select_voting_names(members: list[EtcdMember], membership: Membership) -> set[str]:
    urls = {member.peer_url for member in members if not member.is_learner}
    return {voter.name for voter in membership.voters if get_peer_url(voter) in urls}


def _select_unknown_members(members: list[EtcdMember], membership: Membership) -> list[EtcdMember]:
    urls = set(map(get_peer_url, membership.voters))
    return [member for member in members if member.peer_url not in urls]
