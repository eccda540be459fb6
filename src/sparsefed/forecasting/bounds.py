"""Keeps forecasts credible while a device's history does not describe its newest rows."""

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows, fill_forward
from sparsefed.forecasting.rolling import compute_rolling_means, compute_rolling_minima
from sparsefed.forecasting.series import Series
from sparsefed.telemetry.measurements import Telemetry

PEAK_FACTOR = 3.0
"""No output exceeds this multiple of the highest row so far."""

_MINIMUM_WINDOW_ROW_COUNT = 24
_MAXIMUM_SQUARE_RATIO = 2.5  # An exact forecast of a short burst has 2: its rise and its fall.
_IDLE_LEVEL = 0.003  # In target scales.
_RARE_LEVEL = 30.0  # In default target scales: about 7 times the busy load.
_RELEVANT_LEVEL = 8.0  # In target scales.
_USUAL_PEAK_FACTOR = 3.0  # On the upper quartile of the daily peaks.
_DOWNLOAD_FACTOR, _DOWNLOAD_ROW_COUNT = 4.0, 2
_DISTANCE_WEIGHTS = np.array([[1.5], [1]], np.float32)  # Of the logarithms of load and age.
_SUFFICIENT_END_RATE = 0.35
_NEW_LEVEL_ROW_COUNT, _NEW_LEVEL_FACTOR = 3, 3.0


def compute_change_shares(series: Series, origin_rows: Rows) -> Floats:
    """Return the share of each predicted change to apply. A share of 0 is persistence.

    If the last day's predicted changes were larger than its load, they follow a level that has
    gone.
    """
    # A whole day includes the previous run of a nightly job.
    row_count = max(round(series.rows_per_day), _MINIMUM_WINDOW_ROW_COUNT)
    latest, scaling = series.latest_values, series.scaling
    levels = latest - scaling.standardize_target(np.zeros(1))
    changes = np.maximum(series.linear_forecasts, series.floors) - latest
    delay = np.zeros(series.horizon_steps, np.float32)
    past_changes = np.concatenate([delay, changes])[: len(changes)]  # At their outcomes.
    count = len(latest) - int(origin_rows.min(initial=len(latest) - 1))
    actual, predicted = (
        compute_rolling_means(np.square(values), row_count, count)[origin_rows - len(latest)]
        + 1e-30
        for values in (levels, past_changes)
    )
    # A burst after a quiet day hardly raises the day's mean, and must not be forecast to last.
    limits = _MAXIMUM_SQUARE_RATIO * np.maximum(actual, np.square(levels[origin_rows]))
    shares: Floats = np.square(np.minimum(limits, predicted) / predicted)
    if series.design.target_scale is None:  # Such a day is too small for the fitted scale.
        shares *= np.sqrt(actual) * scaling.deviations[0] > _IDLE_LEVEL
    shares[_find_new_low_levels(series, row_count)[origin_rows]] = 0
    return shares * _compute_rare_load_shares(series, origin_rows)


def _find_new_low_levels(series: Series, rows_per_day: int) -> NDArray[np.bool_]:
    """Return the rows whose load is far below every load of the days before the last one.

    A holiday or a smaller unit starts like that, and every fit predicts a return to the old level.
    """
    loads = np.abs(fill_forward(series.telemetry.values[:, 0]))
    levels = -compute_rolling_minima(-loads, _NEW_LEVEL_ROW_COUNT)
    levels = np.where(levels > 0, levels, np.nan)  # Zero is an outage as often as a level.
    lowest_levels = np.fmin.accumulate(levels)[rows_per_day:-rows_per_day]
    is_low = np.zeros(len(loads), np.bool_)
    is_low[2 * rows_per_day :] = levels[2 * rows_per_day :] < lowest_levels / _NEW_LEVEL_FACTOR
    return is_low


