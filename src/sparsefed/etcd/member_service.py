"""Keeps a voter's etcd member running, and never from an old disk.

It repeats three stages: it reports the stopped member's log to the other voters, it waits until
member_decision.py allows a start, and it runs etcd until that exits or its monitor stops it.
"""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass

import aiohttp
import structlog

from sparsefed.cluster.node.checksummed_json import CorruptFileError
from sparsefed.cluster.node.membership import Membership
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd import members as etcd_members
from sparsefed.etcd.catch_up import StallRestart
from sparsefed.etcd.comparison.database_witnesses import DatabaseWitnesses, is_witness_missing
from sparsefed.etcd.files.data_directory import (
    adopt_unmarked_database,
    check_free_space,
    is_replacement_pending,
    roll_back_replacement,
)
from sparsefed.etcd.files.history import History, read_history
from sparsefed.etcd.files.log import (
    CorruptLogError,
    LogSummary,
    commit_membership_changes,
    summarize_log,
    sync_log,
)
from sparsefed.etcd.files.log_scrub import find_damage
from sparsefed.etcd.files.run_marker import (
    clear_run_marker,
    create_run_marker,
    is_log_of_last_run,
)
from sparsefed.etcd.monitor import MemberMonitor, StopCause
from sparsefed.etcd.process import EtcdStart, run_etcd
from sparsefed.etcd.start.cold_start import Logs, is_new_cluster, plan_cold_start
from sparsefed.etcd.start.empty_starts import (
    DISK_RETRY_SECONDS,
    POLL_SECONDS,
    DiskError,
    EmptyStarts,
)
from sparsefed.etcd.start.member_decision import (
    MAXIMUM_FAILED_START_COUNT,
    TRANSITIONS,
    Facts,
    Step,
    is_start_impossible,
    select_step,
)
from sparsefed.etcd.start.report_exchange import ReportExchange
from sparsefed.etcd.start.reports import HistoryConflictError
from sparsefed.etcd.start.unready_reasons import (
    describe_disk_errors,
    describe_history_conflict,
    describe_missing_quorum,
    describe_removal,
    describe_unsafe_logs,
    describe_unverified_copy,
)
from sparsefed.etcd.versions import (
    EtcdVersion,
    check_cluster_version,
    get_local_version,
    read_cluster_version,
)
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError

RESTART_DELAY_SECONDS = 0.5
DISK_POLL_SECONDS = 0.2
FAILED_START_RETRY_SECONDS = 20.0
REJOIN_PREFERENCE_SECONDS = 2.0
REMOVED_MEMBER_EXIT_STATUS = 0

logger = structlog.get_logger()


