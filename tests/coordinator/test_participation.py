import dataclasses
import math
from collections import Counter

import pytest
from msgspec.structs import replace

from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.fleet.keys import SITES_KEY
from sparsefed.coordinator.fleet.records import Sites
from sparsefed.coordinator.leader.pacing import update_pace
from sparsefed.coordinator.leader.participation import ParticipationMonitor
from sparsefed.coordinator.state.control import change_settings
from sparsefed.coordinator.state.records import encode_value
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.coordinator.state.schema import encode_control
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import Action, compute_digest
from sparsefed.units import SECONDS_PER_DAY
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.devices.device_processes import enroll_device, start_agent
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

FIXED_PACE = Settings(daily_bytes=100_000, recipe=Recipe(maximum_daily_contacts=32))
AUTOMATIC_PACE = Settings(daily_bytes=100_000)
DEVICE_COUNT = 240
OUTAGE_ROUND_COUNT = 40


class ScheduledFleet:
    """Runs rounds in which the running devices check in when they were told to."""

    def __init__(self, harness):
        self.harness = harness
        self._scanner = FleetScanner(harness.context)
        self._monitor = ParticipationMonitor(harness.context, self._scanner)
        self._check_in_times = {}

    async def defer_first_check_ins(self):
        """Let each device first check in in its own slot."""
        schedule = (await self.harness.read_view()).schedule
        for device in self.harness.devices:
            slot = schedule.find_next_slot(
                128, (await self.harness.read_record(device)).enrollment.rank, 0
            )
            self._check_in_times[device] = schedule.get_check_in_time(slot, 0)

    async def run_rounds(self, running_count, round_count, uploading_count=DEVICE_COUNT):
        """Return the plan afterwards, and the number of new versions."""
        harness = self.harness
        first_view = view = await harness.read_view()
        for _ in range(round_count):
            deadline = view.head.deadline
            for device in harness.devices[:running_count]:
                if self._check_in_times.get(device, 0) < deadline:
                    reply = await device.check_in()
                    self._check_in_times[device] = reply.next_check_in
                    if reply.action == Action.TRAIN and device.number < uploading_count:
                        await device.upload(*device.create_update(reply))
            await self.end_round(deadline)
            view = await harness.read_view()
        return view.control.plan, view.head.version - first_view.head.version

    async def end_round(self, time):
        harness = self.harness
        await harness.set_time(time)
        for _ in range(2):  # The leader also calls the monitor after a publication.
            await self._monitor.update_plan(await harness.read_view(), harness.publisher, time)
            view = await harness.read_view()
            await update_pace(harness.context, self._scanner, view, time)
            await harness.advance_time(0)


@pytest.fixture
def settings():
    return FIXED_PACE


@pytest.fixture
async def fleet(tmp_path, settings):
    harness = await CoordinatorHarness.create(tmp_path, (128,) * DEVICE_COUNT, settings)
    yield ScheduledFleet(harness)
    await harness.context.metadata.close()


async def test_plan_follows_a_rollout(fleet):
    manifest = fleet.harness.manifest
    small_plan = create_plan(manifest, FIXED_PACE, {128: 4})
    full_plan = create_plan(manifest, FIXED_PACE, {128: DEVICE_COUNT})
    assert full_plan.quorum > 4
    await fleet.run_rounds(4, 20)
    plan, version_count = await fleet.run_rounds(4, 8)
    assert (plan.quorum, plan.round_seconds) == (1, small_plan.round_seconds)
    assert (plan.recipe, version_count) == (full_plan.recipe, 8)
    plan, version_count = await fleet.run_rounds(DEVICE_COUNT, 8)
    assert plan == full_plan
    assert version_count > 0


@pytest.mark.parametrize("settings", [AUTOMATIC_PACE])
async def test_plan_follows_a_rollout_across_changes_of_pace(fleet, settings):
    plans = {}
    while Pace.NORMAL not in plans:
        plan, _ = await fleet.run_rounds(4, 1)
        plans[plan.pace] = plan
    assert plans.keys() == {Pace.FAST, Pace.REDUCED, Pace.NORMAL}
    # For one period, the devices still have check-in times of the reduced pace.
    period_seconds = Schedule(plans[Pace.REDUCED], 0).get_period_seconds(128)
    await fleet.run_rounds(4, math.ceil(period_seconds / plan.round_seconds))
    assert (plan.quorum, (await fleet.run_rounds(4, 8))[1]) == (1, 8)
    plan, version_count = await fleet.run_rounds(DEVICE_COUNT, 8)
    assert plan == create_plan(fleet.harness.manifest, settings, {128: DEVICE_COUNT})
    assert version_count > 0


