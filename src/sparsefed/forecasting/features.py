"""Standardized features of one device's telemetry. A row's features use no later row."""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, invert_log_scale
from sparsefed.units import SECONDS_PER_DAY

Floats = NDArray[np.float32]
Rows = NDArray[np.intp]

HISTORY_ROW_COUNT = 12_096  # Six weeks of 5-minute rows; bounds the memory and time of a fit.
INPUT_LIMIT = 6.0  # In standard deviations.
DAILY_LAG_COUNT = 7
WEEKLY_LAG_COUNT = 4
_BUSY_QUANTILE, _BUSY_LOAD_SHARE = 0.9, 0.24
_PLATEAU_ROW_COUNT, _PLATEAU_ONSET_ROW_COUNT = 72, 3
LOG_LIMIT = 200.0  # Above the ratio of any two float32 values, and far below a float64 overflow.


@dataclass(frozen=True)
class Scaling:
    """Statistics with the shape `[column, 1]` or `[column, scale, 1]`. The target is column 0."""

    units: Floats
    means: Floats
    deviations: Floats
    default_target_scale: float

    def standardize_target(self, values: NDArray[np.floating]) -> Floats:
        logs = apply_log_scale(values, self.units[0])
        standardized: Floats = (logs - self.means[0]) / self.deviations[0]
        return standardized

    def restore_target(self, standardized: Floats) -> NDArray[np.float64]:
        """Return values in the target's unit. In this form, a load of zero stays exactly zero."""
        logs = (standardized + self.means[0] / self.deviations[0]) * self.deviations[0]
        return invert_log_scale(logs.clip(-LOG_LIMIT, LOG_LIMIT)) * float(self.units[0, 0])


@dataclass(frozen=True)
class Features:
    """Arrays whose last axes are the scale, if `Scaling` has several, and the row.

    They can omit the oldest rows.
    """

    columns: Floats
    """Log-scaled and standardized. A missing value repeats the previous one."""
    observed: NDArray[np.bool_]
    """Whether the target was measured."""
    seasonal_means: Floats
    """The target's past mean at the forecast's time of day, and at its time of week."""
    clock_phases: Floats
    """The sine and cosine of the forecast's time of day, and of its minute of the hour."""
    all_columns: Floats
    """`columns` with the omitted rows."""


def mask_plateaus(target: NDArray[np.floating]) -> NDArray[np.floating]:
    """Return a copy with NaN after the onset of a long constant run that has no precedent.

    A first closure, a saturated day or a frozen reading is one observation, not hundreds.
    """
    masked, is_repeat = target.copy(), target[1:] == target[:-1]
    if np.count_nonzero(is_repeat) < _PLATEAU_ROW_COUNT - 1:
        return masked
    observed_count = np.count_nonzero(~np.isnan(target))
    bounds = np.flatnonzero(np.concatenate([[True], ~is_repeat, [True]]))
    lengths, is_idle = np.diff(bounds), target[bounds[:-1][: len(target)]] == 0
    for index in np.flatnonzero((lengths >= _PLATEAU_ROW_COUNT) & (lengths < observed_count / 4)):
        if (lengths[is_idle == is_idle[index]] - 1).sum() < 2 * lengths[index] - 2:
            masked[bounds[index] + _PLATEAU_ONSET_ROW_COUNT : bounds[index + 1]] = np.nan
    return masked


def compute_target_scale(target: NDArray[np.floating]) -> float:
    """Return a device's default `target_scale`: a share of its busy load.

    It is proportional to the unit, and no row's size moves it. See journal/target-scale.md.
    """
    magnitudes = np.sort(np.abs(target[np.abs(mask_plateaus(target)) > 0]))
    if len(magnitudes) == 0:
        return 1.0
    return max(_BUSY_LOAD_SHARE * float(magnitudes[int(_BUSY_QUANTILE * len(magnitudes))]), 1e-30)


def fit_scaling(telemetry: Telemetry, target_scale: float | None = None) -> Scaling:
    """Return the statistics that standardize `telemetry`."""
    columns = np.ascontiguousarray(telemetry.values.T)
    magnitudes = np.abs(columns)
    # A feature's unit is its geometric mean, so the inputs do not depend on the unit of the file.
    is_nonzero = magnitudes > 0
    units = np.exp(_compute_masked_means(np.log(np.where(is_nonzero, magnitudes, 1)), is_nonzero))
    default_scale = compute_target_scale(columns[0])
    units[0] = target_scale or default_scale
    logs = apply_log_scale(columns, units)
    observed = np.isfinite(logs)
    means = _compute_masked_means(logs, observed)
    deviations = np.sqrt(_compute_masked_means(np.square(logs - means), observed))
    # The floor keeps the rounding errors of a constant column from being magnified.
    deviations = np.maximum(deviations, 1e-3 * np.abs(means) + np.float32(1e-12))
    return Scaling(units, means, deviations, default_scale)


