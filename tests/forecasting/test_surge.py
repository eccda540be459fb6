from dataclasses import replace

import numpy as np
import pytest

from sparsefed.forecasting import upper_forecast
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.fitted_history import fit_history
from sparsefed.forecasting.surge.examples import create_examples
from sparsefed.forecasting.surge.onsets import compute_default_margin, compute_onset_thresholds
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import Telemetry, list_origin_rows
from tools.cleaning_cost import add_events, generate_office
from tools.frozen_forecaster import FrozenForecaster

CONFIG = ForecasterConfig(15_000)
MANIFEST = create_manifest(CONFIG)
HORIZON_STEPS = CONFIG.horizon_steps
ROWS_PER_DAY = 288


def create_weights(manifest=MANIFEST):
    return compute_weights(manifest, np.zeros(manifest.shell_bounds[1], np.int8))


def create_bursts(onset_rates, row_count=8_000, seed=0):
    """Return traffic in which a third of the client count's spikes precede an onset."""
    generator = np.random.default_rng(seed)
    values = generator.uniform(4, 6, (row_count, 2)).astype(np.float32)
    has_spike = generator.random(row_count) < 3 * onset_rates
    values[has_spike, 1] += generator.uniform(10, 20, has_spike.sum())
    values[np.roll(has_spike & (generator.random(row_count) < 1 / 3), HORIZON_STEPS), 0] = 50
    return Telemetry(0, 300, CONFIG.columns, values)


def predict_test_rows(telemetry, history_row_count, weights=None, rate=2.0, manifest=MANIFEST):
    """Return the surges and the labels of the rows after the history."""
    history = replace(telemetry, values=telemetry.values[:history_row_count])
    forecaster = FrozenForecaster(manifest, lambda: history)
    model = None if weights is None else (weights, 1)
    target = telemetry.values[:, 0]
    rows = list_origin_rows(target, HORIZON_STEPS)
    rows = rows[rows >= history_row_count]
    margin = compute_default_margin(target[:history_row_count])
    is_onset = target[rows + HORIZON_STEPS] > compute_onset_thresholds(target, rows, margin)
    return forecaster.predict_surges(model, telemetry, rows, rate), is_onset


def measure_log_loss(telemetry, history_row_count, weights=None):
    surges, is_onset = predict_test_rows(telemetry, history_row_count, weights)
    return -np.log(np.where(is_onset, surges.probabilities, 1 - surges.probabilities)).mean()


def train_surge_network(fleet, step_count):
    weights = create_weights()
    network = SurgeNetwork.from_tensors(unflatten_slice(MANIFEST, weights, 1))
    fleet_examples = [create_examples(fit_history(CONFIG, t).series) for t in fleet]
    for step in range(step_count):
        network.apply_gradient(
            fleet_examples[step % len(fleet)], 0.1 * (1 - step / step_count), step
        )
    return weights


@pytest.fixture(scope="module")
def trained_weights():
    return train_surge_network([generate_telemetry(1, i, i, 10) for i in range(12)], 1_200)


def test_onset_threshold_uses_the_last_three_observed_rows():
    target = np.array([np.nan, 9, 1, np.nan, np.nan, 2, 3, 100], np.float32)
    thresholds = compute_onset_thresholds(target, np.array([0, 1, 4, 5, 6]), margin=0.5)
    np.testing.assert_array_equal(thresholds, [np.nan, 18.5, 18.5, 18.5, 6.5])


@pytest.mark.parametrize(("low", "high"), [(10, 12), (-30, -10), (0, 0)])
def test_steady_target_has_no_onset_and_no_flag(low, high, trained_weights):
    telemetry = create_bursts(0)
    telemetry.values[:, 0] = np.random.default_rng(1).uniform(low, high, telemetry.row_count)
    for weights in (None, trained_weights):
        surges, is_onset = predict_test_rows(telemetry, 4_000, weights)
        assert not is_onset.any()
        assert not surges.flags.any()


@pytest.mark.parametrize("forecaster_format", [1, 2, 3])
def test_local_classifier_learns_a_precursor(forecaster_format):
    manifest = create_manifest(replace(CONFIG, forecaster_format=forecaster_format))
    weights = create_weights(manifest)
    surges, is_onset = predict_test_rows(create_bursts(0.01), 4_000, weights, 8, manifest)
    assert surges.flags[is_onset].mean() > 0.9
    assert surges.probabilities.mean() == pytest.approx(0.01, rel=0.3)


@pytest.mark.parametrize("rate", [0.5, 2, 8])
def test_pooled_false_alarms_follow_the_option(rate):
    results = [
        predict_test_rows(generate_telemetry(2, i, i, 21), 14 * ROWS_PER_DAY, rate=rate)
        for i in range(24)
    ]
    false_alarms = np.concatenate([surges.flags & ~is_onset for surges, is_onset in results])
    assert false_alarms.mean() * ROWS_PER_DAY == pytest.approx(rate, rel=0.25)


