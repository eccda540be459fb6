"""When a device that checks in is due."""

import pytest
from msgspec.structs import replace

from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.control import change_settings
from sparsefed.protocol.messages import Action, Reason
from tests.support.coordinator_harness import CoordinatorHarness


@pytest.mark.parametrize(
    ("device_count", "values", "changes"),
    [
        (1, {"round_seconds": 3_600}, {"round_seconds": 20}),
        (20, {"cohort_size": 1}, {"cohort_size": 20}),
        (20, {"daily_bytes": 30_000}, {"daily_bytes": 100_000_000}),
    ],
)
async def test_shorter_period_moves_a_booked_turn(tmp_path, device_count, values, changes):
    settings = replace(Settings(daily_bytes=100_000_000, round_seconds=20, quorum=1), **values)
    harness = await CoordinatorHarness.create(tmp_path, (128,) * device_count, settings)
    device = harness.devices[0]
    await device.contribute()
    await harness.advance_time(1)
    assert (await device.check_in()).reason == Reason.NOT_SELECTED

    await change_settings(harness.context, lambda old: replace(old, **changes))
    period_seconds = (await harness.read_view()).schedule.get_period_seconds(128)
    await harness.advance_time(period_seconds)

    assert period_seconds < 1_000
    assert (await device.check_in()).action == Action.TRAIN
    await harness.context.metadata.close()
