"""The inputs of the quantile branch: running statistics that need no fit and use no later row.

The target is described on two log scales. The mean is forecast on that of the loss. The quantiles
are forecast on the device's own, on which its busy load is neither tiny nor compressed. Most
inputs are computed only for the requested rows, and for all scales and columns in one call, so
that one row is cheap.

The pretrained weights depend on every input, so a change here needs a new `forecaster_format`.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import INPUT_LIMIT, Floats, Rows, fill_forward
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale
from sparsefed.units import SECONDS_PER_DAY

Doubles = NDArray[np.float64]

FEATURE_COLUMN_COUNT = 3
"""The branch reads this many columns after the target. The convolutional network reads all."""
LONG_ROW_COUNT = 2016
_SCALE_INPUT_COUNT, _COMMON_INPUT_COUNT, _COLUMN_INPUT_COUNT = 65, 24, 13
_LAGS = np.array([[1], [2], [3], [4], [5], [6], [8], [12]])
_MEAN_ROW_COUNTS = np.array([[6], [12], [36], [144], [576], [LONG_ROW_COUNT]])
_ORDER_STATISTICS = {6: [0, 5], 24: [0, 12, 23], 144: [0, 36, 72, 108, 130, 143]}
"""For each window length, the ranks that are inputs."""


class TargetScales(NamedTuple):
    """Divisors of the target in `log1p`."""

    loss: float
    own: float


@dataclass(frozen=True)
class Statistics:
    """An output of the branch is a change from `levels`, in units of `spreads`."""

    inputs: Floats  # [input, row]
    levels: Doubles  # [target scale, row]
    spreads: Doubles  # [target scale, row]
    target_scales: TargetScales


class _RunningSums:
    """The last axis of `values` is the row."""

    def __init__(self, values: NDArray[np.number | np.bool_]) -> None:
        self._sums = np.zeros((*values.shape[:-1], values.shape[-1] + 1))
        np.add.accumulate(values, -1, np.float64, self._sums[..., 1:])

    def compute_means(self, rows: Rows, counts: int | Rows = LONG_ROW_COUNT) -> Doubles:
        """Return the mean of the last `counts` values at each of `rows`, or of as many as exist."""
        starts = np.maximum(rows + 1 - counts, 0)
        stops = np.maximum(rows + 1, starts)  # With the shape of `starts`.
        sums = self._sums.take(stops, -1) - self._sums.take(starts, -1)
        return np.asarray(sums / (stops - starts))

    def compute_all_means(self, first_row: int, count: int) -> Doubles:
        """Return `compute_means` of every row from `first_row` on, without gathering."""
        start, row_count = max(first_row, count), self._sums.shape[-1] - 1
        means = self._sums[..., first_row + 1 :].copy()
        means[..., start - first_row :] -= self._sums[..., start + 1 - count : -count]
        means /= np.minimum(np.arange(first_row + 1.0, row_count + 1), count)
        return means


class LogTarget:
    """The target on one log scale, or with `scale[scale, 1]` on several."""

    def __init__(self, target: Floats, scale: float | Floats, horizon_steps: int) -> None:
        self.logs = apply_log_scale(fill_forward(target), scale).astype(np.float64)
        self.changes = self.logs - _delay(self.logs, horizon_steps)
        self.log_sums = _RunningSums(self.logs)
        self.square_sums = _RunningSums(np.square(self.changes))

    def compute_spreads(self, rows: Rows) -> tuple[Doubles, Doubles]:
        """Return the expected size of the change from each of `rows`, and its long-term part."""
        floors = np.square(0.003 * self.log_sums.compute_means(rows)) + 1e-16
        overall = self.square_sums.compute_means(rows) + floors
        distances = _take(self.logs, rows - _LAGS[:6]) - _take(self.logs, rows[None])
        recent = _average(np.square(distances)) + self.square_sums.compute_means(rows, 24)
        return np.sqrt(0.15 * recent + 0.7 * overall), np.sqrt(overall)


def compute_statistics(
    telemetry: Telemetry, rows: Rows, horizon_steps: int, target_scales: TargetScales
) -> Statistics:
    """Return the statistics of the origin `rows` of `telemetry`, whose target is column 0."""
    loss_scale, own_scale = target_scales
    return list_statistics(telemetry, rows, horizon_steps, [loss_scale], own_scale)[0]


def list_statistics(
    telemetry: Telemetry,
    rows: Rows,
    horizon_steps: int,
    loss_scales: Sequence[float],
    own_scale: float,
) -> list[Statistics]:
    """Return the result of `compute_statistics` for each of `loss_scales`."""
    target, day = (
        telemetry.values[:, 0],
        max(round(SECONDS_PER_DAY / telemetry.interval_seconds), 1),
    )
    scales = np.array([*loss_scales, own_scale], np.float32)[:, None]
    log_target = LogTarget(target, scales, horizon_steps)
    spreads, overall = log_target.compute_spreads(rows)
    slopes, expected_changes = _compute_reversions(log_target, rows, horizon_steps, day)
    distances = [*_generate_distances(log_target, rows, horizon_steps, day), 2 * expected_changes]
    volatilities = _generate_volatilities(log_target, rows, horizon_steps, day, spreads, overall)
    scale_inputs = _stack_inputs(
        [np.arcsinh(_stack_inputs(distances) / spreads[:, None]), 2 * slopes, *volatilities]
    )
    levels, changes = log_target.logs[:, rows], log_target.changes[-1]
    del log_target, distances
    activity = np.vstack([*_generate_activity(target, rows, own_scale)])
    times = np.vstack([*_generate_times(telemetry, rows, horizon_steps)])
    columns = np.zeros((FEATURE_COLUMN_COUNT, _COLUMN_INPUT_COUNT, len(rows)))
    if len(features := telemetry.values.T[1 : 1 + FEATURE_COLUMN_COUNT]):
        columns[: len(features)] = _describe_columns(features, changes, rows, horizon_steps, day)
    results = []
    for index, scale in enumerate(loss_scales):
        pair, ratios = [index, -1], np.full(len(rows), (np.log(scale) - np.log(own_scale)) / 3)
        parts = [*scale_inputs[pair], activity, ratios, times, *columns]
        inputs = np.vstack(parts, dtype=np.float32).clip(-INPUT_LIMIT, INPUT_LIMIT)
        target_scales = TargetScales(scale, own_scale)
        results.append(Statistics(inputs, levels[pair], spreads[pair], target_scales))
    return results


def list_distinct_inputs(column_count: int) -> Rows:
    """Return the indices of the inputs, without the second log scale and the absent columns."""
    count = _COMMON_INPUT_COUNT + _COLUMN_INPUT_COUNT * min(column_count - 1, FEATURE_COLUMN_COUNT)
    return np.concatenate([range(_SCALE_INPUT_COUNT), 2 * _SCALE_INPUT_COUNT + np.arange(count)])


def _stack_inputs(arrays: list[Doubles]) -> Doubles:
    """Return `[scale or column, input, row]`. An array of one input may lack the second axis."""
    return np.concatenate([x if x.ndim == 3 else x[:, None] for x in arrays], axis=1)


def _take(values: Doubles, rows: Rows) -> Doubles:
    """Rows before the first repeat the first."""
    return values.take(rows, -1, mode="clip")


def _average(values: Doubles) -> Doubles:
    """Return the mean over the axis before the row, with less overhead than `mean`."""
    return np.asarray(np.add.reduce(values, -2) / values.shape[-2])


def _find_first_row(rows: Rows, lag: int = 0) -> int:
    """Return the first row that the long-term means at `rows` read, if their terms read `lag`."""
    return max(int(rows.min()) + 1 - LONG_ROW_COUNT - lag, 0)


def _compute_phase_means(
    values: Doubles, period: int, count: int, lead: int, first_row: int
) -> Doubles:
    """Return each row's mean of `count` periods at the phase `lead` ahead, or 0 without any."""
    lag, start = _get_phase_lag(period, lead), max(first_row - (count + 1) * period, 0)
    values = values[:, start:]
    row_count, period_count = values.shape[1], values.shape[1] // period + 1
    means = np.zeros((len(values), lag + period_count * period))
    means[:, lag : lag + row_count] = values
    sums = means[:, lag:].reshape(len(values), period_count, period).cumsum(axis=1)
    sums[:, count:] -= sums[:, :-count].copy()
    sums /= np.minimum(np.arange(1, period_count + 1), count)[:, None]
    means[:, lag:] = sums.reshape(len(values), -1)
    return means[:, first_row - start : row_count]


