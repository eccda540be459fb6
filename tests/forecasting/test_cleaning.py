from dataclasses import replace

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from sparsefed.protocol.faults import DeviceFault
from sparsefed.simulation.devices.cleaned_views import CleanedViews
from sparsefed.simulation.scenario.traffic import COLUMNS, generate_telemetry
from sparsefed.telemetry.measurements import Telemetry
from tests.support.telemetry_faults import FAULTS, inject_fault
from tools.cleaning_cost import ROWS_PER_DAY, generate_office, list_poll_rows, replay_rows

MANIFEST = create_manifest(ForecasterConfig(15_000))


def create_telemetry(index=0, day_count=16):
    return generate_telemetry(7, index, index, day_count, columns=("downlink_mbps", "uplink_mbps"))


def create_single_column(values):
    return Telemetry(0.0, 300.0, ("load",), np.float32(values)[:, None])


def count_wrong_values(values, expected):
    """Count the values that are neither missing nor within a factor of 30, as a surge is."""
    return np.count_nonzero(np.abs(np.log1p(np.abs(values)) - np.log1p(expected)) > np.log(30))


@pytest.mark.parametrize("index", range(20))
def test_generated_traffic_with_its_surges_and_weekends_is_unchanged(index):
    telemetry = generate_telemetry(7, index, index, 28, columns=(COLUMNS[0], *COLUMNS[2:]))
    for row_count in range(0, telemetry.row_count, 331):
        rows = replace(telemetry, values=telemetry.values[:row_count])
        cleaned = clean_telemetry(rows)
        assert (cleaned.telemetry, cleaned.faults) == (rows, ())


@pytest.mark.parametrize("column", [0, 1])
@pytest.mark.parametrize("name", FAULTS)
def test_fault_that_has_ended_is_named_and_removed(name, column):
    telemetry, expected = create_telemetry(1), create_telemetry(1).values
    rows = slice(9 * ROWS_PER_DAY, 10 * ROWS_PER_DAY)
    kind = inject_fault(telemetry.values, name, rows, column)
    is_faulty = telemetry.values != expected

    cleaned = clean_telemetry(telemetry)

    expected_faults = {(kind, telemetry.columns[column])} if kind else set()
    assert {(fault.kind, fault.column) for fault in cleaned.faults} == expected_faults
    assert not (cleaned.telemetry.values == telemetry.values)[is_faulty].any()
    assert np.count_nonzero((cleaned.telemetry.values != expected)[~is_faulty]) < ROWS_PER_DAY / 4


def test_frozen_rows_with_a_usual_client_count_are_named_and_removed():
    telemetry = generate_office(1, 8, 1, 20)
    telemetry.values[:, 1] = np.random.default_rng(0).poisson(40, telemetry.row_count)
    expected = telemetry.values.copy()
    telemetry.values[1_000:1_080], expected[1_000:1_080] = (4.2, 41), np.nan
    cleaned = clean_telemetry(telemetry)
    np.testing.assert_array_equal(cleaned.telemetry.values, expected)
    assert [fault.kind for fault in cleaned.faults] == [DeviceFault.STUCK] * 2


@pytest.mark.parametrize("unit", [1e-3, 1, 1e6])
@pytest.mark.parametrize("column_count", [1, 2])
@pytest.mark.parametrize("idle_mbps", [0, 1])
def test_gauge_that_holds_its_last_reading_is_named_and_removed(idle_mbps, column_count, unit):
    telemetry = generate_office(1, 8, unit * idle_mbps, unit * 20)
    telemetry = telemetry.select_columns(telemetry.columns[:column_count])
    expected = telemetry.values.copy()
    telemetry.values[1_000:1_040, 0], expected[1_000:1_040, 0] = expected[1_000, 0], np.nan
    cleaned = clean_telemetry(telemetry)
    np.testing.assert_array_equal(cleaned.telemetry.values, expected)
    assert [fault.kind for fault in cleaned.faults] == [DeviceFault.STUCK]


