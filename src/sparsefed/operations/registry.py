"""Finds and changes device records by ID."""

import math
from collections.abc import Callable, Sequence

from sparsefed.coordinator.devices.erasure import is_erased
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.errors import InputError

DEVICE_PAGE_SIZE = 4096


async def omit_replaced_devices(
    context: CoordinatorContext, devices: Sequence[StoredDevice]
) -> list[StoredDevice]:
    """Omit the erased devices, and the revoked ones whose ID has a newer record."""
    revoked_ids = list(
        {
            device.record.enrollment.device_id
            for device in devices
            if device.record.enrollment.revoked
        }
    )
    current = await context.devices.find_by_ids(revoked_ids) if revoked_ids else {}
    return [
        device
        for device in devices
        if current.get(device.record.enrollment.device_id, device).number == device.number
        and not is_erased(device.record)
    ]


async def require_devices(
    context: CoordinatorContext, device_ids: Sequence[str]
) -> list[StoredDevice]:
    """Return the devices with `device_ids`. Raise InputError if one is not enrolled."""
    devices = await context.devices.find_by_ids(device_ids)
    try:
        return [devices[device_id] for device_id in device_ids]
    except KeyError as error:
        raise InputError(f"device {error} is not enrolled") from None


async def change_devices(
    context: CoordinatorContext,
    device_ids: Sequence[str],
    change_record: Callable[[DeviceRecord], DeviceRecord],
    create_puts: Callable[[Sequence[StoredDevice]], dict[str, bytes]] = lambda _: {},
) -> None:
    """Apply the idempotent `change_record` to all of `device_ids`, or to none if one is unknown.

    `create_puts` adds writes to each transaction. It gets that one's devices before their change.
    """
    devices = await require_devices(context, device_ids)
    changed = [
        device._replace(record=record)
        for device in devices
        if (record := change_record(device.record)) != device.record
    ]
    transaction = Transaction(puts=create_puts(devices))
    has_writes = changed or transaction.puts
    if has_writes and not await context.devices.write_records(changed, transaction):
        # Gateways keep writing device records, and a smaller batch conflicts less often.
        half_size = math.ceil(len(device_ids) / 2)
        for start in range(0, len(device_ids), half_size):
            half = device_ids[start : start + half_size]
            await change_devices(context, half, change_record, create_puts)
