"""The revoked devices and secrets, which outlive the metadata in the configuration directories.

It consists of immutable pages that are named by their hash, so copies merge without conflicts.
It can only deny: no page makes a credential valid. Once a page has the pseudonym of an erased
device, every holder replaces each page that names the device with the same redacted one.
Other pages have the entries of `restrictions`.
"""

import asyncio
from collections.abc import Collection, Iterable, Mapping
from typing import Literal, Self

import msgspec
import xxhash
from msgspec.structs import replace

from sparsefed.coordinator.devices.erasure import PSEUDONYM_PREFIX, compute_pseudonym, is_pseudonym
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.restrictions import find_bucket, merge_pages
from sparsefed.coordinator.state.transactions import RecordQuery
from sparsefed.protocol.credentials import generate_enrollment_id
from sparsefed.storage.metadata import MetadataStore, get_key_range, get_prefix_end, scan_pages

REVOCATIONS_PATH = "/v1/credentials/revocations"
LAST_PAGE_KEY = "cluster/last-revocation"
"""Holds the name of the last page that was written, so that nodes can watch one key."""
LAST_PAGE_QUERY = RecordQuery(LAST_PAGE_KEY, lambda entry: entry)
PAGE_PREFIX = "cluster/revocation/"

_SETTING_PREFIX = PAGE_PREFIX + "settings/"
_PAGE_SIZE = 1000
_PAGES_PER_READ = 32


class Revocation(msgspec.Struct, frozen=True, omit_defaults=True):
    device_number: int
    device_id: str
    enrollment_id: int
    factory_key_digest: bytes | None
    epoch_id: int = 0
    """Set if the operator has named `device_id` in this epoch. That also revokes the units that a
    restore had lost by then, and that an earlier backup of another epoch has under the ID."""
    successor_key_digest: bytes | None = None
    """Set if the operator has replaced a revoked record. If a backup has this key under
    `device_id`, the command was only a repeat, and revokes nothing there."""

    @classmethod
    def from_record(cls, device_number: int, record: DeviceRecord, epoch_id: int = 0) -> Self:
        return cls(
            device_number,
            record.enrollment.device_id,
            record.enrollment.enrollment_id,
            record.enrollment.factory_key_digest,
            epoch_id,
        )

    @classmethod
    def from_factory_key(cls, device_id: str, factory_key_digest: bytes) -> Self:
        """Return the revocation of a unit whose record is lost. No device has its number."""
        return cls(-1, device_id, 0, factory_key_digest)

    @classmethod
    def from_device_id(cls, device_id: str) -> Self:
        """Return the revocation of any factory key that `device_id` got after a restored backup."""
        # An equal record from an earlier restore would hide this one from the backups in between.
        return cls(-1, device_id, generate_enrollment_id(), None)

    @property
    def has_unknown_key(self) -> bool:
        return self.device_number < 0 and self.factory_key_digest is None

    @property
    def enrollment(self) -> tuple[int, str, int]:
        """The first release had no enrollment IDs, so the number and the ID are part of it."""
        return self.device_number, self.device_id, self.enrollment_id

    def redact(self, pseudonyms: Collection[str]) -> Self:
        """Return it without its device ID, if that has one of `pseudonyms`."""
        if pseudonyms and (pseudonym := compute_pseudonym(self.device_id)) in pseudonyms:
            return replace(self, device_id=pseudonym)
        return self


class RevocationIndex:
    """The device IDs and the factory keys of some revocations."""

    def __init__(self, revocations: Collection[Revocation] = ()) -> None:
        ordered = sorted(revocations, key=lambda item: item.enrollment)
        self._last_revocations = {item.device_id: item for item in ordered}
        self.device_ids = self._last_revocations.keys()
        self.units = frozenset((item.device_id, item.factory_key_digest) for item in revocations)
        self.key_digests = frozenset(digest for _, digest in self.units if digest)
        self.unknown_key_ids = frozenset(
            item.device_id for item in revocations if item.has_unknown_key
        )
        self._erased: dict[str, list[Revocation]] = {}
        for item in revocations:
            if is_pseudonym(item.device_id):
                self._erased.setdefault(item.device_id, []).append(item)

    def find_revocation(self, device_id: str) -> Revocation | None:
        """Return that of the highest number with `device_id`, or with its pseudonym."""
        item = self._last_revocations.get(device_id)
        if item is None and self._erased:
            return self._last_revocations.get(compute_pseudonym(device_id))
        return item

    def find_erased(self, device_ids: Iterable[str]) -> list[Revocation]:
        """Return the revocations that have the pseudonym of one of `device_ids`, with that ID."""
        return [
            replace(item, device_id=device_id)
            for device_id in (device_ids if self._erased else ())
            for item in self._erased.get(compute_pseudonym(device_id), ())
        ]


