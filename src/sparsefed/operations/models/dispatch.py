"""Gives each route that concerns a model the query parameter `model`."""

from collections.abc import Callable, Collection
from typing import cast

from aiohttp import web
from aiohttp.typedefs import Handler

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.model_contexts import load_context, read_registry
from sparsefed.errors import InputError
from sparsefed.operations.models.messages import MODEL_PARAMETER
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

RouteLister = Callable[[CoordinatorContext], list[web.RouteDef]]
"""Returns the same paths for every model, with handlers for the given one."""


def list_model_routes(
    context: CoordinatorContext, list_routes: RouteLister, fleet_paths: Collection[str]
) -> list[web.RouteDef]:
    """`fleet_paths` concern all models, so they refuse the name of an added one."""
    default_routes = list_routes(context)
    added_routes: dict[int, tuple[CoordinatorContext, list[web.RouteDef]]] = {}

    async def dispatch_request(index: int, request: web.Request) -> web.StreamResponse:
        route = default_routes[index]
        if (name := request.query.get(MODEL_PARAMETER, DEFAULT_MODEL_NAME)) != DEFAULT_MODEL_NAME:
            if route.path in fleet_paths:
                raise InputError("this change applies to all models, so it takes no model's name")
            registry = await read_registry(context.metadata)
            for removed_id in added_routes.keys() - registry.list_ids():
                del added_routes[removed_id]
            model_context = await load_context(context, model_id := registry.get_id(name))
            if model_id not in added_routes or added_routes[model_id][0] is not model_context:
                added_routes[model_id] = model_context, list_routes(model_context)
            route = added_routes[model_id][1][index]
        return await cast(Handler, route.handler)(request)

    def create_handler(index: int) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            return await dispatch_request(index, request)

        return handle_request

    return [
        web.RouteDef(route.method, route.path, create_handler(index), route.kwargs)
        for index, route in enumerate(default_routes)
    ]