@pytest.mark.parametrize("day_count", [1, 4, 10])
def test_history_keeps_its_unit_once_a_thousandfold_fall_has_ended(day_count):
    telemetry, stop = generate_office(1, 10 + day_count, 2, 20), (9 + day_count) * ROWS_PER_DAY
    telemetry.values[9 * ROWS_PER_DAY : stop, 0] /= 1_000
    for row_count in range(stop + 18, telemetry.row_count, 5):
        values = clean_telemetry(
            replace(telemetry, values=telemetry.values[:row_count])
        ).telemetry.values
        rows = np.r_[: 9 * ROWS_PER_DAY, stop:row_count]
        np.testing.assert_array_equal(values[rows], telemetry.values[rows])


@pytest.mark.parametrize("factor", [1e-6, 1e-3, 8e3, 1e6])
@pytest.mark.parametrize("day_count", [1, 3, 8, 13])
def test_lasting_change_of_unit_converts_the_earlier_rows(factor, day_count):
    telemetry = create_telemetry()
    expected = telemetry.values * [factor, 1]
    telemetry.values[-day_count * ROWS_PER_DAY :, 0] *= factor
    cleaned = clean_telemetry(telemetry)
    np.testing.assert_allclose(cleaned.telemetry.values, expected, rtol=1e-5)
    expected_kinds = [DeviceFault.UNIT_CHANGE] if factor in (1e-6, 1e6) else []
    assert [fault.kind for fault in cleaned.faults] == expected_kinds


def test_newest_rows_are_an_overflow_until_three_of_them_confirm_the_level():
    telemetry, expected = create_telemetry(), create_telemetry().values[:, 0]
    telemetry.values[-2:, 0] = 4e9
    assert clean_telemetry(telemetry).telemetry.values[-1, 0] == expected[-3]
    telemetry.values[-3, 0] = 4e9
    assert clean_telemetry(telemetry).telemetry is telemetry


def test_forecasts_have_a_new_unit_from_its_first_row_and_the_history_within_a_day():
    telemetry, start = generate_office(1, 10, 1, 20), 9 * ROWS_PER_DAY
    expected = 1e6 * telemetry.values[:, 0]
    telemetry.values[start:, 0] = expected[start:]
    rows = list_poll_rows(telemetry, range(start, telemetry.row_count, 7))
    forecasts, faults = replay_rows(MANIFEST, telemetry, rows)
    ratios = [forecast.forecast for forecast in forecasts] / expected[start:]
    np.testing.assert_allclose(np.log10(ratios), 0, atol=1)
    np.testing.assert_allclose(clean_telemetry(telemetry).telemetry.values[:, 0], expected, 1e-5)
    assert faults == {DeviceFault.UNIT_CHANGE}


def test_two_rows_in_another_unit_are_bounded_from_the_next_row_on():
    telemetry, expected = create_telemetry(), create_telemetry().values
    telemetry.values[-3:-1, 0] *= 1e6
    expected[-3:-1, 0] = 3 * expected[:, 0].max()
    np.testing.assert_array_equal(clean_telemetry(telemetry).telemetry.values, expected)


@pytest.mark.parametrize("row_count", [1, 3, 24])
@pytest.mark.parametrize("later_row_count", [0, 5, 600])
def test_surge_to_eight_times_the_highest_load_survives(row_count, later_row_count):
    telemetry = create_telemetry()
    stop = telemetry.row_count - later_row_count
    surge = np.random.default_rng(0).uniform(6, 8, row_count) * telemetry.values[:, 0].max()
    telemetry.values[stop - row_count : stop, 0] = surge
    assert clean_telemetry(telemetry).telemetry is telemetry


@pytest.mark.parametrize(
    "factors", [np.full(900, 3.0), np.full(900, 0.3), np.geomspace(1, 30, 3000)]
)
def test_lasting_change_of_load_survives(factors):
    telemetry = create_telemetry()
    telemetry.values[-len(factors) :] *= factors[:, None]
    assert clean_telemetry(telemetry).telemetry is telemetry


def test_nightly_backup_on_an_idle_link_survives():
    rows = np.arange(7 * ROWS_PER_DAY + 1)
    load = np.where(rows % ROWS_PER_DAY < 6, 600, 0.3)
    load *= np.random.default_rng(0).lognormal(0, 0.1, len(rows))
    assert clean_telemetry(create_single_column(load)).faults == ()


