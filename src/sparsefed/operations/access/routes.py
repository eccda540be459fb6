"""The operator routes of `sparsefed token`, and of the rotation of shared secrets."""

import asyncio

import structlog
from aiohttp import web

from sparsefed.coordinator.state.cluster_secrets import MAXIMUM_CACHE_SECONDS, rotate_secret
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import OPERATOR_TOKEN_KEY, NamedToken
from sparsefed.operations.access import messages, tokens
from sparsefed.operations.change_guard import guard_change
from sparsefed.operations.json_bodies import create_json_response, read_json_body

_logger = structlog.get_logger()


class AccessRoutes:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(messages.TOKENS_PATH, self._list_tokens),
            web.post(messages.TOKENS_PATH, self._add_token),
            web.post(messages.REVOKE_TOKEN_PATH, self._revoke_token),
            web.get(messages.METRICS_TOKEN_PATH, self._get_metrics_token),
            web.put(messages.OPERATOR_TOKEN_PATH, self._rotate_operator_token),
            web.put(messages.CLUSTER_SECRET_PATH, self._rotate_cluster_secret),
        ]

    async def _get_metrics_token(self, request: web.Request) -> web.Response:
        (entry,) = await self._context.metadata.read([OPERATOR_TOKEN_KEY])
        operator_token = tokens.decode_operator_token(entry)
        return create_json_response(tokens.derive_metrics_token(operator_token))

    async def _rotate_operator_token(self, request: web.Request) -> web.Response:
        token = await read_json_body(request, messages.OperatorToken)
        assignments = {tokens.OPERATOR_TOKEN_NAME: token}
        async with guard_change(request, self._context.metadata, assignments) as guard:
            await tokens.replace_operator_token(guard, token)
        _logger.info("operator_token_rotated")
        return create_json_response(None)

    async def _rotate_cluster_secret(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, messages.SecretRotation)
        async with guard_change(request, self._context.metadata, {"cluster.secret": body}) as guard:
            context = self._context.replace_metadata(guard)
            secrets = await rotate_secret(
                context,
                body.secret,
                body.overlap_seconds,
                body.is_exposed,
                body.includes_all_secrets,
                body.admits_keyless_devices,
                body.is_overlap_only,
            )
        _logger.info(
            "cluster_secret_rotated",
            generation=secrets.generation,
            overlap_seconds=body.overlap_seconds,
        )
        await asyncio.sleep(MAXIMUM_CACHE_SECONDS)  # Then every gateway refuses the old secrets.
        return create_json_response(secrets)

    async def _list_tokens(self, request: web.Request) -> web.Response:
        return create_json_response(await tokens.read_roles(self._context.metadata))

    async def _add_token(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, messages.TokenRequest)
        token = NamedToken(body.role, body.digest)
        assignments = {f"token/{body.name}": token}
        async with guard_change(request, self._context.metadata, assignments) as guard:
            await tokens.add_token(guard, body.name, token)
        _logger.info("token_created", name=body.name, role=body.role)
        return create_json_response(None)

    async def _revoke_token(self, request: web.Request) -> web.Response:
        name = await read_json_body(request, str)
        async with guard_change(request, self._context.metadata, {f"token/{name}": None}) as guard:
            await tokens.revoke_token(guard, name)
        _logger.info("token_revoked", name=name)
        return create_json_response(None)
