"""The operator routes of `sparsefed add-model` and `sparsefed remove-model`."""

import msgspec
import structlog
import xxhash
from aiohttp import web

from sparsefed.coordinator.leader.checkpoint_format import MAXIMUM_CHECKPOINT_BYTES
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.operations.change_guard import guard_change
from sparsefed.operations.interim_responses import send_interim_responses
from sparsefed.operations.json_bodies import create_json_response, read_body
from sparsefed.operations.models.changes import add_model, list_models, remove_model
from sparsefed.operations.models.messages import MODELS_PATH, AdditionRequest

_logger = structlog.get_logger()


def list_registry_routes(context: CoordinatorContext) -> list[web.RouteDef]:
    async def get_models(_request: web.Request) -> web.Response:
        return create_json_response(await list_models(context))

    async def put_model(request: web.Request) -> web.Response:
        name = request.match_info["name"]
        request = request.clone(client_max_size=MAXIMUM_CHECKPOINT_BYTES)
        body = await read_body(request, msgspec.msgpack.Decoder(AdditionRequest).decode)
        weights_hash = xxhash.xxh3_64_intdigest(body.initial_weights or b"")
        assignments = {f"models/{name}": (body.manifest, weights_hash, body.setting_changes)}
        async with guard_change(request, context.metadata, assignments) as guard:
            with send_interim_responses(request):
                is_new = await add_model(context.replace_metadata(guard), name, body)
        _logger.info("model_added", name=name, is_new=is_new, caller=request.remote)
        return web.Response(body=msgspec.msgpack.encode(is_new))

    async def delete_model(request: web.Request) -> web.Response:
        name = request.match_info["name"]
        async with guard_change(request, context.metadata, {f"models/{name}": None}) as guard:
            was_present = await remove_model(context.replace_metadata(guard), name)
        _logger.info("model_removed", name=name, was_present=was_present, caller=request.remote)
        return create_json_response(was_present)

    return [
        web.get(MODELS_PATH, get_models),
        web.put(MODELS_PATH + "/{name}", put_model),
        web.delete(MODELS_PATH + "/{name}", delete_model),
    ]
