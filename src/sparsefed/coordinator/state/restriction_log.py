"""Records a restriction, or its end, in the transaction that puts it in force."""

from collections.abc import Mapping

from sparsefed.coordinator.devices.restrictions import (
    SettingEntry,
    SettingValue,
    compute_scope,
    create_serial,
    decode_settings,
    encode_setting_pages,
)
from sparsefed.coordinator.devices.revocations import (
    create_page_puts,
    get_page_key,
    read_setting_pages,
)
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.storage.metadata import MetadataStore, get_key_range


async def record_settings(
    metadata: MetadataStore,
    transaction: Transaction,
    values: Mapping[str | None, Mapping[str, SettingValue]],
) -> None:
    """Add `values`, which are by site, to `transaction`. The key None is for the fleet.

    `transaction` must compare the settings.
    """
    buckets = {compute_scope(site)[:1] for site, fields in values.items() if fields}
    pages = [page for bucket in buckets for page in await read_setting_pages(metadata, bucket)]
    entries = decode_settings(pages)
    serial = create_serial(max((entry.serial for entry in entries), default=0))
    entries += [
        SettingEntry.from_value(site, name, value, serial)
        for site, fields in values.items()
        for name, value in fields.items()
    ]
    for page in encode_setting_pages(entries).values():
        transaction.puts |= create_page_puts(page)
    transaction.delete_ranges += [get_key_range(get_page_key(page)) for page in pages]
