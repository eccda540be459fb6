"""Enrollment and revocation of devices."""

import asyncio
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Annotated, NamedTuple, Self

import msgspec
import structlog
from msgspec.structs import replace

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS
from sparsefed.coordinator.devices.erasure import compute_pseudonym, is_pseudonym
from sparsefed.coordinator.devices.records import DeviceCounts, DeviceRecord, Enrollment
from sparsefed.coordinator.devices.restrictions import (
    Placement,
    PlacementIndex,
    create_serial,
    encode_placement_pages,
)
from sparsefed.coordinator.devices.revocations import (
    LAST_PAGE_QUERY,
    Revocation,
    RevocationIndex,
    create_list_puts,
    create_page_puts,
    create_revocation_puts,
    decode_pages,
    read_pages,
)
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.state.cluster_secrets import SECRETS_QUERY
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import compare_control, replan_control, set_plan
from sparsefed.coordinator.state.records import ClusterSecrets
from sparsefed.coordinator.state.site_budgets import check_sites_after_change
from sparsefed.coordinator.state.transactions import RecordQuery, Transaction
from sparsefed.coordinator.state.view import ClusterView, read_view_with
from sparsefed.errors import InputError
from sparsefed.operations.registry import (
    change_devices,
)
from sparsefed.protocol.credentials import (
    compute_location_digest,
    derive_device_secret,
    generate_enrollment_id,
    generate_unit_id,
    is_of_first_release,
)
from sparsefed.protocol.messages import DIGEST_BYTES, compute_digest
from sparsefed.protocol.privacy import Sharing
from sparsefed.protocol.tiers import TIERS
from sparsefed.storage.metadata import Entry, MetadataStore, MetadataUnavailableError

BATCH_SIZE = 1000
"""The devices of one request."""
LARGE_BATCH_SIZE = 16_000
"""The same for an enrollment. Each has about 15 sequential round trips, which this amortizes."""
MAXIMUM_REQUEST_BYTES = 2048 * LARGE_BATCH_SIZE
MAXIMUM_NAME_BYTES = 80

_GUESSED_ROW_COUNT = 100
_BATCH_LIMIT = msgspec.Meta(max_length=LARGE_BATCH_SIZE)
_Digest = Annotated[bytes, msgspec.Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]

_logger = structlog.get_logger()


class InventoryRow(NamedTuple):
    device_id: str
    site: str
    tier: int


