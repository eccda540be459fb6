"""A client that follows the protocol with generated updates, and sometimes misbehaves."""

import asyncio
import dataclasses
import math
import time
from functools import partial
from http import HTTPStatus

import numpy as np

from sparsefed.compression.codec import encode_sparse
from sparsefed.compression.update import Compression
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.framing import encode_request
from sparsefed.protocol.messages import (
    DEFAULT_MODEL_ID,
    Action,
    Assignment,
    CheckIn,
    Part,
    PartialDownload,
    Reply,
    ShellProgress,
    UpdateHeader,
    compute_digest,
)
from sparsefed.protocol.serving import SERVING_VERSION_CODE, Comparison, ServingAssignment
from sparsefed.protocol.tiers import get_shell_count

from .gateways import Gateways, decode_response

_RETRY_SECONDS = 0.15
_MAXIMUM_WAIT_SECONDS = 2.0
_LATE_UPLOAD_PROBABILITY = 0.25
_BAD_UPDATE_PROBABILITY = 0.04
_CUT_DOWNLOAD_PROBABILITY = 0.1
_MODEL_LOSS_PROBABILITY = 0.02
_COMPARISON_PROBABILITY = 0.2


class ScriptedDevice:
    """It runs one model, and reports no spent bytes.

    If `is_greedy`, it asks for the whole model again and again. One device of five has the version
    of an earlier agent, which gets no serving assignment.
    """

    def __init__(
        self,
        credential: Credential,
        manifest: Manifest,
        gateways: Gateways,
        seed: int,
        is_greedy: bool = False,
        model_id: int = DEFAULT_MODEL_ID,
    ) -> None:
        self._model_id = model_id
        self._agent_version = SERVING_VERSION_CODE if credential.device_number % 5 else 0
        self._credential = credential
        self._manifest = manifest
        self._gateways = gateways
        self._generator = np.random.default_rng([seed, credential.device_number, model_id])
        self._is_greedy = is_greedy
        self._shells = [ShellProgress(0)] * get_shell_count(credential.tier, manifest)
        self._sequence = 0
        self._transfer_number = 1
        self._pending: tuple[UpdateHeader, bytes] | None = None

    async def run(self, stop: asyncio.Event) -> None:
        while not stop.is_set():
            reply = await self._check_in()
            serving = reply.serving if reply else None
            if reply and reply.assignment and not self._pending:
                await self._train(reply, reply.assignment)
                reply = await self._upload()
            elif reply and reply.action == Action.UPLOAD:
                reply = await self._upload()
            if serving and not self._pending and self._draw(_COMPARISON_PROBABILITY):
                await self._send_comparison(serving)
            wait_seconds = _RETRY_SECONDS
            if reply and reply.action == Action.WAIT and not self._is_greedy:
                wait_seconds = min(reply.next_check_in - reply.time, _MAXIMUM_WAIT_SECONDS)
            await asyncio.sleep(wait_seconds)

    async def _check_in(self) -> Reply | None:
        if self._is_greedy or self._draw(_MODEL_LOSS_PROBABILITY):
            self._shells = [ShellProgress(0)] * len(self._shells)
        header = self._pending[0] if self._pending else None
        check_in = CheckIn(
            *(self._sequence, header, self._transfer_number, 0, 0, 0),
            tuple(self._shells),
            agent_version=self._agent_version,
        )
        if (reply := await self._send(check_in)) is None:
            return None
        serving = reply.serving
        kept_versions = {serving.version, serving.candidate_version} if serving else set()
        for part in reply.parts:
            is_cut = part.length > 1 and self._draw(_CUT_DOWNLOAD_PROBABILITY)
            self._receive_part(part, part.length // 2 if is_cut else part.length, kept_versions)
            if is_cut:
                return None
        self._transfer_number = max(self._transfer_number, reply.transfer_number + 1)
        return reply

    async def _send_comparison(self, serving: ServingAssignment) -> None:
        """Report equal errors, which abort no rollout."""
        if serving.candidate_version is not None:
            check_in = CheckIn(
                *(self._sequence, None, self._transfer_number, 0, 0, 0),
                tuple(self._shells),
                agent_version=self._agent_version,
                serving_version=serving.version,
                comparison=Comparison(serving.version, serving.candidate_version, 12, 100),
                is_comparison_only=True,
            )
            await self._send(check_in)

    def _receive_part(self, part: Part, length: int, kept_versions: set[int | None]) -> None:
        shell = self._shells[part.shell]
        if part.offset + length == part.size:
            *copies, version = sorted({*shell.copy_versions, shell.version, part.to_version})
            kept_copies = tuple(copy for copy in copies if copy and copy in kept_versions)
            self._shells[part.shell] = ShellProgress(version, None, kept_copies)
        else:
            download = PartialDownload(part.from_version, part.to_version, part.offset + length)
            self._shells[part.shell] = dataclasses.replace(shell, partial=download)

    async def _train(self, reply: Reply, assignment: Assignment) -> None:
        start = time.monotonic()
        self._sequence += 1
        payload = self._create_payload(assignment)
        header = UpdateHeader(
            self._sequence,
            reply.head_version,
            assignment.shell_count,
            len(payload),
            compute_digest(payload),
        )
        self._pending = header, payload
        if self._draw(_LATE_UPLOAD_PROBABILITY):
            # The leader polls every 0.2 s, so these uploads arrive on both sides of the seal.
            seconds = assignment.deadline - reply.time + self._generator.uniform(-0.1, 0.3)
            await asyncio.sleep(start + seconds - time.monotonic())

    def _create_payload(self, assignment: Assignment) -> bytes:
        size, count = self._manifest.shell_bounds[assignment.shell_count], assignment.nonzero_count
        magnitude = int(self._generator.uniform(0.5, 0.99) * assignment.norm_bound / count**0.5)
        indices = np.sort(self._generator.choice(size, count, replace=False))
        if self._draw(_BAD_UPDATE_PROBABILITY / 2):
            magnitude = math.ceil(1.01 * assignment.norm_bound / count**0.5)
        elif self._draw(_BAD_UPDATE_PROBABILITY / 2):
            indices[-1] = size
        values = self._generator.choice([-magnitude, magnitude], count)
        if assignment.compression == Compression.EXACT:
            values = np.sign(values) * self._generator.integers(1, magnitude + 1, count)
        return encode_sparse(indices, values)

    async def _upload(self) -> Reply | None:
        return await self._send(*self._pending) if self._pending else None

    async def _send(self, message: CheckIn | UpdateHeader, payload: bytes = b"") -> Reply | None:
        message = dataclasses.replace(message, model_id=self._model_id)
        body = encode_request(self._credential.device_number, self._credential.secret, message)
        response = await self._gateways.send_unreliably(body + payload)
        if response is None or response.status != HTTPStatus.OK:
            return None
        reply, _ = decode_response(response.body)
        if reply.verdict is not None:
            self._pending = None
        return reply

    async def resolve_pending_update(self) -> None:
        """Get the verdict on the pending update."""
        if self._pending:
            await fetch_verdict(self._gateways, self._credential, self._model_id, *self._pending)

    def _draw(self, probability: float) -> bool:
        return self._generator.random() < probability


async def fetch_verdict(
    gateways: Gateways, credential: Credential, model_id: int, header: UpdateHeader, payload: bytes
) -> None:
    encode = partial(encode_request, credential.device_number, credential.secret)
    upload = encode(dataclasses.replace(header, model_id=model_id)) + payload
    if (await gateways.send_reliably(upload)).status != HTTPStatus.OK:
        # An update that is too large for a new recipe gets its verdict from a check-in.
        check_in = CheckIn(
            header.sequence, header, 0, 0, 0, 0, (ShellProgress(0),), model_id=model_id
        )
        await gateways.send_reliably(encode(check_in))
