"""The pages: the overview, the sites, a list of devices, and one device."""

import asyncio
import secrets
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any

import jinja2
from aiohttp import web

from sparsefed.coordinator.devices.totals.classification import DeviceClassifier
from sparsefed.coordinator.devices.totals.directory import fold_text
from sparsefed.coordinator.devices.totals.scan import FleetScan
from sparsefed.coordinator.devices.totals.summary import BUDGET_BOUNDS, LAG_BOUNDS, FleetSummary
from sparsefed.coordinator.models.records import VersionQuality, VersionRecord
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.operations import presentation
from sparsefed.operations.authentication import TOKEN_READ_FAILED
from sparsefed.operations.cluster_status import ClusterStatus, read_cluster_status
from sparsefed.operations.dashboard.charts import (
    BarChart,
    LineChart,
    create_bar_chart,
    create_line_chart,
)
from sparsefed.operations.dashboard.query import Query, parse_query
from sparsefed.operations.device_status import DeviceStatus, describe_device
from sparsefed.operations.fleet import FleetMonitor
from sparsefed.operations.health.activities import ACTIVITIES
from sparsefed.operations.health.facts import Facts
from sparsefed.operations.health.findings import get_severity, list_findings, remove_repetitions
from sparsefed.operations.health.unavailability import (
    explain_unavailability,
    explain_unready_reason,
)
from sparsefed.operations.impact.routes import ImpactReader
from sparsefed.operations.impact.tables import describe_impact, tabulate_impact
from sparsefed.operations.node import NodeInterface
from sparsefed.operations.quality import MINIMUM_REPORT_COUNT, pool_reports, read_quality
from sparsefed.operations.rollouts import text as rollout_text
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.protocol.tiers import TIERS
from sparsefed.storage.metadata import MetadataUnavailableError

_QUALITY_POINT_COUNT = 12
_RECENT_VERSION_COUNT = 60
_POLICY = (
    "default-src 'none'; script-src 'nonce-{nonce}'; connect-src 'self'; "
    "style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'; "
    "base-uri 'none'"
)


