"""Mixes a device's candidate forecasts by their errors on rows that they were not fitted on.

The candidates are persistence, the regression, and each width of the shared model, in that order.
The quantile branch is then mixed into the result, with at most the share that the fleet learned.
"""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats

Source = Literal["model", "regression", "persistence"]
_Matrix = NDArray[np.float64]

LOCAL_CANDIDATE_COUNT = 2
GUARD_INTERVAL_ROW_COUNT = 12
"""A device refits its guard after this many rows."""
HALF_LIFE_ROW_COUNT = 2_000
SHORT_HALF_LIFE_ROW_COUNT = 24
SHORT_TERM_EVIDENCE_MARGIN = 3.0
SHORT_TERM_RANGE_ROW_COUNT, SHORT_TERM_RANGE_MARGIN = 24, 0.5
"""Short-term shares hold in the range of this many rows, widened by this share at each end."""
PRIOR_MODEL_SHARE = 0.9
"""For a history whose error is in many rows. See `ErrorStatistics.trained_share`."""
PRIOR_ROW_COUNT = 30.0
"""The effective number of such rows that gives a confidence of 0.5."""
FULL_CONFIDENCE = 0.6
MODEL_EVIDENCE_RATE, MODEL_EVIDENCE_MARGIN = 0.8, 1.0
"""The logarithm of the loser's share falls at this rate per standard error beyond the margin."""
PRIOR_STRENGTH = 10.0
"""The relative squared error that is worth a squared distance of 1 from the prior shares."""
EVIDENCE_RATE = 1.5
"""The strength's logarithm falls by this for each standard error by which the prior loses."""
NOISE_FLOOR = 3.0
"""In mean squared errors of the whole history, so that idle rows are no evidence."""
COLD_START_MODEL_SHARE = 0.75
COLD_START_TOLERANCE = 18.0
"""The model's excess squared error that chance explains, in mean rows of the regression."""
BRANCH_TOLERANCE = 1.3
"""The branch's squared error, relative to that of the other candidates, that lowers its share."""
SOURCE_SHARE = 0.05
"""A forecast is not attributed to candidates that together have a smaller share."""
_SHORT_TERM_ROW_COUNT = 50 * SHORT_HALF_LIFE_ROW_COUNT  # An older weight is a rounding error.
_ERROR_LIMIT = 1e4  # In standard deviations of the target. It keeps the equations well conditioned.


@dataclass(frozen=True)
class Guard:
    """Local statistics, which never leave the device."""

    shares: tuple[float, ...] = (1.0,)
    """Of each candidate. They are not negative, and their sum is 1."""
    short_term: "Guard | None" = None
    """The guard for the next few rows, if the last hours differ from the days before them."""
    branch_trust: float = 0.0
    """The factor, from 0 to 1, on the fleet's share of the quantile branch."""
    correction_trust: float = 0.0
    """The same on the fleet's correction of the pretrained distribution."""
    correction_share: float = 1.0
    """The factor on the fleet's correction of the pretrained mean."""
    valid_range: tuple[float, float] = (-np.inf, np.inf)
    """Of a short-term guard: the standardized loads that its evidence says something about."""

    def select_guard(self, latest_value: float) -> "Guard":
        """Return the guard that applies at an origin with the standardized `latest_value`."""
        guard = self.short_term or self
        return guard if guard.valid_range[0] <= latest_value <= guard.valid_range[1] else self

    def limit_short_term(self, recent_targets: Floats) -> "Guard":
        """Return a guard whose short-term shares end once the load leaves its recent range.

        Idle hours favor persistence, which is the worst forecast from the burst that ends them.
        """
        if self.short_term is None:
            return self
        lowest, highest = float(recent_targets.min()), float(recent_targets.max())
        margin = SHORT_TERM_RANGE_MARGIN * (highest - lowest) + 1e-4
        short_term = replace(self.short_term, valid_range=(lowest - margin, highest + margin))
        return replace(self, short_term=short_term)

    def get_source(self, candidate_count: int) -> Source:
        """Return the most advanced of `candidate_count` candidates with a relevant share."""
        sources: tuple[Source, ...] = ("persistence", "regression", "model")
        last_index = int(np.searchsorted(np.cumsum(self.shares), 1 - SOURCE_SHARE))
        if self.branch_trust > SOURCE_SHARE:
            last_index = LOCAL_CANDIDATE_COUNT
        return sources[min(last_index, candidate_count - 1, LOCAL_CANDIDATE_COUNT)]


