import numpy as np
import pytest

from sparsefed.forecasting.guard import fit_guard

AGES = 9 * np.arange(384)[::-1]


def create_errors(*scales, row_count=384):
    noise = np.random.default_rng(0).standard_normal((len(scales), row_count), np.float32)
    return noise * np.float32(scales)[:, None]


def test_idle_held_out_rows_do_not_hand_a_bursty_device_to_persistence():
    history_errors = create_errors(1.2, 1, row_count=2000)
    errors = create_errors(0, 0.02, 0.02)
    assert fit_guard(errors, AGES, history_errors).shares[0] < 0.2


def test_target_that_has_never_changed_is_forecast_exactly():
    guard = fit_guard(create_errors(0, 1e-3, 1e-3), AGES)
    assert guard.mix_candidates(np.float32([[0], [0.1], [0.2]])).tolist() == [0]


def test_diverged_model_gives_the_shares_of_a_device_without_one():
    errors = create_errors(1.2, 1, 30)
    expected = (*fit_guard(errors[:2], AGES).shares, 0)
    assert fit_guard(errors, AGES).shares == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("model_error", [5, 10, 30, 1000])
def test_diverged_model_is_not_named_as_the_source(model_error):
    generator = np.random.default_rng(0)
    errors = generator.standard_normal((20, 3, 384), np.float32) * [[1.2], [1], [model_error]]
    assert {fit_guard(values, AGES).get_source(3) for values in errors} == {"regression"}
