"""The groups of signals that the regression and the network can read. All are causal.

Everything is in the unit of the standardized columns, so it does not depend on the unit of a file.
Constant factors bring each signal near the same variance. The last axis is the row. With an axis of
target scales before it, one pass serves them all: NumPy's overhead dominates a short series.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import numpy as np

from sparsefed.forecasting.features import (
    HISTORY_ROW_COUNT,
    Features,
    Floats,
    Scaling,
    compute_floors,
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
_EFFECT_CELL_COUNT = 12_000  # Bounds the memory of the temporary arrays of `schedule_effects`.
SHORT_TERM_ROW_COUNT = 400
"""With the horizon twice, the most rows that a signal or an input reads of `Features.columns`."""


@dataclass(frozen=True)
class Variability:
    """How much a device's columns change, over its whole history or before each row."""

    change_deviations: Floats
    """Of each column's change from row to row, with the shape `[column, 1 or row]`."""
    volatility: float | Floats
    """The root mean square of the target's change over the horizon."""
    largest_change: float | Floats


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
    first_index: int = 0
    """If `features` omit the oldest rows, the signals are only right from this index on."""
    phase_totals: Floats | None = None
    """In that case, `sum_moments` of the rows before it."""

    def mask_long_term(self, values: Floats) -> Floats:
        """Return `values`, which need days of history, or zeros in a cold start."""
        return np.zeros_like(values) if self.is_cold else values

    def create_zeros(self, *shape: int) -> Floats:
        """Return what replaces long-term signals in a cold start, without computing them."""
        return np.zeros((*shape, *self.target.shape), np.float32)

    def release_patterns(self) -> None:
        """Free the largest cached groups, after their last use."""
        for name in ("patterns", "periodic_patterns", "schedule_effects"):
            vars(self).pop(name, None)

    @property
    def target(self) -> Floats:
        target: Floats = self.features.columns[0]
        return target

    @property
    def row_count(self) -> int:
        return int(self.features.columns.shape[-1])

    @property
    def rows_per_hour(self) -> int:
        return min(max(round(self.rows_per_day / HOURS_PER_DAY), 1), HISTORY_ROW_COUNT)

    @cached_property
    def floors(self) -> Floats:
        """Of all rows, like `all_changes`."""
        zero = -self.scaling.means[0] / self.scaling.deviations[0]
        return compute_floors(self.features.all_columns[0], zero)

    @cached_property
    def all_changes(self) -> Floats:
        """The errors of persistence, at the rows of their outcomes."""
        return compute_changes(self.features.all_columns[0], self.horizon_steps)

    @cached_property
    def squared_changes(self) -> Floats:
        return np.square(self.all_changes[..., -self.row_count :])

    @cached_property
    def local_volatilities(self) -> Floats:
        recent = compute_rolling_means(self.squared_changes, 24)
        return np.sqrt((recent + self.variability.volatility**2) / 2)

    @cached_property
    def daily_volatilities(self) -> Floats:
        row_count = max(round(self.rows_per_day), 1)
        squares = np.square(self.all_changes[..., -row_count - self.row_count :])
        return np.sqrt(compute_rolling_means(squares, row_count, self.row_count))

    @cached_property
    def minute_volatilities(self) -> Floats:
        """Of the forecast's minute of the hour, relative to that of all minutes."""
        squares, hour, newest = (
            np.square(self.all_changes),
            self.rows_per_hour,
            np.s_[..., -self.row_count :],
        )
        prior = 10 * self.variability.volatility**2
        sums = compute_phase_sums(squares, hour, self.horizon_steps)[newest]
        return np.asarray(np.sqrt((sums + prior) / (squares.cumsum(-1)[newest] / hour + prior)))

    @cached_property
    def patterns(self) -> list[Floats]:
        """Recent extremes and medians, and the periodic patterns."""
        return [*map(self.compute_order_distances, (6, 24)), *self.periodic_patterns]

    def compute_order_distances(self, row_count: int) -> Floats:
        return compute_order_statistics(self.target, row_count, self.first_index) - self.target

    @cached_property
    def periodic_patterns(self) -> list[Floats]:
        """What followed this minute and this time of day."""
        if self.is_cold:
            return [self.create_zeros(4)]
        horizon, hour, row_count = self.horizon_steps, self.rows_per_hour, self.row_count
        target = self._select_newest_days(_DAY_COUNT + 1)[0]
        anomalies = target - compute_rolling_means(target, 2 * hour)
        hourly_changes = compute_changes(compute_rolling_means(target, hour), hour)
        periodic = [
            *(
                compute_periodic_means(anomalies, hour, count, lead, row_count)
                for count, lead in ((6, horizon), (24, horizon), (24, 0))
            ),
            compute_periodic_means(hourly_changes, self.rows_per_day, _DAY_COUNT, hour, row_count),
        ]
        return [2 * values for values in periodic]

    @cached_property
    def schedule_effects(self) -> list[Floats]:
        """How the target tends to change at this minute of the hour, after such precursors.

        Meetings, lectures and scheduled jobs start and end at fixed minutes.
        """
        horizon, hour, row_count = self.horizon_steps, self.rows_per_hour, self.row_count
        precursors, rises = self._compute_precursors()
        rises = np.multiply(self.variability.volatility / 2, rises)
        if self.is_cold:
            return [self.create_zeros(), rises, np.zeros_like(precursors)]
        for part, moments in self._generate_moments(precursors):
            if self.phase_totals is not None:  # One hour of totals replaces all earlier rows.
                moments[..., : self.first_index] = 0
                moments[..., self.first_index - hour : self.first_index] = self.phase_totals[
                    :, part
                ]
            # In float32, the sums would depend on that replacement.
            covariances, variances = np.add.accumulate(moments, -1, np.float64).astype(np.float32)
            overall_slopes = covariances / (variances + _PRIOR_HOUR_COUNT)
            covariances, variances = compute_phase_sums(moments, hour, horizon)
            slopes = (covariances - overall_slopes * variances) / (variances + _PRIOR_HOUR_COUNT)
            precursors[part] *= 3 * slopes
        stop = self.all_changes.shape[-1]
        hour_counts = np.arange(stop - row_count, stop, dtype=np.float32) / hour + _PRIOR_HOUR_COUNT
        sums = compute_phase_sums(self.all_changes, hour, horizon)[..., -row_count:]
        return [np.divide(5 * sums, hour_counts), rises, precursors]

    def sum_moments(self, stop: int) -> Floats:
        """Return the sums of `schedule_effects` before the row `stop`, by phase of the hour."""
        hour, precursors = self.rows_per_hour, self._compute_precursors()[0]
        totals = np.empty((2, *precursors.shape[:-1], hour), np.float32)
        for part, moments in self._generate_moments(precursors):
            totals[:, part] = compute_phase_sums(moments[..., :stop], hour, 0)[..., -hour:]
        return totals

    @cached_property
    def usual_feature_changes(self) -> Floats:
        """Each feature's mean change over the horizon, from this time on earlier days."""
        if self.is_cold:
            return np.zeros_like(self.features.columns[1:])
        horizon, day, row_count = self.horizon_steps, self.rows_per_day, self.row_count
        changes = compute_changes(self._select_newest_days(_DAY_COUNT + 1)[1:], horizon)
        changes *= 2 / math.sqrt(horizon) / self.variability.change_deviations[1:]
        return compute_periodic_means(changes, day, _DAY_COUNT, horizon, row_count)

    def _select_newest_days(self, day_count: int) -> Floats:
        """Return `Features.columns` with at least `day_count` days before them."""
        row_count = math.ceil(day_count * self.rows_per_day) + self.horizon_steps + self.row_count
        return self.features.all_columns[..., -row_count:]

    def _compute_precursors(self) -> tuple[Floats, Floats]:
        """Return three precursors of each column, and the recent rises of the feature columns."""
        columns, deviations = self.features.columns, self.variability.change_deviations
        levels = [compute_rolling_means(columns, 6)]
        levels += [compute_rolling_minima(columns, row_count) for row_count in (6, 24)]
        precursors = np.array(levels)
        del levels
        np.subtract(columns, precursors, out=precursors)
        precursors /= deviations
        precursors.clip(-_PRECURSOR_LIMIT, _PRECURSOR_LIMIT, out=precursors)
        rises = precursors[1, 1:].copy()
        for values in precursors[1:]:
            values -= compute_rolling_means(values, 288)
        return precursors.reshape(-1, *self.target.shape), rises

    def _generate_moments(self, precursors: Floats) -> Iterator[tuple[slice, Floats]]:
        """Yield parts of `precursors`, with their products with the next change and themselves."""
        changes = self.all_changes[..., -self.row_count :]
        count = max(_EFFECT_CELL_COUNT // changes.size, 1)
        for start in range(0, len(precursors), count):
            values = precursors[start : start + count]
            earlier = values - compute_changes(values, self.horizon_steps)
            yield slice(start, start + count), np.array([earlier * changes, np.square(earlier)])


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
    padding, row_count = lag_bounds[-1], series.shape[-1]
    # In float32, the sums would depend on the first row.
    sums = np.zeros((*series.shape[:-1], padding + row_count))
    np.add.accumulate(series, -1, np.float64, out=sums[..., padding:])
    lagged = [sums[..., padding - lag : padding - lag + row_count] for lag in lag_bounds]
    return [
        np.divide(lagged[index] - lagged[index + 1], stop - start, dtype=np.float32)
        for index, (start, stop) in enumerate(pairwise(lag_bounds))
    ]
