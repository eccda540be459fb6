"""The groups of signals that the regression and the network can read. All are causal.

Everything is in the unit of the standardized columns, so it does not depend on the unit of a file.
Constant factors bring each signal near the same variance.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from sparsefed.forecasting.features import Features, Floats, Scaling, compute_floors
from sparsefed.forecasting.rolling import (
    compute_changes,
    compute_order_statistics,
    compute_periodic_means,
    compute_rolling_means,
)
from sparsefed.units import HOURS_PER_DAY

SignalGroup = Callable[["Signals"], Sequence[Floats]]

_LAG_BOUNDS = (1, 2, 3, 6, 12)
_TARGET_LAG_BOUNDS = (12, 36, 144)
_DAY_COUNT = 7
_MINIMUM_CHANGE_DEVIATION = 0.05
_MINIMUM_VOLATILITY = 1e-3


@dataclass(frozen=True)
class Variability:
    """How much a device's columns change, over its whole history."""

    change_deviations: Floats
    """Of each column's change from row to row, with the shape `[column, 1]`."""
    volatility: float
    """The root mean square of the target's change over the horizon."""
    largest_change: float


def fit_variability(features: Features, horizon_steps: int) -> Variability:
    changes = compute_changes(features.columns[0], horizon_steps)
    return Variability(
        np.maximum(np.diff(features.columns).std(axis=1, keepdims=True), _MINIMUM_CHANGE_DEVIATION),
        max(math.sqrt(np.square(changes).mean()), _MINIMUM_VOLATILITY),
        float(np.abs(changes).max()),
    )


@dataclass(frozen=True)
class Signals:
    """One device's features, and the series that several groups derive from them."""

    features: Features
    scaling: Scaling
    variability: Variability
    horizon_steps: int
    rows_per_day: float

    @property
    def target(self) -> Floats:
        target: Floats = self.features.columns[0]
        return target

    @cached_property
    def floors(self) -> Floats:
        return compute_floors(
            self.target, -self.scaling.means[0, 0] / self.scaling.deviations[0, 0]
        )

    @cached_property
    def squared_changes(self) -> Floats:
        """The squared errors of persistence, at the rows of their outcomes."""
        return np.square(compute_changes(self.target, self.horizon_steps))

    @cached_property
    def local_volatilities(self) -> Floats:
        recent = compute_rolling_means(self.squared_changes, 24)
        return np.sqrt((recent + self.variability.volatility**2) / 2)

    @cached_property
    def patterns(self) -> list[Floats]:
        """Recent extremes and medians, and what followed this minute and this time of day."""
        target, horizon = self.target, self.horizon_steps
        hour = max(self.rows_per_day / HOURS_PER_DAY, 1)
        anomalies = target - compute_rolling_means(target, round(2 * hour))
        hourly_changes = compute_changes(compute_rolling_means(target, round(hour)), round(hour))
        return [
            *(compute_order_statistics(target, count) - target for count in (6, 24)),
            *(
                2 * compute_periodic_means(anomalies, hour, count, lead)
                for count, lead in ((6, horizon), (24, horizon), (24, 0))
            ),
            2 * compute_periodic_means(hourly_changes, self.rows_per_day, _DAY_COUNT, round(hour)),
        ]

    @cached_property
    def usual_feature_changes(self) -> Floats:
        """Each feature's mean change over the horizon, from this time on earlier days."""
        horizon = self.horizon_steps
        changes = compute_changes(self.features.columns[1:], horizon)
        changes *= 2 / math.sqrt(horizon) / self.variability.change_deviations[1:]
        return compute_periodic_means(changes, self.rows_per_day, _DAY_COUNT, horizon)


def compute_lag_regressors(signals: Signals) -> list[Floats]:
    """Return the columns, their means over ranges of lags, seasonal means and clock phases."""
    features, horizon = signals.features, signals.horizon_steps
    return [
        features.columns,
        *_compute_lagged_means(features.columns, _LAG_BOUNDS),
        *_compute_lagged_means(features.columns[:1], _TARGET_LAG_BOUNDS),
        features.seasonal_means,
        # The seasonal means of the origin's own time show how unusual the present load is.
        *_compute_lagged_means(features.seasonal_means, (horizon, horizon + 1)),
        features.clock_phases,
        features.observed.astype(np.float32),  # The intercept: every fitted row is observed.
    ]


def compute_pattern_regressors(signals: Signals) -> list[Floats]:
    return [*signals.patterns, 0.3 * signals.local_volatilities * signals.usual_feature_changes]


def _compute_lagged_means(series: Floats, lag_bounds: tuple[int, ...]) -> list[Floats]:
    """Return the mean over each range of adjacent `lag_bounds`. Earlier rows count as zero."""
    padding, row_count = lag_bounds[-1], series.shape[1]
    sums = np.zeros((len(series), padding + row_count), np.float32)
    np.cumsum(series, axis=1, out=sums[:, padding:])
    lagged = [sums[:, padding - lag : padding - lag + row_count] for lag in lag_bounds]
    return [
        (lagged[index] - lagged[index + 1]) / (lag_bounds[index + 1] - lag_bounds[index])
        for index in range(len(lag_bounds) - 1)
    ]
