from dataclasses import replace

import numpy as np
import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.fitted_history import fit_history, select_inputs
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry
from tools.frozen_forecaster import FrozenForecaster
from tools.learning.cold_start import measure_block, summarize_gains

CONFIG = ForecasterConfig()
SIX_HOUR_ROW_COUNT = 72


def test_new_device_beats_its_local_forecasts_with_weights_from_old_devices():
    manifest = create_manifest(CONFIG)
    weights = compute_weights(manifest, np.zeros(manifest.shell_bounds[1], np.int8))
    for index in range(100):
        telemetry = generate_telemetry(1, index, index, day_count=5)
        FrozenForecaster(manifest, lambda t=telemetry: t).train(
            weights, 1, 30, 0.2, index, lambda: True
        )
    sums = 0
    for index in range(100, 140):
        telemetry = generate_telemetry(1, index, index, day_count=2)
        for start in range(index, 440, 36):
            block = select_inputs(CONFIG, telemetry, start, start + SIX_HOUR_ROW_COUNT + 36)
            sums += measure_block(manifest, (weights, 1), block, SIX_HOUR_ROW_COUNT)
    gains = summarize_gains(sums)
    assert min(gains.values()) > 3, gains


def test_new_device_ignores_a_model_with_random_weights():
    manifest = create_manifest(CONFIG)
    weights = np.random.default_rng(0).normal(0, 1, manifest.shell_bounds[1]).astype(np.float32)
    history = select_inputs(CONFIG, generate_telemetry(1, 0, 0, day_count=1), 100, 172)
    guard = FrozenForecaster(manifest, lambda: history).fit_guard((weights, 1))
    assert guard.get_source(3) == "regression"


@pytest.mark.parametrize("fields", [{}, {"target_scale": 1.0}, {"forecaster_format": 2}], ids=str)
def test_cold_start_inputs_of_an_old_device_equal_those_of_a_new_one(fields):
    config = replace(CONFIG, feature_columns=(), **fields)
    telemetry = generate_telemetry(1, 0, 0, day_count=2.6)
    stop, target = telemetry.row_count, telemetry.values[:, 0]
    if config.design.target_scale is None:  # A rate limit gives both the same default scale.
        target.clip(max=min(np.nanquantile(target[-n:], 0.8) for n in range(72, stop)), out=target)
    old = fit_history(config, telemetry).cold_start_set.series
    start = old.telemetry.row_count - SIX_HOUR_ROW_COUNT
    new = fit_history(config, select_inputs(config, telemetry, start, stop)).series.cold_start
    row = SIX_HOUR_ROW_COUNT - 1
    np.testing.assert_allclose(new.context[:, row], old.context[:, -1], atol=1e-3)
    np.testing.assert_allclose(new.channels[:, row], old.channels[:, -1], atol=1e-3)
