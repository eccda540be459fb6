"""Real traffic with the shape of a telemetry fault is neither reported nor rewritten."""

from dataclasses import replace

import numpy as np
import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from tools.cleaning_cost import ROWS_PER_DAY, generate_office, replay_rows

START_ROW = 9 * ROWS_PER_DAY + 70
HOLIDAY_ROW_COUNT = 3 * ROWS_PER_DAY


def draw_noise(deviation, row_count=HOLIDAY_ROW_COUNT):
    return np.random.default_rng(0).lognormal(0, deviation, row_count)


# The idle and busy Mbit/s, the load from `START_ROW` on, and the client count if it changes.
SHAPES = {
    "steady_ramp": (1, 20, np.linspace(20, 300, 40), None),
    "uneven_ramp": (1, 20, 10 * draw_noise(0.5, 40).cumsum(), 20 + 3 * np.arange(40)),
    "slow_growth": (1, 20, np.geomspace(20, 900, HOLIDAY_ROW_COUNT), None),
    "line_rate": (1, 20, np.full(80, 300), None),
    "line_rate_for_days": (1, 20, 300 * draw_noise(1e-4), None),
    "uneven_line_rate": (1, 20, np.full(200, 287.3), None),
    "line_rate_and_client_limit": (1, 20, np.full(80, 300), 64),
    "shaper_below_the_peak": (1, 20, np.full(80, 10), None),
    "only_a_camera": (1, 20, np.full(HOLIDAY_ROW_COUNT, 4), 1),
    "camera_on_an_idle_link": (0.004, 0.004, 4 * draw_noise(0.02), None),
    "closure_for_a_day": (1, 20, np.zeros(ROWS_PER_DAY), 0),
    "closure_with_a_silent_client": (1, 20, np.zeros(HOLIDAY_ROW_COUNT), 1),
    "closure_with_keepalives": (1, 20, 0.001 * draw_noise(0.3), 1),
}


def generate_cleanings(telemetry):
    for row_count in range(START_ROW + 1, telemetry.row_count, 37):
        rows = replace(telemetry, values=telemetry.values[:row_count])
        yield rows, clean_telemetry(rows)


def assert_unchanged(telemetry):
    for rows, cleaned in generate_cleanings(telemetry):
        assert (cleaned.faults, cleaned.telemetry is rows) == ((), True), rows.row_count


@pytest.mark.parametrize("column_count", [1, 2])
@pytest.mark.parametrize("name", SHAPES)
def test_real_load_is_unchanged(name, column_count):
    idle_mbps, busy_mbps, load, client_count = SHAPES[name]
    for seed in range(3):
        telemetry = generate_office(seed, 16, idle_mbps, busy_mbps)
        rows = telemetry.values[START_ROW : START_ROW + len(load)]
        rows[:, 0] = load
        if client_count is not None:
            rows[:, 1] = client_count
        assert_unchanged(telemetry.select_columns(telemetry.columns[:column_count]))


@pytest.mark.parametrize("client_count", [0, 40, 64])
def test_client_count_that_stays_equal_is_unchanged(client_count):
    telemetry = generate_office(1, 16, 1, 0)
    telemetry.values[:, 1] = np.random.default_rng(0).poisson(40, telemetry.row_count)
    telemetry.values[START_ROW : START_ROW + 80, 1] = client_count
    assert_unchanged(telemetry)


def test_closure_is_unchanged_while_an_uncorrelated_column_varies():
    telemetry = generate_office(1, 16, 1, 20)
    telemetry.values[:, 1] = 40 * draw_noise(0.1, telemetry.row_count)
    telemetry.values[START_ROW : START_ROW + HOLIDAY_ROW_COUNT, 0] = 0
    assert_unchanged(telemetry)


def test_shaper_in_both_directions_is_unchanged():
    telemetry = generate_office(1, 16, 1, 20)
    telemetry.values[:, 1] = 0.1 * telemetry.values[:, 0] * draw_noise(0.2, telemetry.row_count)
    telemetry.values[START_ROW : START_ROW + 80] = 4, 1
    assert_unchanged(telemetry)


def test_nightly_job_behind_a_shaper_is_unchanged():
    telemetry = generate_office(1, 16, 1, 20)
    telemetry.values[np.arange(telemetry.row_count) % ROWS_PER_DAY < 48, 0] = 9.41
    assert_unchanged(telemetry)


def test_single_download_on_a_quiet_link_is_no_fault():
    telemetry = generate_office(1, 16)
    telemetry.values[START_ROW, 0] = 900
    assert not any(cleaned.faults for _, cleaned in generate_cleanings(telemetry))


@pytest.mark.parametrize("row_count", [1, 3])
@pytest.mark.parametrize("period_row_count", [ROWS_PER_DAY, 7 * ROWS_PER_DAY - 1])
def test_job_counts_fully_from_its_second_run(period_row_count, row_count):
    telemetry = generate_office(1, 16, 0.005, 0.01)
    for row in (1_000, 1_000 + period_row_count):
        telemetry.values[row : row + row_count, 0] = 400
    assert clean_telemetry(telemetry).telemetry is telemetry


@pytest.mark.parametrize("mbps", [0, 42])
def test_constant_day_hardly_changes_later_forecasts(mbps):
    def replay_forecasts(telemetry):
        rows = range(10 * ROWS_PER_DAY, 11 * ROWS_PER_DAY, 48)
        forecasts, _ = replay_rows(create_manifest(ForecasterConfig(15_000)), telemetry, rows)
        return np.log1p([forecast.forecast for forecast in forecasts])

    telemetry, expected = generate_office(1, 11, 1, 20), generate_office(1, 11, 1, 20)
    day = slice(8 * ROWS_PER_DAY, 9 * ROWS_PER_DAY)
    telemetry.values[day] = mbps, 0
    assert np.std(replay_forecasts(telemetry) - replay_forecasts(expected)) < 0.045
