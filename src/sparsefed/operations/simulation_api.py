"""The endpoint that only a cluster with a simulated clock has."""

from aiohttp import web

from sparsefed.coordinator.clock.simulated_clock import ShardBarrier, WindowRequest
from sparsefed.operations.json_bodies import create_json_response, read_json_body


def list_simulation_routes(barrier: ShardBarrier) -> list[web.RouteDef]:
    async def finish_window(request: web.Request) -> web.Response:
        body = await read_json_body(request, WindowRequest)
        return create_json_response(await barrier.finish_window(body))

    return [web.post("/v1/simulation/finish-window", finish_window)]
