"""The size of the forecasts before a job that recurs."""

import io
import json

import numpy as np
import pytest

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.schedule import Schedule
from sparsefed.protocol.credentials import Credential
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import ReadOptions
from tools.cleaning_cost import ROWS_PER_DAY, generate_office, replay_rows

HORIZON_STEPS = 3
START_ROW = 24  # 02:00.
WEEKDAYS = [day for day in range(21) if day % 7 < 5]


def create_telemetry(days, row_count=2, mbps=400, office_mbps=(0.05, 0.1), jitter=0):
    telemetry, generator = generate_office(1, 22, *office_mbps), np.random.default_rng(0)
    for day in days:
        start = day * ROWS_PER_DAY + START_ROW + generator.integers(-jitter, jitter + 1)
        telemetry.values[start : start + row_count, 0] += generator.normal(mbps, mbps / 20)
    return telemetry


def predict_start(telemetry, day, offset=0, **fields):
    row = day * ROWS_PER_DAY + START_ROW + offset - HORIZON_STEPS
    manifest = create_manifest(ForecasterConfig(15_000, **fields))
    return replay_rows(manifest, telemetry, range(row, row + 1))[0][0]


def assert_job_is_forecast(forecast, mbps=400):
    assert forecast.forecast == pytest.approx(mbps, rel=0.15)
    assert 1.1 * mbps < forecast.upper_forecast < 2 * mbps
    assert forecast.quantiles["0.5"] > 0.85 * mbps


@pytest.mark.parametrize("office_mbps", [(0, 0), (0.05, 0.1), (1, 10)], ids=str)
@pytest.mark.parametrize(
    "days",
    [range(21), [18, 19, 20], [7, 14], WEEKDAYS, [0, 2, 7, 9, 14, 16], {*range(21)} - {14, 19}],
    ids=["nightly", "new", "weekly", "weekdays", "twice_a_week", "skipped_runs"],
)
def test_job_is_forecast_at_its_size(days, office_mbps):
    assert_job_is_forecast(predict_start(create_telemetry(days, office_mbps=office_mbps), 21))


@pytest.mark.parametrize("forecaster_format", [1, 2, 3, 4])
@pytest.mark.parametrize("mbps", [5, 400])
def test_long_job_is_forecast_from_its_start_to_its_end(mbps, forecaster_format):
    telemetry = create_telemetry([0, 7, 14, 21], 24, mbps)
    before, *during, after = (
        predict_start(telemetry, 21, offset, forecaster_format=forecaster_format)
        for offset in (-2, 0, 3, 23, 27)
    )
    for forecast in during:
        assert_job_is_forecast(forecast, mbps)
    assert max(before.upper_forecast, after.forecast) < mbps / 5


@pytest.mark.parametrize("offset", [-12, 12])
@pytest.mark.parametrize("row_count", [2, 24])
@pytest.mark.parametrize(
    ("days", "change_day"), [(range(21), 20), (range(21), 19), ([0, 7, 14], 10)]
)
def test_job_is_forecast_from_its_second_run_after_a_daylight_saving_change(
    days, change_day, row_count, offset
):
    telemetry = create_telemetry(days, row_count)
    later_rows = telemetry.values[change_day * ROWS_PER_DAY :]
    later_rows[:] = np.roll(later_rows, offset, axis=0)
    assert_job_is_forecast(predict_start(telemetry, 21, offset))


@pytest.mark.parametrize("offset", [-12, 12])
def test_single_burst_an_hour_from_a_job_is_not_forecast(offset):
    telemetry = create_telemetry(range(22))
    telemetry.values[20 * ROWS_PER_DAY + START_ROW + offset, 0] = 400
    assert predict_start(telemetry, 21, offset).forecast < 20


@pytest.mark.parametrize(("days", "is_job"), [([7, 14], False), ([0, 7, 14], True)])
def test_load_that_is_not_rare_needs_three_runs(days, is_job):
    target = np.ones(22 * ROWS_PER_DAY, np.float32)
    target[np.multiply(days, ROWS_PER_DAY) + START_ROW] = 8
    rows = np.array([21 * ROWS_PER_DAY + START_ROW - HORIZON_STEPS])
    forecasts = Schedule(target, HORIZON_STEPS, ROWS_PER_DAY).raise_forecasts(rows, target[rows])
    assert forecasts.tolist() == [8 if is_job else 1]


