"""Handles authenticated requests: read, decide, commit, and decide again after a conflict."""

import asyncio
import functools
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from sparsefed.coordinator.clock.request_time import DEFAULT_REQUEST_CLOCK, RequestClock
from sparsefed.coordinator.downloads.differences import DifferenceKey, DifferenceStore
from sparsefed.coordinator.gateway import ledger
from sparsefed.coordinator.gateway.batching import Batcher, ItemT, Pacer
from sparsefed.coordinator.gateway.check_in import decide_check_in, refuse_identity
from sparsefed.coordinator.gateway.decision import Decision, RequestContext
from sparsefed.coordinator.gateway.epoch_cache import EpochCache
from sparsefed.coordinator.gateway.quarantine import log_transition
from sparsefed.coordinator.gateway.verdicts import decide_upload
from sparsefed.coordinator.state.commits import (
    RecordWrite,
    UpdateWrite,
    commit_records,
    commit_updates,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.epochs import decode_epoch
from sparsefed.coordinator.state.records import (
    EPOCH_KEY,
    HEAD_KEY,
    DeviceRecord,
    decode_value,
    get_device_key,
    get_version_key,
)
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

_logger = structlog.get_logger()


class RetryLaterError(Exception):
    """The request cannot be decided or committed now. This is not a verdict."""


class Sender(NamedTuple):
    """The enrollment whose secret signed a request."""

    device_number: int
    enrollment_id: int


class _Read(NamedTuple):
    context: RequestContext
    record: DeviceRecord
    revision: int
    cache: EpochCache


class Admission:
    """It holds only caches, so any number of instances may serve the same devices."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._epoch_cache: EpochCache | None = None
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
        self, sender: Sender, check_in: CheckIn, clock: RequestClock = DEFAULT_REQUEST_CLOCK
    ) -> tuple[Reply, list[memoryview]]:
        """Return the reply and the bytes of its parts, which the ledger has been charged for."""
        if not check_in.shells:
            raise DecodeError("the check-in names no shell")
        device_number = sender.device_number
        for _ in range(_MAXIMUM_ATTEMPT_COUNT):
            read = await self._read_after_publish(sender, clock)
            if identity := await read.cache.find_mismatch(read.context.view.head, check_in):
                decision = refuse_identity(read.context, read.record, check_in, identity)
            else:
                decision = await decide_check_in(
                    read.context, read.record, check_in, read.cache.differences.read_difference
                )
            if await self._commit_record(device_number, read, decision):
                return decision.reply, await _read_parts(read.cache.differences, decision.reply)
        raise RetryLaterError(f"the record of device {device_number} keeps changing")

    async def handle_upload(
        self,
        sender: Sender,
        header: UpdateHeader,
        payload: bytes,
        clock: RequestClock = DEFAULT_REQUEST_CLOCK,
    ) -> Reply:
        """Return the verdict. An acknowledged payload is durable on a write quorum."""
        if len(payload) != header.size or compute_digest(payload) != header.digest:
            raise DecodeError("the payload does not have the declared size and digest")
        device_number = sender.device_number
        for _ in range(_MAXIMUM_ATTEMPT_COUNT):
            read = await self._read(sender, clock)
            if identity := await read.cache.find_mismatch(read.context.view.head, header):
                return refuse_identity(read.context, read.record, header, identity).reply
            decision = decide_upload(read.context, read.record, header, payload, read.cache.screen)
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

    async def _read_after_publish(self, sender: Sender, clock: RequestClock) -> _Read:
        for _ in range(_PUBLISH_POLL_COUNT):
            read = await self._read(sender, clock)
            if not read.context.view.head.sealed:
                break
            await asyncio.sleep(_PUBLISH_POLL_SECONDS)
        return read

    async def _read(self, sender: Sender, clock: RequestClock) -> _Read:
        view, cache, entry = await self._reads.submit(sender.device_number)
        record, revision = _decode_enrolled_record(view, sender, entry)
        record = replace(record, ledger=ledger.advance_day(record.ledger, view.clock.day))
        if (time := clock.find_time(view)) is None:
            raise RetryLaterError("the leader has not confirmed this node's time")
        context = RequestContext(self._context.manifest, view, time)
        return _Read(context, record, revision, cache)

    async def _read_records(
        self, numbers: list[int]
    ) -> list[tuple[ClusterView, EpochCache, Entry | None]]:
        cache = self._epoch_cache
        version_key = get_version_key(cache.newest_version if cache else 0)
        keys = [EPOCH_KEY, version_key, *map(get_device_key, numbers)]
        view, (epoch_entry, version_entry, *entries) = await read_view_with(self._context, keys)
        epoch = decode_epoch(epoch_entry)
        if cache is None or not cache.is_valid(epoch, version_entry):
            cache = self._epoch_cache = EpochCache(self._context, epoch)
        await cache.record_head(view.head)
        self._update_upload_limit(view)
        return [(view, cache, entry) for entry in entries]

    def _update_upload_limit(self, view: ClusterView) -> None:
        self._upload_limit = max(shell.upload_bytes for shell in view.control.plan.shells)


def _decode_enrolled_record(
    view: ClusterView, sender: Sender, entry: Entry | None
) -> tuple[DeviceRecord, int]:
    """Return the record of `sender` and its revision."""
    if entry is not None:
        record = decode_value(DeviceRecord, entry.value)
        if record.enrollment_id == sender.enrollment_id:
            return record, entry.revision
    # The signature proves that this cluster issued the secret, so it has lost the record.
    cause = f"the metadata has lost the enrollment of device {sender.device_number}"
    if not any(view.control.device_counts.values()):
        raise RetryLaterError(f"{cause}, and has no devices: run 'sparsefed restore'")
    _logger.error("enrollment_lost", error=cause, remedy="enroll the device again")
    raise AuthenticationError(cause)


async def _read_parts(differences: DifferenceStore, reply: Reply) -> list[memoryview]:
    chunks = []
    for part in reply.parts:
        key = DifferenceKey(part.shell, part.from_version, part.to_version)
        payload, _ = await differences.read_difference(key)
        chunks.append(memoryview(payload)[part.offset : part.offset + part.length])
    return chunks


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
