from dataclasses import replace
from functools import partial

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.fitted_history import fit_history, select_inputs
from sparsefed.forecasting.guard import Guard
from sparsefed.forecasting.training import compute_corrections
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale
from tools.frozen_forecaster import FrozenForecaster

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

CONFIG = ForecasterConfig(parameter_count=15_000)
MANIFEST = create_manifest(CONFIG)
TELEMETRY = generate_telemetry(seed=1, device_index=3, site_index=1)
HISTORY = replace(TELEMETRY, values=TELEMETRY.values[:6000])
TEST_ROWS = np.arange(6000, 8000)
PERSISTENCE, REGRESSION, WIDEST = Guard(), Guard((0, 1)), Guard((0, 0, 0, 0, 1))


def train(history, shell_count=1, step_count=8, should_continue=lambda: True):
    weights = compute_weights(MANIFEST, np.zeros(MANIFEST.shell_bounds[shell_count], np.int8))
    forecaster = FrozenForecaster(MANIFEST, lambda: history)
    forecaster.train(weights, shell_count, step_count, 0.35, 0, should_continue)
    return forecaster, weights


def predict_logs(forecaster, model, guard, telemetry=TELEMETRY, rows=TEST_ROWS):
    return apply_log_scale(forecaster.predict_target(model, guard, telemetry, rows)[0])


def predict_widest(forecaster, weights, shell_count, telemetry, rows):
    return predict_logs(forecaster, (weights, shell_count), WIDEST, telemetry, rows)


def compute_error(forecasts):
    return np.sqrt(np.square(forecasts - np.log1p(TELEMETRY.values[TEST_ROWS + 3, 0])).mean())


@given(st.integers(15_000, 40_000) | st.integers(15_000, 16_250_000), st.integers(1, 64))
def test_the_model_is_at_most_3_percent_below_the_requested_size(parameter_count, column_count):
    columns = tuple(f"column{index}" for index in range(column_count))
    config = ForecasterConfig(parameter_count, columns[0], columns)
    manifest = create_manifest(config)
    assert 0.97 * parameter_count <= manifest.parameter_count <= parameter_count
    assert ForecasterConfig.from_manifest(Manifest.from_json(manifest.to_json())) == config


@pytest.mark.parametrize(
    "fields", [{"parameter_count": 14_999}, {"parameter_count": 10**9}, {"horizon_steps": 0}]
)
def test_a_configuration_out_of_range_is_named(fields):
    with pytest.raises(InputError, match=next(iter(fields))):
        ForecasterConfig(**fields)


def test_column_names_are_spelled_as_the_telemetry_reader_spells_them():
    config = ForecasterConfig(15_000, "Downlink (Mbps)", ("DOWNLINK_MBPS", "Client Count"))
    assert config == CONFIG


def test_a_custom_manifest_is_not_taken_for_the_forecaster():
    with pytest.raises(InputError, match="custom model"):
        FrozenForecaster(Manifest((TensorSpec("weight", (9,)),), widths=(1.0,)), lambda: HISTORY)


@pytest.mark.parametrize("shell_count", [1, 2, 3])
def test_training_improves_on_version_0_which_improves_on_persistence(shell_count):
    errors = [compute_error(np.log1p(TELEMETRY.values[TEST_ROWS, 0]))]
    for step_count in (0, 400):
        forecaster, weights = train(HISTORY, shell_count, step_count)
        errors.append(
            compute_error(predict_widest(forecaster, weights, shell_count, TELEMETRY, TEST_ROWS))
        )
    assert errors[0] > errors[1] > errors[2]
    assert forecaster.measure_error_ratio(weights, shell_count) < 1


def test_a_wide_device_trains_the_narrow_slice_as_a_narrow_device_does():
    narrow, wide = (train(HISTORY, shell_count)[1] for shell_count in (1, 3))
    np.testing.assert_allclose(wide[: len(narrow)], narrow, atol=1e-6)


def test_training_stops_when_told():
    answers = iter([True, True, False])
    stopped = train(HISTORY, step_count=50, should_continue=lambda: next(answers))[1]
    np.testing.assert_array_equal(stopped, train(HISTORY, step_count=2)[1])


def test_a_forecast_does_not_depend_on_later_rows():
    forecaster, weights = train(HISTORY)
    values = TELEMETRY.values.copy()
    values[7000:] = -1e6
    expected = predict_widest(forecaster, weights, 1, TELEMETRY, TEST_ROWS)
    actual = predict_widest(forecaster, weights, 1, replace(TELEMETRY, values=values), TEST_ROWS)
    np.testing.assert_array_equal(actual[:1000], expected[:1000])


@pytest.mark.parametrize("factor", [1e-6, 1e9])
def test_a_forecast_does_not_depend_on_the_unit_of_a_feature(factor):
    scaled = replace(TELEMETRY, values=TELEMETRY.values * np.float32([1, factor]))
    forecaster, weights = train(HISTORY)
    scaled_forecaster = FrozenForecaster(
        MANIFEST, lambda: scaled.select_rows_until(HISTORY.end_time)
    )
    np.testing.assert_allclose(
        predict_widest(scaled_forecaster, weights, 1, scaled, TEST_ROWS),
        predict_widest(forecaster, weights, 1, TELEMETRY, TEST_ROWS),
        atol=2e-3,
    )