def compute_features(
    telemetry: Telemetry, scaling: Scaling, horizon_steps: int, first_row: int = 0
) -> Features:
    """Return the features from `first_row` on. The first column of `telemetry` is the target."""
    columns = np.empty((*scaling.means.shape[:-1], telemetry.row_count), np.float32)
    for index, values in enumerate(telemetry.values.T):
        logs = apply_log_scale(np.ascontiguousarray(values), scaling.units[index])
        logs -= scaling.means[index]
        logs /= scaling.deviations[index]
        if index == 0:
            observed = np.isfinite(logs)
        columns[index] = fill_forward(logs)
    columns[1:].clip(-INPUT_LIMIT, INPUT_LIMIT, out=columns[1:])
    rows_per_day = SECONDS_PER_DAY / telemetry.interval_seconds
    phases = np.empty((4, *observed[..., first_row:].shape), np.float32)
    phases[0], phases[1], phases[2], phases[3] = _compute_clock_phases(
        telemetry, horizon_steps, first_row
    )
    return Features(
        columns[..., first_row:],
        observed[..., first_row:],
        _compute_seasonal_means(columns[0], observed, rows_per_day, horizon_steps, first_row),
        phases,
        columns,
    )


def fill_forward(column: Floats) -> Floats:
    """Replace each missing value with the last observed one, or with zero before the first."""
    observed = np.isfinite(column)
    if observed.all():
        return column
    if column.ndim > 1:
        return np.array([*map(fill_forward, column)])
    values: Floats = np.concatenate([np.zeros(1, np.float32), column[observed]])
    return values.take(np.cumsum(observed))


def stack_arrays(
    arrays: Iterable[Floats], shape: tuple[int, ...], dtype: str = "float32"
) -> Floats:
    """Return `np.vstack(arrays)` in half of its memory: each array is freed once it is copied.

    An element of the result has `shape`, and the newest rows of its array.
    """
    parts = (array[..., -shape[-1] :] for array in arrays)
    elements = chain.from_iterable(x if x.ndim > len(shape) else (x,) for x in parts)
    stacked: Floats = np.fromiter(elements, np.dtype((dtype, shape)))
    return stacked


def compute_floors(target: NDArray[np.floating], zero: float | Floats) -> Floats:
    """Return the lowest forecast from each row: `zero`, until `target` has been below it."""
    return np.where(
        np.logical_or.accumulate(target < zero, -1), -np.inf, np.asarray(zero, np.float32)
    )


def _compute_masked_means(values: Floats, mask: NDArray[np.bool_]) -> Floats:
    counts = np.array([[max(np.count_nonzero(row), 1)] for row in mask], np.float32)
    means: Floats = np.where(mask, values, 0).sum(axis=1, keepdims=True) / counts
    return means


def _compute_seasonal_means(
    target: Floats,
    observed: NDArray[np.bool_],
    rows_per_day: float,
    horizon_steps: int,
    first_row: int,
) -> Floats:
    """Return the daily and the weekly mean.

    Each has a prior with the weight of one observation, which defines it without history: the
    overall mean for the daily one, and the daily mean for the weekly one.
    """
    row_count = target.shape[-1]
    observations = target * observed, observed.astype(np.float32)

    def compute_mean(prior: Floats, period: float, lag_count: int) -> Floats:
        totals = prior.copy(), np.ones_like(prior)
        for multiple in range(1, lag_count + 1):
            lag = round(multiple * period) - horizon_steps
            if 0 <= lag < row_count:
                start = max(first_row, lag)
                for total, values in zip(totals, observations, strict=True):
                    total[..., start - first_row :] += values[..., start - lag : row_count - lag]
        mean: Floats = totals[0] / totals[1]
        return mean

    daily = compute_mean(np.zeros_like(target[..., first_row:]), rows_per_day, DAILY_LAG_COUNT)
    return np.array([daily, compute_mean(daily, 7 * rows_per_day, WEEKLY_LAG_COUNT)])


def _compute_clock_phases(telemetry: Telemetry, horizon_steps: int, first_row: int) -> Floats:
    interval, rows = telemetry.interval_seconds, np.arange(first_row, telemetry.row_count)
    times = telemetry.start_time + interval * rows + horizon_steps * interval
    days = times / SECONDS_PER_DAY
    angles = (2 * np.pi * (days - np.floor(days))).astype(np.float32)
    return np.array([np.sin(angles), np.cos(angles), np.sin(24 * angles), np.cos(24 * angles)])
