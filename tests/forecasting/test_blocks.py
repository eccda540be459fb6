from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from sparsefed.access_point.guarded_predictor import GuardedPredictor
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.blocks import History, generate_blocks
from sparsefed.forecasting.designs import DESIGNS
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.series import compute_row_weights, create_signals, create_updated_series
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import list_origin_rows

CONFIG = ForecasterConfig(15_000)
MANIFEST = create_manifest(CONFIG)
WEIGHTS = compute_weights(MANIFEST, np.ones(MANIFEST.shell_bounds[1], np.int8))
MODEL = SimpleNamespace(
    version=1,
    shell_count=1,
    is_usable=True,
    is_training=False,
    training_slice=None,
    get_weights=WEIGHTS.copy,
)


def list_refits(telemetry, rows, row_limit):
    """Return, for each of `rows`, the times of the first and the last row of its fit."""
    history = History(telemetry, row_limit, telemetry.values[:, 0], row_limit)
    return [
        tuple(block.telemetry.timestamps[[0, block.first_row]])
        for block, block_rows in generate_blocks(CONFIG, history, rows)
        for _ in block_rows
    ]


@pytest.mark.parametrize("row_limit", [29, 673, 2_500])
def test_refits_depend_neither_on_later_rows_nor_on_dropped_ones(row_limit):
    telemetry, rows = generate_telemetry(1, 1, 1, day_count=11), np.arange(2_300, 3_100)
    telemetry.values[2_400:2_520], telemetry.values[2_900:] = np.nan, 50 * telemetry.values[2_900:]
    expected = []
    for row in rows:
        known = replace(telemetry, values=telemetry.values[: row + 1]).select_newest_rows(row_limit)
        expected += list_refits(known, np.array([known.row_count - 1]), row_limit)
    assert list_refits(telemetry, rows, row_limit) == expected


def test_new_peak_is_fitted_at_once_and_usual_rows_are_not():
    telemetry, rows = generate_telemetry(1, 1, 1, day_count=11), np.arange(2_600, 3_100)
    assert len(set(list_refits(telemetry, rows, 8_064))) <= 4
    telemetry.values[2_901, 0] = 3 * np.nanmax(telemetry.values[:, 0])
    assert list_refits(telemetry, np.array([2_901]), 8_064)[0][1] == telemetry.timestamps[2_901]


def test_updated_regression_equals_a_ridge_fit_to_the_known_outcomes():
    design, horizon, row_count = DESIGNS[1], 3, 600
    telemetry = generate_telemetry(1, 1, 1, day_count=2.5)
    telemetry.values[650:655] = np.nan
    series, fit = create_updated_series(design, telemetry, horizon, row_count, None)
    signals = create_signals(telemetry, horizon, fit.statistics.scaling)
    regressors, target = design.regression.compute_regressors(signals), signals.target
    for row in range(row_count - 1, telemetry.row_count):
        rows = list_origin_rows(telemetry.values[: row + 1, 0], horizon)
        inputs = regressors[:, rows].astype(float)
        weighted = inputs * compute_row_weights(rows - fit.last_row, 288)
        matrix = weighted @ inputs.T + design.regression.penalties[0] * np.eye(len(inputs))
        coefficients = np.linalg.solve(matrix, weighted @ (target[rows + horizon] - target[rows]))
        expected = target[row] + coefficients @ regressors[:, row]
        assert series.linear_forecasts[row] == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("interval_seconds", [5, 300, 3_600])
def test_passed_on_fits_change_no_output_after_revised_rows_and_gaps(interval_seconds):
    telemetry = generate_telemetry(1, 1, 1, day_count=8)
    telemetry = replace(telemetry, start_time=0, interval_seconds=interval_seconds)
    telemetry.values[2_049:2_066] = np.nan

    def create_predictor():
        forecaster = Forecaster(MANIFEST, lambda: known)
        return GuardedPredictor(CONFIG, MODEL, forecaster, lambda: known, false_alarms_per_day=50)

    def predict_last_row(predictor):
        [outputs] = predictor.generate_outputs(np.array([known.row_count - 1]))
        surges = outputs.surges
        return np.hstack([outputs.forecasts, outputs.uppers, surges.probabilities, surges.flags])

    predictor = create_predictor()
    for row, revised_row in [(2_048, 0), (2_066, 0), (2_080, 0), (2_110, 2_080), (2_110, 2_110)]:
        telemetry.values[revised_row] *= 1.5 if revised_row else 1
        known = replace(telemetry, values=telemetry.values[: row + 1].copy())
        expected = predict_last_row(create_predictor())
        np.testing.assert_allclose(predict_last_row(predictor), expected, 1e-5)