def test_overflow_on_an_idle_link_is_removed_but_its_first_traffic_is_not():
    load = np.zeros(1000)
    load[[500, 900]] = 2.0**32, 5e6
    values = clean_telemetry(create_single_column(load)).telemetry.values
    assert values[900, 0] == np.nanmax(values) == 5e6


@pytest.mark.parametrize("run_length", [1, 2])
@pytest.mark.parametrize("earlier_rows", [[500], range(10, 2_000, 200)], ids=["one", "daily"])
def test_newest_underflow_is_removed_after_earlier_ones(earlier_rows, run_length):
    telemetry = create_telemetry(0, 7)
    target = telemetry.values[:, 0]
    expected_load = target[-run_length - 1]
    target[earlier_rows] = target[-run_length:] = 4.9e11
    assert (clean_telemetry(telemetry).telemetry.values[-run_length:, 0] == expected_load).all()


@pytest.mark.parametrize("run_length", [1, 4])
@pytest.mark.parametrize("period_row_count", [50, 247, ROWS_PER_DAY])
def test_underflows_are_removed_however_often_they_recur(period_row_count, run_length):
    telemetry, expected = create_telemetry(0, 7), create_telemetry(0, 7).values
    is_underflow = np.arange(telemetry.row_count) % period_row_count < run_length
    is_underflow[:10] = is_underflow[-10:] = False
    telemetry.values[is_underflow, 0] = 4.9e11
    cleaned = clean_telemetry(telemetry)
    assert {fault.kind for fault in cleaned.faults} == {DeviceFault.SPIKE}
    assert cleaned.telemetry.values[:, 0].max() <= expected[:, 0].max()
    np.testing.assert_array_equal(cleaned.telemetry.values[~is_underflow], expected[~is_underflow])


def test_idle_nights_and_weekends_are_no_fault():
    days = np.arange(21 * ROWS_PER_DAY) / ROWS_PER_DAY
    is_open = (days % 1 > 0.25) & (days % 1 < 0.9) & (days % 7 < 5)
    load = is_open * np.random.default_rng(0).lognormal(0, 2, len(days))
    assert clean_telemetry(create_single_column(load)).faults == ()


@pytest.mark.parametrize("offset", [-20, 0, 20])
def test_smooth_gauge_of_any_sign_is_no_fault(offset):
    load = offset + 10 * np.sin(np.arange(3000) * 2 * np.pi / ROWS_PER_DAY + 0.01)
    assert clean_telemetry(create_single_column(load)).faults == ()


@settings(max_examples=300)
@given(
    index=st.integers(0, 100),
    faults=st.lists(
        st.tuples(
            st.integers(1, 12),
            st.sampled_from(list(FAULTS)),
            st.integers(0, 1),
            st.integers(0, ROWS_PER_DAY - 1),
        ),
        min_size=1,
        max_size=4,
        unique_by=lambda fault: fault[0],
    ),
)
@example(index=74, faults=[(6, "kilobits", 0, 188)])  # A weekend.
@example(index=75, faults=[(10, "kilobits", 0, 85)])  # A Sunday, which is far below any workday.
@example(index=38, faults=[(4, "kilobits", 0, 51)])  # A workday with high peaks.
def test_mixture_of_faults_leaves_few_wrong_values_and_the_newest_day_intact(index, faults):
    telemetry, expected = create_telemetry(index, 28), create_telemetry(index, 28).values
    for slot, name, column, offset in faults:
        start = 2 * slot * ROWS_PER_DAY + offset
        inject_fault(telemetry.values, name, slice(start, start + ROWS_PER_DAY), column)
    faulty_values = telemetry.values.copy()

    values = clean_telemetry(telemetry).telemetry.values

    np.testing.assert_array_equal(telemetry.values, faulty_values)
    np.testing.assert_array_equal(values[-ROWS_PER_DAY:, 0], expected[-ROWS_PER_DAY:, 0])
    assert count_wrong_values(values[:, 0], expected[:, 0]) <= 12
    assert (np.nanmax(np.abs(values), axis=0) <= 100 * expected.max(axis=0)).all()
    assert np.mean((values == expected)[faulty_values == expected]) > 0.9


