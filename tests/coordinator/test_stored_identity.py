"""Records of a later release, enrollments that the metadata has lost, and the model digest."""

import dataclasses

import msgspec
import pytest
from msgspec.structs import replace

from sparsefed.coordinator.gateway.admission import Admission, RetryLaterError
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.control import change_settings
from sparsefed.coordinator.state.epochs import register_model
from sparsefed.errors import InputError
from sparsefed.model.digest import compute_model_digest
from sparsefed.protocol.framing import AuthenticationError
from sparsefed.protocol.messages import Verdict
from tests.support.coordinator_harness import CoordinatorHarness

LEDGER_INDEX = records.DeviceRecord.__struct_fields__.index("ledger")


@pytest.fixture
async def create_harness(tmp_path):
    harnesses = []

    async def create(**options):
        (directory := tmp_path / str(len(harnesses))).mkdir()
        harnesses.append(await CoordinatorHarness.create(directory, **options))
        return harnesses[-1]

    yield create
    for harness in harnesses:
        await harness.context.metadata.close()


async def read_fields(harness, key):
    [entry] = await harness.context.metadata.read([key])
    return msgspec.msgpack.decode(entry.value[1:])


async def write_fields(harness, key, fields):
    await harness.context.metadata.transact({}, {key: b"\x01" + msgspec.msgpack.encode(fields)})


async def test_contact_keeps_the_unknown_fields_of_a_device_record(create_harness):
    harness, key = await create_harness(), records.get_device_key(0)
    device = harness.devices[0]
    update = await device.train()
    fields = await read_fields(harness, key)
    fields[LEDGER_INDEX].append(b"nested")
    await write_fields(harness, key, [*fields, {"later": [1, 2]}, 7])
    assert (await device.upload(*update)).verdict is Verdict.ACKNOWLEDGED
    await device.check_in()
    fields = await read_fields(harness, key)
    assert (fields[LEDGER_INDEX][-1], *fields[-2:]) == (b"nested", {"later": [1, 2]}, 7)
    assert (await harness.read_record(device)).receipt.sequence == 1


async def test_changed_settings_keep_an_unknown_setting(create_harness):
    harness = await create_harness()
    fields = await read_fields(harness, records.CONTROL_KEY)
    fields[0]["later_setting"] = fields[0]["recipe"]["later_rate"] = 5
    await write_fields(harness, records.CONTROL_KEY, fields)
    await change_settings(harness.context, lambda settings: replace(settings, paused=True))
    stored = (await read_fields(harness, records.CONTROL_KEY))[0]
    assert (stored["paused"], stored["later_setting"], stored["recipe"]["later_rate"]) == (
        True,
        5,
        5,
    )


async def test_number_that_is_issued_again_has_another_secret(create_harness):
    lost, current = await create_harness(), await create_harness()
    assert set(lost.secrets).isdisjoint(current.secrets)
    lost.admission = Admission(current.context)
    with pytest.raises(AuthenticationError, match="lost the enrollment of device 0"):
        await lost.devices[0].check_in()


async def test_cluster_on_empty_disks_tells_its_devices_to_retry(create_harness):
    lost, empty = await create_harness(), await create_harness(tiers=())
    lost.admission = Admission(empty.context)
    with pytest.raises(RetryLaterError, match="sparsefed restore"):
        await lost.devices[0].check_in()


async def test_node_with_another_model_is_refused(create_harness):
    harness = await create_harness()
    digest = compute_model_digest(dataclasses.replace(harness.manifest, seed=2))
    with pytest.raises(InputError, match="model digest"):
        await register_model(harness.context.metadata, digest)
