"""Means over seeds, and their differences, with 95% intervals from Student's distribution."""

import math
from collections.abc import Mapping, Sequence
from typing import TypedDict

import numpy as np

from sparsefed.aggregation.student_t import compute_t_quantile

_TAIL_PROBABILITY = 0.025


class Estimate(TypedDict):
    mean: float | None
    """None if a run has no value."""
    margin: float | None
    """Half of the interval's width. None with a single run."""


def estimate_mean(values: Sequence[float | None]) -> Estimate:
    if None in values:
        return Estimate(mean=None, margin=None)
    array = np.array(values, np.float64)
    margin = _compute_margin([array]) if len(array) > 1 else None
    return Estimate(mean=float(array.mean()), margin=margin)


def estimate_difference(
    values: Mapping[int, float | None], base_values: Mapping[int, float | None]
) -> Estimate:
    """The keys are seeds. Equal sets of them are paired, and others get Welch's interval."""
    if None in (*values.values(), *base_values.values()):
        return Estimate(mean=None, margin=None)
    arrays = [
        np.array([each[s] for s in sorted(each)], np.float64) for each in (values, base_values)
    ]
    if values.keys() == base_values.keys():
        return estimate_mean((arrays[0] - arrays[1]).tolist())
    margin = _compute_margin(arrays) if min(map(len, arrays)) > 1 else None
    return Estimate(mean=float(arrays[0].mean() - arrays[1].mean()), margin=margin)


def _compute_margin(samples: Sequence[np.ndarray]) -> float:
    """Return the margin of a sum or a difference of the means of independent `samples`."""
    counts = np.array([len(sample) for sample in samples])
    variances = np.array([sample.var(ddof=1) for sample in samples]) / counts
    if (variance := variances.sum()) == 0:
        return 0.0
    degrees_of_freedom = 1 / (np.square(variances / variance) / (counts - 1)).sum()
    return compute_t_quantile(_TAIL_PROBABILITY, degrees_of_freedom) * math.sqrt(variance)
