"""The JSON endpoints of the operator API. Every one is idempotent."""

import asyncio
import io
import math
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from typing import Any

import msgspec
import numpy as np
import structlog
from aiohttp import web

from sparsefed.budget.settings import apply_changes
from sparsefed.coordinator.devices.erasure import is_pseudonym
from sparsefed.coordinator.devices.flat_records import FlatRecord
from sparsefed.coordinator.devices.revocations import (
    REVOCATIONS_PATH,
    read_redacted_pages,
    replace_redacted_pages,
)
from sparsefed.coordinator.devices.totals.activity import DeviceState
from sparsefed.coordinator.devices.totals.classification import DeviceClassifier
from sparsefed.coordinator.devices.totals.summary import LISTED_SITE_COUNT
from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.gateway.quarantine import end_quarantine, start_quarantine
from sparsefed.coordinator.models.version_archive import read_version_history
from sparsefed.coordinator.models.versions import check_version_is_readable
from sparsefed.coordinator.rollouts.changes import resolve_version
from sparsefed.coordinator.state.cluster_secrets import SECRETS_QUERY
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import change_settings, roll_back
from sparsefed.coordinator.state.view import read_view, read_view_with
from sparsefed.errors import InputError
from sparsefed.model.digest import compute_model_digest
from sparsefed.operations.change_guard import (
    assign_devices,
    assign_settings,
    guard_change,
    read_last_change,
)
from sparsefed.operations.cluster_status import read_cluster_status
from sparsefed.operations.connection import LAST_CHANGE_PATH
from sparsefed.operations.device_search import search_devices
from sparsefed.operations.device_status import DevicePage, describe_device
from sparsefed.operations.enrollment import (
    LARGE_BATCH_SIZE,
    MAXIMUM_REQUEST_BYTES,
    EnrollmentReport,
    EnrollmentRequest,
    EnrollmentResponse,
    Registrar,
    compute_retired_secret_digests,
)
from sparsefed.operations.erasure import ERASURE_PATH, check_erasable, erase_devices
from sparsefed.operations.fleet import FleetMonitor
from sparsefed.operations.interim_responses import send_interim_responses
from sparsefed.operations.json_bodies import create_json_response, read_json_body
from sparsefed.operations.messages import (
    DeviceIds,
    DeviceNumbers,
    RollbackRequest,
    StagedUpdateStatus,
)
from sparsefed.operations.node import NodeInterface
from sparsefed.operations.quality import read_quality
from sparsefed.operations.registry import (
    DEVICE_PAGE_SIZE,
    change_devices,
    require_devices,
)
from sparsefed.protocol.manifest_transfer import decompress_manifest
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.blobs import BlobUnavailableError, CorruptBlobError

_SEARCHED_DEVICE_COUNT = 262_144

_logger = structlog.get_logger()


