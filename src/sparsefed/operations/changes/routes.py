"""The operator routes of `sparsefed replace-model` and `sparsefed configure --site`."""

import msgspec
import structlog
import xxhash
from aiohttp import web

from sparsefed.coordinator.leader.checkpoint_format import MAXIMUM_CHECKPOINT_BYTES
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.operations.change_guard import assign_settings, guard_change
from sparsefed.operations.changes.messages import (
    MODEL_PATH,
    SITES_PATH,
    UNDO_PATH,
    ModelRequest,
    SiteRequest,
    UndoRequest,
)
from sparsefed.operations.changes.model import request_new_model, request_undo
from sparsefed.operations.changes.sites import change_site
from sparsefed.operations.interim_responses import send_interim_responses
from sparsefed.operations.json_bodies import create_json_response, read_body, read_json_body
from sparsefed.operations.node import NodeInterface

_logger = structlog.get_logger()


def list_change_routes(context: CoordinatorContext, node: NodeInterface) -> list[web.RouteDef]:
    async def replace_model(request: web.Request) -> web.Response:
        request = request.clone(client_max_size=MAXIMUM_CHECKPOINT_BYTES)
        body = await read_body(request, msgspec.msgpack.Decoder(ModelRequest).decode)
        model = body.manifest, xxhash.xxh3_64_intdigest(body.initial_weights or b"")
        assignments = {"model": model} | assign_settings(body.setting_changes)
        async with guard_change(request, context.metadata, assignments) as guard:
            with send_interim_responses(request):
                is_pending = await request_new_model(
                    context.replace_metadata(guard), body, node.initial_weights_path
                )
            guard.needs_entry &= not is_pending
        return web.Response(body=msgspec.msgpack.encode(is_pending))

    async def undo_replacement(request: web.Request) -> web.Response:
        body = await read_json_body(request, UndoRequest)
        model = "undo", body.observed_model_version
        assignments = {"model": model} | assign_settings(body.setting_changes)
        async with guard_change(request, context.metadata, assignments) as guard:
            with send_interim_responses(request):
                is_pending = await request_undo(context.replace_metadata(guard), body)
            guard.needs_entry &= not is_pending
        return create_json_response(is_pending)

    async def update_site(request: web.Request) -> web.Response:
        body = await read_json_body(request, SiteRequest)
        assignments = {f"site/{body.site}/{name}": value for name, value in body.changes.items()}
        async with guard_change(request, context.metadata, assignments) as guard:
            settings = await change_site(context.replace_metadata(guard), body)
            guard.needs_entry = False  # The settings are written, or the revision is out of date.
        if settings is not None:
            _logger.info("site_changed", site=body.site, changes=body.changes)
        return create_json_response(settings)

    return [
        web.put(MODEL_PATH, replace_model),
        web.put(UNDO_PATH, undo_replacement),
        web.patch(SITES_PATH, update_site),
    ]
