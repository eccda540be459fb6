"""Mixes a device's candidate forecasts by their errors on rows that they were not fitted on.

The candidates are persistence, the regression, and each width of the shared model, in that order.
"""

import itertools
from dataclasses import dataclass
from typing import Literal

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
PRIOR_MODEL_SHARES = (0.5, 0.85)
"""For a history whose error is in a few bursts, and for one whose error is in many rows."""
PRIOR_ROW_COUNT = 30.0
"""The effective number of such rows that gives the midpoint of `PRIOR_MODEL_SHARES`."""
MODEL_EVIDENCE_RATE = 0.8
"""The prior share's logarithm falls by this per standard error that the model loses by."""
PRIOR_STRENGTH = 10.0
"""The relative squared error that is worth a squared distance of 1 from the prior shares."""
EVIDENCE_RATE = 1.5
"""The strength's logarithm falls by this for each standard error by which the prior loses."""
NOISE_FLOOR = 3.0
"""In mean squared errors of the whole history, so that idle rows are no evidence."""
COLD_START_MODEL_SHARE = 0.75
COLD_START_TOLERANCE = 18.0
"""The model's excess squared error that chance explains, in mean rows of the regression."""
SOURCE_SHARE = 0.05
"""A forecast is not attributed to candidates that together have a smaller share."""
_ERROR_LIMIT = 1e4  # In standard deviations of the target. It keeps the equations well conditioned.


@dataclass(frozen=True)
class Guard:
    """Local statistics, which never leave the device."""

    shares: tuple[float, ...] = (1.0,)
    """Of each candidate. They are not negative, and their sum is 1."""
    short_term: "Guard | None" = None
    """The guard for the next few rows, if the last hours differ from the days before them."""
    confidence: float = 1.0
    """Near 0 if a few bursts carry the history's error, and near 1 if many rows do."""

    def mix_candidates(self, candidates: Floats) -> Floats:
        """Return the mix of `candidates[candidate, row]`. The last replaces any that is missing."""
        indices = np.minimum(np.arange(len(self.shares)), len(candidates) - 1)
        forecasts: Floats = np.array(self.shares, np.float32) @ candidates[indices]
        return forecasts

    def get_source(self, candidate_count: int) -> Source:
        """Return the most advanced of `candidate_count` candidates with a relevant share."""
        sources: tuple[Source, ...] = ("persistence", "regression", "model")
        last_index = int(np.searchsorted(np.cumsum(self.shares), 1 - SOURCE_SHARE))
        return sources[min(last_index, candidate_count - 1, LOCAL_CANDIDATE_COUNT)]


def fit_guard(
    errors: Floats, ages: NDArray[np.intp], history_errors: Floats | None = None
) -> Guard:
    """Return the best convex mix for `errors[candidate, row]`, whose `ages` are in rows.

    Bursty traffic gives few informative rows, so the shares shrink toward a prior. It fades once
    persistence or the regression is significantly better. `history_errors` has those two
    candidates' errors on all rows, if `errors` has only some.
    """
    history_errors = errors[:LOCAL_CANDIDATE_COUNT] if history_errors is None else history_errors
    if not history_errors[0].any():  # The target has never changed.
        return Guard()
    values = np.clip(errors, -_ERROR_LIMIT, _ERROR_LIMIT, dtype=np.float64)
    squares = np.square(history_errors, dtype=np.float64).mean(axis=0)
    effective_row_count = squares.sum() ** 2 / (squares @ squares)
    confidence = effective_row_count / (effective_row_count + PRIOR_ROW_COUNT)
    model_share = float(np.interp(confidence, (0, 1), PRIOR_MODEL_SHARES))
    shares, evidence = _fit_shares(
        values, np.exp2(-ages / HALF_LIFE_ROW_COUNT), model_share, NOISE_FLOOR * squares.mean()
    )
    short_term_shares, short_term_evidence = _fit_shares(
        values, np.exp2(-ages / SHORT_HALF_LIFE_ROW_COUNT), model_share, noise_floor=0.0
    )
    has_changed = short_term_evidence > evidence + SHORT_TERM_EVIDENCE_MARGIN
    short_term = Guard(short_term_shares, None, confidence) if has_changed else None
    return Guard(shares, short_term, confidence)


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


def _fit_shares(
    values: _Matrix, weights: _Matrix, model_share: float, noise_floor: float
) -> tuple[tuple[float, ...], float]:
    """Return the shares, and the evidence against their prior in standard errors."""

    def measure_evidence(errors: _Matrix, other_errors: _Matrix, floor: float) -> float:
        """Return by how many standard errors `errors` exceed `other_errors`, or 0."""
        excesses = np.square(errors) - np.square(other_errors)
        variance = np.square(weights) @ (np.square(excesses) + floor**2)
        return max(float(weights @ excesses / (np.sqrt(variance) + 1e-30)), 0.0)

    gram = (values * weights) @ values.T
    gram /= gram[1, 1] + 1e-9 * gram.trace() + 1e-30
    persistence, regression = values[:LOCAL_CANDIDATE_COUNT]
    model_share *= np.exp(-MODEL_EVIDENCE_RATE * measure_evidence(values[-1], regression, 0.0))
    model_share /= max(gram[-1, -1], 1) ** 2  # A few huge errors are never significant.
    prior = np.zeros(len(values))
    prior[LOCAL_CANDIDATE_COUNT - 1] = 1 - model_share
    prior[-1] += model_share
    evidences = np.full(
        len(values),
        max(
            measure_evidence(prior @ values, local, noise_floor)
            for local in (persistence, regression)
        ),
    )
    # A bad model is no evidence for persistence.
    evidences[0] = measure_evidence(regression, persistence, noise_floor)
    strengths = PRIOR_STRENGTH * np.exp(-EVIDENCE_RATE * evidences)
    # Distances between cumulative shares make adjacent candidates the closest substitutes.
    distances = np.cumsum(np.eye(len(gram)) - prior, axis=1)
    shares = _minimize_on_simplex(gram + (strengths * distances) @ distances.T)
    return tuple(shares.tolist()), float(evidences.max())


def _minimize_on_simplex(gram: _Matrix) -> _Matrix:
    """Return the shares with the lowest `shares @ gram @ shares`, by trying every support."""
    supports = np.array([*itertools.product((0.0, 1.0), repeat=len(gram))][1:])
    masked = gram * supports[:, None] * supports[:, :, None]
    systems = masked + np.eye(len(gram)) * (1 + 1e-6 - supports[:, None])
    shares = np.linalg.solve(systems, supports[..., None])[..., 0].clip(min=0)
    shares /= shares.sum(axis=1, keepdims=True)
    best: _Matrix = shares[((shares @ gram) * shares).sum(axis=1).argmin()]
    return best
