"""Gives the metadata and a node's directory the revocations and restrictions of both."""

import asyncio

import numpy as np
import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.cluster.config.revocation_files import list_page_paths, load_page, save_pages
from sparsefed.cluster.config.site_budget_file import convert_site_budget_file
from sparsefed.cluster.rotation.late_restrictions import (
    LATE_MARKER_KEY,
    LatePageDetector,
    apply_late_restrictions,
)
from sparsefed.coordinator.devices.restrictions import (
    FLEET_SETTING_NAMES,
    SITE_SETTING_NAMES,
    Placement,
    SettingEntry,
    create_serial,
    encode_placement_pages,
    encode_setting_pages,
    list_site_entries,
    select_fleet_values,
)
from sparsefed.coordinator.devices.revocations import (
    LAST_PAGE_KEY,
    compute_page_name,
    create_page_puts,
    create_revocation_puts,
    read_pages,
    replace_redacted_pages,
)
from sparsefed.coordinator.devices.store import DeviceStore
from sparsefed.coordinator.devices.summary_row import REVOKED
from sparsefed.coordinator.fleet.store import FleetStore
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.operations.change_guard import IS_CHANGE_WITHOUT_HEADER
from sparsefed.operations.connection import LAST_CHANGE_HEADER
from sparsefed.storage.hedging import discard_outcome
from sparsefed.storage.metadata import Entry, MetadataStore, get_key_range
from sparsefed.storage.watches import repeat_on_change

_SCAN_KEY = "cluster/revocations-scanned"
"""Exists once the devices that releases before 0.3.1 have revoked are recorded."""
_SETTINGS_RECORDED_KEY = "cluster/settings-recorded"
"""Exists once the settings that a release up to 0.4.0 has stored are recorded."""
_PLACEMENT_SCAN_KEY = "cluster/placements-unrecorded"
"""Exists until the devices' sites and sharing from such a release are recorded."""
_PAGE_SIZE = 8192
_RECORD_PAGE_SIZE = 1024
_EARLIER_PLACEMENT_SERIAL = 1  # Every change since the upgrade supersedes it.
# The change is committed, so a slow disk must not make its request time out.
_SAVE_TIMEOUT_SECONDS = 2.0

_logger = structlog.get_logger()


async def store_saved_revocations(config: ClusterConfig, metadata: MetadataStore) -> None:
    """Call it before the node serves, so that a restore on empty disks finds them."""
    paths = list_page_paths(config)
    stored_names = set(map(compute_page_name, await read_pages(metadata) if paths else []))
    missing_pages = []
    for path in (path for path in paths if path.stem not in stored_names):
        try:
            missing_pages.append(load_page(path))
        except (OSError, InputError) as error:  # Each node and the operator have a copy.
            _logger.error("revocations_not_loaded", error=str(error))
    try:
        missing_pages += convert_site_budget_file(config)
    except InputError as error:
        _logger.error("revocations_not_loaded", error=str(error))
    if not missing_pages:
        return
    detector = None
    for page in missing_pages:
        puts = create_page_puts(page)
        if detector is None and not await metadata.transact({FleetStore.restore.key: 0}, puts):
            detector = await asyncio.to_thread(LatePageDetector, await read_pages(metadata))
        if detector:
            await metadata.transact({}, puts | detector.create_marker_puts(page))
    # The node may have missed an erasure, or the cluster may have.
    await replace_redacted_pages(metadata)


async def record_earlier_settings(context: CoordinatorContext) -> None:
    """Call it before the node serves, so that the settings cannot be those of a restore."""
    metadata = context.metadata
    while not any(await metadata.read([_SETTINGS_RECORDED_KEY])):
        view = await read_view(context)
        comparisons = {context.fleet.settings.key: view.revisions.settings}
        comparisons[_SETTINGS_RECORDED_KEY] = 0
        entries, serial, markers = [], create_serial(0), {_SETTINGS_RECORDED_KEY: b""}
        if any(view.control.device_counts.values()):  # Otherwise it may await a restore.
            markers[_PLACEMENT_SCAN_KEY] = b""
            values = select_fleet_values(view.control, view.control, FLEET_SETTING_NAMES)
            entries = list_site_entries(view.sites, SITE_SETTING_NAMES, serial) + [
                SettingEntry.from_value(None, name, value, serial) for name, value in values.items()
            ]
        # All pages together can exceed the size of a transaction.
        writes = [*map(create_page_puts, encode_setting_pages(entries).values())]
        for puts in [*writes, markers]:
            if not await metadata.transact(comparisons, puts):
                break