class EnrollmentRequest(msgspec.Struct, frozen=True):
    devices: Annotated[list[InventoryRow], _BATCH_LIMIT]
    replace_revoked: bool = False
    factory_key_digests: Annotated[dict[str, _Digest], _BATCH_LIMIT] = {}
    """By device ID."""
    replace_units: bool = False
    """Whether a device that does not have its factory key yet is revoked and enrolled anew."""
    revoked_key_ids: Annotated[frozenset[str], _BATCH_LIMIT] = frozenset()
    """The devices that were revoked with their key of this request, maybe before a restore."""
    is_dry_run: bool = False
    """Whether the rows are only checked."""
    revoked_key_digests: Annotated[frozenset[bytes], _BATCH_LIMIT] = frozenset()
    """The keys of this request that were revoked with any device, maybe before a restore."""
    revoked_ids: Annotated[frozenset[str], _BATCH_LIMIT] = frozenset()
    """The devices that count as revoked if they have no record, which a restore may have lost."""
    unknown_key_ids: Annotated[frozenset[str], _BATCH_LIMIT] = frozenset()
    """The devices whose key of this request may be that of a unit that a restore has revoked."""
    rename_sites: bool = False
    """Whether a row with another site only renames it. Otherwise the unit deletes its telemetry."""
    reads_secrets: bool = False
    """Whether a dry run returns the secrets, provided that the request would change no record."""
    sharing: Sharing | None = None
    """`None`: a known device, and the replacement of a revoked one, keeps its setting."""
    erased_ids: Annotated[frozenset[str], _BATCH_LIMIT] = frozenset()
    """The devices whose revocation has only a pseudonym."""

    def __post_init__(self) -> None:
        digests = self.factory_key_digests
        if len(set(digests.values())) < len(digests):
            raise ValueError("two devices have the same factory key")

    def add_revocations(self, index: RevocationIndex) -> Self:
        """Return the request with those revocations of `index` that concern its rows."""
        erased = index.find_erased(row.device_id for row in self.devices)
        request = replace(self, erased_ids=self.erased_ids.union(item.device_id for item in erased))
        request = request._add_named_revocations(RevocationIndex(erased)) if erased else request
        return request._add_named_revocations(index)

    def _add_named_revocations(self, index: RevocationIndex) -> Self:
        digests, device_ids = self.factory_key_digests, {row.device_id for row in self.devices}
        # Keys are compared if both the row and the revocation have one, and else IDs.
        revoked_ids = {
            device_id
            for device_id in device_ids & index.device_ids
            if device_id not in digests or (device_id, None) in index.units
        }
        revoked_key_ids = {device_id for device_id, _ in index.units.intersection(digests.items())}
        revoked_digests = index.key_digests.intersection(digests.values())
        return replace(
            self,
            revoked_key_ids=self.revoked_key_ids | revoked_key_ids,
            revoked_key_digests=self.revoked_key_digests | revoked_digests,
            revoked_ids=self.revoked_ids | revoked_ids,
            unknown_key_ids=self.unknown_key_ids | (index.unknown_key_ids & device_ids),
        )

    def describe_devices(self) -> dict[str, object]:
        """Return what the request changes, by device ID."""
        options = self.replace_revoked, self.replace_units, self.rename_sites, self.sharing
        return {
            row.device_id: (row, self.factory_key_digests.get(row.device_id), options)
            for row in self.devices
            if not self.is_dry_run
        }


class IssuedSecret(msgspec.Struct, frozen=True, array_like=True, gc=False):
    device_number: int
    secret: bytes


class EnrollmentResponse(msgspec.Struct, frozen=True):
    secrets: dict[str, IssuedSecret]
    """By device ID. Revoked devices are absent."""
    addresses: tuple[str, ...]
    authority_certificate: str
    day: int
    daily_bytes: int
    site_daily_bytes: dict[str, int] = {}
    """Of the sites that have their own budget."""
    accepts_large_batches: bool = True
    maximum_batch_size: int = 2000
    """Of this node. The default is that of 0.3.1."""
    reused_key_ids: list[str] = []
    """The devices that the request gives the factory key of a revoked one."""
    retired_secret_digests: dict[str, tuple[bytes, ...]] = {}
    """`Credential.retired_secret_digests` of the devices that 0.1.0 has enrolled."""
    location_digests: dict[str, bytes] = {}
    """Those that are not `compute_location_digest` of the device's row."""
    moved_ids: list[str] = []
    """The devices that the request has moved to another site."""
    unshared_ids: list[str] = []
    """The devices that are enrolled with sharing `none`."""
    unshared_sites: frozenset[str] = frozenset()
    privacy_epsilon: float | None = None
    is_privacy_yearly: bool = False
    checked_in_ids: list[str] = []
    """With `privacy_epsilon`: the devices that already have an allowance."""
    erased_ids: list[str] = []
    """The revoked devices that have no record under their ID."""


@dataclass
class EnrollmentReport:
    """Collects the fields of `EnrollmentResponse` that have these names."""

    reused_key_ids: list[str] = field(default_factory=list)
    location_digests: dict[str, bytes] = field(default_factory=dict)
    moved_ids: list[str] = field(default_factory=list)
    unshared_ids: list[str] = field(default_factory=list)
    checked_in_ids: list[str] = field(default_factory=list)
    erased_ids: list[str] = field(default_factory=list)

    def merge(self, other: Self) -> None:
        self.reused_key_ids += other.reused_key_ids
        self.location_digests |= other.location_digests
        self.moved_ids += other.moved_ids
        self.unshared_ids += other.unshared_ids
        self.checked_in_ids += other.checked_in_ids
        self.erased_ids += other.erased_ids


