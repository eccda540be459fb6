"""The number of the metadata's format, which all nodes of a cluster share."""

from sparsefed.coordinator.state.records import Record
from sparsefed.coordinator.state.transactions import read_record
from sparsefed.storage.metadata import MetadataStore

METADATA_FORMAT = 5
"""It continues the format versions of the membership, which had that role before."""
INCARNATION_VALUE = b"%d" % METADATA_FORMAT
FORMAT_KEY = "cluster/format"
MEMBERSHIP_FORMAT = 4
"""No release before 0.4.0 starts with it. Later ones check `MetadataFormat` instead."""
EARLIER_CLOCK_KEY = "clock"
"""`CLOCK_KEY` up to format 4. Without it, a node of 0.4.0 that still runs cannot serve or lead."""


class MetadataFormat(Record, frozen=True):
    format_version: int
    batch_index: int | None = None
    """The next batch of devices to convert. None once the migration is complete."""
    control: bytes | None = None
    """The earlier release's control record. It has none in a new cluster or during a restore."""


async def is_migration_pending(metadata: MetadataStore) -> bool:
    progress = await read_record(metadata, FORMAT_KEY, MetadataFormat)
    return progress != MetadataFormat(METADATA_FORMAT)
