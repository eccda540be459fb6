import numpy as np
import pytest

from sparsefed.forecasting.guard import (
    ErrorStatistics,
    Guard,
    fit_branch_trusts,
    fit_guards,
    mix_candidates,
)

AGES = 9 * np.arange(384)[::-1]


def fit_guard(errors, ages, history_errors=None):
    history = ErrorStatistics.from_errors(errors if history_errors is None else history_errors)
    return fit_guards(errors, ages[None], history)[0]


def create_errors(*scales, row_count=384):
    noise = np.random.default_rng(0).standard_normal((len(scales), row_count), np.float32)
    return noise * np.float32(scales)[:, None]


def test_idle_held_out_rows_do_not_hand_a_bursty_device_to_persistence():
    history_errors = create_errors(1.2, 1, row_count=2000)
    errors = create_errors(0, 0.02, 0.02)
    assert fit_guard(errors, AGES, history_errors).shares[0] < 0.2


def test_target_that_has_never_changed_is_forecast_exactly():
    guard = fit_guard(create_errors(0, 1e-3, 1e-3), AGES)
    assert mix_candidates([guard], np.float32([[0], [0.1], [0.2]])).tolist() == [0]


def test_diverged_model_gives_the_shares_of_a_device_without_one():
    errors = create_errors(1.2, 1, 30)
    expected = (*fit_guard(errors[:2], AGES).shares, 0)
    assert fit_guard(errors, AGES).shares == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("model_error", [5, 10, 30, 1000])
def test_diverged_model_is_not_named_as_the_source(model_error):
    generator = np.random.default_rng(0)
    errors = generator.standard_normal((20, 3, 384), np.float32) * [[1.2], [1], [model_error]]
    assert {fit_guard(values, AGES).get_source(3) for values in errors} == {"regression"}


def test_guard_has_short_term_shares_only_after_the_errors_change():
    errors = np.random.default_rng(0).standard_normal((2, 384), np.float32) * [[3], [1]]
    ages = np.arange(384)[::-1]
    assert fit_guard(errors, ages).short_term is None
    errors[:, -130:] = [[0.01], [0.7]]
    guard = fit_guard(errors, ages)
    assert guard.shares[0] < 0.2 < 0.6 < guard.short_term.shares[0]


def test_short_term_shares_end_when_the_load_leaves_the_range_of_their_evidence():
    guard = Guard((0, 1), Guard((1, 0))).limit_short_term(np.float32([-1, -0.8]))
    shares = [guard.select_guard(value).shares for value in (-1.05, -0.75, 2, -3)]
    assert shares == [(1, 0), (1, 0), (0, 1), (0, 1)]


def test_branch_loses_its_share_but_not_its_correction_against_a_far_better_model():
    errors, branch_errors = np.split(create_errors(1.2, 1, 0.1, 1, 0.9), [3])
    [guard] = fit_branch_trusts([Guard((0, 0, 1))], errors, branch_errors, AGES[None])
    assert (guard.branch_trust, guard.correction_trust) == pytest.approx((0, 1), abs=1e-3)
    [guard] = fit_branch_trusts([Guard((0, 1, 0))], errors, branch_errors, AGES[None])
    assert guard.branch_trust == 1


@pytest.mark.parametrize(("model_error", "lowest", "highest"), [(1, 0.1, 0.4), (0.5, 0.8, 1)])
def test_model_needs_evidence_on_a_device_with_few_bursts(model_error, lowest, highest):
    history_errors = create_errors(1.2, 1, row_count=2000)
    history_errors[:, :8] *= 100
    guard = fit_guard(create_errors(1.2, 1, model_error), AGES, history_errors)
    assert lowest < guard.shares[-1] <= highest


def test_guards_of_one_call_equal_separate_fits():
    errors = create_errors(1.2, 1, 0.9)
    errors[0, 200:300] *= 0.01
    ages = np.array([np.where(age <= AGES, AGES - age, np.inf) for age in (0, 800, 2_000)]) / 9
    history = ErrorStatistics.from_errors(errors)
    for guard, row in zip(fit_guards(errors, ages, history), ages, strict=True):
        expected = fit_guard(errors[:, np.isfinite(row)], row[np.isfinite(row)], errors)
        assert guard.shares == pytest.approx(expected.shares)
        assert (guard.short_term or guard).shares == pytest.approx(
            (expected.short_term or expected).shares
        )
