"""Reference forecasts that need no fleet. All are on the log scale, one per origin row."""

import math
from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.designs import REFERENCE_FORMAT
from sparsefed.forecasting.features import LOG_LIMIT, compute_floors
from sparsefed.forecasting.fitted_history import fit_history, select_inputs
from sparsefed.forecasting.series import create_series
from sparsefed.telemetry.measurements import (
    Telemetry,
    apply_log_scale,
    invert_log_scale,
    list_origin_rows,
)
from sparsefed.units import SECONDS_PER_DAY

RIDGE_LAG_COUNT = 12
RIDGE_PENALTIES = (1.0, 10.0, 100.0, 1000.0)

_Values = NDArray[np.floating]
_Rows = NDArray[np.intp]


def predict_persistence(target: _Values, origin_rows: _Rows) -> _Values:
    """Return the target at each origin."""
    return apply_log_scale(target[origin_rows])


def predict_seasonal_naive(
    target: _Values, horizon_steps: int, interval_seconds: float, origin_rows: _Rows
) -> _Values:
    """Return the target at the same time on the previous day, or persistence if it is missing."""
    rows_per_day = max(round(SECONDS_PER_DAY / interval_seconds), 1)
    lag = rows_per_day * math.ceil(horizon_steps / rows_per_day)  # Never later than the origin.
    rows = origin_rows + horizon_steps - lag
    values = np.where(rows >= 0, target[rows.clip(min=0)], np.nan)
    return apply_log_scale(np.where(np.isnan(values), target[origin_rows], values))


def fit_reference_regression(
    telemetry: Telemetry,
    target_column: str,
    horizon_steps: int,
    training_row_count: int,
    target_scale: float = 1.0,
) -> Callable[[_Rows], _Values]:
    """Return one fit of the reference regression. `reference.py` repeats it at each row."""
    config = ForecasterConfig(
        target_column=target_column,
        feature_columns=telemetry.columns,
        horizon_steps=horizon_steps,
        forecaster_format=REFERENCE_FORMAT,
        target_scale=target_scale,
    )
    data = fit_history(config, select_inputs(config, telemetry, 0, training_row_count))
    if data is None:
        return partial(predict_persistence, telemetry.get_column(target_column))
    inputs = telemetry.select_columns(config.columns)
    series = create_series(config.design, inputs, data.statistics, horizon_steps)
    forecasts = np.maximum(series.linear_forecasts, series.floors)
    return apply_log_scale(series.scaling.restore_target(forecasts)).take


def fit_ridge(
    telemetry: Telemetry,
    target_column: str,
    horizon_steps: int,
    training_row_count: int,
    target_scale: float = 1.0,
) -> Callable[[_Rows], _Values]:
    """Fit a ridge regression on the first `training_row_count` rows, and return its predictor.

    The penalty is the best of `RIDGE_PENALTIES` on the last quarter of those rows. A device with
    too few rows for that split uses persistence. The fit uses `target / target_scale`.
    """
    target = telemetry.get_column(target_column)
    training_rows = list_origin_rows(target[:training_row_count], horizon_steps)
    split = 3 * len(training_rows) // 4
    if split == 0:
        return partial(predict_persistence, target)

    scales = np.where(np.array(telemetry.columns) == target_column, target_scale, 1.0)
    logs = apply_log_scale(telemetry.values, scales)
    features = _standardize_features(logs, training_row_count)
    inputs = _build_inputs(telemetry, features, training_rows)
    outputs = apply_log_scale(target[training_rows + horizon_steps], target_scale).astype(
        np.float64
    )
    weights, intercepts = _solve_ridge(inputs[:split], outputs[:split], RIDGE_PENALTIES)
    errors = inputs[split:] @ weights + intercepts - outputs[split:, None]
    penalty = RIDGE_PENALTIES[np.square(errors).sum(axis=0).argmin()]

    weights, intercepts = _solve_ridge(inputs, outputs, (penalty,))
    floors = compute_floors(target, zero=0.0)

    def predict(rows: _Rows) -> _Values:
        forecasts = (_build_inputs(telemetry, features, rows) @ weights + intercepts)[:, 0]
        forecasts = np.maximum(forecasts, floors[rows]).clip(-LOG_LIMIT, LOG_LIMIT)
        return apply_log_scale(target_scale * invert_log_scale(forecasts))

    return predict


def _standardize_features(logs: _Values, training_row_count: int) -> _Values:
    """Return standardized logs. A missing value repeats the previous one, or else is the mean."""
    features = np.zeros(logs.shape)
    for index, column in enumerate(logs.T):
        rows = np.flatnonzero(~np.isnan(column))
        sample = column[rows[rows < training_row_count]].astype(np.float64)
        if len(sample) and np.ptp(sample) > 0:
            standardized = (column[rows] - sample.mean()) / sample.std()
            features[rows[0] :, index] = np.repeat(standardized, np.diff(rows, append=len(column)))
    return features


def _build_inputs(telemetry: Telemetry, features: _Values, origin_rows: _Rows) -> _Values:
    lag_rows = (origin_rows[:, None] - np.arange(RIDGE_LAG_COUNT)).clip(min=0)
    lags = features.take(lag_rows, axis=0)
    angles = 2 * np.pi / SECONDS_PER_DAY * (telemetry.timestamps[origin_rows] % SECONDS_PER_DAY)
    lag_inputs = lags.reshape(len(origin_rows), RIDGE_LAG_COUNT * features.shape[1])
    return np.column_stack([lag_inputs, np.sin(angles), np.cos(angles)])


def _solve_ridge(
    inputs: _Values, outputs: _Values, penalties: tuple[float, ...]
) -> tuple[_Values, _Values]:
    """Return one column of weights and one unpenalized intercept for each of `penalties`."""
    means = inputs.mean(axis=0)
    centered = inputs - means
    gram, moments = centered.T @ centered, centered.T @ outputs
    identity = np.eye(len(gram))
    weights = np.column_stack(
        [np.linalg.solve(gram + penalty * identity, moments) for penalty in penalties]
    )
    return weights, outputs.mean() - means @ weights
