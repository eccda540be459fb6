from dataclasses import replace

import numpy as np
import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.evaluation.baselines import fit_reference_regression
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import apply_log_scale, list_origin_rows
from tools.frozen_forecaster import FrozenForecaster

CONFIG = ForecasterConfig(15_000)
MANIFEST = create_manifest(CONFIG)
HISTORY_ROW_COUNT = 2_304


def create_forecaster(telemetry):
    history = replace(telemetry, values=telemetry.values[:HISTORY_ROW_COUNT])
    rows = list_origin_rows(telemetry.values[:, 0], CONFIG.horizon_steps)
    return FrozenForecaster(MANIFEST, lambda: history), rows[rows >= HISTORY_ROW_COUNT]


def train_and_predict(factor):
    weights = compute_weights(MANIFEST, np.zeros(MANIFEST.shell_bounds[1], np.int8))
    for index in range(5):
        telemetry = generate_telemetry(1, index, index, day_count=10)
        telemetry.values[:, 0] *= factor
        forecaster, rows = create_forecaster(telemetry)
        assert forecaster.train(weights, 1, 12, 0.2, index, lambda: True)
    model = weights, 1
    forecasts, source = forecaster.predict_target(
        model, forecaster.fit_guard(model), telemetry, rows
    )
    assert source == "model"
    return weights, forecasts / factor


@pytest.mark.parametrize("factor", [2**-10, 2**10, 2**20])
def test_unit_without_rounding_errors_gives_identical_weights_and_forecasts(factor):
    np.testing.assert_equal(train_and_predict(factor), train_and_predict(1))


def test_default_forecast_beats_the_reference_regression_of_each_scale():
    scales = (0.1, 1, 10, 100)
    sums = np.zeros((len(scales), 3))
    for index in range(16):
        telemetry = generate_telemetry(2, index, index, day_count=12)
        forecaster, rows = create_forecaster(telemetry)
        forecasts, _ = forecaster.predict_target(None, forecaster.fit_guard(None), telemetry, rows)
        latest, outcomes = telemetry.values[[rows, rows + CONFIG.horizon_steps], 0]
        for totals, scale in zip(sums, scales, strict=True):
            predict_reference = fit_reference_regression(
                telemetry, CONFIG.target_column, CONFIG.horizon_steps, HISTORY_ROW_COUNT, scale
            )
            references = np.expm1(predict_reference(rows))
            logs = apply_log_scale(np.array([forecasts, latest, references]), scale)
            totals += np.square(logs - apply_log_scale(outcomes, scale)).sum(axis=1)
    ratios = np.sqrt(sums[:, :1] / sums[:, 1:])
    assert ratios.max() < 1, ratios
