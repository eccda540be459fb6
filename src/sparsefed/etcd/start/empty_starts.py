"""Prepares the starts in which a voter's etcd member begins with an empty data directory.

The member keeps its previous data until the new data is verified. member_decision.py says when
such a start is safe.
"""

import asyncio
import statistics
import time
from collections.abc import Collection, Mapping

import aiohttp
import structlog

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.node.membership import Membership
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd import members as etcd_members
from sparsefed.etcd.comparison.verification import replace_leader
from sparsefed.etcd.files.data_directory import (
    begin_replacement,
    check_free_space,
    commit_replacement,
)
from sparsefed.etcd.process import EtcdStart
from sparsefed.etcd.start.cold_start import (
    StartPlan,
)
from sparsefed.etcd.start.report_exchange import HOLDER_TIMEOUT_SECONDS, ReportExchange
from sparsefed.etcd.start.unready_reasons import (
    describe_write_failure,
)
from sparsefed.etcd.versions import (
    check_cluster_version,
    parse_version,
)
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError

POLL_SECONDS = 0.05
# etcd admits one learner at a time.
LEARNER_WAIT_SECONDS = 3.0
# How long the etcd of a running learner may give no answer.
SILENT_LEARNER_TIMEOUT_SECONDS = 10.0
# How long a learner may lack a committed entry. That includes the download of the database.
STALLED_LEARNER_TIMEOUT_SECONDS = 30.0
DISK_RETRY_SECONDS = 1.0
MAXIMUM_REJOIN_DELAY_SECONDS = 16.0
MAXIMUM_FAILED_REJOIN_COUNT = 2

logger = structlog.get_logger()


class DiskError(Exception):
    """The disk cannot take what a start must write."""


