"""Decides authenticated requests in batches: read, decide, commit, and repeat after a conflict.

One task reads the records of a batch and decides its requests in a row, from cached differences.
A request that would have to wait, as for a difference that is not cached, continues in a task of
its own. The decisions that change a record then share a commit. A reply leaves only after its
record has been committed, or if the decision changes nothing.

A small batch that closely follows a read first skips its own: see `view_cache`.
"""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple

import structlog

from sparsefed.coordinator.clock.request_time import RequestClock
from sparsefed.coordinator.devices.commits import RecordWrite, UpdateWrite, Write, commit_writes
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.downloads.differences import (
    CachedDifferences,
    CacheMissError,
    DifferenceKey,
    DifferenceSource,
)
from sparsefed.coordinator.gateway import ledger
from sparsefed.coordinator.gateway.batching import SMALL_BATCH_SIZE, Batcher
from sparsefed.coordinator.gateway.check_in import (
    decide_check_in,
    refuse_identity,
    register_renewal_key,
)
from sparsefed.coordinator.gateway.contested_exchanges import ContestedExchangeRecorder
from sparsefed.coordinator.gateway.decision import Decision, RequestContext
from sparsefed.coordinator.gateway.epoch_cache import EpochCache, VersionEntry
from sparsefed.coordinator.gateway.pacing import Pacer
from sparsefed.coordinator.gateway.privacy import keep_erased
from sparsefed.coordinator.gateway.publication_wait import PublicationWait
from sparsefed.coordinator.gateway.quarantine import log_transition
from sparsefed.coordinator.gateway.shares import check_model_name, drop_removed_models
from sparsefed.coordinator.gateway.verdicts import decide_upload
from sparsefed.coordinator.gateway.view_cache import CachedView, ViewCache
from sparsefed.coordinator.state.cluster_secrets import SECRETS_QUERY
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import ClusterSecrets
from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.coordinator.state.view import ClusterView, read_view, read_view_and_devices
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.framing import AuthenticationError
from sparsefed.protocol.messages import CheckIn, Reply, UpdateHeader, compute_digest
from sparsefed.storage.metadata import FailoverError

_READ_BATCH_SIZE = 256
_WRITE_BATCH_SIZE = 512
# A commit waits this long for the check-ins of its batch whose differences are being computed.
_MAXIMUM_COMMIT_DELAY_SECONDS = 0.1
_COMMIT_POLL_SECONDS = 0.005
_COMMIT_TIME_DECAY = 0.9
_SLOW_DELAY_ROUND_SHARE = 0.04
_MAXIMUM_ATTEMPT_COUNT = 16
# After a failover, a check-in recognizes its own commit by the record, which holds its time.
# A batch has one time, so this separates the requests of one device in it.
_COPY_OFFSET_SECONDS = 1e-6
# For this long after a batch, a gateway expects more when the view changes.
_PREFETCH_SECONDS = 10.0

_logger = structlog.get_logger()


class RetryLaterError(Exception):
    """The request cannot be decided or committed now. This is not a verdict."""


class Sender(NamedTuple):
    """The enrollment whose secret signed a request."""

    device_number: int
    enrollment_id: int
    secret_generation: int = 0


class Answer(NamedTuple):
    reply: Reply
    parts: list[memoryview]
    """The bytes of `reply.parts`, which the ledger has been charged for."""


@dataclass(slots=True)
class Submission:
    sender: Sender
    message: CheckIn | UpdateHeader
    payload: bytes
    clock: RequestClock
    respond: Callable[[Answer | Exception], None] | None
    """None once the request has been answered or cancelled."""
    attempt_count: int = 0
    has_awaited_publication: bool = False
    unconfirmed: tuple["_Commit", ...] = ()
    """The attempts of a check-in that may have committed during a failover."""


class _Read(NamedTuple):
    context: RequestContext
    record: DeviceRecord
    revision: int
    cache: EpochCache
    has_new_secret: bool
    """If so, `record` must be committed even if the decision changes nothing."""
    comparisons: Mapping[str, int]
    """Empty if the view was read for this request. Otherwise only a commit can confirm it."""


