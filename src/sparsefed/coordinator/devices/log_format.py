"""The stored forms of the record log: its metadata values, its batches and its checkpoints."""

from typing import NamedTuple

import msgspec

from sparsefed.coordinator.state.records import Record, decode_value, encode_value
from sparsefed.storage.blobs import BlobPointer

BATCH_KIND = "records"
"""The version of such a blob is the last page that may refer to it."""
TABLE_KIND = "table"
"""The version of such a blob is the number of its checkpoint."""
CHUNK_SIZE = 16_384
"""The most records in one blob of a checkpoint."""
SEED_REVISION = 1
"""Of the records with which a restore or a migration starts a log."""


class Rows(Record, frozen=True):
    """Encoded records of distinct devices: a batch, or a chunk of a checkpoint."""

    numbers: list[int]
    revisions: list[int]
    """In a batch, those that the writes expect, with 0 for a new device."""
    values: list[bytes]


class Position(NamedTuple):
    """An entry of the log. Its random `batch_id` also identifies all entries before it."""

    page: int
    batch_id: int
    revision: int
    """Of the transaction that wrote the entry. 0 for a log's first entry, which has no writes."""


class LogEntry(Record, frozen=True):
    """A batch: its encoded `Rows`, or the blob that holds them."""

    rows: bytes = b""
    blob: BlobPointer | None = None


class Claim(Record, frozen=True):
    """The devices of a batch that must take effect as a whole."""

    numbers: frozenset[int] = frozenset()


class TableCheckpoint(Record, frozen=True):
    """The table at `position`."""

    number: int
    position: Position
    first_page: int
    """The pages before it are trimmed."""
    chunks: list[BlobPointer]
    """Encoded `Rows`, in the order of their numbers."""
    lost_numbers: dict[int, list[int]] = msgspec.field(default_factory=dict)
    """By batch ID, the outcome of each batch up to `position` that still has a segment."""


def encode_rows(rows: Rows) -> bytes:
    return encode_value(rows)


def decode_rows(data: bytes) -> Rows:
    return decode_value(Rows, data)
