"""The operator routes of `sparsefed replace-model` and `sparsefed configure --site`."""

import msgspec
import structlog
from aiohttp import web

from sparsefed.coordinator.state.context import CoordinatorContext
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
from sparsefed.operations.json_bodies import create_json_response, read_body, read_json_body
from sparsefed.operations.node import NodeInterface
from sparsefed.storage.blobs import MAXIMUM_BLOB_BYTES

_logger = structlog.get_logger()


def list_change_routes(context: CoordinatorContext, node: NodeInterface) -> list[web.RouteDef]:
    async def replace_model(request: web.Request) -> web.Response:
        request = request.clone(client_max_size=MAXIMUM_BLOB_BYTES)
        body = await read_body(request, msgspec.msgpack.Decoder(ModelRequest).decode)
        is_pending = await request_new_model(context, body, node.initial_weights_path)
        return web.Response(body=msgspec.msgpack.encode(is_pending))

    async def undo_replacement(request: web.Request) -> web.Response:
        body = await read_json_body(request, UndoRequest)
        return create_json_response(await request_undo(context, body))

    async def update_site(request: web.Request) -> web.Response:
        body = await read_json_body(request, SiteRequest)
        if (settings := await change_site(context, body)) is not None:
            _logger.info("site_changed", site=body.site, changes=body.changes)
        return create_json_response(settings)

    return [
        web.put(MODEL_PATH, replace_model),
        web.put(UNDO_PATH, undo_replacement),
        web.patch(SITES_PATH, update_site),
    ]