class _Commit(NamedTuple):
    request: Submission
    read: _Read
    decision: Decision
    answer: Answer
    write: Write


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
        self.upload_limit = 0
        """The largest upload of the plan that was last read."""
        self.waiting_count = 0
        """Of the requests that are neither answered nor cancelled."""
        self._deciding_count = self._failover_count = 0
        self._commit_seconds = self._maximum_slow_delay_seconds = 0.0
        self._has_simulated_clock = False
        self._batch_time = -math.inf
        self._publication = PublicationWait(context)
        self.view_cache = ViewCache(context)
        self.pacer = Pacer()
        self._writes = Batcher(self._commit_batch, _WRITE_BATCH_SIZE, self._get_commit_delay)
        self._reads = Batcher(
            self._decide_batch, _READ_BATCH_SIZE, self.pacer.choose_delay, self._writes
        )
        self._tasks: set[asyncio.Task[None]] = set()

    def submit_request(
        self,
        sender: Sender,
        message: CheckIn | UpdateHeader,
        payload: bytes,
        clock: RequestClock,
        respond: Callable[[Answer | Exception], None],
    ) -> Submission:
        """Raise DecodeError, or later call `respond` once, which must not raise.

        An acknowledged `payload` is durable on a write quorum.
        """
        if isinstance(message, CheckIn):
            if not message.shells:
                raise DecodeError("the check-in names no shell")
            # A device that asks for a verdict has already waited for a failed attempt.
            is_urgent = message.pending is not None
        elif len(payload) != message.size or compute_digest(payload) != message.digest:
            raise DecodeError("the payload does not have the declared size and digest")
        else:
            is_urgent = False
        if message.model_id != self._context.model_id:
            raise DecodeError(f"the cluster has no model with the ID {message.model_id}")
        if self._is_simulated(clock):
            self.pacer.stop_delaying()
            is_urgent = True
        else:
            self.pacer.record_arrival(is_overlapping=self.waiting_count > 0)
        self.waiting_count += 1
        request = Submission(sender, message, payload, clock, respond)
        self._reads.submit(request, is_urgent)
        return request

    def cancel_request(self, request: Submission) -> None:
        """Do not answer `request`. If it has been decided, it may still commit."""
        if request.respond is not None:
            request.respond, request.payload, request.unconfirmed = None, b"", ()
            self.waiting_count -= 1

    async def is_upload_size_allowed(self, size: int) -> bool:
        """Return whether any device may upload `size` bytes under the current plan."""
        if size > self.upload_limit:
            self._update_upload_limit(await read_view(self._context))
        return size <= self.upload_limit

    async def follow_view(self) -> None:
        """Until cancelled, let batches skip their read, and prepare for those of a new version."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.view_cache.watch_changes())
            while True:
                await self.view_cache.changed.wait()
                self.view_cache.changed.clear()
                cache = self._epoch_cache
                is_active = time.monotonic() < self._batch_time + _PREFETCH_SECONDS
                if is_active and cache and cache.prefetcher.has_many_downloads:
                    with suppress(Exception):  # The next batch repeats the read, and reports it.
                        view, cache, _ = await self._read_records([])
                        tasks.create_task(cache.prefetcher.prefetch_differences(view.head))

    def _is_simulated(self, clock: RequestClock) -> bool:
        """A simulation runs its devices on a few threads, so a delay for batching only slows it."""
        return clock.has_simulated_time and self._has_simulated_clock

    def _finish_request(self, request: Submission, result: Answer | Exception) -> None:
        if (respond := request.respond) is not None:
            self.cancel_request(request)
            respond(result)

    def _retry_request(self, request: Submission) -> None:
        request.attempt_count += 1
        request.has_awaited_publication = False
        if request.attempt_count < _MAXIMUM_ATTEMPT_COUNT:
            self._reads.submit(request, is_urgent=True)
        else:
            message = f"the record of device {request.sender.device_number} keeps changing"
            self._finish_request(request, RetryLaterError(message))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.remove)

    async def _decide_batch(self, requests: list[Submission]) -> None:
        self._batch_time = time.monotonic()
        # A read is cheap for a large batch, and a failed commit is expensive on a slow disk.
        if len(requests) < SMALL_BATCH_SIZE and not self._context.is_quorum_slow():
            requests = await self._decide_without_read(requests)
        if requests:
            await self._read_and_decide(requests)

    async def _decide_without_read(self, requests: list[Submission]) -> list[Submission]:
        """Queue the commits that follow from the cached view, and return the other requests."""
        cached = self.view_cache.find_view()
        if not (cached and all(_can_skip_read(item, cached) for item in requests)):
            return requests
        numbers = [request.sender.device_number for request in requests]
        try:
            devices = await self._context.devices.read_optional(numbers, cached.last_batch_id)
        except Exception:  # The read reports it.
            return requests
        reader = _BatchReader(self._context, cached.view, cached.epoch_cache, cached.comparisons)
        differences, undecided = CachedDifferences(cached.epoch_cache.differences), []
        for request, device in zip(requests, devices, strict=True):
            try:
                if not _has_enrollment(request.sender, device):
                    raise CacheMissError
                if (read := reader.create_read(request, device)).has_new_secret:
                    raise CacheMissError
                await self._decide_request(request, read, differences)
            except Exception:  # An error is an answer too, which needs a current view.
                undecided.append(request)
        return undecided

    async def _read_and_decide(self, requests: list[Submission]) -> None:
        numbers = [request.sender.device_number for request in requests]
        try:
            view, cache, devices = await self._read_records(numbers)
        except Exception as error:
            for request in requests:
                self._finish_request(request, error)
            return
        reader, differences = (
            _BatchReader(self._context, view, cache, comparisons={}),
            CachedDifferences(cache.differences),
        )
        postponed = []
        for request, device in zip(requests, devices, strict=True):
            try:
                read = reader.create_read(request, device)
                is_check_in = isinstance(request.message, CheckIn)
                if view.head.sealed and is_check_in and not request.has_awaited_publication:
                    postponed.append((request, read))
                elif read.has_new_secret:
                    self._start_slow_decision(request, read)
                else:
                    await self._decide_request(request, read, differences)
            except CacheMissError:
                self._start_slow_decision(request, read)
            except Exception as error:
                self._finish_request(request, error)
        if postponed:
            self._start_task(self._decide_after_publication(view, postponed))

    async def _decide_after_publication(
        self, view: ClusterView, requests: list[tuple[Submission, _Read]]
    ) -> None:
        has_new_head = await self._publication.wait_for_new_head(view)
        for request, read in requests:
            if has_new_head:
                request.has_awaited_publication = True
                self._reads.submit(request, is_urgent=True)
            else:
                self._start_slow_decision(request, read)

    def _start_slow_decision(self, request: Submission, read: _Read) -> None:
        delays_commits = not self._is_simulated(request.clock)
        self._deciding_count += delays_commits
        self._start_task(self._decide_slowly(request, read, delays_commits))

    async def _decide_slowly(self, request: Submission, read: _Read, delays_commits: bool) -> None:
        try:
            await self._decide_request(request, read, read.cache.differences)
        except Exception as error:
            self._finish_request(request, error)
        finally:
            self._deciding_count -= delays_commits

    async def _decide_request(
        self, request: Submission, read: _Read, differences: DifferenceSource
    ) -> None:
        """Answer `request`, or queue its commit. CacheMissError comes before any effect."""
        if request.respond is None:
            return
        for earlier in request.unconfirmed:
            # That attempt has committed. A second decision would count it as a replay.
            if earlier.decision.record == read.record and earlier.read.cache is read.cache:
                self._finish_request(request, earlier.answer)
                return
        message, payload, context, record = (
            request.message,
            request.payload,
            read.context,
            read.record,
        )
        identity = await read.cache.find_mismatch(context.view.head, message, differences)
        if identity is not None:
            decision = refuse_identity(context, record, message, identity)
        elif isinstance(message, CheckIn):
            decision = await decide_check_in(
                context, request.sender.device_number, record, message, differences.read_difference
            )
        else:
            decision = decide_upload(context, record, message, payload, read.cache.screen)
        if isinstance(message, CheckIn):
            decision = register_renewal_key(
                keep_erased(decision), record, message.renewal_key_digest, context.time
            )
            if read.has_new_secret:
                decision = await self._record_contested_secret(request.sender, read, decision)
        elif identity is not None:
            read = read._replace(has_new_secret=False)
        answer = Answer(decision.reply, await _read_parts(differences, decision.reply))
        if decision.record is None and read.comparisons:
            raise CacheMissError
        read.cache.prefetcher.record_download(decision.reply.parts)
        self.pacer.record_transfer(len(payload) + sum(map(len, answer.parts)))
        if decision.record is None and not read.has_new_secret:
            self._finish_request(request, answer)
            return
        write: Write
        write = _create_write(request.sender.device_number, read, decision.record or record)
        if decision.stages_update and isinstance(message, UpdateHeader):
            head_revision = context.view.revisions.head
            write = UpdateWrite(write, head_revision, message, payload, _get_scheduled_slot(read))
        self._writes.submit(_Commit(request, read, decision, answer, write))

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

    async def _commit_batch(self, commits: list[_Commit]) -> None:
        failover_count = self._failover_count
        results: Sequence[bool | Exception]
        try:
            results = await self._commit_writes([commit.write for commit in commits])
        except FailoverError:
            # Like the device's own retry, but without its bytes. Both attempts compare the same
            # record, so at most one of them commits.
            self._count_failover()
            results = [False] * len(commits)
        except Exception as error:
            results = [error] * len(commits)
        if any(result is not True for result in results):
            self.view_cache.invalidate()
        for commit, result in zip(commits, results, strict=True):
            request, read, decision, answer, _ = commit
            is_check_in = isinstance(request.message, CheckIn)
            if isinstance(result, Exception):
                self._finish_request(request, result)
            elif result:
                if not is_check_in:
                    log_transition(read.record, decision.record or read.record)
                self._finish_request(request, answer)
            elif request.respond is not None:
                # Without a failover, an equal record is that of a concurrent copy of the request.
                has_failover = self._failover_count > failover_count
                if is_check_in and has_failover and decision.record != read.record:
                    request.unconfirmed += (commit,)
                self._retry_request(request)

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

    async def _read_records(
        self, numbers: list[int]
    ) -> tuple[ClusterView, EpochCache, list[StoredDevice | None]]:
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
        self.view_cache.record_read(view, cache, results, start_time)
        self._update_upload_limit(view)
        self.pacer.limit_delay(view.control.plan.round_seconds, self._context.is_failing_over())
        self._maximum_slow_delay_seconds = _SLOW_DELAY_ROUND_SHARE * view.control.plan.round_seconds
        self._has_simulated_clock = view.clock.window is not None
        return view, cache, devices

    def _update_upload_limit(self, view: ClusterView) -> None:
        self.upload_limit = max(shell.upload_bytes for shell in view.control.plan.shells)


class _BatchReader:
    """Prepares the records of one batch for their decisions, which share their contexts."""

    def __init__(
        self,
        context: CoordinatorContext,
        view: ClusterView,
        cache: EpochCache,
        comparisons: Mapping[str, int],
    ) -> None:
        self._manifest, self._view, self._cache = context.manifest, view, cache
        self._comparisons = comparisons
        self._copy_counts: dict[int, int] = {}
        self._contexts: dict[tuple[str, float], RequestContext] = {}

    def create_read(self, request: Submission, device: StoredDevice | None) -> _Read:
        view, sender = self._view, request.sender
        copy_index = self._copy_counts.get(sender.device_number, 0)
        self._copy_counts[sender.device_number] = copy_index + 1
        record, revision = _check_enrollment(view, sender, device)
        if has_new_secret := record.enrollment.secret_generation < sender.secret_generation:
            # The secret is from `enroll`. Its first use retires the device's earlier ones.
            record = record.replace_enrollment(
                secret_generation=sender.secret_generation, nonce_digest=None
            )
        if record.other_progress:
            record = drop_removed_models(record, view.control.models)
        if record.enrollment.tier < (view.control.settings.minimum_tier or 0):
            raise DecodeError("the model is not for the tier of this device")
        if record.model_id and isinstance(request.message, CheckIn):
            check_model_name(view.control.models, request.message)
        record = ledger.advance_day(record, view.clock.day)
        if (request_time := request.clock.find_time(view)) is None:
            raise RetryLaterError("the leader has not confirmed this node's time")
        request_time += copy_index * _COPY_OFFSET_SECONDS
        site = record.enrollment.site
        key = site if site in view.sites else "", request_time
        if (context := self._contexts.get(key)) is None:
            context = self._contexts[key] = RequestContext(
                self._manifest, view.select_site(site), request_time, self._cache.rejected
            )
        return _Read(context, record, revision, self._cache, has_new_secret, self._comparisons)


def _can_skip_read(request: Submission, cached: CachedView) -> bool:
    """Return False if `request` shows that the view is old, or will probably commit nothing."""
    message, head = request.message, cached.view.head
    if request.attempt_count or head.sealed:
        return False
    if isinstance(message, UpdateHeader):
        return message.base_version == head.version
    return message.pending is None and all(item.version <= head.version for item in message.shells)


def _has_enrollment(sender: Sender, device: StoredDevice | None) -> bool:
    return device is not None and device.record.enrollment.enrollment_id == sender.enrollment_id


def _check_enrollment(
    view: ClusterView, sender: Sender, device: StoredDevice | None
) -> tuple[DeviceRecord, int]:
    """Return the record of `sender` and its revision."""
    if device and _has_enrollment(sender, device):
        return device.record, device.revision
    # The signature proves that this cluster issued the secret, so it has lost the record.
    cause = f"the metadata has lost the enrollment of device {sender.device_number}"
    if not any(view.control.device_counts.values()):
        raise RetryLaterError(f"{cause}, and has no devices: run 'sparsefed restore'")
    _logger.error("enrollment_lost", error=cause, remedy="enroll the device again")
    raise AuthenticationError(cause)


def _create_write(device_number: int, read: _Read, record: DeviceRecord) -> RecordWrite:
    device = StoredDevice(device_number, record, read.revision)
    return RecordWrite(device, read.context.view.revisions.settings, read.comparisons)


async def _read_parts(differences: DifferenceSource, reply: Reply) -> list[memoryview]:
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