@dataclass
class _Wait:
    """The timers of one wait for a start, and the latest outcomes of its steps."""

    quorum: asyncio.Task[Membership]
    rejoin_time: float
    retry_time: float
    logs: Logs | None = None
    unready_reason: str = ""
    is_in_cold_start: bool = False
    is_still_voter: bool = False
    rejoin_error: str = ""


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
        self._exchange = exchange
        self._empty_starts = EmptyStarts(node, client, session, exchange)
        self._peer_url = etcd_members.get_peer_url(node.config)
        self._failed_start_count = 0
        """Consecutive starts from the node's own data that ended with an error status."""
        self._stall_count = 0
        """The consecutive runs that have ended with a stalled catch-up, without a vote between."""
        self._stop_time = 0.0
        self._last_run_version: EtcdVersion | None = None
        self._is_damage_tolerated = False
        """Whether the next start may use a damaged database, because no other start is possible."""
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
            except (MetadataUnavailableError, DiskError) as error:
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
        """Return as soon as a start is safe, or return None to report the log again."""
        wait = _Wait(
            quorum=asyncio.create_task(self._wait_for_quorum()),
            rejoin_time=time.monotonic() + self._empty_starts.get_rejoin_delay_seconds(),
            retry_time=time.monotonic() + FAILED_START_RETRY_SECONDS,
        )
        step = Step.BEGIN
        try:
            while (step := select_step(step, self._collect_facts(wait))) in TRANSITIONS:
                if start := await self._run_step(step, wait):
                    return start
            return await self._run_last_step(step, wait)
        finally:
            wait.quorum.cancel()

    def _collect_facts(self, wait: _Wait) -> Facts:
        exchange, now = self._exchange, time.monotonic()
        return Facts(
            node_name=self._node.name,
            failed_start_count=self._failed_start_count,
            has_log=exchange.report.log is not None,
            has_stop_record=self._node.name in exchange.stop_records.node_names,
            is_disk_current=exchange.is_disk_current,
            has_quorum=wait.quorum.done(),
            logs=wait.logs,
            is_in_cold_start=wait.is_in_cold_start,
            is_other_voter_corrupt=any(item.is_corrupt for item in exchange.voter_reports.values()),
            is_still_voter=wait.is_still_voter,
            can_rejoin=not wait.rejoin_error,
            is_rejoin_due=now >= wait.rejoin_time,
            is_retry_due=now > wait.retry_time,
        )

    async def _run_step(self, step: Step, wait: _Wait) -> EtcdStart | None:
        """Record the outcome in `wait`. Only a cold start has a result."""
        match step:
            case Step.AWAIT_QUORUM:
                await asyncio.wait([wait.quorum], timeout=REJOIN_PREFERENCE_SECONDS)
            case Step.POLL_VOTERS:
                wait.logs, wait.unready_reason = await self._poll_voters()
            case Step.TRY_COLD_START:
                assert wait.logs is not None
                if start := await self._prepare_cold_start(wait.logs):
                    positions = {name: log.position for name, log in wait.logs.items()}
                    logger.info("etcd_cold_start", positions=positions)
                    return start
                has_log = self._node.name in wait.logs
                wait.is_in_cold_start = has_log and not self._exchange.excluded_names
            case Step.REMOVE_VOTE:
                with suppress(MetadataUnavailableError):
                    await etcd_members.remove_member(self._client, self._peer_url)
            case Step.CHECK_VOTE:
                wait.is_still_voter = await self._is_still_voter()
            case Step.CHECK_REJOIN | Step.CHECK_EARLY_REJOIN:
                wait.rejoin_error = await self._find_rejoin_error()
            case Step.DEFER_REJOIN:
                wait.rejoin_time = time.monotonic() + DISK_RETRY_SECONDS
                self._node.set_etcd_unready_reason(wait.rejoin_error)
                wait.quorum = asyncio.create_task(self._wait_for_quorum())
            case Step.SLEEP:
                if time.monotonic() >= wait.rejoin_time:
                    self._node.set_etcd_unready_reason(wait.unready_reason)
                await asyncio.sleep(POLL_SECONDS)
        return None

    async def _run_last_step(self, step: Step, wait: _Wait) -> EtcdStart | None:
        match step:
            case Step.RESTART:
                logger.info("etcd_restart")
                return await self._prepare_restart()
            case Step.START_LATE:
                logger.info("etcd_late_start")
                return await self._prepare_restart()
            case Step.REJOIN:
                return await self._empty_starts.prepare_rejoin(wait.quorum.result())
            case Step.COMMIT_PROMOTION:
                await self._commit_promotion()
            case Step.RETRY_OWN_DATA:
                self._failed_start_count = 0
                has_disk_errors = describe_disk_errors(self._exchange.voter_reports)
                self._is_damage_tolerated = is_start_impossible(wait.logs) and not has_disk_errors
        return None

    async def _poll_voters(self) -> tuple[Logs | None, str]:
        """Return the agreed logs, if there are any, and the unready reason."""
        try:
            logs = await self._exchange.poll_agreement()
        except HistoryConflictError as error:
            disk_errors = describe_disk_errors(self._exchange.voter_reports)
            return None, disk_errors or describe_history_conflict(error)
        return logs, self._describe_wait(logs)

    async def _commit_promotion(self) -> None:
        logger.info("etcd_promotion_committed")
        self._exchange.withdraw_report()
        try:
            await asyncio.to_thread(commit_membership_changes, self._node.etcd_directory)
        except (CorruptLogError, OSError) as error:
            raise DiskError(str(error)) from error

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
        return await self._empty_starts.find_space_error()

    async def _is_still_voter(self) -> bool:
        log = self._exchange.report.log
        members = await etcd_members.list_members(self._client)
        voter_ids = {member.member_id for member in members if not member.is_learner}
        return log is not None and log.member_id in voter_ids & log.committed_voter_ids

    def _describe_wait(self, logs: Logs | None) -> str:
        if self._is_leaving:
            return describe_removal(self._node.name)
        has_run = self._exchange.membership.revision > 0
        if has_run and is_start_impossible(logs):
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
        start_time = time.monotonic()
        problem = await find_damage(self._node, is_stopped=True)
        seconds = 0.0 if problem else time.monotonic() - start_time
        if problem and not self._is_damage_tolerated:
            logger.error("etcd_data_corrupt", path=str(directory), error=problem)
            self._failed_start_count = MAXIMUM_FAILED_START_COUNT
            return None
        adopt_unmarked_database(directory)
        member_id = log.member_id if log else None
        return EtcdStart({self._node.name: self._peer_url}, None, member_id, problem, seconds)

    async def _prepare_cold_start(self, logs: Logs) -> EtcdStart | None:
        """Return None if the agreed `logs` do not let this node start."""
        if is_new_cluster(logs):
            return await self._empty_starts.prepare_new_cluster()
        plan = plan_cold_start(logs)
        if self._node.name in plan.starter_names:
            return await self._prepare_restart()
        return await self._empty_starts.prepare_cold_start(plan)

    def _describe_stall_restart(self) -> StallRestart | None:
        if not self._stall_count or (log := self._exchange.report.log) is None:
            return None
        return StallRestart(log.position[1], time.monotonic() - self._stop_time, self._stall_count)

    async def _run_etcd(self, start: EtcdStart, is_learner_restart: bool = False) -> None:
        node = self._node
        has_own_data = (node.etcd_directory / "member").exists()
        has_crashed = has_own_data and self._failed_start_count > 0 and not is_learner_restart
        self._exchange.stop_records.pop_record(node.name)
        self._exchange.report.is_etcd_running = True
        create_run_marker(node)
        self._last_run_version, self._is_damage_tolerated = get_local_version(), False
        self._witnesses.set_start_damage(start.damage)
        monitor = MemberMonitor(
            node,
            self._client,
            self._exchange,
            self._witnesses,
            has_crashed,
            start.member_id,
            can_restart_learner=not is_learner_restart,
            stall_restart=self._describe_stall_restart() if has_own_data else None,
        )
        async with run_etcd(
            node.cluster_config, node.config, node.etcd_directory, start
        ) as process:
            task = asyncio.create_task(monitor.run(start.check_seconds))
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
            if cause not in (None, StopCause.STALLED_CATCH_UP, StopCause.STALLED_CONNECTIONS):
                clear_run_marker(node)
            if cause in (
                StopCause.COLD_START,
                StopCause.SILENT_LEARNER,
                StopCause.STALLED_CATCH_UP,
            ):
                process.kill()  # It has no leadership to transfer, and ignores SIGTERM for long.
        if cause is StopCause.SILENT_LEARNER:  # Without a vote, it may start from any disk.
            await self._run_etcd(start, is_learner_restart=True)
            return
        if cause is None:
            logger.error("etcd_exited", exit_status=process.returncode)
        if monitor.has_voted:
            self._empty_starts.failed_rejoin_count = 0
        if monitor.has_voted or cause is not StopCause.STALLED_CATCH_UP:
            self._stall_count = 0
        self._stall_count += cause is StopCause.STALLED_CATCH_UP
        self._stop_time = time.monotonic()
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
