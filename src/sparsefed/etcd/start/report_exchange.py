"""How voters without a quorum agree on the logs that a cold start is based on.

A node with a stopped etcd publishes a report with a new random id. It polls the other voters and
publishes the ids that it saw. It acts only once every voter has published exactly the same ids. A
node that restarts has a new id, and so cancels every decision that was based on its old report.

The same port moves stop records, with which a voter starts without such an agreement.
"""

import asyncio
import secrets
import time

import aiohttp
from aiohttp import web

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.node.peers import (
    CONNECTION_TIMEOUT_SECONDS,
    TIMEOUT_SECONDS,
    Response,
    call_peer,
)
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd.files.history import History
from sparsefed.etcd.files.log import LogSummary
from sparsefed.etcd.start.cold_start import Logs
from sparsefed.etcd.start.reports import (
    HistoryConflictError,
    Report,
    Reports,
    WitnessRecord,
    select_logs,
    select_membership,
)
from sparsefed.etcd.start.stop_records import RecordTransfer, StopRecords
from sparsefed.etcd.versions import get_local_version
from sparsefed.operations.json_bodies import create_json_response, read_json_body

REPORT_PATH = "/v1/report"
EXCLUSIONS_PATH = "/v1/exclusions"
TRANSFER_PATH = "/v1/stop-records/transfer"
WITNESS_PATH = "/v1/witness"
CLAIM_PATH = "/v1/stop-records/claim"
# A timeout loses the record. Two of them fit in the time that the supervisor allows for a stop.
HOLDER_TIMEOUT_SECONDS = 4.0
# The operator accepts a loss for one start, not for one that becomes possible at any later time.
EXCLUSION_SECONDS = 120.0


