"""Applies the revocations and restrictions of a node that starts after a restore has begun.

Theory of operation. The node stores each page that the restore has missed together with a marker,
and with the page's new revocations. Any node then brings the settings and the device records in
line with the pages, by the rules of a restore, and deletes the marker. Each step is idempotent.
"""

import asyncio
from collections.abc import Callable, Collection

import structlog

from sparsefed.budget.settings import apply_changes, get_default_daily_bytes
from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS
from sparsefed.coordinator.devices.erasure import compute_pseudonym, get_original_hash, is_pseudonym
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.restrictions import (
    FLEET_SETTING_NAMES,
    SITE_SETTING_NAMES,
    PlacementIndex,
    SettingIndex,
    decode_settings,
)
from sparsefed.coordinator.devices.revocations import (
    LAST_PAGE_KEY,
    Revocation,
    compute_page_name,
    decode_pages,
    encode_pages,
    list_pseudonyms,
    read_pages,
    read_setting_pages,
    replace_redacted_pages,
)
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import change_settings
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.errors import InputError
from sparsefed.operations.backup.revocation_history import RevocationHistory
from sparsefed.operations.backup.sites import restore_sites, select_fleet_restrictions
from sparsefed.operations.changes.messages import SiteRequest
from sparsefed.operations.changes.sites import change_site
from sparsefed.operations.enrollment import BATCH_SIZE
from sparsefed.operations.erasure import erase_devices
from sparsefed.storage.metadata import Entry, get_key_range, get_prefix_end

LATE_MARKER_KEY = "cluster/late-restrictions"

_REVOCATION_PREFIX = "cluster/late-revocation/"
_REVOCATION_RANGE = _REVOCATION_PREFIX, get_prefix_end(_REVOCATION_PREFIX)

_logger = structlog.get_logger()


class LatePageDetector:
    def __init__(self, stored_pages: Collection[bytes]) -> None:
        revocations = decode_pages(stored_pages)
        self._pseudonyms = list_pseudonyms(revocations)
        self._units = {self._identify_unit(item) for item in revocations}
        self._settings = decode_settings(stored_pages)
        self._placements = PlacementIndex(stored_pages)

    def create_marker_puts(self, page: bytes) -> dict[str, bytes]:
        """Return the writes that must commit with `page`. It needs none if it is superseded."""
        revocations = [
            item.redact(self._pseudonyms)
            for item in decode_pages([page])
            if self._identify_unit(item) not in self._units
        ]
        if not (revocations or self._has_new_setting(page) or self._has_new_placement(page)):
            return {}
        pages = encode_pages(revocations)
        puts = {_REVOCATION_PREFIX + compute_page_name(item): item for item in pages}
        return puts | {LATE_MARKER_KEY: b""}

    def _identify_unit(self, item: Revocation) -> tuple[object, ...]:
        """An operator who has repeated a revocation may have enrolled the successor since."""
        return item.redact(self._pseudonyms).enrollment, item.factory_key_digest

    def _has_new_setting(self, page: bytes) -> bool:
        merged = SettingIndex([*self._settings, *decode_settings([page])])
        return not set(self._settings).issuperset(merged.list_entries())

    def _has_new_placement(self, page: bytes) -> bool:
        return any(
            not (is_pseudonym(item.device_id) or self._placements.is_erased(item))
            and item.serial > (known.serial if known else 0)
            for item in PlacementIndex([page]).list_placements()
            for known in [self._placements.find_placement(item.device_id)]
        )


async def apply_late_restrictions(context: CoordinatorContext, marker: Entry) -> None:
    """Raise MetadataUnavailableError until the restore is complete. Repeat it after a new page."""
    metadata, comparisons = context.metadata, {LATE_MARKER_KEY: marker.revision}
    for name in FLEET_SETTING_NAMES:
        await _restrict_fleet(context, name)
    try:
        await _restrict_sites(context)
    except InputError as error:  # Too many sites have their own settings.
        _logger.error("restriction_not_applied", error=str(error))
    pages = [entry.value for entry in await metadata.read_range(*_REVOCATION_RANGE)]
    await _revoke_devices(context, decode_pages(pages), marker)
    key_ranges = [get_key_range(LATE_MARKER_KEY), _REVOCATION_RANGE]
    if await _place_devices(context) and await metadata.transact(comparisons, {}, key_ranges):
        _logger.warning("late_restrictions_applied")


