from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest
from scipy.stats import norm

from sparsefed.access_point.forecast_stream import ForecastStream
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.blocks import Block
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.quantiles import correction as correction_module
from sparsefed.forecasting.quantiles.branch import BranchInputs
from sparsefed.forecasting.quantiles.burst_outcomes import BurstOutcomes
from sparsefed.forecasting.quantiles.correction import Samples, compute_level_logits
from sparsefed.forecasting.quantiles.outputs import LEVELS, PINBALL_WEIGHTS, compute_labels
from sparsefed.forecasting.quantiles.statistics import TargetScales, compute_statistics
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.devices.agent_replay import BlockInputs
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import Telemetry
from tests.forecasting.test_first_format import TELEMETRY, create_weights
from tools.pretraining.examples import draw_device_examples
from tools.pretraining.prior import draw_telemetry

CONFIG = ForecasterConfig(15_000, target_scale=1.0)
MANIFEST = create_manifest(CONFIG)
SCALES = TargetScales(loss=1.0, own=0.5)
PROBABILITIES = np.array([0.1, 0.5, 0.9, 0.99])


def create_version_0():
    return compute_weights(MANIFEST, np.zeros(MANIFEST.shell_bounds[1], np.int8))


def generate_log_normal(row_count, interval_seconds=300.0):
    """Return a series whose logarithm is AR(1), with a decay of 0.8 and shocks of 0.3."""
    logs = 0.3 * np.random.default_rng(0).standard_normal(row_count)
    for row in range(1, row_count):
        logs[row] += 0.8 * logs[row - 1]
    return Telemetry(0.0, interval_seconds, ("load",), np.exp(logs, dtype="f4")[:, None])


def create_distribution(telemetry, rows, horizon_steps):
    branch = BranchInputs.from_telemetry(telemetry, rows, horizon_steps, SCALES)
    return branch.create_distribution(np.array([[0.0], [np.inf]]))


def predict_outputs(telemetry, weights, row_count):
    """Return the forecasts and the distribution from the rows after `row_count`."""
    rows = np.arange(row_count, telemetry.row_count - CONFIG.horizon_steps)
    block = Block(CONFIG, telemetry, row_count, telemetry.values[:, 0], keeps_series=True)
    model = None if weights is None else (weights, 1)
    network = Forecaster(MANIFEST, lambda: telemetry).create_network(model)
    inputs = BlockInputs.from_block(block, rows, has_model=bool(model))
    forecasts, terms = inputs.compute_outputs(network)
    return forecasts, block.predict_distribution(rows, inputs.forecast_inputs).correct(terms)


def test_load_that_has_left_a_plateau_at_the_capacity_is_likely_to_exceed_it():
    values = generate_log_normal(500).values
    values[470:499], values[499] = 2, 8
    block = Block(CONFIG, Telemetry(0.0, 300.0, CONFIG.columns[:1], values), 490, values[:, 0])
    distribution = block.predict_distribution(np.array([498, 499]), None)
    probabilities = distribution.compute_exceedances(2)
    assert probabilities[0] < 0.1 < 0.5 < probabilities[1]


@pytest.mark.parametrize(("capacity", "expected"), [(5.9, 1), (6.1, 0)])
def test_steady_load_stays_on_its_side_of_a_close_capacity(capacity, expected):
    generator = np.random.default_rng(0)
    loads = generator.lognormal(1, 1, 40).repeat(40)
    loads[-30:] = 6
    values = (loads * generator.lognormal(0, 0.002, len(loads))).astype(np.float32)[:, None]
    block = Block(CONFIG, Telemetry(0.0, 300.0, CONFIG.columns[:1], values), 1_500, values[:, 0])
    probabilities = block.predict_distribution(np.arange(1_580, 1_600), None).compute_exceedances(
        capacity
    )
    assert probabilities.mean() == pytest.approx(expected, abs=0.1)


