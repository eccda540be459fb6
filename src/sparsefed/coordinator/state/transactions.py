"""The compare-and-swap loop for one record."""

from collections.abc import Callable

from sparsefed.coordinator.state.records import RecordT, decode_value, encode_value
from sparsefed.storage.metadata import Entry, MetadataStore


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
