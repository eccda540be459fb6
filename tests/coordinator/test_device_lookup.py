"""Devices are found by ID and by factory key."""

import dataclasses

import numpy as np
import pytest

from sparsefed.coordinator.devices import lookup
from sparsefed.coordinator.devices.keys import LOOKUP_PREFIX, get_lookup_key
from sparsefed.errors import InputError
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow, Registrar
from sparsefed.storage.metadata import get_prefix_end, scan_prefix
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


async def count_keys(context, prefix):
    return len([entry async for entry in scan_prefix(context.metadata, prefix)])


async def test_a_device_takes_one_key(context):
    numbers = await enroll_devices(context, {f"ap{i}": f"key{i}" for i in range(500)})

    assert await find_numbers(context, *numbers, "unknown") == numbers
    assert await count_keys(context, LOOKUP_PREFIX) == 1


@pytest.mark.parametrize("has_equal_hashes", [False, True])
async def test_devices_are_found_after_each_kind_of_enrollment(
    context, monkeypatch, has_equal_hashes
):
    if has_equal_hashes:
        monkeypatch.setattr(lookup, "_hash_names", lambda keys: np.zeros(len(keys), "u8"))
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


async def test_cached_pages_of_replaced_metadata_are_dropped(context):
    await enroll_devices(context, {"first": None})
    [counts] = await context.metadata.read([context.devices.counts.key])
    await enroll_devices(context, {"lost": None})
    assert await find_numbers(context, "lost") == {"lost": 1}

    pages = get_lookup_key(1), get_prefix_end(LOOKUP_PREFIX)
    await context.metadata.transact({}, {counts.key: counts.value}, [pages])
    await enroll_devices(context, {"later": None})

    assert await find_numbers(context, "first", "lost", "later") == {"first": 0, "later": 1}