@pytest.mark.parametrize(("target_scale", "expected"), [(None, 0), (1.0, 1)])
def test_day_far_below_the_default_scale_is_forecast_by_persistence(target_scale, expected):
    telemetry = replace(generate_log_normal(3_000), columns=CONFIG.columns[:1])
    telemetry.values[300:900] /= 1e4
    telemetry.values[1_500:] /= 1e4
    config = replace(CONFIG, feature_columns=telemetry.columns, target_scale=target_scale)
    block = Block(config, telemetry, 2_990, telemetry.values[:, 0])
    for _ in range(2):  # The second call resumes the fits of the first.
        shares = block.gather_forecast_inputs(np.array([2_995])).change_shares
        assert np.ceil(shares).tolist() == [expected]


def test_burst_after_a_quiet_day_is_not_forecast_to_last():
    loads = np.random.default_rng(0).lognormal(0, 0.3, 3_000).astype(np.float32)
    loads[np.random.default_rng(1).random(3_000) < 0.3] *= 100
    loads[2_650:] = np.random.default_rng(2).lognormal(-3, 0.3, 350)
    loads[100:110], loads[-4] = 0.05, 100
    telemetry = Telemetry(0.0, 300.0, ("load",), loads[:, None])
    block = Block(
        replace(CONFIG, target_column="load", feature_columns=("load",)), telemetry, 2_990, loads
    )
    assert block.gather_forecast_inputs(np.array([2_995, 2_996])).change_shares.round(
        1
    ).tolist() == [0, 1]


@pytest.mark.parametrize("seed", range(12))
def test_statistics_of_a_row_depend_on_no_later_row(seed):
    generator = np.random.default_rng(seed)
    telemetry, horizon_steps = draw_telemetry(generator, 2_500), [1, 3, 300][seed % 3]
    inputs = compute_statistics(telemetry, np.arange(2_500), horizon_steps, SCALES).inputs
    assert np.isfinite(inputs).all()
    for row in (0, 1, 20, 144, 288, 1_100, 2_499):
        known = replace(telemetry, values=telemetry.values[: row + 1])
        single = compute_statistics(known, np.array([row]), horizon_steps, SCALES).inputs
        np.testing.assert_allclose(single[:, 0], inputs[:, row], atol=2e-3)


def test_statistics_do_not_depend_on_the_units():
    telemetry, rows = generate_telemetry(1, 1, 1, day_count=3), np.arange(20, 800)
    scaled = replace(telemetry, values=telemetry.values * np.float32([1e9, 1e-6]))
    np.testing.assert_allclose(
        compute_statistics(scaled, rows, 3, TargetScales(1e9, 0.5e9)).inputs,
        compute_statistics(telemetry, rows, 3, SCALES).inputs,
        atol=2e-3,
    )


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("interval_seconds", [1, 420, 7 * 86_400])
@pytest.mark.parametrize("value", [0, np.nan, -90, 3e38, 1e-38])
def test_distribution_is_finite_and_ordered_for_extreme_columns(interval_seconds, value):
    values = np.full((200, 6), value, np.float32)
    values[150:, 0] = [1, 0, value, 5, 2] * 10
    telemetry = Telemetry(0.0, interval_seconds, tuple("abcdef"), values)
    distribution = create_distribution(telemetry, np.arange(200), 2)
    quantiles = distribution.compute_quantiles(PROBABILITIES)
    assert np.isfinite(quantiles).all()
    assert (np.diff(quantiles, axis=1) >= 0).all()
    assert (distribution.compute_exceedances(1) >= distribution.compute_exceedances(4)).all()


