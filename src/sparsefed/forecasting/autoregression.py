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
        self, signals: Signals, regressors: Floats, rows: Rows, weights: Floats
    ) -> tuple[Floats, Floats]:
        """Return the coefficients, and each row's forecast from a fit without the row's fold.

        The network trains on those forecasts. In-sample ones would teach it to trust them too much.
        """
        target = signals.target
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

        def solve_ridge(gram: NDArray[np.floating]) -> Floats:
            matrices = (gram[:-1, :-1] + np.diag(np.full(len(regressors), p)) for p in penalties)
            return np.array([np.linalg.solve(m, gram[:-1, -1]) for m in matrices], np.float32)

        # With ten columns, the smallest tier has no room for the Gram matrices of all folds.
        earlier_gram = np.zeros((len(regressors) + 1,) * 2)
        total_gram = None if self.is_robust else sum(map(compute_gram, folds), earlier_gram)
        forecasts = np.empty((len(penalties), len(target)), np.float32)
        for fold in folds:
            fold_gram = compute_gram(fold)
            gram = earlier_gram if total_gram is None else total_gram - fold_gram
            forecasts[:, fold] = solve_ridge(gram) @ regressors[:, fold]
            earlier_gram += fold_gram
        losses = np.square(forecasts[:, rows] - changes[rows]) @ weights + 1e-12
        shares = np.exp(_SELECTIVITY * (1 - losses / losses.min()))
        shares /= shares.sum()
        return shares @ solve_ridge(earlier_gram), self.add_changes(signals, shares @ forecasts)

    def add_changes(self, signals: Signals, changes: Floats) -> Floats:
        if not self.is_robust:
            return signals.target + changes
        # Coefficients from an idle period must not be extrapolated to a busy one.
        limit = signals.variability.largest_change
        forecasts = signals.target + np.clip(changes, -limit, limit)
        return np.maximum(forecasts, signals.floors, out=forecasts)
