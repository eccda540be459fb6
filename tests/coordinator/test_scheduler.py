from hypothesis import given
from hypothesis import strategies as st

from sparsefed.budget.plan import Plan, TierPlan
from sparsefed.budget.recipe import Recipe
from sparsefed.coordinator.state.scheduler import Schedule


def create_schedule(
    device_count, period_slots, round_seconds=120.0, origin=1.7e9, training_share=1.0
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
        training_share=training_share,
    )
    return Schedule(plan, origin)


def test_slots_take_turns_around_the_ring():
    schedule = create_schedule(6, 3)
    cohorts = [[r for r in range(6) if schedule.is_scheduled(128, r, s)] for s in range(4)]
    assert cohorts == [[0, 1], [2, 3], [4, 5], [0, 1]]


@given(st.integers(1, 200), st.floats(1, 50), st.integers(-5, 10**6), st.floats(0.01, 1))
def test_cohort_count_equals_the_number_of_scheduled_devices(device_count, slots, slot, share):
    schedule = create_schedule(device_count, slots / share, training_share=share)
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


@given(st.integers(1, 10**7), st.floats(1, 200), st.floats(0.02, 1), st.integers(0, 10**5))
def test_turns_are_evenly_spaced_among_the_contacts(device_count, slots, share, slot):
    schedule, rank = (
        create_schedule(device_count, slots / share, training_share=share),
        slot % device_count,
    )
    contact, contact_count = schedule.find_next_contact(128, rank, 0), 0
    turn_slot = schedule.find_next_slot(128, rank, 0)
    next_turn_slot = schedule.find_next_slot(128, rank, turn_slot + 1)
    while contact.slot < next_turn_slot:
        assert contact.is_turn == (contact.slot == turn_slot)
        contact_count += contact.slot >= turn_slot
        contact = schedule.find_next_contact(128, rank, contact.slot + 1)
    assert contact == (next_turn_slot, True)
    assert abs(contact_count - 1 / share) < 1.01


@given(st.floats(1, 86_400), st.integers(0, 10**5))
def test_slot_boundary_belongs_to_the_slot_that_it_starts(round_seconds, slot):
    schedule = create_schedule(1, 1, round_seconds)
    start = schedule.get_slot_start(slot)
    assert schedule.get_slot(start) == schedule.get_first_slot_from(start) == slot
