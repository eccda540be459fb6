"""The record log: the metadata orders batches of record writes, and each node applies them.

A write names the revision that it expects, and takes effect only if the record has it when the
batch is applied. That outcome follows from the order alone, so every node computes the same one,
and a writer learns it from its own table. The table is a cache of a checkpoint and the log. Any
process of a node advances or rebuilds it, under one lock.

A batch that must take effect as a whole first claims its devices in the metadata. Every other
batch compares the claim. If it writes one of those devices, it waits briefly and then ends the
claim. So while the claim stands, the revisions that its writer has checked cannot change.

`tools/record_log_model` checks the rules for ordinary batches. See journal/record-log.md.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, NoReturn, TypeVar

import msgspec
import structlog

from sparsefed.coordinator.devices import log_pages
from sparsefed.coordinator.devices.log_backlog import LogBacklog
from sparsefed.coordinator.devices.log_format import (
    BATCH_KIND,
    Claim,
    LogEntry,
    Outcomes,
    Position,
    Rows,
    TableCheckpoint,
    decode_rows,
    encode_rows,
)
from sparsefed.coordinator.devices.log_pages import PAGE_ENTRY_COUNT, LogEnd
from sparsefed.coordinator.devices.table import (
    RecordTable,
    TableDamagedError,
    TableUnavailableError,
)
from sparsefed.coordinator.state.records import decode_value
from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.coordinator.state.transactions import (
    QueryResults,
    RecordQuery,
    Transaction,
    run_queries,
)
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.blob_transport import MAXIMUM_IDLE_CONNECTION_COUNT
from sparsefed.storage.blobs import BlobData, BlobStore, BlobUnavailableError
from sparsefed.storage.file_locks import acquire_lock
from sparsefed.storage.hedging import discard_outcome
from sparsefed.storage.metadata import (
    CorruptMetadataError,
    Entry,
    FailoverError,
    MetadataStore,
    MetadataUnavailableError,
)

# A smaller batch is stored in its entry, which saves the fsyncs of a blob. Every read of the tail
# transfers about 24 entries, so larger ones would cost more than they save.
_INLINE_BYTES = 2048
# A batch may be committed this many pages after its blob was written.
_BLOB_PAGE_COUNT = 64
# Entries are applied in groups, whose blobs are read concurrently, on the idle connections.
_GROUP_ENTRY_COUNT, _GROUP_BLOB_COUNT = 48, MAXIMUM_IDLE_CONNECTION_COUNT
_COMMIT_ATTEMPT_COUNT = 8
_BACKLOG_TIMEOUT_SECONDS = 5.0
_LOCK_TIMEOUT_SECONDS, _LOCK_POLL_SECONDS = 5.0, 0.001
_CLAIM_WAIT_SECONDS, _CLAIM_POLL_SECONDS = 0.5, 0.01
# Every read of the tail transfers the claim, also after its writer has failed or was refused.
_CLAIM_TIMEOUT_SECONDS = 60.0
_FOLLOW_INTERVAL_SECONDS = 2.0

ResultT = TypeVar("ResultT")
Witness = Callable[[bytes], Awaitable[bool]]
"""Returns another node's result of `RecordLog.check_outcomes`."""

_logger = structlog.get_logger()


class Batch(NamedTuple):
    """Writes that are durable, and ready to be appended."""

    batch_id: int
    rows: Rows
    entry: LogEntry
    last_page: int


class _OutcomeRequest(msgspec.Struct, frozen=True, array_like=True):
    batch_ids: Sequence[int]
    digest: bytes


