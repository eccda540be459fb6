"""Writes checkpoints of the table, which let the record log be trimmed.

One transaction stores a checkpoint and trims the log, so a crash leaves only unused blobs. The log
keeps the entries since the previous checkpoint, so a node that is a little behind needs no rebuild.
Unused blobs stay until two checkpoints later, so a failed commit is repeated with the same ones.
"""

import asyncio
from collections.abc import Iterator
from contextlib import ExitStack
from typing import NoReturn

import structlog

from sparsefed.coordinator.devices import keys, log_pages
from sparsefed.coordinator.devices.erasure import LAST_ERASURE_KEY
from sparsefed.coordinator.devices.log_format import (
    SEED_REVISION,
    TABLE_KIND,
    LogEntry,
    Outcomes,
    Rows,
    TableCheckpoint,
    encode_rows,
)
from sparsefed.coordinator.devices.log_pages import CHECKPOINT_QUERY, PAGE_ENTRY_COUNT
from sparsefed.coordinator.devices.table import TableDamagedError
from sparsefed.coordinator.models.live_blobs import (
    BlobOwner,
    RetentionState,
    compute_owner_watermarks,
)
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.model_contexts import read_registry
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.transactions import (
    RecordQuery,
    Transaction,
    run_queries,
    run_query,
)
from sparsefed.storage.blobs import BlobPointer, BlobStore, BlobUnavailableError
from sparsefed.storage.metadata import (
    MetadataStore,
    MetadataUnavailableError,
    scan_pages,
)

# Between these bounds, a checkpoint follows one entry per four devices. The upper one bounds the
# keys in etcd and the files of a node.
_MINIMUM_ENTRY_COUNT = 1024
_MAXIMUM_ENTRY_COUNT = 25_000
_DEVICES_PER_ENTRY = 4
_ERASURE_SPEEDUP = 4
_ERASURE_QUERY = RecordQuery(LAST_ERASURE_KEY, lambda entry: int(entry.value) if entry else -1)
_CHECK_INTERVAL_SECONDS = 10.0
_ATTEMPT_COUNT = 3
_COMMIT_ATTEMPT_COUNT = 16
_LISTED_PAGE_SIZE = 2048  # The other nodes' writes wait while a page is decoded.

_logger = structlog.get_logger()


async def maintain_checkpoints(context: CoordinatorContext) -> NoReturn:
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        try:
            if await is_checkpoint_due(context):
                await write_checkpoint(context)
        except (BlobUnavailableError, MetadataUnavailableError, OSError) as error:
            _logger.warning("table_checkpoint_failed", error=str(error))


