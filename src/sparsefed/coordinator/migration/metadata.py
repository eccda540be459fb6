"""The format of a cluster's metadata, and the one migration that leads to it.

All nodes of a cluster share `METADATA_FORMAT`. A starting node calls `migrate_metadata` before it
reads any other record. Metadata without `MetadataFormat` is empty or of a release before 0.4.0:

1. Wait until a majority of the voters has registered with this format. A single upgraded node
   therefore cannot stop a cluster that still runs an earlier release.
2. Begin: take the control record away and rename the clock, without which no earlier release
   serves or leads, and raise the formats, with which none starts.
3. Move the devices to blobs, in batches. One transaction stores a blob's pointer and deletes the
   keys that it holds, so a request that an earlier release has begun is in the blob, or fails.
4. Start the record log from those blobs, and write the records that replace the control record.

Format 4, of 0.4.0, needs only steps 1 and 2, because format 5 can read all its values.

Each transaction compares and advances `MetadataFormat`, which says what comes next. So any node
can continue after a kill, several can try at once, and one that was paused commits nothing.
"""

import asyncio
import itertools
from collections import deque
from collections.abc import Callable

import msgspec
import structlog
from msgspec.structs import replace

from sparsefed.coordinator.devices.log_checkpoints import write_seed_chunk
from sparsefed.coordinator.devices.log_pages import start_log
from sparsefed.coordinator.fleet.store import FleetStore
from sparsefed.coordinator.migration.control import CONTROL_KEY, convert_control
from sparsefed.coordinator.migration.devices import INDEX_PREFIXES, convert_record, get_device_key
from sparsefed.coordinator.migration.formats import (
    EARLIER_CLOCK_KEY,
    FORMAT_KEY,
    INCARNATION_VALUE,
    MEMBERSHIP_FORMAT,
    METADATA_FORMAT,
    MetadataFormat,
)
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY, decode_value, encode_value
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.errors import InputError
from sparsefed.storage.blobs import BlobPointer, BlobStore, get_incarnation_key
from sparsefed.storage.hedging import discard_outcome
from sparsefed.storage.metadata import (
    Entry,
    MetadataStore,
    MetadataUnavailableError,
    get_key_range,
    get_prefix_end,
    scan_prefix,
)

_CHUNK_PREFIX = "cluster/migration/"
# A transaction compares each record of a batch.
_BATCH_SIZE = 2000
# After a conflict, which means that another node is doing the same work.
_BACKOFF_SECONDS = 1.0
_PREPARED_BATCH_COUNT = 2
_POLL_SECONDS = 0.05

_logger = structlog.get_logger()


async def migrate_metadata(
    metadata: MetadataStore,
    blobs: BlobStore,
    uses_etcd: bool,
    report_state: Callable[[str], object] = str,
) -> None:
    """Return once `metadata` has `METADATA_FORMAT`. Raise InputError if it has a later one.

    `report_state` gets the reason why the node is not ready yet, and finally an empty one.
    """
    idle_revision = None  # After a conflict, this node continues only if the progress stays at it.
    while True:
        (entry,) = await metadata.read([FORMAT_KEY])
        progress = decode_value(MetadataFormat, entry.value) if entry else None
        if entry is None or progress is None or progress.format_version < METADATA_FORMAT:
            if reason := await _begin_migration(metadata, uses_etcd, entry):
                report_state(reason)
                await asyncio.sleep(_POLL_SECONDS)
            continue
        if progress.format_version != METADATA_FORMAT:
            raise InputError(
                f"the cluster's metadata has format {progress.format_version}, but this release "
                f"needs format {METADATA_FORMAT}; install the release of the other nodes"
            )
        if progress.batch_index is None:
            report_state("")
            return
        if idle_revision not in (None, entry.revision):  # Another node is advancing.
            report_state(_describe_progress(progress.batch_index))
        elif await _move_devices(metadata, blobs, entry.revision, progress, report_state):
            continue
        if progress.batch_index:
            idle_revision = entry.revision
            await asyncio.sleep(_BACKOFF_SECONDS)


async def list_migrated_chunks(metadata: MetadataStore) -> list[BlobPointer]:
    """Return the blobs that hold the only copy of device records until the migration ends."""
    entries = scan_prefix(metadata, _CHUNK_PREFIX)
    return [msgspec.msgpack.decode(item.value, type=BlobPointer) async for item in entries]


