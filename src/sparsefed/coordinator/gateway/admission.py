"""Handles authenticated requests: read, decide, commit, and decide again after a conflict."""

import asyncio
import functools
from typing import NamedTuple

from msgspec.structs import replace

from sparsefed.aggregation.screening import UpdateScreen
from sparsefed.coordinator.clock.request_time import DEFAULT_REQUEST_CLOCK, RequestClock
from sparsefed.coordinator.downloads.differences import DifferenceKey, DifferenceStore
from sparsefed.coordinator.gateway import ledger
from sparsefed.coordinator.gateway.batching import Batcher, ItemT, Pacer
from sparsefed.coordinator.gateway.check_in import decide_check_in
from sparsefed.coordinator.gateway.decision import Decision, RequestContext
from sparsefed.coordinator.gateway.quarantine import log_transition
from sparsefed.coordinator.gateway.verdicts import decide_upload
from sparsefed.coordinator.state.commits import (
    RecordWrite,
    UpdateWrite,
    commit_records,
    commit_updates,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import HEAD_KEY, DeviceRecord, decode_value, get_device_key
from sparsefed.coordinator.state.view import ClusterView, read_view, read_view_with
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.framing import AuthenticationError
from sparsefed.protocol.messages import CheckIn, Reply, UpdateHeader, compute_digest
from sparsefed.storage.metadata import Entry, FailoverError

_RECORD_BATCH_SIZE = 256
_SEGMENT_BATCH_SIZE = 128
_MAXIMUM_ATTEMPT_COUNT = 16
# Waiting for the next version is cheaper for a device than another contact.
_PUBLISH_POLL_SECONDS = 0.1
_PUBLISH_POLL_COUNT = 30


class RetryLaterError(Exception):
    """The request cannot be decided or committed now. This is not a verdict."""


class _Read(NamedTuple):
    context: RequestContext
    record: DeviceRecord
    revision: int


class Admission:
    """It holds only caches, so any number of instances may serve the same devices."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._differences = DifferenceStore(context)
        self._screen = UpdateScreen(context.manifest.shell_bounds[1])
        self._upload_limit = 0
        self.pacer = pacer = Pacer()
        self._reads = Batcher(self._read_records, _RECORD_BATCH_SIZE, pacer)
        self._record_writes = Batcher(
            functools.partial(commit_records, context.metadata), _RECORD_BATCH_SIZE, pacer
        )
        self._update_writes = Batcher(
            functools.partial(commit_updates, context), _SEGMENT_BATCH_SIZE, pacer, concurrency=2
        )

    async def handle_check_in(
        self, device_number: int, check_in: CheckIn, clock: RequestClock = DEFAULT_REQUEST_CLOCK
    ) -> tuple[Reply, list[memoryview]]:
        """Return the reply and the bytes of its parts, which the ledger has been charged for."""
        if not check_in.shells:
            raise DecodeError("the check-in names no shell")
        for _ in range(_MAXIMUM_ATTEMPT_COUNT):
            read = await self._read_after_publish(device_number, clock)
            decision = await decide_check_in(
                read.context, read.record, check_in, self._differences.read_difference
            )
            if await self._commit_record(device_number, read, decision):
                return decision.reply, await self._read_parts(decision.reply)
        raise RetryLaterError(f"the record of device {device_number} keeps changing")

    async def handle_upload(
        self,
        device_number: int,
        header: UpdateHeader,
        payload: bytes,
        clock: RequestClock = DEFAULT_REQUEST_CLOCK,
    ) -> Reply:
        """Return the verdict. An acknowledged payload is durable on a write quorum."""
        if len(payload) != header.size or compute_digest(payload) != header.digest:
            raise DecodeError("the payload does not have the declared size and digest")
        for _ in range(_MAXIMUM_ATTEMPT_COUNT):
            read = await self._read(device_number, clock)
            decision = decide_upload(read.context, read.record, header, payload, self._screen)
            if decision.stages_update and decision.record is not None:
                write = RecordWrite(device_number, read.revision, decision.record)
                head_revision = read.context.view.revisions[HEAD_KEY]
                slot = _get_scheduled_slot(read)
                update = UpdateWrite(write, head_revision, header, payload, slot)
                is_committed = await _submit_write(self._update_writes, update)
            else:
                is_committed = await self._commit_record(device_number, read, decision)
            if is_committed:
                log_transition(read.record, decision.record or read.record)
                return decision.reply
        raise RetryLaterError(f"the update of device {device_number} keeps conflicting")

    async def is_upload_size_allowed(self, size: int) -> bool:
        """Return whether any device may upload `size` bytes under the current plan."""
        if size > self._upload_limit:
            self._update_upload_limit(await read_view(self._context))
        return size <= self._upload_limit

    async def _commit_record(self, device_number: int, read: _Read, decision: Decision) -> bool:
        if decision.record is None:
            return True
        write = RecordWrite(device_number, read.revision, decision.record)
        return await _submit_write(self._record_writes, write)

    async def _read_after_publish(self, device_number: int, clock: RequestClock) -> _Read:
        for _ in range(_PUBLISH_POLL_COUNT):
            read = await self._read(device_number, clock)
            if not read.context.view.head.sealed:
                break
            await asyncio.sleep(_PUBLISH_POLL_SECONDS)
        return read

    async def _read(self, device_number: int, clock: RequestClock) -> _Read:
        view, entry = await self._reads.submit(device_number)
        if entry is None:
            raise AuthenticationError(f"device {device_number} is not enrolled")
        record = decode_value(DeviceRecord, entry.value)
        record = replace(record, ledger=ledger.advance_day(record.ledger, view.clock.day))
        if (time := clock.find_time(view)) is None:
            raise RetryLaterError("the leader has not confirmed this node's time")
        context = RequestContext(self._context.manifest, view, time)
        return _Read(context, record, entry.revision)

    async def _read_records(self, numbers: list[int]) -> list[tuple[ClusterView, Entry | None]]:
        view, entries = await read_view_with(self._context, list(map(get_device_key, numbers)))
        self._update_upload_limit(view)
        return [(view, entry) for entry in entries]

    async def _read_parts(self, reply: Reply) -> list[memoryview]:
        chunks = []
        for part in reply.parts:
            key = DifferenceKey(part.shell, part.from_version, part.to_version)
            payload, _ = await self._differences.read_difference(key)
            chunks.append(memoryview(payload)[part.offset : part.offset + part.length])
        return chunks

    def _update_upload_limit(self, view: ClusterView) -> None:
        self._upload_limit = max(shell.upload_bytes for shell in view.control.plan.shells)


async def _submit_write(batcher: Batcher[ItemT, bool], write: ItemT) -> bool:
    """Return False if the request must be decided again."""
    try:
        return await batcher.submit(write)
    except FailoverError:
        # Like the device's own retry, but without its bytes. Both attempts compare the same
        # record, so at most one of them commits.
        return False


def _get_scheduled_slot(read: _Read) -> int | None:
    schedule, record = read.context.view.schedule, read.record
    slot = schedule.get_slot(read.context.time)
    return slot if schedule.is_scheduled(record.tier, record.rank, slot) else None
