import math

import numpy as np
import pytest

from sparsefed.access_point.width.decision import (
    Width,
    WidthDecision,
    WidthPolicy,
    compute_probability_threshold,
)
from sparsefed.access_point.width.recurrence import is_overload_due

INTERVAL = 300
WIDE, NARROW = Width.WIDE, Width.NARROW


def create_decision(hold_seconds=600, default_width=NARROW):
    return WidthDecision(WidthPolicy(100, hold_seconds, default_width), 0)


def record_load(decision, uptime, load):
    decision.record_load(uptime, load, INTERVAL)
    return decision.get_width(uptime)


def test_link_is_wide_from_an_overload_until_the_hold_time_after_the_last_one():
    decision = create_decision()
    loads = {1: 10, 2: 95, 100: 10, 200: 95, 201: 10, 799: 10, 800: 10}
    widths = [record_load(decision, *pair) for pair in loads.items()]
    assert widths == [NARROW, WIDE, WIDE, WIDE, WIDE, WIDE, NARROW]


def test_link_stays_wide_without_a_hold_time_until_a_low_load():
    decision = create_decision(0)
    assert [record_load(decision, 1, 95), record_load(decision, 200, math.nan)] == [WIDE, WIDE]
    assert record_load(decision, 201, 10) is NARROW


def test_forecast_widens_until_the_end_of_its_row():
    decision = create_decision(0)
    record_load(decision, 1, 10)
    decision.record_expected_congestion(1, INTERVAL, 2)
    assert [record_load(decision, 600, 10), record_load(decision, 601, 10)] == [WIDE, NARROW]


@pytest.mark.parametrize(("congested_count", "expected"), [(0, 0.08), (20, 0.22), (60, 0.5)])
def test_threshold_is_above_the_share_of_congested_rows(congested_count, expected):
    loads = np.repeat([150, 50, np.nan], [congested_count, 100 - congested_count, 30])
    assert compute_probability_threshold(loads, 100) == pytest.approx(expected)


@pytest.mark.parametrize(("widening", "expected"), [("reactive", WIDE), ("off", NARROW)])
def test_widening_disables_the_forecast_or_both_reasons(widening, expected):
    decision = create_decision()
    decision.widening = widening
    record_load(decision, 1, 10)
    decision.record_expected_congestion(1, INTERVAL, 2)
    assert [record_load(decision, 2, 10), record_load(decision, 3, 95)] == [NARROW, expected]


@pytest.mark.parametrize(("default_width", "load"), [(NARROW, 95), (WIDE, 10)])
def test_missing_loads_end_in_the_default_width_whatever_is_held(default_width, load):
    decision = create_decision(86_400, default_width)
    width = record_load(decision, 1, load)
    assert record_load(decision, 900, math.nan) is width
    assert decision.get_width(901) is default_width is not width


def test_start_has_no_width_for_some_seconds_and_a_wide_default_is_held():
    decision = create_decision(600, WIDE)
    assert [decision.get_width(1), decision.get_width(5)] == [None, WIDE]
    assert [record_load(decision, 604, 10), record_load(decision, 605, 10)] == [WIDE, NARROW]


def test_late_load_is_held_from_its_own_time_and_is_not_the_present_one():
    decision = create_decision()
    record_load(decision, 500, 10)
    decision.record_load(1, 95, INTERVAL)
    assert [decision.get_width(600), decision.get_width(601)] == [WIDE, NARROW]


def list_warned_rows(starts):
    loads = np.full(1_000, 10, np.float32)
    for start in np.floor(starts).astype(int):
        loads[start : start + 3] = 100
    return {row for row in range(500, 1_000) if is_overload_due(loads[:row], 80)}


@pytest.mark.parametrize("period", [13, 24, 37.6, 100])
def test_recurring_overload_is_due_only_shortly_before_each_onset(period):
    starts = np.arange(3, 1_100, period).astype(int)
    warned_rows = list_warned_rows(starts)
    assert {start - 1 for start in starts if 500 < start < 1_000} <= warned_rows
    assert all(np.abs(starts - row).min() <= 3 for row in warned_rows)


def test_recurring_overload_is_found_between_others_and_forgotten_once_it_stops():
    warned_rows = list_warned_rows([*range(0, 700, 50), *range(17, 1_000, 130)])
    assert {549, 599, 649} <= warned_rows
    assert not {749, 849, 949} & warned_rows


@pytest.mark.parametrize("mean_gap", [4, 12, 40])
def test_random_overloads_are_not_due(mean_gap):
    starts = np.random.default_rng(mean_gap).exponential(mean_gap, 300).cumsum()
    assert len(list_warned_rows(starts)) < 5


@pytest.mark.parametrize("period", [4, 12, 50])
def test_overload_that_has_stopped_recurring_is_not_due_for_days(period):
    loads = np.zeros(8_064 + 20 * period, np.float32)
    loads[8_064:0:-period] = 100
    rows = range(8_064 + 9 * period, len(loads))
    assert not any(is_overload_due(loads[:row], 80) for row in rows)
