"""The reference regression, fitted again at each origin row. Its definition never changes.

`baselines.fit_reference_regression` defines one fit. Here, cumulative Gram matrices give each row
its own solution, with the penalties that its own standard deviations imply. Only the columns' means
and units are a few rows older. journal/incremental-refits.md has the size of that difference.
"""

from dataclasses import replace
from itertools import pairwise

import numpy as np

from sparsefed.forecasting.designs import DESIGNS, REFERENCE_FORMAT
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats, Rows, fit_scaling
from sparsefed.forecasting.refit_rows import list_outdating_rows
from sparsefed.forecasting.series import (
    MINIMUM_TRAINING_ROW_COUNT,
    compute_row_weights,
    create_signals,
)
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, list_origin_rows

_REGRESSION = DESIGNS[REFERENCE_FORMAT].regression
_SCALING_AGE_SHARE = 1 / 40  # Of the observed rows.
_MAXIMUM_SCALING_AGE = 128
_SUM_GROWTH_FACTOR = 1.1
_COLUMN_REGRESSOR_COUNT, _TARGET_REGRESSOR_COUNT = 5, 6  # As `compute_lag_regressors` yields them.


def predict_reference(
    telemetry: Telemetry,
    target_column: str,
    horizon_steps: int,
    origin_rows: Rows,
    target_scale: float = 1.0,
) -> Floats:
    """Return the forecasts on the log scale from the ascending `origin_rows`."""
    telemetry = telemetry.select_columns([*dict.fromkeys([target_column, *telemetry.columns])])
    forecasts = apply_log_scale(telemetry.values[origin_rows, 0])
    outcome_rows = list_origin_rows(telemetry.values[:, 0], horizon_steps) + horizon_steps
    counts = outcome_rows.searchsorted(origin_rows, "right")
    index = int(counts.searchsorted(MINIMUM_TRAINING_ROW_COUNT))  # Before it: persistence.
    while index < len(origin_rows):
        first_row = int(origin_rows[index])
        age = min(int(_SCALING_AGE_SHARE * counts[index]), _MAXIMUM_SCALING_AGE)
        stop_index = int(origin_rows.searchsorted(first_row + age, "right"))
        known = replace(telemetry, values=telemetry.values[: origin_rows[stop_index - 1] + 1])
        known = known.select_newest_rows(HISTORY_ROW_COUNT + known.row_count - 1 - first_row)
        rows = origin_rows[index:stop_index] + known.row_count - 1 - origin_rows[stop_index - 1]
        starts = list_outdating_rows(known.values, int(rows[0]), horizon_steps, _SUM_GROWTH_FACTOR)
        for start, stop in pairwise(dict.fromkeys([*rows.searchsorted(starts), len(rows)])):
            forecasts[index + start : index + stop] = _predict_rows(
                known, horizon_steps, rows[start:stop], target_scale
            )
        index = stop_index
    return forecasts


def _predict_rows(
    telemetry: Telemetry, horizon_steps: int, rows: Rows, target_scale: float
) -> Floats:
    """Return the forecasts from `rows`, with the columns' means and units at the first of them."""
    telemetry = replace(telemetry, values=telemetry.values[: rows[-1] + 1])
    scaling = fit_scaling(replace(telemetry, values=telemetry.values[: rows[0] + 1]), target_scale)
    signals = create_signals(telemetry, horizon_steps, scaling)
    regressors, target = _REGRESSION.compute_regressors(signals), signals.target
    origins = list_origin_rows(telemetry.values[:, 0], horizon_steps)
    counts = origins.searchsorted(rows - horizon_steps, "right")
    if counts[0] < MINIMUM_TRAINING_ROW_COUNT:  # The other rows have left the history.
        return apply_log_scale(telemetry.values[rows, 0])

    weights = compute_row_weights(origins - origins[counts[0] - 1], signals.rows_per_day)
    design = np.vstack([regressors[:, origins], target[origins + horizon_steps] - target[origins]])
    design = (design * np.sqrt(weights)).T.astype(np.float64)
    column_variances = _compute_variance_ratios(
        apply_log_scale(telemetry.values.T, scaling.units), rows
    )
    variances = np.ones((len(rows), len(regressors)))
    indices = [*range(len(column_variances))] * _COLUMN_REGRESSOR_COUNT + [
        0
    ] * _TARGET_REGRESSOR_COUNT
    variances[:, : len(indices)] = column_variances[indices].T
    penalties = _REGRESSION.penalties[0] * weights[counts - 1, None] * variances

    gram, changes = np.zeros((design.shape[1],) * 2), np.empty(len(rows), np.float32)
    for index, (start, stop) in enumerate(pairwise([0, *counts.tolist()])):
        gram += design[start:stop].T @ design[start:stop]
        coefficients = np.linalg.solve(gram[:-1, :-1] + np.diag(penalties[index]), gram[:-1, -1])
        changes[index] = coefficients @ regressors[:, rows[index]]
    forecasts = np.maximum(target[rows] + changes, signals.floors[rows])
    return apply_log_scale(scaling.restore_target(forecasts))


def _compute_variance_ratios(logs: Floats, rows: Rows) -> Floats:
    """Return each column's variance up to each of `rows`, relative to that up to the first."""
    is_observed = np.isfinite(logs)
    values = np.where(is_observed, logs, 0).astype(np.float64)
    counts, sums, squares = (x.cumsum(axis=1)[:, rows] for x in (is_observed, values, values**2))
    means, counts = sums / counts.clip(min=1), counts.clip(min=1)
    variances = np.maximum(squares / counts - means**2, (1e-3 * np.abs(means) + 1e-12) ** 2)
    return np.asarray(variances / variances[:, :1], np.float32)