class ReportExchange:
    def __init__(self, node: Node, session: aiohttp.ClientSession) -> None:
        membership = node.membership
        self.report = Report(membership=membership.load(), wall_time=time.time())
        self.membership = membership.load()
        """The best of the last poll. Unlike the node's cache, it may be of another history."""
        self.excluded_names: frozenset[str] = frozenset()
        """Missing voters that the operator has chosen to start without."""
        self.missing_names: list[str] = []
        self.voter_reports: Reports = {}
        """The answers to the last poll, by node name."""
        self.stop_records = StopRecords()
        self._exclusion_end_time = 0.0
        self._node_name = node.name
        self._membership = membership
        self._reported_voters: set[NodeConfig] = set()
        self._session = session
        self._configured_nodes = node.cluster_config.nodes

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(REPORT_PATH, self._handle_report),
            web.put(EXCLUSIONS_PATH, self._handle_exclusions),
            web.put(TRANSFER_PATH, self._handle_transfer),
            web.put(CLAIM_PATH, self._handle_claim),
        ]

    def list_possible_voters(self) -> list[NodeConfig]:
        """Any list of voters may be old, so this includes those that other nodes have reported."""
        return list(dict.fromkeys([*self._membership.list_known_voters(), *self._reported_voters]))

    @property
    def is_disk_current(self) -> bool:
        """Whether this node holds its own stop record, and the published log matches it."""
        record = self.stop_records.get_record(self._node_name)
        return record is not None and record == self.report.log

    def publish_log(
        self, log: LogSummary | None, history: History | None = None, disk_error: str = ""
    ) -> None:
        """Publish a new report. The log must not change until this node acts or withdraws."""
        self.report = Report(
            membership=self._membership.load(),
            report_id=secrets.token_hex(8),
            log=log,
            wall_time=time.time(),
            history=history,
            etcd_version=str(get_local_version()),
            disk_error=disk_error,
        )

    def withdraw_report(self) -> None:
        self.report = Report(membership=self._membership.load(), wall_time=time.time())

    async def poll_agreement(self) -> Logs | None:
        """Return the result of `select_logs` if all voters have seen the same reports.

        Return None if `is_disk_current`, which a stop record from another voter can make true.
        """
        reports = await self.collect_reports()
        await self._claim_stop_record(reports)
        report_ids = frozenset(report.report_id for report in reports.values() if report.report_id)
        if self.is_disk_current or self.missing_names or len(report_ids) < len(reports):
            return None
        if self.report.seen_report_ids != report_ids and not self.excluded_names:
            await asyncio.gather(*map(self._check_witness, self._list_non_voters()))
        # Any member may start from now on. And one that the plan leaves out must not start from
        # its record, because it could elect a member with an old disk.
        self.stop_records.clear()
        self.report.seen_report_ids = report_ids
        if any(report.seen_report_ids != report_ids for report in reports.values()):
            return None
        return select_logs(reports)

    def _list_non_voters(self) -> set[NodeConfig]:
        return {
            node for node in (*self.membership.nodes, *self._configured_nodes) if not node.voter
        }

    async def _check_witness(self, node: NodeConfig) -> None:
        reports, service = self.voter_reports.values(), PeerService.COLD_START
        # Each agreement asks only once, and on a new connection.
        record = await call_peer(
            self._session,
            node,
            service,
            WITNESS_PATH,
            WitnessRecord,
            None,
            CONNECTION_TIMEOUT_SECONDS,
        )
        if record and all(map(record.is_newer_than, reports)):
            raise HistoryConflictError(f"{node.name} has seen later data than any voter has")

    async def is_cold_start_requested(self) -> bool:
        """Return whether all voters are reachable and one waits with a report not yet acted on."""
        reports = await self.collect_reports()
        return not self.missing_names and any(
            report.report_id
            and not report.is_etcd_running
            and report.report_id not in self.report.seen_report_ids
            for report in reports.values()
        )

    async def transfer_stop_records(self) -> str | None:
        """Move this node's stop records to one other voter. Return its name, if it confirms."""
        records = self.stop_records.close()
        while records and (receiver := await self._find_receiver()):
            node, token = receiver
            transfer = RecordTransfer(token, records)
            is_accepted = await self._call_holder(node, TRANSFER_PATH, bool, transfer)
            # Without an answer the receiver may hold the records, so no other voter may get them.
            if is_accepted is not False:
                return node.name if is_accepted else None
        return None

    async def _find_receiver(self) -> tuple[NodeConfig, str] | None:
        """Return the first voter that offers a transfer token, and the token."""

        async def fetch_token(node: NodeConfig) -> tuple[NodeConfig, str] | None:
            report = await self.fetch_report(node, HOLDER_TIMEOUT_SECONDS)
            return (node, report.transfer_token) if report and report.transfer_token else None

        peers = [node for node in self._membership.load().voters if node.name != self._node_name]
        tasks = [asyncio.create_task(fetch_token(node)) for node in peers]
        try:
            for answer in asyncio.as_completed(tasks):
                if receiver := await answer:
                    return receiver
            return None
        finally:
            for task in tasks:
                task.cancel()

    async def _claim_stop_record(self, reports: Reports) -> None:
        name = self._node_name
        holder_names = {key for key, report in reports.items() if name in report.stop_record_names}
        for node in self._membership.load().voters:
            if node.name in holder_names - {name} and (
                record := await self._call_holder(node, CLAIM_PATH, LogSummary, name)
            ):
                self.stop_records.add_record(name, record)

    async def collect_reports(self) -> Reports:
        nodes = self.list_possible_voters()
        answers = await asyncio.gather(*map(self.fetch_report, nodes))
        self.report.membership = self._membership.load()
        reports = {self._node_name: self.report}
        reports |= {node.name: item for node, item in zip(nodes, answers, strict=True) if item}
        self._reported_voters = {
            node for item in reports.values() for node in item.membership.voters
        }
        self.membership = select_membership(reports)
        voter_names = {node.name for node in self.membership.voters}
        has_expired = time.monotonic() > self._exclusion_end_time
        self.excluded_names = frozenset() if has_expired else self.excluded_names - {*reports}
        self.missing_names = sorted(voter_names - reports.keys() - self.excluded_names)
        self.voter_reports = {name: reports[name] for name in sorted(voter_names & reports.keys())}
        return self.voter_reports

    async def fetch_report(
        self, node: NodeConfig, timeout_seconds: float = TIMEOUT_SECONDS
    ) -> Report | None:
        if node.name == self._node_name:
            return self.report
        return await call_peer(
            self._session, node, PeerService.COLD_START, REPORT_PATH, Report, None, timeout_seconds
        )

    async def _call_holder(
        self, node: NodeConfig, path: str, response_type: type[Response], body: object = None
    ) -> Response | None:
        return await call_peer(
            self._session,
            node,
            PeerService.COLD_START,
            path,
            response_type,
            body,
            HOLDER_TIMEOUT_SECONDS,
        )

    async def _handle_report(self, _request: web.Request) -> web.Response:
        self.report.membership = self._membership.load()
        self.report.stop_record_names = self.stop_records.node_names
        self.report.transfer_token = self.stop_records.token
        return create_json_response(self.report)

    async def _handle_transfer(self, request: web.Request) -> web.Response:
        transfer = await read_json_body(request, RecordTransfer)
        return create_json_response(self.stop_records.accept_transfer(transfer))

    async def _handle_claim(self, request: web.Request) -> web.Response:
        if record := self.stop_records.pop_record(await read_json_body(request, str)):
            return create_json_response(record)
        raise web.HTTPNotFound

    async def _handle_exclusions(self, request: web.Request) -> web.Response:
        self.excluded_names = await read_json_body(request, frozenset[str])
        self._exclusion_end_time = time.monotonic() + EXCLUSION_SECONDS
        return await self._handle_report(request)
