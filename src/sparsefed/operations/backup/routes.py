"""The operator routes of `sparsefed backup` and `sparsefed restore`."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import TypeVar

import msgspec
import structlog
from aiohttp import web

from sparsefed.coordinator.models.blob_holds import HOLD_VERSION_COUNT
from sparsefed.coordinator.state.cluster_secrets import get_restricted_overlap_end, read_secrets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import LAST_BACKUP_KEY, ConfigurationState, encode_value
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.operations.backup import messages
from sparsefed.operations.backup.restore import Restorer
from sparsefed.operations.backup.snapshot import (
    begin_backup,
    check_models_exist,
    delete_holds,
    read_contents,
    renew_holds,
)
from sparsefed.operations.change_guard import guard_change
from sparsefed.operations.connection import RELEASE_HEADER
from sparsefed.operations.interim_responses import send_interim_responses
from sparsefed.operations.json_bodies import create_json_response, read_body
from sparsefed.operations.node import NodeInterface
from sparsefed.storage.blob_directory import KEY_PATTERN
from sparsefed.storage.blobs import BlobPointer, BlobUnavailableError
from sparsefed.version import VERSION

BodyT = TypeVar("BodyT")

_CHUNK_BYTES = 1 << 20
# A restore's parallel requests share one link.
_MINIMUM_BYTES_PER_SECOND = 5_000

_logger = structlog.get_logger()


class BackupRoutes:
    def __init__(self, context: CoordinatorContext, node: NodeInterface) -> None:
        self._context = context
        self._node = node
        self._restorer = Restorer(context, node)

    def list_routes(self) -> list[web.RouteDef]:
        backup_path, restore_path = "/v1/backups/{id:[0-9a-f]{32}}", "/v1/restore"
        return [
            web.get(messages.RELEASE_PATH, self._get_release),
            web.put(backup_path, self._begin_backup),
            web.post(backup_path + "/blobs", self._read_blobs),
            web.get(backup_path + r"/contents/{number:\d{1,10}}", self._read_contents),
            web.post(backup_path + "/devices", self._read_page),
            web.delete(backup_path, self._end_backup),
            web.post(restore_path + "/begin", self._begin_restore),
            web.post(restore_path + "/{id}/blobs", self._write_blobs),
            web.post(restore_path + "/{id}/records", self._write_records),
            web.post(restore_path + "/{id}/entries", self._write_entries),
            web.post(restore_path + "/finish", self._finish_restore),
            web.get(restore_path + "/restricted-overlap", self._get_restricted_overlap),
            web.get("/v1/clock", self._get_clock),
        ]

    async def _get_release(self, request: web.Request) -> web.Response:
        _check_client_release(request)
        return create_json_response(VERSION)

    async def _begin_backup(self, request: web.Request) -> web.StreamResponse:
        _check_client_release(request)
        _logger.info("backup_started", caller=request.remote)
        version = await begin_backup(self._context, request.match_info["id"])
        return await _send_response(request, version)

    async def _read_contents(self, request: web.Request) -> web.StreamResponse:
        await self._renew_hold(request)
        backup_id, version = request.match_info["id"], int(request.match_info["number"])
        contents = await read_contents(self._context, self._node, backup_id, version)
        return await _send_response(request, contents)

    async def _renew_hold(self, request: web.Request) -> bool:
        return await renew_holds(self._context, request.match_info["id"])

    async def _read_blobs(self, request: web.Request) -> web.StreamResponse:
        pointers = await _read_request(request, list[BlobPointer])
        if not all(KEY_PATTERN.fullmatch(pointer.key) for pointer in pointers):
            raise InputError("the request has an invalid blob key")
        # The blobs of the retained versions, which are most of a backup, outlast its hold.
        is_held, store = await self._renew_hold(request), self._context.blobs
        try:
            with send_interim_responses(request):
                blobs = {item.key: memoryview(await store.read(item)) for item in pointers}
        except BlobUnavailableError as error:
            await check_models_exist(self._context, pointers)
            if is_held:
                raise
            raise InputError(
                f"the backup stalled for over {HOLD_VERSION_COUNT} versions, so the cluster no "
                "longer keeps its data; repeat it, on a slow link after 'sparsefed pause'"
            ) from error
        return await _send_response(request, messages.BlobBatch(blobs))

    async def _read_page(self, request: web.Request) -> web.StreamResponse:
        await self._renew_hold(request)
        first = await _read_request(request, int)
        numbers = range(first, first + messages.RECORD_PAGE_SIZE)
        rows = await self._context.log.read(lambda table: table.read_rows(numbers))
        values = [value for _, value in filter(None, rows)]
        return await _send_response(request, messages.RecordBatch(first, values))

    async def _end_backup(self, request: web.Request) -> web.StreamResponse:
        """The request has the header's `configuration` if the backup is complete."""
        metadata = self._context.metadata
        await delete_holds(self._context, request.match_info["id"])
        if request.can_read_body:
            state = await _read_request(request, ConfigurationState)
            async with guard_change(request, metadata, {"last backup": state}) as guard:
                await guard.transact({}, {LAST_BACKUP_KEY: encode_value(state)})
        return await _send_response(request, None)

    async def _begin_restore(self, request: web.Request) -> web.StreamResponse:
        body = await _read_request(request, messages.RestoreRequest)
        _check_client_release(request)
        _logger.info("restore_requested", backup_id=body.header.backup_id, caller=request.remote)
        async with self._guard_restore(request, body) as restorer:
            is_needed = await restorer.begin_restore(body)
        return await _send_response(request, is_needed)

    async def _write_blobs(self, request: web.Request) -> web.StreamResponse:
        body = await _read_request(request, messages.BlobBatch)
        with send_interim_responses(request):
            incarnations = await self._restorer.write_blobs(request.match_info["id"], body.blobs)
        return await _send_response(request, incarnations)

    async def _write_records(self, request: web.Request) -> web.StreamResponse:
        body = await _read_request(request, messages.RecordBatch)
        with send_interim_responses(request):
            pointer = await self._restorer.write_records(request.match_info["id"], body)
        return await _send_response(request, pointer)

    async def _write_entries(self, request: web.Request) -> web.StreamResponse:
        body = await _read_request(request, messages.EntryRequest)
        await self._restorer.write_entries(request.match_info["id"], body)
        return await _send_response(request, None)

    async def _finish_restore(self, request: web.Request) -> web.StreamResponse:
        body = await _read_request(request, messages.RestoreRequest)
        async with self._guard_restore(request, body) as restorer:
            await restorer.finish_restore(body)
        _logger.info("restore_finished", backup_id=body.header.backup_id)
        return await _send_response(request, None)

    @contextlib.asynccontextmanager
    async def _guard_restore(
        self, request: web.Request, body: messages.RestoreRequest
    ) -> AsyncIterator[Restorer]:
        assignments = {"restore": body.restore_id}
        async with guard_change(request, self._context.metadata, assignments) as guard:
            yield Restorer(self._context.replace_metadata(guard), self._node)

    async def _get_restricted_overlap(self, request: web.Request) -> web.Response:
        return create_json_response(get_restricted_overlap_end(await read_secrets(self._context)))

    async def _get_clock(self, request: web.Request) -> web.Response:
        return create_json_response((await read_view(self._context)).clock)


def _check_client_release(request: web.Request) -> None:
    """The client decodes the stored values, and applies the recorded restrictions to them."""
    if (release := request.headers.get(RELEASE_HEADER, "0.4.0 or earlier")) != VERSION:
        raise InputError(
            f"this command has release {release[:20]}, but the node has {VERSION}; back up and "
            "restore with the nodes' release"
        )


async def _read_request(request: web.Request, body_type: type[BodyT]) -> BodyT:
    request = request.clone(client_max_size=messages.MAXIMUM_PART_BYTES)
    return await read_body(
        request, msgspec.msgpack.Decoder(body_type).decode, _MINIMUM_BYTES_PER_SECOND
    )


async def _send_response(request: web.Request, body: object) -> web.StreamResponse:
    """Send in chunks, because encrypting a checkpoint at once would stall the leader's loop."""
    data = memoryview(msgspec.msgpack.encode(body))
    response = web.StreamResponse()
    response.content_length = len(data)
    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        for start in range(0, len(data), _CHUNK_BYTES):
            await response.write(data[start : start + _CHUNK_BYTES])
            await asyncio.sleep(0)
    return response
