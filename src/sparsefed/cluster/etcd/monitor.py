"""Watching a running etcd member: its promotion, its quorum and its database's size."""

import asyncio
import time
from contextlib import aclosing

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.cluster.etcd import members as etcd_members
from sparsefed.cluster.etcd.report_exchange import ReportExchange
from sparsefed.cluster.node.runtime import Node
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError

POLL_SECONDS = 0.05
HEALTHY_POLL_SECONDS = 0.5
# Longer than an election, so that running members stop only if they cannot recover by themselves.
COLD_START_DELAY_ELECTION_TIMEOUTS = 4


class MemberMonitor:
    """Watches one run of etcd, and keeps the node's unready reason current."""

    def __init__(self, node: Node, client: EtcdClient, exchange: ReportExchange) -> None:
        self.has_voted = False
        self._node = node
        self._client = client
        self._exchange = exchange

    async def run(self) -> None:
        """Return when the member must stop for a cold start."""
        election_seconds = self._node.cluster_config.election_timeout_seconds
        address = self._node.config.get_peer_address(PeerService.ETCD_CLIENT)
        stop_time = None
        async with aclosing(self._node.create_etcd_client([address])) as local_client:
            while True:
                check_time = time.monotonic()
                if await self._check_quorum(local_client) or (
                    not await self._exchange.is_cold_start_requested()
                ):
                    stop_time = None
                elif stop_time is None:
                    delay_seconds = COLD_START_DELAY_ELECTION_TIMEOUTS * election_seconds
                    stop_time = check_time + delay_seconds
                elif time.monotonic() > stop_time:
                    return
                is_ready = not self._node.state.etcd_unready_reason
                await asyncio.sleep(HEALTHY_POLL_SECONDS if is_ready else POLL_SECONDS)

    async def _check_quorum(self, local_client: EtcdClient) -> bool:
        try:
            members = await etcd_members.list_members(self._client)
        except MetadataUnavailableError:
            self._node.set_etcd_unready_reason(describe_missing_quorum(self._exchange))
            return False
        self._exchange.excluded_names = frozenset()
        peer_url = etcd_members.get_peer_url(self._node.config)
        try:
            for member in members:
                if member.peer_url == peer_url and member.is_learner:
                    await etcd_members.promote_learner(self._client, member.member_id)
            reason = await self._check_member(local_client)
        except MetadataUnavailableError:
            reason = "the etcd member is catching up"
        self._node.set_etcd_unready_reason(reason)
        return True

    async def _check_member(self, local_client: EtcdClient) -> str:
        """Return the reason why the member is not ready, or an empty string."""
        status = await etcd_members.fetch_member_status(local_client)
        self._node.state.etcd_commit_index = status.commit_index
        self.has_voted = True
        return ""


def describe_missing_quorum(exchange: ReportExchange) -> str:
    """Name the unreachable voters, and say whether only an operator can replace their logs."""
    if not exchange.missing_names:
        return "etcd has no quorum"
    names = ", ".join(exchange.missing_names)
    reports = exchange.voter_reports
    stopped_names = [name for name, report in reports.items() if not report.is_etcd_running]
    if not stopped_names:
        return f"etcd has no quorum: waiting for {names}. Start these voters, or repair the network"
    reason = (
        f"etcd has no quorum: waiting for {names}. The disk of {', '.join(stopped_names)} cannot "
        "be proved current, so a cold start needs every voter. An operator must start the "
        "missing voters, if necessary with empty disks"
    )
    if len(reports) <= len(exchange.missing_names):
        return reason
    options = " ".join(f"--missing-node {name}" for name in exchange.missing_names)
    return f"{reason}, or run 'sparsefed cluster recover {options}'"