@pytest.mark.parametrize(("interval_seconds", "horizon_steps"), [(60, 12), (300, 3), (3600, 1)])
def test_pretrained_distribution_is_near_the_true_one(interval_seconds, horizon_steps):
    telemetry, rows = generate_log_normal(3_000, interval_seconds), np.arange(1_000, 3_000)
    distribution = create_distribution(telemetry, rows, horizon_steps)
    logs = np.log(telemetry.values[rows, 0])

    def compute_true_levels(loads, lead):
        return norm.cdf(np.log(loads), 0.8**lead * logs, 0.5 * np.sqrt(1 - 0.64**lead))

    pairs = zip(distribution.compute_quantiles(PROBABILITIES), (horizon_steps, 1), strict=True)
    for quantiles, lead in pairs:
        levels = compute_true_levels(quantiles, lead)
        assert levels.mean(axis=1) == pytest.approx(PROBABILITIES, abs=0.04)
    errors = distribution.compute_exceedances(1.9) - 1 + compute_true_levels(1.9, horizon_steps)
    assert np.abs(errors).mean() < 0.06


def test_exceedance_of_a_quantile_is_the_rest_of_its_level():
    terms = np.float32([[0], [0.5], [-0.3], [0.2], [0], [0], [0]])
    distribution = create_distribution(generate_log_normal(500), np.array([499]), 3).correct(terms)
    levels = np.array([0.01, 0.3, 0.9, 0.999])
    quantiles = distribution.compute_quantiles(levels)[0, :, 0]
    exceedances = [distribution.compute_exceedances(quantile)[0] for quantile in quantiles]
    assert exceedances == pytest.approx(1 - levels, rel=1e-3)


def test_gradients_equal_finite_differences():
    telemetry, rows = generate_telemetry(1, 1, 1, day_count=3), np.arange(400, 500)
    branch = BranchInputs.from_telemetry(telemetry, rows, 3, SCALES)
    outputs, weights = branch.pretrained_outputs, np.ones((2, len(rows)), np.float32)
    labels = compute_labels(branch.statistics, telemetry.values[:, 0], rows, 3).clip(-5, 5)
    own_logs = np.float32([branch.statistics.levels[1], branch.statistics.spreads[1]])
    samples = Samples(branch.statistics.inputs, outputs, labels, weights, own_logs)
    level_weights = samples.compute_level_weights()
    network = Forecaster(MANIFEST, lambda: telemetry).create_network((create_version_0(), 1))
    correction, other_means = network.correction, labels[0] / 2
    correction.mix[0] = 0.2
    is_below = labels[1:, None] < outputs[1:].reshape(2, len(LEVELS), -1)

    def compute_loss(is_mixed):
        terms = correction.compute_terms(samples.inputs)
        if is_mixed:
            leads = correction_module.expand_leads(other_means - outputs[0] - terms[0])
            terms += correction.get_lead_factors()[:, None] * leads
        logits = compute_level_logits(terms).astype(float)
        losses = PINBALL_WEIGHTS @ (level_weights * (np.logaddexp(0, logits) - is_below * logits))
        losses = (correction_module.QUANTILE_WEIGHTS * losses).sum(0) / correction_module.LOGIT_GAIN
        return (np.square(outputs[0] + terms[0] - labels[0]) / 2 + losses).mean()

    gradients = correction.compute_gradients(samples, samples, other_means)
    for tensor, gradient in zip(vars(correction).values(), gradients, strict=True):
        step, losses = 1e-3 * gradient / np.linalg.norm(gradient), []
        for factor in (1, -2, 1):
            tensor += factor * step
            losses.append(compute_loss(tensor is correction.mix))
        assert (losses[0] - losses[1]) / 2e-3 == pytest.approx(np.linalg.norm(gradient), rel=0.05)


def test_training_learns_a_precursor_that_the_prior_lacks():
    # The second column rises or falls three rows before each burst, which no regression can use.
    generator = np.random.default_rng(0)
    is_burst = generator.random(2_300) < 0.08
    loads = generator.lognormal(0, 0.1, 2_300) + 8 * is_burst
    clients = 9 * 2.0 ** (generator.choice([-1, 1], 2_300) * np.roll(is_burst, -3))
    values = np.column_stack([loads, clients]).astype(np.float32)
    telemetry, weights = Telemetry(0.0, 300.0, CONFIG.columns, values), create_version_0()
    history = replace(telemetry, values=values[:2_000])

    def measure_brier_score():
        probabilities = predict_outputs(telemetry, weights, 2_000)[1].compute_exceedances(4)
        return np.square(probabilities - is_burst[2_003:]).mean()

    initial_score, forecaster = measure_brier_score(), Forecaster(MANIFEST, lambda: history)
    for seed in range(40):
        forecaster.train(weights, 1, 12, 1.0, seed, lambda: True)
    assert measure_brier_score() < initial_score / 2


