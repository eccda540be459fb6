"""The read-only dashboard: one HTML page with no scripts and no external resources."""

import asyncio
from collections.abc import Sequence

import jinja2
from aiohttp import web

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import VersionQuality, VersionRecord
from sparsefed.coordinator.state.versions import read_versions
from sparsefed.coordinator.state.view import read_view
from sparsefed.operations import presentation
from sparsefed.operations.charts import BarChart, LineChart, create_bar_chart, create_line_chart
from sparsefed.operations.cluster_status import read_cluster_status
from sparsefed.operations.device_status import describe_device
from sparsefed.operations.fleet import BUDGET_BOUNDS, LAG_BOUNDS, FleetMonitor, FleetSummary
from sparsefed.operations.node import NodeInterface
from sparsefed.operations.quality import pool_reports, read_quality
from sparsefed.operations.registry import find_devices
from sparsefed.protocol.tiers import TIERS

_QUALITY_POINT_COUNT = 12
_RECENT_VERSION_COUNT = 60
_SITE_ROW_COUNT = 1000
_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; style-src 'unsafe-inline'; img-src data:; "
    "form-action 'self'; frame-ancestors 'none'",
    "Cache-Control": "no-store",
}


class Dashboard:
    def __init__(
        self, context: CoordinatorContext, node: NodeInterface, fleet: FleetMonitor
    ) -> None:
        self._context = context
        self._node = node
        self._fleet = fleet
        environment = jinja2.Environment(
            loader=jinja2.PackageLoader("sparsefed.operations"),
            autoescape=True,
            undefined=jinja2.StrictUndefined,
            trim_blocks=True,
            lstrip_blocks=True,
        )
        self._template = environment.get_template("dashboard.html")

    async def get_page(self, request: web.Request) -> web.Response:
        metadata = self._context.metadata
        status, fleet = await asyncio.gather(
            read_cluster_status(self._context, self._node), self._fleet.get_summary()
        )
        quality = await read_quality(metadata, status.version)
        first_version = max(status.version - _RECENT_VERSION_COUNT + 1, 1)
        versions = await read_versions(metadata, first_version, status.version)
        device_id = request.query.get("device", "").strip()
        page = self._template.render(
            presentation=presentation,
            node_name=self._node.name,
            status=status,
            fleet=fleet,
            site_row_count=_SITE_ROW_COUNT,
            device_id=device_id,
            device_fields=await self._read_device_fields(device_id) if device_id else None,
            quality_chart=_create_quality_chart(quality),
            update_chart=_create_update_chart(versions),
            budget_chart=fleet and _create_budget_chart(fleet),
            lag_chart=fleet and _create_lag_chart(fleet),
        )
        return web.Response(text=page, content_type="text/html", headers=_HEADERS)

    async def _read_device_fields(self, device_id: str) -> presentation.Fields | None:
        device = (await find_devices(self._context.metadata, [device_id])).get(device_id)
        if device is None:
            return None
        view = await read_view(self._context)
        return presentation.list_device_fields(describe_device(device, view))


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