def _delay(values: Doubles, lag: int) -> Doubles:
    """Return each row's value `lag` rows earlier. Rows before the first repeat the first."""
    delayed = np.empty_like(values)
    delayed[..., :lag], delayed[..., lag:] = values[..., :1], values[..., :-lag]
    return delayed


def _get_phase_lag(period: int, lead: int) -> int:
    """Return the age of the newest known row with the phase of the row `lead` ahead."""
    return -lead % period if lead else period


def _gather_periods(rows: Rows, period: int, count: int, lead: int) -> Rows:
    """Return `[period, row]`: the earlier rows with the phase of the row `lead` ahead.

    A history with fewer periods repeats them, and one without any gives the origin row.
    """
    newest = rows - _get_phase_lag(period, lead)
    ages = np.arange(count, dtype=np.int32)[:, None]
    if newest.min() >= (count - 1) * period:
        return newest - period * ages
    ages = ages % np.maximum(newest // period + 1, 1).astype(np.int32)
    return np.where(newest >= 0, newest - period * ages, rows)


def _generate_distances(
    target: LogTarget, rows: Rows, horizon_steps: int, day: int
) -> Iterator[Doubles]:
    """Yield the distance from the newest value to each level that the target may move to."""
    logs, newest, hour = target.logs, _take(target.logs, rows[None]), max(day // 24, 1)
    yield -newest
    yield _take(logs, rows - _LAGS) - newest
    yield target.log_sums.compute_means(rows, _MEAN_ROW_COUNTS) - newest
    window_rows = rows[:, None] - np.arange(max(_ORDER_STATISTICS))
    windows = logs.astype(np.float32).take(window_rows, -1, mode="clip")
    for row_count, ranks in _ORDER_STATISTICS.items():
        windows[..., :row_count].sort()
        yield windows[..., ranks].swapaxes(1, 2) - newest
    del window_rows, windows
    for lead in (0, 1, horizon_steps):
        days = _take(logs, _gather_periods(rows, day, 7, lead)) - newest
        yield days[:, 0]
        yield _average(days)
    yield np.sort(days, axis=1)[:, [1, 3, 6]]
    for lead in (0, horizon_steps):
        yield _average(_take(logs, _gather_periods(rows, 7 * day, 3, lead))) - newest[:, 0]
    for period, count in ((day, 14), (7 * day, 3)):
        for lead in (0, horizon_steps + hour // 2):
            hours = target.log_sums.compute_means(_gather_periods(rows, period, count, lead), hour)
            yield _average(hours) - newest[:, 0]
    ends = _gather_periods(rows, hour, 24, 1)
    yield 3 * _average(_take(logs, ends) - _take(logs, ends - 1))


def _compute_reversions(
    target: LogTarget, rows: Rows, horizon_steps: int, day: int
) -> tuple[Doubles, Doubles]:
    """Return the slope of the past changes on each of some predictors, and the change it gives."""
    first_row = _find_first_row(rows, horizon_steps + 1)
    logs, changes = target.logs[:, first_row:], target.changes[:, first_row:]

    def generate_predictors() -> Iterator[Doubles]:
        yield _delay(logs, 1) - logs
        for row_count in (6, 36, 288):
            yield target.log_sums.compute_all_means(first_row, row_count) - logs
        yield _compute_phase_means(target.logs, day, 7, horizon_steps, first_row) - logs
        yield _compute_phase_means(target.changes, day, 7, horizon_steps, first_row)
        yield _compute_phase_means(target.changes, max(day // 24, 1), 48, horizon_steps, first_row)

    indices, moments = rows - first_row, []
    for predictor in generate_predictors():
        earlier = _delay(predictor, horizon_steps)
        covariances = _RunningSums(earlier * changes).compute_means(indices)
        variances = _RunningSums(np.square(earlier, out=earlier)).compute_means(indices)
        moments.append((covariances, variances, predictor[:, indices]))
    covariances, variances, values = np.transpose(moments, (1, 2, 0, 3))
    penalties = 4 * target.square_sums.compute_means(rows[None]) + 1e-16
    slopes = (covariances / (variances + penalties / np.minimum(rows + 1, LONG_ROW_COUNT))).clip(
        -2, 2
    )
    return slopes, slopes * values


def _generate_volatilities(
    target: LogTarget, rows: Rows, horizon_steps: int, day: int, spreads: Doubles, overall: Doubles
) -> Iterator[Doubles]:
    """Yield how large the changes are: recently, at this time of day, and at this minute."""
    hour, first_row = max(day // 24, 1), _find_first_row(rows)
    days = _gather_periods(rows, day, 14, horizon_steps + hour // 2)
    minutes = _gather_periods(rows, hour, 48, horizon_steps)
    squares = [
        target.square_sums.compute_means(rows, np.array([[6], [24], [144]])),
        _average(target.square_sums.compute_means(days, hour)),
        _average(np.square(_take(target.changes, minutes))),
    ]
    yield np.log(_stack_inputs(squares) / np.square(overall[:, None]) + 0.01) / 2
    yield 2 * np.log(spreads / overall)
    yield np.log(spreads) / 2 + 1
    yield np.arcsinh(_take(target.logs, rows))
    magnitudes = _RunningSums(np.abs(target.changes[:, first_row:])).compute_means(rows - first_row)
    yield 4 * magnitudes / overall - 2  # Low if a few bursts carry the variance.


def _generate_activity(target: Floats, rows: Rows, own_scale: float) -> Iterator[Doubles]:
    """Yield the small loads and exact repetitions that the log scales hide."""
    first_row = _find_first_row(rows)
    loads = np.abs(fill_forward(target)[first_row:], dtype=np.float64) / own_scale
    windows = _take(loads, rows - first_row - np.arange(64)[:, None])
    logs = np.log(windows[:4] + 1e-4)
    yield logs[0] / 3
    yield np.arcsinh(logs[:-1] - logs[1:])
    yield np.arcsinh(100 * np.abs(logs[:2] - logs[1:3])) / 2
    counts = np.array([[1], [12], [144], [LONG_ROW_COUNT]])
    yield _RunningSums(loads == 0).compute_means(rows - first_row, counts)
    yield np.isnan(target.take(rows - np.arange(6)[:, None], mode="clip")).sum(axis=0) / 6
    # The time for which the load has been at least half of the newest, and at most twice.
    for is_similar in (windows >= windows[0] / 2, windows <= windows[0] * 2):
        yield np.log(np.logical_and.accumulate(is_similar).sum(axis=0)) - 2


def _generate_times(telemetry: Telemetry, rows: Rows, horizon_steps: int) -> Iterator[Doubles]:
    interval = telemetry.interval_seconds
    days = (telemetry.start_time + (rows + horizon_steps) * interval) / SECONDS_PER_DAY % 1
    angles = 2 * np.pi * np.array([[1], [24], [48]]) * days
    yield np.sin(angles)
    yield np.cos(angles)
    yield np.log(np.minimum(rows + 1, LONG_ROW_COUNT) / LONG_ROW_COUNT) / 2
    yield np.log1p(np.minimum(rows * interval / SECONDS_PER_DAY, 14)) - 2
    yield np.full(len(rows), np.log(np.clip(interval, 10, 3600) / 300) / 2)
    yield np.full(len(rows), np.log(min(horizon_steps, 48)) - 1)


def _describe_columns(
    columns: Floats, target_changes: Doubles, rows: Rows, horizon_steps: int, day: int
) -> Doubles:
    """Return the inputs of each feature column, whatever its unit. 0 while it is missing."""
    is_observed = np.isfinite(columns.take(rows - np.arange(12)[:, None], -1, mode="clip"))
    first_row = min(_find_first_row(rows, horizon_steps + 2), max(int(rows.min()) - 8 * day, 0))
    roots = np.array([fill_forward(column)[first_row:] for column in columns], np.float64)
    np.copysign(np.sqrt(np.abs(roots)), roots, out=roots)
    usual, coming = (
        _average(_take(roots, _gather_periods(rows, day, 7, lead) - first_row))
        for lead in (0, horizon_steps)
    )
    rows, target_changes, sums = rows - first_row, target_changes[first_row:], _RunningSums(roots)
    recent = _take(roots, rows - np.arange(7)[:, None])
    newest, means = recent[:, 0], sums.compute_means(rows)
    distances = [
        recent[:, :1] - recent[:, [1, 2, 3, 5]],
        newest - sums.compute_means(rows, 16),
        newest - recent.min(axis=1),
        (newest - means) / 3,
        (newest - usual) / 3,
        coming - usual,
    ]
    del sums
    variances = _RunningSums(np.square(roots - _delay(roots, 1))).compute_means(rows)
    deviations = np.sqrt(variances + np.square(0.003 * means) + 1e-60)
    # How well the column's rises have announced the target's.
    roots -= _delay(roots, 2)
    products = _RunningSums(_delay(roots, horizon_steps) * target_changes).compute_means(rows)
    squares = _RunningSums(np.square(target_changes)).compute_means(rows) + 1e-16
    inputs = [
        np.arcsinh(_stack_inputs(distances) / deviations[:, None]),
        4 * products / np.sqrt(squares) / deviations,
        np.log(np.abs(newest) / (np.abs(means) + deviations) + 0.1),
        np.log(deviations / (np.abs(means) + deviations)) / 2 + 1,
        np.ones_like(newest),
    ]
    return np.asarray(_stack_inputs(inputs) * is_observed.any(axis=1, keepdims=True))
