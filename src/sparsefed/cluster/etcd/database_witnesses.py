"""What the voters' nodes tell each other about their database files, to settle a difference."""

import asyncio
from collections.abc import Collection
from typing import NoReturn

import aiohttp
from aiohttp import web

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.etcd.data_directory import is_database_verified
from sparsefed.cluster.etcd.log_scrub import find_damage
from sparsefed.cluster.node.peers import VERIFIED_PATH, call_peer, fetch_verification
from sparsefed.cluster.node.runtime import Node, VoterSource
from sparsefed.operations.json_bodies import create_json_response
from sparsefed.storage.etcd_verification import CorruptMemberError

_CHECK_PATH = "/v1/database/check"
_CHECK_TIMEOUT_SECONDS = 300.0


class DatabaseWitnesses:
    """Implements `Witnesses`. A node that does not answer, as before 0.3.1, proves nothing."""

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

    def set_start_damage(self, damage: str | None) -> None:
        """Record the result of the check before a start. A running etcd can hide that damage."""
        self._start_damage = damage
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

    async def list_verified_addresses(self) -> Collection[str]:
        voters = self._get_voters_by_address()
        answers = await asyncio.gather(*map(self._is_verified, voters.values()))
        return {address for address, answer in zip(voters, answers, strict=True) if answer}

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

    async def _is_verified(self, node: NodeConfig) -> bool:
        if node.name == self._node.name:  # A timeout must not make the own file look like a copy.
            return is_database_verified(self._node.etcd_directory)
        return bool(await fetch_verification(self._session, node))

    def _get_voters_by_address(self) -> dict[str, NodeConfig]:
        return {
            node.get_peer_address(PeerService.ETCD_CLIENT): node for node in self._list_voters()
        }

    async def _handle_verified(self, _request: web.Request) -> web.Response:
        return create_json_response(is_database_verified(self._node.etcd_directory))

    async def _handle_check(self, _request: web.Request) -> web.Response:
        if self._start_damage:  # Only a dispute causes this request.
            self._dispute.set()
            return create_json_response(False)
        return create_json_response(await self.check_own_database())
