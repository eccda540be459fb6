"""How voters without a quorum agree on the logs that a cold start is based on.

A node with a stopped etcd publishes a report with a new random id. It polls the other voters and
publishes the ids that it saw. It acts only once every voter has published exactly the same ids. A
node that restarts has a new id, and so cancels every decision that was based on its old report.
"""

import asyncio
import secrets
from typing import Literal

import aiohttp
import msgspec
from aiohttp import web

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.etcd.log import LogSummary
from sparsefed.cluster.node.membership import Membership, MembershipCache
from sparsefed.cluster.node.peers import call_peer
from sparsefed.operations.json_bodies import create_json_response, read_json_body

REPORT_PATH = "/v1/report"
EXCLUSIONS_PATH = "/v1/exclusions"


class Report(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    membership: Membership
    report_id: str | None = None
    """None while the node reads its log, and once it rejoins as a learner."""
    log: LogSummary | None = None
    seen_report_ids: frozenset[str] = frozenset()
    is_etcd_running: bool = False


class ReportExchange:
    def __init__(
        self, node_name: str, membership: MembershipCache, session: aiohttp.ClientSession
    ) -> None:
        self.report = Report(membership=membership.load())
        self.excluded_names: frozenset[str] = frozenset()
        """Missing voters that the operator has chosen to start without."""
        self.missing_names: list[str] = []
        self._node_name = node_name
        self._membership = membership
        self._session = session

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(REPORT_PATH, self._handle_report),
            web.put(EXCLUSIONS_PATH, self._handle_exclusions),
        ]

    def publish_log(self, log: LogSummary | None) -> None:
        """Publish a new report. The log must not change until this node acts or withdraws."""
        report_id = secrets.token_hex(8)
        self.report = Report(membership=self._membership.load(), report_id=report_id, log=log)

    def withdraw_report(self) -> None:
        self.report = Report(membership=self._membership.load())

    async def poll_agreement(self) -> dict[str, LogSummary] | None:
        """Return the voters' logs, by name, if all voters have seen the same reports."""
        reports = await self._collect_reports()
        report_ids = frozenset(report.report_id for report in reports.values() if report.report_id)
        if self.missing_names or len(report_ids) < len(reports):
            return None
        self.report.seen_report_ids = report_ids
        if any(report.seen_report_ids != report_ids for report in reports.values()):
            return None
        return {name: report.log for name, report in reports.items() if report.log}

    async def is_cold_start_requested(self) -> bool:
        """Return whether all voters are reachable and one waits with a report not yet acted on."""
        reports = await self._collect_reports()
        return not self.missing_names and any(
            report.report_id
            and not report.is_etcd_running
            and report.report_id not in self.report.seen_report_ids
            for report in reports.values()
        )

    async def _collect_reports(self) -> dict[str, Report]:
        voters = self._membership.load().voters
        answers = await asyncio.gather(*map(self.fetch_report, voters))
        reports = {node.name: item for node, item in zip(voters, answers, strict=True) if item}
        for report in reports.values():
            self._membership.update(report.membership)
        voter_names = {node.name for node in self._membership.load().voters}
        self.missing_names = sorted(voter_names - reports.keys() - self.excluded_names)
        return {name: report for name, report in reports.items() if name in voter_names}

    async def fetch_report(self, node: NodeConfig) -> Report | None:
        if node.name == self._node_name:
            return self.report
        return await call_peer(self._session, node, PeerService.COLD_START, REPORT_PATH, Report)

    async def _handle_report(self, _request: web.Request) -> web.Response:
        self.report.membership = self._membership.load()
        return create_json_response(self.report)

    async def _handle_exclusions(self, request: web.Request) -> web.Response:
        self.excluded_names = await read_json_body(request, frozenset[str])
        return await self._handle_report(request)
