"""Fixes the contents of a backup, while rounds continue."""

import bisect
import sys
from collections.abc import Sequence
from operator import attrgetter

from sparsefed.coordinator.leader.retention import list_live_blobs
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.blob_holds import create_hold
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.segments import count_updates, read_segments
from sparsefed.coordinator.state.version_archive import read_archives
from sparsefed.coordinator.state.versions import read_versions
from sparsefed.coordinator.state.view import ClusterView, read_view, read_view_with
from sparsefed.errors import InputError
from sparsefed.operations.backup.messages import (
    HEADER_KEYS,
    BackupContents,
    BackupHeader,
    is_copied_key,
)
from sparsefed.protocol.messages import Verdict
from sparsefed.storage.metadata import (
    SCAN_PAGE_SIZE,
    Entry,
    MetadataStore,
    get_key_range,
    get_prefix_end,
)


async def begin_backup(context: CoordinatorContext, backup_id: str) -> int:
    """Hold all blobs and segments from now on. Return the head's version."""
    version = (await read_view(context)).head.version
    watermarks, _ = await list_live_blobs(context.metadata)
    await create_hold(context.metadata, backup_id, records.BlobHold(version, watermarks))
    return (await read_view(context)).head.version


async def read_contents(
    context: CoordinatorContext, backup_id: str, start_version: int, credential_digest: bytes
) -> BackupContents:
    """Return the state at the current head, with the acknowledgements since `start_version`."""
    while True:
        view, fixed = await read_view_with(context, [records.CHECKPOINT_KEY, *HEADER_KEYS])
        entries = await _read_other_entries(context.metadata, view)
        entries = sorted([*entries, *filter(None, fixed)])
        store = _SnapshotStore(entries)
        # A publication that moves the retention window deletes the oldest snapshot, and a new
        # archive deletes version records.
        is_same_window = (await read_view(context)).head.oldest_version == view.head.oldest_version
        if is_same_window and await read_archives(context.metadata) == await read_archives(store):
            break
    _, pointers = await list_live_blobs(store)
    version = records.decode_value(records.Checkpoint, fixed[0].value).version if fixed[0] else 0
    first_segment_key = records.get_segment_prefix(version)
    header_values = {entry.key: entry.value for entry in entries if entry.key in HEADER_KEYS}
    return BackupContents(
        BackupHeader(backup_id, view.time, credential_digest, header_values),
        {
            key: value
            for key, value, _ in entries
            if is_copied_key(key) and not records.SEGMENT_PREFIX <= key < first_segment_key
        },
        list({pointer.key: pointer for pointer in pointers}.values()),
        await _read_receipts(store, start_version, view.head.version),
    )


async def _read_other_entries(metadata: MetadataStore, view: ClusterView) -> list[Entry]:
    """Return every entry that is neither read separately nor of a later version than `view`'s.

    A segment that arrives meanwhile may be among them or not, because it brings its own receipts.
    """
    next_version = view.head.version + 1
    prefixes = (records.DEVICE_PREFIX, records.DEVICE_ID_PREFIX)
    skipped_ranges = [
        *map(get_key_range, (records.CHECKPOINT_KEY, *HEADER_KEYS, chr(sys.maxunicode))),
        *((prefix, get_prefix_end(prefix)) for prefix in prefixes),
        (records.get_quality_key(next_version), get_prefix_end(records.QUALITY_PREFIX)),
        (records.get_segment_prefix(next_version), get_prefix_end(records.SEGMENT_PREFIX)),
        (records.get_snapshot_key(next_version), get_prefix_end(records.SNAPSHOT_PREFIX)),
        (records.get_version_key(next_version), get_prefix_end(records.VERSION_PREFIX)),
    ]
    entries: list[Entry] = []
    start = "\x01"
    for end, next_start in sorted(skipped_ranges):
        while page := await metadata.read_range(start, end, SCAN_PAGE_SIZE):
            entries += page
            _, start = get_key_range(page[-1].key)
        start = next_start
    return entries


async def _read_receipts(
    store: MetadataStore, start_version: int, head_version: int
) -> dict[int, records.Receipt]:
    receipts = {}
    for version in range(start_version, head_version + 1):
        segments = await read_segments(store, version)
        for record in await read_versions(store, version + 1, min(version + 1, head_version)):
            if record.update_counts[0] != count_updates(segments):
                raise InputError(f"the backup stalled until version {version} expired; repeat it")
        for segment in segments.values():
            for update in segment.updates:
                receipts[update.device_number] = records.Receipt(
                    update.sequence, update.digest, version, Verdict.ACKNOWLEDGED
                )
    return receipts


class _SnapshotStore:
    """A read-only `MetadataStore` of sorted `entries`."""

    def __init__(self, entries: list[Entry]) -> None:
        self._entries = entries

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        return [next(iter(await self.read_range(key, key + "\0")), None) for key in keys]

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        first, stop = (
            bisect.bisect_left(self._entries, key, key=attrgetter("key")) for key in (start, end)
        )
        return self._entries[first:stop][: limit or None]

    async def transact(self, *_: object, **__: object) -> None:
        raise TypeError("a snapshot is read-only")

    async def report_changes(self, *_: object, **__: object) -> None:
        """A snapshot never changes."""

    async def close(self) -> None:
        """There is no connection."""
