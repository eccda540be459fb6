"""The operator listener of a node: JSON API, probes, metrics and dashboard."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from sparsefed.coordinator.clock.simulated_clock import NotLeaderError
from sparsefed.coordinator.gateway.rejection_counts import RejectionCounter, get_rejection_directory
from sparsefed.coordinator.leader.loop import Leader
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.model_contexts import run_for_added_models
from sparsefed.coordinator.state.view import ModelChangedError, RestoreInProgressError, read_view
from sparsefed.errors import InputError
from sparsefed.network.http_server import ON_CONNECTION
from sparsefed.operations.access.routes import AccessRoutes
from sparsefed.operations.authentication import DASHBOARD_PATH, METRICS_PATH, Authenticator
from sparsefed.operations.backup.routes import BackupRoutes
from sparsefed.operations.change_guard import BLOBS
from sparsefed.operations.changes.messages import SITES_PATH
from sparsefed.operations.changes.routes import list_change_routes
from sparsefed.operations.connection_order import ConnectionOrder
from sparsefed.operations.dashboard.pages import Dashboard
from sparsefed.operations.erasure import ERASURE_PATH
from sparsefed.operations.fleet import FleetMonitor
from sparsefed.operations.handlers import OperatorHandlers
from sparsefed.operations.impact.routes import ImpactReader
from sparsefed.operations.metrics import MetricsExporter
from sparsefed.operations.models.dispatch import list_model_routes
from sparsefed.operations.models.routes import list_registry_routes
from sparsefed.operations.node import NodeInterface
from sparsefed.operations.rollouts.routes import RolloutRoutes
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.metadata import MetadataUnavailableError

_RESTORE_PROBE_SECONDS = 0.1
_FLEET_PATHS = ("/v1/devices/enroll", "/v1/devices/revoke", ERASURE_PATH, SITES_PATH)


def create_operator_application(
    context: CoordinatorContext, leader: Leader, node: NodeInterface
) -> web.Application:
    """Return the application. Routes that the caller adds also require a token."""
    fleet = FleetMonitor(context, leader.fleet)
    rejections = RejectionCounter(get_rejection_directory(context.cache_directory))
    authenticator = Authenticator(context.metadata, node, rejections)
    impact = ImpactReader(context)
    monitors = {context.model_id: fleet}

    def get_monitor(selected: CoordinatorContext) -> FleetMonitor:
        for removed_id in monitors.keys() - {context.model_id, *context.added_contexts}:
            del monitors[removed_id]
        monitor = monitors.get(selected.model_id)
        if monitor is None or monitor.context is not selected:
            monitor = FleetMonitor(selected, leader.get_scanner(selected))
        monitors[selected.model_id] = monitor
        return monitor

    def list_routes(selected: CoordinatorContext) -> list[web.RouteDef]:
        """Each of these takes the query parameter `model`."""
        monitor = get_monitor(selected)
        return [
            web.get(METRICS_PATH, MetricsExporter(selected, leader, node, monitor).get_metrics),
            web.get(DASHBOARD_PATH, Dashboard(selected, node, monitor, impact).get_page),
            *OperatorHandlers(selected, node, monitor).list_routes(),
            *RolloutRoutes(selected).list_routes(),
            *list_change_routes(selected, node),
        ]

    async def record_quality(selected: CoordinatorContext) -> None:
        await get_monitor(selected).record_quality(lambda: leader.is_leading)

    async def check_liveness(_request: web.Request) -> web.Response:
        return web.Response(text="ok")

    async def check_readiness(_request: web.Request) -> web.Response:
        if reason := node.get_unready_reason():
            raise web.HTTPServiceUnavailable(text=await _describe_restore(context) or reason)
        await read_view(context)
        return web.Response(text="ready")

    async def run_background_tasks(_application: web.Application) -> AsyncIterator[None]:
        recorder = asyncio.create_task(record_quality(context))
        added_recorder = asyncio.create_task(run_for_added_models(context, record_quality))
        preparer = asyncio.create_task(fleet.prepare_scans())
        watcher = asyncio.create_task(authenticator.watch_tokens())
        yield
        recorder.cancel()
        added_recorder.cancel()
        preparer.cancel()
        watcher.cancel()

    order = ConnectionOrder(context.metadata)
    application = web.Application(
        middlewares=[authenticator.check_request, order.order_request, _translate_errors]
    )
    application[ON_CONNECTION] = order.start_connection
    application[BLOBS] = context.blobs
    application.add_routes(
        [
            web.get("/healthz", check_liveness),
            web.get("/readyz", check_readiness),
            *list_model_routes(context, list_routes, _FLEET_PATHS),
            *list_registry_routes(context),
            *impact.list_routes(),
            *AccessRoutes(context).list_routes(),
            *BackupRoutes(context, node).list_routes(),
        ]
    )
    application.cleanup_ctx.append(run_background_tasks)
    return application


async def _describe_restore(context: CoordinatorContext) -> str | None:
    """An unfinished restore also keeps a restarted node from recovering, so it is the cause."""
    with contextlib.suppress(MetadataUnavailableError, TimeoutError):
        try:
            await asyncio.wait_for(read_view(context), _RESTORE_PROBE_SECONDS)
        except RestoreInProgressError as error:
            return str(error)
    return None


@web.middleware
async def _translate_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Answer 400 to what no node would accept, and 503 to what another node may complete."""
    try:
        return await handler(request)
    except (InputError, msgspec.DecodeError) as error:
        raise web.HTTPBadRequest(text=str(error)) from error
    except (RestoreInProgressError, ModelChangedError) as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error
    except MetadataUnavailableError as error:
        raise web.HTTPServiceUnavailable(text=f"no metadata quorum: {error}") from error
    except BlobUnavailableError as error:
        raise web.HTTPServiceUnavailable(text=f"blob unavailable: {error}") from error
    except NotLeaderError as error:
        raise web.HTTPServiceUnavailable(text="this node is not the leader") from error