def _compute_rare_load_shares(series: Series, origin_rows: Rows) -> Floats:
    """Return 1 for a usual load, and for a rare one a share that grows with how often those ended.

    From a rare load, any fit to the usual rows predicts a fall. The evidence for that is in the
    earlier rows of a similar load and a similar age, which is the time since the load doubled.
    """
    loads = np.abs(fill_forward(series.telemetry.values[:, 0])).clip(min=1e-37)
    scaling = series.scaling
    rare_load = max(
        _RARE_LEVEL * scaling.default_target_scale, _RELEVANT_LEVEL * float(scaling.units[0, 0])
    )
    shares = np.ones(len(origin_rows), np.float32)
    is_rare = loads[origin_rows].astype(np.float64) > rare_load
    if not is_rare.any():
        return shares
    horizon_steps, indices = series.horizon_steps, np.arange(len(loads))
    starts = np.maximum.accumulate(indices * (loads / 2 > np.roll(loads, 1)))
    points = np.log([loads, indices - starts + 1], dtype=np.float32) * _DISTANCE_WEIGHTS
    has_ended = loads[horizon_steps:] < loads[:-horizon_steps] / 3
    features = series.telemetry.values[:, 1:]
    is_download = _find_downloads(features, starts)
    for index in np.flatnonzero(is_rare):
        row = origin_rows[index]
        known = slice(max(row + 1 - horizon_steps, 0))
        weights = np.exp(-np.abs(points[:, known] - points[:, [row]]).sum(axis=0))
        weights *= is_download[row] | ~is_download[known]  # No precedent for a crowd.
        end_rate = weights @ has_ended[known] / (weights.sum() + 1)
        usual_load = max(rare_load, _compute_usual_peak(loads[: max(starts[row], 1)], series))
        if is_download[row] and features.size:
            usual_load *= _DOWNLOAD_FACTOR
        evidence = max((end_rate / _SUFFICIENT_END_RATE) ** 2, usual_load / float(loads[row]))
        shares[index] = min(evidence, 1) ** 2
    return shares


def _compute_usual_peak(loads: Floats, series: Series) -> float:
    day_starts = np.arange(0, len(loads), max(round(series.rows_per_day), 1))
    peaks = np.sort(np.maximum.reduceat(loads, day_starts))
    return _USUAL_PEAK_FACTOR * float(peaks[3 * (len(peaks) - 1) // 4])


def _find_downloads(features: Floats, starts: Rows) -> NDArray[np.bool_]:
    """Return the rows whose load is new, and rose at `starts` without any of `features`."""
    is_download = np.arange(len(starts)) - starts < _DOWNLOAD_ROW_COUNT
    for column in features.T:
        is_download &= column / 1.5 <= column[np.maximum(starts - 1, 0)]
    return np.asarray(is_download)


def limit_forecasts(
    forecasts: NDArray[np.floating],
    target: NDArray[np.floating],
    origin_rows: Rows,
    factor: float = PEAK_FACTOR,
) -> NDArray[np.floating]:
    """Clip each forecast to `factor` times the extremes of `target` up to its origin."""
    start = int(origin_rows.min(initial=len(target)))

    def accumulate_extremes(extreme: np.ufunc) -> NDArray[np.float64]:
        values = extreme(target[start:], extreme.reduce(target[:start], initial=0))
        return extreme.accumulate(values, dtype=np.float64)[origin_rows - start]

    lowest, highest = map(accumulate_extremes, (np.fmin, np.fmax))
    return np.asarray(forecasts.clip(factor * lowest, factor * highest))


def limit_to_recorded_range(
    forecasts: NDArray[np.floating], telemetry: Telemetry, column: str, factor: float = PEAK_FACTOR
) -> NDArray[np.floating]:
    """Clip `forecasts` to `factor` times the extremes that `column` had before it was cleaned.

    A conversion of the unit can be wrong, and then raises the highest row by a factor of 1,000.
    """
    for name, lowest, highest in telemetry.recorded_ranges:
        if name == column:
            return forecasts.astype(np.float64).clip(factor * lowest, factor * highest)
    return forecasts