class _EnrollmentResult(NamedTuple):
    secrets: dict[str, IssuedSecret]
    report: EnrollmentReport
    remaining_batches: Sequence[Sequence[InventoryRow]] = ()
    """The rows to try again, after a conflict with another transaction."""


def check_name(column: str, text: str) -> None:
    if not isinstance(text, str):  # pandas reads an ID of digits as a number.
        raise InputError(f"{column} must be a string, not the {type(text).__name__} {text!r:.100}")
    if not text.isprintable() or not 1 <= len(text.encode()) <= MAXIMUM_NAME_BYTES:
        raise InputError(
            f"{column} {text[: 2 * MAXIMUM_NAME_BYTES]!r} must be printable text of 1 to "
            f"{MAXIMUM_NAME_BYTES} bytes"
        )


def check_inventory_row(row: InventoryRow) -> None:
    """Raise InputError unless `row` can be enrolled."""
    check_name("device_id", row.device_id)
    check_name("site", row.site)
    if is_pseudonym(row.device_id):
        raise InputError(f"device_id {row.device_id!r} has the form of an erased device's")
    if row.tier not in TIERS:
        raise InputError(f"device {row.device_id!r}: tier {row.tier!r} is not one of {TIERS}")


def deduplicate_inventory(rows: Iterable[InventoryRow]) -> list[InventoryRow]:
    """Validate `rows` and drop exact repeats. Rows that contradict each other are an error."""
    rows_by_id: dict[str, InventoryRow] = {}
    for row in rows:
        check_inventory_row(row)
        if (first := rows_by_id.setdefault(row.device_id, row)) != row:
            raise InputError(
                f"device {row.device_id!r} is listed with site {first.site!r} and tier "
                f"{first.tier}, and again with site {row.site!r} and tier {row.tier}"
            )
    return list(rows_by_id.values())


def interleave_sites(rows: Sequence[InventoryRow]) -> list[InventoryRow]:
    """Spread each site's devices evenly over the list, because consecutive ranks share a round."""
    group_sizes = Counter((row.site, row.tier) for row in rows)
    seen_counts: Counter[tuple[str, int]] = Counter()

    def assign_position(row: InventoryRow) -> float:
        group = row.site, row.tier
        seen_counts[group] += 1
        return (seen_counts[group] - 0.5) / group_sizes[group]

    return sorted(rows, key=assign_position)


def compute_retired_secret_digests(
    secrets: dict[str, IssuedSecret], cluster_secrets: ClusterSecrets
) -> dict[str, tuple[bytes, ...]]:
    """Return what shows a device without an `enrollment_id` that its new secret is a rotation."""
    return {
        device_id: tuple(
            compute_digest(derive_device_secret(retired.secret, issued.device_number))
            for retired in cluster_secrets.retired
        )
        for device_id, issued in secrets.items()
        if is_of_first_release(issued.secret)
    }


