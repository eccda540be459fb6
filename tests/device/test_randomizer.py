"""The calibration of PrivUnitG, and the distribution that the sampler really has."""

import math
import os
from statistics import NormalDist

import numpy as np
import pytest

from sparsefed.device.privacy import randomizer
from sparsefed.device.privacy.randomizer import Calibration, calibrate_randomizer, draw_sample

SIZE = 6
SAMPLE_COUNT = 8_000
EPSILON = 3.0
DIRECTION = np.float32([3, -1, 0, 2, 0, 1]) / math.sqrt(15)
Z_LIMIT = 4.5


def draw_samples(change, calibration, seed):
    source = np.random.default_rng(seed).bytes
    return np.array([draw_sample(change.copy(), calibration, source) for _ in range(SAMPLE_COUNT)])


def list_deviations(calibration):
    """Return the properties in which samples differ from those of a correct sampler."""
    expected = calibrate_randomizer(EPSILON)
    samples = draw_samples(1e-3 * DIRECTION, calibration, seed=1)
    components = samples @ DIRECTION
    others = samples @ np.linalg.svd(DIRECTION[None])[2][1:].T
    # The density ratio is largest on this event, between the input and an orthogonal one's.
    is_in_cap = components >= expected.threshold
    cap, tail = expected
    odds = is_in_cap.mean() / (1 - is_in_cap.mean()) * (1 - tail) / tail
    # Within each half-space, the component must be normal.
    levels = np.array([NormalDist().cdf(value) for value in components])
    levels = np.where(is_in_cap, (1 - levels) / tail, levels / (1 - tail))
    z_scores = {
        "epsilon": (math.log(odds) - EPSILON) * math.sqrt(SAMPLE_COUNT * cap * (1 - cap)),
        "shape": (levels.mean() - 0.5) * math.sqrt(12 * SAMPLE_COUNT),
        "variance": (others.var() - 1) * math.sqrt(others.size / 2),
        "kurtosis": ((others**4).mean() - 3) * math.sqrt(others.size / 96),
        "independence": np.abs(np.corrcoef([components, *others.T]) - np.eye(SIZE)).max()
        * math.sqrt(SAMPLE_COUNT),
    }
    return {name for name, z_score in z_scores.items() if abs(z_score) > Z_LIMIT}


@pytest.mark.parametrize("epsilon", [0.01, 1, 4, 8, 32])
def test_density_ratio_is_exactly_exp_epsilon(epsilon):
    cap, tail = calibrate_randomizer(epsilon)
    assert cap >= 0.5 >= tail
    assert math.log((cap / tail) / ((1 - cap) / (1 - tail))) == pytest.approx(epsilon, rel=1e-9)


def test_samples_have_the_calibrated_distribution():
    assert list_deviations(calibrate_randomizer(EPSILON)) == set()


def test_a_larger_epsilon_is_detected():
    cap, tail = calibrate_randomizer(EPSILON)
    assert "epsilon" in list_deviations(Calibration(cap + 0.04, tail))
    assert "shape" in list_deviations(Calibration(cap, tail / 1.2))


def test_weaker_noise_is_detected(monkeypatch):
    def fill_weakly(values, source, fill=randomizer._fill_normal):
        fill(values, source)
        values *= 0.97

    monkeypatch.setattr(randomizer, "_fill_normal", fill_weakly)
    assert "variance" in list_deviations(calibrate_randomizer(EPSILON))


@pytest.mark.parametrize("scale", [1e-44, 1e38])
def test_sample_depends_only_on_the_direction(scale):
    first, second = (
        draw_sample(np.float32([s, 0, -s]), calibrate_randomizer(8), np.random.default_rng(1).bytes)
        for s in (scale, 1)
    )
    assert np.array_equal(first, second)


@pytest.mark.parametrize("value", [0, math.nan, math.inf, -math.inf, 1])
def test_every_change_yields_the_same_shape(value):
    change = np.zeros(40_001, np.float32)
    change[7] = value
    randomizer.randomize_change(change, 8, 20_000, 0.25, os.urandom)
    assert sorted(np.unique(change)) == [-0.25, 0, 0.25]
    assert np.count_nonzero(change) == 20_000
