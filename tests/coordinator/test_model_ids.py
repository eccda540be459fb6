"""Two models can share the stores: they have one ledger, and nothing else in common."""

import copy
import dataclasses

import pytest

from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.models.live_blobs import list_live_blobs
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.state.control_parts import split_control
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import Verdict
from sparsefed.storage.blobs import is_garbage
from sparsefed.units import SECONDS_PER_DAY
from tests.support.coordinator_harness import ScriptedDevice


class SecondModelDevice(ScriptedDevice):
    async def request(self, **changes):
        return await super().request(model_id=1, **changes)

    async def upload(self, header, payload):
        return await super().upload(dataclasses.replace(header, model_id=1), payload)


@pytest.fixture
async def second(harness):
    """The devices and the fleet of `harness`, for model 1."""
    second, cache_directory = copy.copy(harness), harness.context.cache_directory / "second"
    context = dataclasses.replace(harness.context, model_id=1, cache_directory=cache_directory)
    parts, transaction = split_control((await harness.read_view()).control), Transaction()
    context.model.set_head(transaction, Head(), revision=0)
    context.model.set_observations(transaction, parts.observations)
    context.model.set_plan(transaction, parts.plan)
    await transaction.commit(context.metadata)
    await context.model.register_model(b"second")
    second.context, second.admission = context, Admission(context)
    second.publisher = Publisher(context)
    second.devices = [SecondModelDevice(second, *item) for item in enumerate((128, 256, 512))]
    await second.advance_time(0)
    return second


async def read_record(harness):
    [device] = await harness.context.devices.read_devices([0])
    return device.record


async def test_each_model_has_its_own_transfers_and_receipts_under_one_budget(harness, second):
    for _ in range(3):
        await harness.run_round()
    first_record = await read_record(harness)

    reply = await second.devices[0].check_in()  # Its transfer number and sequence start at 1.
    verdict = (await second.devices[0].upload(*second.devices[0].create_update(reply))).verdict

    assert (reply.model_id, reply.head_version, verdict) == (1, 0, Verdict.ACKNOWLEDGED)
    record = await read_record(harness)
    assert record.progress == first_record.progress
    charge = reply.assignment.upload_bytes
    assert record.ledger.charged_bytes == first_record.ledger.charged_bytes + charge


async def test_new_day_expires_the_upload_credit_of_every_model(harness, second):
    await second.devices[0].train()
    assert (await read_record(second)).progress.upload_credit > 0

    await harness.advance_time(SECONDS_PER_DAY)
    await harness.devices[0].check_in()

    assert (await read_record(second)).progress.upload_credit == 0


async def test_no_model_collects_the_blobs_of_another(harness, second):
    await second.run_round()
    for _ in range(20):
        await harness.run_round()
    await harness.publisher._checkpoint_task

    watermarks, first_blobs = await list_live_blobs(harness.context.model)
    _, second_blobs = await list_live_blobs(second.context.model)

    assert watermarks["segment"] == 16
    assert {blob.key.partition("/")[0] for blob in second_blobs} == {
        "models_1_segment",
        "models_1_moves",
    }
    assert not any(is_garbage(blob.key, watermarks) for blob in second_blobs)
    assert not any(blob.key.startswith("models_") for blob in first_blobs)


async def test_message_for_an_unknown_model_changes_nothing(harness):
    device = harness.devices[0]
    header, payload = await device.train()
    record = await read_record(harness)

    with pytest.raises(DecodeError, match="no model with the ID 7"):
        await device.check_in(model_id=7)
    with pytest.raises(DecodeError, match="no model with the ID 7"):
        await device.upload(dataclasses.replace(header, model_id=7), payload)

    assert await read_record(harness) == record
