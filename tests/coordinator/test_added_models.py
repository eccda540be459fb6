"""What a second model shares with the first: the ledger, the record log and the blobs."""

import copy
import dataclasses

import pytest
from msgspec.structs import replace

from sparsefed.budget.memory import find_minimum_tier
from sparsefed.cluster.services.blob_maintenance import list_cluster_blobs
from sparsefed.coordinator.devices.log_checkpoints import write_checkpoint
from sparsefed.coordinator.devices.records import DeviceCounts
from sparsefed.coordinator.fleet.registry import ModelRegistry
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.gateway.model_admissions import ModelAdmissions
from sparsefed.coordinator.gateway.model_announcements import describe_models
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.models.live_blobs import ARCHIVE_KIND
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state.control import change_settings
from sparsefed.coordinator.state.model_contexts import load_context
from sparsefed.coordinator.state.records import encode_value
from sparsefed.coordinator.state.view import ModelRemovedError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.operations.models.changes import add_model, remove_model
from sparsefed.operations.models.messages import AdditionRequest
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import CheckIn, ShellProgress
from sparsefed.protocol.models import AnnouncedModel, compute_name_checksum
from sparsefed.storage.blobs import is_garbage
from sparsefed.storage.metadata import MetadataUnavailableError, get_key_range
from sparsefed.version import VERSION_CODE
from tests.coordinator.test_record_log import create_node, fill_pages
from tests.support.coordinator_harness import CoordinatorHarness, ScriptedDevice


class AddedDevice(ScriptedDevice):
    async def request(self, **changes):
        return await super().request(model_id=1, **changes)

    async def upload(self, header, payload):
        return await super().upload(dataclasses.replace(header, model_id=1), payload)


async def create_harnesses(directory):
    first = await CoordinatorHarness.create(directory)
    return first, await add_second_model(first)


async def add_second_model(first):
    request = AdditionRequest(first.manifest.to_json(), None, {"budget_share": 0.4})
    assert await add_model(first.context, "second", request)
    second = copy.copy(first)
    second.context = await load_context(first.context, 1)
    second.admission, second.publisher = Admission(second.context), Publisher(second.context)
    second.devices = [AddedDevice(second, *item) for item in enumerate((128, 256, 512))]
    await second.advance_time(0)
    return second


async def test_ledger_keeps_the_share_of_the_default_model_from_a_client_without_a_meter(tmp_path):
    first, second = await create_harnesses(tmp_path)
    for _ in range(12):
        await second.run_round()
    await change_settings(first.context, lambda settings: replace(settings, daily_bytes=60_000))
    device = second.devices[2]

    for _ in range(1000):
        device.progress = [ShellProgress(0)] * 3
        if not (await device.check_in(can_train=False)).parts:
            break

    assert (await second.read_record(device)).ledger.charged_bytes == pytest.approx(24_000, abs=200)
    assert (await second.read_record(device)).ledger.charged_bytes <= 24_000
    await first.advance_time(0)
    assert (await first.devices[2].check_in()).charged_bytes > 24_000


async def test_staged_updates_of_an_added_model_outlast_the_trimming_of_the_log(tmp_path):
    first, second = await create_harnesses(tmp_path)
    for device in second.devices:
        await device.contribute()
    for _ in range(2):
        await fill_pages(first.context, 3)
        checkpoint = await write_checkpoint(first.context)
    await first.context.log.prune_outcomes(checkpoint)

    rebuilt = await load_context(create_node(first), 1)
    assert count_updates(await rebuilt.model.read_segments(0)) == 3


async def test_upload_that_was_decided_before_the_removal_is_not_staged(tmp_path):
    first, second = await create_harnesses(tmp_path)
    await second.run_round()
    update = await second.devices[0].train()
    _, pointers = await list_cluster_blobs(first.context.metadata)
    pointers.append(await second.context.write_blob(ARCHIVE_KIND, 0, b"expired version records"))
    commit_batch = second.admission._commit_writes

    async def commit_after_removal(writes):
        await remove_model(first.context, "second")
        return await commit_batch(writes)

    second.admission._commit_writes = commit_after_removal
    with pytest.raises(ModelRemovedError):
        await second.devices[0].upload(*update)

    assert await first.context.metadata.read_range("models/", "models0") == []
    watermarks, _ = await list_cluster_blobs(first.context.metadata)
    added_keys = [pointer.key for pointer in pointers if pointer.key.startswith("models_1_")]
    assert added_keys
    assert all(is_garbage(key, watermarks) for key in added_keys)


async def test_model_that_is_removed_during_the_listing_needs_no_blob(tmp_path, monkeypatch):
    """Its version records also name expired blobs, whose absence would stop a single node."""
    first, second = await create_harnesses(tmp_path)
    await second.run_round()
    metadata, read = first.context.metadata, first.context.metadata.read

    async def read_after_removal(keys):
        if second.context.model.head.key in keys:
            monkeypatch.undo()
            await remove_model(first.context, "second")
        return await read(keys)

    monkeypatch.setattr(metadata, "read", read_after_removal)
    _, pointers = await list_cluster_blobs(metadata)

    assert await metadata.read_range("models/", "models0") == []
    assert [pointer.key for pointer in pointers if pointer.key.startswith("models_1_")] == []


@pytest.mark.parametrize(
    ("first_count", "second_count", "expected_tier"),
    [(1_625_000, 1_625_000, 128), (16_250_000, 162_500, 256), (162_500, 16_250_000, 256)],
)
def test_model_is_given_only_to_the_tiers_that_hold_it(first_count, second_count, expected_tier):
    first, second = (create_manifest(ForecasterConfig(n)) for n in (first_count, second_count))

    assert find_minimum_tier(second, [(first, 0)]) == expected_tier


async def find_refusal(context, model_id, name):
    """Return the type of the error that selects the status of a check-in for the model."""
    check_in = CheckIn(0, None, 1, 0, 0, 0, (), model_id=model_id)
    check_in = dataclasses.replace(check_in, model_checksum=compute_name_checksum(name))
    with pytest.raises((DecodeError, MetadataUnavailableError)) as failure:
        await ModelAdmissions(context, None, None).prepare_admission(check_in)
    return failure.type


async def test_only_a_removed_model_is_answered_as_removed(tmp_path):
    first, _ = await create_harnesses(tmp_path)
    await remove_model(context := first.context, "second")

    assert await find_refusal(context, 1, "second") is ModelRemovedError
    assert await find_refusal(context, 1, "lost") is DecodeError
    assert await find_refusal(context, 2, "lost") is DecodeError
    await context.metadata.transact({}, {}, [get_key_range(context.fleet.settings.key)])
    assert not issubclass(await find_refusal(context, 1, "second"), ModelRemovedError | DecodeError)


async def test_empty_cluster_asks_a_device_with_an_added_model_to_retry(tmp_path):
    context = (await CoordinatorHarness.create(tmp_path)).context
    await context.metadata.transact(
        {}, {context.devices.counts.key: encode_value(DeviceCounts({}))}
    )

    assert not issubclass(await find_refusal(context, 1, "second"), ModelRemovedError | DecodeError)


def test_removals_without_a_recorded_name_are_reported_by_their_id():
    registry = ModelRegistry(last_id=20)
    check_in = CheckIn(0, None, 1, 0, 0, 0, (), agent_version=VERSION_CODE)

    assert describe_models(registry, 128, check_in) == {}
    check_in = dataclasses.replace(check_in, inactive_model_ids=(1, 21))
    (removal,) = describe_models(registry, 128, check_in)["removed_models"]
    assert removal.matches_model(AnnouncedModel(1, "any", 1))
