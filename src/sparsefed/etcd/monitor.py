"""Watching a running etcd member: its promotion, its quorum and its database."""

import asyncio
import time
from contextlib import aclosing, suppress
from enum import StrEnum
from functools import partial

import msgspec
import structlog

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.cluster.node.checksummed_json import CorruptFileError
from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.migration.split_keys import list_split_keys
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.etcd import members as etcd_members
from sparsefed.etcd.catch_up import CatchUpWatch, StalledCatchUpError, StallRestart
from sparsefed.etcd.compaction import compact_history
from sparsefed.etcd.comparison.database_witnesses import DatabaseWitnesses, is_witness_missing
from sparsefed.etcd.comparison.verification import (
    CorruptMemberError,
    VerificationProgress,
    scrub_member,
    verify_learner,
)
from sparsefed.etcd.files.data_directory import (
    commit_replacement,
    is_replacement_pending,
    may_have_received_database,
    read_database_inode,
)
from sparsefed.etcd.files.history import (
    read_history,
    read_history_times,
    repair_start_time,
    save_vote_time,
)
from sparsefed.etcd.files.log import CorruptLogError
from sparsefed.etcd.files.log_scrub import scrub_log
from sparsefed.etcd.process import get_quota_bytes
from sparsefed.etcd.quota import QuotaAlarm, is_database_sparse
from sparsefed.etcd.start.report_exchange import ReportExchange
from sparsefed.etcd.start.reports import Report
from sparsefed.etcd.start.unready_reasons import describe_missing_quorum, describe_unverified_copy
from sparsefed.etcd.versions import has_peer_timeouts
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError

POLL_SECONDS = 0.05
HEALTHY_POLL_SECONDS = 1.0
# At a lower rate of writes, nearly all are lease renewals, so no device waits for the readiness.
IDLE_REVISIONS_PER_SECOND = 2
IDLE_POLL_SECONDS = 3.0
# Longer than an election, so that running members stop only if they cannot recover by themselves.
STOP_DELAY_ELECTION_TIMEOUTS = 4
# Enough for a stopped voter to give up its vote.
CORRUPT_STOP_TIMEOUT_SECONDS = 10.0
# From the arrival of the leader's database to a learner's first answer.
LEARNER_START_SECONDS = 1.0

logger = structlog.get_logger()


class StopCause(StrEnum):
    COLD_START = "cold_start"
    CORRUPTION = "corruption"
    REMOVAL = "removal"
    SILENT_LEARNER = "silent_learner"
    STALLED_CATCH_UP = "stalled_catch_up"
    STALLED_CONNECTIONS = "stalled_connections"