async def is_checkpoint_due(context: CoordinatorContext) -> bool:
    queries: list[RecordQuery[object]] = [CHECKPOINT_QUERY, context.devices.counts, _ERASURE_QUERY]
    results = await run_queries(context.metadata, queries)
    checkpoint = results.get_result(CHECKPOINT_QUERY)
    counts, position = results.get_result(context.devices.counts), context.log.table.get_position()
    if not (checkpoint and counts and position):
        return False
    limit = max(sum(counts.by_tier.values()) // _DEVICES_PER_ENTRY, _MINIMUM_ENTRY_COUNT)
    entry_count = (position.page - checkpoint.position.page) * PAGE_ENTRY_COUNT
    limit = min(limit, _MAXIMUM_ENTRY_COUNT)
    # Two checkpoints trim the batches that still have the data of an erased unit.
    erased_page = results.get_result(_ERASURE_QUERY)
    if log_pages.get_first_page(checkpoint) <= erased_page < position.page - 2:
        limit = limit // _ERASURE_SPEEDUP if limit > _MINIMUM_ENTRY_COUNT else 0
    return entry_count >= limit


async def write_checkpoint(context: CoordinatorContext) -> TableCheckpoint:
    """Store and return a checkpoint with every write that was committed before the call."""
    for _ in range(_ATTEMPT_COUNT):
        try:
            if checkpoint := await _attempt_checkpoint(context):
                _logger.info("table_checkpoint_written", checkpoint_number=checkpoint.number)
                return checkpoint
        except TableDamagedError as error:
            await context.log.discard_table(str(error))
    raise MetadataUnavailableError("restarts or other writers keep interrupting the checkpoint")


async def _attempt_checkpoint(context: CoordinatorContext) -> TableCheckpoint | None:
    await log_pages.read_checkpoint(context.metadata)
    results = await run_queries(context.metadata, [CHECKPOINT_QUERY])
    if (previous := results.get_result(CHECKPOINT_QUERY)) is None:
        return None
    number = log_pages.get_next_number(previous)
    with ExitStack() as stack:
        snapshot = await context.log.read(lambda table: stack.enter_context(table.open_snapshot()))
        position, blobs, remaining = snapshot.position, list[BlobPointer](), snapshot.read_chunks()
        batch_ids = list[int]()
        # A model that is added after this read has no segment up to `position`.
        for model_id in (await read_registry(context.metadata)).list_ids():
            model = ModelStore(context.metadata, model_id)
            batch_ids += await model.list_batch_ids(position.revision)
        lost_numbers = await context.log.read_outcomes(batch_ids)
        await context.log.confirm_outcomes(batch_ids, lost_numbers)
        while data := await asyncio.to_thread(_encode_next_chunk, remaining):
            blobs.append(await context.blobs.write(TABLE_KIND, number, data))
    outcomes = Outcomes(dict(zip(batch_ids, lost_numbers, strict=True)))
    blobs.append(await context.blobs.write(TABLE_KIND, number, encode_value(outcomes)))
    revision = results.get_revision(CHECKPOINT_QUERY)
    for _ in range(_COMMIT_ATTEMPT_COUNT):
        checkpoint = TableCheckpoint(number, position, previous.position, blobs[:-1], blobs[-1])
        transaction = Transaction()
        for blob in blobs:
            transaction.compare_replicas(blob)
        log_pages.set_checkpoint(transaction, checkpoint, revision)
        if await transaction.commit_across_failovers(context.metadata):
            return checkpoint
        compared_keys = list(transaction.comparisons)
        entries = await context.metadata.read(compared_keys)
        revisions = {entry.key: entry.revision for entry in entries if entry}
        if revisions.get(CHECKPOINT_QUERY.key) != revision:
            is_stored = await run_query(context.metadata, CHECKPOINT_QUERY) == checkpoint
            return checkpoint if is_stored else None
        for index, blob in enumerate(blobs):
            if not blob.get_comparisons().items() <= revisions.items():  # A replica has restarted.
                data = await context.blobs.read(blob)
                blobs[index] = await context.blobs.write(TABLE_KIND, number, data)
    return None


def _encode_next_chunk(chunks: Iterator[Rows]) -> bytes:
    return encode_rows(rows) if (rows := next(chunks, None)) else b""


async def read_next_chunk_version(metadata: MetadataStore) -> int:
    """Return the version under which the chunks for `start_log` are safe from deletion."""
    return log_pages.get_next_number(await run_query(metadata, CHECKPOINT_QUERY))


async def write_seed_chunk(
    metadata: MetadataStore, blobs: BlobStore, first_number: int, values: list[bytes]
) -> BlobPointer:
    """Write the encoded records of consecutive devices as a chunk for `start_log`."""
    numbers = list(range(first_number, first_number + len(values)))
    data = encode_rows(Rows(numbers, [SEED_REVISION] * len(values), values))
    return await blobs.write(TABLE_KIND, await read_next_chunk_version(metadata), data)


async def list_live_log_blobs(metadata: MetadataStore) -> tuple[dict[str, int], list[BlobPointer]]:
    """Return each kind's watermark, below which blobs may be deleted, and the blobs in use."""
    pointers = list[BlobPointer]()
    async for page in scan_pages(metadata, (keys.LOG_PREFIX, keys.CLAIM_KEY), _LISTED_PAGE_SIZE):
        entries = (decode_value(LogEntry, entry.value) for entry in page if entry.value)
        pointers += (entry.blob for entry in entries if entry.blob)
    # Read last, so that it holds the entries that were trimmed during the scan.
    if (checkpoint := await run_query(metadata, CHECKPOINT_QUERY)) is None:
        return {}, []
    watermarks = compute_owner_watermarks(
        BlobOwner.RECORD_LOG, RetentionState(table_checkpoint=checkpoint)
    )
    return watermarks, [*pointers, *checkpoint.chunks, *filter(None, [checkpoint.outcomes])]