class Dashboard:
    def __init__(
        self,
        context: CoordinatorContext,
        node: NodeInterface,
        fleet: FleetMonitor,
        impact: ImpactReader,
    ) -> None:
        self._context = context
        self._node = node
        self._fleet, self._impact = fleet, impact
        self._root_query = Query()
        self._environment = jinja2.Environment(
            loader=jinja2.PackageLoader("sparsefed.operations.dashboard"),
            autoescape=True,
            undefined=jinja2.StrictUndefined,
            trim_blocks=True,
            lstrip_blocks=True,
            auto_reload=False,
        )
        self._environment.globals.update(
            presentation=presentation,
            rollout_text=rollout_text,
            activities=ACTIVITIES,
            minimum_report_count=MINIMUM_REPORT_COUNT,
            node_name=node.name,
            create_url=lambda **changes: self._root_query.create_url(**changes),
        )

    async def get_page(self, request: web.Request) -> web.Response:
        http_status, message = HTTPStatus.OK, None
        try:
            query = parse_query(request.query)
        except InputError as error:
            http_status, message, query = HTTPStatus.BAD_REQUEST, str(error), Query(view="invalid")
        try:
            if request.get(TOKEN_READ_FAILED):
                http_status = HTTPStatus.SERVICE_UNAVAILABLE
                name, values = "unavailable", self._describe_own_outage()
            else:
                name, values = await self._read_page(query)
        except MetadataUnavailableError as error:
            http_status = HTTPStatus.SERVICE_UNAVAILABLE
            name, values = "unavailable", await self._read_outage(error)
        nonce = secrets.token_urlsafe()
        severity = get_severity(values["findings"])
        self._root_query = Query(model=query.model)
        template = self._environment.get_template(f"{name}.html")
        page = template.render(values, query=query, severity=severity, nonce=nonce, message=message)
        headers = {
            "Content-Security-Policy": _POLICY.format(nonce=nonce),
            "Cache-Control": "no-store",
        }
        return web.Response(
            status=http_status, text=page, content_type="text/html", headers=headers
        )

    async def _read_page(self, query: Query) -> tuple[str, dict[str, Any]]:
        """Return the name of a template and its values."""
        status, scan, device = await asyncio.gather(
            read_cluster_status(self._context, self._node),
            self._fleet.get_scan(),
            self._find_device(query.device or query.search),
        )
        fleet = scan.summary if scan else None
        values: dict[str, Any] = {
            "status": status,
            "fleet": fleet,
            "findings": remove_repetitions(list_findings(status, fleet)),
        }
        names = [name for name in (query.site, query.search) if name]
        listed = scan.select_sites(names, query.search) if scan else None
        sites = presentation.sort_sites(listed, status.sites) if listed else []
        if query.device or (device and query.search not in dict(sites)):
            return "device", values | {"device": device}
        if query.view in ("settings", "rollouts", "invalid"):
            return query.view, values
        if scan is not None:
            text = fold_text(query.search)
            values["counts"] = scan.index.counts
            values["sites"] = [(name, group) for name, group in sites if text in fold_text(name)]
            values["site"] = dict(sites).get(query.site)
            if query.view:
                return query.view, values
            if query.site or query.condition or query.search:
                return "devices", values | await self._read_devices(scan, query)
        if status.settings.control_share is not None and self._context.model_id == DEFAULT_MODEL_ID:
            impact = await self._impact.read_impact()
            values["impact"] = describe_impact(impact), tabulate_impact(impact)
        values["facts"] = Facts(status, fleet)
        return "overview", values | await self._read_charts(status, fleet)

    async def _find_device(self, device_id: str) -> DeviceStatus | None:
        if not device_id:
            return None
        device = (await self._context.devices.find_by_ids([device_id])).get(device_id)
        classifier = DeviceClassifier(await read_view(self._context))
        return describe_device(device, classifier) if device else None

    async def _read_devices(self, scan: FleetScan, query: Query) -> dict[str, Any]:
        has_all_ids = not query.search or await self._fleet.read_ids(scan)
        numbers = scan.index.find_numbers(query.site, query.condition, query.search)
        devices = await self._context.devices.read_devices(numbers[query.rows].tolist())
        classifier = DeviceClassifier(await read_view(self._context))
        statuses = [describe_device(device, classifier) for device in devices]
        return {"devices": statuses, "device_count": len(numbers), "has_all_ids": has_all_ids}

    async def _read_charts(
        self, status: ClusterStatus, fleet: FleetSummary | None
    ) -> dict[str, Any]:
        model = self._context.model
        first_version = max(status.version - _RECENT_VERSION_COUNT + 1, 1)
        versions = await model.read_versions(first_version, status.version)
        return {
            "quality_chart": _create_quality_chart(await read_quality(model, status.version)),
            "update_chart": _create_update_chart(versions),
            "budget_chart": fleet and _create_budget_chart(fleet),
            "lag_chart": fleet and _create_lag_chart(fleet),
        }

    def _describe_own_outage(self) -> dict[str, Any]:
        findings = explain_unready_reason(self._node.get_unready_reason())
        return {"status": None, "nodes": [], "findings": findings}

    async def _read_outage(self, error: MetadataUnavailableError) -> dict[str, Any]:
        nodes = await self._node.list_nodes()
        return {"status": None, "nodes": nodes, "findings": explain_unavailability(error, nodes)}


def _create_quality_chart(history: Sequence[VersionQuality]) -> LineChart | None:
    series = {f"{tier} MB": pool_reports(history, tier, _QUALITY_POINT_COUNT) for tier in TIERS}
    return create_line_chart(series, reference=1.0)


def _create_update_chart(versions: Sequence[VersionRecord]) -> BarChart | None:
    return create_bar_chart([(str(record.version), record.update_counts[0]) for record in versions])


def _create_budget_chart(fleet: FleetSummary) -> BarChart | None:
    labels = [f"≤{bound:.0%}" for bound in BUDGET_BOUNDS] + [f">{BUDGET_BOUNDS[-1]:.0%}"]
    return create_bar_chart(list(zip(labels, fleet.budget_counts, strict=True)))


def _create_lag_chart(fleet: FleetSummary) -> BarChart | None:
    labels = [f"≤{bound}" for bound in LAG_BOUNDS] + [f">{LAG_BOUNDS[-1]}"]
    return create_bar_chart(list(zip(labels, fleet.lag_counts, strict=True)))
