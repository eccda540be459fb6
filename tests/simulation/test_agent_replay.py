"""In the whole test period, `evaluate` and `simulate` give the outputs of a running agent."""

import csv
import io
import json
from dataclasses import replace

import numpy as np
import pytest
import safetensors.numpy

from sparsefed import unflatten_slice
from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.forecast_stream import ForecastStream
from sparsefed.cli.main import main
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.scenario.definition import Scenario, load_scenario
from sparsefed.simulation.scenario.fleet_telemetry import FleetTelemetry
from sparsefed.telemetry.measurements import invert_log_scale
from sparsefed.telemetry.read_options import ReadOptions
from tests.simulation.test_agent_parity import MANIFEST, MODEL, WEIGHTS
from tools.cleaning_cost import generate_office

HORIZON_STEPS = 3
CAPACITY = 15.0


def format_lines(telemetry):
    rows = np.column_stack([telemetry.timestamps, telemetry.values])
    lines = [",".join(f"{value:.12g}" for value in row) + "\n" for row in rows]
    return [",".join(["timestamp", *telemetry.columns]) + "\n", *lines]


def emit_forecasts(directory, telemetry, first_row_count, weights=WEIGHTS):
    """Return the lines of an agent whose file starts with `first_row_count` rows, and grows."""
    return emit_line_forecasts(directory, format_lines(telemetry), first_row_count, weights)


def emit_line_forecasts(
    directory, lines, first_row_count, weights, manifest=MANIFEST, capacity=CAPACITY, **options
):
    path, output = directory / "agent.csv", io.StringIO()
    path.write_text("".join(lines[: first_row_count + 1]))
    credential = Credential("device", 0, 128, b"", (), "", 0, 100_000)
    agent = Agent(credential, manifest, MemoryStorage(), initial_weights=weights)
    host = ForecastHost(agent, path, ReadOptions(**options), output)
    arguments = agent.model, host.forecaster, host.source.get_telemetry
    host.stream = ForecastStream(
        ForecasterConfig.from_manifest(manifest), *arguments, capacity=capacity
    )
    for line in ["", *lines[first_row_count + 1 :]]:
        with path.open("a") as file:
            file.write(line)
        host.write_forecasts()
        while host.stream.update_calibration():
            pass
    return list(map(json.loads, output.getvalue().splitlines()))


@pytest.mark.parametrize(("day_count", "test_row_count"), [(1, 160), (4, 80), (29, 30)])
def test_every_output_equals_that_of_an_agent(tmp_path, day_count, test_row_count):
    telemetry = generate_office(1, day_count, 2, 20)
    row_count = telemetry.row_count - test_row_count
    telemetry.values[-20:, 0] *= 1_000
    telemetry.values[row_count + np.array([2, 4, 5, 8]), 0] = 2.0**32 - 1, np.nan, np.nan, -5
    lines = emit_forecasts(tmp_path, telemetry, row_count)
    rows = np.flatnonzero(~np.isnan(telemetry.values[:, 0]))[row_count - 1 :]
    check_replay(telemetry, row_count, rows, lines)


def check_replay(telemetry, training_row_count, rows, lines):
    model = BuiltInModel(Scenario(), MANIFEST, telemetry, training_row_count, tier=128)
    predictor = model.create_predictor(MODEL)
    surges = predictor.predict_surges(rows)
    outputs = {
        "forecast": invert_log_scale(predictor.predict(rows)),
        "upper_forecast": invert_log_scale(predictor.predict_uppers(rows)),
        "surge_probability": surges.probabilities,
        "surge": surges.flags.astype(int),
    }
    for name, values in outputs.items():
        np.testing.assert_allclose(values, [line[name] for line in lines], 1e-5, err_msg=name)
    expected = [line["congestion_probability"] for line in lines]
    np.testing.assert_allclose(predictor.predict_congestion(rows, CAPACITY), expected, atol=1e-4)
    forecasts = model.create_predictor(MODEL, is_final=False).predict(rows[::5])
    np.testing.assert_allclose(invert_log_scale(forecasts), outputs["forecast"][::5], 1e-5)


