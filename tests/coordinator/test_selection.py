"""When a device that checks in is due."""

from msgspec.structs import replace

from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.control import change_settings
from sparsefed.protocol.messages import Action, Reason
from tests.support.coordinator_harness import CoordinatorHarness


async def test_shorter_rounds_move_a_booked_turn(tmp_path):
    settings = Settings(daily_bytes=100_000_000, round_seconds=3_600, quorum=1)
    harness = await CoordinatorHarness.create(tmp_path, (128,), settings)
    [device] = harness.devices
    await device.contribute()
    await harness.advance_time(1)
    assert (await device.check_in()).reason == Reason.NOT_SELECTED

    await change_settings(harness.context, lambda old: replace(old, round_seconds=20))
    period_seconds = (await harness.read_view()).schedule.get_period_seconds(128)
    await harness.advance_time(period_seconds)

    assert period_seconds < 1_000
    assert (await device.check_in()).action == Action.TRAIN
    await harness.context.metadata.close()
