import dataclasses

import numpy as np
import pytest

from sparsefed.access_point.guarded_predictor import create_history
from sparsefed.access_point.paired_scorer import PairedScorer
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry

CONFIG = ForecasterConfig(15_000)
MANIFEST = create_manifest(CONFIG)
TELEMETRY = generate_telemetry(0, 1, 1, day_count=12).select_columns(CONFIG.columns)
SIZE = MANIFEST.shell_bounds[2]
INITIAL = compute_weights(MANIFEST, np.zeros(SIZE, np.int8)).copy
NOISY = compute_weights(MANIFEST, np.random.default_rng(0).integers(-20, 21, SIZE, np.int8)).copy


class Device:
    def __init__(self, row_count=2_000):
        self.row_count = row_count
        forecaster = Forecaster(MANIFEST, self.get_telemetry)
        self.scorer = PairedScorer(
            CONFIG, forecaster, lambda: create_history(self.get_telemetry(), forecaster), None
        )

    def get_telemetry(self):
        return dataclasses.replace(TELEMETRY, values=TELEMETRY.values[: self.row_count])

    def score_rows(self, row_count, weights=INITIAL, candidate=NOISY):
        self.row_count += row_count
        return self.scorer.score_pair(weights, candidate, 2)


def test_only_new_rows_count_and_each_once():
    device = Device()
    assert device.score_rows(0).row_count == 0
    sums = device.score_rows(60)
    assert 50 <= sums.row_count <= 60 - 1 - CONFIG.horizon_steps
    assert device.score_rows(0) == sums
    in_parts = Device()
    in_parts.score_rows(25)
    assert in_parts.score_rows(35)[:3] == pytest.approx(sums[:3], rel=0.03)


def test_previous_day_covers_all_of_its_hours_and_no_new_row():
    earlier = Device(2_000 - 288)
    expected = [earlier.score_rows(96) for _ in range(3)][-1]
    device = Device()
    device.score_rows(10)
    sums = device.scorer.score_previous_day(INITIAL, NOISY, 2)
    assert 90 <= sums.row_count <= 96
    for index in 1, 2:
        assert 3 * sums[index] == pytest.approx(expected[index], rel=0.3)
    device.score_rows(50)
    later = device.scorer.score_previous_day(INITIAL, NOISY, 2)
    assert later[:3] == pytest.approx(sums[:3], rel=0.1)  # The target's scale has changed.


def test_equal_weights_have_equal_scores():
    sums = Device().score_rows(90, NOISY, NOISY)
    assert sums.squared_error == sums.candidate_squared_error > 0
    assert sums[3:7] == (0, 0, 0, 0)


def test_exchanging_the_weights_exchanges_the_sums():
    devices = Device(), Device()
    for _ in range(6):
        sums, other = devices[0].score_rows(96), devices[1].score_rows(96, NOISY, INITIAL)
    assert sums.candidate_squared_error > 1.1 * sums.squared_error
    assert any(sums[3:5])
    assert any(sums[5:])
    assert other == tuple(sums[index] for index in (0, 2, 1, 4, 3, 6, 5, 7))


@pytest.mark.parametrize(("first_count", "step"), [(0, 500), (2_000, -500)])
def test_backlog_at_the_start_and_rows_before_a_clock_step_are_not_new(first_count, step):
    device = Device(first_count)
    assert device.score_rows(step).row_count == 0
    assert 0 < device.score_rows(20).row_count < 20


def test_device_without_rows_has_no_previous_day():
    assert Device(0).scorer.score_previous_day(INITIAL, NOISY, 2).row_count == 0
