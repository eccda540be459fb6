"""The device's own linear forecast of the target's change, which the shared network corrects."""

from dataclasses import dataclass
from itertools import pairwise, starmap
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows, stack_arrays
from sparsefed.forecasting.signals import SignalGroup, Signals

CHANGE_LIMIT = 6.0
"""In a robust fit, the largest change that counts fully, in local volatilities."""
_SELECTIVITY = 50.0
"""A penalty's weight falls by a factor of e for each 1/50 of additional squared error."""
_CHUNK_ROW_COUNT = 64  # The time of a chunk grows with the cube of this.


class RegressionFit(NamedTuple):
    coefficients: Floats
    fold_changes: Floats
    """Each row's predicted change, from a fit without the row's fold. The network trains on those.
    In-sample ones would teach it to trust them too much."""
    gram: Floats
    """Of the weighted regressors, followed by the output."""
    penalty_shares: NDArray[np.floating]


@dataclass(frozen=True)
class Regression:
    """A weighted ridge regression that shrinks toward the persistence forecast."""

    groups: tuple[SignalGroup, ...]
    penalties: tuple[float, ...]
    """The fits are averaged, by their errors on rows that they were not fitted on."""
    fold_count: int
    is_robust: bool
    """Volatile rows weigh less, extreme changes are limited, and folds use only earlier folds."""

    def compute_regressors(self, signals: Signals, newest_count: int = 0) -> Floats:
        """Return `regressors[regressor, row]`, of all rows or of the newest."""
        arrays = (values for group in self.groups for values in group(signals))
        return stack_arrays(arrays, signals.target[..., -newest_count:].shape)

    def fit_coefficients(
        self, signals: Signals, regressors: Floats, rows: Rows, weights: Floats
    ) -> RegressionFit:
        """Fit to `rows`. `signals` may continue after the last row of `regressors`."""
        target, row_count = signals.target, regressors.shape[1]
        scales, outputs = np.zeros((2, row_count), np.float32)
        scales[rows], outputs[rows] = self.create_examples(signals, rows, weights)
        changes = target[rows + signals.horizon_steps] - target[rows]
        penalties = np.array(self.penalties)

        def compute_gram(fold: slice) -> Floats:
            design = np.vstack([regressors[:, fold], outputs[fold]])
            design *= scales[fold]
            gram: Floats = design @ design.T
            return gram

        fold_starts = rows[len(rows) * np.arange(1, self.fold_count) // self.fold_count]
        folds = [slice(*bounds) for bounds in pairwise([0, *fold_starts, row_count])]

        def solve_ridge(gram: NDArray[np.floating]) -> Floats:
            matrices = (gram[:-1, :-1] + p * np.eye(len(regressors)) for p in penalties)
            return np.array([np.linalg.solve(m, gram[:-1, -1]) for m in matrices], np.float32)

        # With ten columns, the smallest tier has no room for the Gram matrices of all folds.
        earlier_gram = np.zeros((len(regressors) + 1,) * 2)
        total_gram = None if self.is_robust else sum(map(compute_gram, folds), earlier_gram)
        forecasts = np.empty((len(penalties), row_count), np.float32)
        for fold in folds:
            fold_gram = compute_gram(fold)
            gram = earlier_gram if total_gram is None else total_gram - fold_gram
            forecasts[:, fold] = solve_ridge(gram) @ regressors[:, fold]
            earlier_gram += fold_gram
        losses = np.square(forecasts[:, rows] - changes) @ weights + 1e-12
        shares = np.exp(_SELECTIVITY * (1 - losses / losses.min()))
        shares /= shares.sum()
        coefficients = shares @ solve_ridge(earlier_gram)
        return RegressionFit(
            coefficients, shares @ forecasts, earlier_gram.astype(np.float32), shares
        )

    def predict_sequentially(
        self,
        regressors: Floats,
        examples: NDArray[np.float64],
        horizon: int,
        fit: RegressionFit,
        known_changes: Floats,
    ) -> Floats:
        """Return the changes from the newest rows, each from a fit to all outcomes up to its row.

        `fit` has the rows before those of `regressors`. `examples` has `create_examples` for each
        row, or zeros. The result starts with `known_changes`, which an earlier call has returned.
        """
        (scales, outputs), row_count = examples, regressors.shape[1]
        gram, changes = fit.gram.astype(np.float64), fit.coefficients @ regressors
        changes[: len(known_changes)], known_count = known_changes, len(known_changes) - horizon
        stop = row_count - horizon
        starts = [0] * (known_count > 0) + [*range(max(known_count, 0), stop, _CHUNK_ROW_COUNT)]
        for chunk in starmap(slice, pairwise([*starts, stop])):
            origins = slice(chunk.start + horizon, chunk.stop + horizon)
            design = np.vstack([regressors[:, chunk], outputs[chunk]]) * scales[chunk]
            if chunk.start >= known_count:
                changes[origins] = fit.penalty_shares @ _predict_chunk(
                    gram, self.penalties, design, regressors[:, origins]
                )
            if chunk.stop < stop:
                gram += design @ design.T
        return changes

    def create_examples(
        self, signals: Signals, rows: Rows, weights: Floats
    ) -> tuple[NDArray[np.floating], Floats]:
        """Return the factor on the error of each of `rows`, and its output."""
        changes = signals.target[..., rows + signals.horizon_steps] - signals.target[..., rows]
        if not self.is_robust:
            return np.broadcast_to(np.sqrt(weights), changes.shape), changes
        volatilities = signals.local_volatilities[..., rows]
        limits = CHANGE_LIMIT * volatilities
        return np.sqrt(weights) / volatilities, changes.clip(-limits, limits)

    def add_changes(self, signals: Signals, changes: Floats) -> Floats:
        """Return the forecasts from all rows, also those that `signals` omits."""
        target: Floats = signals.features.all_columns[0]
        if not self.is_robust:
            return target + changes
        # Coefficients from an idle period must not be extrapolated to a busy one.
        limit = signals.variability.largest_change
        forecasts: Floats = target + changes.clip(-limit, limit)
        return np.maximum(forecasts, signals.floors, out=forecasts)


def _predict_chunk(
    gram: NDArray[np.float64],
    penalties: tuple[float, ...],
    design: NDArray[np.float64],
    queries: Floats,
) -> NDArray[np.float64]:
    """Return each penalty's output for `queries[:, i]` of a fit to `gram` and `design[:, : i + 1]`.

    A ridge regression is a Gaussian process. The Cholesky factor of the new rows' covariance makes
    their errors independent, so that each adds its own term to the later forecasts.
    """
    inputs, indices = design[:-1], np.arange(design.shape[1])
    matrices = gram[:-1, :-1] + np.multiply.outer(penalties, np.eye(len(inputs)))
    solutions = np.linalg.solve(
        matrices, np.concatenate([inputs, gram[:-1, -1:]], 1)[None]
    ).swapaxes(1, 2)
    gains, coefficients = solutions[:, :-1], solutions[:, -1:]
    factors = np.linalg.cholesky(gains @ inputs + (indices[:, None] == indices))
    errors = design[-1] - coefficients @ inputs
    terms = np.linalg.solve(factors, np.concatenate([gains @ queries, errors.swapaxes(1, 2)], 2))
    additions = terms[..., -1:].swapaxes(1, 2) @ (terms[..., :-1] * (indices[:, None] <= indices))
    return np.asarray(coefficients @ queries + additions)[:, 0]
