"""Corrects the probability that a present congestion lasts, by the device's earlier bursts.

The branch does not know the capacity, and its statistics span 2,016 rows. So it overrates how long
a burst lasts on a device with short ones, and needs days to follow a change of their length. A
*precedent* is an earlier origin that was above the capacity, at the same stage of its burst.
See journal/calibration.md.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.quantiles.statistics import LONG_ROW_COUNT, Doubles

_STAGE_ROW_COUNT = 3
"""The stage is whether none, some or all of this many preceding rows were above the capacity."""
_PRECEDENT_COUNT, _PRIOR_COUNT = 64, 5
_PRECEDENT_SHARE = 0.2
"""A larger share would override what the branch knows about the present burst."""
_CHANGE_EVIDENCE = 7.0
"""The log likelihood ratio above which only the precedents after a change point count."""


@dataclass(frozen=True)
class BurstOutcomes:
    """The result for each of the origin `rows` of `target` uses no later row."""

    target: Floats
    rows: Rows
    horizon_steps: int

    def correct_exceedances(self, probabilities: Floats, capacity: float) -> None:
        """Change `probabilities` in place, at the origins that are above `capacity`."""
        # In the precision of the target, as for the outcomes.
        limit = np.float32(min(capacity, float(np.finfo(np.float32).max)))
        indices = np.flatnonzero(self.target[self.rows] > limit)
        if len(indices) == 0:
            return
        is_above, steps = self.target > limit, self.horizon_steps
        first_row = max(int(self.rows.min()) - LONG_ROW_COUNT, 0)
        origins = first_row + np.flatnonzero(is_above[first_row:])
        earlier = is_above.take(origins - np.arange(1, _STAGE_ROW_COUNT + 1)[:, None], mode="clip")
        stages = np.digitize(earlier.sum(axis=0), [1, _STAGE_ROW_COUNT])
        has_outcome = np.isfinite(self.target.take(origins + steps, mode="clip"))
        for index in indices:
            row = self.rows[index]
            start, stop, position = origins.searchsorted(
                [row - LONG_ROW_COUNT, row - steps + 1, row]
            )
            is_precedent = (stages[start:stop] == stages[position]) & has_outcome[start:stop]
            outcomes = is_above[origins[start:stop][is_precedent][::-1][:_PRECEDENT_COUNT] + steps]
            # A burst has one first row, but its end decides the outcomes of `steps` later ones.
            threshold = _CHANGE_EVIDENCE * (steps if stages[position] else 1)
            probabilities[index] = _correct_probability(probabilities[index], outcomes, threshold)


def _correct_probability(
    probability: float, outcomes: NDArray[np.bool_], evidence_threshold: float
) -> float:
    """`outcomes` are the precedents', from the newest to the oldest."""
    if len(outcomes) == 0:
        return probability
    sums, counts = outcomes.cumsum(), np.arange(1, len(outcomes) + 1)
    total, count = int(sums[-1]), len(outcomes)
    # Raising it too would blur the end of a burst that the branch foresees.
    lowered = probability + _PRECEDENT_SHARE * min(total - count * probability, 0) / (
        count + _PRIOR_COUNT
    )
    newer = _compute_log_likelihoods(sums, counts)
    evidences = newer + _compute_log_likelihoods(total - sums, count - counts) - newer[-1]
    change = int(evidences.argmax())
    if evidences[change] <= evidence_threshold:
        return lowered
    frequency = float((sums[change] + probability) / (counts[change] + 1))
    has_fallen = sums[change] * count < total * counts[change]
    return min(lowered, frequency) if has_fallen else max(probability, frequency)


def _compute_log_likelihoods(sums: Rows, counts: Rows) -> Doubles:
    """Return the log likelihood of `sums` successes in `counts` trials, at their own frequency."""
    values = np.array([sums, counts - sums, counts])
    terms = values * np.log(np.maximum(values, 1))
    return np.asarray(terms[0] + terms[1] - terms[2])