def test_false_alarms_follow_the_option_with_12_to_24_hours_of_history():
    false_alarms, generator = [], np.random.default_rng(0)
    for index in range(40):
        telemetry = generate_telemetry(3, index, index, 9)
        for start in range(index, 7 * ROWS_PER_DAY, 199):
            row_count = generator.integers(ROWS_PER_DAY // 2, ROWS_PER_DAY)
            values = telemetry.values[start : start + row_count + 72]
            rows = replace(telemetry, start_time=telemetry.timestamps[start], values=values)
            surges, is_onset = predict_test_rows(rows, row_count)
            false_alarms.append(surges.flags & ~is_onset)
    assert np.hstack(false_alarms).mean() * ROWS_PER_DAY == pytest.approx(2, rel=0.25)


def test_false_alarm_rate_holds_when_onsets_become_five_times_as_frequent():
    onset_rates = np.repeat([0.004, 0.02], 4_000)
    results = [predict_test_rows(create_bursts(onset_rates, seed=i), 4_000) for i in range(6)]
    false_alarms = np.concatenate([surges.flags & ~is_onset for surges, is_onset in results])
    assert false_alarms.mean() * ROWS_PER_DAY == pytest.approx(2, rel=0.25)


def test_surges_depend_on_no_later_row(trained_weights):
    telemetry = generate_telemetry(2, 0, 0, 12)
    expected, _ = predict_test_rows(telemetry, 2_000, trained_weights, rate=30)
    for stop in range(2_100, 3_000, 150):
        values = telemetry.values.copy()
        values[stop:] *= 100
        surges, _ = predict_test_rows(replace(telemetry, values=values), 2_000, trained_weights, 30)
        rows = list_origin_rows(values[:, 0], HORIZON_STEPS)
        count = np.count_nonzero((rows >= 2_000) & (rows < stop))
        np.testing.assert_array_equal(surges.probabilities[:count], expected.probabilities[:count])
        np.testing.assert_array_equal(surges.flags[:count], expected.flags[:count])


def test_shared_network_helps_a_device_with_one_day_of_history(trained_weights):
    fleet = [generate_telemetry(2, index, index, 8) for index in range(6)]
    shared_loss, local_loss = (
        sum(measure_log_loss(telemetry, ROWS_PER_DAY, weights) for telemetry in fleet)
        for weights in (trained_weights, None)
    )
    assert shared_loss < 0.85 * local_loss


@pytest.mark.parametrize("noise_scale", [1.0, np.nan])
def test_bad_shared_network_is_discarded(noise_scale):
    weights = create_weights()
    weights += noise_scale * np.random.default_rng(0).standard_normal(len(weights), np.float32)
    telemetry = generate_telemetry(2, 0, 0, 28)
    assert measure_log_loss(telemetry, 4_000, weights) < 1.2 * measure_log_loss(telemetry, 4_000)


@pytest.mark.parametrize("history_row_count", [0, 1, 10])
def test_device_without_history_raises_no_flag(history_row_count):
    surges, _ = predict_test_rows(create_bursts(0.01, 100), history_row_count)
    assert not surges.flags.any()
    assert ((surges.probabilities > 0) & (surges.probabilities < 0.02)).all()


@pytest.mark.parametrize("zero_share", [0, 0.6])
def test_upper_forecast_covers_its_quantile_after_the_volatility_triples(zero_share):
    generator = np.random.default_rng(0)
    logs = generator.exponential(np.repeat([0.2, 0.6], 3_000))
    target = np.expm1(logs * (generator.random(6_000) >= zero_share))
    forecaster = upper_forecast.UpperForecaster(target, HORIZON_STEPS, 3_000)
    rows = forecaster.list_active_rows()
    past_rows, rows = rows[rows < 3_000 - HORIZON_STEPS][-288:], rows[rows >= 3_000]
    factor = forecaster.fit_factor(past_rows, target[past_rows])
    is_covered = target[rows + HORIZON_STEPS] <= forecaster.compute_uppers(
        factor, rows, target[rows]
    )
    assert is_covered.mean() == pytest.approx(upper_forecast.UPPER_QUANTILE, abs=0.03)


@pytest.mark.parametrize("name", ["nightly_backup", "weekly_backup", "lectures"])
def test_scheduled_surge_on_a_quiet_link_is_flagged_in_a_busy_fleet(name, trained_weights):
    telemetry, start = add_events(generate_office(1, 22), name), 21 * ROWS_PER_DAY
    is_scheduled = telemetry.values[start + HORIZON_STEPS :, 0] > 20
    for weights in (None, trained_weights):
        surges, is_onset = predict_test_rows(telemetry, start, weights)
        flags = surges.select_flags(fleet_threshold=0.35)  # That of the built-in generator's fleet.
        assert set(flags[is_onset & is_scheduled]) == {True}
        assert flags[~is_onset].sum() <= 2


def test_weekly_job_is_flagged_when_only_the_whole_target_has_its_runs():
    telemetry, start = add_events(generate_office(1, 29), "weekly_backup"), 23 * ROWS_PER_DAY
    values, start_time = telemetry.values, telemetry.timestamps[start]
    row = 28 * ROWS_PER_DAY + 24 - HORIZON_STEPS
    history = replace(telemetry, start_time=start_time, values=values[start : row + 1])
    forecaster = FrozenForecaster(MANIFEST, lambda: history, lambda: values[: row + 1, 0])
    rows = np.array([row - 1, row]) - start
    surges = forecaster.predict_surges(None, history, rows, 2)
    assert surges.select_flags(fleet_threshold=0.35).tolist() == [False, True]
