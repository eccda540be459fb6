"""The operator routes that add and remove nodes. Both may be repeated after an interruption."""

import asyncio
from collections.abc import Sequence

import msgspec
from aiohttp import web
from msgspec.structs import replace

from sparsefed.cluster.config.cluster_config import VOTER_COUNTS, NodeConfig, check_nodes
from sparsefed.cluster.node.membership import (
    ADD_NODE_PATH,
    MEMBERSHIP_PATH,
    REMOVE_NODE_PATH,
    Membership,
    RemovalStatus,
)
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.status import fetch_status
from sparsefed.cluster.node.stores import ReplicatedStores, read_membership
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.errors import InputError
from sparsefed.etcd import members as etcd_members
from sparsefed.etcd.comparison.voters import list_voting_names
from sparsefed.operations.authentication import MEMBER_CHECK_PATH
from sparsefed.operations.change_guard import ChangeGuard, guard_change
from sparsefed.operations.json_bodies import create_json_response, read_json_body
from sparsefed.storage.blobs import get_incarnation_key
from sparsefed.storage.metadata import KeyRange, MetadataStore, get_key_range

# A busy node can miss one status request, which must not reject an operator's change.
PROBE_ATTEMPT_COUNT = 3


class MembershipChanges:
    def __init__(self, node: Node, stores: ReplicatedStores) -> None:
        self._node = node
        self._stores = stores

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(MEMBERSHIP_PATH, self._handle_query),
            web.get(MEMBER_CHECK_PATH, self._handle_member_check),
            web.post(ADD_NODE_PATH, self._handle_addition),
            web.post(REMOVE_NODE_PATH, self._handle_removal),
        ]

    async def _handle_query(self, _request: web.Request) -> web.Response:
        return create_json_response(await self._read_membership())

    async def _handle_member_check(self, request: web.Request) -> web.Response:
        """Needs no token, because `remove-node` rotates every credential of the node that asks."""
        names = {node.name for node in (await self._read_membership()).nodes}
        return create_json_response(request.query.get("name") in names)

    async def _handle_addition(self, request: web.Request) -> web.Response:
        """Record the node, which joins etcd and fetches its blobs when it starts."""
        new_node = await read_json_body(request, NodeConfig)
        assignments = {f"node/{new_node.name}": new_node}
        async with guard_change(request, self._stores.metadata, assignments) as guard:
            return create_json_response(await self._add_node(guard, new_node))

    async def _add_node(self, metadata: MetadataStore, new_node: NodeConfig) -> Membership:
        while new_node not in (membership := await self._read_membership()).nodes:
            nodes = (*membership.nodes, new_node)
            check_nodes(nodes)
            if new_node.voter:
                await self._check_write_quorum(replace(membership, nodes=nodes))
            await _write_membership(metadata, replace(membership, nodes=nodes))
        if new_node.name in membership.leaving_names:
            raise InputError(f"{new_node.name} is being removed; repeat 'remove-node' first")
        return membership

    async def _handle_removal(self, request: web.Request) -> web.Response:
        """Advance the removal. The caller repeats the request until no node is unrepaired."""
        name = await read_json_body(request, str)
        async with guard_change(request, self._stores.metadata, {f"node/{name}": None}) as guard:
            status = await self._remove_node(guard, name)
            guard.needs_entry &= not status.unrepaired_names
        return create_json_response(status)

    async def _remove_node(self, metadata: ChangeGuard, name: str) -> RemovalStatus:
        while True:
            membership = await self._read_membership()
            node = next((node for node in membership.nodes if node.name == name), None)
            if node is None:
                return RemovalStatus(membership, [])
            if name not in membership.leaving_names:
                await self._begin_removal(metadata, membership, name)
            elif names := (
                await self._list_unrepaired_names(membership)
                or await self._list_awaited_voters(membership, name)
            ):
                return RemovalStatus(membership, names)
            else:
                await self._finish_removal(metadata, membership, node)

    async def _begin_removal(
        self, metadata: MetadataStore, membership: Membership, name: str
    ) -> None:
        changed = replace(membership, leaving_names=membership.leaving_names | {name})
        if sum(node.voter for node in changed.remaining_nodes) < min(VOTER_COUNTS):
            raise InputError(
                f"at least {min(VOTER_COUNTS)} voters must remain; add a replacement for {name} "
                "first, or start it again with an empty data directory, but keep the old one"
            )
        voting_names = await list_voting_names(self._stores.etcd_client, membership)
        (incarnation,) = await metadata.read([get_incarnation_key(name)])
        # A voter that has run may lack its vote only for the moment, while it rejoins.
        is_voter = any(voter.name == name for voter in membership.voters)
        if name in voting_names or (is_voter and incarnation):
            await self._check_remaining_votes(changed, voting_names)
        await self._check_write_quorum(changed)
        # From here on, no new pointer can count on a copy on the leaving node.
        await _write_membership(metadata, changed, [get_key_range(get_incarnation_key(name))])

    async def _finish_removal(
        self, metadata: ChangeGuard, membership: Membership, node: NodeConfig
    ) -> None:
        await metadata.check_order()  # No transaction can guard a change of etcd's members.
        await etcd_members.remove_member(self._stores.etcd_client, etcd_members.get_peer_url(node))
        nodes = tuple(other for other in membership.nodes if other != node)
        leaving_names = membership.leaving_names - {node.name}
        await _write_membership(
            metadata, replace(membership, nodes=nodes, leaving_names=leaving_names)
        )

    async def _check_remaining_votes(self, membership: Membership, voting_names: set[str]) -> None:
        """A node registers and answers before its etcd member has joined, or without one."""
        if absent_names := _list_missing_votes(membership, voting_names):
            raise InputError(
                f"at least {min(VOTER_COUNTS)} voters that have joined must remain, but "
                f"{' and '.join(f'{name} has no vote' for name in absent_names)} in etcd; "
                f"start {', '.join(absent_names)} first, and run 'sparsefed cluster wait'"
            )
        names = sorted(voting_names - membership.leaving_names)
        await self._check_running_count(membership, names, len(names) // 2 + 1)

    async def _list_awaited_voters(self, membership: Membership, leaving_name: str) -> list[str]:
        """Return the voters that must get their votes back before `leaving_name` loses its own."""
        voting_names = await list_voting_names(self._stores.etcd_client, membership)
        return _list_missing_votes(membership, voting_names) if leaving_name in voting_names else []

    async def _check_write_quorum(self, membership: Membership) -> None:
        names = [node.name for node in membership.remaining_nodes if node.voter]
        await self._check_running_count(membership, names, membership.tolerated_loss_count + 1)

    async def _check_running_count(
        self, membership: Membership, names: list[str], minimum_count: int
    ) -> None:
        down_names = names
        for _ in range(PROBE_ATTEMPT_COUNT):
            revisions = await self._fetch_repaired_revisions(membership)
            down_names = [name for name in down_names if revisions[name] is None]
            if len(names) - len(down_names) >= minimum_count:
                return
        raise InputError(f"too few voters would be running; start {', '.join(down_names)} first")

    async def _list_unrepaired_names(self, membership: Membership) -> list[str]:
        """Return the nodes to wait for. Those that are down are skipped, if they are tolerated."""
        revisions = await self._fetch_repaired_revisions(membership)
        down_names = {name for name, item in revisions.items() if item is None}
        down_names &= {voter.name for voter in membership.voters}  # They keep enough copies.
        if len(down_names) <= membership.tolerated_loss_count:
            revisions = {name: item for name, item in revisions.items() if item is not None}
        return [name for name, item in revisions.items() if (item or 0) < membership.revision]

    async def _fetch_repaired_revisions(self, membership: Membership) -> dict[str, int | None]:
        nodes = membership.remaining_nodes
        statuses = await asyncio.gather(
            *(fetch_status(self._node, self._stores, node) for node in nodes)
        )
        return {
            node.name: status.repaired_revision if status else None
            for node, status in zip(nodes, statuses, strict=True)
        }

    async def _read_membership(self) -> Membership:
        return await read_membership(self._node, self._stores)


def _list_missing_votes(membership: Membership, voting_names: set[str]) -> list[str]:
    """Return the remaining voters outside `voting_names`, unless enough others have a vote."""
    names = {node.name for node in membership.remaining_nodes if node.voter}
    return sorted(names - voting_names) if len(names & voting_names) < min(VOTER_COUNTS) else []


async def _write_membership(
    metadata: MetadataStore, membership: Membership, delete_ranges: Sequence[KeyRange] = ()
) -> None:
    """Write `membership`, unless the record has changed since its `revision`."""
    puts = {MEMBERSHIP_KEY: msgspec.json.encode(membership)}
    await metadata.transact({MEMBERSHIP_KEY: membership.revision}, puts, delete_ranges)
