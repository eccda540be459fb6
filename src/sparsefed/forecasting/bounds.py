"""Keeps forecasts credible while a device's history does not describe its newest rows."""

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows, fill_forward
from sparsefed.forecasting.rolling import compute_changes, compute_rolling_means
from sparsefed.forecasting.series import Series

PEAK_FACTOR = 3.0
"""No output exceeds this multiple of the highest row so far."""

_WINDOW_DAY_SHARE = 0.9  # Below a day, so that a nightly job has its precedent outside the window.
_MINIMUM_WINDOW_ROW_COUNT = 24
_MAXIMUM_VARIANCE_RATIO = 1.3
_UNPRECEDENTED_FACTOR = 20.0


def compute_change_shares(series: Series) -> Floats:
    """Return the share of each row's predicted change to apply. A share of 0 is persistence.

    A calibrated forecast varies less than its target. If it has varied more during the last day,
    it follows a level that has gone. And no fit describes a load far above all earlier days'.
    """
    row_count = max(round(_WINDOW_DAY_SHARE * series.rows_per_day), _MINIMUM_WINDOW_ROW_COUNT)
    latest = series.latest_values
    levels = latest - series.scaling.standardize_target(np.zeros(1))
    # Without the level, the small changes of a usual weekend would mute Monday's first forecasts.
    squares = np.square(compute_changes(latest, series.horizon_steps)) + np.square(levels)
    predicted_squares = np.square(series.linear_forecasts - latest)
    actual, predicted = (
        compute_rolling_means(s, row_count) + 1e-30 for s in (squares, predicted_squares)
    )
    shares: Floats = np.square(np.minimum(_MAXIMUM_VARIANCE_RATIO * actual, predicted) / predicted)
    loads = np.abs(fill_forward(series.telemetry.values[:, 0]))
    earlier_peaks = np.maximum.accumulate(loads)[:-row_count].clip(min=series.scaling.units[0])
    shares[row_count:] *= loads[row_count:] / _UNPRECEDENTED_FACTOR <= earlier_peaks
    return shares


def limit_forecasts(
    forecasts: NDArray[np.floating], target: NDArray[np.floating], origin_rows: Rows
) -> NDArray[np.floating]:
    """Clip each forecast to `PEAK_FACTOR` times the extremes of `target` up to its origin."""
    lowest, highest = (
        extreme.accumulate(extreme(target, 0), dtype=np.float64)[origin_rows]
        for extreme in (np.fmin, np.fmax)
    )
    return np.asarray(forecasts.clip(PEAK_FACTOR * lowest, PEAK_FACTOR * highest))
