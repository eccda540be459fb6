"""The operator routes of `sparsefed replace-model` and `sparsefed configure --site`."""

import msgspec
import structlog
from aiohttp import web

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.operations.changes.messages import MODEL_PATH, SITES_PATH, ModelRequest, SiteRequest
from sparsefed.operations.changes.model import request_replacement
from sparsefed.operations.changes.sites import change_site
from sparsefed.operations.json_bodies import create_json_response, read_body, read_json_body
from sparsefed.storage.blobs import MAXIMUM_BLOB_BYTES

_logger = structlog.get_logger()


def list_change_routes(context: CoordinatorContext) -> list[web.RouteDef]:
    async def replace_model(request: web.Request) -> web.Response:
        request = request.clone(client_max_size=MAXIMUM_BLOB_BYTES)
        body = await read_body(request, msgspec.msgpack.Decoder(ModelRequest).decode)
        return web.Response(body=msgspec.msgpack.encode(await request_replacement(context, body)))

    async def update_site(request: web.Request) -> web.Response:
        body = await read_json_body(request, SiteRequest)
        if (settings := await change_site(context, body)) is not None:
            _logger.info("site_changed", site=body.site, changes=body.changes)
        return create_json_response(settings)

    return [web.put(MODEL_PATH, replace_model), web.patch(SITES_PATH, update_site)]