def test_missing_rows_are_no_evidence_against_a_job():
    telemetry = create_telemetry([0, 7, 14])
    telemetry.values[14 * ROWS_PER_DAY : 15 * ROWS_PER_DAY] = np.nan
    assert_job_is_forecast(predict_start(telemetry, 21))


@pytest.mark.parametrize("offset", [-1, 0, 1, 2])
def test_upper_forecast_covers_a_job_whose_start_varies(offset):
    assert predict_start(create_telemetry(range(21), jitter=1), 21, offset).upper_forecast > 440


@pytest.mark.parametrize(
    ("days", "day"),
    [([20], 21), ([14], 21), (WEEKDAYS, 19), (range(18), 21)],
    ids=["once_yesterday", "once_last_week", "saturday", "cancelled"],
)
def test_job_that_is_not_due_is_not_forecast(days, day):
    assert predict_start(create_telemetry(days), day).forecast < 20


@pytest.mark.parametrize(
    ("day", "capacity", "is_congested"), [(21, 100, True), (21, 2_000, False), (20, 100, False)]
)
def test_due_job_above_the_capacity_is_likely_to_congest(day, capacity, is_congested):
    telemetry, row = create_telemetry([7, 14]), day * ROWS_PER_DAY + START_ROW - HORIZON_STEPS
    model = BuiltInModel(Scenario(), create_manifest(ForecasterConfig(15_000)), telemetry, row)
    [probability] = model.create_predictor(None).predict_congestion(np.array([row]), capacity)
    assert probability > 0.79 if is_congested else probability < 0.2


def test_smallest_tier_with_ten_columns_forecasts_a_weekly_job(tmp_path):
    path, output = tmp_path / "telemetry.csv", io.StringIO()
    telemetry = create_telemetry([7, 14])
    columns = ("downlink_mbps", *(f"feature_{index}" for index in range(9)))
    table = np.column_stack([telemetry.timestamps, telemetry.values[:, [0] + [1] * 9]])
    rows = table[: 21 * ROWS_PER_DAY + START_ROW - HORIZON_STEPS + 1]
    np.savetxt(path, rows, "%.10g", ",", header=",".join(["timestamp", *columns]), comments="")
    manifest = create_manifest(ForecasterConfig(15_000, columns[0], columns))
    agent = Agent(Credential("device", 0, 128, b"", (), "", 0, 100_000), manifest, MemoryStorage())
    ForecastHost(agent, path, ReadOptions(), output).write_forecasts()
    assert json.loads(output.getvalue())["forecast"] == pytest.approx(400, rel=0.15)


@pytest.mark.parametrize(
    ("run_count", "row_count", "first_row_share"),
    [(2, 6, 1), (4, 6, 1), (2, 24, 1), (2, 6, 0.4), (4, 6, 0.4)],
)
def test_running_job_is_not_forecast_above_its_size(run_count, row_count, first_row_share):
    generator, first_row = np.random.default_rng(0), run_count * ROWS_PER_DAY + 100
    rows = np.arange(first_row + row_count)
    noise = np.convolve(generator.normal(0, 0.2, len(rows)), 0.7 ** np.arange(20))[: len(rows)]
    levels = np.exp(np.sin(2 * np.pi * (rows - 130) / ROWS_PER_DAY) + noise)
    values = np.column_stack([levels / 2, np.rint(4 * levels)]).astype(np.float32)
    is_job = (rows - 100) % ROWS_PER_DAY < row_count
    values[is_job, 0] = generator.uniform(198, 202, is_job.sum())
    values[100::ROWS_PER_DAY, 0] *= first_row_share
    telemetry = Telemetry(1_769_990_400, 300, ("downlink_mbps", "client_count"), values)
    manifest = create_manifest(ForecasterConfig(15_000))
    lines = replay_rows(manifest, telemetry, range(first_row - HORIZON_STEPS, first_row + 2))[0]
    expected = [200 * first_row_share, *[200] * 4]
    assert [line.forecast for line in lines] == pytest.approx(expected, rel=0.05)
