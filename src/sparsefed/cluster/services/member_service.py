"""The process that keeps a voter's etcd member running, and never from an old disk.

A member that restarts from an old or empty disk can vote away an acknowledged write. So etcd
starts in one of three ways only: from a disk that matches its stop record; as a new, empty learner
if the other members have a quorum; or in a cold start on which all voters have agreed. A member
that starts empty keeps its previous data until the new data is verified.
"""

import asyncio
import statistics
import time
from collections.abc import Collection, Mapping
from contextlib import AsyncExitStack, suppress

import aiohttp
import structlog

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.etcd import members as etcd_members
from sparsefed.cluster.etcd.cold_start import (
    Logs,
    is_new_cluster,
    needs_promotion_commit,
    plan_cold_start,
)
from sparsefed.cluster.etcd.data_directory import (
    adopt_unmarked_database,
    begin_replacement,
    check_free_space,
    commit_replacement,
    is_replacement_pending,
    roll_back_replacement,
)
from sparsefed.cluster.etcd.database_witnesses import DatabaseWitnesses, is_witness_missing
from sparsefed.cluster.etcd.history import History, read_history
from sparsefed.cluster.etcd.log import (
    CorruptLogError,
    LogSummary,
    commit_membership_changes,
    summarize_log,
    sync_log,
)
from sparsefed.cluster.etcd.log_scrub import find_damage
from sparsefed.cluster.etcd.monitor import MemberMonitor, StopCause
from sparsefed.cluster.etcd.process import EtcdStart, run_etcd
from sparsefed.cluster.etcd.report_exchange import HOLDER_TIMEOUT_SECONDS, ReportExchange
from sparsefed.cluster.etcd.reports import HistoryConflictError
from sparsefed.cluster.etcd.run_marker import (
    clear_run_marker,
    create_run_marker,
    is_log_of_last_run,
)
from sparsefed.cluster.etcd.unready_reasons import (
    describe_disk_errors,
    describe_history_conflict,
    describe_missing_quorum,
    describe_removal,
    describe_unsafe_logs,
    describe_unverified_copy,
    describe_write_failure,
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
# How long the etcd of a running learner may give no answer.
SILENT_LEARNER_TIMEOUT_SECONDS = 10.0
# How long a learner may lack a committed entry. That includes the download of the database.
STALLED_LEARNER_TIMEOUT_SECONDS = 30.0
DISK_POLL_SECONDS = 0.2
DISK_RETRY_SECONDS = 1.0
MAXIMUM_REJOIN_DELAY_SECONDS = 16.0
# Some damage shows only when etcd exits with an error, although its disk can be written.
MAXIMUM_FAILED_START_COUNT = 2
FAILED_START_RETRY_SECONDS = 20.0
REJOIN_PREFERENCE_SECONDS = 2.0
MAXIMUM_FAILED_REJOIN_COUNT = 2
REMOVED_MEMBER_EXIT_STATUS = 0

logger = structlog.get_logger()


class _DiskError(Exception):
    """The disk cannot take what a start must write."""


async def run_member_service(node: Node) -> None:
    async with AsyncExitStack() as stack:
        session = await stack.enter_async_context(
            create_peer_session(node.cluster_config, node.name)
        )
        exchange = ReportExchange(node, session)
        witnesses = DatabaseWitnesses(node, session, exchange.list_possible_voters)
        routes = [*exchange.list_routes(), *witnesses.list_routes(), create_secret_route(node)]
        await stack.enter_async_context(node.serve_reports(routes))
        client = node.create_etcd_client(list_voters=exchange.list_possible_voters)
        client.accepts_sole_voter = True  # Otherwise no second voter could ever join it.
        stack.push_async_callback(client.aclose)
        await MemberService(node, client, session, exchange, witnesses).run()


class MemberService:
    def __init__(
        self,
        node: Node,
        client: EtcdClient,
        session: aiohttp.ClientSession,
        exchange: ReportExchange,
        witnesses: DatabaseWitnesses,
    ) -> None:
        self._witnesses = witnesses
        self._node = node
        self._client = client
        self._session = session
        self._exchange = exchange
        self._peer_url = etcd_members.get_peer_url(node.config)
        self._failed_start_count = 0
        """Consecutive starts from the node's own data that ended with an error status."""
        self._last_run_version: EtcdVersion | None = None
        self._failed_rejoin_count = 0
        """Rejoins since the member last voted."""
        self._is_damage_tolerated = False
        """Whether the next start may use a damaged database, because no other start is possible."""
        self._stall_timeout_seconds = STALLED_LEARNER_TIMEOUT_SECONDS
        """Doubles at each expiry, so that two slow learners do not remove each other for ever."""
        self._is_leaving = False
        """Whether the last read of the membership had a quorum, and excluded this node."""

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
            self._exchange.withdraw_report()
            await self._publish_log(disk_error := await self._find_disk_error())
            try:
                if disk_error:
                    await self._wait_for_writable_disk()
                elif start := await self._wait_for_start():
                    await self._run_etcd(start)
            except (MetadataUnavailableError, _DiskError) as error:
                logger.warning("etcd_rejoin_failed", error=str(error))
                await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def _publish_log(self, disk_error: str = "") -> None:
        """Report the stopped member's log. Keep it as a stop record if etcd has just written it."""
        self._exchange.withdraw_report()
        if disk_error:  # That explains an exit with an error, so the data is not to blame.
            self._failed_start_count = 0
        log, history = await asyncio.to_thread(self._read_disk)
        if log and is_log_of_last_run(self._node, log):
            self._exchange.stop_records.add_record(self._node.name, log)
        clear_run_marker(self._node)
        if disk_error:  # A cold start must not depend on a member that cannot start.
            log, history = None, None
        self._exchange.publish_log(log, history, disk_error)

    async def _find_disk_error(self) -> str:
        """Undo an incomplete replacement. Return why etcd cannot start on this disk, if so."""
        directory = self._node.etcd_directory
        try:
            await asyncio.to_thread(roll_back_replacement, directory)
            await asyncio.to_thread(check_free_space, directory, is_replacement=False)
        except OSError as error:
            return error.strerror or str(error)
        return ""

    async def _wait_for_writable_disk(self) -> None:
        """Take part in the other voters' cold starts meanwhile."""
        retry_time = 0.0
        while True:
            if time.monotonic() > retry_time:
                if not await self._find_disk_error():
                    return
                retry_time = time.monotonic() + DISK_RETRY_SECONDS
            with suppress(HistoryConflictError):
                await self._exchange.poll_agreement()
            reports = {self._node.name: self._exchange.report, **self._exchange.voter_reports}
            self._node.set_etcd_unready_reason(describe_disk_errors(reports) or "etcd is starting")
            await asyncio.sleep(DISK_POLL_SECONDS)

    @property
    def _is_data_unusable(self) -> bool:
        return self._failed_start_count >= MAXIMUM_FAILED_START_COUNT

    def _read_disk(self) -> tuple[LogSummary | None, History | None]:
        """Return no log, as for an empty disk, if etcd cannot start from the data directory."""
        if self._is_data_unusable:
            logger.error("etcd_data_unusable", failed_start_count=self._failed_start_count)
            return None, None
        directory = self._node.etcd_directory
        with suppress(OSError):  # A disk that cannot be written may still have a readable log.
            sync_log(directory)
        try:
            log = None if is_replacement_pending(directory) else summarize_log(directory)
            return log, read_history(directory) if log and log.has_had_leader else None
        except (CorruptLogError, CorruptFileError, OSError) as error:
            logger.error("etcd_log_unreadable", error=str(error))
            return None, None

    async def _wait_for_start(self) -> EtcdStart | None:
        """Return as soon as one of the three ways to start is possible.

        Return None to report the log again, because etcd may have failed for a temporary reason.
        """
        retry_time = time.monotonic() + FAILED_START_RETRY_SECONDS
        rejoin_time = time.monotonic() + self._get_rejoin_delay_seconds()
        is_in_cold_start = False
        quorum = asyncio.create_task(self._wait_for_quorum())
        try:
            if self._failed_start_count and self._exchange.is_disk_current:
                # The error may come from a corrupt file, so a new copy of the data is better.
                await asyncio.wait([quorum], timeout=REJOIN_PREFERENCE_SECONDS)
                if quorum.done() and not await self._find_rejoin_error():
                    return await self._prepare_rejoin(quorum.result())
            while True:
                try:
                    logs = await self._exchange.poll_agreement()
                    reason = self._describe_wait(logs)
                except HistoryConflictError as error:
                    logs, reason = None, describe_history_conflict(error)
                    reason = describe_disk_errors(self._exchange.voter_reports) or reason
                if self._exchange.is_disk_current:
                    logger.info("etcd_restart")
                    return await self._prepare_restart()
                if logs is not None:
                    if needs_promotion_commit(logs, self._node.name):
                        await self._commit_promotion()
                        return None
                    if start := await self._prepare_cold_start(logs):
                        positions = {name: log.position for name, log in logs.items()}
                        logger.info("etcd_cold_start", positions=positions)
                        return start
                    if self._exchange.report.log and self._is_data_unusable:
                        return None
                    is_in_cold_start = self._node.name in logs and not self._exchange.excluded_names
                if not quorum.done():
                    await self._remove_vote_for_other_repair()
                if quorum.done() and is_in_cold_start and await self._is_still_voter():
                    # The quorum has committed the highest log, so this one can no longer win. As a
                    # voter, the member keeps its database, which may have to outvote another.
                    logger.info("etcd_late_start")
                    return await self._prepare_restart()
                if quorum.done() and time.monotonic() >= rejoin_time:
                    if not (reason := await self._find_rejoin_error()):
                        return await self._prepare_rejoin(quorum.result())
                    rejoin_time = time.monotonic() + DISK_RETRY_SECONDS
                    self._node.set_etcd_unready_reason(reason)
                    quorum = asyncio.create_task(self._wait_for_quorum())
                has_record = self._node.name in self._exchange.stop_records.node_names
                if (
                    self._is_data_unusable
                    and (has_record or _is_start_impossible(logs))
                    and time.monotonic() > retry_time
                ):
                    self._failed_start_count = 0
                    has_disk_errors = describe_disk_errors(self._exchange.voter_reports)
                    self._is_damage_tolerated = _is_start_impossible(logs) and not has_disk_errors
                    return None
                if time.monotonic() >= rejoin_time:
                    self._node.set_etcd_unready_reason(reason)
                await asyncio.sleep(POLL_SECONDS)
        finally:
            quorum.cancel()

    async def _remove_vote_for_other_repair(self) -> None:
        """Remove this member if it has no usable log, and a corrupt voter waits for that to stop.

        The damage can make the membership unreadable, and so prevent a rejoin. If both members
        stopped with their votes, they would be a quorum without logs, which no cold start accepts.
        """
        reports = self._exchange.voter_reports.values()
        if self._exchange.report.log is None and any(report.is_corrupt for report in reports):
            with suppress(MetadataUnavailableError):
                await etcd_members.remove_member(self._client, self._peer_url)

    async def _commit_promotion(self) -> None:
        logger.info("etcd_promotion_committed")
        self._exchange.withdraw_report()
        try:
            await asyncio.to_thread(commit_membership_changes, self._node.etcd_directory)
        except (CorruptLogError, OSError) as error:
            raise _DiskError(str(error)) from error

    def _get_rejoin_delay_seconds(self) -> float:
        """Each rejoin changes etcd's members twice, so one that keeps failing is slowed down."""
        exponent = min(self._failed_rejoin_count - MAXIMUM_FAILED_REJOIN_COUNT, 10)
        return min(2.0**exponent, MAXIMUM_REJOIN_DELAY_SECONDS) if exponent > 0 else 0.0

    async def _find_rejoin_error(self) -> str:
        """Return the unready reason if the member must not or cannot start empty now.

        A rejoin would discard the only database that can verify a copy. A cold start keeps it.
        """
        if (
            self._exchange.report.log
            and not self._exchange.excluded_names
            and await is_witness_missing(self._client)
            and await self._is_still_voter()
        ):
            return describe_unverified_copy(self._exchange.missing_names)
        return await self._find_space_error()

    async def _find_space_error(self) -> str:
        """Return the unready reason if the disk cannot take a second data directory."""
        try:
            await asyncio.to_thread(check_free_space, self._node.etcd_directory, True)
        except OSError as error:
            return describe_write_failure([self._node.name], error.strerror or str(error))
        return ""

    async def _is_still_voter(self) -> bool:
        log = self._exchange.report.log
        members = await etcd_members.list_members(self._client)
        voter_ids = {member.member_id for member in members if not member.is_learner}
        return log is not None and log.member_id in voter_ids & log.committed_voter_ids

    def _describe_wait(self, logs: Logs | None) -> str:
        if self._is_leaving:
            return describe_removal(self._node.name)
        has_run = self._exchange.membership.revision > 0
        if has_run and _is_start_impossible(logs):
            disk_errors = describe_disk_errors(self._exchange.voter_reports)
            return disk_errors or describe_unsafe_logs(logs or {})
        return describe_missing_quorum(self._exchange)

    async def _wait_for_quorum(self) -> Membership:
        """Return a membership from a running quorum in which this node is a voter."""
        metadata = EtcdStore(self._client, accepts_copies=True)
        while True:
            try:
                membership = await self._node.membership.refresh(metadata)
            except MetadataUnavailableError:
                self._is_leaving = False
            else:
                names = {node.name for node in membership.remaining_nodes}
                self._is_leaving = self._node.name not in names
                if not self._is_leaving:
                    return membership
            await asyncio.sleep(POLL_SECONDS)

    async def _prepare_restart(self) -> EtcdStart | None:
        """Return None if the member's files are damaged: a lagging voter would copy them."""
        directory, log = self._node.etcd_directory, self._exchange.report.log
        if get_local_version() != self._last_run_version:
            check_cluster_version(read_cluster_version(directory))
        problem = await find_damage(self._node, is_stopped=True)
        if problem and not self._is_damage_tolerated:
            logger.error("etcd_data_corrupt", path=str(directory), error=problem)
            self._failed_start_count = MAXIMUM_FAILED_START_COUNT
            return None
        adopt_unmarked_database(directory)
        member_id = log.member_id if log else None
        return EtcdStart({self._node.name: self._peer_url}, member_id=member_id, damage=problem)

    async def _prepare_cold_start(self, logs: Logs) -> EtcdStart | None:
        """Return None if the agreed `logs` do not let this node start."""
        if is_new_cluster(logs):
            return await self._prepare_new_cluster()
        plan = plan_cold_start(logs)
        if self._node.name in plan.starter_names:
            return await self._prepare_restart()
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

    async def _prepare_new_cluster(self) -> EtcdStart | None:
        membership, reports = self._exchange.membership, self._exchange.voter_reports.values()
        urls = {node.name: etcd_members.get_peer_url(node) for node in membership.voters}
        # A node that has seen the cluster run must not create an empty one in its place.
        if membership.revision > 0 or self._exchange.excluded_names or self._node.name not in urls:
            return None
        if any(report.disk_error for report in reports):  # Such a disk may have a log.
            return None
        check_cluster_version(min(parse_version(report.etcd_version) for report in reports))
        # A voter of a release before 0.3.0 uses this token.
        token, start_time = self._node.cluster_config.cluster_id, 0.0
        if all(wall_times := [report.wall_time for report in reports]):
            token = "".join(sorted(self._exchange.report.seen_report_ids))
            start_time = statistics.median(wall_times)
        await self._replace_data(start_time, has_source=False)
        return EtcdStart(urls, token)

    async def _prepare_rejoin(self, membership: Membership) -> EtcdStart:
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
        failed_count = self._failed_rejoin_count
        if failed_count and failed_count % MAXIMUM_FAILED_REJOIN_COUNT == 0:
            await replace_leader(self._client)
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

    async def _run_etcd(self, start: EtcdStart) -> None:
        node = self._node
        has_own_data = (node.etcd_directory / "member").exists()
        has_crashed = has_own_data and self._failed_start_count > 0
        self._exchange.stop_records.pop_record(node.name)
        self._exchange.report.is_etcd_running = True
        create_run_marker(node)
        self._last_run_version, self._is_damage_tolerated = get_local_version(), False
        self._witnesses.set_start_damage(start.damage)
        monitor = MemberMonitor(
            node, self._client, self._exchange, self._witnesses, has_crashed, start.member_id
        )
        async with run_etcd(
            node.cluster_config, node.config, node.etcd_directory, start
        ) as process:
            task = asyncio.create_task(monitor.run())
            process_exit = asyncio.create_task(asyncio.to_thread(process.wait))
            try:
                await asyncio.wait([task, process_exit], return_when=asyncio.FIRST_COMPLETED)
            finally:
                task.cancel()
                if monitor.has_voted:  # Also at a shutdown, whose stop record needs usable data.
                    self._failed_start_count = 0
            cause = task.result() if task.done() else None
            if cause:
                logger.warning("etcd_stopping", cause=cause)
            if cause not in (None, StopCause.STALLED_CONNECTIONS):
                clear_run_marker(node)
        if cause is None:
            logger.error("etcd_exited", exit_status=process.returncode)
        if monitor.has_voted:
            self._failed_rejoin_count = 0
        if cause is None and process.returncode == REMOVED_MEMBER_EXIT_STATUS:
            clear_run_marker(node)
        if is_replacement_pending(node.etcd_directory):
            return  # The previous data comes back, and this run says nothing about it.
        # A negative status is a signal, which says nothing about the data.
        if cause is None and process.returncode > 0 and (has_own_data or monitor.has_voted):
            is_repeated = has_own_data and not monitor.has_voted
            self._failed_start_count = self._failed_start_count + 1 if is_repeated else 1
        else:
            is_corrupt = cause is StopCause.CORRUPTION
            self._failed_start_count = MAXIMUM_FAILED_START_COUNT if is_corrupt else 0

    async def _replace_data(self, start_time: float, has_source: bool) -> None:
        """Give the member an empty directory, for the history that began at `start_time`."""
        directory = self._node.etcd_directory
        if reason := await self._find_space_error():
            self._node.set_etcd_unready_reason(reason)
            await asyncio.sleep(DISK_RETRY_SECONDS)
            raise _DiskError(reason)
        try:
            await asyncio.to_thread(begin_replacement, directory, start_time)
            if not has_source:  # No voter's log has had a leader, so there is no data to keep.
                await asyncio.to_thread(commit_replacement, directory)
        except OSError as error:
            raise _DiskError(str(error)) from error


def _is_start_impossible(logs: Logs | None) -> bool:
    """Return whether all voters have agreed on `logs`, and no safe choice of them can start."""
    return logs is not None and not plan_cold_start(logs).starter_names
