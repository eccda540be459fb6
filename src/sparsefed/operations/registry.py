"""Finds device records by ID or by number."""

import math
from collections.abc import Callable, Sequence

from sparsefed.coordinator.devices.records import DeviceRecord, encode_record
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.device_lookup import StoredDevice, decode_device
from sparsefed.coordinator.state.records import get_device_key
from sparsefed.errors import InputError
from sparsefed.storage.metadata import MetadataStore

DEVICE_PAGE_SIZE = 4096


async def read_device_range(metadata: MetadataStore, numbers: range) -> list[StoredDevice]:
    """Return the existing devices with these consecutive `numbers`."""
    # A range with a limit would not do: etcd visits every key up to the range's end to count them.
    entries = await metadata.read_range(get_device_key(numbers.start), get_device_key(numbers.stop))
    return list(map(decode_device, entries))


async def read_device_page(metadata: MetadataStore, first_number: int) -> list[StoredDevice]:
    return await read_device_range(metadata, range(first_number, first_number + DEVICE_PAGE_SIZE))


async def read_devices(metadata: MetadataStore, numbers: Sequence[int]) -> list[StoredDevice]:
    """Return the devices with `numbers`. Raise InputError if one does not exist."""
    if not numbers:
        return []
    span = range(min(numbers), max(numbers) + 1)
    # In etcd, a key costs a third as much in a range as in a read of its own.
    if span.start >= 0 and span.stop - span.start <= 2 * len(numbers):
        devices = await read_device_range(metadata, span)
        if len(devices) == len(span):
            return [devices[number - span.start] for number in numbers]
    entries = await metadata.read(list(map(get_device_key, numbers)))
    devices = []
    for number, entry in zip(numbers, entries, strict=True):
        if entry is None:
            raise InputError(f"no device has the number {number}")
        devices.append(decode_device(entry))
    return devices


async def omit_replaced_devices(
    context: CoordinatorContext, devices: Sequence[StoredDevice]
) -> list[StoredDevice]:
    """Return `devices` without the revoked ones whose ID has a newer record."""
    revoked_ids = list(
        {
            device.record.enrollment.device_id
            for device in devices
            if device.record.enrollment.revoked
        }
    )
    current = await context.device_lookup.find_by_ids(revoked_ids) if revoked_ids else {}
    return [
        device
        for device in devices
        if current.get(device.record.enrollment.device_id, device).number == device.number
    ]


async def require_devices(
    context: CoordinatorContext, device_ids: Sequence[str]
) -> list[StoredDevice]:
    """Return the devices with `device_ids`. Raise InputError if one is not enrolled."""
    devices = await context.device_lookup.find_by_ids(device_ids)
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
    comparisons, puts = {}, create_puts(devices)
    for device in devices:
        if (record := change_record(device.record)) != device.record:
            key = get_device_key(device.number)
            comparisons[key], puts[key] = device.revision, encode_record(record)
    if puts and not await context.metadata.transact(comparisons, puts):
        # Gateways keep writing device records, and a smaller batch conflicts less often.
        half_size = math.ceil(len(device_ids) / 2)
        for start in range(0, len(device_ids), half_size):
            half = device_ids[start : start + half_size]
            await change_devices(context, half, change_record, create_puts)
