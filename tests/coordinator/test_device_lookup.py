"""Devices are found by ID and by factory key."""

import dataclasses
from types import SimpleNamespace

import pytest

from sparsefed.coordinator.devices import names
from sparsefed.errors import InputError
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow, Registrar
from tests.support.coordinator_harness import CoordinatorHarness


@pytest.fixture
async def context(tmp_path):
    context = (await CoordinatorHarness.create(tmp_path, tiers=())).context
    yield context
    await context.metadata.close()


def create_digest(name):
    return name.encode().ljust(16)


async def enroll_devices(context, key_names, **options):
    """`key_names` is by device ID. Each call has its own cache, like another node."""
    rows = [InventoryRow(device_id, "site", 128) for device_id in key_names]
    digests = {device_id: create_digest(name) for device_id, name in key_names.items() if name}
    request = EnrollmentRequest(rows, factory_key_digests=digests, **options)
    issued = await Registrar(dataclasses.replace(context)).enroll(request)
    return {device_id: secret.device_number for device_id, secret in issued.items()}


async def find_numbers(context, *device_ids):
    devices = await context.devices.find_by_ids(device_ids)
    return {device_id: device.number for device_id, device in devices.items()}


async def find_holders(context, key_name):
    devices = await context.devices.find_key_holders([create_digest(key_name)])
    return [device.number for device in devices]


async def test_enrollment_adds_no_metadata_key_per_device(context):
    numbers = await enroll_devices(context, {f"ap{i}": f"key{i}" for i in range(500)})

    assert await find_numbers(context, *numbers, "unknown") == numbers
    assert len(await context.metadata.read_range("a", "z")) < 30


@pytest.mark.parametrize("has_equal_hashes", [False, True])
async def test_devices_are_found_after_each_kind_of_enrollment(
    context, monkeypatch, has_equal_hashes
):
    if has_equal_hashes:
        monkeypatch.setattr(names, "xxhash", SimpleNamespace(xxh32_intdigest=lambda *_: 0))
    await enroll_devices(context, {"old": "a", "keyless": None, "replaced": "b"})
    assert await find_numbers(context, "old", "new") == {"old": 0}

    assert await enroll_devices(context, {"keyless": "c"}) == {"keyless": 1}
    assert await enroll_devices(context, {"old": "a", "new": "d"}) == {"old": 0, "new": 3}
    assert await find_holders(context, "c") == [1]
    await enroll_devices(context, {"replaced": "e"}, replace_units=True)
    await enroll_devices(context, {"repaired": "b"})

    expected = {"old": 0, "keyless": 1, "new": 3, "replaced": 4, "repaired": 5}
    assert await find_numbers(context, *expected, "unknown") == expected
    holders = [await find_holders(context, name) for name in "abcdef"]
    assert holders == [[0], [2, 5], [1], [3], [4], []]
    for name in "abcde":
        with pytest.raises(InputError, match="belongs to device"):
            await enroll_devices(context, {"other": name})
