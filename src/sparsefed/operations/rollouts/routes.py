"""The operator routes of tags, pins and rollouts. Each answers with the `RolloutStatus`."""

from collections.abc import Awaitable, Callable

import structlog
from aiohttp import web

from sparsefed.coordinator.rollouts import changes
from sparsefed.coordinator.rollouts.records import FLEET_PIN, Outcome
from sparsefed.coordinator.rollouts.site_names import add_site_names
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import read_view
from sparsefed.operations.change_guard import guard_change
from sparsefed.operations.enrollment import check_name
from sparsefed.operations.json_bodies import create_json_response, read_json_body
from sparsefed.operations.rollouts import messages

_logger = structlog.get_logger()


class RolloutRoutes:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(messages.ROLLOUTS_PATH, self.get_status),
            web.post(messages.ROLLOUTS_PATH, self.start_rollout),
            web.put(messages.DECISION_PATH, self.finish_rollout),
            web.put(messages.GATE_PATH, self.set_gate),
            web.patch(messages.TAGS_PATH, self.set_tag),
            web.patch(messages.PINS_PATH, self.set_pin),
        ]

    async def get_status(self, request: web.Request) -> web.Response:
        view = await add_site_names(self._context, await read_view(self._context))
        return create_json_response(messages.describe_rollouts(view))

    async def start_rollout(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, messages.StartRequest)
        tags = (await read_view(self._context)).rollouts.tags
        version = changes.resolve_version(tags, body.version)
        arguments = version, body.steps, body.step_seconds, body.observed_count
        return await self._apply_change(
            request,
            "rollout",
            arguments,
            lambda context: changes.start_rollout(context, *arguments),
        )

    async def finish_rollout(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, messages.DecisionRequest)
        arguments = body.number, Outcome(body.outcome)
        return await self._apply_change(
            request, "rollout", body, lambda context: changes.finish_rollout(context, *arguments)
        )

    async def set_gate(self, request: web.Request) -> web.Response:
        gate = (await read_json_body(request, messages.GateRequest)).gate
        return await self._apply_change(
            request, "gate", gate, lambda context: changes.set_gate(context, gate)
        )

    async def set_tag(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, messages.TagRequest)
        name, version = body.name, await self._resolve_version(body.version)
        return await self._apply_change(
            request, f"tag/{name}", version, lambda context: changes.set_tag(context, name, version)
        )

    async def set_pin(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, messages.PinRequest)
        if body.site is not None:
            check_name("site", body.site)
        site, version = body.site or FLEET_PIN, await self._resolve_version(body.version)
        if body.dry_run:
            await changes.set_pin(self._context, site, version, is_dry_run=True)
            return await self.get_status(request)
        return await self._apply_change(
            request, f"pin/{site}", version, lambda context: changes.set_pin(context, site, version)
        )

    async def _resolve_version(self, version: int | str | None) -> int | None:
        tags = (await read_view(self._context)).rollouts.tags
        return None if version is None else changes.resolve_version(tags, version)

    async def _apply_change(
        self,
        request: web.Request,
        subject: str,
        value: object,
        change: Callable[[CoordinatorContext], Awaitable[None]],
    ) -> web.Response:
        assignments = {self._context.model.key_prefix + subject: value}
        async with guard_change(request, self._context.metadata, assignments) as guard:
            await change(self._context.replace_metadata(guard))
        _logger.info("rollouts_changed", subject=subject, value=value, caller=request.remote)
        return await self.get_status(request)