class ErrorStatistics(NamedTuple):
    """Of the errors of persistence and the regression on a device's whole history."""

    confidence: float
    """Near 0 if a few bursts carry the error, and near 1 if many rows do. 0 for a constant."""
    mean_square: float

    @classmethod
    def from_errors(cls, errors: Floats) -> "ErrorStatistics":
        if not errors[0].any():
            return cls(0.0, 0.0)
        squares = np.square(errors[:LOCAL_CANDIDATE_COUNT], dtype=np.float64).mean(axis=0)
        effective_row_count = squares.sum() ** 2 / (squares @ squares)
        return cls(effective_row_count / (effective_row_count + PRIOR_ROW_COUNT), squares.mean())

    @property
    def trained_share(self) -> float:
        """The prior factor on what the fleet has trained.

        If a few bursts carry the error, any change of their forecasts is as likely to harm.
        """
        return min(self.confidence / FULL_CONFIDENCE, 1.0)


def mix_candidates(guards: Sequence[Guard], candidates: Floats) -> Floats:
    """Return the mix of `candidates[candidate, row]`. `guards` has one for each row, or for all.

    The last candidate replaces any that is missing.
    """
    shares = _stack_shares(guards, np.float32).T
    candidates = candidates.take(range(len(shares)), axis=0, mode="clip")
    forecasts: Floats = (shares * candidates).sum(axis=0)
    return forecasts


def fit_guards(errors: Floats, ages: _Matrix, history: ErrorStatistics) -> list[Guard]:
    """Return the best convex mixes for `errors[candidate, sample]`, by `ages[guard, sample]`.

    Ages are in rows, and infinite for a sample that a guard omits. Bursty traffic gives few
    informative rows, so the shares shrink toward a prior. It fades once persistence or the
    regression is significantly better.
    """
    if history.mean_square == 0:  # The target has never changed.
        return [Guard()] * len(ages)
    values = np.clip(errors, -_ERROR_LIMIT, _ERROR_LIMIT, dtype=np.float64)
    model_share = PRIOR_MODEL_SHARE * history.trained_share
    shares, evidences = _fit_shares(
        values, np.exp2(-ages / HALF_LIFE_ROW_COUNT), model_share, NOISE_FLOOR * history.mean_square
    )
    is_recent = ages.min(axis=0) < _SHORT_TERM_ROW_COUNT
    short_term_weights = np.exp2(-ages[:, is_recent] / SHORT_HALF_LIFE_ROW_COUNT)
    short_term_shares, short_term_evidences = _fit_shares(
        values[:, is_recent],
        short_term_weights,
        model_share,
        noise_floor=0.0,
    )
    has_changed = short_term_evidences > evidences + SHORT_TERM_EVIDENCE_MARGIN
    return [
        Guard(tuple(long_term), Guard(tuple(short_term)) if is_changed else None)
        for long_term, short_term, is_changed in zip(
            shares.tolist(), short_term_shares.tolist(), has_changed, strict=True
        )
    ]


def fit_branch_trusts(
    guards: Sequence[Guard],
    errors: Floats,
    branch_errors: Floats,
    ages: _Matrix,
    correction_share: float = 1.0,
) -> list[Guard]:
    """Return `guards` with their trusts. `branch_errors` are without and with the correction."""
    values = np.clip([*errors, *branch_errors], -_ERROR_LIMIT, _ERROR_LIMIT, dtype=np.float64)
    used_errors = values[-2] + correction_share * (values[-1] - values[-2])

    def fit_trusts(guards: Sequence[Guard], weights: _Matrix) -> list[Guard]:
        shares = _stack_shares(guards, np.float64)
        branch_trusts = _compute_trusts(weights, used_errors, shares @ values[: shares.shape[1]])
        correction_trusts = _compute_trusts(weights, values[-1], values[-2])
        return [
            Guard(each.shares, each.short_term, trust, other, correction_share, each.valid_range)
            for each, trust, other in zip(guards, branch_trusts, correction_trusts, strict=True)
        ]

    results = fit_trusts(guards, np.exp2(-ages / HALF_LIFE_ROW_COUNT))
    short_terms = {i: guard.short_term for i, guard in enumerate(guards) if guard.short_term}
    if indices := list(short_terms):
        weights = np.exp2(-ages[indices] / SHORT_HALF_LIFE_ROW_COUNT)
        for index, guard in zip(indices, fit_trusts([*short_terms.values()], weights), strict=True):
            results[index] = replace(results[index], short_term=guard)
    return results


def _stack_shares(guards: Sequence[Guard], dtype: type[np.floating]) -> NDArray[np.floating]:
    """Return `shares[guard, candidate]`, with 0 for a candidate that a guard lacks."""
    rows = [guard.shares for guard in guards]
    count = max(map(len, rows))
    return np.array([row + (0.0,) * (count - len(row)) for row in rows], dtype)


def _compute_dot_products(first: _Matrix, second: _Matrix) -> _Matrix:
    """Along the last axis, like `np.vecdot`, which NumPy 1.26 lacks."""
    products: _Matrix = (first[..., None, :] @ second[..., None])[..., 0, 0]
    return products


