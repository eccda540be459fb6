"""Replaces the index keys of devices from before release 0.3.0 by lookup pages."""

import asyncio
from collections.abc import Sequence

import structlog
from msgspec.structs import replace

from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.device_lookup import encode_page
from sparsefed.coordinator.state.records import CONTROL_KEY, LookupPage, decode_value, encode_value
from sparsefed.coordinator.state.releases import RELEASE_0_3, is_release_active
from sparsefed.coordinator.state.split_keys import split_prefix
from sparsefed.coordinator.state.transactions import read_record
from sparsefed.coordinator.state.view import read_view
from sparsefed.storage.metadata import Entry, MetadataStore, get_key_range, scan_pages

_PAGE_SIZE = 4096
# Each page makes a concurrent enrollment start again, so one must fit between two of them.
_PAUSE_SECONDS = 0.5
_FIRST_PAGE_KEY = records.get_lookup_key(0)

_logger = structlog.get_logger()


async def convert_index_keys(context: CoordinatorContext) -> bool:
    """Return True once no device can have an index key. Calls may overlap or be interrupted."""
    metadata = context.metadata
    first_page = await read_record(metadata, _FIRST_PAGE_KEY, LookupPage)
    if first_page and first_page.earlier_device_count == 0:
        return True
    view = await read_view(context)
    device_count = sum(view.control.device_counts.values())
    if not device_count or not await is_release_active(metadata, RELEASE_0_3):
        return False
    # This fails any enrollment that has already decided to write index keys.
    puts = {CONTROL_KEY: encode_value(view.control)}
    if not await metadata.transact(view.get_comparisons(CONTROL_KEY), puts):
        return False
    page_index = 0
    for prefix in (records.DEVICE_ID_PREFIX, records.FACTORY_INDEX_PREFIX):
        for key_range in await split_prefix(metadata, prefix):
            async for entries in scan_pages(metadata, key_range, _PAGE_SIZE):
                if entries:
                    while not await _move_entries(metadata, entries, page_index, device_count):
                        page_index += 1
                    await asyncio.sleep(_PAUSE_SECONDS)
    if first_page := await read_record(metadata, _FIRST_PAGE_KEY, LookupPage):
        first_page = replace(first_page, earlier_device_count=0)
        await metadata.transact({}, {_FIRST_PAGE_KEY: encode_value(first_page)})
    _logger.info("index_keys_converted", device_count=device_count)
    return True


async def _move_entries(
    metadata: MetadataStore, entries: Sequence[Entry], page_index: int, device_count: int
) -> bool:
    """Return False if the page `page_index` exists."""
    key = records.get_lookup_key(page_index)
    if await metadata.read([key]) != [None]:
        return False
    numbers = {item.key: decode_value(records.DeviceNumber, item.value).number for item in entries}
    puts, (_, end) = {key: encode_page(numbers, device_count)}, get_key_range(entries[-1].key)
    return await metadata.transact({key: 0}, puts, [(entries[0].key, end)]) is not None