def test_rows_before_the_first_target_change_no_output(tmp_path):
    telemetry = generate_office(1, 3, 2, 20)
    telemetry.values[:400, 0], row_count = np.nan, telemetry.row_count - 20
    lines = emit_forecasts(tmp_path, telemetry, row_count)
    check_replay(telemetry, row_count, np.arange(row_count - 1, telemetry.row_count), lines)


def test_rows_before_the_first_target_do_not_change_the_cleaning(tmp_path):
    """They would make a history long enough for its outliers to be bounded."""
    telemetry = generate_office(1, 3, 2, 20)
    telemetry.values[:-40, 0], row_count = np.nan, telemetry.row_count - 10
    telemetry.values[-38, 0] = 1_000
    lines = emit_forecasts(tmp_path, telemetry, row_count)
    check_replay(telemetry, row_count, np.arange(row_count - 1, telemetry.row_count), lines)


@pytest.mark.parametrize("day_count", [2, 30])
def test_restarted_agent_gives_the_same_outputs(tmp_path, day_count):
    """Its first lines are for the last row that it had, and for a backlog of 9 rows."""
    telemetry = generate_office(2, day_count, 2, 20)
    row_count = telemetry.row_count - 50
    lines = emit_forecasts(tmp_path, replace(telemetry, values=telemetry.values[:-30]), row_count)
    file_lines = format_lines(telemetry)
    file_lines[-30:-21] = ["".join(file_lines[-30:-21])]
    restarted_lines = emit_line_forecasts(tmp_path, file_lines, row_count + 20, WEIGHTS)
    assert restarted_lines[0] == lines[-1]
    rows = np.arange(row_count - 1, telemetry.row_count)
    check_replay(telemetry, row_count, rows, lines + restarted_lines[1:])


@pytest.mark.parametrize("missing_column_count", [1, None])
def test_agent_runs_through_a_gap_at_the_start_of_the_test_period(tmp_path, missing_column_count):
    telemetry = generate_office(1, 3, 2, 20)
    row_count = telemetry.row_count - 60
    telemetry.values[row_count - 10 : row_count + 10, :missing_column_count] = np.nan
    lines = format_lines(telemetry)
    for row in np.flatnonzero(np.isnan(telemetry.values).all(axis=1)):
        lines[row + 1] = ""
    outputs = emit_line_forecasts(tmp_path, lines, row_count, WEIGHTS)
    check_replay(telemetry, row_count, np.arange(row_count + 10, row_count + 60), outputs[1:])


@pytest.mark.parametrize("weights", [None, WEIGHTS], ids=["regression", "network"])
@pytest.mark.parametrize("first_sample_count", [1, 2])
def test_partial_rows_give_the_outputs_of_whole_rows(tmp_path, weights, first_sample_count):
    """The agent starts when its last row has `first_sample_count` of its two samples."""
    telemetry = generate_office(1, 3, 2, 20)
    row_count = telemetry.row_count - 80
    early_lines, late_lines = (
        format_lines(replace(telemetry, start_time=start_time, values=factor * telemetry.values))
        for start_time, factor in [
            (telemetry.start_time - 60, 0.99),
            (telemetry.start_time + 60, 1.01),
        ]
    )
    lines = [line for pair in zip(early_lines, late_lines, strict=True) for line in pair][1:]
    sample_count = 2 * (row_count - 1) + first_sample_count
    outputs = emit_line_forecasts(tmp_path, lines, sample_count, weights, interval_seconds=300)
    assert len(outputs) == len(lines) - sample_count
    expected = emit_forecasts(tmp_path, telemetry, row_count, weights)
    for name in ("forecast", "upper_forecast", "surge_probability"):
        values = [line[name] for line in outputs[2 - first_sample_count :: 2]]
        np.testing.assert_allclose(values, [line[name] for line in expected], 1e-3, err_msg=name)