class EmptyStarts:
    def __init__(
        self,
        node: Node,
        client: EtcdClient,
        session: aiohttp.ClientSession,
        exchange: ReportExchange,
    ) -> None:
        self.failed_rejoin_count = 0
        """Rejoins since the member last voted."""
        self._node = node
        self._client = client
        self._session = session
        self._exchange = exchange
        self._peer_url = etcd_members.get_peer_url(node.config)
        self._stall_timeout_seconds = STALLED_LEARNER_TIMEOUT_SECONDS
        """Doubles at each expiry, so that two slow learners do not remove each other for ever."""

    def get_rejoin_delay_seconds(self) -> float:
        """Each rejoin changes etcd's members twice, so one that keeps failing is slowed down."""
        exponent = min(self.failed_rejoin_count - MAXIMUM_FAILED_REJOIN_COUNT, 10)
        return min(2.0**exponent, MAXIMUM_REJOIN_DELAY_SECONDS) if exponent > 0 else 0.0

    async def find_space_error(self) -> str:
        """Return the unready reason if the disk cannot take a second data directory."""
        try:
            await asyncio.to_thread(check_free_space, self._node.etcd_directory, True)
        except OSError as error:
            return describe_write_failure([self._node.name], error.strerror or str(error))
        return ""

    async def prepare_new_cluster(self) -> EtcdStart | None:
        membership, reports = self._exchange.membership, self._exchange.voter_reports.values()
        urls = {node.name: etcd_members.get_peer_url(node) for node in membership.voters}
        # A node that has seen the cluster run must not create an empty one in its place.
        if membership.revision > 0 or self._exchange.excluded_names or self._node.name not in urls:
            return None
        if any(report.disk_error for report in reports):  # Such a disk may have a log.
            return None
        check_cluster_version(min(parse_version(report.etcd_version) for report in reports))
        token = "".join(sorted(self._exchange.report.seen_report_ids))
        start_time = statistics.median(report.wall_time for report in reports)
        await self._replace_data(start_time, has_source=False)
        return EtcdStart(urls, token)

    async def prepare_cold_start(self, plan: StartPlan) -> EtcdStart | None:
        """Return None unless the quorum of `plan` needs this member, and it is its turn."""
        for node in self._exchange.membership.voters:
            if plan.empty_log_ids and node.name in plan.starter_names:
                peer_urls = await etcd_members.fetch_peer_urls(self._session, node)
                if self._peer_url in map(peer_urls.get, plan.empty_log_ids):
                    empty_urls = {peer_urls.get(member_id) for member_id in plan.empty_log_ids}
                    if await self._is_other_empty_start_pending(empty_urls):
                        return None
                    report = self._exchange.voter_reports[node.name]
                    check_cluster_version(
                        await etcd_members.fetch_cluster_version(self._session, node)
                    )
                    start_time = report.history.start_time if report.history else 0.0
                    return await self._prepare_empty_start(peer_urls, start_time)
        return None

    async def prepare_rejoin(self, membership: Membership) -> EtcdStart:
        self._exchange.withdraw_report()
        source = await self._find_quorum_member(membership)
        check_cluster_version(await etcd_members.fetch_cluster_version(self._session, source))
        start_time = await self._fetch_start_time(source)
        self._node.set_etcd_unready_reason("rejoining etcd as a learner")
        self._exchange.stop_records.pop_record(self._node.name)
        # Before the wait: the other learner's source may be damaged, and stops only once the
        # quorum no longer counts this stopped member.
        await etcd_members.remove_member(self._client, self._peer_url)
        await self._wait_for_other_learner(membership)
        failed_count = self.failed_rejoin_count
        if failed_count and failed_count % MAXIMUM_FAILED_REJOIN_COUNT == 0:
            await replace_leader(self._client)
        minimum_voter_count = membership.tolerated_loss_count + 1
        await etcd_members.remove_unresolvable_members(self._client, minimum_voter_count)
        peer_urls = await etcd_members.add_learner(self._client, self._peer_url)
        logger.info("etcd_rejoin")
        self.failed_rejoin_count += 1
        # Only now is every entry that this disk may have acknowledged on a quorum of the others.
        return await self._prepare_empty_start(peer_urls, start_time)

    async def _is_other_empty_start_pending(self, empty_urls: Collection[str | None]) -> bool:
        """An empty etcd queries every peer before it answers any, so two at once deadlock."""
        for node in self._exchange.membership.voters:
            report = self._exchange.voter_reports.get(node.name)
            if (
                node.name < self._node.name
                and etcd_members.get_peer_url(node) in empty_urls
                and report
                and not report.disk_error
                and not await etcd_members.fetch_peer_urls(self._session, node)
            ):
                return True
        return False

    async def _find_quorum_member(self, membership: Membership) -> NodeConfig:
        endpoint = await self._client.probe_quorum()
        # A retry asks another member, because this one's node may not answer.
        self._client.demote_endpoint(endpoint)
        address = endpoint.address
        for node in membership.voters:
            if node.get_peer_address(PeerService.ETCD_CLIENT) == address:
                return node
        raise MetadataUnavailableError(f"etcd at {address} is not in the membership")

    async def _fetch_start_time(self, source: NodeConfig) -> float:
        """Return that of the history in which `source` votes."""
        report = await self._exchange.fetch_report(source, HOLDER_TIMEOUT_SECONDS)
        if report is None or report.running_history is None:
            raise MetadataUnavailableError(f"{source.name} has not reported its history")
        return report.running_history.start_time

    async def _prepare_empty_start(
        self, peer_urls: Mapping[int, str], start_time: float
    ) -> EtcdStart:
        await self._replace_data(start_time, has_source=True)
        member_id = next(key for key, url in peer_urls.items() if url == self._peer_url)
        urls_by_name = {
            self._node.name if url == self._peer_url else f"{key:x}": url
            for key, url in peer_urls.items()
        }
        return EtcdStart(urls_by_name, member_id=member_id)

    async def _wait_for_other_learner(self, membership: Membership) -> None:
        """Wait until no other node is a learner. Remove a learner that is stopped or hung."""
        nodes = {etcd_members.get_peer_url(node): node for node in membership.nodes}
        running_time = answer_time = progress_time = time.monotonic()
        expected_index = 0
        while urls := [
            member.peer_url
            for member in await etcd_members.list_members(self._client)
            if member.is_learner and member.peer_url != self._peer_url
        ]:
            report = urls[0] in nodes and await self._exchange.fetch_report(nodes[urls[0]])
            if report and report.is_etcd_running:
                running_time = time.monotonic()
                if await etcd_members.fetch_peer_urls(self._session, nodes[urls[0]]):
                    answer_time = time.monotonic()
                # etcd answers from memory while its disk hangs.
                applied_index = await etcd_members.fetch_applied_index(self._client, nodes[urls[0]])
                if applied_index >= expected_index:
                    status = await etcd_members.fetch_member_status(self._client)
                    expected_index, progress_time = status.commit_index, time.monotonic()
            is_stalled = time.monotonic() > progress_time + self._stall_timeout_seconds
            if is_stalled:
                self._stall_timeout_seconds *= 2
            if is_stalled or time.monotonic() > min(
                running_time + LEARNER_WAIT_SECONDS, answer_time + SILENT_LEARNER_TIMEOUT_SECONDS
            ):
                await etcd_members.remove_member(self._client, urls[0])
                running_time = answer_time = progress_time = time.monotonic()
            await asyncio.sleep(POLL_SECONDS)

    async def _replace_data(self, start_time: float, has_source: bool) -> None:
        """Give the member an empty directory, for the history that began at `start_time`."""
        directory = self._node.etcd_directory
        if reason := await self.find_space_error():
            self._node.set_etcd_unready_reason(reason)
            await asyncio.sleep(DISK_RETRY_SECONDS)
            raise DiskError(reason)
        try:
            await asyncio.to_thread(begin_replacement, directory, start_time)
            if not has_source:  # No voter's log has had a leader, so there is no data to keep.
                await asyncio.to_thread(commit_replacement, directory)
        except OSError as error:
            raise DiskError(str(error)) from error
