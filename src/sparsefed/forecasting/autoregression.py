"""The device's own linear forecast of the target's change, which the shared network corrects."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows, stack_arrays
from sparsefed.forecasting.signals import SignalGroup, Signals

CHANGE_LIMIT = 6.0
"""In a robust fit, the largest change that counts fully, in local volatilities."""
_SELECTIVITY = 50.0
"""A penalty's weight falls by a factor of e for each 1/50 of additional squared error."""


@dataclass(frozen=True)
class Regression:
    """A weighted ridge regression that shrinks toward the persistence forecast."""

    groups: tuple[SignalGroup, ...]
    penalties: tuple[float, ...]
    """The fits are averaged, by their errors on rows that they were not fitted on."""
    fold_count: int
    is_robust: bool
    """Volatile rows weigh less, extreme changes are limited, and folds use only earlier folds."""

    def compute_regressors(self, signals: Signals) -> Floats:
        """Return `regressors[regressor, row]`."""
        arrays = (values for group in self.groups for values in group(signals))
        return stack_arrays(arrays, len(signals.target))

    def fit_coefficients(
        self, signals: Signals, rows: Rows, weights: Floats
    ) -> tuple[Floats, Floats]:
        """Return the coefficients, and each row's forecast from a fit without the row's fold.

        The network trains on those forecasts. In-sample ones would teach it to trust them too much.
        """
        regressors, target = self.compute_regressors(signals), signals.target
        scales, changes = np.zeros((2, len(target)), np.float32)
        scales[rows] = np.sqrt(weights)
        changes[rows] = target[rows + signals.horizon_steps] - target[rows]
        outputs, penalties = changes, np.array(self.penalties)
        if self.is_robust:
            limits = CHANGE_LIMIT * signals.local_volatilities
            outputs = np.clip(changes, -limits, limits)
            scales /= signals.local_volatilities

        def compute_gram(fold: slice) -> Floats:
            design = np.vstack([regressors[:, fold], outputs[fold]])
            design *= scales[fold]
            gram: Floats = design @ design.T
            return gram

        fold_starts = rows[len(rows) * np.arange(1, self.fold_count) // self.fold_count]
        folds = [slice(*bounds) for bounds in pairwise([0, *fold_starts, len(target)])]
        fold_grams = [compute_gram(fold) for fold in folds]
        ridges = penalties[:, None, None] * np.eye(len(regressors))

        def solve_ridge(gram: NDArray[np.float64]) -> Floats:
            solutions = np.linalg.solve(gram[:-1, :-1] + ridges, gram[:-1, -1:])
            return solutions[..., 0].astype(np.float32)

        total_gram = np.zeros(fold_grams[0].shape)
        for fold_gram in fold_grams:
            total_gram += fold_gram
        earlier_gram = np.zeros_like(total_gram)
        forecasts = np.empty((len(penalties), len(target)), np.float32)
        for fold, fold_gram in zip(folds, fold_grams, strict=True):
            gram = earlier_gram if self.is_robust else total_gram - fold_gram
            forecasts[:, fold] = solve_ridge(gram) @ regressors[:, fold]
            earlier_gram += fold_gram
        losses = np.square(forecasts[:, rows] - changes[rows]) @ weights + 1e-12
        shares = np.exp(_SELECTIVITY * (1 - losses / losses.min()))
        shares /= shares.sum()
        return shares @ solve_ridge(total_gram), self._add_changes(signals, shares @ forecasts)

    def compute_forecasts(self, signals: Signals, coefficients: Floats) -> Floats:
        return self._add_changes(signals, coefficients @ self.compute_regressors(signals))

    def _add_changes(self, signals: Signals, changes: Floats) -> Floats:
        if not self.is_robust:
            return signals.target + changes
        # Coefficients from an idle period must not be extrapolated to a busy one.
        limit = signals.variability.largest_change
        forecasts = signals.target + np.clip(changes, -limit, limit)
        return np.maximum(forecasts, signals.floors, out=forecasts)
