"""Fixes the contents of a backup, while rounds continue."""

import bisect
from collections.abc import Sequence
from operator import attrgetter

from sparsefed.coordinator.leader.retention import list_live_blobs
from sparsefed.coordinator.state.blob_holds import create_hold
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import VERSION_PREFIX, BlobHold
from sparsefed.coordinator.state.view import read_view
from sparsefed.operations.backup.messages import (
    HEADER_KEYS,
    BackupContents,
    BackupHeader,
    is_copied_key,
)
from sparsefed.storage.metadata import Entry, MetadataStore


async def read_contents(
    context: CoordinatorContext, backup_id: str, credential_digest: bytes
) -> BackupContents:
    """Return the current state, whose blobs stay readable while the hold `backup_id` lasts."""
    metadata, view = context.metadata, await read_view(context)
    watermarks, _ = await list_live_blobs(metadata)
    await create_hold(metadata, backup_id, BlobHold(view.head.version, watermarks))
    # One read, so that a device's verdict and the segment with its update are both in it or not.
    entries = await metadata.read_range("\x01", VERSION_PREFIX)
    _, pointers = await list_live_blobs(_SnapshotStore(entries, metadata))
    header_values = {entry.key: entry.value for entry in entries if entry.key in HEADER_KEYS}
    return BackupContents(
        BackupHeader(backup_id, view.time, credential_digest, header_values),
        {entry.key: entry.value for entry in entries if is_copied_key(entry.key)},
        list({pointer.key: pointer for pointer in pointers}.values()),
    )


class _SnapshotStore:
    """A read-only `MetadataStore` of sorted `entries`, and of the version records in `store`."""

    def __init__(self, entries: list[Entry], store: MetadataStore) -> None:
        self._entries = entries
        self._store = store

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        return [next(iter(await self.read_range(key, key + "\0")), None) for key in keys]

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        if start >= VERSION_PREFIX:
            return await self._store.read_range(start, end, limit)
        first, stop = (
            bisect.bisect_left(self._entries, key, key=attrgetter("key")) for key in (start, end)
        )
        return self._entries[first:stop][: limit or None]

    async def transact(self, *_: object, **__: object) -> None:
        raise TypeError("a snapshot is read-only")

    async def close(self) -> None:
        """The caller owns `store`."""
