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
HALF_LIFE_ROW_COUNT = 2_000
SHORT_HALF_LIFE_ROW_COUNT = 24
SHORT_TERM_EVIDENCE_MARGIN = 3.0
PRIOR_MODEL_SHARE = 0.8
PRIOR_STRENGTH = 3.0
"""The relative squared error that is worth a squared distance of 1 from the prior shares."""
EVIDENCE_RATE = 1.5
"""The strength's logarithm falls by this for each standard error by which the prior loses."""
NORMALIZATION_EXPONENT = 0.25
_NEIGHBOR_ROW_COUNT = 33
_ERROR_LIMIT = 1e4  # In standard deviations of the target. It keeps the equations well conditioned.


@dataclass(frozen=True)
class Guard:
    """Local statistics, which never leave the device."""

    shares: tuple[float, ...] = (1.0,)
    """Of each candidate. They are not negative, and their sum is 1."""
    short_term: "Guard | None" = None
    """The guard for the next few rows, if the last hours differ from the days before them."""

    def mix_candidates(self, candidates: Floats) -> Floats:
        """Return the mix of `candidates[candidate, row]`. The last replaces any that is missing."""
        indices = np.minimum(np.arange(len(self.shares)), len(candidates) - 1)
        forecasts: Floats = np.array(self.shares, np.float32) @ candidates[indices]
        return forecasts

    def get_source(self, candidate_count: int) -> Source:
        """Return the most advanced of `candidate_count` candidates that has a share in the mix."""
        sources: tuple[Source, ...] = ("persistence", "regression", "model")
        last_index = max(index for index, share in enumerate(self.shares) if share)
        return sources[min(last_index, candidate_count - 1, LOCAL_CANDIDATE_COUNT)]


def fit_guard(errors: Floats, ages: NDArray[np.intp]) -> Guard:
    """Return the best convex mix for `errors[candidate, row]`, whose `ages` are in rows.

    Bursty traffic gives few informative rows, so the shares shrink toward a prior. It fades once
    persistence or the regression is significantly better.
    """
    values = np.clip(errors, -_ERROR_LIMIT, _ERROR_LIMIT, dtype=np.float64)
    squares = np.square(values[:LOCAL_CANDIDATE_COUNT]).mean(axis=0) + 1e-12
    # Without this, one busy period would decide the shares long after it has ended.
    levels = np.convolve(squares, np.ones(min(_NEIGHBOR_ROW_COUNT, len(squares))), "same")
    (shares, evidence), (short_term_shares, short_term_evidence) = (
        _fit_shares(values, np.exp2(-ages / half_life) / levels**NORMALIZATION_EXPONENT)
        for half_life in (HALF_LIFE_ROW_COUNT, SHORT_HALF_LIFE_ROW_COUNT)
    )
    has_changed = short_term_evidence > evidence + SHORT_TERM_EVIDENCE_MARGIN
    return Guard(shares, Guard(short_term_shares) if has_changed else None)


def _fit_shares(values: _Matrix, weights: _Matrix) -> tuple[tuple[float, ...], float]:
    """Return the shares, and by how many standard errors the prior loses to a local candidate."""
    gram = (values * weights) @ values.T
    gram /= gram[1, 1] + 1e-9 * gram.trace() + 1e-30
    prior = _create_prior(len(gram))
    excesses = weights * (np.square(prior @ values) - np.square(values[:LOCAL_CANDIDATE_COUNT]))
    evidence = (excesses.sum(axis=1) / (np.linalg.norm(excesses, axis=1) + 1e-30)).max(initial=0)
    strength = PRIOR_STRENGTH * np.exp(-EVIDENCE_RATE * evidence)
    # Distances between cumulative shares make adjacent candidates the closest substitutes.
    distances = np.cumsum(np.eye(len(gram)) - prior, axis=1)
    shares = _minimize_on_simplex(gram + strength * distances @ distances.T)
    return tuple(shares.tolist()), float(evidence)


def _create_prior(candidate_count: int) -> _Matrix:
    prior = np.zeros(candidate_count)
    prior[LOCAL_CANDIDATE_COUNT - 1] = 1 - PRIOR_MODEL_SHARE
    prior[-1] += PRIOR_MODEL_SHARE
    return prior


def _minimize_on_simplex(gram: _Matrix) -> _Matrix:
    """Return the shares with the lowest `shares @ gram @ shares`, by trying every support."""
    supports = np.array([*itertools.product((0.0, 1.0), repeat=len(gram))][1:])
    masked = gram * supports[:, None] * supports[:, :, None]
    systems = masked + np.eye(len(gram)) * (1 + 1e-6 - supports[:, None])
    shares = np.linalg.solve(systems, supports[..., None])[..., 0].clip(min=0)
    shares /= shares.sum(axis=1, keepdims=True)
    best: _Matrix = shares[((shares @ gram) * shares).sum(axis=1).argmin()]
    return best