def test_two_busy_days_in_bits_are_removed():
    telemetry, expected = create_telemetry(91, 28), create_telemetry(91, 28).values
    for start in (5_460, 6_554):
        inject_fault(telemetry.values, "bits", slice(start, start + ROWS_PER_DAY), 0)
    values = clean_telemetry(telemetry).telemetry.values
    assert np.nanmax(values[:, 0]) <= 100 * expected[:, 0].max()


def test_recurring_events_on_an_idle_link_are_no_unit():
    load = np.random.default_rng(0).lognormal(np.log(0.002), 0.3, 28 * ROWS_PER_DAY)
    profile = 1_000 * 100 ** np.sin(np.linspace(0, np.pi, ROWS_PER_DAY)) ** 2
    for day in (3, 12, 22):
        load[day * ROWS_PER_DAY : (day + 1) * ROWS_PER_DAY] *= profile
    assert clean_telemetry(create_single_column(load)).faults == ()


def test_three_large_faults_of_one_column_are_removed():
    telemetry, expected = create_telemetry(9, 28), create_telemetry(9, 28).values
    faults = (843, "bits"), (5_209, "counter_with_resets"), (6_549, "wrapped_difference")
    for start, name in faults:
        inject_fault(telemetry.values, name, slice(start, start + ROWS_PER_DAY), 1)
    values = clean_telemetry(telemetry).telemetry.values
    assert np.nanmax(values[:, 1]) <= 100 * expected[:, 1].max()


def test_day_in_bits_is_removed_beside_a_counter_with_resets():
    telemetry, expected = create_telemetry(54, 28), create_telemetry(54, 28).values
    for start, name in ((2_987, "bits"), (4_616, "counter_with_resets")):
        inject_fault(telemetry.values, name, slice(start, start + ROWS_PER_DAY), 0)
    values = clean_telemetry(telemetry).telemetry.values
    assert count_wrong_values(values[:, 0], expected[:, 0]) <= 12


@settings(max_examples=200)
@given(
    levels=arrays(
        np.float32, st.integers(0, 40), elements=st.floats(width=32, allow_infinity=False)
    ),
    run_length=st.integers(1, 60),
    interval_seconds=st.sampled_from([0.1, 300.0, 3600.0, 604_800.0]),
    noise=st.sampled_from([0, 0.5]),
)
def test_any_values_give_a_result_without_infinities(levels, run_length, interval_seconds, noise):
    values = np.repeat(levels, run_length)
    with np.errstate(invalid="ignore"):  # For signaling NaNs.
        values = values * np.random.default_rng(0).uniform(1 - noise, 1, len(values))
    telemetry = replace(create_single_column(values), interval_seconds=interval_seconds)
    with np.errstate(over="raise", invalid="raise", divide="raise"):
        cleaned_values = clean_telemetry(telemetry).telemetry.values
    assert cleaned_values.shape == telemetry.values.shape
    assert not np.isinf(cleaned_values).any()


def test_simulated_device_sees_a_new_unit_only_from_later_origin_rows():
    telemetry, expected = create_telemetry(), create_telemetry().values
    training_row_count, change_row = 10 * ROWS_PER_DAY, 12 * ROWS_PER_DAY + 5
    telemetry.values[change_row:, 0] *= 1e6
    origin_rows = np.array([100, change_row - 1, change_row + ROWS_PER_DAY])

    views = CleanedViews(telemetry, training_row_count).generate_views(origin_rows)

    (earlier_view, earlier_rows), (later_view, later_rows) = views
    assert [earlier_rows.tolist(), later_rows.tolist()] == [[100, change_row - 1], [origin_rows[2]]]
    np.testing.assert_array_equal(earlier_view.telemetry.values, telemetry.values)
    later_values = later_view.telemetry.values[:2000]
    np.testing.assert_allclose(later_values, expected[:2000] * [1e6, 1], rtol=1e-5)