class RecordLog:
    """Every method raises MetadataUnavailableError if the table cannot be brought up to date."""

    def __init__(
        self,
        metadata: MetadataStore,
        blobs: BlobStore,
        table_directory: Path,
        witness: Witness | None = None,
        report_stale_table: Callable[[], object] = bool,
    ) -> None:
        self.table = RecordTable(table_directory)
        self._metadata = metadata
        self._blobs = blobs
        self._witness = witness
        self._lock_path = get_lock_path(table_directory)
        replay_path = self._lock_path.with_suffix(".replay")
        self._backlog = LogBacklog(self.table, replay_path, report_stale_table)
        self._tail_read = SharedRead(self._apply_tail)
        self._end: LogEnd | None = None
        self._own_rows: dict[int, Rows] = {}
        self._claim_lock, self._apply_lock = asyncio.Lock(), asyncio.Lock()

    async def catch_up(self) -> LogEnd:
        """Apply every entry that was committed before the call. A replay outlives a timeout."""
        if self._get_recent_position() is not None:
            return await self._tail_read.read()
        try:
            async with asyncio.timeout(_BACKLOG_TIMEOUT_SECONDS):
                return await self._tail_read.read()
        except TimeoutError:
            raise MetadataUnavailableError("the node is loading its device table") from None

    async def read(
        self, function: Callable[[RecordTable], ResultT], last_batch_id: int = 0
    ) -> ResultT:
        """Return the result of `function` on the current table, which is rebuilt if it is damaged.

        The log is not read if the table has `last_batch_id`, a result of `LAST_BATCH_QUERY`.
        """
        with suppress(MetadataUnavailableError):
            if last_batch_id and self._has_applied(last_batch_id):
                return function(self.table)
        try:
            return await self._read_current(function)
        except TableDamagedError:
            return await self._read_current(function)

    async def run_queries(self, queries: Sequence[RecordQuery[object]]) -> QueryResults:
        """Also apply the log up to their snapshot, if the same request can return its entries."""
        keys = [query.key for query in queries]
        if (position := self._get_recent_position()) is None:
            return await run_queries(self._metadata, queries)
        request = log_pages.create_tail_request(position)
        entries, stored = await self._metadata.read_with_range(keys, request)
        await self._apply_attached(position, stored)
        return QueryResults(dict(zip(keys, entries, strict=True)))

    async def read_outcomes(self, batch_ids: Sequence[int]) -> list[list[int]]:
        """Return the devices whose write had no effect, for committed batches with a segment."""

        def read_known(table: RecordTable) -> list[list[int]]:
            outcomes = table.read_outcomes(batch_ids)
            if None in outcomes:
                batch_id = batch_ids[outcomes.index(None)]
                # This is no damage: the segment may have been deleted since the caller read it.
                raise MetadataUnavailableError(f"the outcome of batch {batch_id:x} is unknown")
            return [outcome or [] for outcome in outcomes]

        # An outcome never changes, so a table that has it need not be current.
        return await self.read(read_known, batch_ids[-1]) if batch_ids else []

    async def confirm_outcomes(
        self, batch_ids: Sequence[int], outcomes: Sequence[list[int]]
    ) -> None:
        """Raise an error unless another node has computed `outcomes` too, or there is none."""
        if self._witness and batch_ids:
            request = _OutcomeRequest(batch_ids, _compute_outcome_digest(outcomes))
            if not await self._witness(msgspec.msgpack.encode(request)):
                await self.discard_table(cause := "another node has computed other outcomes")
                raise CorruptMetadataError(cause)

    async def check_outcomes(self, encoded_request: BlobData) -> bool:
        """Answer a `Witness`. Nothing shows which table is wrong, so both are then rebuilt."""
        request = msgspec.msgpack.decode(encoded_request, type=_OutcomeRequest)
        if _compute_outcome_digest(await self.read_outcomes(request.batch_ids)) == request.digest:
            return True
        await self.discard_table("another node has computed other outcomes")
        return False

    async def follow(self) -> NoReturn:
        """Keep an idle node's table current, prune its outcomes, and end abandoned claims."""
        checked_page, pruned_number, claim_revision, claim_time = 0, 0, 0, 0.0
        while True:
            with suppress(MetadataUnavailableError, BlobUnavailableError, OSError):
                end = await self.catch_up()
                if end.claim_revision != claim_revision:
                    claim_revision, claim_time = end.claim_revision, time.monotonic()
                elif end.claim.numbers and time.monotonic() >= claim_time + _CLAIM_TIMEOUT_SECONDS:
                    log_pages.set_claim(release := Transaction(), Claim(), claim_revision)
                    await release.commit(self._metadata)
                if (page := end.page) != checked_page:
                    checkpoint = await log_pages.read_checkpoint(self._metadata)
                    if checkpoint.number != pruned_number:
                        await self.prune_outcomes(checkpoint)
                    checked_page, pruned_number = page, checkpoint.number
            await asyncio.sleep(_FOLLOW_INTERVAL_SECONDS)

    async def prune_outcomes(self, checkpoint: TableCheckpoint) -> None:
        kept_ids = await self._read_stored_outcomes(checkpoint)
        async with self._lock_table():
            self.table.prune_outcomes(checkpoint.previous_position.revision, kept_ids)

    async def prepare_batch(self, rows: Rows) -> Batch:
        position = self.table.get_position()
        if self._end is None or position is None or position.page > self._end.page:
            self._end = await self.catch_up()
        data, last_page = encode_rows(rows), self._end.page + _BLOB_PAGE_COUNT
        if len(data) <= _INLINE_BYTES:
            entry = LogEntry(data)
        else:
            entry = LogEntry(blob=await self._blobs.write(BATCH_KIND, last_page, data))
        return Batch(log_pages.generate_batch_id(), rows, entry, last_page)

    async def append_batch(
        self,
        batch: Batch,
        transaction: Transaction,
        commit: Callable[[Transaction], Awaitable[bool]],
        is_claimant: bool = False,
    ) -> list[int] | None:
        """Append `batch` with `transaction`, and return the devices whose write had no effect.

        Return None if a comparison fails. After any exception, the outcome is unknown.
        """
        end = self._end or await self.catch_up()
        claim_deadline = time.monotonic() + _CLAIM_WAIT_SECONDS
        self._own_rows[batch.batch_id] = batch.rows
        try:
            for _ in range(_COMMIT_ATTEMPT_COUNT):
                if not is_claimant:
                    end = await self._wait_for_claim(batch, end, claim_deadline)
                if not end.page <= batch.last_page <= end.page + 2 * _BLOB_PAGE_COUNT:
                    break
                attempt = _create_attempt(batch, transaction, end)
                if position := self._get_recent_position():
                    attempt.range_request = log_pages.create_tail_request(position)
                is_committed = await commit(attempt)
                is_applied = await self._apply_attached(position, attempt.range_entries)
                (outcome,) = await self.read(
                    lambda table: table.read_outcomes([batch.batch_id]),
                    batch.batch_id if is_applied else 0,
                )
                compared, end = end.get_comparisons(), self._end or end
                if outcome is not None:
                    await self._close_full_page(batch, end)
                    return outcome
                if is_committed:
                    raise FailoverError(f"the log no longer has the batch {batch.batch_id:x}")
                if compared == end.get_comparisons():
                    break
            return None
        finally:
            del self._own_rows[batch.batch_id]

    async def write_atomically(
        self, rows: Rows, transaction: Transaction, metadata: MetadataStore
    ) -> bool:
        """Commit all of `rows` and `transaction` through `metadata`, or nothing.

        `transaction` must compare whatever keeps two writers from creating the same device.
        """
        batch = await self.prepare_batch(rows)

        async def append(transaction: Transaction, is_claimant: bool) -> bool:
            commit = partial(Transaction.commit, metadata=metadata)
            return await self.append_batch(batch, transaction, commit, is_claimant) == []

        claim = Claim(frozenset(n for n, r in zip(rows.numbers, rows.revisions, strict=True) if r))
        # A wrapper of the metadata may add writes of its own.
        has_keys = transaction.puts or transaction.delete_ranges or metadata is not self._metadata
        if not claim.numbers or (len(rows.numbers) == 1 and not has_keys):
            return await append(transaction, is_claimant=False)
        async with self._claim_lock:
            log_pages.set_claim(claiming := Transaction(), claim)
            revision = await self._metadata.transact({}, claiming.puts)
            stored = await self.read(lambda table: table.read_rows(rows.numbers))
            if [row[0] if row else 0 for row in stored] != rows.revisions:
                return False  # The claim stays, and protects the caller's next read.
            log_pages.set_claim(release := Transaction(), Claim(), revision)
            return await append(transaction.combine(release), is_claimant=True)

    async def _wait_for_claim(self, batch: Batch, end: LogEnd, deadline: float) -> LogEnd:
        """Otherwise a device that never stops sending could prevent its own revocation."""
        while not end.claim.numbers.isdisjoint(batch.rows.numbers) and time.monotonic() < deadline:
            await asyncio.sleep(_CLAIM_POLL_SECONDS)
            end = await self.catch_up()
        return end

    async def _close_full_page(self, batch: Batch, end: LogEnd) -> None:
        """The writer of a page's last entry opens the next. If it fails, a later one does."""
        if batch.batch_id in end.batch_ids[PAGE_ENTRY_COUNT - 1 :: PAGE_ENTRY_COUNT]:
            with suppress(MetadataUnavailableError):
                await log_pages.open_next_page(self._metadata, end)

    async def _read_current(self, function: Callable[[RecordTable], ResultT]) -> ResultT:
        # Another process may have rebuilt the table since, from an earlier checkpoint.
        while not self._has_reached(await self.catch_up()):
            pass
        try:
            return function(self.table)
        except TableDamagedError as error:
            await self.discard_table(str(error))
            raise

    def _get_recent_position(self) -> Position | None:
        """Return None if the table is missing, or if one read could not bring it up to date."""
        return None if self._backlog.is_pending else self.table.get_position()

    def _has_reached(self, end: LogEnd) -> bool:
        position = self.table.get_position()
        return position is not None and position.revision >= end.revision

    def _has_applied(self, batch_id: int) -> bool:
        return self.table.read_outcomes([batch_id]) != [None]

    async def _apply_attached(self, position: Position | None, stored: list[Entry] | None) -> bool:
        """Apply a tail that came with another request. A catch-up handles whatever goes wrong."""
        if position and stored and (tail := log_pages.decode_tail(stored, position)) and tail.end:
            with suppress(TableDamagedError, BlobUnavailableError, OSError):
                if await self._apply_entries(position, tail.entries):
                    self._end = tail.end
                    return True
        return False

    async def _apply_tail(self) -> LogEnd:
        try:
            try:
                return await self._advance_table()
            except TableDamagedError as error:
                await self.discard_table(str(error))
                return await self._advance_table()
        except (BlobUnavailableError, OSError) as error:
            raise MetadataUnavailableError(f"cannot update the device table: {error}") from error

    async def _advance_table(self) -> LogEnd:
        if (end := await self._apply_next_read()) is None:
            async with self._backlog.lock_replay():
                while (end := await self._apply_next_read()) is None:
                    pass
        self._backlog.mark_applied()
        self._end = end
        return end

    async def _apply_next_read(self) -> LogEnd | None:
        """Return None if the table is not current yet."""
        position = self.table.get_position()
        tail = position and await log_pages.read_tail(self._metadata, position)
        if not (tail and tail.end):
            self._backlog.mark_pending()
        if not (position and tail):
            await self._rebuild_table(position)
            return None
        return tail.end if await self._apply_entries(position, tail.entries) else None

    async def _apply_entries(
        self, start: Position, entries: list[tuple[Position, LogEntry]]
    ) -> bool:
        """Return whether the table has all `entries`, which other processes may apply too."""
        positions = [start, *(position for position, _ in entries)]
        counts: dict[Position | None, int] = {item: count for count, item in enumerate(positions)}
        async with self._apply_lock:
            while (count := counts.get(position := self.table.get_position())) is not None:
                if not (group := _select_group(entries[count:])):
                    return True
                batches = await self._read_batches(group)
                async with self._lock_table():
                    for index, rows in enumerate(batches, count):
                        if self.table.get_position() == positions[index]:
                            self.table.apply_batch(positions[index + 1], rows)
        return position is not None and self._has_applied(positions[-1].batch_id)

    async def _read_batches(self, entries: list[tuple[Position, LogEntry]]) -> list[Rows]:
        own = [self._own_rows.get(position.batch_id) for position, _ in entries]
        pairs = list(zip(own, (entry for _, entry in entries), strict=True))
        pointers = [entry.blob for rows, entry in pairs if entry.blob and not rows]
        blobs = iter(await asyncio.gather(*map(self._blobs.read, pointers)))
        return [rows or decode_rows(entry.rows or next(blobs)) for rows, entry in pairs]

    async def _rebuild_table(self, invalid_position: Position | None) -> None:
        async with self._lock_table():
            if self.table.get_position() not in (None, invalid_position):
                return
            checkpoint = await log_pages.read_checkpoint(self._metadata)
            if checkpoint.position == invalid_position:
                raise CorruptMetadataError("the record log lacks the entry of its checkpoint")
            self.table.discard()
            reads = map(asyncio.ensure_future, map(self._blobs.read, checkpoint.chunks))
            read = next(reads, None)
            while read is not None:
                data = await read
                if (read := next(reads, None)) is not None:
                    read.add_done_callback(discard_outcome)
                await asyncio.to_thread(self.table.load_chunk, decode_rows(data))
            outcomes = await self._read_stored_outcomes(checkpoint)
            await asyncio.to_thread(self.table.finish_loading, checkpoint.position, outcomes)
            if checkpoint.number:
                _logger.info("device_table_rebuilt", checkpoint_number=checkpoint.number)

    async def _read_stored_outcomes(self, checkpoint: TableCheckpoint) -> dict[int, list[int]]:
        if checkpoint.outcomes is None:
            return {}
        return decode_value(Outcomes, await self._blobs.read(checkpoint.outcomes)).lost_numbers

    async def discard_table(self, cause: str) -> None:
        _logger.error("device_table_damaged", error=cause)
        if self.table.get_position() is not None:
            async with self._lock_table():
                self.table.discard()

    @asynccontextmanager
    async def _lock_table(self) -> AsyncIterator[None]:
        with self._lock_path.open("ab", buffering=0) as file:
            try:
                async with asyncio.timeout(_LOCK_TIMEOUT_SECONDS):
                    await acquire_lock(file, _LOCK_POLL_SECONDS)
            except TimeoutError:
                raise TableUnavailableError("another process has locked the device table") from None
            yield


def get_lock_path(table_directory: Path) -> Path:
    """Return the file that a process has open only while it holds or awaits the table's lock."""
    return table_directory.with_name(f"{table_directory.name}.lock")


def _select_group(entries: list[tuple[Position, LogEntry]]) -> list[tuple[Position, LogEntry]]:
    group = entries[:_GROUP_ENTRY_COUNT]
    blob_indices = [index for index, (_, entry) in enumerate(group) if entry.blob]
    return group[: min(blob_indices[_GROUP_BLOB_COUNT:], default=None)]


def _create_attempt(batch: Batch, transaction: Transaction, end: LogEnd) -> Transaction:
    attempt = Transaction(end.get_comparisons()).combine(transaction)
    if batch.entry.blob:
        attempt.compare_replicas(batch.entry.blob)
    if not end.claim.numbers.isdisjoint(batch.rows.numbers):
        log_pages.set_claim(attempt, Claim())
    log_pages.add_entry(attempt, end.page, batch.batch_id, batch.entry)
    return attempt


def _compute_outcome_digest(outcomes: Sequence[list[int]]) -> bytes:
    return compute_digest(msgspec.msgpack.encode(list(map(sorted, outcomes))))