class OperatorHandlers:
    def __init__(
        self, context: CoordinatorContext, node: NodeInterface, fleet: FleetMonitor
    ) -> None:
        self._context = context
        self._node = node
        self._fleet = fleet
        # Computing a lattice takes several times its size in memory.
        self._lattice_lock = asyncio.Lock()
        self._registrar = Registrar(context)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/status", self.get_status),
            web.get("/v1/fleet", self.get_fleet),
            web.get(r"/v1/quality/{last_version:\d{1,10}}", self.list_quality),
            web.get(LAST_CHANGE_PATH, self.get_last_change),
            web.get("/v1/settings/revision", self.get_settings_revision),
            web.patch("/v1/settings", self.update_settings),
            web.post("/v1/rollback", self.roll_back),
            web.get(r"/v1/devices/search/{first_number:\d{1,10}}", self.search_devices),
            web.post("/v1/devices/enroll", self.enroll_devices),
            web.post("/v1/devices/revoke", self.revoke_devices),
            web.post(ERASURE_PATH, self.erase_devices),
            web.get(REVOCATIONS_PATH, self.list_revocation_pages),
            web.post("/v1/devices/quarantine", self.quarantine_devices),
            web.post("/v1/devices/release", self.release_devices),
            web.post("/v1/devices/status", self.describe_devices),
            web.post("/v1/devices/records", self.get_device_records),
            web.get(r"/v1/devices/{first_number:\d{1,10}}", self.list_devices),
            web.get("/v1/epoch", self.get_epoch),
            web.get("/v1/manifest", self.get_manifest),
            web.get("/v1/initial-weights", self.get_initial_weights),
            web.get(r"/v1/versions/{first_version:\d{1,10}}", self.list_versions),
            web.get(r"/v1/lattice/{version:-?\d{1,10}}", self.get_lattice),
            web.get("/v1/staged-updates", self.list_staged_updates),
        ]

    async def get_status(self, request: web.Request) -> web.Response:
        return create_json_response(await read_cluster_status(self._context, self._node))

    async def get_fleet(self, request: web.Request) -> web.Response:
        """The query parameter `limit_sites` omits sites of a large fleet, but never a `site`."""
        scan, names = await self._fleet.get_scan(), request.query.getall("site", [])
        if scan is None:
            return create_json_response(None)
        limit = LISTED_SITE_COUNT if "limit_sites" in request.query else math.inf
        # 200,000 sites take seconds, and the leader shares this event loop.
        return create_json_response(await asyncio.to_thread(scan.select_sites, names, limit=limit))

    async def list_quality(self, request: web.Request) -> web.Response:
        last_version = int(request.match_info["last_version"])
        return create_json_response(await read_quality(self._context.model, last_version))

    async def get_last_change(self, request: web.Request) -> web.Response:
        change_id, _ = await read_last_change(self._context.metadata)
        return create_json_response(change_id)

    async def get_settings_revision(self, request: web.Request) -> web.Response:
        return create_json_response((await read_view(self._context)).revisions.settings)

    async def update_settings(self, request: web.Request) -> web.Response:
        """Answer null if the optional query parameter `revision` is out of date."""
        changes = await read_json_body(request, dict[str, Any])
        is_built_in = "forecaster" in self._context.manifest.attributes
        if changes.get("control_share") and not (is_built_in or self._context.model_id):
            raise InputError("control_share needs the built-in forecaster, which counts the impact")
        async with guard_change(request, self._context.metadata, assign_settings(changes)) as guard:
            control = await change_settings(
                self._context.replace_metadata(guard),
                lambda settings: apply_changes(settings, changes),
                msgspec.convert(request.query.get("revision"), int | None, strict=False),
                changes,
            )
            guard.needs_entry = False  # The settings are written, or the revision is out of date.
        if control is not None:
            _logger.info("settings_changed", changes=changes, caller=request.remote)
        return create_json_response(control)

    async def roll_back(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, RollbackRequest)
        tags = (await read_view(self._context)).rollouts.tags
        target = resolve_version(tags, body.target_version)
        _logger.info("rollback_requested", version=target, caller=request.remote)
        assignments = {"model": ("rollback", target)}
        async with guard_change(request, self._context.metadata, assignments) as guard:
            version = await roll_back(
                self._context.replace_metadata(guard),
                target,
                body.observed_version,
                body.allow_below_quorum,
            )
        return create_json_response(version)

    async def enroll_devices(self, request: web.Request) -> web.Response:
        large_request = request.clone(client_max_size=MAXIMUM_REQUEST_BYTES)
        body = await read_json_body(large_request, EnrollmentRequest)
        assignments, report = assign_devices(body.describe_devices()), EnrollmentReport()
        async with guard_change(
            request, self._context.metadata, assignments, "enrollment"
        ) as guard:
            secrets = await self._registrar.enroll(body, guard, report)
        (view, results), addresses = await asyncio.gather(
            read_view_with(self._context, [SECRETS_QUERY]), self._node.list_device_addresses()
        )
        cluster_secrets = results.get_result(SECRETS_QUERY)
        if not body.is_dry_run:
            _logger.info("devices_enrolled", device_count=len(secrets), caller=request.remote)
        response = EnrollmentResponse(
            secrets=secrets,
            addresses=addresses,
            maximum_batch_size=LARGE_BATCH_SIZE,
            authority_certificate=self._node.device_authority_certificate,
            day=view.clock.day,
            daily_bytes=view.control.plan.daily_bytes,
            site_daily_bytes={
                name: site.daily_bytes for name, site in view.sites.items() if site.daily_bytes
            },
            reused_key_ids=report.reused_key_ids,
            location_digests=report.location_digests,
            moved_ids=report.moved_ids,
            unshared_ids=report.unshared_ids,
            unshared_sites=frozenset(
                name for name, site in view.sites.items() if site.sharing == "none"
            ),
            privacy_epsilon=view.control.settings.privacy_epsilon,
            is_privacy_yearly=view.control.settings.is_privacy_yearly,
            checked_in_ids=report.checked_in_ids,
            erased_ids=report.erased_ids,
            retired_secret_digests=compute_retired_secret_digests(secrets, cluster_secrets),
        )
        return create_json_response(response)

    async def revoke_devices(self, request: web.Request) -> web.Response:
        device_ids = await read_json_body(request, DeviceIds)
        async with self._guard_devices(request, device_ids, "revoked") as context:
            await Registrar(context).revoke(device_ids)
        _logger.info("devices_revoked", device_ids=device_ids, caller=request.remote)
        return create_json_response(None)

    async def erase_devices(self, request: web.Request) -> web.Response:
        """With the query parameter `dry_run`, it only checks that the devices are known."""
        device_ids = await read_json_body(request, DeviceIds)
        await check_erasable(self._context, device_ids)
        if "dry_run" not in request.query:
            async with self._guard_devices(request, device_ids, "revoked") as context:
                await erase_devices(
                    context, [name for name in device_ids if not is_pseudonym(name)]
                )
            await replace_redacted_pages(self._context.metadata)
            _logger.info("devices_erased", device_count=len(device_ids), caller=request.remote)
        return create_json_response(None)

    async def list_revocation_pages(self, request: web.Request) -> web.Response:
        return create_json_response(await read_redacted_pages(self._context.metadata))

    async def quarantine_devices(self, request: web.Request) -> web.Response:
        device_ids = await read_json_body(request, DeviceIds)
        time = (await read_view(self._context)).time
        async with self._guard_devices(request, device_ids, "quarantined") as context:
            await change_devices(context, device_ids, lambda record: start_quarantine(record, time))
        _logger.info("devices_quarantined", device_ids=device_ids, caller=request.remote)
        return create_json_response(None)

    async def release_devices(self, request: web.Request) -> web.Response:
        """The optional query parameter `exempt` also turns automatic quarantine off for them."""
        device_ids = await read_json_body(request, DeviceIds)
        is_exempt = msgspec.convert(request.query.get("exempt", False), bool, strict=False)
        state = "exempt" if is_exempt else "released"
        async with self._guard_devices(request, device_ids, state) as context:
            await change_devices(
                context, device_ids, lambda record: end_quarantine(record, is_exempt)
            )
        _logger.info(
            "devices_released", device_ids=device_ids, exempt=is_exempt, caller=request.remote
        )
        return create_json_response(None)

    async def describe_devices(self, request: web.Request) -> web.Response:
        device_ids = await read_json_body(request, DeviceIds)
        devices = await require_devices(self._context, device_ids)
        classifier = DeviceClassifier(await read_view(self._context))
        return create_json_response([describe_device(device, classifier) for device in devices])

    async def get_device_records(self, request: web.Request) -> web.Response:
        numbers = await read_json_body(request, DeviceNumbers)
        devices = await self._context.devices.read_devices(numbers)
        return create_json_response([FlatRecord.from_record(device.record) for device in devices])

    async def list_devices(self, request: web.Request) -> web.Response:
        """Return one page, filtered by the optional query parameters `site` and `state`."""
        return create_json_response((await self._search_devices(request, DEVICE_PAGE_SIZE)).devices)

    async def search_devices(self, request: web.Request) -> web.Response:
        """Like `list_devices`, but a page spans as many numbers as its filter allows."""
        return create_json_response(await self._search_devices(request, _SEARCHED_DEVICE_COUNT))

    async def _search_devices(self, request: web.Request, device_count: int) -> DevicePage:
        states = msgspec.convert(request.query.getall("state", []), set[DeviceState])
        first_number = int(request.match_info["first_number"])
        numbers = range(first_number, first_number + device_count)
        return await search_devices(self._context, numbers, request.query.get("site"), states)

    async def get_epoch(self, request: web.Request) -> web.Response:
        return create_json_response(await self._context.model.read_epoch())

    async def get_manifest(self, request: web.Request) -> web.Response:
        await read_view(self._context)  # It fails if the model has been replaced.
        return web.json_response(text=self._context.manifest.to_json())

    async def get_initial_weights(self, request: web.Request) -> web.StreamResponse:
        if model := await self._context.model.read_stored_model():
            if blob := model.initial_weights:
                with send_interim_responses(request):
                    return web.Response(body=await self._context.blobs.read(blob))
            if model.digest == compute_model_digest(decompress_manifest(model.manifest)):
                return web.Response()
        # An undo returns to the first model without its blob if 0.2.0 accepted the replacement.
        path = self._node.initial_weights_path
        return web.Response() if path is None else web.FileResponse(path)

    async def list_versions(self, request: web.Request) -> web.Response:
        first_version = int(request.match_info["first_version"])
        head = (await read_view(self._context)).head
        records = await read_version_history(self._context, first_version, head.version)
        return create_json_response(records)

    async def get_lattice(self, request: web.Request) -> web.Response:
        version = int(request.match_info["version"])
        buffer = io.BytesIO()
        async with self._lattice_lock:
            view = await read_view(self._context)
            await check_version_is_readable(self._context, view, version)
            np.save(buffer, await DifferenceStore(self._context).read_lattice(version))
        return web.Response(body=buffer.getvalue())

    async def list_staged_updates(self, request: web.Request) -> web.Response:
        version = (await read_view(self._context)).head.version
        staged = []
        for segment in (await self._context.model.read_segments(version)).values():
            try:
                blob = memoryview(await self._context.blobs.read(segment.blob))
            except BlobUnavailableError as error:
                # A single node with a corrupt blob is stopping, and must not serve a shorter list.
                if "readable" in request.query and not isinstance(error, CorruptBlobError):
                    continue
                raise
            for update in segment.updates:
                digest = compute_digest(blob[update.offset : update.offset + update.size])
                staged.append(
                    StagedUpdateStatus(update.device_number, update.sequence, version, digest)
                )
        return create_json_response(staged)

    @asynccontextmanager
    async def _guard_devices(
        self, request: web.Request, device_ids: Sequence[str], state: str
    ) -> AsyncIterator[CoordinatorContext]:
        assignments = assign_devices(dict.fromkeys(device_ids, state))
        async with guard_change(request, self._context.metadata, assignments, "state") as guard:
            yield self._context.replace_metadata(guard)
