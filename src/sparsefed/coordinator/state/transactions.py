"""Reads and transactions that span several stores, and compare-and-swap loops."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from sparsefed.coordinator.state.records import RecordT, decode_value, encode_value
from sparsefed.storage.blobs import BlobPointer
from sparsefed.storage.metadata import Entry, FailoverError, KeyRange, MetadataStore, RangeRequest

_FAILOVER_RETRY_COUNT = 4

ResultT = TypeVar("ResultT", covariant=True)


class RecordQuery(NamedTuple, Generic[ResultT]):
    """A store's description of one read. Queries of several stores can share a snapshot."""

    key: str
    decode: Callable[[Entry | None], ResultT]


def query_record(key: str, record_type: type[RecordT]) -> RecordQuery[RecordT | None]:
    return RecordQuery(key, lambda entry: decode_value(record_type, entry.value) if entry else None)


class QueryResults:
    """The entries of some queries, from one linearizable snapshot."""

    def __init__(self, entries: Mapping[str, Entry | None]) -> None:
        self.entries = entries

    def get_result(self, query: RecordQuery[ResultT]) -> ResultT:
        return query.decode(self.entries[query.key])

    def get_revision(self, query: RecordQuery[object]) -> int:
        """Return 0 for an absent record."""
        return entry.revision if (entry := self.entries[query.key]) else 0


async def run_queries(
    metadata: MetadataStore, queries: Iterable[RecordQuery[object]]
) -> QueryResults:
    keys = [query.key for query in queries]
    return QueryResults(dict(zip(keys, await metadata.read(keys), strict=True)))


async def run_query(metadata: MetadataStore, query: RecordQuery[ResultT]) -> ResultT:
    (entry,) = await metadata.read([query.key])
    return query.decode(entry)


@dataclass
class Transaction:
    """Collects the comparisons and the writes of several stores, which commit together."""

    comparisons: dict[str, int] = field(default_factory=dict)
    puts: dict[str, bytes] = field(default_factory=dict)
    delete_ranges: list[KeyRange] = field(default_factory=list)
    range_request: RangeRequest | None = None
    range_entries: list[Entry] | None = None
    """The result of `range_request` after the commit, if the store could return it for free."""

    def compare_revision(self, query: RecordQuery[object], revision: int) -> None:
        self.comparisons[query.key] = revision

    def compare_replicas(self, blob: BlobPointer) -> None:
        """Every transaction that stores the pointer of a newly written blob needs this."""
        # If a node has restarted between two blobs, its earlier incarnation must fail.
        self.compare_oldest(blob.get_comparisons())

    def compare_oldest(self, comparisons: Mapping[str, int]) -> None:
        """Add `comparisons`. Of two revisions of a key, keep the older one, which fails."""
        for key, revision in comparisons.items():
            self.comparisons[key] = min(revision, self.comparisons.get(key, revision))

    def combine(self, other: "Transaction") -> "Transaction":
        """Return a new transaction. For a key of both, `other` decides."""
        return Transaction(
            self.comparisons | other.comparisons,
            self.puts | other.puts,
            self.delete_ranges + other.delete_ranges,
        )

    async def commit(self, metadata: MetadataStore) -> bool:
        """Return False, and write nothing, if a comparison fails."""
        if self.range_request and not self.delete_ranges:
            revision, self.range_entries = await metadata.transact_with_range(
                self.comparisons, self.puts, self.range_request
            )
            return revision is not None
        return await metadata.transact(self.comparisons, self.puts, self.delete_ranges) is not None

    async def commit_across_failovers(
        self, metadata: MetadataStore, report_failover: Callable[[], None] = lambda: None
    ) -> bool:
        """`puts` must change a key of `comparisons`, so that at most one attempt commits.

        After False, an earlier attempt may have committed.
        """
        for _ in range(_FAILOVER_RETRY_COUNT):
            try:
                return await self.commit(metadata)
            except FailoverError:
                report_failover()
        return await self.commit(metadata)


async def read_record(
    metadata: MetadataStore, key: str, record_type: type[RecordT]
) -> RecordT | None:
    (entry,) = await metadata.read([key])
    return decode_value(record_type, entry.value) if entry else None


async def update_value(
    metadata: MetadataStore, key: str, change: Callable[[Entry | None], bytes]
) -> bytes:
    """Store and return the result of `change`, which is called again after each conflict."""
    while True:
        (entry,) = await metadata.read([key])
        value = change(entry)
        if await metadata.transact({key: entry.revision if entry else 0}, {key: value}):
            return value


async def update_record(
    metadata: MetadataStore, key: str, default: RecordT, change: Callable[[RecordT], RecordT]
) -> RecordT:
    def change_entry(entry: Entry | None) -> bytes:
        return encode_value(change(decode_value(type(default), entry.value) if entry else default))

    return decode_value(type(default), await update_value(metadata, key, change_entry))
