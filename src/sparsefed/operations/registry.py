"""Finds device records by ID or by number."""

import math
from collections.abc import Callable, Sequence

import msgspec

from sparsefed.coordinator.state.records import (
    DeviceNumber,
    DeviceRecord,
    decode_value,
    encode_value,
    get_device_id_key,
    get_device_key,
)
from sparsefed.errors import InputError
from sparsefed.storage.metadata import MetadataStore

DEVICE_PAGE_SIZE = 4096


class StoredDevice(msgspec.Struct, frozen=True, gc=False):
    number: int
    record: DeviceRecord
    revision: int


async def read_device_range(metadata: MetadataStore, numbers: range) -> list[StoredDevice]:
    """Return the existing devices with these consecutive `numbers`."""
    # A range with a limit would not do: etcd visits every key up to the range's end to count them.
    entries = await metadata.read_range(get_device_key(numbers.start), get_device_key(numbers.stop))
    # Device numbers have no gaps, because records are never deleted.
    return [
        StoredDevice(number, decode_value(DeviceRecord, entry.value), entry.revision)
        for number, entry in enumerate(entries, numbers.start)
    ]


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
        devices.append(
            StoredDevice(number, decode_value(DeviceRecord, entry.value), entry.revision)
        )
    return devices


async def find_devices(
    metadata: MetadataStore, device_ids: Sequence[str]
) -> dict[str, StoredDevice]:
    """Return those of `device_ids` that are enrolled, by ID."""
    entries = await metadata.read(list(map(get_device_id_key, device_ids)))
    numbers = [decode_value(DeviceNumber, entry.value).number for entry in entries if entry]
    return {device.record.device_id: device for device in await read_devices(metadata, numbers)}


async def require_devices(metadata: MetadataStore, device_ids: Sequence[str]) -> list[StoredDevice]:
    """Return the devices with `device_ids`. Raise InputError if one is not enrolled."""
    devices = await find_devices(metadata, device_ids)
    try:
        return [devices[device_id] for device_id in device_ids]
    except KeyError as error:
        raise InputError(f"device {error} is not enrolled") from None


async def change_devices(
    metadata: MetadataStore,
    device_ids: Sequence[str],
    change_record: Callable[[DeviceRecord], DeviceRecord],
) -> None:
    """Apply the idempotent `change_record` to all of `device_ids`, or to none if one is unknown."""
    comparisons, puts = {}, {}
    for device in await require_devices(metadata, device_ids):
        if (record := change_record(device.record)) != device.record:
            key = get_device_key(device.number)
            comparisons[key], puts[key] = device.revision, encode_value(record)
    if puts and not await metadata.transact(comparisons, puts):
        # Gateways keep writing device records, and a smaller batch conflicts less often.
        half_size = math.ceil(len(device_ids) / 2)
        for start in range(0, len(device_ids), half_size):
            await change_devices(metadata, device_ids[start : start + half_size], change_record)
