"""The pages: the overview, the sites, a list of devices, and one device.

The query selects the page, because a site or a device ID such as ".." cannot be part of a path.
"""

import asyncio
import secrets
from collections.abc import Sequence
from http import HTTPStatus
from typing import Annotated, Any, Literal
from urllib.parse import urlencode

import jinja2
import msgspec
from aiohttp import web

from sparsefed.coordinator.fleet.activity import DeviceClassifier
from sparsefed.coordinator.fleet.index import CONDITIONS, DeviceIndex, fold_text
from sparsefed.coordinator.fleet.summary import BUDGET_BOUNDS, LAG_BOUNDS, FleetSummary
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import VersionQuality, VersionRecord
from sparsefed.coordinator.state.versions import read_versions
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.operations import presentation
from sparsefed.operations.cluster_status import ClusterStatus, read_cluster_status
from sparsefed.operations.dashboard.charts import (
    BarChart,
    LineChart,
    create_bar_chart,
    create_line_chart,
)
from sparsefed.operations.device_status import DeviceStatus, describe_device
from sparsefed.operations.fleet import FleetMonitor
from sparsefed.operations.health.findings import get_severity, list_findings, remove_repetitions
from sparsefed.operations.health.unavailability import explain_unavailability
from sparsefed.operations.node import NodeInterface
from sparsefed.operations.quality import pool_reports, read_quality
from sparsefed.operations.registry import find_devices, read_devices
from sparsefed.protocol.tiers import TIERS
from sparsefed.storage.metadata import MetadataUnavailableError

_QUALITY_POINT_COUNT = 12
_RECENT_VERSION_COUNT = 60
_PAGE_ROW_COUNT = 100
_POLICY = (
    "default-src 'none'; script-src 'nonce-{nonce}'; connect-src 'self'; "
    "style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'; "
    "base-uri 'none'"
)


class _Query(msgspec.Struct, frozen=True, omit_defaults=True):
    view: Literal["", "sites"] = ""
    device: str = ""
    site: str = ""
    condition: str = ""
    search: str = ""
    page: Annotated[int, msgspec.Meta(ge=1, le=10**9)] = 1

    def __post_init__(self) -> None:
        if self.condition and self.condition not in CONDITIONS:
            raise InputError(f"condition {self.condition!r} is not one of {', '.join(CONDITIONS)}")

    @property
    def rows(self) -> slice:
        return slice((self.page - 1) * _PAGE_ROW_COUNT, self.page * _PAGE_ROW_COUNT)

    def create_url(self, **changes: object) -> str:
        fields = msgspec.to_builtins(self) | changes
        return "?" + urlencode({name: value for name, value in fields.items() if value})


class Dashboard:
    def __init__(
        self, context: CoordinatorContext, node: NodeInterface, fleet: FleetMonitor
    ) -> None:
        self._context = context
        self._node = node
        self._fleet = fleet
        self._environment = jinja2.Environment(
            loader=jinja2.PackageLoader("sparsefed.operations.dashboard"),
            autoescape=True,
            undefined=jinja2.StrictUndefined,
            trim_blocks=True,
            lstrip_blocks=True,
            auto_reload=False,
        )
        self._environment.globals.update(
            presentation=presentation, node_name=node.name, create_url=_Query().create_url
        )

    async def get_page(self, request: web.Request) -> web.Response:
        fields = {**request.query, "search": request.query.get("search", "").strip()}
        query = msgspec.convert(fields, _Query, strict=False)
        http_status = HTTPStatus.OK
        try:
            name, values = await self._read_page(query)
        except MetadataUnavailableError as error:
            http_status = HTTPStatus.SERVICE_UNAVAILABLE
            name, values = "unavailable", await self._read_outage(error)
        nonce = secrets.token_urlsafe()
        severity = get_severity(values["findings"])
        template = self._environment.get_template(f"{name}.html")
        page = template.render(values, query=query, severity=severity, nonce=nonce)
        headers = {
            "Content-Security-Policy": _POLICY.format(nonce=nonce),
            "Cache-Control": "no-store",
        }
        return web.Response(
            status=http_status, text=page, content_type="text/html", headers=headers
        )

    async def _read_page(self, query: _Query) -> tuple[str, dict[str, Any]]:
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
        is_site_name = fleet is not None and query.search in fleet.sites
        if query.device or (device and not is_site_name):
            return "device", values | {"device": device}
        if scan is not None:
            index, text = scan.index, fold_text(query.search)
            values["counts"] = {name: index.count_by_site(name) for name in CONDITIONS}
            sites = presentation.sort_sites(scan.summary)
            values["sites"] = [(name, group) for name, group in sites if text in fold_text(name)]
            if query.view:
                return query.view, values
            if query.site or query.condition or query.search:
                return "devices", values | await self._read_devices(index, query)
        return "overview", values | await self._read_charts(status, fleet)

    async def _find_device(self, device_id: str) -> DeviceStatus | None:
        if not device_id:
            return None
        device = (await find_devices(self._context.metadata, [device_id])).get(device_id)
        classifier = DeviceClassifier(await read_view(self._context))
        return describe_device(device, classifier) if device else None

    async def _read_devices(self, index: DeviceIndex, query: _Query) -> dict[str, Any]:
        numbers = index.find_numbers(query.site, query.condition, query.search)
        devices = await read_devices(self._context.metadata, numbers[query.rows].tolist())
        classifier = DeviceClassifier(await read_view(self._context))
        statuses = [describe_device(device, classifier) for device in devices]
        return {"devices": statuses, "device_count": len(numbers)}

    async def _read_charts(
        self, status: ClusterStatus, fleet: FleetSummary | None
    ) -> dict[str, Any]:
        metadata = self._context.metadata
        first_version = max(status.version - _RECENT_VERSION_COUNT + 1, 1)
        versions = await read_versions(metadata, first_version, status.version)
        return {
            "quality_chart": _create_quality_chart(await read_quality(metadata, status.version)),
            "update_chart": _create_update_chart(versions),
            "budget_chart": fleet and _create_budget_chart(fleet),
            "lag_chart": fleet and _create_lag_chart(fleet),
        }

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
