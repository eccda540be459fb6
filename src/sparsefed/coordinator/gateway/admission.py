"""Handles authenticated requests: read, decide, commit, and decide again after a conflict."""

import time
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import structlog

from sparsefed.coordinator.clock.request_time import DEFAULT_REQUEST_CLOCK, RequestClock
from sparsefed.coordinator.devices.commits import RecordWrite, UpdateWrite, Write, commit_writes
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.downloads.differences import DifferenceKey, DifferenceStore
from sparsefed.coordinator.gateway import ledger
from sparsefed.coordinator.gateway.batching import Batcher
from sparsefed.coordinator.gateway.check_in import (
    decide_check_in,
    refuse_identity,
    register_renewal_key,
)
from sparsefed.coordinator.gateway.contested_exchanges import ContestedExchangeRecorder
from sparsefed.coordinator.gateway.decision import Decision, RequestContext
from sparsefed.coordinator.gateway.epoch_cache import EpochCache, VersionEntry
from sparsefed.coordinator.gateway.pacing import Pacer
from sparsefed.coordinator.gateway.publication_wait import PublicationWait
from sparsefed.coordinator.gateway.quarantine import log_transition
from sparsefed.coordinator.gateway.verdicts import decide_upload
from sparsefed.coordinator.state.cluster_secrets import SECRETS_QUERY
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import ClusterSecrets
from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.coordinator.state.view import ClusterView, read_view, read_view_and_devices
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.framing import AuthenticationError
from sparsefed.protocol.messages import CheckIn, Reply, UpdateHeader, compute_digest
from sparsefed.storage.metadata import FailoverError

_READ_BATCH_SIZE = 128
_WRITE_BATCH_SIZE = 256
# A commit waits this long for the check-ins of its batch whose differences are being computed.
_MAXIMUM_COMMIT_DELAY_SECONDS = 0.1
_COMMIT_POLL_SECONDS = 0.005
_COMMIT_TIME_DECAY = 0.9
_SLOW_DELAY_ROUND_SHARE = 0.04
_MAXIMUM_ATTEMPT_COUNT = 16
# After a failover, a check-in recognizes its own commit by the record, which holds its time.
# A batch has one time, so this separates the requests of one device in it.
_COPY_OFFSET_SECONDS = 1e-6

_logger = structlog.get_logger()


class RetryLaterError(Exception):
    """The request cannot be decided or committed now. This is not a verdict."""


class Sender(NamedTuple):
    """The enrollment whose secret signed a request."""

    device_number: int
    enrollment_id: int
    secret_generation: int = 0


class _Read(NamedTuple):
    context: RequestContext
    record: DeviceRecord
    revision: int
    cache: EpochCache
    has_new_secret: bool
    """If so, `record` must be committed even if the decision changes nothing."""