class ContestedExchange(msgspec.Struct, frozen=True):
    """The exchange of a secret under which two renewal keys were registered.

    Both keys have a valid tag, so a restore that lost the exchange would allow another.
    """

    device_number: int
    enrollment_id: int
    secret_generation: int
    nonce_digest: bytes | None
    """None if the new secret was not issued for a `SecretExchange`."""

    def apply_to_record(self, record: DeviceRecord) -> DeviceRecord:
        enrollment = record.enrollment
        is_lost = enrollment.secret_generation < self.secret_generation
        if is_lost and enrollment.enrollment_id == self.enrollment_id:
            return record.replace_enrollment(
                secret_generation=self.secret_generation, nonce_digest=self.nonce_digest
            )
        return record


class _Page(msgspec.Struct, frozen=True, omit_defaults=True):
    format_version: Literal[1]
    devices: list[Revocation]
    exchanges: tuple[ContestedExchange, ...] = ()


def encode_pages(revocations: list[Revocation]) -> list[bytes]:
    starts = range(0, len(revocations), _PAGE_SIZE)
    return [msgspec.json.encode(_Page(1, revocations[i : i + _PAGE_SIZE])) for i in starts]


def decode_pages(pages: Iterable[bytes]) -> set[Revocation]:
    return {item for page in pages for item in msgspec.json.decode(page, type=_Page).devices}


def list_pseudonyms(revocations: Iterable[Revocation]) -> set[str]:
    return {item.device_id for item in revocations if is_pseudonym(item.device_id)}


def redact_pages(pages: Collection[bytes]) -> dict[bytes, bytes]:
    """Return each page's replacement, without erased IDs or superseded settings. Most are equal."""
    marker = PSEUDONYM_PREFIX.encode()
    pseudonyms = list_pseudonyms(decode_pages(page for page in pages if marker in page))
    replacements = {page: page for page in pages}
    for page in pages if pseudonyms else ():
        content = msgspec.json.decode(page, type=_Page)
        if (devices := [item.redact(pseudonyms) for item in content.devices]) != content.devices:
            replacements[page] = msgspec.json.encode(replace(content, devices=devices))
    return replacements | merge_pages(pages)


def decode_exchanges(pages: Iterable[bytes]) -> dict[int, list[ContestedExchange]]:
    """Return them by device number."""
    exchanges: dict[int, list[ContestedExchange]] = {}
    for page in pages:
        for item in msgspec.json.decode(page, type=_Page).exchanges:
            exchanges.setdefault(item.device_number, []).append(item)
    return exchanges


def create_exchange_puts(exchange: ContestedExchange) -> dict[str, bytes]:
    return create_page_puts(msgspec.json.encode(_Page(1, [], (exchange,))))


def compute_page_name(page: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(page)


def get_page_key(page: bytes) -> str:
    """The pages of one bucket of settings have a prefix, so that a change reads only those."""
    prefix = PAGE_PREFIX if (bucket := find_bucket(page)) is None else f"{_SETTING_PREFIX}{bucket}/"
    return prefix + compute_page_name(page)


def create_page_puts(*pages: bytes) -> dict[str, bytes]:
    puts = {get_page_key(page): page for page in pages}
    return puts | {LAST_PAGE_KEY: compute_page_name(pages[-1]).encode()} if pages else {}


def create_revocation_puts(
    records: Mapping[int, DeviceRecord], epoch_id: int = 0
) -> dict[str, bytes]:
    """Return the writes that record the revocation of `records`, which are by device number."""
    return create_list_puts([Revocation.from_record(*item, epoch_id) for item in records.items()])


def create_list_puts(revocations: list[Revocation]) -> dict[str, bytes]:
    return create_page_puts(*encode_pages(revocations))


async def read_redacted_pages(metadata: MetadataStore) -> list[bytes]:
    """Like `read_pages`, but also correct while an erasure has not replaced all of its pages."""
    replacements = await asyncio.to_thread(redact_pages, await read_pages(metadata))
    return list(dict.fromkeys(replacements.values()))


async def replace_redacted_pages(metadata: MetadataStore) -> None:
    replacements = await asyncio.to_thread(redact_pages, await read_pages(metadata))
    for page, replacement in replacements.items():
        if replacement != page:
            key_range = get_key_range(get_page_key(page))
            await metadata.transact({}, create_page_puts(replacement), [key_range])


async def read_setting_pages(metadata: MetadataStore, bucket: str | None = None) -> list[bytes]:
    """Return the pages of `bucket`, or of all buckets."""
    prefix = _SETTING_PREFIX if bucket is None else f"{_SETTING_PREFIX}{bucket}/"
    # A change replaces a page, so a scan of several snapshots could miss both versions.
    key_range = prefix, get_prefix_end(prefix)
    return [entry.value for entry in await metadata.read_range(*key_range)]


async def read_pages(metadata: MetadataStore) -> list[bytes]:
    return [*await _scan_device_pages(metadata), *await read_setting_pages(metadata)]


async def _scan_device_pages(metadata: MetadataStore) -> list[bytes]:
    key_range = PAGE_PREFIX, _SETTING_PREFIX  # It follows every hexadecimal name.
    return [
        entry.value
        async for entries in scan_pages(metadata, key_range, _PAGES_PER_READ)
        for entry in entries
    ]
