"""`evaluate` and `simulate` must score the forecasts that an agent emits from the same rows."""

import io
import json
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from sparsefed.model.weights import compute_weights
from sparsefed.protocol.credentials import Credential
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.devices.cleaned_views import CleanedViews
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.telemetry.measurements import invert_log_scale
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.telemetry_faults import FAULTS, inject_fault
from tools.cleaning_cost import ROWS_PER_DAY, generate_office

MANIFEST = create_manifest(ForecasterConfig(15_000))
WEIGHTS = compute_weights(MANIFEST, np.zeros(MANIFEST.parameter_count, np.int8))
MODEL = WEIGHTS[: MANIFEST.shell_bounds[1]], 1
TRAINING_ROW_COUNT = 8 * ROWS_PER_DAY + 130
FAULTY_VALUES = [2.0**32 - 1, 2.0**31 - 1, -4e9, -5.0, 3e9]


def emit_forecast(directory, telemetry, row_count):
    """Return the forecast of a calibrated agent from the last of the first `row_count` rows."""
    path, output = directory / "telemetry.csv", io.StringIO()
    rows = np.column_stack([telemetry.timestamps, telemetry.values])[:row_count]
    header = ",".join(["timestamp", *telemetry.columns])
    np.savetxt(path, rows, "%.12g", ",", header=header, comments="")
    credential = Credential("device", 0, 128, b"", (), "", 0, 100_000)
    agent = Agent(credential, MANIFEST, MemoryStorage(), initial_weights=WEIGHTS)
    host = ForecastHost(agent, path, ReadOptions(), output)
    host.write_forecasts()
    while host.stream.update_calibration():
        pass
    first_line = json.loads(output.getvalue())
    with mock.patch.object(type(agent.model), "version", 1):  # A version repeats the last row.
        [line] = host.stream.poll()
    assert line.origin_timestamp == first_line["origin_timestamp"]
    return line.forecast


def simulate_forecast(telemetry, training_row_count, row_count):
    model = BuiltInModel(Scenario(), MANIFEST, telemetry, training_row_count, tier=128)
    predictor = model.create_predictor(MODEL)
    return invert_log_scale(predictor.predict(np.array([row_count - 1])))[0]


@pytest.mark.parametrize("day_count", [8, 36])
@pytest.mark.parametrize("value", [None, 2.0**32 - 1])
def test_first_forecast_equals_that_of_an_agent(tmp_path, day_count, value):
    telemetry, row_count = generate_office(1, day_count + 1, 2, 20), day_count * ROWS_PER_DAY + 130
    telemetry.values[: row_count - 28 * ROWS_PER_DAY - 1 if day_count > 28 else 0, 0] *= 0.2
    if value:
        telemetry.values[row_count - 1, 0] = value
    expected = emit_forecast(tmp_path, telemetry, row_count)
    assert simulate_forecast(telemetry, row_count, row_count) == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("value", FAULTY_VALUES)
def test_forecast_from_a_faulty_test_row_equals_that_of_an_agent(tmp_path, value):
    telemetry, row_count = generate_office(1, 9, 2, 20), TRAINING_ROW_COUNT + 5
    telemetry.values[row_count - 1, 0] = value
    forecast = simulate_forecast(telemetry, TRAINING_ROW_COUNT, row_count)
    assert forecast == pytest.approx(emit_forecast(tmp_path, telemetry, row_count), rel=1e-4)


@pytest.mark.parametrize("name", [*FAULTS, "single_rows"])
def test_each_origin_sees_the_rows_that_an_agent_has_cleaned(name):
    telemetry, start = generate_office(2, 6, 2, 20), 4 * ROWS_PER_DAY
    if name in FAULTS:
        inject_fault(telemetry.values, name, slice(start + 7, start + 7 + ROWS_PER_DAY), 0)
    else:
        telemetry.values[start + 3 : start + 500 : 100, 0] = FAULTY_VALUES
        telemetry.values[start + 50 : start + 53, 0] = 4e9
    origin_rows = np.arange(start - 1, telemetry.row_count)
    for history, view_rows in CleanedViews(telemetry, start).generate_views(origin_rows):
        view = history.telemetry
        for row_count in view_rows + 1:
            rows = clean_telemetry(replace(telemetry, values=telemetry.values[:row_count]))
            assert np.array_equal(view.values[:row_count], rows.telemetry.values, equal_nan=True)
            assert view.recorded_ranges == rows.telemetry.recorded_ranges


def test_faults_are_not_scored_but_a_bounded_crowd_is():
    telemetry, row = generate_office(1, 10, 2, 20), TRAINING_ROW_COUNT + 40
    telemetry.values[row + 100 : row + 110, 0] = 50_000
    expected = telemetry.values.copy()
    telemetry.values[[500, row], 0] = 2.0**32 - 1
    expected[[500, row], 0] = expected[[499, row - 1], 0]
    views = CleanedViews(telemetry, TRAINING_ROW_COUNT)
    np.testing.assert_array_equal(views.get_scored_telemetry().values, expected)


def test_due_job_keeps_its_flag_under_a_fleet_threshold():
    telemetry, job_row = generate_office(1, 10, 2, 20), 9 * ROWS_PER_DAY + 30
    telemetry.values[np.random.default_rng(0).random(telemetry.row_count) < 0.08, 0] += 150
    telemetry.values[np.isin(np.arange(telemetry.row_count) % ROWS_PER_DAY, [30, 31]), 0] = 2_000
    model = BuiltInModel(Scenario(), MANIFEST, telemetry, TRAINING_ROW_COUNT, tier=128)
    predictor = model.create_predictor(MODEL)
    surges = predictor.predict_surges(np.array([job_row - 3]))
    assert surges.select_flags(None).tolist() == surges.select_flags(0.95).tolist() == [True]


def test_job_is_not_forecast_from_rows_that_an_agent_has_dropped(tmp_path):
    telemetry = replace(generate_office(1, 78, 2, 20), interval_seconds=60)
    row_count, week_row_count = telemetry.row_count - 10, 7 * 1_440
    for start in row_count + 2 - week_row_count * np.array([1, 2]):
        telemetry.values[start : start + 30, 0] = 2_000 + np.arange(30)
    expected = emit_forecast(tmp_path, telemetry, row_count)
    assert simulate_forecast(telemetry, row_count, row_count) == pytest.approx(expected, rel=1e-4)


def test_rows_without_faults_are_not_cleaned_one_by_one_beyond_the_row_limit():
    telemetry = generate_office(1, 5, 2, 20)
    views = CleanedViews(telemetry, telemetry.row_count - 120, row_limit=1_000)
    with mock.patch.object(views, "_clean_rows", wraps=views._clean_rows) as clean_rows:
        views.get_scored_telemetry()
    assert clean_rows.call_count < 20
