"""Compares `congestion` with a direct implementation of its definition."""

from dataclasses import replace

import numpy as np
import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
from sparsefed.simulation.evaluation.quality import QualityRecorder, summarize_quality
from sparsefed.simulation.report.summary import describe_benefits
from sparsefed.simulation.scenario.definition import EvaluationSection, Scenario, TelemetrySection
from sparsefed.simulation.scenario.traffic import START_TIME, generate_telemetry

HORIZON_STEPS = 3
TRAINING_ROW_COUNT = 3 * 288


def create_fleet():
    fleet = [generate_telemetry(3, index, index, day_count=5) for index in range(3)]
    for index, telemetry in enumerate(fleet):
        telemetry.values[np.random.default_rng(index).random(telemetry.row_count) < 0.05] = np.nan
    return fleet


def score_fleet(fleet, scenario):
    """Each device is a shard. The fleet knows the outcome, and `alone` forecasts a constant."""
    shards = []
    for index, telemetry in enumerate(fleet):
        logs = np.log1p(telemetry.values[:, 0])
        recorder = QualityRecorder(scenario, START_TIME + 300 * (TRAINING_ROW_COUNT - 0.5))
        alone = DevicePredictor(lambda rows: np.zeros(len(rows)))
        recorder.add_device(str(index), "site", 128, telemetry, alone)
        oracle = DevicePredictor(lambda rows, logs=logs: logs[rows + HORIZON_STEPS])
        recorder.record_final(1.0, str(index), oracle)
        shards.append(recorder.sums)
    return summarize_quality(shards)


def list_rows(telemetry, quantile):
    """Yield whether each test row is congested, and the scores of all reactive rules."""
    target = telemetry.values[:, 0].astype(float)
    capacity = np.quantile([value for value in target[:TRAINING_ROW_COUNT] if value > 0], quantile)
    loads, rates = np.nan_to_num(target / capacity), np.tile([0.7, 0.5, 0.3, 0.15, 0.05, 0.02], 2)
    means = np.zeros(12)
    for row, outcome in enumerate(target[HORIZON_STEPS:]):
        means += rates * (np.repeat([loads[row], min(loads[row], 1.5)], 6) - means)
        if row + HORIZON_STEPS >= TRAINING_ROW_COUNT and not np.isnan(target[row] + outcome):
            maxima = [loads[row + 1 - count : row + 1].max() for count in (1, 2, 3, 6)]
            yield outcome > capacity, *maxima, *means


@pytest.mark.parametrize("quantile", [0.7, 0.9])
def test_congested_minutes_follow_their_definition(quantile):
    fleet, section = create_fleet(), TelemetrySection(capacity_quantile=quantile)
    scores = score_fleet(fleet, Scenario(telemetry=section, evaluation=EvaluationSection(256, 50)))
    is_congested, *rules = np.transpose([row for t in fleet for row in list_rows(t, quantile)])
    never, narrow_count = 1440 * is_congested.mean(), round(0.9 * len(is_congested))
    reactive_count = min(is_congested[np.argsort(rule)[:narrow_count]].sum() for rule in rules)
    minutes = scores["congestion"]
    assert minutes["never"] == pytest.approx(never)
    assert minutes["alone"] == pytest.approx(0.9 * never)  # Equal scores widen at random.
    assert minutes["fleet"] == pytest.approx(max(never - 144, 0), abs=1e-6)
    assert minutes["reactive"] == pytest.approx(1440 * reactive_count / len(is_congested), abs=1)
    gains = scores["quality"][-1]["gain"], scores["baselines"]["alone"]["gain"]
    assert scores["training_gain"] == gains[0] - gains[1]
    assert f"{minutes['reactive']:.1f} with the best reactive" in [*describe_benefits(scores)][1]


def test_device_without_an_earlier_load_has_no_capacity():
    fleet = create_fleet()
    idle = replace(fleet[0], values=fleet[0].values.copy())
    idle.values[:TRAINING_ROW_COUNT] = 0
    expected = score_fleet(fleet, Scenario())["congestion"]
    assert score_fleet([*fleet, idle], Scenario())["congestion"] == expected
    assert set(score_fleet([idle], Scenario())["congestion"].values()) == {None}


def test_load_that_is_constant_at_the_capacity_is_unlikely_to_exceed_it():
    telemetry, manifest = create_fleet()[0], create_manifest(ForecasterConfig(15_000))
    telemetry.values[:, 0] = capacity = 4
    row = telemetry.row_count - 1
    predictor = BuiltInModel(Scenario(), manifest, telemetry, row).create_predictor(None)
    assert predictor.predict_congestion(np.array([row]), capacity)[0] < 0.1
