"""The groups of signals that the regression and the network can read. All are causal.

Everything is in the unit of the standardized columns, so it does not depend on the unit of a file.
Constant factors bring each signal near the same variance.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from sparsefed.forecasting.features import (
    HISTORY_ROW_COUNT,
    Features,
    Floats,
    Scaling,
    compute_floors,
    stack_arrays,
)
from sparsefed.forecasting.rolling import (
    compute_changes,
    compute_order_statistics,
    compute_periodic_means,
    compute_phase_sums,
    compute_rolling_means,
    compute_rolling_minima,
)
from sparsefed.units import HOURS_PER_DAY

SignalGroup = Callable[["Signals"], Iterable[Floats]]

_LAG_BOUNDS = (1, 2, 3, 6, 12)
_TARGET_LAG_BOUNDS = (12, 36, 144)
_DAY_COUNT = 7
_PRIOR_HOUR_COUNT = 20  # Shrinks what is estimated for each minute of the hour.
_PRECURSOR_LIMIT = 8.0
_MINIMUM_CHANGE_DEVIATION = 0.05
_MINIMUM_VOLATILITY = 1e-3
_RECENT_ROW_COUNT = 36
_LONG_TERM_SIGNALS = (
    "floors",
    "periodic_patterns",
    "schedule_effects",
    "usual_feature_changes",
    "daily_volatilities",
    "minute_volatilities",
)
SHORT_TERM_ROW_COUNT = 400
"""With the horizon twice, the most rows that any other signal or input of the network reads."""


@dataclass(frozen=True)
class Variability:
    """How much a device's columns change, over its whole history or before each row."""

    change_deviations: Floats
    """Of each column's change from row to row, with the shape `[column, 1 or row]`."""
    volatility: float | Floats
    """The root mean square of the target's change over the horizon."""
    largest_change: float


def fit_variability(columns: Floats, horizon_steps: int) -> Variability:
    changes = compute_changes(columns[0], horizon_steps)
    return Variability(
        np.maximum(np.diff(columns).std(axis=1, keepdims=True), _MINIMUM_CHANGE_DEVIATION),
        max(math.sqrt(np.square(changes).mean()), _MINIMUM_VOLATILITY),
        float(np.abs(changes).max()),
    )


def compute_recent_variability(features: Features, horizon_steps: int) -> Variability:
    def compute_deviations(values: Floats, lag: int) -> Floats:
        squares = compute_rolling_means(np.square(compute_changes(values, lag)), _RECENT_ROW_COUNT)
        return np.sqrt(np.maximum(squares, _MINIMUM_VOLATILITY**2))

    columns = features.columns
    volatilities = compute_deviations(columns[0], horizon_steps)
    return Variability(compute_deviations(columns, 1), volatilities, math.inf)


