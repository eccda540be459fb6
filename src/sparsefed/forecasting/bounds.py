"""Keeps forecasts credible while a device's history does not describe its newest rows."""

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows, fill_forward
from sparsefed.forecasting.rolling import compute_rolling_means, compute_rolling_minima
from sparsefed.forecasting.series import Series

PEAK_FACTOR = 3.0
"""No output exceeds this multiple of the highest row so far."""

_MINIMUM_WINDOW_ROW_COUNT = 24
_MAXIMUM_SQUARE_RATIO = 2.5  # An exact forecast of a short burst has 2: its rise and its fall.
_WEEKLY_SQUARE_RATIO = 100.0
_IDLE_LEVEL = 0.003  # In target scales.
_UNPRECEDENTED_FACTOR = 20.0
_CROWD_LEVEL = 400.0  # In default target scales: about 100 times the busy load.
_CROWD_ROW_COUNT = 3  # In real traffic, most shorter bursts end within the horizon.


def compute_change_shares(series: Series) -> Floats:
    """Return the share of each row's predicted change to apply. A share of 0 is persistence.

    If the last day's predicted changes were larger than its load, they follow a level that has
    gone. And no fit describes a load far above all earlier ones, or a rare crowd.
    """
    # A whole day includes the previous run of a nightly job.
    row_count = max(round(series.rows_per_day), _MINIMUM_WINDOW_ROW_COUNT)
    latest, scaling = series.latest_values, series.scaling
    levels = latest - scaling.standardize_target(np.zeros(1))
    changes = np.maximum(series.linear_forecasts, series.floors) - latest
    past_changes = _delay_rows(changes, series.horizon_steps)  # At the rows of their outcomes.
    actual, predicted = (
        compute_rolling_means(np.square(values), row_count) + 1e-30
        for values in (levels, past_changes)
    )
    shares: Floats = np.square(np.minimum(_MAXIMUM_SQUARE_RATIO * actual, predicted) / predicted)
    if series.design.target_scale is None:  # Such a day is too small for the fitted scale.
        shares *= np.sqrt(actual) * scaling.deviations[0] > _IDLE_LEVEL
    # A weekly job: a week ago, a day that was as quiet ended in at least the predicted rise.
    week_row_count = round(7 * series.rows_per_day)
    outcomes = _delay_rows(levels, max(week_row_count - series.horizon_steps, 0))
    is_rise = np.square(outcomes) > np.maximum(
        np.square(changes) / 4, _WEEKLY_SQUARE_RATIO * actual
    )
    shares[is_rise & (_delay_rows(actual, week_row_count) <= _MAXIMUM_SQUARE_RATIO * actual)] = 1
    loads, lag = np.abs(fill_forward(series.telemetry.values[:, 0])), row_count * 3 // 4
    earlier_peaks = np.maximum.accumulate(loads)[:-lag].clip(min=scaling.units[0])
    shares[lag:] *= loads[lag:] / _UNPRECEDENTED_FACTOR <= earlier_peaks
    shares[_find_crowds(loads, series)] = 0
    return shares


def _find_crowds(loads: Floats, series: Series) -> NDArray[np.bool_]:
    """Return the rows of a steady, unscheduled load from which the usual rows predict a fall."""
    lowest, highest = np.abs(compute_rolling_minima(np.array([loads, -loads]), _CROWD_ROW_COUNT))
    lags = (round(day_count * series.rows_per_day) for day_count in (1, 7))
    limits = np.max([highest, *(_delay_rows(loads, lag) for lag in lags)], axis=0) / 2
    is_rare = lowest / _CROWD_LEVEL > series.scaling.default_target_scale
    return np.asarray(is_rare & (lowest > limits))


def _delay_rows(values: Floats, row_count: int) -> Floats:
    """Return `values` from `row_count` rows earlier, and 0 before the first row."""
    return np.pad(values, (min(row_count, len(values)), 0))[: len(values)]


def limit_forecasts(
    forecasts: NDArray[np.floating], target: NDArray[np.floating], origin_rows: Rows
) -> NDArray[np.floating]:
    """Clip each forecast to `PEAK_FACTOR` times the extremes of `target` up to its origin."""
    lowest, highest = (
        extreme.accumulate(extreme(target, 0), dtype=np.float64)[origin_rows]
        for extreme in (np.fmin, np.fmax)
    )
    return np.asarray(forecasts.clip(PEAK_FACTOR * lowest, PEAK_FACTOR * highest))
