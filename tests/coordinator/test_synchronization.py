"""A fleet that is larger than training needs: its other devices only download."""

import dataclasses
from collections import Counter, defaultdict
from itertools import pairwise

import pytest
from msgspec.structs import replace

from sparsefed.aggregation.screening import Assessment, UpdateScreen
from sparsefed.budget.planner import SYNCHRONIZATION_SECONDS
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.records import Quarantine, Screening
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.gateway import decision, selection
from sparsefed.coordinator.state import scheduler
from sparsefed.coordinator.state.control import refresh_plan, write_observations
from sparsefed.protocol import priority
from sparsefed.protocol.messages import Action, Reason
from sparsefed.units import SECONDS_PER_HOUR
from tests.coordinator.test_concurrent_settings import store_site
from tests.support.coordinator_harness import CoordinatorHarness

DEVICE_COUNT = 60
COHORT_SIZE = 4
CONTACT_ROUND_COUNT = 5
TURN_ROUND_COUNT = DEVICE_COUNT // COHORT_SIZE
SETTINGS = Settings(
    daily_bytes=5_000_000, round_seconds=SECONDS_PER_HOUR, cohort_size=COHORT_SIZE, quorum=1
)


class Fleet:
    def __init__(self, harness):
        self.harness = harness
        self.replies = {}

    async def run_round(self, devices=None, **fields):
        """Let the due ones of `devices` make their contacts. Return their replies, by device."""
        deadline, replies = (await self.harness.read_view()).head.deadline, {}
        for device in self.harness.devices if devices is None else devices:
            if device not in self.replies or self.replies[device].next_check_in < deadline:
                reply = replies[device] = await device.check_in(**fields)
                if reply.action == Action.TRAIN:
                    await device.upload(*device.create_update(reply))
        self.replies |= replies
        await self.harness.advance_time(SECONDS_PER_HOUR)
        return replies


def list_trainers(replies):
    return [device for device, reply in replies.items() if reply.action == Action.TRAIN]


@pytest.fixture
async def fleet(tmp_path, monkeypatch):
    monkeypatch.setattr(selection, "MAXIMUM_COHORT_SIZE", COHORT_SIZE)
    fleet = Fleet(await CoordinatorHarness.create(tmp_path, (128,) * DEVICE_COUNT, SETTINGS))
    for _ in range(2 * CONTACT_ROUND_COUNT):
        await fleet.run_round()
    yield fleet
    await fleet.harness.context.metadata.close()