@pytest.mark.parametrize("period", [12, 16])
def test_probability_follows_a_period_that_only_the_regression_knows(period):
    is_burst = np.arange(1_100) % period < 4
    values = np.column_stack([0.3 + 5.7 * is_burst, np.ones(1_100)]).astype(np.float32)
    _, distribution = predict_outputs(Telemetry(0.0, 1.0, CONFIG.columns, values), None, 1_000)
    probabilities, is_congested = distribution.compute_exceedances(2), is_burst[1_003:]
    assert probabilities[is_congested].mean() > 2.5 * probabilities[~is_congested].mean()


def predict_changed_bursts(earlier_burst_rows, later_burst_rows):
    """Return the loads, probabilities and errors after the length of the bursts has changed."""
    telemetry, row_count = generate_log_normal(6_000), 2_016
    starts = np.random.default_rng(1).random(6_000) < 0.03
    earlier, later = (
        np.convolve(starts, np.ones(n))[:6_000] > 0 for n in (earlier_burst_rows, later_burst_rows)
    )
    loads = 0.5 * telemetry.values[:, 0] + 4 * np.where(
        np.arange(6_000) < row_count, earlier, later
    )
    values = np.column_stack([loads, np.ones(6_000)]).astype(np.float32)
    telemetry = Telemetry(0.0, 300.0, CONFIG.columns, values)
    _, distribution = predict_outputs(telemetry, create_version_0(), row_count)
    probabilities = distribution.compute_exceedances(3)
    return loads[row_count:-3], probabilities, probabilities - (loads[row_count + 3 :] > 3)


@pytest.mark.parametrize(
    "later_burst_rows",
    [
        8,
        pytest.param(
            1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="first 5 bursts")
        ),
    ],
)
def test_high_probabilities_are_calibrated_after_the_history(later_burst_rows):
    """Bursts last 8 rows in the history, and start equally often afterwards."""
    _, probabilities, errors = predict_changed_bursts(8, later_burst_rows)
    assert abs(errors[probabilities > 0.3].mean()) < 0.1


@pytest.mark.parametrize("burst_rows", [(8, 1), (1, 8)])
def test_probability_follows_a_new_burst_length_within_eight_bursts(burst_rows):
    loads, _, errors = predict_changed_bursts(*burst_rows)
    onsets = 1 + np.flatnonzero(np.diff(loads) > 3)
    assert abs(errors[onsets[8:30]].mean()) < 0.1


def test_burst_correction_uses_no_later_row_and_no_missing_outcome():
    target = np.tile(np.float32([5, 0, 0, 0, 0]), 60)
    target[103::5], rows = np.nan, np.arange(0, 300, 5)

    def correct_probabilities(target, rows):
        probabilities = np.full(len(rows), 0.9, np.float32)
        BurstOutcomes(target, rows, 3).correct_exceedances(probabilities, 3)
        return probabilities.tolist()

    probabilities = correct_probabilities(target, rows)
    assert probabilities == [correct_probabilities(target[: row + 1], row[None])[0] for row in rows]
    assert probabilities[0] > probabilities[19] > probabilities[20] == probabilities[-1]


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("value", [3.0, -1e30, np.nan])
def test_diverged_correction_is_not_used(value):
    telemetry, weights = generate_telemetry(1, 1, 1, day_count=8), create_version_0()
    telemetry = replace(telemetry, values=np.nan_to_num(telemetry.values))
    row_count = telemetry.row_count - 200
    outcomes = np.log1p(telemetry.values[row_count + 3 :, 0])
    healthy_forecasts, healthy = predict_outputs(telemetry, weights, row_count)
    correction = Forecaster(MANIFEST, lambda: telemetry).create_network((weights, 1)).correction
    correction.kernel[:] = correction.head[:] = value
    forecasts, distribution = predict_outputs(telemetry, weights, row_count)
    errors = np.linalg.norm(np.log1p([forecasts, healthy_forecasts]) - outcomes, axis=1)
    assert errors[0] < 1.1 * errors[1]
    capacity = np.quantile(telemetry.values[:, 0], 0.9)
    differences = distribution.compute_exceedances(capacity) - healthy.compute_exceedances(capacity)
    assert np.abs(differences).mean() < 0.03