@dataclass(frozen=True)
class Signals:
    """One device's features, and the series that several groups derive from them."""

    features: Features
    scaling: Scaling
    variability: Variability
    horizon_steps: int
    rows_per_day: float
    is_cold: bool = False
    """Whether to use only what a device knows after a few hours."""

    def mask_long_term(self, values: Floats) -> Floats:
        """Return `values`, which need days of history, or zeros in a cold start."""
        return np.zeros_like(values) if self.is_cold else values

    def release_patterns(self) -> None:
        """Free the largest cached groups, after their last use."""
        for name in ("patterns", "periodic_patterns", "schedule_effects"):
            vars(self).pop(name, None)

    def select_newest_rows(self, start: int) -> "Signals":
        """Return the rows from `start` on. After the first short-term rows, they are the same."""
        arrays = (values[..., start:] for values in vars(self.features).values())
        newest = replace(self, features=Features(*arrays))
        for name in _LONG_TERM_SIGNALS:
            values = getattr(self, name)
            is_list = isinstance(values, list)
            vars(newest)[name] = (
                [x[..., start:] for x in values] if is_list else values[..., start:]
            )
        return newest

    @property
    def target(self) -> Floats:
        target: Floats = self.features.columns[0]
        return target

    @property
    def rows_per_hour(self) -> int:
        return min(max(round(self.rows_per_day / HOURS_PER_DAY), 1), HISTORY_ROW_COUNT)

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
    def daily_volatilities(self) -> Floats:
        row_count = max(round(self.rows_per_day), 1)
        return np.sqrt(compute_rolling_means(self.squared_changes, row_count))

    @cached_property
    def minute_volatilities(self) -> Floats:
        """Of the forecast's minute of the hour, relative to that of all minutes."""
        squares, hour = self.squared_changes, self.rows_per_hour
        prior = 10 * self.variability.volatility**2
        sums = compute_phase_sums(squares, hour, self.horizon_steps)
        return np.sqrt((sums + prior) / (np.cumsum(squares) / hour + prior))

    @cached_property
    def patterns(self) -> list[Floats]:
        """Recent extremes and medians, and the periodic patterns."""
        extremes = (compute_order_statistics(self.target, count) - self.target for count in (6, 24))
        return [*extremes, *self.periodic_patterns]

    @cached_property
    def periodic_patterns(self) -> list[Floats]:
        """What followed this minute and this time of day."""
        target, horizon = self.target, self.horizon_steps
        hour = self.rows_per_hour
        anomalies = target - compute_rolling_means(target, 2 * hour)
        hourly_changes = compute_changes(compute_rolling_means(target, hour), hour)
        periodic = [
            *(
                2 * compute_periodic_means(anomalies, hour, count, lead)
                for count, lead in ((6, horizon), (24, horizon), (24, 0))
            ),
            2 * compute_periodic_means(hourly_changes, self.rows_per_day, _DAY_COUNT, hour),
        ]
        return [*map(self.mask_long_term, periodic)]

    @cached_property
    def schedule_effects(self) -> list[Floats]:
        """How the target tends to change at this minute of the hour, after such precursors.

        Meetings, lectures and scheduled jobs start and end at fixed minutes.
        """
        columns, horizon, hour = self.features.columns, self.horizon_steps, self.rows_per_hour
        changes = compute_changes(self.target, horizon)

        def normalize_distances(distances: Floats) -> Floats:
            scaled: Floats = distances / self.variability.change_deviations[: len(distances)]
            return np.clip(scaled, -_PRECURSOR_LIMIT, _PRECURSOR_LIMIT, out=scaled)

        def compute_effects(precursors: Floats) -> Floats:
            return stack_arrays(map(compute_column_effects, precursors), len(changes))

        def compute_column_effects(precursors: Floats) -> Floats:
            earlier = precursors - compute_changes(precursors, horizon)
            moments = np.array([earlier * changes, np.square(earlier)])
            covariances, variances = np.cumsum(moments, axis=-1)
            overall_slopes = covariances / (variances + _PRIOR_HOUR_COUNT)
            covariances, variances = compute_phase_sums(moments, hour, horizon)
            slopes = (covariances - overall_slopes * variances) / (variances + _PRIOR_HOUR_COUNT)
            return self.mask_long_term(3 * slopes * precursors)

        rises = [
            normalize_distances(columns - compute_rolling_minima(columns, row_count))
            for row_count in (6, 24)
        ]
        hour_counts = np.arange(len(changes), dtype=np.float32) / hour + _PRIOR_HOUR_COUNT
        usual_changes = np.divide(5 * compute_phase_sums(changes, hour, horizon), hour_counts)
        return [
            self.mask_long_term(usual_changes),
            np.multiply(self.variability.volatility / 2, rises[0][1:]),
            compute_effects(normalize_distances(columns - compute_rolling_means(columns, 6))),
            *(compute_effects(values - compute_rolling_means(values, 288)) for values in rises),
        ]

    @cached_property
    def usual_feature_changes(self) -> Floats:
        """Each feature's mean change over the horizon, from this time on earlier days."""
        horizon = self.horizon_steps
        changes = compute_changes(self.features.columns[1:], horizon)
        changes *= 2 / math.sqrt(horizon) / self.variability.change_deviations[1:]
        return compute_periodic_means(changes, self.rows_per_day, _DAY_COUNT, horizon)


def compute_lag_regressors(signals: Signals) -> Iterator[Floats]:
    """Yield the columns, their means over ranges of lags, seasonal means and clock phases."""
    features, horizon = signals.features, signals.horizon_steps
    yield features.columns
    yield from _compute_lagged_means(features.columns, _LAG_BOUNDS)
    yield from _compute_lagged_means(features.columns[:1], _TARGET_LAG_BOUNDS)
    yield features.seasonal_means
    # The seasonal means of the origin's own time show how unusual the present load is.
    yield from _compute_lagged_means(features.seasonal_means, (horizon, horizon + 1))
    yield features.clock_phases
    yield features.observed.astype(np.float32)  # The intercept: every fitted row is observed.


def compute_pattern_regressors(signals: Signals) -> list[Floats]:
    return [
        *signals.patterns,
        *signals.schedule_effects,
        0.3 * signals.local_volatilities * signals.usual_feature_changes,
    ]


def _compute_lagged_means(series: Floats, lag_bounds: tuple[int, ...]) -> list[Floats]:
    """Return the mean over each range of adjacent `lag_bounds`. Earlier rows count as zero."""
    padding, row_count = lag_bounds[-1], series.shape[1]
    sums = np.zeros((len(series), padding + row_count))  # float32 would depend on the first row.
    np.cumsum(series, axis=1, dtype=np.float64, out=sums[:, padding:])
    lagged = [sums[:, padding - lag : padding - lag + row_count] for lag in lag_bounds]
    return [
        np.divide(lagged[index] - lagged[index + 1], length, dtype=np.float32)
        for index, length in enumerate(np.diff(lag_bounds))
    ]