async def test_every_device_stays_current_and_trains_once_in_a_period(fleet):
    turn_counts, contact_counts = Counter(), Counter()
    for _ in range(TURN_ROUND_COUNT):
        replies = await fleet.run_round()
        turn_counts.update(list_trainers(replies))
        contact_counts.update(list(replies))
        assert len(list_trainers(replies)) == pytest.approx(COHORT_SIZE, abs=1)
        assert all(d.progress[0].version == reply.head_version for d, reply in replies.items())
    assert turn_counts == dict.fromkeys(fleet.harness.devices, 1)
    assert set(contact_counts.values()) == {TURN_ROUND_COUNT // CONTACT_ROUND_COUNT}


async def test_downloads_fill_the_round_and_turns_come_at_its_start(fleet):
    shares = {False: [], True: []}
    for device, reply in fleet.replies.items():
        record = await fleet.harness.read_record(device)
        shares[record.progress.is_download_only].append(reply.next_check_in / SECONDS_PER_HOUR % 1)
    assert max(shares[False]) < 0.15
    assert {int(4 * share) for share in shares[True]} == {0, 1, 2, 3}


async def test_overdue_devices_get_their_download_but_do_not_inflate_the_cohort(fleet):
    for _ in range(TURN_ROUND_COUNT):
        await fleet.run_round(fleet.harness.devices[::10])
    for _ in range(CONTACT_ROUND_COUNT + 1):
        replies = await fleet.run_round()
        assert len(list_trainers(replies)) == pytest.approx(COHORT_SIZE, abs=1)
        assert all(d.progress[0].version == reply.head_version for d, reply in replies.items())


async def test_device_that_is_two_rounds_late_keeps_its_turn(fleet):
    for _ in range(2):
        await fleet.run_round([])
    replies = await fleet.run_round()
    assert len(list_trainers(replies)) == pytest.approx(3 * COHORT_SIZE, abs=1)
    wait_seconds = max(reply.next_check_in - reply.time for reply in replies.values())
    assert wait_seconds < (CONTACT_ROUND_COUNT + 1) * SECONDS_PER_HOUR


async def test_device_without_data_is_no_participant_between_its_turns(fleet):
    for _ in range(CONTACT_ROUND_COUNT):
        replies = await fleet.run_round(can_train=False)
        assert {reply.reason for reply in replies.values()} == {Reason.CANNOT_TRAIN}
    scan = await FleetScanner(fleet.harness.context).scan(await fleet.harness.read_view())
    assert scan.count_participants(requires_update=False)[128] == 0


async def test_quarantine_counts_turns_and_not_downloads(fleet):
    device = fleet.harness.devices[7]
    time = (await fleet.harness.read_view()).time
    quarantine = Quarantine(0.0, "norm", probe_time=time, remaining_turn_count=2)
    await fleet.harness.change_record(device, quarantine=quarantine)
    rounds = [await fleet.run_round([device]) for _ in range(3 * TURN_ROUND_COUNT)]
    [probe_index] = [index for index, replies in enumerate(rounds) if list_trainers(replies)]
    assert probe_index >= 2 * TURN_ROUND_COUNT


@pytest.mark.parametrize("age_hours", [0, 40])
async def test_quarantined_device_without_turns_probes_once_its_quarantine_has_doubled(
    fleet, monkeypatch, age_hours
):
    monkeypatch.setattr(scheduler.Schedule, "is_turn", lambda *_: False)
    harness, device = fleet.harness, fleet.harness.devices[7]
    time = (await harness.read_view()).time
    quarantine = Quarantine(time - age_hours * SECONDS_PER_HOUR, "norm", time, 7)
    await harness.change_record(device, quarantine=quarantine, screening=Screening(score=3))
    monkeypatch.setattr(UpdateScreen, "assess_update", lambda *_: Assessment(None, b""))

    round_count = age_hours + 5 * CONTACT_ROUND_COUNT
    rounds = [await fleet.run_round([device]) for _ in range(round_count)]

    assert not any(map(list_trainers, rounds[:age_hours]))
    assert (await harness.read_record(device)).progress.quarantine is None


async def test_short_training_hours_neither_repeat_a_turn_nor_delay_a_download(fleet, monkeypatch):
    monkeypatch.setattr(scheduler, "_MINIMUM_LASTING_GROUP_SIZE", 1)
    await store_site(fleet.harness, SiteSettings(training_hours="20:00-24:00", time_zone="UTC"))
    contact_rounds, turn_counts = defaultdict(list), Counter()
    for index in range(24):
        replies = await fleet.run_round()
        turn_counts.update(list_trainers(replies))
        for device in replies:
            contact_rounds[device].append(index)
    gaps = [end - start for rounds in contact_rounds.values() for start, end in pairwise(rounds)]
    assert (set(turn_counts.values()), max(gaps)) == ({1}, CONTACT_ROUND_COUNT)
    assert len(turn_counts) == DEVICE_COUNT * CONTACT_ROUND_COUNT / TURN_ROUND_COUNT


async def test_version_lag_counts_a_download_unless_earlier_ones_had_no_effect(fleet):
    async def compute_lags():
        view = await fleet.harness.read_view()
        scan = await FleetScanner(fleet.harness.context).scan(view)
        lags = [view.head.version - device.progress[0].version for device in fleet.harness.devices]
        return scan.summary.total.version_lag_sum, sum(lags)

    reported_lag, expected_lag = await compute_lags()
    assert reported_lag == expected_lag
    device = fleet.harness.devices[7]
    progress, lattice = list(device.progress), device.lattice.copy()
    for _ in range(3 * CONTACT_ROUND_COUNT):
        await fleet.run_round([item for item in fleet.harness.devices if item is not device])
        await fleet.run_round([device], can_train=False)
        device.progress[:], device.lattice[:] = progress, lattice
    reported_lag, expected_lag = await compute_lags()
    assert reported_lag == expected_lag


async def test_replies_spread_boots_and_the_retries_of_downloads(fleet, monkeypatch):
    assert {reply.boot_spread_seconds for reply in fleet.replies.values()} == {0}
    monkeypatch.setattr(decision, "_SPARE_CONTACT_RATE", 0.0005)
    for device, reply in (await fleet.run_round()).items():
        record = await fleet.harness.read_record(device)
        round_count = 2 if record.progress.is_download_only else 1
        assert reply.boot_spread_seconds == DEVICE_COUNT / 5 / (4 * 0.0005)
        assert reply.round_seconds == round_count * SECONDS_PER_HOUR
        is_affordable = reply.daily_bytes >= priority.MINIMUM_DAILY_BYTES
        assert reply.is_next_deferrable == (record.progress.is_download_only and is_affordable)


async def reduce_plan(harness, participant_count):
    view = await harness.read_view()
    control = replace(view.control, participant_counts={128: participant_count})
    control = refresh_plan(harness.context.manifest, dataclasses.replace(view, control=control))
    assert await write_observations(harness.context, view, control)
    return view, control


@pytest.mark.parametrize("has_history", [True, False])
async def test_fleet_that_returns_to_a_reduced_plan_does_not_exceed_the_cohort(
    tmp_path, monkeypatch, has_history
):
    monkeypatch.setattr(selection, "MAXIMUM_COHORT_SIZE", cohort_limit := 20)
    settings = Settings(daily_bytes=10**9, recipe=Recipe(maximum_daily_contacts=10_000))
    harness = await CoordinatorHarness.create(tmp_path, (128,) * DEVICE_COUNT, settings)
    for device in harness.devices if has_history else ():
        await device.check_in()
    view, control = await reduce_plan(harness, 2)
    schedule = scheduler.Schedule(control.plan, control.schedule_origin)
    slot = schedule.get_slot(view.time + SECONDS_PER_HOUR) + 4
    await harness.advance_time(schedule.get_check_in_time(slot, 0) - view.time)

    replies = {device: await device.check_in() for device in harness.devices}

    assert control.plan.cohort_size == 2
    assert 0 < len(list_trainers(replies)) <= cohort_limit
    booked_counts = Counter(schedule.get_slot(reply.next_check_in) for reply in replies.values())
    assert max(booked_counts.values()) <= cohort_limit
    assert max(booked_counts) <= slot + 2 * DEVICE_COUNT / cohort_limit
    await harness.context.metadata.close()


async def test_device_that_joins_a_reduced_plan_keeps_the_interval_of_its_contacts(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(selection, "MAXIMUM_COHORT_SIZE", 1)
    recipe = Recipe(shortest_round_seconds=600, maximum_daily_contacts=10_000)
    settings = Settings(daily_bytes=10**9, cohort_size=1, recipe=recipe)
    harness = await CoordinatorHarness.create(tmp_path, (128,) * DEVICE_COUNT, settings)
    _, control = await reduce_plan(harness, 29)
    assert control.plan.get_contact_slots(128) * control.plan.round_seconds > 4 * SECONDS_PER_HOUR

    replies = [await device.check_in() for device in harness.devices]

    assert max(reply.next_check_in - reply.time for reply in replies) < decision.ROLLBACK_SECONDS
    postponed = [reply for reply in replies if reply.reason is Reason.NOT_SELECTED]
    wait_seconds = max(reply.next_check_in - reply.time for reply in postponed)
    assert wait_seconds <= SYNCHRONIZATION_SECONDS + control.plan.round_seconds
    await harness.context.metadata.close()
