"""After the cluster's own outage, its devices are not taken for broken ones."""

import dataclasses

import pytest

from sparsefed.coordinator.clock.wall_clock import compute_clock
from sparsefed.coordinator.devices.records import Contact
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.state.cluster_time import ClockReading
from sparsefed.coordinator.state.view import read_view
from tests.support.coordinator_harness import CoordinatorHarness

OUTAGE_SECONDS = 300


@pytest.mark.parametrize(
    ("due_seconds", "elapsed_seconds", "activity"),
    [
        (5, 10, "backing_off"),
        (5, 3 * OUTAGE_SECONDS, "unreachable"),
        (-100, 10, "unreachable"),
        (OUTAGE_SECONDS + 5, 30, "unreachable"),
    ],
    ids=["due in the outage", "past its backoff", "silent before", "due afterwards"],
)
async def test_outage_explains_only_the_check_ins_that_it_prevented(
    tmp_path, due_seconds, elapsed_seconds, activity
):
    end = OUTAGE_SECONDS + elapsed_seconds
    await assert_activity(tmp_path, range(OUTAGE_SECONDS, end, 10), end, due_seconds, activity)


@pytest.mark.parametrize(
    ("due_seconds", "end", "activity"),
    [
        (5, 700, "backing_off"),
        (320, 450, "unreachable"),
        (420, 450, "backing_off"),
        (420, 700, "unreachable"),
    ],
    ids=["due in the first", "due between both", "due in the second", "past the second's backoff"],
)
async def test_earlier_outage_explains_no_later_check_in(tmp_path, due_seconds, end, activity):
    leader_seconds = [*range(OUTAGE_SECONDS, 401, 10), *range(440, end, 10)]
    await assert_activity(tmp_path, leader_seconds, end, due_seconds, activity)


async def assert_activity(tmp_path, leader_seconds, end, due_seconds, activity):
    harness = await CoordinatorHarness.create(tmp_path, tiers=(128,))
    view = await read_view(context := harness.context)
    clock = Clock(view.clock.day)
    for seconds in (0, *leader_seconds):
        reading = ClockReading(boot_id="boot", uptime=seconds, wall_time=view.time + seconds)
        clock = compute_clock(clock, {"node0": reading})
    due_time = view.time + due_seconds
    contact = Contact(due_time - 5, 0, 1, 0, next_check_in=due_time, round_seconds=5)
    await harness.change_record(harness.devices[0], contact=contact)
    view = dataclasses.replace(view, clock=clock, time=view.time + end)
    scan = await FleetScanner(context).scan(view)
    await context.metadata.close()

    assert scan.summary.total.activities == {activity: 1}
    assert scan.summary.sites["site"].has_outage == (activity == "unreachable")