class Admission:
    """It holds only caches, so any number of instances may serve the same devices."""

    def __init__(
        self,
        context: CoordinatorContext,
        secrets: SharedRead[ClusterSecrets] | None = None,
        exchange_recorder: ContestedExchangeRecorder | None = None,
    ) -> None:
        """Each batch refreshes `secrets`, which then needs no read of its own."""
        self._context = context
        self._secrets = secrets
        self._exchange_recorder = exchange_recorder or ContestedExchangeRecorder()
        self._epoch_cache: EpochCache | None = None
        self._upload_limit = 0
        self._deciding_count = self._failover_count = 0
        self._commit_seconds = self._maximum_slow_delay_seconds = 0.0
        self._has_simulated_clock = False
        self._publication = PublicationWait(context)
        self.pacer = Pacer()
        self._reads = Batcher(self._read_records, _READ_BATCH_SIZE, self.pacer.choose_delay)
        self._writes: Batcher[Write, bool] = Batcher(
            self._commit_writes, _WRITE_BATCH_SIZE, self._get_commit_delay
        )

    async def handle_check_in(
        self, sender: Sender, check_in: CheckIn, clock: RequestClock = DEFAULT_REQUEST_CLOCK
    ) -> tuple[Reply, list[memoryview]]:
        """Return the reply and the bytes of its parts, which the ledger has been charged for."""
        if not check_in.shells:
            raise DecodeError("the check-in names no shell")
        self._check_model(check_in)
        return await self.pacer.track_call(self._admit_check_in(sender, check_in, clock))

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
        self._check_model(header)
        return await self.pacer.track_call(self._admit_upload(sender, header, payload, clock))

    async def is_upload_size_allowed(self, size: int) -> bool:
        """Return whether any device may upload `size` bytes under the current plan."""
        if size > self._upload_limit:
            self._update_upload_limit(await read_view(self._context))
        return size <= self._upload_limit

    def _check_model(self, message: CheckIn | UpdateHeader) -> None:
        if message.model_id != self._context.model_id:
            raise DecodeError(f"the cluster has no model with the ID {message.model_id}")

    async def _admit_check_in(
        self, sender: Sender, check_in: CheckIn, clock: RequestClock
    ) -> tuple[Reply, list[memoryview]]:
        unconfirmed: list[tuple[Decision, EpochCache]] = []
        for attempt_index in range(_MAXIMUM_ATTEMPT_COUNT):
            # A device that asks for a verdict has already waited for a failed attempt.
            is_retry = attempt_index > 0 or check_in.pending is not None
            read = await self._read_after_publish(sender, clock, is_retry)
            for earlier, cache in unconfirmed:
                # That attempt has committed. A second decision would count it as a replay.
                if earlier.record == read.record and cache is read.cache:
                    return earlier.reply, await _read_parts(cache.differences, earlier.reply)
            decision = await self._decide_check_in(read, check_in)
            decision = register_renewal_key(
                decision, read.record, check_in.renewal_key_digest, read.context.time
            )
            if read.has_new_secret:
                decision = await self._record_contested_secret(sender, read, decision)
            failover_count = self._failover_count
            if await self._commit_record(sender.device_number, read, decision):
                return decision.reply, await _read_parts(read.cache.differences, decision.reply)
            # Without a failover, an equal record is that of a concurrent copy of the request.
            if decision.record != read.record and self._failover_count > failover_count:
                unconfirmed.append((decision, read.cache))
        raise RetryLaterError(f"the record of device {sender.device_number} keeps changing")

    async def _record_contested_secret(
        self, sender: Sender, read: _Read, decision: Decision
    ) -> Decision:
        """Treat the first use of a secret from `enroll` like an exchange, if a copy may exist."""
        record = decision.record or read.record
        if not record.enrollment.has_replaced_key:
            return decision
        # The signature proves that the device has the new secret, even if the decision conflicts.
        transaction = self._exchange_recorder.create_transaction(
            sender.device_number, record.enrollment, sender.secret_generation
        )
        if transaction.puts:
            await transaction.commit(self._context.metadata)
        return decision._replace(record=record.replace_enrollment(has_replaced_key=False))

    async def _decide_check_in(self, read: _Read, check_in: CheckIn) -> Decision:
        self._deciding_count += 1
        try:
            if identity := await read.cache.find_mismatch(read.context.view.head, check_in):
                return refuse_identity(read.context, read.record, check_in, identity)
            return await decide_check_in(
                read.context, read.record, check_in, read.cache.differences.read_difference
            )
        finally:
            self._deciding_count -= 1

    async def _admit_upload(
        self, sender: Sender, header: UpdateHeader, payload: bytes, clock: RequestClock
    ) -> Reply:
        device_number = sender.device_number
        for attempt_index in range(_MAXIMUM_ATTEMPT_COUNT):
            read = await self._read(sender, clock, is_retry=attempt_index > 0)
            if identity := await read.cache.find_mismatch(read.context.view.head, header):
                return refuse_identity(read.context, read.record, header, identity).reply
            decision = decide_upload(read.context, read.record, header, payload, read.cache.screen)
            if decision.stages_update and decision.record is not None:
                write = _create_write(device_number, read, decision.record)
                head_revision = read.context.view.revisions.head
                slot = _get_scheduled_slot(read)
                update = UpdateWrite(write, head_revision, header, payload, slot)
                is_committed = await self._commit_write(update)
            else:
                is_committed = await self._commit_record(device_number, read, decision)
            if is_committed:
                log_transition(read.record, decision.record or read.record)
                return decision.reply
        raise RetryLaterError(f"the update of device {device_number} keeps conflicting")

    async def _commit_record(self, device_number: int, read: _Read, decision: Decision) -> bool:
        if decision.record is None and not read.has_new_secret:
            return True
        record = decision.record or read.record
        return await self._commit_write(_create_write(device_number, read, record))

    async def _commit_write(self, write: Write) -> bool:
        """Return False if the request must be decided again."""
        try:
            return await self._writes.submit(write)
        except FailoverError:
            # Like the device's own retry, but without its bytes. Both attempts compare the same
            # record, so at most one of them commits.
            self._count_failover()
            return False

    def _count_failover(self) -> None:
        self._failover_count += 1

    async def _commit_writes(self, writes: list[Write]) -> Sequence[bool | Exception]:
        start_time = time.monotonic()
        try:
            return await commit_writes(self._context, writes, self._count_failover)
        finally:
            self._commit_seconds = max(
                time.monotonic() - start_time, _COMMIT_TIME_DECAY * self._commit_seconds
            )

    def _get_commit_delay(self, write_count: int, age_seconds: float) -> float:
        if self._context.is_quorum_slow():
            # A commit costs a slow disk about the same operations, whatever its size.
            return min(self._commit_seconds, self._maximum_slow_delay_seconds) - age_seconds
        is_incomplete = self._deciding_count and age_seconds < _MAXIMUM_COMMIT_DELAY_SECONDS
        return _COMMIT_POLL_SECONDS if is_incomplete else 0

    async def _read_after_publish(
        self, sender: Sender, clock: RequestClock, is_retry: bool
    ) -> _Read:
        read = await self._read(sender, clock, is_retry)
        view = read.context.view
        if view.head.sealed and await self._publication.wait_for_new_head(view):
            read = await self._read(sender, clock, is_retry=True)
        return read

    async def _read(self, sender: Sender, clock: RequestClock, is_retry: bool) -> _Read:
        # A simulation runs its devices on a few threads, each of which waits for this response.
        is_urgent = is_retry or (clock.has_simulated_time and self._has_simulated_clock)
        view, cache, device, copy_index = await self._reads.submit(sender.device_number, is_urgent)
        record, revision = _check_enrollment(view, sender, device)
        if has_new_secret := record.enrollment.secret_generation < sender.secret_generation:
            # The secret is from `enroll`. Its first use retires the device's earlier ones.
            record = record.replace_enrollment(
                secret_generation=sender.secret_generation, nonce_digest=None
            )
        record = ledger.advance_day(record, view.clock.day)
        if (request_time := clock.find_time(view)) is None:
            raise RetryLaterError("the leader has not confirmed this node's time")
        context = RequestContext(
            self._context.manifest,
            view.select_site(record.enrollment.site),
            request_time + copy_index * _COPY_OFFSET_SECONDS,
            cache.rejected,
        )
        return _Read(context, record, revision, cache, has_new_secret)

    async def _read_records(
        self, numbers: list[int]
    ) -> list[tuple[ClusterView, EpochCache, StoredDevice | None, int]]:
        """The last item of each result counts the earlier occurrences of its device number."""
        cache, model = self._epoch_cache, self._context.model
        # Batches overlap, so `cache.newest` can advance during the read.
        expected = cache.newest if cache else VersionEntry()
        version, next_version = map(model.query_version, (expected.version, expected.version + 1))
        start_time = time.monotonic()
        view, results, devices = await read_view_and_devices(
            self._context, [SECRETS_QUERY, model.epoch, version, next_version], numbers
        )
        if self._secrets is not None:
            self._secrets.record_read(results.get_result(SECRETS_QUERY), start_time)
        epoch, version_entry = results.get_result(model.epoch), results.get_result(version)
        if cache is None or epoch != cache.epoch or version_entry != expected.entry:
            cache = self._epoch_cache = EpochCache(self._context, epoch)
        await cache.record_head(view.head, results.get_result(next_version))
        self._update_upload_limit(view)
        self.pacer.limit_delay(view.control.plan.round_seconds)
        self._maximum_slow_delay_seconds = _SLOW_DELAY_ROUND_SHARE * view.control.plan.round_seconds
        self._has_simulated_clock = view.clock.window is not None
        reads, copy_counts = [], Counter[int]()
        for number, device in zip(numbers, devices, strict=True):
            reads.append((view, cache, device, copy_counts[number]))
            copy_counts[number] += 1
        return reads

    def _update_upload_limit(self, view: ClusterView) -> None:
        self._upload_limit = max(shell.upload_bytes for shell in view.control.plan.shells)