class Registrar:
    """Writes device records. Both operations are idempotent, also across nodes."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        # Every enrollment compares the device counts, so concurrent ones would only conflict.
        self._lock = asyncio.Lock()
        self._revocations = RevocationIndex()
        self._placements = PlacementIndex()
        self._revocation_entries: list[Entry | None] = []

    async def enroll(
        self,
        request: EnrollmentRequest,
        metadata: MetadataStore | None = None,
        report: EnrollmentReport | None = None,
    ) -> dict[str, IssuedSecret]:
        """Enroll unknown devices, update the site of known ones, and return their secrets.

        `metadata` replaces the context's store for the transaction. `report` gets the details.
        """
        metadata = metadata or self._context.metadata
        batches: list[Sequence[InventoryRow]] = [deduplicate_inventory(request.devices)]
        secrets: dict[str, IssuedSecret] = {}
        async with nullcontext() if self._adds_no_device(request) else self._lock:
            while batches:
                result = await self._try_enroll(batches.pop(0), request, metadata)
                batches[:0] = result.remaining_batches
                secrets |= result.secrets
                if report is not None:
                    report.merge(result.report)
        return secrets

    async def revoke(self, device_ids: Sequence[str]) -> None:
        """Revoke all of `device_ids`, or none if one is unknown."""
        epoch_id = (await self._context.model.read_epoch()).epoch_id
        await change_devices(
            self._context,
            device_ids,
            lambda record: record.replace_enrollment(revoked=True),
            partial(_record_revocations, epoch_id),
        )

    def _adds_no_device(self, request: EnrollmentRequest) -> bool:
        """A guess from the node's table. A wrong one only costs a conflict."""
        with suppress(MetadataUnavailableError):
            device_ids = {row.device_id for row in request.devices[:_GUESSED_ROW_COUNT]}
            is_known = len(self._context.log.table.find_by_ids(device_ids)) >= len(device_ids)
            return request.is_dry_run or (is_known and not request.replace_revoked)
        return False

    async def _try_enroll(
        self, rows: Sequence[InventoryRow], request: EnrollmentRequest, metadata: MetadataStore
    ) -> _EnrollmentResult:
        # The view is read first, so its revision also guards the absence of the IDs.
        context = self._context
        queries: list[RecordQuery[object]] = [LAST_PAGE_QUERY, context.model.epoch]
        view, results = await read_view_with(context, [SECRETS_QUERY, *queries])
        revocation_entries = [results.entries[query.key] for query in queries]
        # A restore writes the backup's pages without naming the last one, and then starts an epoch.
        if revocation_entries != self._revocation_entries:
            pages = await read_pages(metadata)
            index = await asyncio.to_thread(lambda: RevocationIndex(decode_pages(pages)))
            for page in pages:
                if self._placements.add_page(page):
                    await asyncio.sleep(0)  # The leader shares this event loop.
            self._revocations, self._revocation_entries = index, revocation_entries
        request = request.add_revocations(self._revocations)
        known, revoked_digests = await asyncio.gather(
            context.devices.find_by_ids([row.device_id for row in rows]),
            self._check_key_holders(request),
        )
        revoked_digests |= request.revoked_key_digests
        epoch_id = results.get_result(context.model.epoch).epoch_id
        secrets = results.get_result(SECRETS_QUERY)
        batch = _EnrollmentBatch(
            view,
            epoch_id,
            secrets,
            revoked_digests,
            request.sharing,
            self._placements,
            self._revocations,
        )
        for count, row in enumerate(rows, 1):
            batch.add_row(row, known.get(row.device_id), request)
            if count % BATCH_SIZE == 0:
                await asyncio.sleep(0)  # The leader shares this event loop.
        if request.is_dry_run:
            has_secrets = request.reads_secrets and not batch.list_writes()
            return _EnrollmentResult(batch.secrets if has_secrets else {}, batch.report)
        transaction = batch.create_transaction(context)
        devices, store = batch.list_writes(), context.replace_metadata(metadata).devices
        if (devices or transaction.puts) and not await store.write_records(devices, transaction):
            # Gateways keep writing device records, so many of them may never be unchanged at once.
            size = len(rows) // 2 if len(batch.changed_devices) > 1 else 0
            remaining = [rows[:size], rows[size:]] if size else [rows]
            return _EnrollmentResult({}, EnrollmentReport(), remaining)
        if replaced_ids := [
            record.enrollment.device_id for record in batch.replaced_records.values()
        ]:
            _logger.info("devices_replaced", device_ids=replaced_ids)
        return _EnrollmentResult(batch.secrets, batch.report)

    async def _check_key_holders(self, request: EnrollmentRequest) -> set[bytes | None]:
        """Return the digests of those factory keys of `request` that a revoked device has.

        Raise InputError if a key belongs to another, unrevoked device.
        """
        ids_by_digest = {digest: name for name, digest in request.factory_key_digests.items()}
        holders = await self._context.devices.find_key_holders(ids_by_digest)
        for _, holder, _ in holders:
            device_id = ids_by_digest.get(
                holder.enrollment.factory_key_digest or b"", holder.enrollment.device_id
            )
            if device_id != holder.enrollment.device_id and not holder.enrollment.revoked:
                raise InputError(
                    f"the factory key of device {device_id!r} belongs to device "
                    f"{holder.enrollment.device_id!r}; revoke that one first"
                )
        return {
            holder.enrollment.factory_key_digest
            for _, holder, _ in holders
            if holder.enrollment.revoked
        }


