"""The operator's last choice of each setting that a restore must not loosen.

The entries are in pages beside those of `revocations`, and reach every backup and configuration
directory with them. The highest serial of a subject decides, so copies merge in any order, and an
entry can lift an earlier restriction. See journal/restrictions.md.
"""

import math
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Literal, Self

import msgspec
import xxhash
from msgspec.structs import replace

from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.erasure import PSEUDONYM_PREFIX, compute_pseudonym, is_pseudonym
from sparsefed.coordinator.devices.records import DeviceRecord, Enrollment
from sparsefed.coordinator.state.records import Control

FLEET_SETTING_NAMES = ("daily_bytes", "widening")
SITE_SETTING_NAMES = (*FLEET_SETTING_NAMES, "sharing")

_SITE_BUCKETS = "0123456789abcdef"
_PLACEMENTS_PER_PAGE = 4000

SettingValue = int | str | None


class SettingEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    scope: str
    """Empty for the fleet, a site's digest, or a bucket for its sites without a later entry."""
    name: str
    serial: int
    value: SettingValue = None
    site: str = ""
    """Empty without a `value`, so that a site's name ends with its settings."""

    @classmethod
    def from_value(cls, site: str | None, name: str, value: SettingValue, serial: int) -> Self:
        """`site` is None for the fleet."""
        return cls(compute_scope(site), name, serial, value, "" if value is None else site or "")

    @property
    def bucket(self) -> str:
        """A change rewrites only the page of its bucket."""
        return self.scope[:1]

    @property
    def precedence(self) -> tuple[int, float, str]:
        """With equal serials, the stricter value decides."""
        if isinstance(self.value, int):
            return self.serial, -self.value, ""
        return self.serial, 0 if self.value in ("none", "off") else -math.inf, self.value or ""


