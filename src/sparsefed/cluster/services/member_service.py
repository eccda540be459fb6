"""The process that keeps a voter's etcd member running, and never from an old disk.

A member that restarts from an old or empty disk can vote away an acknowledged write. So etcd
starts in one of three ways only: from a disk that matches its stop record; as a new, empty learner
if the other members have a quorum; or in a cold start on which all voters have agreed.
"""

import asyncio
import shutil
import statistics
import time
from collections.abc import Mapping
from contextlib import AsyncExitStack, suppress

import aiohttp
import structlog

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.etcd import members as etcd_members
from sparsefed.cluster.etcd.cold_start import Logs, is_new_cluster, plan_cold_start
from sparsefed.cluster.etcd.history import History, read_history, save_start_time
from sparsefed.cluster.etcd.log import CorruptLogError, LogSummary, summarize_log
from sparsefed.cluster.etcd.monitor import MemberMonitor, StopCause
from sparsefed.cluster.etcd.process import EtcdStart, run_etcd
from sparsefed.cluster.etcd.report_exchange import HOLDER_TIMEOUT_SECONDS, ReportExchange
from sparsefed.cluster.etcd.reports import HistoryConflictError, list_unique_ids
from sparsefed.cluster.etcd.run_marker import (
    clear_run_marker,
    create_run_marker,
    is_log_of_last_run,
)
from sparsefed.cluster.etcd.unready_reasons import (
    describe_history_conflict,
    describe_missing_quorum,
    describe_unsafe_logs,
)
from sparsefed.cluster.etcd.versions import (
    EtcdVersion,
    check_cluster_version,
    get_local_version,
    parse_version,
    read_cluster_version,
)
from sparsefed.cluster.node.checksummed_json import CorruptFileError
from sparsefed.cluster.node.membership import Membership
from sparsefed.cluster.node.peers import create_peer_session
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.services.shared_secret import create_secret_route
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.etcd_verification import replace_leader
from sparsefed.storage.metadata import MetadataUnavailableError

POLL_SECONDS = 0.05
RESTART_DELAY_SECONDS = 0.5
# etcd admits one learner at a time.
LEARNER_WAIT_SECONDS = 3.0
# Only etcd can tell that its database file is corrupt, and it does so by exiting with an error.
MAXIMUM_FAILED_START_COUNT = 2
FAILED_START_RETRY_SECONDS = 20.0
REJOIN_PREFERENCE_SECONDS = 2.0
UNIQUE_ID_WAIT_SECONDS = 5.0
MAXIMUM_FAILED_REJOIN_COUNT = 2
REMOVED_MEMBER_EXIT_STATUS = 0

logger = structlog.get_logger()


async def run_member_service(node: Node) -> None:
    async with AsyncExitStack() as stack:
        session = await stack.enter_async_context(
            create_peer_session(node.cluster_config, node.name)
        )
        exchange = ReportExchange(node, session)
        routes = [*exchange.list_routes(), create_secret_route(node)]
        await stack.enter_async_context(node.serve_reports(routes))
        client = node.create_etcd_client(list_voters=exchange.list_possible_voters)
        stack.push_async_callback(client.aclose)
        await MemberService(node, client, session, exchange).run()


