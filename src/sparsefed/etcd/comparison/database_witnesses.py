"""What the voters' nodes tell each other about their database files, to settle a difference."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn

import aiohttp
from aiohttp import web

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.node.peers import VERIFIED_PATH, call_peer, fetch_verification
from sparsefed.cluster.node.runtime import Node, VoterSource
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.etcd.comparison.verification import CorruptMemberError
from sparsefed.etcd.files.data_directory import (
    is_database_verified,
    mark_database_verified,
    read_database_inode,
)
from sparsefed.etcd.files.log_scrub import find_damage
from sparsefed.operations.json_bodies import create_json_response
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.etcd_copies import UnverifiedCopyError, Verification
from sparsefed.storage.etcd_store import EtcdStore

_CHECK_PATH = "/v1/database/check"
_CHECK_TIMEOUT_SECONDS = 300.0


async def is_witness_missing(client: EtcdClient) -> bool:
    """Return whether etcd has a quorum, but too few verified databases to confirm a result."""
    try:
        await EtcdStore(client).read([MEMBERSHIP_KEY])
    except UnverifiedCopyError:
        return True
    return False


class DatabaseWitnesses:
    """Implements `Witnesses`. A node that does not answer proves nothing."""

    def __init__(
        self, node: Node, session: aiohttp.ClientSession, list_voters: VoterSource
    ) -> None:
        self.check_request = asyncio.Event()
        """Makes `scrub_log` check the files at once."""
        self._node = node
        self._session = session
        self._list_voters = list_voters
        self._check_lock = asyncio.Lock()
        self._start_damage: str | None = None
        self._dispute = asyncio.Event()

    def is_own_database_verified(self) -> bool:
        state = self._node.state
        if state.etcd_unlinked_inode != read_database_inode(self._node.etcd_directory):
            state.etcd_unlinked_inode = 0  # A later file may get the same inode.
        return self._node.is_etcd_database_verified()

    def mark_own_database(self, inode: int | None) -> None:
        """Make the file with `inode` a witness, if it is current."""
        directory = self._node.etcd_directory
        mark_database_verified(directory, inode)
        self._node.state.etcd_unlinked_inode = 0 if is_database_verified(directory) else inode or 0

    @contextmanager
    def keep_verification(self) -> Iterator[None]:
        """Enclose a defragmentation, whose new file has the member's own data."""
        was_verified = self.is_own_database_verified()
        yield
        if was_verified:
            self.mark_own_database(read_database_inode(self._node.etcd_directory))

    def set_start_damage(self, damage: str | None) -> None:
        """Record the result of the check before a start. A running etcd can hide that damage."""
        self._start_damage, self._node.state.etcd_unlinked_inode = damage, 0
        self._dispute.clear()

    async def watch_start_damage(self) -> NoReturn:
        """Raise CorruptMemberError once a member that started with damage differs from another."""
        await self._dispute.wait()
        raise CorruptMemberError(f"another member disagrees, and at the start {self._start_damage}")

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(VERIFIED_PATH, self._handle_verified),
            web.get(_CHECK_PATH, self._handle_check),
        ]

    async def list_verified_addresses(self) -> set[str]:
        voters = self._get_voters_by_address()
        answers = await asyncio.gather(*map(self._fetch_state, voters.values()))
        states = zip(voters, answers, strict=True)
        return {address for address, state in states if state is Verification.VERIFIED}

    async def check_database(self, address: str) -> bool:
        if (node := self._get_voters_by_address().get(address)) is None:
            return False
        service, seconds = PeerService.COLD_START, _CHECK_TIMEOUT_SECONDS
        # The short request first, so that a paused node does not hold up the caller's scrub.
        if await fetch_verification(self._session, node) is None:
            return False
        return bool(await call_peer(self._session, node, service, _CHECK_PATH, bool, None, seconds))

    async def check_own_database(self) -> bool:
        async with self._check_lock:
            problem = await find_damage(self._node, self._node.state.etcd_commit_index)
        if problem:
            self.check_request.set()
        return problem is None

    async def _fetch_state(self, node: NodeConfig) -> Verification | None:
        if node.name == self._node.name:  # A timeout must not make the own file look like a copy.
            is_verified = self.is_own_database_verified()
            return Verification.VERIFIED if is_verified else Verification.UNVERIFIED
        return await fetch_verification(self._session, node)

    def _get_voters_by_address(self) -> dict[str, NodeConfig]:
        return {
            node.get_peer_address(PeerService.ETCD_CLIENT): node for node in self._list_voters()
        }

    async def _handle_verified(self, _request: web.Request) -> web.Response:
        return create_json_response(self.is_own_database_verified())

    async def _handle_check(self, _request: web.Request) -> web.Response:
        if self._start_damage:  # Only a dispute causes this request.
            self._dispute.set()
            return create_json_response(False)
        return create_json_response(await self.check_own_database())
