"""Compares the report's figures with direct, row-by-row implementations of their definitions."""

import csv
import math
from datetime import datetime

import msgspec
import numpy as np
import pytest

from sparsefed.forecasting.surge.flag import Surges
from sparsefed.simulation.evaluation.baselines import fit_ridge, predict_persistence
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
from sparsefed.simulation.evaluation.quality import (
    QualityRecorder,
    QualitySums,
    select_evaluated_devices,
    select_forecast_devices,
    summarize_quality,
)
from sparsefed.simulation.evaluation.surge_metrics import (
    ScoreHistogram,
    SurgeSums,
    summarize_surges,
)
from sparsefed.simulation.scenario.definition import EvaluationSection, FleetSection, Scenario
from sparsefed.simulation.scenario.traffic import START_TIME, generate_telemetry

HORIZON_STEPS = 3
TRAINING_ROW_COUNT = 8 * 288
TEST_START_TIME = START_TIME + 300 * (TRAINING_ROW_COUNT - 0.5)
TIERS = (128, 128, 256, 512)


@pytest.fixture(scope="module")
def fleet():
    fleet = [generate_telemetry(3, index, index, day_count=11) for index in range(len(TIERS))]
    for index, telemetry in enumerate(fleet):
        telemetry.values[np.random.default_rng(index).random(telemetry.row_count) < 0.1] = np.nan
    return fleet


def flag_even_rows(rows):
    return Surges(np.where(rows % 2 == 0, 0.5, 0.125), rows % 2 == 0)


def create_oracle(telemetry):
    """Return a model that underestimates every row by 0.25."""
    return DevicePredictor(
        lambda rows: np.log1p(telemetry.values[rows + HORIZON_STEPS, 0]) - 0.25, flag_even_rows
    )


def create_persistence(telemetry):
    return DevicePredictor(
        lambda rows: predict_persistence(telemetry.values[:, 0], rows), flag_even_rows
    )


def record_devices(fleet, indices, scenario=None, create_model=create_oracle):
    recorder = QualityRecorder(scenario or Scenario(), TEST_START_TIME)
    for index in indices:
        persistence = create_persistence(fleet[index])
        recorder.add_device(f"ap{index}", f"site{index}", TIERS[index], fleet[index], persistence)
        recorder.record_quality(0.0, f"ap{index}", persistence)
        recorder.record_final(1.0, f"ap{index}", create_model(fleet[index]))
    return recorder


def list_test_rows(telemetry):
    """Return `(row, persistence error, is_onset)` for each test row whose origin row exists."""
    target = telemetry.values[:, 0].astype(float)
    margin = np.nanmean(target[:TRAINING_ROW_COUNT])
    rows = []
    for row in range(TRAINING_ROW_COUNT, len(target)):
        origin = row - HORIZON_STEPS
        if not math.isnan(target[row] + target[origin]):
            recent = [value for value in target[origin - 20 : origin + 1] if not math.isnan(value)]
            error = math.log1p(target[origin]) - math.log1p(target[row])
            rows.append((row, error, target[row] > 2 * max(recent[-3:]) + margin))
    return rows


def compute_rmse(errors):
    return math.sqrt(np.mean(np.square(errors)))


def test_errors_follow_their_definitions(fleet):
    report = summarize_quality([record_devices(fleet, range(4)).sums])
    by_device = [list_test_rows(telemetry) for telemetry in fleet]
    rows = [row for device_rows in by_device for row in device_rows]
    start, end = report["quality"]

    persistence = report["baselines"]["persistence"]
    assert persistence["log_rmse"] == pytest.approx(compute_rmse([row[1] for row in rows]))
    onset_errors = [error for _, error, is_onset in rows if is_onset]
    assert persistence["onset_log_rmse"] == pytest.approx(compute_rmse(onset_errors))
    tier_errors = [error for _, error, _ in by_device[0] + by_device[1]]
    assert persistence["tiers"]["128"]["log_rmse"] == pytest.approx(compute_rmse(tier_errors))
    device_errors = [compute_rmse([row[1] for row in device_rows]) for device_rows in by_device]
    assert persistence["worst_sites"]["sites"] == [f"site{np.argmax(device_errors)}"]

    assert start == persistence | {"day": 0.0}
    assert (end["log_rmse"], end["onset_log_rmse"]) == pytest.approx((0.25, 0.25), rel=1e-5)
    assert report["surges"]["onset_count"] == len(onset_errors)

    regression = report["baselines"]["regression"]
    assert end["gain"] == pytest.approx(1 - end["log_rmse"] / regression["log_rmse"])
    tier_gain = 1 - 0.25 / regression["tiers"]["256"]["log_rmse"]
    assert end["tiers"]["256"]["gain"] == pytest.approx(tier_gain, rel=1e-4)
    assert (start["worse_device_count"], end["worse_device_count"]) == (4, 0)


