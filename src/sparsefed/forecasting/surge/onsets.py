"""The definition of a surge onset. `target` is in its own unit, with NaN for missing rows."""

from functools import reduce

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Rows

Values = NDArray[np.floating]
Mask = NDArray[np.bool_]

RECENT_ROW_COUNT = 3
_ONSET_FACTOR = 2.0


def compute_default_margin(target: Values) -> float:
    """Return the mean magnitude of the observed target, or 0 if there is none."""
    observed = target[~np.isnan(target)]
    return float(np.abs(observed).mean(dtype=np.float64)) if len(observed) else 0.0


def compute_onset_thresholds(target: Values, origin_rows: Rows, margin: float) -> Values:
    """Return twice the maximum of the last 3 observed rows up to each origin, plus `margin`.

    A target above this threshold is a surge onset. A negative maximum counts as 0, because
    doubling it would put the threshold below the target.
    """
    is_observed = ~np.isnan(target)
    padded = np.concatenate([np.full(RECENT_ROW_COUNT, np.nan), target[is_observed]])
    counts = np.add.accumulate(is_observed, dtype=np.intp)[origin_rows]
    maxima: Values = np.maximum(
        reduce(np.fmax, (padded[i:][counts] for i in range(RECENT_ROW_COUNT))), 0
    )
    return _ONSET_FACTOR * maxima + margin