async def _begin_migration(
    metadata: MetadataStore, uses_etcd: bool, format_entry: Entry | None
) -> str | None:
    """Return the reason if the migration must wait."""
    keys = [CONTROL_KEY, EARLIER_CLOCK_KEY, MEMBERSHIP_KEY]
    control, clock, membership = await metadata.read(keys)
    entries = {FORMAT_KEY: format_entry, CONTROL_KEY: control, EARLIER_CLOCK_KEY: clock}
    comparisons = {key: entry.revision if entry else 0 for key, entry in entries.items()}
    progress = MetadataFormat(METADATA_FORMAT, 0, control.value if control else None)
    if format_entry:  # 0.4.0 has begun the other steps, and usually finished them.
        earlier = decode_value(MetadataFormat, format_entry.value)
        progress = replace(earlier, format_version=METADATA_FORMAT)
    puts = {FORMAT_KEY: encode_value(progress)} | (
        {FleetStore.clock.key: clock.value} if clock else {}
    )
    if uses_etcd:
        if membership is None:
            raise MetadataUnavailableError("the voters have not stored the membership yet")
        fields = msgspec.json.decode(membership.value)
        voter_names = [node["name"] for node in fields["nodes"] if node["voter"]]
        other_names = await _list_unregistered_names(metadata, voter_names)
        if 2 * len(other_names) >= len(voter_names):
            return (
                f"waiting for {', '.join(other_names)} to start with metadata format "
                f"{METADATA_FORMAT}; all nodes need the same release"
            )
        comparisons[MEMBERSHIP_KEY] = membership.revision
        puts[MEMBERSHIP_KEY] = msgspec.json.encode(fields | {"format_version": MEMBERSHIP_FORMAT})
    deleted_ranges = [get_key_range(CONTROL_KEY), get_key_range(EARLIER_CLOCK_KEY)]
    if await metadata.transact(comparisons, puts, deleted_ranges) and (control or format_entry):
        _logger.info("migration_started", format_version=METADATA_FORMAT)
        if progress.batch_index is None:
            _logger.info("migration_finished", format_version=METADATA_FORMAT)
    return None


async def _list_unregistered_names(metadata: MetadataStore, names: list[str]) -> list[str]:
    """Return those of the nodes `names` whose last start was not with this format."""
    entries = await metadata.read(list(map(get_incarnation_key, names)))
    return [
        name
        for name, entry in zip(names, entries, strict=True)
        if entry is None or entry.value != INCARNATION_VALUE
    ]


async def _move_devices(
    metadata: MetadataStore,
    blobs: BlobStore,
    revision: int,
    progress: MetadataFormat,
    report_state: Callable[[str], object],
) -> bool:
    """Continue from `progress`, which has `revision`, to the end. Return False after a conflict."""

    def prepare_batch(index: int) -> asyncio.Task[Transaction | None]:
        return asyncio.create_task(_prepare_batch(metadata, blobs, progress, index))

    first_index = progress.batch_index or 0
    batches = deque([prepare_batch(first_index)])
    try:
        for index in itertools.count(first_index):
            report_state(_describe_progress(index))
            if (step := await batches.popleft()) is None:
                break
            # Only a node whose step has committed prepares batches ahead.
            while index > first_index and len(batches) < _PREPARED_BATCH_COUNT:
                batches.append(prepare_batch(index + 1 + len(batches)))
            comparisons = step.comparisons | {FORMAT_KEY: revision}
            if not (
                revision := await metadata.transact(comparisons, step.puts, step.delete_ranges) or 0
            ):
                return False
            if not batches:
                batches.append(prepare_batch(index + 1))
    finally:
        for task in batches:
            task.add_done_callback(discard_outcome)
            task.cancel()
    return await _finish_migration(metadata, Transaction({FORMAT_KEY: revision}), progress)


def _describe_progress(batch_index: int) -> str:
    return f"migrating the metadata, at device {batch_index * _BATCH_SIZE:,}"


async def _prepare_batch(
    metadata: MetadataStore, blobs: BlobStore, progress: MetadataFormat, batch_index: int
) -> Transaction | None:
    """Return None if the batch has no device."""
    first_number = batch_index * _BATCH_SIZE
    start, end = map(get_device_key, (first_number, first_number + _BATCH_SIZE))
    if not (entries := await metadata.read_range(start, end)):
        return None
    puts = {FORMAT_KEY: encode_value(replace(progress, batch_index=batch_index + 1))}
    transaction = Transaction({item.key: item.revision for item in entries}, puts, [(start, end)])
    if progress.control:  # Otherwise these are of an interrupted restore, which is repeated.
        if entries[-1].key != get_device_key(first_number + len(entries) - 1):
            raise InputError(f"the metadata lacks a device record before {entries[-1].key!r}")
        values = await asyncio.to_thread(lambda: [convert_record(item.value) for item in entries])
        blob = await write_seed_chunk(metadata, blobs, first_number, values)
        transaction.compare_replicas(blob)
        puts[f"{_CHUNK_PREFIX}{batch_index:010}"] = msgspec.msgpack.encode(blob)
    return transaction


async def _finish_migration(
    metadata: MetadataStore, transaction: Transaction, progress: MetadataFormat
) -> bool:
    transaction.puts[FORMAT_KEY] = encode_value(MetadataFormat(METADATA_FORMAT))
    prefixes = _CHUNK_PREFIX, *INDEX_PREFIXES
    transaction.delete_ranges += [(prefix, get_prefix_end(prefix)) for prefix in prefixes]
    if progress.control:
        transaction.puts |= convert_control(progress.control)
    if chunks := await list_migrated_chunks(metadata):
        await start_log(metadata, transaction, chunks)
    is_committed = await transaction.commit(metadata)
    if is_committed and progress.control:
        _logger.info("migration_finished", format_version=METADATA_FORMAT)
    return is_committed
