"""A checksum on every metadata value, over its key too, for any backend.

A stored value is MAGIC, the XXH3-64 of the key and the content, and the content. Format 1 stored
only the content. FORMAT_KEY records that all such values have been converted.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager

import xxhash

from sparsefed.storage.metadata import (
    ALL_KEYS,
    SCAN_PAGE_SIZE,
    CorruptMetadataError,
    Entry,
    KeyRange,
    MetadataStore,
    scan_pages,
)
from sparsefed.storage.store_wrapper import StoreWrapper

MAGIC = b"\xc1\x96\x5a\x02"
FORMAT_KEY = "\x01format"
_FIRST_PUBLIC_KEY = "\x02"
_HEADER_BYTES = len(MAGIC) + 8
# With the largest values, a transaction stays far below etcd's request limit.
_MIGRATION_BATCH_SIZE = 1024
# After a conflict, which means that another process is doing the same work.
_MIGRATION_BACKOFF_SECONDS = 1.0

CorruptionHandler = Callable[[Exception], None]


def add_checksum(key: bytes, content: bytes) -> bytes:
    return MAGIC + _compute_checksum(key, content) + content


def add_checksums(contents: Mapping[str, bytes]) -> dict[str, bytes]:
    return {key: add_checksum(key.encode(), content) for key, content in contents.items()}


def get_content(key: bytes, value: bytes) -> bytes | None:
    """Return the content of a stored `value`, or None unless its header is right."""
    content = value[_HEADER_BYTES:]
    return content if value.startswith(MAGIC + _compute_checksum(key, content)) else None


def is_damaged(key: bytes, value: bytes) -> bool:
    """Return whether only one of the header's two fields is right. In format 1, neither is."""
    checksum = _compute_checksum(key, value[_HEADER_BYTES:])
    return value.startswith(MAGIC) != value.startswith(checksum, len(MAGIC))


def _compute_checksum(key: bytes, content: bytes) -> bytes:
    return xxhash.xxh3_64_digest(content, xxhash.xxh3_64_intdigest(key))


class ChecksummedStore(StoreWrapper):
    """A `MetadataStore` that raises CorruptMetadataError instead of returning an altered value.

    `backend` must itself detect a missing key and a wrong revision, which no checksum of a value
    can show. `location` names it in errors, each of which is also passed to `on_corruption`.
    """

    def __init__(
        self, backend: MetadataStore, location: str, on_corruption: CorruptionHandler | None = None
    ) -> None:
        super().__init__(backend)
        self._location = location
        self._on_corruption = on_corruption
        self._is_migrated = False
        self._migration_lock = asyncio.Lock()

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        async with self._use_backend() as backend:
            return [entry and self._verify_entry(entry) for entry in await backend.read(keys)]

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        async with self._use_backend() as backend:
            entries = await backend.read_range(max(start, _FIRST_PUBLIC_KEY), end, limit)
            return list(map(self._verify_entry, entries))

    async def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange] = (),
    ) -> int | None:
        async with self._use_backend() as backend:
            return await backend.transact(
                comparisons,
                add_checksums(puts),
                [(max(start, _FIRST_PUBLIC_KEY), end) for start, end in delete_ranges],
            )

    @asynccontextmanager
    async def _use_backend(self) -> AsyncIterator[MetadataStore]:
        try:
            if not self._is_migrated:
                await self._migrate_values()
            yield self._metadata
        except CorruptMetadataError as error:
            if self._on_corruption:
                self._on_corruption(error)
            raise

    def _verify_entry(self, entry: Entry) -> Entry:
        key, value, revision = entry
        if (content := get_content(key.encode(), value)) is None:
            raise self._create_error(key)
        return Entry(key, content, revision)

    def _create_error(self, key: str) -> CorruptMetadataError:
        return CorruptMetadataError(f"{self._location} is corrupt (checksum mismatch at {key!r})")

    async def _migrate_values(self) -> None:
        """Convert format 1. Any number of processes may do this at once, or be interrupted."""
        while await self._metadata.read([FORMAT_KEY]) == [None]:
            async with self._migration_lock:
                if not self._is_migrated and await self._add_missing_checksums():
                    marker = add_checksum(FORMAT_KEY.encode(), b"")
                    await self._metadata.transact({FORMAT_KEY: 0}, {FORMAT_KEY: marker})
                    self._is_migrated = True
        self._is_migrated = True

    async def _add_missing_checksums(self) -> bool:
        """Return True only if every value already had one."""
        is_complete = True
        key_range = (_FIRST_PUBLIC_KEY, ALL_KEYS[1])
        async for page in scan_pages(self._metadata, key_range, SCAN_PAGE_SIZE):
            entries = list(filter(self._has_format_1, page))
            for start in range(0, len(entries), _MIGRATION_BATCH_SIZE):
                is_complete = False
                batch = entries[start : start + _MIGRATION_BATCH_SIZE]
                comparisons = {key: revision for key, _, revision in batch}
                puts = {key: add_checksum(key.encode(), value) for key, value, _ in batch}
                if await self._metadata.transact(comparisons, puts) is None:
                    await asyncio.sleep(_MIGRATION_BACKOFF_SECONDS)
                    return False
        return is_complete

    def _has_format_1(self, entry: Entry) -> bool:
        if is_damaged(entry.key.encode(), entry.value):
            raise self._create_error(entry.key)
        return not entry.value.startswith(MAGIC)