async def _read_settings(context: CoordinatorContext) -> tuple[ClusterView, SettingIndex]:
    """The view is read first, so its revision also guards the recorded settings."""
    view = await read_view(context)
    return view, SettingIndex(decode_settings(await read_setting_pages(context.metadata)))


async def _restrict_fleet(context: CoordinatorContext, name: str) -> None:
    view, recorded = await _read_settings(context)
    automatic_bytes = get_default_daily_bytes(context.manifest.parameter_count)
    restrictions = select_fleet_restrictions(view.control.settings, recorded, automatic_bytes)
    if name not in restrictions:
        return
    changes, revision = {name: restrictions[name]}, view.revisions.settings
    try:
        if not await change_settings(
            context, lambda settings: apply_changes(settings, changes), revision, changes
        ):
            await _restrict_fleet(context, name)
    except InputError as error:
        _logger.error("restriction_not_applied", changes=changes, error=str(error))


async def _restrict_sites(context: CoordinatorContext) -> None:
    failed_fields = set[tuple[str, str]]()
    while True:
        view, recorded = await _read_settings(context)
        sites = restore_sites(view.sites, {}, recorded, view.control, view.control)
        differences = (
            (site, name, value)
            for site in sorted({*sites, *view.sites})
            for name in SITE_SETTING_NAMES
            if (value := getattr(sites.get(site, DEFAULT_SITE_SETTINGS), name))
            != getattr(view.sites.get(site, DEFAULT_SITE_SETTINGS), name)
            and (site, name) not in failed_fields
        )
        if (difference := next(differences, None)) is None:
            return
        site, name, value = difference
        try:
            await change_site(context, SiteRequest(site, {name: value}, view.revisions.settings))
        except InputError as error:
            failed_fields.add((site, name))
            changes = {name: value}
            _logger.error("restriction_not_applied", site=site, changes=changes, error=str(error))


async def _revoke_devices(
    context: CoordinatorContext, revocations: set[Revocation], marker: Entry
) -> None:
    pseudonyms = list_pseudonyms(revocations)
    hashes = {get_original_hash(item.device_id) for item in revocations}
    numbers = set(await context.log.read(lambda table: table.find_id_hashes(hashes)[1].tolist()))
    digests = {item.factory_key_digest for item in revocations if item.factory_key_digest}
    numbers.update(device.number for device in await context.devices.find_key_holders(digests))
    devices = await context.devices.read_devices(sorted(numbers))
    history = RevocationHistory(revocations, 0, pseudonyms)
    for device in devices:
        history.add_record(device.number, device.record)
    valid_ids = set[str]()
    for device in devices:
        if device.record.enrollment.revoked:
            continue
        item = history.identify_device(device.number, device.record)
        if not history.decide_revocation(item, was_revoked=False, is_named=False):
            valid_ids.add(device.record.enrollment.device_id)
        elif not await _change_device(context, device, _revoke_record, marker):
            return
    device_ids = {device.record.enrollment.device_id for device in devices} - valid_ids
    if erased_ids := [
        name for name in device_ids - pseudonyms if compute_pseudonym(name) in pseudonyms
    ]:
        await erase_devices(context, erased_ids)
        await replace_redacted_pages(context.metadata)


async def _place_devices(context: CoordinatorContext) -> bool:
    """Return False after a new page, which may have a later placement."""
    (last_page,) = await context.metadata.read([LAST_PAGE_KEY])
    index = await asyncio.to_thread(PlacementIndex, await read_pages(context.metadata))
    device_ids = [item.device_id for item in index.list_placements()]
    for start in range(0, len(device_ids), BATCH_SIZE):
        devices = await context.devices.find_by_ids(device_ids[start : start + BATCH_SIZE])
        for device_id, device in devices.items():
            item = index.find_placement(device_id)
            if not (item and last_page) or device.record.enrollment.revoked:
                continue
            if not await _change_device(context, device, item.apply_to_record, last_page):
                return False
    return True


async def _change_device(
    context: CoordinatorContext,
    device: StoredDevice,
    change_record: Callable[[DeviceRecord], DeviceRecord],
    guard: Entry,
) -> bool:
    """Return False, and change nothing, once the key of `guard` has another revision."""
    while (record := change_record(device.record)) != device.record:
        transaction = Transaction({guard.key: guard.revision})
        if await context.devices.write_records([device._replace(record=record)], transaction):
            break
        if await context.metadata.read([guard.key]) != [guard]:
            return False
        (device,) = await context.devices.read_devices([device.number])
    return True


def _revoke_record(record: DeviceRecord) -> DeviceRecord:
    return record.replace_enrollment(revoked=True)
