"""The interface of the metadata store: an ordered key-value map with compare-and-swap."""

from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import NamedTuple, Protocol

# The most comparisons, the most writes (puts plus deleted ranges) and the most keys of one call.
MAXIMUM_OPERATION_COUNT = 2048
SCAN_PAGE_SIZE = 16_384

KeyRange = tuple[str, str]
ChangeHandler = Callable[[int], None]
ALL_KEYS: KeyRange = ("", "\U0010ffff")


class Entry(NamedTuple):
    """A stored value. `revision` is that of the transaction that last wrote the key."""

    key: str
    value: bytes
    revision: int


class RangeRequest(NamedTuple):
    """The arguments of `read_range`."""

    start: str
    end: str
    limit: int


class MetadataUnavailableError(Exception):
    """The store did not answer. A transaction that raises this may still commit, even later."""


class FailoverError(MetadataUnavailableError):
    """A transaction's outcome is unknown, but the store has answered a read since."""


class CorruptMetadataError(MetadataUnavailableError):
    """Stored data is altered, missing or out of date, and the store has no intact copy of it."""


class MetadataStore(Protocol):
    """A linearizable store. Keys are ordered by their UTF-8 bytes; ranges exclude their end."""

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        """Return the entry of each key, or None if it is absent, from one snapshot."""

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        """Return the first `limit` entries (0: all) from `start` to `end`, from one snapshot."""

    async def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange] = (),
    ) -> int | None:
        """Write atomically if every key of `comparisons` has that revision (0: absent).

        Return the revision of the written keys, or None if a comparison failed. The transaction
        is applied at most once: it is never sent again after an unknown outcome.
        """

    async def read_with_range(
        self, keys: Sequence[str], request: RangeRequest
    ) -> tuple[list[Entry | None], list[Entry] | None]:
        """Like `read`. Also return the range from that snapshot, if this saves a round trip."""
        return await self.read(keys), None

    async def transact_with_range(
        self, comparisons: Mapping[str, int], puts: Mapping[str, bytes], request: RangeRequest
    ) -> tuple[int | None, list[Entry] | None]:
        """Like `transact`. Also return the range after the commit, if this saves a round trip."""
        return await self.transact(comparisons, puts, ()), None

    async def report_changes(
        self, key_ranges: Sequence[KeyRange], on_change: ChangeHandler
    ) -> None:
        """Until cancelled, call `on_change` soon after a key in `key_ranges` may have changed.

        Its argument is the key's new revision, or 0 if that is unknown or the key was deleted.
        """

    async def close(self) -> None:
        """Release the connections."""


def get_prefix_end(prefix: str) -> str:
    """Return the lowest key above all keys that start with the non-empty ASCII `prefix`."""
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)


def get_key_range(key: str) -> KeyRange:
    """Return the range that holds only `key`."""
    return key, key + "\0"


async def scan_prefix(store: MetadataStore, prefix: str) -> AsyncIterator[Entry]:
    """Yield the entries under `prefix` in key order. Each page is a separate snapshot."""
    async for page in scan_pages(store, (prefix, get_prefix_end(prefix)), SCAN_PAGE_SIZE):
        for entry in page:
            yield entry


async def scan_pages(
    store: MetadataStore, key_range: KeyRange, page_size: int
) -> AsyncIterator[list[Entry]]:
    """Yield the entries of `key_range` in key order. Each page is a separate snapshot."""
    start, end = key_range
    while True:
        page = await store.read_range(start, end, page_size)
        yield page
        if len(page) < page_size:
            return
        _, start = get_key_range(page[-1].key)


def check_operation_count(count: int) -> None:
    """Raise ValueError above etcd's limit, so that every store accepts the same calls."""
    if count > MAXIMUM_OPERATION_COUNT:
        raise ValueError(f"{count} operations exceed the limit of {MAXIMUM_OPERATION_COUNT}")


def check_transaction(
    comparisons: Mapping[str, int], puts: Mapping[str, bytes], delete_ranges: Sequence[KeyRange]
) -> None:
    """Raise ValueError for a transaction that etcd would reject."""
    check_operation_count(max(len(comparisons), len(puts) + len(delete_ranges)))
    for start, end in delete_ranges:
        if any(start <= key < end for key in puts):
            raise ValueError(f"the deleted range {start!r} to {end!r} contains a written key")