class PageSaver:
    """Copies the pages of the metadata to a node's configuration directory."""

    def __init__(self, config: ClusterConfig, metadata: MetadataStore) -> None:
        self._config = config
        self._metadata = metadata
        self._lock = asyncio.Lock()
        self._saved_entry: Entry | None = None

    async def save_new_pages(self) -> None:
        async with self._lock:
            (last_entry,) = await self._metadata.read([LAST_PAGE_KEY])
            if last_entry == self._saved_entry:
                return
            try:
                await asyncio.to_thread(save_pages, self._config, await read_pages(self._metadata))
                self._saved_entry = last_entry
            except OSError as error:
                remedy = f"let the node read and write {self._config.directory}"
                _logger.error("configuration_not_saved", error=str(error), remedy=remedy)

    @web.middleware
    async def save_before_response(
        self, request: web.Request, handler: Handler
    ) -> web.StreamResponse:
        """A named token's holder has no directory that could record a confirmed change."""
        response = await handler(request)
        if LAST_CHANGE_HEADER in request.headers or request.get(IS_CHANGE_WITHOUT_HEADER):
            task = asyncio.create_task(self.save_new_pages())
            task.add_done_callback(discard_outcome)
            await asyncio.wait([task], timeout=_SAVE_TIMEOUT_SECONDS)
        return response


async def maintain_revocation_files(
    config: ClusterConfig, context: CoordinatorContext, saver: PageSaver | None = None
) -> None:
    """Save each revocation, also one that the node has missed, and apply the late ones."""
    metadata = context.metadata
    page_saver = saver or PageSaver(config, metadata)

    async def save_revocations() -> None:
        await page_saver.save_new_pages()
        keys = [LATE_MARKER_KEY, _SCAN_KEY, _PLACEMENT_SCAN_KEY]
        late_marker, is_scanned, lacks_placements = await metadata.read(keys)
        if late_marker:
            await apply_late_restrictions(context, late_marker)
        if not is_scanned:
            await _record_revoked_devices(metadata, context.devices)
        if lacks_placements:
            await _record_earlier_placements(metadata, context.devices)

    await repeat_on_change(metadata, [LAST_PAGE_KEY], save_revocations)


async def _record_revoked_devices(metadata: MetadataStore, store: DeviceStore) -> None:
    first_number = 0
    while len(rows := await store.read_summaries(range(first_number, first_number + _PAGE_SIZE))):
        numbers = first_number + np.flatnonzero(rows["flags"] & REVOKED)
        if devices := await store.read_devices(numbers.tolist()):
            records = {device.number: device.record for device in devices}
            await metadata.transact({}, create_revocation_puts(records))
        first_number += _PAGE_SIZE
    await metadata.transact({_SCAN_KEY: 0}, {_SCAN_KEY: b""})


async def _record_earlier_placements(metadata: MetadataStore, store: DeviceStore) -> None:
    """Record the devices that have moved, had their site renamed, or share nothing."""
    first_number, placements = 0, list[Placement]()
    while devices := await store.read_range(range(first_number, first_number + _RECORD_PAGE_SIZE)):
        placements += (
            Placement.from_enrollment(item, _EARLIER_PLACEMENT_SERIAL)
            for item in (device.record.enrollment for device in devices)
            if not item.revoked and (item.shares_nothing or item.has_moved or item.location_digest)
        )
        first_number += _RECORD_PAGE_SIZE
    for page in encode_placement_pages(placements):
        await metadata.transact({}, create_page_puts(page))
    await metadata.transact({}, {}, [get_key_range(_PLACEMENT_SCAN_KEY)])
