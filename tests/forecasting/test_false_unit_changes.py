"""Real loads that move by the factor of a unit."""

import io
import json

import numpy as np
import pytest

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from sparsefed.protocol.credentials import Credential
from sparsefed.telemetry.read_options import ReadOptions
from tools.cleaning_cost import ROWS_PER_DAY, generate_office, replay_rows

MANIFEST = create_manifest(ForecasterConfig(15_000))
HOLIDAY_ROW = 8 * ROWS_PER_DAY


def create_holiday(has_fewer_clients):
    telemetry = generate_office(1, 11, 2, 20)
    telemetry.values[HOLIDAY_ROW:, 0] /= 1_000
    if has_fewer_clients:
        telemetry.values[HOLIDAY_ROW:, 1] //= 8
    return telemetry


def create_opening(open_row_count, day_count=11):
    """An empty office comes into use. Its nightly job is due 2 rows after the last one."""
    telemetry = generate_office(1, day_count, 0.02, 0)
    telemetry.values[-open_row_count:, 0] *= 400
    telemetry.values[:, 1] = 3
    telemetry.values[np.isin(np.arange(telemetry.row_count) % ROWS_PER_DAY, [1, 2, 3]), 0] = 20
    return telemetry


def assert_first_row_is_scaled(telemetry, factor):
    value = clean_telemetry(telemetry).telemetry.values[0, 0]
    assert value == pytest.approx(factor * telemetry.values[0, 0])


@pytest.mark.parametrize("hour_count", [0.25, 1, 3, 6, 11])
def test_first_hours_of_a_holiday_are_forecast_at_its_level(hour_count):
    telemetry, row = create_holiday(False), HOLIDAY_ROW + int(12 * hour_count)
    [line], _ = replay_rows(MANIFEST, telemetry, [row])
    assert line.forecast < 2 * telemetry.values[row - 3 : row + 4, 0].max()


@pytest.mark.parametrize("has_fewer_clients", [True, False])
def test_holiday_is_no_change_of_unit(has_fewer_clients):
    assert clean_telemetry(create_holiday(has_fewer_clients)).faults == ()


@pytest.mark.parametrize("divisor", [300, 1_000, 20_000])
@pytest.mark.parametrize("first_day", [0, 8])
def test_holiday_is_no_fault_on_any_day_of_it_or_after_it(first_day, divisor):
    telemetry = generate_office(1, 16, 2, 20)
    telemetry.values[first_day * ROWS_PER_DAY : (first_day + 4) * ROWS_PER_DAY, 0] /= divisor
    for row_count in range(1, telemetry.row_count, 47):
        rows = telemetry.select_rows_until(telemetry.timestamps[row_count])
        assert clean_telemetry(rows).faults == ()


def test_new_unit_on_a_weekend_is_converted():
    telemetry = generate_office(1, 14, 2, 20)
    telemetry.values[12 * ROWS_PER_DAY :, 0] /= 1_000
    assert_first_row_is_scaled(telemetry, 1e-3)


def test_job_that_keeps_its_size_refutes_a_change_of_unit():
    assert_first_row_is_scaled(create_opening(ROWS_PER_DAY + 12), 1)


def test_false_change_of_unit_keeps_the_bounds_of_the_recorded_rows():
    telemetry = create_opening(ROWS_PER_DAY - 24)  # The job has not run since.
    [line], faults = replay_rows(MANIFEST, telemetry, [telemetry.row_count - 1])
    assert not faults
    assert clean_telemetry(telemetry).telemetry.recorded_ranges
    limit = 3.0001 * telemetry.values[:, 0].max()
    assert max(line.forecast, line.upper_forecast, line.regression_forecast) <= limit


def test_smallest_tier_keeps_the_bound_for_the_rows_of_its_schedule(tmp_path):
    """It cleans the target of all rows alone, without the client count that refutes the change."""
    telemetry, path = create_opening(ROWS_PER_DAY - 24, day_count=29), tmp_path / "telemetry.csv"
    telemetry.values[24 - ROWS_PER_DAY :, 1] = 30
    table = np.column_stack([telemetry.timestamps, telemetry.values])
    header, output = ",".join(["timestamp", *telemetry.columns]), io.StringIO()
    np.savetxt(path, table, "%.10g", ",", header=header, comments="")
    agent = Agent(Credential("device", 0, 128, b"", (), "", 0, 100_000), MANIFEST, MemoryStorage())
    ForecastHost(agent, path, ReadOptions(), output).write_forecasts()
    assert json.loads(output.getvalue())["forecast"] <= 3.0001 * telemetry.values[:, 0].max()


@pytest.mark.parametrize(("factor", "client_factor"), [(1e3, 4), (1e6, 20)])
def test_new_unit_in_a_busier_week_is_converted(factor, client_factor):
    telemetry = generate_office(1, 11, 2, 20)
    telemetry.values[HOLIDAY_ROW:] *= [factor, client_factor]
    assert_first_row_is_scaled(telemetry, factor)
