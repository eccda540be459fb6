import pytest
from msgspec.structs import replace

from sparsefed.budget.pace import NORMAL_DAILY_CONTACTS, Pace
from sparsefed.budget.progress import SAMPLE_INTERVAL_SECONDS
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.leader.pacing import update_pace
from sparsefed.coordinator.models.keys import HEAD_KEY
from sparsefed.coordinator.state.control import change_settings
from sparsefed.coordinator.state.records import encode_value
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.messages import Action
from sparsefed.units import SECONDS_PER_DAY
from tests.support.coordinator_harness import CoordinatorHarness


@pytest.fixture
async def harness(tmp_path):
    manifest = create_manifest(ForecasterConfig(1_100_000))
    settings = Settings(daily_bytes=10_000_000)
    harness = await CoordinatorHarness.create(tmp_path, (512,) * 6, settings, manifest)
    yield harness
    await harness.context.metadata.close()


async def run_round(harness, error_percent, seconds):
    """Return the shell counts of the round's assignments, and the plan afterwards."""
    shell_counts = set()
    await harness.advance_time(seconds)  # First, because only active devices' reports count.
    for device in harness.devices:
        reply = await device.check_in(error_percent=error_percent)
        assert {shell.version for shell in device.progress} == {reply.head_version}
        if reply.action == Action.TRAIN:
            shell_counts.add(reply.assignment.shell_count)
            await device.upload(*device.create_update(reply, magnitude=500))
    view = await harness.read_view()
    end_time = view.schedule.get_deadline(view.time)
    await harness.advance_time(end_time - view.time)
    await update_pace(
        harness.context, FleetScanner(harness.context), await harness.read_view(), end_time
    )
    return shell_counts, (await harness.read_view()).control.plan


async def test_outer_shells_are_trained_in_the_rounds_that_publish_them(harness):
    """The leader counts the rounds from the last replacement of the model."""
    head = replace((await harness.read_view()).head, resumed_age=1)
    await harness.context.metadata.transact({}, {HEAD_KEY: encode_value(head)})
    plan = (await harness.read_view()).control.plan
    assert plan.count_trained_shells(head.model_age) != plan.count_trained_shells(head.version)

    replies = [await device.check_in() for device in harness.devices]

    counts = {reply.assignment.shell_count for reply in replies if reply.action == Action.TRAIN}
    assert counts == {plan.count_trained_shells(head.model_age)}