class MemberService:
    def __init__(
        self,
        node: Node,
        client: EtcdClient,
        session: aiohttp.ClientSession,
        exchange: ReportExchange,
    ) -> None:
        self._node = node
        self._client = client
        self._session = session
        self._exchange = exchange
        self._peer_url = etcd_members.get_peer_url(node.config)
        self._failed_start_count = 0
        """Consecutive starts from the node's own data that ended with an error status."""
        self._last_run_version: EtcdVersion | None = None
        self._failed_rejoin_count = 0
        """Rejoins since the member last voted, or last had the leader replaced."""

    async def run(self) -> None:
        try:
            await self._keep_etcd_running()
        finally:
            await self._publish_log()
            holder_name = await self._exchange.transfer_stop_records()
            logger.info("etcd_stopped", stop_record_holder=holder_name)

    async def _keep_etcd_running(self) -> None:
        while True:
            self._node.set_etcd_unready_reason("etcd is starting")
            await self._publish_log()
            try:
                if start := await self._wait_for_start():
                    await self._run_etcd(start)
            except MetadataUnavailableError as error:
                logger.warning("etcd_rejoin_failed", error=str(error))
                await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def _publish_log(self) -> None:
        """Report the stopped member's log. Keep it as a stop record if etcd has just written it."""
        self._exchange.withdraw_report()
        log, history = await asyncio.to_thread(self._read_disk)
        if log and is_log_of_last_run(self._node, log):
            self._exchange.stop_records.add_record(self._node.name, log)
        clear_run_marker(self._node)
        self._exchange.publish_log(log, history)

    @property
    def _is_data_unusable(self) -> bool:
        return self._failed_start_count >= MAXIMUM_FAILED_START_COUNT

    def _read_disk(self) -> tuple[LogSummary | None, History | None]:
        """Return no log, as for an empty disk, if etcd cannot start from the data directory."""
        if self._is_data_unusable:
            logger.error("etcd_data_unusable", failed_start_count=self._failed_start_count)
            return None, None
        directory = self._node.etcd_directory
        try:
            log = summarize_log(directory)
            return log, read_history(directory) if log and log.has_had_leader else None
        except (CorruptLogError, CorruptFileError, OSError) as error:
            logger.error("etcd_log_unreadable", error=str(error))
            return None, None

    async def _wait_for_start(self) -> EtcdStart | None:
        """Return as soon as one of the three ways to start is possible.

        Return None to report the log again, because etcd may have failed for a temporary reason.
        """
        retry_time = time.monotonic() + FAILED_START_RETRY_SECONDS
        quorum = asyncio.create_task(self._wait_for_quorum())
        try:
            if self._failed_start_count and self._exchange.is_disk_current:
                # The error may come from a corrupt file, so a new copy of the data is better.
                await asyncio.wait([quorum], timeout=REJOIN_PREFERENCE_SECONDS)
                if quorum.done():
                    return await self._prepare_rejoin(quorum.result())
            while True:
                try:
                    logs = await self._exchange.poll_agreement()
                    reason = self._describe_wait(logs)
                except HistoryConflictError as error:
                    logs, reason = None, describe_history_conflict(error)
                if self._exchange.is_disk_current:
                    if self._needs_unique_id():
                        await asyncio.wait([quorum], timeout=UNIQUE_ID_WAIT_SECONDS)
                        if quorum.done():
                            return await self._prepare_rejoin(quorum.result())
                    logger.info("etcd_restart")
                    return self._prepare_restart()
                if logs is not None and (start := await self._prepare_cold_start(logs)):
                    positions = {name: log.position for name, log in logs.items()}
                    logger.info("etcd_cold_start", positions=positions)
                    return start
                if quorum.done():
                    return await self._prepare_rejoin(quorum.result())
                has_record = self._node.name in self._exchange.stop_records.node_names
                if (
                    self._is_data_unusable
                    and (has_record or _is_start_impossible(logs))
                    and time.monotonic() > retry_time
                ):
                    self._failed_start_count = 0
                    return None
                self._node.set_etcd_unready_reason(reason)
                await asyncio.wait([quorum], timeout=POLL_SECONDS)
        finally:
            quorum.cancel()

    def _needs_unique_id(self) -> bool:
        """After one rejoin, the log that a voter of 0.2.0 reports shows its history."""
        log, reports = self._exchange.report.log, self._exchange.voter_reports
        if log is None or all(report.wall_time for report in reports.values()):
            return False
        return not list_unique_ids(log, reports, self._exchange.cluster_id)

    def _describe_wait(self, logs: Logs | None) -> str:
        has_run = self._exchange.membership.revision > 0
        if has_run and _is_start_impossible(logs):
            return describe_unsafe_logs(logs or {})
        return describe_missing_quorum(self._exchange)

    async def _wait_for_quorum(self) -> Membership:
        """Return a membership from a running quorum in which this node is a voter."""
        while True:
            with suppress(MetadataUnavailableError):
                membership = await self._node.membership.refresh(EtcdStore(self._client))
                if any(node.name == self._node.name for node in membership.remaining_nodes):
                    return membership
            await asyncio.sleep(POLL_SECONDS)

    def _prepare_restart(self) -> EtcdStart:
        if get_local_version() != self._last_run_version:
            check_cluster_version(read_cluster_version(self._node.etcd_directory))
        return EtcdStart({self._node.name: self._peer_url})

    async def _prepare_cold_start(self, logs: Logs) -> EtcdStart | None:
        """Return None if the agreed `logs` do not let this node start."""
        if is_new_cluster(logs):
            return await self._prepare_new_cluster()
        plan = plan_cold_start(logs)
        if self._node.name in plan.starter_names:
            return self._prepare_restart()
        for node in self._exchange.membership.voters:
            if plan.empty_log_ids and node.name in plan.starter_names:
                peer_urls = await etcd_members.fetch_peer_urls(self._session, node)
                if self._peer_url in map(peer_urls.get, plan.empty_log_ids):
                    report = self._exchange.voter_reports[node.name]
                    check_cluster_version(
                        await etcd_members.fetch_cluster_version(self._session, node)
                    )
                    start_time = report.history.start_time if report.history else 0.0
                    return await self._prepare_empty_start(peer_urls, start_time)
        return None

    async def _prepare_new_cluster(self) -> EtcdStart | None:
        membership, reports = self._exchange.membership, self._exchange.voter_reports.values()
        urls = {node.name: etcd_members.get_peer_url(node) for node in membership.voters}
        # A node that has seen the cluster run must not create an empty one in its place.
        if membership.revision > 0 or self._exchange.excluded_names or self._node.name not in urls:
            return None
        check_cluster_version(min(parse_version(report.etcd_version) for report in reports))
        # A voter of a release before 0.3.0 uses this token.
        token, start_time = self._node.cluster_config.cluster_id, 0.0
        if all(wall_times := [report.wall_time for report in reports]):
            token = "".join(sorted(self._exchange.report.seen_report_ids))
            start_time = statistics.median(wall_times)
        await self._replace_data(start_time)
        return EtcdStart(urls, token)

    async def _prepare_rejoin(self, membership: Membership) -> EtcdStart:
        self._exchange.withdraw_report()
        source = await self._find_quorum_member(membership)
        check_cluster_version(await etcd_members.fetch_cluster_version(self._session, source))
        start_time = await self._fetch_start_time(source)
        self._node.set_etcd_unready_reason("rejoining etcd as a learner")
        await self._wait_for_other_learner(membership)
        if self._failed_rejoin_count >= MAXIMUM_FAILED_REJOIN_COUNT:
            self._failed_rejoin_count = 0
            await replace_leader(self._client)
        await etcd_members.remove_member(self._client, self._peer_url)
        minimum_voter_count = membership.tolerated_loss_count + 1
        await etcd_members.remove_unresolvable_members(self._client, minimum_voter_count)
        peer_urls = await etcd_members.add_learner(self._client, self._peer_url)
        logger.info("etcd_rejoin")
        self._failed_rejoin_count += 1
        # Only now is every entry that this disk may have acknowledged on a quorum of the others.
        return await self._prepare_empty_start(peer_urls, start_time)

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
        if report is None or (report.wall_time and report.running_history is None):
            raise MetadataUnavailableError(f"{source.name} has not reported its history")
        return report.running_history.start_time if report.running_history else 0.0

    async def _prepare_empty_start(
        self, peer_urls: Mapping[int, str], start_time: float
    ) -> EtcdStart:
        await self._replace_data(start_time)
        urls_by_name = {
            self._node.name if url == self._peer_url else f"{member_id:x}": url
            for member_id, url in peer_urls.items()
        }
        return EtcdStart(urls_by_name)

    async def _wait_for_other_learner(self, membership: Membership) -> None:
        """Wait until no other node is a learner. Remove a learner whose node is not running it."""
        nodes = {etcd_members.get_peer_url(node): node for node in membership.nodes}
        deadline = time.monotonic() + LEARNER_WAIT_SECONDS
        while urls := [
            member.peer_url
            for member in await etcd_members.list_members(self._client)
            if member.is_learner and member.peer_url != self._peer_url
        ]:
            report = urls[0] in nodes and await self._exchange.fetch_report(nodes[urls[0]])
            if report and report.is_etcd_running:
                deadline = time.monotonic() + LEARNER_WAIT_SECONDS
            elif time.monotonic() > deadline:
                await etcd_members.remove_member(self._client, urls[0])
            await asyncio.sleep(POLL_SECONDS)

    async def _run_etcd(self, start: EtcdStart) -> None:
        node = self._node
        has_own_data = (node.etcd_directory / "member").exists()
        self._exchange.stop_records.pop_record(node.name)
        self._exchange.report.is_etcd_running = True
        create_run_marker(node)
        self._last_run_version = get_local_version()
        monitor = MemberMonitor(node, self._client, self._exchange, self._failed_start_count > 0)
        async with run_etcd(
            node.cluster_config, node.config, node.etcd_directory, start
        ) as process:
            task = asyncio.create_task(monitor.run())
            process_exit = asyncio.create_task(asyncio.to_thread(process.wait))
            try:
                await asyncio.wait([task, process_exit], return_when=asyncio.FIRST_COMPLETED)
            finally:
                task.cancel()
            if monitor.has_voted:
                self._failed_rejoin_count = 0
            if task.done():
                logger.warning("etcd_stopping", cause=task.result())
                if task.result() is not StopCause.STALLED_CONNECTIONS:
                    clear_run_marker(node)
                is_corrupt = task.result() is StopCause.CORRUPTION
                self._failed_start_count = MAXIMUM_FAILED_START_COUNT if is_corrupt else 0
                return
        logger.error("etcd_exited", exit_status=process.returncode)
        if process.returncode == REMOVED_MEMBER_EXIT_STATUS:
            clear_run_marker(node)
        # A negative status is a signal, which says nothing about the data.
        has_failed = process.returncode > 0 and (has_own_data or monitor.has_voted)
        earlier_count = 0 if monitor.has_voted else self._failed_start_count
        self._failed_start_count = earlier_count + 1 if has_failed else 0

    async def _replace_data(self, start_time: float) -> None:
        """Delete the member's data, to join the history that began at `start_time`."""
        self._failed_start_count = 0
        # The rename is atomic, so a crash never leaves a part of a log to be reported.
        directory = self._node.etcd_directory
        discarded_directory = directory.with_suffix(".discarded")
        await asyncio.to_thread(shutil.rmtree, discarded_directory, ignore_errors=True)
        with suppress(FileNotFoundError):
            directory.rename(discarded_directory)
            await asyncio.to_thread(shutil.rmtree, discarded_directory)
        save_start_time(directory, start_time)


def _is_start_impossible(logs: Logs | None) -> bool:
    """Return whether all voters have agreed on `logs`, and no safe choice of them can start."""
    return logs is not None and not plan_cold_start(logs).starter_names
