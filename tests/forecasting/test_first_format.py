"""The expected values are forecasts of the releases 0.1.0 and 0.2.0, and must never change."""

from dataclasses import replace

import numpy as np
import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.guard import Guard
from sparsefed.simulation.evaluation.baselines import fit_reference_regression
from sparsefed.telemetry.measurements import Telemetry
from tools.frozen_forecaster import FrozenForecaster


def create_telemetry():
    rows = np.arange(3000)
    noise = np.sin(rows**2 % 1009)
    load = np.maximum(5 + 6 * np.sin(rows / 45.8) + 3 * noise + 9 * (rows % 97 < 4), 0)
    values = np.column_stack([load, np.roll(load, -2) + noise + 2]).astype(np.float32)
    values[rows % 53 == 0] = np.nan
    return Telemetry(1.7e9, 300, ("downlink_mbps", "client_count"), values)


TELEMETRY = create_telemetry()
HISTORY = replace(TELEMETRY, values=TELEMETRY.values[:2500])
ROWS = np.arange(2500, 3000, 60)


def create_weights(manifest):
    return (0.1 * np.sin(np.arange(manifest.parameter_count) ** 2 % 1013)).astype(np.float32)


def test_the_reference_regression_keeps_its_definition():
    predict = fit_reference_regression(TELEMETRY, "downlink_mbps", 3, HISTORY.row_count)
    expected = [0.5097, 0.8797, 2.5541, 2.4255, 1.4898, 0.48, 0.7989, 2.3325, 2.3967]
    assert predict(ROWS) == pytest.approx(expected, abs=3e-4)


@pytest.mark.parametrize(
    ("forecaster_format", "expected"),
    [
        (1, [0.4893, 0.8434, 2.5281, 2.4121, 1.4278, 0.4681, 0.7665, 2.2922, 2.3916]),
        (2, [0.4992, 1.0594, 2.6126, 2.2664, 1.2998, 0.6149, 0.3763, 2.2107, 2.415]),
    ],
)
def test_released_weights_keep_their_meaning(forecaster_format, expected):
    manifest = create_manifest(ForecasterConfig(15_000, forecaster_format=forecaster_format))
    forecaster = FrozenForecaster(manifest, lambda: HISTORY)
    model, guard = (create_weights(manifest), 3), Guard((0, 0, 0, 0, 1))
    forecasts, _ = forecaster.predict_target(model, guard, TELEMETRY, ROWS)
    assert np.log1p(forecasts) == pytest.approx(expected, abs=3e-4)