@pytest.mark.parametrize("settings", [replace(AUTOMATIC_PACE, cohort_size=10)])
@pytest.mark.parametrize(("round_count", "outage_round_count"), [(1, 1), (3, 1), (30, 20)])
async def test_plan_survives_an_outage_of_the_cluster(fleet, round_count, outage_round_count):
    await fleet.defer_first_check_ins()
    plan, version_count = await fleet.run_rounds(DEVICE_COUNT, round_count)
    view = await fleet.harness.read_view()
    assert (version_count, view.control.participant_counts) == (round_count, None)

    await fleet.end_round(view.time + outage_round_count * plan.round_seconds)

    view = await fleet.harness.read_view()
    assert (view.head.aborted_count, view.control.participant_counts) == (1, None)


@pytest.mark.parametrize("settings", [replace(FIXED_PACE, cohort_size=10)])
async def test_plan_follows_a_rollout_that_fills_only_the_first_rounds(fleet):
    await fleet.defer_first_check_ins()
    await fleet.run_rounds(20, 6)
    assert (await fleet.harness.read_view()).control.participant_counts[128] == 20


@pytest.mark.parametrize("minority_count", [1, DEVICE_COUNT // 6])
async def test_minority_of_a_trained_fleet_publishes_nothing_for_a_week(fleet, minority_count):
    harness = fleet.harness
    full_plan, _ = await fleet.run_rounds(DEVICE_COUNT, 20)
    await fleet.run_rounds(minority_count, 20)
    held_version = (await harness.read_view()).head.version
    for _ in range(7):
        await harness.advance_time(SECONDS_PER_DAY)
        assert (await fleet.run_rounds(minority_count, 4))[1] == 0
    plan, version_count = await fleet.run_rounds(DEVICE_COUNT, 8)
    assert plan == full_plan
    assert version_count > 0
    [record] = await harness.context.model.read_versions(held_version + 1, held_version + 1)
    assert record.update_counts[0] == DEVICE_COUNT  # The minority's staged updates are included.
    # Devices that have returned in the same round are next due one period later.
    await fleet.run_rounds(DEVICE_COUNT, 1 + math.ceil(plan.tiers[128].period_slots) - 8)
    assert await fleet.run_rounds(DEVICE_COUNT, 16) == (full_plan, 16)


@pytest.mark.parametrize(
    ("minority_percent", "round_count", "is_contiguous"),
    [(45, 18, True), (45, 18, False), (49, 25, False), (55, 18, False)],
)
async def test_minority_that_reaches_the_quorum_is_held_before_the_regular_scan(
    fleet, minority_percent, round_count, is_contiguous
):
    harness, minority_count = fleet.harness, minority_percent * DEVICE_COUNT // 100
    await fleet.defer_first_check_ins()
    plan, _ = await fleet.run_rounds(DEVICE_COUNT, round_count)
    if not is_contiguous:  # Every cohort then has about the minority's share of its devices.
        harness.devices.sort(key=lambda device: device.number * minority_count % DEVICE_COUNT)
    # A device counts as absent only once it has missed a check-in, which takes up to one period.
    version_counts = Counter()
    for _ in range(2 * math.ceil(plan.tiers[128].period_slots)):
        _, version_count = await fleet.run_rounds(minority_count, 1)
        scan = await FleetScanner(harness.context).scan(await harness.read_view())
        is_minority = scan.count_participants(requires_update=False)[128] < 0.495 * DEVICE_COUNT
        version_counts[is_minority] += version_count
    assert is_minority == (minority_percent < 50)
    assert version_counts[True] == 0
    assert (scan.view.control.plan.quorum > minority_count) == is_minority


async def test_minority_is_held_in_the_round_in_which_the_other_sites_are_paused(fleet):
    harness = fleet.harness
    for device in harness.devices:
        if device.number % 9 not in (0, 2, 4, 6):
            await harness.change_record(device, site="closed")
    await fleet.defer_first_check_ins()
    await fleet.run_rounds(DEVICE_COUNT, 20)
    sites = encode_value(Sites({"closed": SiteSettings(paused=True)}))
    control = replace((await harness.read_view()).control, sites_digest=compute_digest(sites))
    puts = {SITES_KEY: sites} | encode_control(control)
    await harness.context.metadata.transact({}, puts)
    assert (await fleet.run_rounds(DEVICE_COUNT, 6))[1] == 0


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_training_resumes_after_a_permanent_shrink(fleet, is_revoked):
    minority_count = DEVICE_COUNT // 6
    await fleet.run_rounds(DEVICE_COUNT, 20)
    await fleet.run_rounds(minority_count, 20)
    if is_revoked:
        for device in fleet.harness.devices[minority_count:]:
            await fleet.harness.change_record(device, revoked=True)
    else:
        await fleet.harness.advance_time(12 * SECONDS_PER_DAY)
    await fleet.run_rounds(minority_count, 8)
    assert (await fleet.run_rounds(minority_count, 8))[1] == 8


async def test_rounds_keep_their_quorum_when_the_schedule_changes(fleet):
    await fleet.run_rounds(DEVICE_COUNT, 20)
    recipe = Recipe(maximum_daily_contacts=4, minimum_cohort_size=12)
    await change_settings(
        fleet.harness.context, lambda _: Settings(daily_bytes=100_000, recipe=recipe)
    )
    _, version_count = await fleet.run_rounds(DEVICE_COUNT, 20)
    assert version_count == 20


async def test_revoked_devices_stop_counting_at_the_first_round_without_quorum(fleet):
    await fleet.run_rounds(DEVICE_COUNT, 2)
    for device in fleet.harness.devices[4:]:
        await fleet.harness.change_record(device, revoked=True)
    plan, _ = await fleet.run_rounds(DEVICE_COUNT, 1)
    assert plan.quorum == 1


async def test_devices_that_check_in_but_never_upload_do_not_stop_training(fleet):
    await fleet.run_rounds(DEVICE_COUNT, 30, uploading_count=2)
    _, version_count = await fleet.run_rounds(DEVICE_COUNT, 12, uploading_count=2)
    assert version_count > 0


def test_one_running_agent_of_400_enrolled_devices_gets_versions(tmp_path):
    manifest = create_manifest(ForecasterConfig(15_000))
    settings = Settings(daily_bytes=10**10, round_seconds=1)
    with (
        LocalCluster.create(tmp_path / "cluster", 1, manifest, settings) as cluster,
        cluster.create_operator_client() as client,
    ):
        client.enroll_devices([(f"absent-{index}", "site", 256) for index in range(399)])
        assert client.get_status().plan.quorum > 100
        with start_agent(enroll_device(cluster, tmp_path / "ap", 128)):
            wait_until(lambda: client.get_status().version >= 2)
        assert client.get_status().participant_count == 1


async def test_round_with_quorum_is_published_before_the_scan(fleet, monkeypatch):
    count_participants, scanned_versions = ParticipationMonitor._count_participants, []

    async def record_scan(monitor, view, *arguments):
        scanned_versions.append(view.head.version)
        return await count_participants(monitor, view, *arguments)

    monkeypatch.setattr(ParticipationMonitor, "_count_participants", record_scan)
    await fleet.run_rounds(DEVICE_COUNT, 1)
    assert scanned_versions == [1]


async def test_minority_waits_although_all_rounds_of_the_fleet_sealed_early(tmp_path):
    settings = replace(FIXED_PACE, daily_bytes=10**9, cohort_size=7, round_seconds=600)
    harness = await CoordinatorHarness.create(tmp_path, (128,) * 7, settings)
    fleet = ScheduledFleet(harness)
    for version in range(1, 4):
        for device in harness.devices:
            await device.contribute()
        view = await harness.read_view()
        await fleet.end_round(view.time)
        assert (await harness.read_view()).head.version == version
        await fleet.end_round(view.head.deadline)

    plan, _ = await fleet.run_rounds(2, 20)
    await harness.context.metadata.close()

    assert plan.quorum == 4


@pytest.mark.parametrize("is_trained", [False, True])
async def test_plan_follows_returning_devices_whose_rounds_seal_early(tmp_path, is_trained):
    settings = replace(AUTOMATIC_PACE, daily_bytes=10**9, round_seconds=4)
    harness = await CoordinatorHarness.create(tmp_path, (128,) * 8, settings)
    fleet = ScheduledFleet(harness)
    await fleet.run_rounds(8, 3 * is_trained)
    await fleet.run_rounds(2, 20)
    assert (await harness.read_view()).control.participant_counts[128] == 2
    for _ in range(2):
        await harness.advance_time(1)
        for device in harness.devices:
            if (reply := await device.check_in()).action == Action.TRAIN:
                await device.upload(*device.create_update(reply))
        view = await harness.read_view()
        await fleet.end_round(view.time)
        await fleet.end_round(view.schedule.get_slot_start(view.schedule.get_slot(view.time) + 1))
    control = (await harness.read_view()).control
    await harness.context.metadata.close()

    assert (control.participant_counts, control.plan.quorum) == (None, 3)


async def test_norm_bound_that_admits_no_update_is_refused(fleet):
    settings = replace(FIXED_PACE, recipe=replace(FIXED_PACE.recipe, norm_bound=1e-300))
    with pytest.raises(InputError, match="norm_bound 1e-300 rounds to 0"):
        await change_settings(fleet.harness.context, lambda _: settings)


async def test_outage_of_the_cluster_does_not_make_training_wait(fleet):
    harness = fleet.harness
    await fleet.defer_first_check_ins()
    plan, _ = await fleet.run_rounds(DEVICE_COUNT, 20)
    start_time = (await harness.read_view()).time
    end_time = start_time + 20 * plan.round_seconds
    await harness.set_time(end_time)
    view = await harness.read_view()
    view = dataclasses.replace(view, clock=replace(view.clock, outage=(start_time, end_time)))

    monitor = ParticipationMonitor(harness.context, FleetScanner(harness.context))
    await monitor.update_plan(view, harness.publisher, end_time)

    assert (await harness.read_view()).control.plan == plan


@pytest.mark.parametrize(("period_count", "is_suspended"), [(0.9, False), (1.1, True)])
async def test_restored_records_suspend_training_only_after_one_period(
    fleet, period_count, is_suspended
):
    harness = fleet.harness
    await fleet.defer_first_check_ins()
    await fleet.run_rounds(DEVICE_COUNT, 20)
    view = await harness.read_view()
    period_seconds = max(map(view.schedule.get_period_seconds, view.control.plan.tiers))
    restore_time = view.time + 3 * period_seconds
    await harness.set_time(now := restore_time + period_count * period_seconds)
    view = await harness.read_view()
    view = dataclasses.replace(view, clock=replace(view.clock, restore_time=restore_time))

    monitor = ParticipationMonitor(harness.context, FleetScanner(harness.context))
    await monitor.update_plan(view, harness.publisher, now)

    assert (
        bool((await harness.read_view()).control.participation_peak.required_count) == is_suspended
    )


async def test_wait_ends_when_a_round_reaches_the_raised_quorum(tmp_path):
    settings = replace(FIXED_PACE, daily_bytes=10**9, cohort_size=20, round_seconds=600)
    fleet = ScheduledFleet(await CoordinatorHarness.create(tmp_path, (128,) * 20, settings))
    await fleet.run_rounds(20, 3)
    assert (await fleet.run_rounds(0, 3))[0].quorum == 10
    plan, _ = await fleet.run_rounds(19, 2)
    await fleet.harness.context.metadata.close()
    assert plan.quorum == 8


async def train_through_outage(fleet, monkeypatch):
    """Run 20 rounds, then record an outage. Return the plan from before the outage."""
    await fleet.defer_first_check_ins()
    plan, _ = await fleet.run_rounds(DEVICE_COUNT, 20)
    await record_outage(fleet, monkeypatch)
    return plan


async def skip_backoff(fleet):
    """Let the time pass in which devices may back off: twice that of the outage."""
    view = await fleet.harness.read_view()
    round_seconds = view.control.plan.round_seconds
    await fleet.end_round(view.clock.outage[1] + (2 * OUTAGE_ROUND_COUNT + 3) * round_seconds)


async def record_outage(fleet, monkeypatch):
    harness, read_view = fleet.harness, fleet.harness.read_view
    view = await read_view()
    outage = view.time, view.time + OUTAGE_ROUND_COUNT * view.control.plan.round_seconds

    async def read_view_with_outage():
        view = await read_view()
        return dataclasses.replace(view, clock=replace(view.clock, outage=outage))

    monkeypatch.setattr(harness, "read_view", read_view_with_outage)
    await fleet.end_round(outage[1])


@pytest.mark.parametrize("running_count", [4, 30, 108])
async def test_minority_trains_for_only_one_period_after_an_outage(
    fleet, monkeypatch, running_count
):
    initial_plan = await train_through_outage(fleet, monkeypatch)
    period_slots = initial_plan.tiers[128].period_slots
    for _ in range(math.ceil(period_slots) - 1):
        plan, version_count = await fleet.run_rounds(running_count, 1)
        assert plan == initial_plan
        assert running_count >= plan.quorum or version_count == 0
    assert 3 * period_slots + 1 < 2 * OUTAGE_ROUND_COUNT  # The others are still backing off.
    assert (await fleet.run_rounds(running_count, 2 * math.ceil(period_slots)))[1] == 0
    assert (await fleet.run_rounds(DEVICE_COUNT, 8))[1] > 0


async def test_devices_that_their_meters_have_stopped_count_until_the_next_day(fleet):
    harness, running_count = fleet.harness, DEVICE_COUNT // 3
    await fleet.defer_first_check_ins()
    plan, _ = await fleet.run_rounds(DEVICE_COUNT, 20)
    for device in harness.devices[running_count:]:
        ledger = replace((await harness.read_record(device)).ledger, metered_bytes=99_000)
        await harness.change_record(device, ledger=ledger)
    await fleet.run_rounds(running_count, math.ceil(plan.tiers[128].period_slots) + 3)
    assert (await fleet.run_rounds(running_count, 4))[1] > 0
    await fleet.end_round((await harness.read_view()).time + SECONDS_PER_DAY)
    assert (await fleet.run_rounds(running_count, 4))[1] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed attempt reports nothing")
async def test_devices_whose_failed_attempts_have_spent_their_budgets_still_count(tmp_path):
    settings = replace(FIXED_PACE, daily_bytes=10**9, cohort_size=7, round_seconds=600)
    harness = await CoordinatorHarness.create(tmp_path, (128,) * 7, settings)
    fleet = ScheduledFleet(harness)
    await fleet.run_rounds(7, 3)

    await fleet.run_rounds(2, 20)  # No request of the other five arrives until the next day.
    _, version_count = await fleet.run_rounds(2, 4)
    await harness.context.metadata.close()

    assert version_count > 0


async def test_outage_does_not_resume_suspended_training(fleet, monkeypatch):
    await fleet.run_rounds(DEVICE_COUNT, 20)
    await fleet.run_rounds(DEVICE_COUNT // 3, 20)
    await record_outage(fleet, monkeypatch)
    assert (await fleet.run_rounds(DEVICE_COUNT // 3, 8))[1] == 0


async def test_quorum_is_restored_in_the_round_in_which_the_fleet_returns(fleet, monkeypatch):
    initial_plan = await train_through_outage(fleet, monkeypatch)
    await skip_backoff(fleet)
    assert (await fleet.run_rounds(DEVICE_COUNT // 3, 1))[1] == 0
    assert await fleet.run_rounds(DEVICE_COUNT, 1) == (initial_plan, 1)


async def test_quorum_is_unchanged_while_most_devices_back_off_after_an_outage(fleet, monkeypatch):
    initial_plan = await train_through_outage(fleet, monkeypatch)
    plan, version_count = await fleet.run_rounds(DEVICE_COUNT // 3, 1)
    assert (plan.quorum, version_count) == (initial_plan.quorum, 1)