class MemberMonitor:
    """Watches one run of etcd, and keeps the node's unready reason current."""

    def __init__(
        self,
        node: Node,
        client: EtcdClient,
        exchange: ReportExchange,
        witnesses: DatabaseWitnesses,
        has_crashed: bool,
        member_id: int | None = None,
        can_restart_learner: bool = False,
        stall_restart: StallRestart | None = None,
    ) -> None:
        self._stall_restart = stall_restart
        self._can_restart_learner = can_restart_learner
        self._may_defragment = True
        self._copy_time: float | None = None
        self.has_voted = False
        self._has_crashed = has_crashed
        self._member_id = member_id
        self._witnesses = witnesses
        self._revision = 0
        self._database_inode: int | None = None
        self._progress = VerificationProgress()
        self._node = node
        self._client = client
        self._exchange = exchange
        self._address = node.config.get_peer_address(PeerService.ETCD_CLIENT)
        self._local_client = node.create_etcd_client([self._address])
        self._alarm = QuotaAlarm(self._local_client, get_quota_bytes(node.cluster_config))
        self._disconnected_names: set[str] = set()
        """The voters that were unreachable at some time since the member last had a quorum."""
        self._is_copy_pending = False
        """Whether the member's database, or one that every result needs, is not yet verified."""
        self._excluded_names: set[str] = set()
        """The voters that the operator has excluded since the database was last seen verified."""

    async def run(self, start_check_seconds: float = 0.0) -> StopCause:
        """Return when the member must stop."""
        report = self._exchange.report
        try:
            async with aclosing(self._local_client), asyncio.TaskGroup() as tasks:
                jobs = (
                    self._scrub_each_database(tasks),
                    scrub_log(self._node, self._witnesses.check_request, start_check_seconds),
                    self._witnesses.watch_start_damage(),
                    compact_history(self._local_client, self._node.is_quorum_slow),
                    CatchUpWatch(self._local_client, self._client, self._node.etcd_directory).run(
                        self._stall_restart,
                        lambda: self.has_voted,
                        self._is_check_overdue,
                        lambda: self._revision,
                    ),
                )
                background_tasks = [tasks.create_task(job) for job in jobs]
                cause = await self._poll_member()
                for task in background_tasks:
                    task.cancel()
        except* StalledCatchUpError:
            cause = StopCause.STALLED_CATCH_UP
        except* (CorruptMemberError, CorruptLogError, CorruptFileError) as errors:
            path = str(self._node.etcd_directory)
            logger.error("etcd_data_corrupt", path=path, error=str(errors.exceptions[0]))
            cause = StopCause.CORRUPTION
        # A task group replaces a cancellation with a task's error. The next report must then stay.
        if cause is StopCause.CORRUPTION and self._exchange.report is report:
            self._node.set_etcd_unready_reason("the etcd member is corrupt")
            with suppress(MetadataUnavailableError, TimeoutError):
                async with asyncio.timeout(CORRUPT_STOP_TIMEOUT_SECONDS):
                    await self._wait_for_other_repairs()
            self._exchange.withdraw_report()
        return cause

    def _is_check_overdue(self) -> bool:
        age_seconds = time.monotonic() - self._node.state.etcd_check_time
        return bool(age_seconds > IDLE_POLL_SECONDS + HEALTHY_POLL_SECONDS)

    async def _wait_for_other_repairs(self) -> None:
        """A damaged member and its copies stop one at a time, so that each finds a quorum."""
        self._exchange.report.is_corrupt, own_name = True, self._node.name
        while True:
            members = await etcd_members.list_members(self._client)
            urls = {member.peer_url for member in members if not member.is_learner}
            reports = await self._exchange.collect_reports()
            nodes = self._exchange.membership.voters
            names = {node.name for node in nodes if etcd_members.get_peer_url(node) in urls}
            if own_name not in names or all(
                (report := reports.get(name))
                and report.is_etcd_running
                and not (report.is_corrupt and name < own_name)
                for name in names
            ):
                return
            await asyncio.sleep(POLL_SECONDS)

    async def _scrub_each_database(self, tasks: asyncio.TaskGroup) -> None:
        """A voter that is far behind gets the leader's file, with any damage that it has."""
        while True:
            progress = self._refresh_progress()
            scrub = tasks.create_task(
                scrub_member(
                    self._client,
                    self._address,
                    list_split_keys,
                    self._witnesses,
                    self._has_crashed,
                    partial(self._record_scrub, self._database_inode),
                )
            )
            try:
                while self._refresh_progress() is progress:
                    await asyncio.sleep(HEALTHY_POLL_SECONDS)
            finally:
                scrub.cancel()

    async def _record_scrub(self, inode: int | None, progress: VerificationProgress) -> None:
        if not self._witnesses.is_own_database_verified():
            await self._accept_copy(inode, progress)
        self._node.record_scrub()
        if not self._witnesses.is_own_database_verified():  # The error makes the next pass early.
            raise MetadataUnavailableError("too few voters have confirmed the member's database")

    async def _accept_copy(self, inode: int | None, progress: VerificationProgress) -> None:
        """Make a copy a witness if a member other than its source has confirmed it, or none can."""
        if not await self._witnesses.check_own_database():
            raise MetadataUnavailableError("the member's files have failed their check")
        addresses = progress.agreeing_addresses or set()
        members = await etcd_members.list_members(self._client)
        urls = {member.peer_url for member in members if not member.is_learner}
        urls -= {
            etcd_members.get_peer_url(node)
            for node in self._exchange.list_possible_voters()
            if node.get_peer_address(PeerService.ETCD_CLIENT) in {self._address, *addresses}
        }
        if (
            not urls
            or len(addresses & await self._witnesses.list_verified_addresses()) > 1
            or urls <= await self._list_lost_urls()
        ):
            self._witnesses.mark_own_database(inode)

    async def _list_lost_urls(self) -> set[str]:
        """Return the peer URLs of the voters that are excluded, or stopped without usable data."""
        reports = await self._exchange.collect_reports()
        names = self._excluded_names - reports.keys()
        names |= {
            name for name, report in reports.items() if _is_waiting(report) and not report.log
        }
        nodes = self._exchange.list_possible_voters()
        return {etcd_members.get_peer_url(node) for node in nodes if node.name in names}

    def _refresh_progress(self) -> VerificationProgress:
        """Return the same object until etcd replaces its database file."""
        inode = read_database_inode(self._node.etcd_directory)
        if inode != self._database_inode:
            if self._database_inode is not None:
                self._witnesses.check_request.set()
            self._database_inode, self._progress = inode, VerificationProgress()
        return self._progress

    async def _verify_database(self, has_vote: bool = False) -> None:
        """Return when every key of the member's current database file has been verified."""
        progress = None
        while self._refresh_progress() is not progress:
            progress = self._progress
            await verify_learner(
                self._client,
                self._address,
                list_split_keys,
                progress,
                self._witnesses,
                has_vote,
            )

    async def _complete_replacement(self, has_vote: bool) -> None:
        """Verify the data that the member has copied, and only then delete its previous data."""
        directory = self._node.etcd_directory
        await self._verify_database(has_vote)
        if not self._witnesses.is_own_database_verified():
            await self._accept_copy(self._database_inode, self._progress)
        try:
            await asyncio.to_thread(commit_replacement, directory)
        except OSError as error:
            raise MetadataUnavailableError(f"cannot delete the previous data: {error}") from error

    async def _poll_member(self) -> StopCause:
        election_seconds = self._node.cluster_config.election_timeout_seconds
        stop_time = None
        while True:
            check_time = time.monotonic()
            cause = await self._find_stop_cause()
            if cause is None:
                stop_time = None
            elif cause is StopCause.SILENT_LEARNER:
                return cause
            elif stop_time is None:
                stop_time = check_time + STOP_DELAY_ELECTION_TIMEOUTS * election_seconds
                if time.monotonic() > stop_time and self._is_quorum_stopped(cause):
                    return cause
            elif time.monotonic() > stop_time:
                return cause
            is_connected = self.has_voted and not self._disconnected_names and cause is None
            is_connected &= not self._is_copy_pending
            if not is_connected:
                await asyncio.sleep(POLL_SECONDS)
            elif (
                not await self._poll_connected_member()
                # Another read would only time out too, and prolong the outage.
                and await self._exchange.is_cold_start_requested()
                and self._is_quorum_stopped(StopCause.COLD_START)
            ):
                return StopCause.COLD_START

    def _is_quorum_stopped(self, cause: StopCause) -> bool:
        """Return whether too few members are running for any election to succeed."""
        reports = self._exchange.voter_reports.values()
        waiting_count = sum(map(_is_waiting, reports))
        return cause is StopCause.COLD_START and 2 * waiting_count > len(reports)

    async def _poll_connected_member(self) -> bool:
        """Return True once the member has got a copy, or False once it has lost its quorum.

        No other member is asked.
        """
        seconds = HEALTHY_POLL_SECONDS
        with suppress(MetadataUnavailableError):
            while True:
                idle_revision = self._revision + IDLE_REVISIONS_PER_SECOND * seconds
                await asyncio.sleep(seconds)
                await self._check_member()
                if self._is_copy_pending:
                    return True
                is_idle = self._revision <= idle_revision
                seconds = IDLE_POLL_SECONDS if is_idle else HEALTHY_POLL_SECONDS
                self._exchange.excluded_names = frozenset()
        self._node.set_etcd_unready_reason("waiting for a metadata quorum")
        return False

    async def _find_stop_cause(self) -> StopCause | None:
        self._refresh_progress()
        try:
            members = await etcd_members.list_members(self._client)
        except MetadataUnavailableError:
            is_cold_start_requested = await self._exchange.is_cold_start_requested()
            self._node.set_etcd_unready_reason(describe_missing_quorum(self._exchange))
            self._disconnected_names.update(self._exchange.missing_names)
            if is_cold_start_requested:
                return StopCause.COLD_START
        else:
            # A member with an empty log knows no peer that could tell it of its removal.
            if self._member_id not in {None, *(member.member_id for member in members)}:
                return StopCause.REMOVAL
            await self._advance_member(members)
            if await self._is_learner_silent(members):
                return StopCause.SILENT_LEARNER
            if self._is_copy_pending and await self._needs_stopped_witness():
                return StopCause.COLD_START
        return StopCause.STALLED_CONNECTIONS if await self._has_stalled_connections() else None

    async def _is_learner_silent(self, members: list[etcd_members.EtcdMember]) -> bool:
        """etcd serves clients only once it has applied an entry that it proposes at its start.

        If the leader's database already contains that entry, etcd waits 6 s for its timeout.
        """
        is_learner = any(item.is_learner and item.member_id == self._member_id for item in members)
        if not (self._can_restart_learner and is_learner and self._database_inode):
            return False
        if self._copy_time is None:
            if may_have_received_database(self._node.etcd_directory):
                self._copy_time = time.monotonic()
            return False
        if await etcd_members.fetch_applied_index(self._client, self._node.config):
            self._can_restart_learner = False
            return False
        return time.monotonic() > self._copy_time + LEARNER_START_SECONDS

    async def _needs_stopped_witness(self) -> bool:
        """Return whether only a voter that waits for a cold start can verify a copy."""
        try:
            is_needed = await is_witness_missing(self._client)
        except MetadataUnavailableError:
            return False
        is_requested = is_needed and await self._exchange.is_cold_start_requested()
        missing_names = self._exchange.missing_names if is_needed else []
        self._node.set_etcd_unready_reason(describe_unverified_copy(missing_names))
        reports = self._exchange.voter_reports.values()
        return is_requested and any(_is_waiting(report) and report.log for report in reports)

    async def _has_stalled_connections(self) -> bool:
        """Without timeouts, etcd waits after a partition for TCP's next retransmission."""
        if not (self.has_voted and self._disconnected_names) or has_peer_timeouts():
            return False
        reports = await self._exchange.collect_reports()
        names = self._disconnected_names & reports.keys()
        return any(reports[name].is_etcd_running for name in names)

    async def _advance_member(self, members: list[etcd_members.EtcdMember]) -> None:
        """Verify and promote the member, as far as it needs that, while `members` have a quorum."""
        self._excluded_names |= self._exchange.excluded_names
        self._exchange.excluded_names = frozenset()
        peer_url = etcd_members.get_peer_url(self._node.config)
        try:
            for member in members:
                if member.peer_url == peer_url and member.is_learner:
                    await self._complete_replacement(has_vote=False)
                    await self._promote_learner(member.member_id)
            if is_replacement_pending(self._node.etcd_directory):
                await self._complete_replacement(has_vote=True)
            await self._check_member()
        except MetadataUnavailableError:
            self._node.set_etcd_unready_reason("the etcd member is catching up")

    async def _promote_learner(self, member_id: int) -> None:
        """remove-node marks a node as leaving before it removes the member that it finds."""
        metadata = EtcdStore(self._client, accepts_copies=True)
        membership = await self._node.membership.refresh(metadata)
        if any(node.name == self._node.name for node in membership.remaining_nodes):
            await etcd_members.promote_learner(self._client, member_id)
        else:  # etcd admits one learner, so an interrupted removal would block every other rejoin.
            await etcd_members.remove_member_by_id(self._client, member_id)

    async def _adopt_history(self) -> None:
        """Give a new cluster the membership that its voters have agreed on, and report both."""
        metadata, node = EtcdStore(self._client, accepts_copies=True), self._node
        (entry,) = await metadata.read([MEMBERSHIP_KEY])
        with suppress(OSError):  # A full disk must not keep the member from voting.
            if not read_history_times(node.etcd_directory).start_time:
                reports = (await self._exchange.collect_reports()).values()
                histories = [report.running_history or report.history for report in reports]
                repair_start_time(node.etcd_directory, histories)
            save_vote_time(node.etcd_directory)
        history = await asyncio.to_thread(read_history, node.etcd_directory)
        if entry is None:
            puts = {MEMBERSHIP_KEY: msgspec.json.encode(self._exchange.membership)}
            await metadata.transact({MEMBERSHIP_KEY: 0}, puts)
        self._exchange.membership = await node.membership.refresh(metadata)
        self._exchange.report.running_history = history

    async def _check_member(self) -> None:
        start_time = time.monotonic()
        status = await etcd_members.fetch_member_status(self._local_client)
        self._node.state.etcd_commit_index = self._exchange.report.commit_index = (
            status.commit_index
        )
        if not self.has_voted:
            await self._adopt_history()
        else:  # The file may be lost while the member runs.
            with suppress(OSError):
                repair_start_time(
                    self._node.etcd_directory, [self._exchange.report.running_history]
                )
        is_stalled = status.revision == self._revision  # Not even the lease has been renewed.
        self.has_voted, self._revision = True, status.revision
        self._disconnected_names.clear()
        if status.has_errors and (member_ids := await self._alarm.list_member_ids()):
            self._node.set_etcd_unready_reason(self._alarm.unready_reason)
            if not await self._alarm.shrink_database(self._witnesses.keep_verification()):
                return
            for member_id in member_ids:
                await self._alarm.clear_member_alarm(member_id)
        elif self._may_defragment and is_database_sparse(status):
            self._may_defragment = False  # A failure, as on a full disk, is not repeated.
            await self._alarm.defragment_database(self._witnesses.keep_verification())
            logger.info("etcd_defragmented", previous_bytes=status.file_bytes)
        await self._check_copies(is_stalled)
        self._node.state.etcd_check_time = start_time

    async def _check_copies(self, is_stalled: bool) -> None:
        """Keep the node unready while its member is no witness, or no result can be confirmed."""
        is_pending = self._has_unverified_copy()
        if not is_pending and (is_stalled or self._is_copy_pending):
            with suppress(MetadataUnavailableError):
                is_pending = await is_witness_missing(self._client)
        if not is_pending:
            self._excluded_names.clear()
            self._node.set_etcd_unready_reason("")
        elif not self._is_copy_pending:
            self._node.set_etcd_unready_reason(describe_unverified_copy([]))
        self._is_copy_pending = is_pending

    def _has_unverified_copy(self) -> bool:
        """A database that the member has built from its own log needs no comparison."""
        directory, witnesses = self._node.etcd_directory, self._witnesses
        inode = read_database_inode(directory)
        if not (witnesses.is_own_database_verified() or may_have_received_database(directory)):
            witnesses.mark_own_database(inode)
        return not witnesses.is_own_database_verified()


def _is_waiting(report: Report) -> bool:
    """Return whether the node's member is stopped, and `report` describes its disk."""
    return report.report_id is not None and not report.is_etcd_running