def _check_enrollment(
    view: ClusterView, sender: Sender, device: StoredDevice | None
) -> tuple[DeviceRecord, int]:
    """Return the record of `sender` and its revision."""
    if device is not None and device.record.enrollment.enrollment_id == sender.enrollment_id:
        return device.record, device.revision
    # The signature proves that this cluster issued the secret, so it has lost the record.
    cause = f"the metadata has lost the enrollment of device {sender.device_number}"
    if not any(view.control.device_counts.values()):
        raise RetryLaterError(f"{cause}, and has no devices: run 'sparsefed restore'")
    _logger.error("enrollment_lost", error=cause, remedy="enroll the device again")
    raise AuthenticationError(cause)


def _create_write(device_number: int, read: _Read, record: DeviceRecord) -> RecordWrite:
    device = StoredDevice(device_number, record, read.revision)
    return RecordWrite(device, read.context.view.revisions.settings)


async def _read_parts(differences: DifferenceStore, reply: Reply) -> list[memoryview]:
    chunks = []
    for part in reply.parts:
        key = DifferenceKey(part.shell, part.from_version, part.to_version)
        payload, _ = await differences.read_difference(key)
        chunks.append(memoryview(payload)[part.offset : part.offset + part.length])
    return chunks


def _get_scheduled_slot(read: _Read) -> int | None:
    schedule, record = read.context.view.schedule, read.record
    slot = schedule.get_slot(read.context.time)
    return (
        slot
        if schedule.is_scheduled(record.enrollment.tier, record.enrollment.rank, slot)
        else None
    )
