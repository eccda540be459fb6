"""The network's inputs and training targets, and the local statistics that produce them."""

from dataclasses import dataclass

import numpy as np

from sparsefed.forecasting.autoregression import compute_regressors, fit_coefficients
from sparsefed.forecasting.features import (
    INPUT_LIMIT,
    Features,
    Floats,
    Rows,
    Scaling,
    compute_features,
    fit_scaling,
)
from sparsefed.telemetry.measurements import Telemetry, list_origin_rows
from sparsefed.units import SECONDS_PER_DAY

MINIMUM_TRAINING_ROW_COUNT = 16
HALF_LIFE_DAYS = 14.0
ANOMALY_GAIN = 2.0  # Brings differences from the linear forecast near unit variance.
_MINIMUM_HALF_LIFE_ROW_COUNT = 1_000
_MINIMUM_CHANGE_DEVIATION = 0.05


@dataclass(frozen=True)
class LocalStatistics:
    """Everything that is fitted to one device. It is never stored or sent."""

    scaling: Scaling
    coefficients: Floats
    change_deviations: Floats


@dataclass(frozen=True)
class Series:
    """`channels[channel, row]` and each row's linear forecast of the standardized target."""

    channels: Floats
    linear_forecasts: Floats


@dataclass(frozen=True)
class TrainingSet:
    """A series, and arrays over `rows`: the origin rows whose outcome is known."""

    statistics: LocalStatistics
    series: Series
    rows: Rows
    latest_values: Floats
    targets: Floats
    weights: Floats
    """Recent rows weigh more, so that a change in traffic patterns is followed."""


def count_channels(column_count: int) -> int:
    """Return the channels of a series: two per column, 3 anomalies, 4 clock phases and a mask."""
    return 2 * column_count + 8


def create_training_set(telemetry: Telemetry, horizon_steps: int) -> TrainingSet | None:
    """Fit the statistics to `telemetry` (target first). Return None if it has too few rows."""
    rows = list_origin_rows(telemetry.values[:, 0], horizon_steps)
    if len(rows) < MINIMUM_TRAINING_ROW_COUNT:
        return None
    scaling = fit_scaling(telemetry)
    features = compute_features(telemetry, scaling, horizon_steps)
    target = features.columns[0]
    targets = target[rows + horizon_steps]
    half_life_rows = max(
        HALF_LIFE_DAYS * SECONDS_PER_DAY / telemetry.interval_seconds, _MINIMUM_HALF_LIFE_ROW_COUNT
    )
    weights = np.exp2((rows - rows[-1]).astype(np.float32) / half_life_rows)
    regressors = compute_regressors(features, horizon_steps)
    coefficients, forecasts = fit_coefficients(regressors, rows, targets, weights)
    del regressors  # The channels reuse its memory.
    change_deviations = np.diff(features.columns).std(axis=1, keepdims=True)
    statistics = LocalStatistics(
        scaling, coefficients, np.maximum(change_deviations, _MINIMUM_CHANGE_DEVIATION)
    )
    series = Series(_compute_channels(features, statistics, forecasts), forecasts)
    return TrainingSet(statistics, series, rows, target[rows], targets, weights)


def create_series(telemetry: Telemetry, statistics: LocalStatistics, horizon_steps: int) -> Series:
    """Return the inputs for `telemetry`, with statistics that were fitted to earlier rows."""
    features = compute_features(telemetry, statistics.scaling, horizon_steps)
    forecasts = statistics.coefficients @ compute_regressors(features, horizon_steps)
    return Series(_compute_channels(features, statistics, forecasts), forecasts)


def _compute_channels(features: Features, statistics: LocalStatistics, forecasts: Floats) -> Floats:
    """Return the network's inputs.

    Levels are strongly correlated, which slows gradient descent. A surge's precursor is a small
    difference between them, so differences are inputs of their own.
    """
    columns = features.columns
    channels = np.vstack(
        [
            forecasts,
            columns[1:],
            np.diff(columns, prepend=columns[:, :1]) / statistics.change_deviations,
            ANOMALY_GAIN * (columns[0] - forecasts),
            ANOMALY_GAIN * (features.seasonal_means - forecasts),
            features.clock_phases,
            features.observed,
        ]
    )
    return np.clip(channels, -INPUT_LIMIT, INPUT_LIMIT, out=channels)