class _EnrollmentBatch:
    """One enrollment transaction."""

    def __init__(
        self,
        view: ClusterView,
        epoch_id: int,
        cluster_secrets: ClusterSecrets,
        revoked_digests: Collection[bytes | None],
        sharing: Sharing | None,
        placements: PlacementIndex,
        recorded: RevocationIndex,
    ) -> None:
        self._recorded = recorded
        self._sharing = sharing
        self._placements = placements
        self._serial = create_serial(placements.last_serial)
        self._new_placements: list[Placement] = []
        self._epoch_id = epoch_id
        self._revocations: list[Revocation] = []
        """Those that follow from no record of this transaction."""
        self._cluster_secrets = cluster_secrets
        self._revoked_digests = revoked_digests
        self.replaced_records: dict[int, DeviceRecord] = {}
        self.skipped_records: dict[int, DeviceRecord] = {}
        """Devices that were revoked without a factory key, each with the key of its row."""
        self.report = EnrollmentReport()
        self.changed_devices: list[StoredDevice] = []
        self.device_counts = dict(view.control.device_counts)
        self._view = view
        self._new_records: dict[int, DeviceRecord] = {}
        self._keyed_records: dict[int, DeviceRecord] = {}
        """Known devices that get their first factory key."""
        self.secrets: dict[str, IssuedSecret] = {}

    def list_writes(self) -> list[StoredDevice]:
        new_devices = [StoredDevice(*item, revision=0) for item in self._new_records.items()]
        return [*self.changed_devices, *new_devices]

    def create_transaction(self, context: CoordinatorContext) -> Transaction:
        """Raise InputError if the settings or a site's budget do not fit the larger fleet."""
        view, transaction = self._view, compare_control(context, self._view)
        if self._new_records:
            settings = view.control.settings
            control = replan_control(context.manifest, view, settings, self.device_counts)
            check_sites_after_change(view.sites, context.manifest, view.control, control)
            transaction = set_plan(context, view, control)
        if self._new_records or self._keyed_records:
            context.devices.set_counts(transaction, DeviceCounts(self.device_counts))
        transaction.puts |= create_revocation_puts(self.replaced_records | self.skipped_records)
        transaction.puts |= create_list_puts(self._revocations)
        transaction.puts |= create_page_puts(*encode_placement_pages(self._new_placements))
        return transaction

    def add_row(
        self, row: InventoryRow, device: StoredDevice | None, request: EnrollmentRequest
    ) -> None:
        key_digest = request.factory_key_digests.get(row.device_id)
        if device is None and row.device_id in request.erased_ids and not request.replace_revoked:
            is_other_unit = key_digest not in self._revoked_digests
            if row.device_id in request.revoked_ids or not is_other_unit:
                self.report.erased_ids.append(row.device_id)  # A revoked record would name it.
                if key_digest and is_other_unit:  # A repeat would give it to the replacement.
                    pseudonym = compute_pseudonym(row.device_id)
                    self._revocations.append(Revocation.from_factory_key(pseudonym, key_digest))
                return
        if device is None and row.device_id in request.revoked_ids and not request.replace_revoked:
            number, skipped = self._add_new_device(row, key_digest, is_revoked=True)
            if key_digest and key_digest not in self._revoked_digests:
                self.skipped_records[number] = skipped
            return
        was_revoked_with_key = row.device_id in request.revoked_key_ids
        is_key_revoked = was_revoked_with_key or key_digest in self._revoked_digests
        may_be_revoked_key = key_digest is not None and row.device_id in request.unknown_key_ids
        record = device.record if device and not device.record.enrollment.revoked else None
        if is_key_revoked and (
            record is None or record.enrollment.factory_key_digest != key_digest
        ):
            # Only `replace_units` or a new ID asks for the reuse of a unit. Other rows are old.
            if request.replace_units or (device is None and not was_revoked_with_key):
                self.report.reused_key_ids.append(row.device_id)
            elif device is None:
                # A restore has lost the revoked record, whose ID and site `replace-device` needs.
                self._add_new_device(row, key_digest, is_revoked=True)
                return
            elif record is None or record.enrollment.factory_key_digest is None:
                return
        if device is None or device.record.enrollment.revoked:
            if device is None or request.replace_revoked:
                self._add_new_device(row, key_digest, device, request.rename_sites)
                if request.replace_revoked and self._epoch_id:
                    self._revoke_other_successors(row.device_id, device, key_digest)
            elif key_digest and device.record.enrollment.factory_key_digest is None:
                # A repeat of the row would otherwise give the unit's key to its replacement.
                skipped = device.record.replace_enrollment(factory_key_digest=key_digest)
                self.skipped_records[device.number] = skipped
        elif request.replace_units and key_digest != device.record.enrollment.factory_key_digest:
            self._change_record(device, device.record.replace_enrollment(revoked=True))
            self._add_new_device(row, key_digest, device, request.rename_sites)
            self.replaced_records[device.number] = device.record
        elif not (may_be_revoked_key and device.record.enrollment.factory_key_digest is None):
            key_digest = key_digest or device.record.enrollment.factory_key_digest
            self._add_known_device(row, device, key_digest, request.rename_sites)

    def _revoke_other_successors(
        self, device_id: str, device: StoredDevice | None, key_digest: bytes | None
    ) -> None:
        """Another backup may have a valid unit under `device_id`, which is replaced too.

        After an erasure or a restore, the revoked `device` can have no record under that ID.
        """
        if device:
            item: Revocation | None = Revocation.from_record(device.number, device.record)
        else:
            item = self._recorded.find_revocation(device_id)
        if item:
            item = replace(item, epoch_id=self._epoch_id, successor_key_digest=key_digest)
            self._revocations.append(item)

    def _add_new_device(
        self,
        row: InventoryRow,
        key_digest: bytes | None,
        predecessor: StoredDevice | None = None,
        is_rename: bool = False,
        is_revoked: bool = False,
    ) -> tuple[int, DeviceRecord]:
        """A unit that is reused at the site of its `predecessor` keeps its rows."""
        number = sum(self.device_counts.values())
        enrollment = Enrollment(
            row.device_id,
            row.site,
            row.tier,
            rank=self.device_counts[row.tier],
            revoked=is_revoked,
            enrollment_id=generate_enrollment_id(),
            factory_key_digest=key_digest,
            secret_generation=self._cluster_secrets.generation,
            unit_id=generate_unit_id(),
            shares_nothing=self._shares_nothing(row, predecessor),
        )
        if predecessor:
            if is_rename:
                self._check_rename(predecessor.record.enrollment.site, row.site)
            location = _compute_location(predecessor.record.enrollment, row.site, is_rename)
            if location != enrollment.get_location_digest():
                enrollment = replace(enrollment, location_digest=location)
        elif (known := self._placements.find_placement(row.device_id)) and known.site == row.site:
            # A restore has lost the record, but the unit's rows have this location.
            enrollment = replace(
                enrollment, location_digest=known.location_digest, has_moved=known.has_moved
            )
        record = DeviceRecord(enrollment)
        self.device_counts[row.tier] += 1
        self._new_records[number] = record
        if not is_revoked:
            self._record_placement(enrollment, predecessor)
            self._issue_secret(number, record)
        return number, record

    def _add_known_device(
        self, row: InventoryRow, device: StoredDevice, key_digest: bytes | None, is_rename: bool
    ) -> None:
        if row.tier != device.record.enrollment.tier:
            raise InputError(
                f"device {row.device_id!r} is enrolled in tier {device.record.enrollment.tier}, "
                f"not {row.tier}. To change its tier, revoke it and enroll it with "
                "--replace-revoked"
            )
        if device.record.enrollment.factory_key_digest not in (None, key_digest):
            raise InputError(
                f"device {row.device_id!r} has another factory key. Correct the inventory, or use "
                "'sparsefed replace-device' for a new unit"
            )
        record = device.record.replace_enrollment(
            site=row.site,
            factory_key_digest=key_digest,
            shares_nothing=self._shares_nothing(row, device),
        )
        if row.site != (earlier := device.record.enrollment).site:
            if is_rename:
                self._check_rename(earlier.site, row.site)
            record = record.replace_enrollment(
                location_digest=_compute_location(earlier, row.site, is_rename),
                has_moved=earlier.has_moved or not is_rename,
            )
            if not is_rename:
                self.report.moved_ids.append(row.device_id)
        if key_digest != earlier.factory_key_digest:
            self._keyed_records[device.number] = record
        self._change_record(device, record)
        self._record_placement(record.enrollment, device)
        self._issue_secret(device.number, record)

    def _check_rename(self, old_site: str, new_site: str) -> None:
        """Raise InputError if `new_site` lacks a restriction of `old_site`."""
        if (old := self._view.sites.get(old_site)) is None:
            return
        new, control = self._view.sites.get(new_site, DEFAULT_SITE_SETTINGS), self._view.control
        missing = dict[str, object]()
        if old.sharing == "none" != new.sharing:
            missing["sharing"] = old.sharing
        if old.daily_bytes and old.daily_bytes < (new.daily_bytes or control.plan.daily_bytes):
            missing["daily-bytes"] = old.daily_bytes
        if old.widening == "off" != new.widening:
            missing["widening"] = old.widening
        if missing:
            settings = [f"{name} {value}" for name, value in missing.items()]
            raise InputError(
                f"the site {old_site!r} has {' and '.join(settings)}. Before the rename, run "
                f"'sparsefed configure --{' --'.join(settings)} --site' with {new_site!r}"
            )

    def _shares_nothing(self, row: InventoryRow, device: StoredDevice | None) -> bool:
        if self._sharing is not None:
            return self._sharing == "none"
        if device is not None and device.record.enrollment.shares_nothing:
            return True
        known = self._placements.find_placement(row.device_id)
        return known is not None and known.shares_nothing

    def _record_placement(self, enrollment: Enrollment, device: StoredDevice | None) -> None:
        """Record it if a backup may have another. `device` has had the ID until now."""
        placement = Placement.from_enrollment(enrollment, self._serial)
        if known := self._placements.find_placement(enrollment.device_id):
            is_new = placement != replace(known, serial=self._serial)
        else:
            has_other_site = device and device.record.enrollment.site != enrollment.site
            is_new = bool(has_other_site) or enrollment.shares_nothing
        if is_new:
            self._new_placements.append(placement)

    def _change_record(self, device: StoredDevice, record: DeviceRecord) -> None:
        if record != device.record:
            self.changed_devices.append(device._replace(record=record))

    def _issue_secret(self, number: int, record: DeviceRecord) -> None:
        enrollment = record.enrollment
        secret = derive_device_secret(
            self._cluster_secrets.current, number, enrollment.enrollment_id
        )
        self.secrets[enrollment.device_id] = IssuedSecret(number, secret)
        if enrollment.shares_nothing:
            self.report.unshared_ids.append(enrollment.device_id)
        if record.privacy and self._view.control.plan.privacy:
            self.report.checked_in_ids.append(enrollment.device_id)
        if enrollment.location_digest:
            self.report.location_digests[enrollment.device_id] = enrollment.location_digest


def _record_revocations(epoch_id: int, devices: Sequence[StoredDevice]) -> dict[str, bytes]:
    # After a restore, the ID of a revoked record may name a valid unit in another backup.
    records = {
        device.number: device.record
        for device in devices
        if epoch_id or not device.record.enrollment.revoked
    }
    return create_revocation_puts(records, epoch_id)


def _compute_location(enrollment: Enrollment, site: str, is_rename: bool) -> bytes:
    """Return the location digest for the new `site`. A return to an earlier site gets a new one."""
    digest = enrollment.get_location_digest()
    if is_rename or site == enrollment.site:
        return digest
    return compute_location_digest(digest.hex(), site)
