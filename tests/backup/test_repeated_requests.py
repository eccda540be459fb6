"""A backup's requests that are repeated or delayed, or that overlap a change of the models."""

from unittest import mock

import pytest

from sparsefed.coordinator.leader.retention import save_checkpoint
from sparsefed.coordinator.models.blob_holds import delete_hold
from sparsefed.coordinator.models.live_blobs import SEGMENT_KIND, list_live_blobs
from sparsefed.coordinator.state.records import ConfigurationState
from sparsefed.errors import InputError
from sparsefed.operations.backup import snapshot
from tests.coordinator.test_added_models import add_second_model, create_harnesses
from tests.support.coordinator_harness import CoordinatorHarness


async def read_contents(context, start_version):
    node = mock.AsyncMock(device_authority_certificate="")
    node.read_configuration_state.return_value = ConfigurationState(0, (), 0, b"", {})
    await snapshot.renew_holds(context, "backup")
    return await snapshot.read_contents(context, node, "backup", start_version)


@pytest.mark.parametrize("is_added_later", [False, True])
async def test_delayed_first_request_omits_no_receipt(tmp_path, is_added_later):
    first = await CoordinatorHarness.create(tmp_path)
    second = None if is_added_later else await add_second_model(first)
    start_version = await snapshot.begin_backup(first.context, "backup")
    second = second or await add_second_model(first)
    for harness in first, second:
        await harness.advance_time(0)
        await harness.run_round()

    assert await snapshot.begin_backup(first.context, "backup") == start_version

    contents = await read_contents(first.context, start_version)
    assert [sorted(batch.receipts) for batch in contents.receipts] == [[0, 1, 2]] * 2


async def test_delayed_first_request_releases_no_blob(tmp_path):
    first, second = await create_harnesses(tmp_path)
    await snapshot.begin_backup(first.context, "backup")
    for harness in first, second:
        await harness.advance_time(0)
        await harness.run_round()
        assert await save_checkpoint(harness.context, 1, b"")

    await snapshot.begin_backup(first.context, "backup")

    for store in first.context.model, second.context.model:
        assert (await list_live_blobs(store))[0][store.get_blob_kind(SEGMENT_KIND)] == 0


async def test_backup_fails_if_a_delayed_first_request_has_replaced_its_expired_holds(tmp_path):
    first, second = await create_harnesses(tmp_path)
    start_version = await snapshot.begin_backup(first.context, "backup")
    for harness in first, second:
        await harness.advance_time(0)
        await harness.run_round()
        await delete_hold(harness.context.model, "backup")

    await snapshot.begin_backup(first.context, "backup")

    with pytest.raises(InputError, match="the backup stalled"):
        await read_contents(first.context, start_version)
