"""The record log's keys in the metadata.

Entries are ordered by their revision, so writers do not compete for a sequence number. To let a
reader find the new ones with one short range read, the keys are grouped into numbered pages, of
which only the last two accept entries. All entries after one in page p are thus in page p - 1 or
a later one.
"""

import secrets
from collections.abc import Sequence
from typing import NamedTuple

from sparsefed.coordinator.devices import keys
from sparsefed.coordinator.devices.log_format import Claim, LogEntry, Position, TableCheckpoint
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.transactions import (
    RecordQuery,
    Transaction,
    query_record,
    run_queries,
    run_query,
)
from sparsefed.storage.blobs import BlobPointer
from sparsefed.storage.metadata import Entry, MetadataStore, RangeRequest, get_prefix_end

PAGE_ENTRY_COUNT = 16
CHECKPOINT_QUERY = query_record(keys.TABLE_CHECKPOINT_KEY, TableCheckpoint)
LAST_BATCH_QUERY = RecordQuery(keys.LAST_BATCH_KEY, lambda entry: int(entry.value) if entry else 0)

# About 400 kB from each of two members. Every batch of a node that is behind reads this many keys.
_READ_LIMIT = 256
_LOG_END_KEY = get_prefix_end(keys.LOG_PREFIX)
# A new log starts this far after the last checkpoint, which is beyond any page of the old one.
_NEW_LOG_PAGE_GAP = 2**32


class LogEnd(NamedTuple):
    """What a writer needs to know to append an entry."""

    page: int
    page_revision: int
    batch_ids: list[int]
    """Of the entries of `page`, in their order."""
    claim: Claim
    claim_revision: int
    revision: int
    """Of the last entry's position."""

    def get_comparisons(self) -> dict[str, int]:
        return {
            keys.get_page_key(self.page): self.page_revision,
            keys.get_page_key(self.page + 2): 0,
            keys.CLAIM_KEY: self.claim_revision,
        }


class Tail(NamedTuple):
    entries: list[tuple[Position, LogEntry]]
    end: LogEnd | None
    """None if more entries follow."""


def generate_batch_id() -> int:
    return 1 + secrets.randbelow(2**63 - 1)


def create_tail_request(position: Position) -> RangeRequest:
    return RangeRequest(keys.get_page_key(position.page - 1), _LOG_END_KEY, _READ_LIMIT)


async def read_tail(metadata: MetadataStore, position: Position) -> Tail | None:
    """Like `decode_tail`. An incomplete result has an entry, however many keys its pages have."""
    start, end, limit = create_tail_request(position)
    while True:
        stored = await metadata.read_range(start, end, limit)
        tail = decode_tail(stored, position)
        if len(stored) < limit or (tail and (tail.entries or tail.end)):
            return tail
        if tail is None and stored[-1].key >= keys.get_entry_key(position.page, position.batch_id):
            return None
        limit *= 2


def decode_tail(stored: list[Entry], position: Position) -> Tail | None:
    """Return the entries after `position`, or None if it is trimmed or of another history."""
    first_key = keys.get_page_key(position.page - 1)
    by_key = {entry.key: entry for entry in stored}
    last_applied = by_key.get(keys.get_entry_key(position.page, position.batch_id))
    if last_applied is None or first_key not in by_key:
        return None
    claim, is_complete = by_key.pop(keys.CLAIM_KEY, None), by_key.pop(keys.LAST_BATCH_KEY, None)
    last_page, _ = keys.parse_log_key(next(reversed(by_key)))
    ordered = sorted(by_key.values(), key=lambda entry: entry.revision)
    page_entry = by_key[keys.get_page_key(last_page)]
    if not is_complete:  # The omitted entries were all written after `last_page` was opened.
        ordered = [entry for entry in ordered if entry.revision < page_entry.revision]
    entries = [
        (Position(*keys.parse_log_key(entry.key), entry.revision), _decode_entry(entry))
        for entry in ordered
        if entry.revision > last_applied.revision and entry.value
    ]
    if not is_complete:
        return Tail(entries, None)
    batch_ids = [keys.parse_log_key(item.key)[1] for item in ordered if item.key > page_entry.key]
    end = LogEnd(
        page=last_page,
        page_revision=page_entry.revision,
        batch_ids=batch_ids,
        claim=decode_value(Claim, claim.value) if claim else Claim(),
        claim_revision=claim.revision if claim else 0,
        revision=(entries[-1][0] if entries else position).revision,
    )
    return Tail(entries, end)


def _decode_entry(entry: Entry) -> LogEntry:
    return decode_value(LogEntry, entry.value)


def add_entry(transaction: Transaction, page: int, batch_id: int, entry: LogEntry) -> None:
    key = keys.get_entry_key(page, batch_id)
    transaction.comparisons[key], transaction.puts[key] = 0, encode_value(entry)
    transaction.puts[keys.LAST_BATCH_KEY] = b"%d" % batch_id


def set_claim(transaction: Transaction, claim: Claim, revision: int | None = None) -> None:
    transaction.puts[keys.CLAIM_KEY] = encode_value(claim)
    if revision is not None:
        transaction.comparisons[keys.CLAIM_KEY] = revision


async def open_next_page(metadata: MetadataStore, end: LogEnd) -> None:
    key = keys.get_page_key(end.page + 1)
    await metadata.transact({keys.get_page_key(end.page): end.page_revision, key: 0}, {key: b""})


def set_checkpoint(transaction: Transaction, checkpoint: TableCheckpoint, revision: int) -> None:
    """Replace the checkpoint at `revision`, and trim the log."""
    transaction.compare_revision(CHECKPOINT_QUERY, revision)
    transaction.puts[CHECKPOINT_QUERY.key] = encode_value(checkpoint)
    first_key = keys.get_page_key(get_first_page(checkpoint))
    transaction.delete_ranges.append((keys.LOG_PREFIX, first_key))


def get_first_page(checkpoint: TableCheckpoint) -> int:
    """A later entry can be one page before the position, and its reader starts another earlier."""
    return checkpoint.previous_position.page - 2


def get_next_number(checkpoint: TableCheckpoint | None) -> int:
    return checkpoint.number + 1 if checkpoint else 1


async def start_log(
    metadata: MetadataStore, transaction: Transaction, chunks: Sequence[BlobPointer]
) -> None:
    """Make `transaction` replace the log with one that starts from the records in `chunks`."""
    results = await run_queries(metadata, [CHECKPOINT_QUERY])
    old = results.get_result(CHECKPOINT_QUERY)
    page = _NEW_LOG_PAGE_GAP + (old.position.page if old else 0)
    revision = results.get_revision(CHECKPOINT_QUERY)
    _add_first_entry(transaction, get_next_number(old), page, chunks, revision)


async def read_checkpoint(metadata: MetadataStore) -> TableCheckpoint:
    """Start an empty log if the cluster has none."""
    while (checkpoint := await run_query(metadata, CHECKPOINT_QUERY)) is None:
        _add_first_entry(transaction := Transaction(), number=0, page=2, chunks=(), revision=0)
        await transaction.commit(metadata)
    return checkpoint


def _add_first_entry(
    transaction: Transaction, number: int, page: int, chunks: Sequence[BlobPointer], revision: int
) -> None:
    position = Position(page, generate_batch_id(), 0)
    set_checkpoint(transaction, TableCheckpoint(number, position, position, [*chunks]), revision)
    transaction.puts |= dict.fromkeys(map(keys.get_page_key, (page - 1, page)), b"")
    add_entry(transaction, page, position.batch_id, LogEntry())
