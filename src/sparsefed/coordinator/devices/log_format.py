"""The stored forms of the record log: its metadata values, its batches and its checkpoints."""

from typing import NamedTuple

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
    previous_position: Position
    """That of the previous checkpoint. The log is trimmed up to it."""
    chunks: list[BlobPointer]
    """Encoded `Rows`, in the order of their numbers."""
    outcomes: BlobPointer | None = None
    """The `Outcomes` of the batches up to `position` that still have a segment."""


class Outcomes(Record, frozen=True):
    lost_numbers: dict[int, list[int]]
    """By batch ID, the devices whose write had no effect."""


def encode_rows(rows: Rows) -> bytes:
    return encode_value(rows)


def decode_rows(data: bytes) -> Rows:
    return decode_value(Rows, data)