class Placement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The fields of `Enrollment` that decide which restrictions apply to a device.

    With a pseudonym as `device_id`, it deletes the erased device's earlier placements.
    """

    device_id: str
    serial: int
    site: str = ""
    shares_nothing: bool = False
    location_digest: bytes | None = None
    has_moved: bool = False

    @classmethod
    def from_enrollment(cls, enrollment: Enrollment, serial: int) -> Self:
        return cls(
            enrollment.device_id,
            serial,
            enrollment.site,
            enrollment.shares_nothing,
            enrollment.location_digest,
            enrollment.has_moved,
        )

    def apply_to_record(self, record: DeviceRecord) -> DeviceRecord:
        """Return `record` at this site. A sharing `none` of `record` stays."""
        return record.replace_enrollment(
            site=self.site,
            shares_nothing=self.shares_nothing or record.enrollment.shares_nothing,
            location_digest=self.location_digest,
            has_moved=self.has_moved or record.enrollment.has_moved,
        )


class _Page(msgspec.Struct, frozen=True, omit_defaults=True):
    format_version: Literal[1]
    devices: msgspec.Raw
    """The revocations, which every page has."""
    bucket: str | None = None
    settings: tuple[SettingEntry, ...] = ()
    placements: tuple[Placement, ...] = ()


class _PageHeader(msgspec.Struct, frozen=True):
    bucket: str | None = None


_NO_REVOCATIONS = msgspec.Raw(b"[]")


class SettingIndex:
    """The deciding one of `entries` for each setting."""

    def __init__(self, entries: Iterable[SettingEntry]) -> None:
        ordered = sorted(entries, key=lambda entry: entry.precedence)
        self._entries = {(entry.scope, entry.name): entry for entry in ordered}

    def find_entry(self, site: str | None, name: str) -> SettingEntry | None:
        return self._select_entry(compute_scope(site), name)

    def list_entries(self) -> list[SettingEntry]:
        items = sorted(self._entries.items())
        return [entry for key, entry in items if self._select_entry(*key) is entry]

    def _select_entry(self, scope: str, name: str) -> SettingEntry | None:
        entry, default = self._entries.get((scope, name)), self._entries.get((scope[:1], name))
        return entry if entry and (not default or entry.serial >= default.serial) else default


class PlacementIndex:
    """The last placement of each device."""

    def __init__(self, pages: Iterable[bytes] = ()) -> None:
        self.last_serial = 0
        self._placements: dict[str, Placement] = {}
        self._has_erasure = False
        self._page_hashes: set[int] = set()
        for page in pages:
            self.add_page(page)

    def add_page(self, page: bytes) -> bool:
        """Return False, without decoding it, if the index has `page`."""
        if (page_hash := xxhash.xxh3_128_intdigest(page)) in self._page_hashes:
            return False
        for item in _decode_page(page).placements:
            self._add_placement(item)
        self._page_hashes.add(page_hash)
        return True

    def find_placement(self, device_id: str) -> Placement | None:
        item = self._placements.get(device_id)
        return None if item is None or is_pseudonym(device_id) or self.is_erased(item) else item

    def list_placements(self) -> list[Placement]:
        """Include those with a pseudonym."""
        return [item for item in self._placements.values() if not self.is_erased(item)]

    def is_erased(self, item: Placement) -> bool:
        if not self._has_erasure or is_pseudonym(item.device_id):
            return False
        erasure = self._placements.get(compute_pseudonym(item.device_id))
        return erasure is not None and erasure.serial >= item.serial

    def _add_placement(self, item: Placement) -> None:
        known = self._placements.get(item.device_id)
        if known is None or _rank_placement(known) < _rank_placement(item):
            self._placements[item.device_id] = item
        self._has_erasure |= is_pseudonym(item.device_id)
        self.last_serial = max(self.last_serial, item.serial)


def compute_scope(site: str | None) -> str:
    return "" if site is None else xxhash.xxh3_128_hexdigest(site.encode(errors="surrogatepass"))


def create_serial(last_serial: int) -> int:
    """The wall clock orders the changes of clusters that lack each other's pages."""
    return max(last_serial + 1, time.time_ns() // 1000)


def list_site_entries(
    sites: Mapping[str, SiteSettings], names: Collection[str], serial: int
) -> list[SettingEntry]:
    """Return the entries which say that only `sites` have their own value of one of `names`."""
    entries = [SettingEntry(bucket, name, serial) for bucket in _SITE_BUCKETS for name in names]
    return entries + [
        SettingEntry.from_value(site, name, value, serial)
        for site, settings in sites.items()
        for name in names
        if (value := getattr(settings, name)) is not None
    ]


def select_fleet_values(
    previous: Control, control: Control, assigned_names: Collection[str]
) -> dict[str, SettingValue]:
    """Return the values to record. An unchanged one of `assigned_names` confirms a restriction."""
    # An automatic budget depends on the model, and a backup can have another one.
    before, after = (
        replace(item.fleet_settings or item.settings, daily_bytes=item.plan.daily_bytes)
        for item in (previous, control)
    )
    return {
        name: getattr(after, name)
        for name in FLEET_SETTING_NAMES
        if name in assigned_names or getattr(after, name) != getattr(before, name)
    }


def select_site_values(
    settings: SiteSettings, assigned_names: Collection[str]
) -> dict[str, SettingValue]:
    return {name: getattr(settings, name) for name in SITE_SETTING_NAMES if name in assigned_names}


def encode_setting_pages(entries: Iterable[SettingEntry]) -> dict[str, bytes]:
    """Return the pages by bucket, without the superseded ones of `entries`."""
    buckets = defaultdict[str, list[SettingEntry]](list)
    for entry in SettingIndex(entries).list_entries():
        buckets[entry.bucket].append(entry)
    return {
        bucket: msgspec.json.encode(_Page(1, _NO_REVOCATIONS, bucket, tuple(items)))
        for bucket, items in buckets.items()
    }


def decode_settings(pages: Iterable[bytes]) -> list[SettingEntry]:
    setting_pages = (page for page in pages if find_bucket(page) is not None)
    return [entry for page in setting_pages for entry in _decode_page(page).settings]


def encode_placement_pages(placements: Iterable[Placement]) -> list[bytes]:
    items, size = tuple(placements), _PLACEMENTS_PER_PAGE
    return [
        msgspec.json.encode(_Page(1, _NO_REVOCATIONS, placements=items[start : start + size]))
        for start in range(0, len(items), size)
    ]


def find_bucket(page: bytes) -> str | None:
    """Return None unless `page` has settings."""
    return msgspec.json.decode(page, type=_PageHeader).bucket


def merge_pages(pages: Collection[bytes]) -> dict[bytes, bytes]:
    """Return a replacement for each page that shares its bucket or names an erased device."""
    buckets = defaultdict[str | None, list[bytes]](list)
    for page in pages:
        buckets[find_bucket(page)].append(page)
    other_pages, replacements = buckets.pop(None, []), dict[bytes, bytes]()
    for bucket_pages in buckets.values():
        if len(bucket_pages) > 1:
            (merged,) = encode_setting_pages(decode_settings(bucket_pages)).values()
            replacements |= dict.fromkeys(bucket_pages, merged)
    erasures = PlacementIndex(page for page in other_pages if PSEUDONYM_PREFIX.encode() in page)
    for page in other_pages if erasures.last_serial else ():
        content = _decode_page(page)
        placements = tuple(item for item in content.placements if not erasures.is_erased(item))
        if placements != content.placements:
            replacements[page] = msgspec.json.encode(replace(content, placements=placements))
    return replacements


def _decode_page(page: bytes) -> _Page:
    return msgspec.json.decode(page, type=_Page)


def _rank_placement(item: Placement) -> tuple[int, bool, str]:
    return item.serial, item.shares_nothing, item.site