def test_flag_on_an_accurate_model_beats_the_baselines(fleet):
    def create_model(telemetry):
        return DevicePredictor(create_oracle(telemetry).predict)

    surges = summarize_quality([record_devices(fleet, range(4), None, create_model).sums])["surges"]
    assert surges["onset_recall"] > 0.9
    assert surges["false_alarms_per_day"] < 1
    assert 300 <= surges["median_lead_seconds"] <= 900
    assert surges["baselines"].keys() == {"persistence", "ridge"}
    assert all(baseline["onset_recall"] < 0.5 for baseline in surges["baselines"].values())


def test_surge_figures_follow_their_definitions(fleet):
    report = summarize_quality([record_devices(fleet, range(4)).sums])
    rows, _, is_onset = np.array([row for t in fleet for row in list_test_rows(t)]).T
    flags, surges = (rows - HORIZON_STEPS) % 2 == 0, report["surges"]
    assert surges["onset_recall"] == pytest.approx(flags[is_onset == 1].mean())
    assert surges["false_alarms_per_day"] == pytest.approx(288 * np.mean(flags & (is_onset == 0)))
    assert 300 <= surges["median_lead_seconds"] <= 900
    assert surges["baselines"].keys() == {"persistence", "ridge"}
    assert report["surges_alone"]["upper_forecast_coverage"] == pytest.approx(0.9, abs=0.02)


def test_serialized_shards_merge_to_the_same_report(fleet):
    expected = summarize_quality([record_devices(fleet, range(4)).sums])
    encoded = [
        msgspec.json.encode(record_devices(fleet, part).sums) for part in ([3, 1], [], [0, 2])
    ]
    report = summarize_quality([msgspec.json.decode(data, type=QualitySums) for data in encoded])
    for name in ("quality", "baselines"):
        assert report[name] == expected[name]
    for name in ("onset_recall", "false_alarms_per_day", "median_lead_seconds"):
        assert report["surges"][name] == pytest.approx(expected["surges"][name])


def test_baseline_is_scored_with_its_best_level_at_the_flags_false_alarm_count():
    is_onset = np.array([True, False, True, False, True, False])
    histograms = {"good": ScoreHistogram(), "bad": ScoreHistogram()}
    histograms["good"].add_scores(np.array([5.0, 4, 3, 2, 1, 0]), is_onset)
    histograms["bad"].add_scores(np.array([0.0, 1, 2, 3, 4, 5]), is_onset)
    sums = SurgeSums(2.0, onset_count=3, false_alarm_count=1, histograms={"ridge": histograms})
    ridge = summarize_surges([sums])["baselines"]["ridge"]
    assert ridge == {"onset_recall": pytest.approx(2 / 3), "false_alarms_per_day": 0.5}