@pytest.fixture
def telemetry(tmp_path):
    """One device with 216 rows before the test period, and 72 in it."""
    rows = generate_office(1, 1, 2, 20)
    (tmp_path / "telemetry").mkdir()
    (tmp_path / "telemetry" / "a.csv").write_text("".join(format_lines(rows)))
    return rows


def test_evaluate_scores_the_forecasts_of_an_agent(tmp_path, telemetry, capsys):
    metadata = {"version": "7", "width": str(MANIFEST.widths[0]), "manifest": MANIFEST.to_json()}
    safetensors.numpy.save_file(unflatten_slice(MANIFEST, *MODEL), tmp_path / "weights", metadata)
    paths = ["--weights", str(tmp_path / "weights"), "--telemetry", str(tmp_path / "telemetry")]
    assert main(["evaluate", *paths, "--json", "--no-refit"]) == 0  # The option has no effect.
    scores = json.loads(capsys.readouterr().out)

    lines = [emit_forecasts(tmp_path, telemetry, row_count)[0] for row_count in (214, 215)]
    lines += emit_forecasts(tmp_path, telemetry, 216)[:-HORIZON_STEPS]
    errors = np.log1p([line["forecast"] for line in lines]) - np.log1p(telemetry.values[216:, 0])
    assert scores["quality"][0]["log_rmse"] == pytest.approx(np.sqrt(np.mean(errors**2)), 1e-5)
    assert scores["refit"]


def test_simulate_writes_the_forecasts_of_an_agent(tmp_path, telemetry):
    """The device is offline, so it has no version."""
    (path := tmp_path / "scenario.toml").write_text(
        "days = 0.01\ntelemetry.directory = 'telemetry'\nfleet.clock_skew_seconds = 0\n"
        "[[fleet.events]]\nkind = 'outage'\nat_day = 0\nduration_days = 1\n"
    )
    options = "--output-directory", str(tmp_path / "output"), "--write-forecasts"
    assert main(["simulate", str(path), *options]) == 0
    with (tmp_path / "output" / "forecasts.csv").open() as file:
        records = {row["timestamp"]: row for row in csv.DictReader(file)}
    capacity = float(np.quantile(telemetry.values[:216, 0], 0.9))
    lines = emit_line_forecasts(tmp_path, format_lines(telemetry), 216, None, capacity=capacity)
    for name in ("forecast", "congestion_probability"):
        values = [float(records[line["timestamp"]][name]) for line in lines[:-HORIZON_STEPS]]
        np.testing.assert_allclose(values, [line[name] for line in lines[:-HORIZON_STEPS]], 1e-4)


def test_every_evaluation_of_generated_telemetry_scores_the_forecasts_of_an_agent(tmp_path):
    (path := tmp_path / "scenario.toml").write_text(
        "days = 0.1\ntelemetry.history_days = 0.5\n"
        "[fleet]\ndevice_count = 1\nsite_count = 1\nclock_skew_seconds = 0\n"
        "[[fleet.events]]\nkind = 'outage'\nat_day = 0\nduration_days = 1\n"
    )
    assert main(["simulate", str(path), "--output-directory", str(tmp_path / "output")]) == 0
    report = json.loads((tmp_path / "output" / "report.json").read_text())

    fleet = FleetTelemetry(load_scenario(path))
    telemetry = fleet.load_device(0, 0)
    first_row = telemetry.count_rows_until(fleet.test_start_time) - HORIZON_STEPS
    manifest = create_manifest(ForecasterConfig(15_000, target_scale=1.0))
    lines = emit_line_forecasts(tmp_path, format_lines(telemetry), first_row + 1, None, manifest)
    rows = first_row + np.flatnonzero(~np.isnan(telemetry.values[first_row:, 0]))
    outcomes = np.append(telemetry.values[:, 0], [np.nan] * HORIZON_STEPS)[rows + HORIZON_STEPS]
    errors = np.log1p([line["forecast"] for line in lines]) - np.log1p(outcomes)
    expected = pytest.approx(np.sqrt(np.nanmean(errors**2)), 1e-5)
    assert [quality["log_rmse"] for quality in report["quality"]] == [expected] * 3
