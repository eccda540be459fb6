from bisect import bisect_left
from collections import Counter
from itertools import groupby
from operator import itemgetter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.budget.plan import Plan, TierPlan
from sparsefed.budget.recipe import Recipe
from sparsefed.coordinator.state.scheduler import Schedule


def create_schedule(
    device_count, period_slots, round_seconds=120.0, origin=1.7e9, contacts_per_turn=1
):
    tiers = {128: TierPlan(device_count=device_count, period_slots=period_slots)}
    plan = Plan(
        daily_bytes=0,
        round_seconds=round_seconds,
        quorum=1,
        contact_overhead_bytes=0,
        maximum_shell_count=1,
        tiers=tiers,
        shells=[],
        recipe=Recipe(),
        contacts_per_turn=contacts_per_turn,
    )
    return Schedule(plan, origin)


def test_slots_take_turns_around_the_ring():
    schedule = create_schedule(6, 3)
    cohorts = [[r for r in range(6) if schedule.is_scheduled(128, r, s)] for s in range(4)]
    assert cohorts == [[0, 1], [2, 3], [4, 5], [0, 1]]


@given(st.integers(1, 200), st.floats(1, 50), st.integers(-5, 10**6), st.integers(1, 50))
def test_cohort_count_equals_the_number_of_scheduled_devices(device_count, slots, slot, count):
    schedule = create_schedule(device_count, slots * count, contacts_per_turn=count)
    scheduled = sum(schedule.is_scheduled(128, rank, slot) for rank in range(device_count))
    assert scheduled == schedule.count_cohort(slot)


@given(st.integers(1, 10**6), st.floats(1, 500), st.integers(0, 10**6), st.data())
def test_device_is_selected_once_per_period(device_count, period_slots, slot, data):
    schedule = create_schedule(device_count, period_slots)
    rank = data.draw(st.integers(0, device_count - 1))
    first = schedule.find_next_slot(128, rank, slot)
    second = schedule.find_next_slot(128, rank, first + 1)
    assert first >= slot
    assert abs(second - first - period_slots) < 1.2


@pytest.mark.parametrize(("device_count", "run_length"), [(1_000, 1), (1_000_000, 32)])
@pytest.mark.parametrize("rank", range(500, 505))
def test_turns_come_in_runs_only_in_a_large_fleet(device_count, run_length, rank):
    schedule = create_schedule(device_count, 5 * 7.3, contacts_per_turn=5)
    contacts = [schedule.find_next_contact(128, rank, 0)]
    while len(contacts) < 3 * 5 * run_length:
        contacts.append(schedule.find_next_contact(128, rank, contacts[-1].slot + 1))
    turn_slots = [slot for slot, is_turn in contacts if is_turn]
    runs = [len(list(run)) for is_turn, run in groupby(contacts, itemgetter(1)) if is_turn]
    assert runs == [run_length] * 3
    for slot in range(turn_slots[-1]):
        assert schedule.find_next_slot(128, rank, slot) == turn_slots[bisect_left(turn_slots, slot)]


@given(st.floats(1, 86_400), st.integers(0, 10**5))
def test_slot_boundary_belongs_to_the_slot_that_it_starts(round_seconds, slot):
    schedule = create_schedule(1, 1, round_seconds)
    start = schedule.get_slot_start(slot)
    assert schedule.get_slot(start) == schedule.get_first_slot_from(start) == slot


@pytest.mark.parametrize("site_count", [10, 50, 900])
def test_group_with_turns_has_devices_of_every_site(site_count):
    """Enrollment gives the ranks to sites of equal size in rotation."""
    schedule = create_schedule(1_000_000, 50 * 100, contacts_per_turn=50)
    ranks = [rank for rank in range(1_000_000) if schedule.is_turn(128, rank)]
    counts = Counter(rank % site_count for rank in ranks)
    assert len(ranks) == 20_000
    assert len(counts) == site_count
    assert max(counts.values()) < 2.5 * len(ranks) / site_count