def test_ridge_equals_an_augmented_least_squares_fit():
    telemetry = generate_telemetry(3, 0, 0, day_count=3)
    training_row_count = 576
    logs = np.log1p(telemetry.values.astype(float))
    training_logs = logs[:training_row_count]
    features = (logs - training_logs.mean(axis=0)) / training_logs.std(axis=0)

    def build_inputs(rows):
        lags = [features[np.maximum(rows - lag, 0)] for lag in range(12)]
        angles = 2 * np.pi * rows / 288
        return np.column_stack([*lags, np.sin(angles), np.cos(angles), np.ones(len(rows))])

    def fit_and_predict(training_rows, penalty, rows):
        inputs = np.vstack([build_inputs(training_rows), math.sqrt(penalty) * np.eye(26, 27)])
        outputs = np.concatenate([logs[training_rows + HORIZON_STEPS, 0], np.zeros(26)])
        return build_inputs(rows) @ np.linalg.lstsq(inputs, outputs)[0]

    rows = np.arange(training_row_count - HORIZON_STEPS)
    fitted, held_out = np.split(rows, [3 * len(rows) // 4])
    outcomes = logs[held_out + HORIZON_STEPS, 0]
    penalty = min(
        (1, 10, 100, 1000),
        key=lambda penalty: compute_rmse(fit_and_predict(fitted, penalty, held_out) - outcomes),
    )
    test_rows = np.arange(training_row_count, 800)
    predict = fit_ridge(telemetry, "downlink_mbps", HORIZON_STEPS, training_row_count)
    expected = fit_and_predict(rows, penalty, test_rows).clip(min=0)
    assert predict(test_rows) == pytest.approx(expected, abs=1e-5)


def test_forecasts_file_covers_every_test_row_also_with_a_row_sample(fleet, tmp_path):
    recorder = record_devices(fleet, [2], Scenario(evaluation=EvaluationSection(row_count=50)))
    assert recorder.sums.by_day[1.0][0].row_count == 50
    recorder.write_forecasts(tmp_path / "forecasts.csv", [("ap2", create_persistence(fleet[2]))])
    with (tmp_path / "forecasts.csv").open() as file:
        records = list(csv.DictReader(file))

    rows = np.array([row for row, _, _ in list_test_rows(fleet[2])])
    assert {record["device_id"] for record in records} == {"ap2"}
    times = [datetime.fromisoformat(record["timestamp"]).timestamp() for record in records]
    assert times == fleet[2].timestamps[rows].tolist()
    forecasts = [float(record["forecast"]) for record in records]
    assert forecasts == pytest.approx(fleet[2].values[rows - HORIZON_STEPS, 0], rel=1e-5)
    expected = [("0.125", "0") if (row - HORIZON_STEPS) % 2 else ("0.5", "1") for row in rows]
    assert [(record["surge_probability"], record["surge"]) for record in records] == expected


@pytest.mark.parametrize("missing_rows", [slice(TRAINING_ROW_COUNT), slice(None)])
def test_device_without_history_and_diverged_model_give_valid_json(missing_rows):
    telemetry = generate_telemetry(3, 0, 0, day_count=9)
    telemetry.values[missing_rows] = np.nan
    recorder = QualityRecorder(Scenario(), TEST_START_TIME)
    recorder.add_device("ap0", "site0", 128, telemetry, create_persistence(telemetry))
    diverged = DevicePredictor(lambda rows: np.full(len(rows), np.nan), flag_even_rows)
    recorder.record_final(1.0, "ap0", diverged)
    report = summarize_quality([recorder.sums])
    assert msgspec.json.decode(msgspec.json.encode(report)) == report
    error = report["quality"][0]["log_rmse"]
    assert error is None if missing_rows.stop is None else error > 50


def test_samples_are_evenly_spaced_and_nested():
    scenario = Scenario(
        fleet=FleetSection(device_count=5120), evaluation=EvaluationSection(device_count=512)
    )
    assert select_evaluated_devices(scenario) == list(range(0, 5120, 10))
    assert select_forecast_devices(scenario) == list(range(0, 5120, 20))
    assert select_evaluated_devices(Scenario(fleet=FleetSection(device_count=3))) == [0, 1, 2]


def test_device_id_stays_text_in_a_spreadsheet(fleet, tmp_path):
    recorder = QualityRecorder(Scenario(), TEST_START_TIME)
    recorder.add_device("=SUM(1,2)", "site0", 128, fleet[0], create_persistence(fleet[0]))
    recorder.write_forecasts(
        tmp_path / "forecasts.csv", [("=SUM(1,2)", create_persistence(fleet[0]))]
    )
    assert (tmp_path / "forecasts.csv").read_text().splitlines()[1].startswith('"\'=SUM(1,2)",')
