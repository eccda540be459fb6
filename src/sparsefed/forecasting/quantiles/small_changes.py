"""The probability of exceeding a capacity that is close to the present load.

The load of a shaped link or of a few long sessions stays within a percent for hours. Twelve
quantiles blur that peak, which is then too likely to cross a capacity just above or below it. So
the branch only gives the probability of a *small change*, and the device's earlier small changes
give its distribution. See journal/calibration.md.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.quantiles.statistics import LONG_ROW_COUNT, Doubles

_DEVIATION_SHARE, _LOAD_SHARE = 0.5, 0.15
"""A small change is below both of these shares."""
_STEP_BOUNDS = np.array([0, 0.05])
"""In deviations. They divide the steps into a row: an exact repeat, a tiny step, or another."""
_MINIMUM_LOAD_SHARE = 1 / 3
_PRIOR_COUNT = 3


@dataclass(frozen=True)
class SmallChanges:
    """The result for each of the origin `rows` of `target` uses no later row."""

    target: Floats
    rows: Rows
    horizon_steps: int

    def correct_exceedances(
        self,
        probabilities: Floats,
        capacity: float,
        deviations: Doubles,
        compute_tails: Callable[[Doubles], Floats],
    ) -> None:
        """Change `probabilities` in place. `deviations` are the expected sizes of the changes.

        `compute_tails` returns the uncorrected probability of exceeding one load in each row.
        """
        loads = self.target[self.rows].astype(np.float64)
        limits = np.minimum(_DEVIATION_SHARE * deviations, _LOAD_SHARE * loads)
        indices = np.flatnonzero(np.abs(capacity - loads) < limits)
        if len(indices) == 0:
            return
        highest, lowest = compute_tails(loads - limits), compute_tails(loads + limits)
        # A row that equals the capacity in the precision of the target does not exceed it.
        margins = float(np.float32(min(capacity, float(np.finfo(np.float32).max)))) - loads
        for index in indices:
            changes = self._list_changes(self.rows[index], limits[index], deviations[index])
            total = len(changes) * lowest[index] + _PRIOR_COUNT * probabilities[index]
            total += np.count_nonzero(changes > margins[index]) * (highest[index] - lowest[index])
            probabilities[index] = total / (len(changes) + _PRIOR_COUNT)

    def _list_changes(self, row: int, limit: float, deviation: float) -> Doubles:
        """Return the changes below `limit` from earlier rows that were as busy and as steady."""
        loads = self.target[max(row - LONG_ROW_COUNT, 0) : row + 1].astype(np.float64)
        kinds = (_STEP_BOUNDS * deviation).searchsorted(np.abs(loads[1:] - loads[:-1]))
        origins = loads[1 : -self.horizon_steps]
        changes = loads[1 + self.horizon_steps :] - origins
        is_used = (np.abs(changes) < limit) & (origins > _MINIMUM_LOAD_SHARE * loads[-1])
        return np.asarray(changes[is_used & (kinds[: len(origins)] == kinds[-1:])])
