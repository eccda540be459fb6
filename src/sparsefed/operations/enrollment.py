"""Enrollment and revocation of devices."""

import asyncio
import secrets
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import replace

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import replan_control
from sparsefed.coordinator.state.records import (
    CONTROL_KEY,
    DeviceNumber,
    DeviceRecord,
    encode_value,
    get_device_id_key,
    get_device_key,
)
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.errors import InputError
from sparsefed.operations.registry import (
    StoredDevice,
    change_devices,
    find_devices,
)
from sparsefed.protocol.credentials import MAXIMUM_ENROLLMENT_ID, derive_device_secret
from sparsefed.protocol.tiers import TIERS

BATCH_SIZE = 1000
"""The most devices in one request. Each takes two of a transaction's writes."""
MAXIMUM_NAME_BYTES = 80


class InventoryRow(NamedTuple):
    device_id: str
    site: str
    tier: int


class EnrollmentRequest(msgspec.Struct, frozen=True):
    devices: Annotated[list[InventoryRow], msgspec.Meta(max_length=BATCH_SIZE)]
    replace_revoked: bool = False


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


def check_inventory_row(row: InventoryRow) -> None:
    """Raise InputError unless `row` can be enrolled."""
    for column, text in (("device_id", row.device_id), ("site", row.site)):
        if not text.isprintable() or not 1 <= len(text.encode()) <= MAXIMUM_NAME_BYTES:
            raise InputError(
                f"{column} {text[: 2 * MAXIMUM_NAME_BYTES]!r} must be printable text of 1 to "
                f"{MAXIMUM_NAME_BYTES} bytes"
            )
    if row.tier not in TIERS:
        raise InputError(f"device {row.device_id!r}: tier {row.tier} is not one of {TIERS}")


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


class Registrar:
    """Writes device records. Both operations are idempotent, also across nodes."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        # Every enrollment compares the control record, so concurrent ones would only conflict.
        self._lock = asyncio.Lock()

    async def enroll(self, request: EnrollmentRequest) -> dict[str, IssuedSecret]:
        """Enroll unknown devices, update the site of known ones, and return their secrets."""
        rows = deduplicate_inventory(request.devices)
        async with self._lock:
            while (issued := await self._try_enroll(rows, request.replace_revoked)) is None:
                pass
        return issued

    async def revoke(self, device_ids: Sequence[str]) -> None:
        """Revoke all of `device_ids`, or none if one is unknown."""
        await change_devices(
            self._context.metadata, device_ids, lambda record: replace(record, revoked=True)
        )

    async def _try_enroll(
        self, rows: Sequence[InventoryRow], replace_revoked: bool
    ) -> dict[str, IssuedSecret] | None:
        """Return the secrets by device ID, or None after a conflict with another transaction."""
        # The view is read first, so its revision also guards the absence of the IDs.
        view = await read_view(self._context)
        known = await find_devices(self._context.metadata, [row.device_id for row in rows])
        batch = _EnrollmentBatch(view, self._context.device_secret)
        for row in rows:
            device = known.get(row.device_id)
            if device is None or (device.record.revoked and replace_revoked):
                batch.add_new_device(row)
            elif not device.record.revoked:
                batch.add_known_device(row, device)
        if batch.device_counts != view.control.device_counts:
            settings = view.control.settings
            control = replan_control(self._context.manifest, view, settings, batch.device_counts)
            batch.puts[CONTROL_KEY] = encode_value(control)
        if batch.puts and not await self._context.metadata.transact(batch.comparisons, batch.puts):
            return None
        return batch.secrets


class _EnrollmentBatch:
    """One enrollment transaction."""

    def __init__(self, view: ClusterView, cluster_secret: bytes) -> None:
        self._cluster_secret = cluster_secret
        self.device_counts = dict(view.control.device_counts)
        self.comparisons = view.get_comparisons(CONTROL_KEY)
        self.puts: dict[str, bytes] = {}
        self.secrets: dict[str, IssuedSecret] = {}

    def add_new_device(self, row: InventoryRow) -> None:
        number = sum(self.device_counts.values())
        record = DeviceRecord(
            row.device_id,
            row.site,
            row.tier,
            rank=self.device_counts[row.tier],
            enrollment_id=1 + secrets.randbelow(MAXIMUM_ENROLLMENT_ID),
        )
        self.device_counts[row.tier] += 1
        self.puts[get_device_key(number)] = encode_value(record)
        self.puts[get_device_id_key(row.device_id)] = encode_value(DeviceNumber(number))
        self._issue_secret(number, record)

    def add_known_device(self, row: InventoryRow, device: StoredDevice) -> None:
        if row.tier != device.record.tier:
            raise InputError(
                f"device {row.device_id!r} is enrolled in tier {device.record.tier}, not "
                f"{row.tier}. To change its tier, revoke it and enroll it with --replace-revoked"
            )
        if row.site != device.record.site:
            key = get_device_key(device.number)
            self.comparisons[key] = device.revision
            self.puts[key] = encode_value(replace(device.record, site=row.site))
        self._issue_secret(device.number, device.record)

    def _issue_secret(self, number: int, record: DeviceRecord) -> None:
        secret = derive_device_secret(self._cluster_secret, number, record.enrollment_id)
        self.secrets[record.device_id] = IssuedSecret(number, secret)