def _compute_trusts(weights: _Matrix, errors: _Matrix, base_errors: _Matrix) -> list[float]:
    """Return for each row of `weights` 1, or less if `errors` would harm `base_errors`."""
    trusts = _compute_share_factors(weights, (errors + base_errors) / 2, base_errors)
    sums, base_sums = (
        _compute_dot_products(weights, np.square(x)) + 1e-30 for x in (errors, base_errors)
    )
    return list((trusts / np.maximum(sums / base_sums / BRANCH_TOLERANCE, 1) ** 2).tolist())


def _compute_share_factors(weights: _Matrix, errors: _Matrix, other_errors: _Matrix) -> _Matrix:
    """Return 1, or less if `errors` significantly exceed `other_errors`."""
    evidences = _measure_evidence(weights, errors, other_errors, 0.0)
    return np.exp(-MODEL_EVIDENCE_RATE * np.maximum(evidences - MODEL_EVIDENCE_MARGIN, 0))


def fit_cold_start_guard(errors: Floats, is_held_out: NDArray[np.bool_]) -> Guard:
    """Return the mix for a new device with a model, from `errors[candidate, row]` on all rows.

    A few hours of rows can expose a bad model, but they cannot rank good candidates.
    """
    if not errors[0].any():
        return Guard()
    excess = 1.0
    for values in (errors, errors[:, is_held_out]):
        sums = np.square(values, dtype=np.float64).sum(axis=1)
        limit = sums[1] + COLD_START_TOLERANCE * np.square(errors[1], dtype=np.float64).mean()
        excess = max(excess, float(sums[-1] / (limit + 1e-30)))
    shares = np.zeros(len(errors))
    model_share = COLD_START_MODEL_SHARE * max(2 - excess, 0) ** 2
    shares[1] = 1 - model_share
    shares[-1] += model_share
    return Guard(tuple(shares.tolist()))


def _measure_evidence(
    weights: _Matrix, errors: _Matrix, other_errors: _Matrix, floor: float
) -> _Matrix:
    """Return by how many standard errors `errors` exceed `other_errors`, or 0."""
    excesses = np.square(errors) - np.square(other_errors)
    variances = np.einsum("...i,...i", np.square(weights), np.square(excesses) + floor**2)
    totals = np.einsum("...i,...i", weights, excesses)
    return np.asarray(np.maximum(totals / (np.sqrt(variances) + 1e-30), 0))


def _fit_shares(
    values: _Matrix, weights: _Matrix, model_share: float, noise_floor: float
) -> tuple[_Matrix, _Matrix]:
    """Return the shares for each row of `weights`, and the evidence against their prior."""
    count, measure_evidence = len(values), partial(_measure_evidence, weights)
    products = (values[:, None] * values).reshape(count * count, -1)
    grams = (weights @ products.T).reshape(-1, count, count)
    grams /= (grams[:, 1, 1] + 1e-9 * grams.trace(axis1=1, axis2=2) + 1e-30)[:, None, None]
    persistence, regression = values[:LOCAL_CANDIDATE_COUNT]
    model_shares = 1 - (1 - model_share) * _compute_share_factors(weights, regression, values[-1])
    model_shares *= _compute_share_factors(weights, values[-1], regression)
    model_shares /= np.maximum(grams[:, -1, -1], 1) ** 2  # A few huge errors are never significant.
    priors, evidences = np.zeros((2, len(weights), count))
    priors[:, LOCAL_CANDIDATE_COUNT - 1] = 1 - model_shares
    priors[:, -1] += model_shares
    prior_errors = priors @ values if count > LOCAL_CANDIDATE_COUNT else regression
    evidences[:] = np.maximum(
        measure_evidence(prior_errors, persistence, noise_floor),
        measure_evidence(prior_errors, regression, noise_floor),
    )[:, None]
    # A bad model is no evidence for persistence.
    evidences[:, 0] = measure_evidence(regression, persistence, noise_floor)
    strengths = PRIOR_STRENGTH * np.exp(-EVIDENCE_RATE * evidences[:, None])
    # Distances between cumulative shares make adjacent candidates the closest substitutes.
    distances = np.cumsum(np.eye(count) - priors[:, None], axis=2)
    penalties = (strengths * distances) @ distances.swapaxes(1, 2)
    return _minimize_on_simplex(grams + penalties), evidences.max(axis=1)


def _minimize_on_simplex(grams: _Matrix) -> _Matrix:
    """Return the shares with the lowest `shares @ gram @ shares`, by trying every support."""
    count = grams.shape[1]
    supports = np.array([*itertools.product((0.0, 1.0), repeat=count)][1:])
    masked = grams[:, None] * (supports[:, None] * supports[:, :, None])
    systems = masked + np.eye(count) * (1 + 1e-6 - supports[:, None])
    shares = np.linalg.solve(systems, supports[None, ..., None])[..., 0].clip(min=0)
    shares /= shares.sum(axis=2, keepdims=True)
    best: _Matrix = shares[
        range(len(grams)), ((shares @ grams) * shares).sum(axis=2).argmin(axis=1)
    ]
    return best
