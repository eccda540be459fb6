"""Access control for the operator listener, and the log of who did what."""

import asyncio
import base64
import contextlib
from http import HTTPStatus

import structlog
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from sparsefed.coordinator.devices.revocations import REVOCATIONS_PATH
from sparsefed.coordinator.gateway.rejection_counts import RejectionCounter
from sparsefed.coordinator.state.records import OPERATOR_TOKEN_KEY, TOKENS_KEY
from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.operations.access.messages import CREDENTIALS_PREFIX
from sparsefed.operations.access.tokens import (
    Caller,
    compute_token_digest,
    read_callers,
)
from sparsefed.operations.connection import LAST_CHANGE_PATH
from sparsefed.operations.node import NodeInterface
from sparsefed.operations.viewer_queue import ViewerQueue
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError
from sparsefed.storage.watches import repeat_on_change

MEMBER_CHECK_PATH = "/is-member"
PUBLIC_PATHS = frozenset({"/healthz", "/readyz", MEMBER_CHECK_PATH})
"""Load balancers and removed nodes probe these. They reveal no model or device data."""
DASHBOARD_PATH = "/"
METRICS_PATH = "/metrics"
TOKEN_READ_FAILED = web.RequestKey("token_read_failed", bool)
"""Set if the token is only in the cache. It may be revoked, so it gets only what `/readyz` says."""

_API_PREFIX = "/v1/"
_READ_METHODS = (hdrs.METH_GET, hdrs.METH_HEAD)
_QUERY_PATHS = ("/v1/devices/status", "/v1/devices/records")
_BACKUP_PREFIX = "/v1/backups/"
_BACKUP_READ_PATHS = (LAST_CHANGE_PATH, REVOCATIONS_PATH)
_OPERATOR_PREFIXES = (_BACKUP_PREFIX, CREDENTIALS_PREFIX)
# Every tick of a simulated clock has such requests.
_UNLOGGED_PREFIX = "/v1/simulation/"
_MONITORING_TIMEOUT_SECONDS = 0.5

_logger = structlog.get_logger()


class Authenticator:
    """Denies every path outside `PUBLIC_PATHS` to a caller without a token for it."""

    def __init__(
        self, metadata: MetadataStore, node: NodeInterface, rejections: RejectionCounter
    ) -> None:
        self._rejections = rejections
        self._metadata = metadata
        self._node = node
        self._callers: dict[bytes, Caller] = {}
        self._stored_callers = SharedRead(self._read_callers)
        self._viewer_queue = ViewerQueue()

    async def watch_tokens(self) -> None:
        """Keep the tokens current that monitoring may use after the loss of the quorum."""
        keys = [OPERATOR_TOKEN_KEY, TOKENS_KEY]
        await repeat_on_change(self._metadata, keys, self._stored_callers.read)

    @web.middleware
    async def check_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path in PUBLIC_PATHS:
            return await handler(request)
        caller = await self._identify_caller(request)
        if caller.role != "backup" and _is_open_to_viewers(request):
            if _is_dashboard(request) or (caller.role == "viewer" and request.path != METRICS_PATH):
                return await self._viewer_queue.handle_request(request, handler)
            return await handler(request)
        status: int = HTTPStatus.INTERNAL_SERVER_ERROR
        with structlog.contextvars.bound_contextvars(token_name=caller.name):
            try:
                self._check_role(caller, request)
                response = await handler(request)
                status = response.status
                return response
            except web.HTTPException as error:
                status = error.status
                raise
            finally:
                _log_request(request, status)

    def _check_role(self, caller: Caller, request: web.Request) -> None:
        if caller.role == "operator" or (caller.role == "backup" and _is_backup_step(request)):
            return
        self._rejections.record_rejection("insufficient_role")
        required_role = "a viewer" if _is_open_to_viewers(request) else "an operator"
        raise web.HTTPForbidden(
            text=f"token {caller.name!r} has the role {caller.role}; this needs {required_role}"
        )

    async def _identify_caller(self, request: web.Request) -> Caller:
        if token := _parse_token(request):
            digest = compute_token_digest(token)
            await self._refresh_callers(request, digest)
            caller = self._callers.get(digest)
            if caller and (caller.role != "metrics" or request.path == METRICS_PATH):
                return caller
            self._rejections.record_rejection("invalid_token")
        # A Basic challenge would keep the response from the page's script, behind a login dialog.
        is_refresh = token and request.headers.get("Sec-Fetch-Dest") == "empty"
        scheme = "Basic" if _is_dashboard(request) and not is_refresh else "Bearer"
        raise web.HTTPUnauthorized(
            text="the operator token is missing, revoked, rotated or of another cluster",
            headers={hdrs.WWW_AUTHENTICATE: f'{scheme} realm="sparsefed"'},
        )

    async def _refresh_callers(self, request: web.Request, digest: bytes) -> None:
        """Monitoring must work without a quorum, so it may then use the tokens that were read last.

        A slow read is no sign of that: a busy node waits for it. A failed read is enough for
        `/metrics`. See `TOKEN_READ_FAILED`.
        """
        is_monitoring = not request.path.startswith(_API_PREFIX) and digest in self._callers
        has_timeout = is_monitoring and self._node.lacks_quorum()
        try:
            async with asyncio.timeout(_MONITORING_TIMEOUT_SECONDS if has_timeout else None):
                await self._stored_callers.read()
        except (MetadataUnavailableError, TimeoutError) as error:
            request[TOKEN_READ_FAILED] = True
            may_use_cache = request.path == METRICS_PATH or self._node.lacks_quorum()
            if not has_timeout and not (is_monitoring and may_use_cache):
                text = f"no metadata quorum: {self._node.get_unready_reason() or error}"
                raise web.HTTPServiceUnavailable(text=text, headers={"Refresh": "5"}) from error

    async def _read_callers(self) -> None:
        self._callers = await read_callers(self._metadata)


def _parse_token(request: web.Request) -> str | None:
    scheme, _, value = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
    # A browser attaches Basic credentials to cross-site requests too, so they are valid only for
    # the dashboard, which is read-only.
    if scheme == "Basic" and _is_dashboard(request):
        with contextlib.suppress(ValueError):
            return base64.b64decode(value).decode().partition(":")[2]
    return value if scheme == "Bearer" else None


def _is_dashboard(request: web.Request) -> bool:
    is_read = request.method in _READ_METHODS
    return is_read and not request.path.startswith((_API_PREFIX, METRICS_PATH))


def _is_open_to_viewers(request: web.Request) -> bool:
    if request.method in _READ_METHODS:
        return not request.path.startswith(_OPERATOR_PREFIXES)
    return request.path in _QUERY_PATHS


def _is_backup_step(request: web.Request) -> bool:
    is_read = request.method in _READ_METHODS and request.path in _BACKUP_READ_PATHS
    return is_read or request.path.startswith(_BACKUP_PREFIX)


def _log_request(request: web.Request, status: int) -> None:
    if not request.path.startswith(_UNLOGGED_PREFIX):
        fields = {"method": request.method, "path": request.path, "caller": request.remote}
        _logger.info("operator_request", status=status, **fields)