@pytest.mark.parametrize("row_count", [0, 1, 10])
def test_a_device_without_history_does_not_train_and_forecasts_persistence(row_count):
    forecaster = FrozenForecaster(
        MANIFEST, lambda: replace(HISTORY, values=HISTORY.values[:row_count])
    )
    weights = np.ones(MANIFEST.shell_bounds[1], np.float32)
    assert not forecaster.train(weights, 1, 8, 0.1, 0, lambda: True)
    assert forecaster.measure_error_ratio(weights, 1) is None
    np.testing.assert_allclose(
        predict_widest(forecaster, weights, 1, TELEMETRY, TEST_ROWS),
        np.log1p(TELEMETRY.values[TEST_ROWS, 0]),
    )


@pytest.mark.parametrize("missing_share", [0, 0.5])
def test_has_training_data_agrees_with_train(missing_share):
    values = np.ones((100, 2), np.float32)
    values[np.random.default_rng(0).random(100) < missing_share, 0] = np.nan
    weights, results = np.ones(MANIFEST.shell_bounds[1], np.float32), set()
    for row_count in range(len(values)):
        forecaster = FrozenForecaster(
            MANIFEST, partial(replace, HISTORY, values=values[:row_count])
        )
        has_trained = forecaster.train(weights, 1, 0, 0.1, 0, lambda: True)
        results.add((forecaster.has_training_data(), has_trained))
    assert results == {(False, False), (True, True)}


def test_a_device_that_was_always_idle_follows_its_first_load():
    values = np.zeros((600, 2), np.float32)
    values[500:] = 1e6
    telemetry = replace(HISTORY, values=values)
    forecaster, weights = train(replace(HISTORY, values=values[:500]))
    forecasts = predict_widest(forecaster, weights, 1, telemetry, np.array([499, 550]))
    np.testing.assert_allclose(forecasts, [0, np.log1p(1e6)], atol=1e-3)


@settings(max_examples=60)
@given(
    seed=st.integers(0, 2**32),
    row_count=st.integers(1, 900),
    interval_seconds=st.sampled_from([0.5, 7, 300, 3600, 86_400, 864_000]),
    scales=st.tuples(*[st.sampled_from([0, 1e-20, 1, -60, 1e25])] * 2),
    missing_shares=st.tuples(*[st.sampled_from([0, 0.3, 0.9, 1])] * 2),
    spread=st.sampled_from([0, 1, 5]),
)
def test_any_telemetry_gives_finite_weights_and_forecasts(
    seed, row_count, interval_seconds, scales, missing_shares, spread
):
    generator = np.random.default_rng(seed)
    values = (scales * generator.lognormal(0, spread, (row_count, 2))).astype(np.float32)
    values[generator.random(values.shape) < missing_shares] = np.nan
    telemetry = Telemetry(1.7e9, interval_seconds, CONFIG.columns, values)
    forecaster, weights = train(replace(telemetry, values=values[: row_count // 2]), 3)
    assert np.isfinite(weights).all()
    assert np.isfinite(
        predict_widest(forecaster, weights, 3, telemetry, np.arange(row_count))
    ).all()
    assert sum(forecaster.fit_guard((weights, 3)).shares) == pytest.approx(1)


def test_a_device_without_a_version_uses_its_regression():
    forecaster = FrozenForecaster(MANIFEST, lambda: HISTORY)
    forecasts, source = forecaster.predict_target(
        None, forecaster.fit_guard(None), TELEMETRY, TEST_ROWS
    )
    assert source == "regression"
    persistence_error = compute_error(predict_logs(forecaster, None, PERSISTENCE))
    assert compute_error(np.log1p(forecasts)) < 0.9 * persistence_error


@pytest.mark.parametrize("noise", [0.2, 0.3, 1, 100])
def test_a_damaged_model_costs_under_2_percent_against_the_regression(noise):
    forecaster, weights = train(HISTORY, shell_count=3)
    weights += np.random.default_rng(0).normal(0, noise, len(weights)).astype(np.float32)
    error, regression_error, model_error = (
        compute_error(predict_logs(forecaster, (weights, 3), guard))
        for guard in (forecaster.fit_guard((weights, 3)), REGRESSION, WIDEST)
    )
    assert error < 1.02 * regression_error < model_error


def test_a_held_out_row_was_not_trained_on_while_the_history_grew_and_moved():
    trained_rows = set()
    for stop in range(40, 1500, 23):
        start = max(stop - 700, 0)
        data = fit_history(CONFIG, select_inputs(CONFIG, TELEMETRY, start, stop))
        assert data.is_held_out.any()
        trained_rows.update(start + data.rows[compute_corrections(data)[1] > 0])
        assert trained_rows.isdisjoint(start + data.rows[data.is_held_out])