async def test_new_cluster_is_fast_then_slows_down_and_speeds_up_after_a_change(harness):
    plan = (await harness.read_view()).control.plan
    rounds = []
    while (await harness.read_view()).head.version * plan.round_seconds < plan.fast_seconds:
        rounds.append(await run_round(harness, 80, 0))
    assert [plan.pace for _, plan in rounds[-2:]] == [Pace.FAST, Pace.REDUCED]
    shell_counts = [count for counts, _ in rounds for count in counts]
    assert shell_counts == [plan.count_trained_shells(version) for version in range(96)]
    assert set(shell_counts) == {1, 3}

    round_seconds = rounds[-1][1].round_seconds
    _, normal_plan = await run_round(
        harness, 80, round_seconds * (SECONDS_PER_DAY // round_seconds)
    )
    assert normal_plan.pace == Pace.NORMAL
    plans = [
        (await run_round(harness, percent, SAMPLE_INTERVAL_SECONDS))[1]
        for percent in [80] * 6 + [100]
    ]
    assert plans[:4] + plans[6:] == [normal_plan] * 5
    assert plans[5].round_seconds == 4 * normal_plan.round_seconds


async def test_fast_pace_ends_on_time_although_rounds_abort(harness):
    _, plan = await run_round(harness, 80, 0)
    _, plan = await run_round(harness, 80, plan.fast_seconds)
    assert plan.pace == Pace.REDUCED


@pytest.mark.parametrize(
    ("daily_bytes", "expected_pace"), [(100_000, Pace.NORMAL), (10_000_000, Pace.REDUCED)]
)
async def test_small_budget_stops_repaying_at_midnight(harness, daily_bytes, expected_pace):
    await change_settings(harness.context, lambda s: replace(s, daily_bytes=daily_bytes))

    async def run_round_at(hour):
        view = await harness.read_view()
        slot = view.schedule.get_slot(view.time + (3_600 * hour - view.time) % SECONDS_PER_DAY)
        return (await run_round(harness, 80, view.schedule.get_slot_start(slot) - view.time))[
            1
        ].pace

    assert [await run_round_at(hour) for hour in (8, 12, 4)] == [
        Pace.FAST,
        Pace.REDUCED,
        expected_pace,
    ]


async def test_first_day_does_not_end_while_devices_train(harness):
    _, plan = await run_round(harness, 80, 0)
    _, plan = await run_round(harness, 80, plan.fast_seconds)
    await run_round(harness, 80, 4 * plan.round_seconds)
    await harness.advance_time(plan.round_seconds * (SECONDS_PER_DAY // plan.round_seconds + 0.5))
    view = await harness.read_view()
    assert not await update_pace(harness.context, FleetScanner(harness.context), view, view.time)
    assert (await run_round(harness, 80, 0))[1].pace == Pace.NORMAL


async def test_device_without_data_does_not_spend_its_budget_at_the_fast_pace(harness):
    end_time, contact_count = (await harness.read_view()).time + SECONDS_PER_DAY, 0
    while (reply := await harness.devices[0].check_in(can_train=False)).next_check_in < end_time:
        await harness.set_time(reply.next_check_in)
        contact_count += 1
    assert 4 < contact_count <= NORMAL_DAILY_CONTACTS


async def run_round_without_data(harness, trained_count):
    """Let only the first `trained_count` devices train, and return the plan afterwards."""
    devices = harness.devices
    for device in devices:
        await harness.change_record(device, due_time=0.0)
    for device in devices[trained_count:]:
        await device.check_in(can_train=False)
    harness.devices = devices[:trained_count]
    _, plan = await run_round(harness, 80, 0)
    harness.devices = devices
    return plan


async def test_fast_pace_starts_once_most_devices_have_data(harness):
    assert (await run_round_without_data(harness, 1)).pace == Pace.FAST
    assert not (await harness.read_view()).control.progress.sample_time
    assert (await run_round_without_data(harness, 6)).pace == Pace.FAST
    assert (await harness.read_view()).control.progress.sample_time


async def test_fleet_without_history_gets_its_whole_fast_pace_later(harness):
    plan = (await harness.read_view()).control.plan
    version_count = round(plan.fast_seconds / plan.round_seconds)
    paces = [(await run_round_without_data(harness, 1)).pace for _ in range(version_count // 5)]
    assert (paces[0], paces[-1]) == (Pace.FAST, Pace.NORMAL)
    paces = [(await run_round_without_data(harness, 6)).pace for _ in range(version_count + 2)]
    assert paces == [Pace.FAST] * version_count + [Pace.REDUCED] * 2


async def test_small_budget_has_no_late_fast_pace(tmp_path):
    manifest, settings = create_manifest(ForecasterConfig(15_000)), Settings(daily_bytes=100_000)
    harness = await CoordinatorHarness.create(tmp_path, (512,) * 6, settings, manifest)
    paces = [(await run_round_without_data(harness, 1)).pace for _ in range(10)]
    paces.append((await run_round_without_data(harness, 6)).pace)
    await harness.context.metadata.close()
    assert (paces[0], *paces[-2:]) == (Pace.FAST, Pace.NORMAL, Pace.NORMAL)


async def test_fast_pace_waits_for_the_first_devices(harness):
    await harness.advance_time(10 * SAMPLE_INTERVAL_SECONDS)
    _, plan = await run_round(harness, 80, 0)
    assert plan.pace == Pace.FAST
