"""A node's side of a certificate rotation."""

import asyncio

from aiohttp import web

from sparsefed.cluster.config.tls import compute_certificate_digest
from sparsefed.cluster.node.life_cycle import Event
from sparsefed.cluster.node.runtime import FatalNodeError, Node
from sparsefed.cluster.rotation.certificate_update import (
    CertificateUpdate,
    create_peer_narrowing,
    save_update,
)
from sparsefed.cluster.rotation.progress import (
    PROGRESS_KEY,
    RotationProgress,
    RotationStep,
    merge_progress,
)
from sparsefed.coordinator.state.transactions import read_record, update_record
from sparsefed.errors import InputError
from sparsefed.operations.access.messages import CREDENTIALS_PREFIX
from sparsefed.operations.change_guard import guard_change
from sparsefed.operations.json_bodies import create_json_response, read_json_body
from sparsefed.storage.metadata import MetadataStore
from sparsefed.storage.watches import repeat_on_change

CERTIFICATES_PATH = CREDENTIALS_PREFIX + "certificates"
PROGRESS_PATH = CREDENTIALS_PREFIX + "certificate-rotation"


class NodeCertificates:
    def __init__(self, node: Node, metadata: MetadataStore) -> None:
        self._node = node
        self._config = node.cluster_config
        self._metadata = metadata
        self._narrowing = create_peer_narrowing(self._config, node.name)
        authority = self._config.load_authority("device")
        self._progress = RotationProgress.from_authority(authority, RotationStep.REPLACEMENT)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.put(CERTIFICATES_PATH, self._handle_update),
            web.put(PROGRESS_PATH, self._handle_progress),
        ]

    async def watch_rotation(self) -> None:
        if self._narrowing:
            await repeat_on_change(self._metadata, [PROGRESS_KEY], self.drop_revoked_authorities)

    async def drop_revoked_authorities(self) -> None:
        """A directory from the middle of a finished rotation still trusts the old authority."""
        if self._narrowing is None:
            return
        stored = await read_record(self._metadata, PROGRESS_KEY, RotationProgress)
        end_position = self._progress.generation, RotationStep.FINISHED
        if stored and stored.position >= end_position and not self._have_files_changed():
            try:
                save_update(self._config, self._node.name, self._narrowing)
            except InputError as error:
                raise FatalNodeError(str(error)) from error
            self._node.life_cycle.apply_event(Event.CERTIFICATES_CHANGED)
            await asyncio.Future()

    async def _handle_progress(self, request: web.Request) -> web.Response:
        requested = await read_json_body(request, RotationProgress)
        return create_json_response(await self._record_progress(request, requested))

    async def _handle_update(self, request: web.Request) -> web.Response:
        """Answer whether the node runs with the certificates. If not, it restarts."""
        update = await read_json_body(request, CertificateUpdate)
        progress = update.progress
        if progress and await self._record_progress(request, progress) != progress:
            raise InputError("another command has advanced the rotation; repeat this one")
        save_update(self._config, self._node.name, update)
        if has_changed := self._have_files_changed():
            self._node.life_cycle.apply_event(Event.CERTIFICATES_CHANGED)
        return create_json_response(not has_changed)

    async def _record_progress(
        self, request: web.Request, requested: RotationProgress
    ) -> RotationProgress:
        def merge_request(stored: RotationProgress) -> RotationProgress:
            # A restored cluster has no record.
            known = max(stored, self._progress, key=lambda item: item.position)
            return merge_progress(known, requested)

        assignments = {f"certificates/{requested.generation}": requested.authority_digest}
        async with guard_change(request, self._metadata, assignments) as guard:
            return await update_record(guard, PROGRESS_KEY, self._progress, merge_request)

    def _have_files_changed(self) -> bool:
        digest = compute_certificate_digest(self._config, self._node.name)
        return digest != self._node.certificate_digest