def test_pretraining_examples_have_the_inputs_of_the_shipped_network():
    generator = np.random.default_rng(0)
    examples = np.vstack(
        [e for _ in range(20) if (e := draw_device_examples(generator)) is not None]
    )
    inputs = compute_statistics(generate_log_normal(9), np.array([8]), 1, SCALES).inputs
    assert examples.shape[1] == len(inputs) + 5
    assert np.isfinite(np.delete(examples, -3, axis=1)).all()  # Only the next row can be missing.


@pytest.mark.parametrize("target_scale", [None, 1.0])
def test_simulated_probability_equals_that_of_an_agent(target_scale):
    config, weights = replace(CONFIG, target_scale=target_scale), create_version_0()
    manifest, rows = create_manifest(config), np.arange(800, 830)
    telemetry = generate_telemetry(1, 1, 1, day_count=3).select_columns(config.columns)
    telemetry = replace(telemetry, values=np.nan_to_num(telemetry.values))
    histories = [replace(telemetry, values=telemetry.values[: row + 1]) for row in rows]
    forecaster = Forecaster(manifest, lambda: histories[0])
    forecaster.create_network((weights, 1)).correction.mix[:] = 0.2
    model = Mock(
        version=1,
        shell_count=1,
        is_training=False,
        training_slice=None,
        get_weights=lambda: weights,
    )
    stream = ForecastStream(config, model, forecaster, lambda: histories[0], capacity=2.0)
    expected = []
    while histories:
        expected += [line.congestion_probability for line in stream.poll()]
        del histories[0]
    predictor = BuiltInModel(Scenario(), manifest, telemetry, 800).create_predictor((weights, 1))
    assert predictor.predict_congestion(rows, 2.0) == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("parameter_count", [15_000, 20_000, 162_500, 16_250_000])
@pytest.mark.parametrize("column_count", [1, 2, 10, 64])
def test_correction_does_not_enlarge_shell_0(parameter_count, column_count):
    columns = tuple(f"column_{index}" for index in range(column_count))
    old, new = (
        create_manifest(
            ForecasterConfig(parameter_count, columns[0], columns, 3, forecaster_format)
        )
        for forecaster_format in (3, 4)
    )
    assert new.shell_bounds[1] <= old.shell_bounds[1]
    assert 0.97 * parameter_count < new.parameter_count <= parameter_count


def test_weights_of_format_4_keep_their_meaning():
    """Other statistics, pretrained weights or gains need a new format, not new expected values."""
    branch = BranchInputs.from_telemetry(TELEMETRY, np.array([40, 700, 2_900]), 3, SCALES)
    forecaster = Forecaster(MANIFEST, lambda: TELEMETRY)
    correction = forecaster.create_network((create_weights(MANIFEST), 3)).correction
    terms = branch.compute_mixed_terms(correction, np.full(3, 5.0), *np.ones((2, 3), "f4"))
    distribution = branch.create_distribution(np.array([[0.0], [np.inf]])).correct(terms)
    values = [*branch.compute_means(correction), *distribution.compute_exceedances(5)]
    assert values == pytest.approx([2.4184, 2.0795, 2.2071, 0.8752, 0.7587, 0.794], abs=5e-4)
