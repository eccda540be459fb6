"""The inputs of the quantile branch: running statistics that need no fit and use no later row.

The target is described on two log scales. The mean is forecast on that of the loss. The quantiles
are forecast on the device's own, on which its busy load is neither tiny nor compressed. Most
inputs are computed only for the requested rows, so that one row is cheap.

The pretrained weights depend on every input, so a change here needs a new `forecaster_format`.
"""

from collections.abc import Iterator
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


class LogTarget:
    """The target on one log scale."""

    def __init__(self, target: Floats, scale: float, horizon_steps: int) -> None:
        self.logs = apply_log_scale(fill_forward(target), scale).astype(np.float64)
        self.changes = self.logs - _delay(self.logs, horizon_steps)
        self.squares = np.square(self.changes)

    def compute_spreads(self, rows: Rows) -> tuple[Doubles, Doubles]:
        """Return the expected size of the change from each of `rows`, and its long-term part."""
        floors = np.square(0.003 * _compute_means(self.logs, rows)) + 1e-16
        overall = np.abs(_compute_means(self.squares, rows)) + floors
        distances = self.logs.take(rows - _LAGS[:6], mode="clip") - self.logs[rows]
        recent = np.square(distances).mean(axis=0) + np.abs(_compute_means(self.squares, rows, 24))
        return np.sqrt(0.15 * recent + 0.7 * overall), np.sqrt(overall)


def compute_statistics(
    telemetry: Telemetry, rows: Rows, horizon_steps: int, target_scales: TargetScales
) -> Statistics:
    """Return the statistics of the origin `rows` of `telemetry`, whose target is column 0."""
    target, parts, levels, spreads = telemetry.values[:, 0], [], [], []
    day = max(round(SECONDS_PER_DAY / telemetry.interval_seconds), 1)
    for scale in target_scales:
        log_target = LogTarget(target, scale, horizon_steps)
        row_spreads, overall = log_target.compute_spreads(rows)
        distances = np.vstack([*_generate_distances(log_target, rows, horizon_steps, day)])
        slopes, expected_changes = _compute_reversions(log_target, rows, horizon_steps, day)
        parts += [
            np.arcsinh(np.vstack([distances, 2 * expected_changes]) / row_spreads),
            2 * slopes,
            *_generate_volatilities(log_target, rows, horizon_steps, day, row_spreads, overall),
        ]
        levels.append(log_target.logs[rows])
        spreads.append(row_spreads)
    parts += _generate_activity(target, rows, target_scales)
    parts += _generate_times(telemetry, rows, horizon_steps)
    for index in range(1, 1 + FEATURE_COLUMN_COUNT):
        if index < len(telemetry.columns):
            column = telemetry.values[:, index]
            parts.append(_describe_column(column, log_target.changes, rows, horizon_steps, day))
        else:
            parts.append(np.zeros((_COLUMN_INPUT_COUNT, len(rows))))
    inputs = np.vstack(parts, dtype=np.float32)
    np.clip(inputs, -INPUT_LIMIT, INPUT_LIMIT, out=inputs)
    return Statistics(inputs, np.array(levels), np.array(spreads), target_scales)


def list_distinct_inputs(column_count: int) -> Rows:
    """Return the indices of the inputs, without the second log scale and the absent columns."""
    count = _COMMON_INPUT_COUNT + _COLUMN_INPUT_COUNT * min(column_count - 1, FEATURE_COLUMN_COUNT)
    return np.concatenate([range(_SCALE_INPUT_COUNT), 2 * _SCALE_INPUT_COUNT + np.arange(count)])


def _compute_means(
    values: NDArray[np.number | np.bool_], rows: Rows, counts: int | Rows = LONG_ROW_COUNT
) -> Doubles:
    """Return the mean of the last `counts` values at each of `rows`, or of as many as exist."""
    stops = rows + 1
    starts = np.maximum(stops - counts, 0)
    first, last = starts.min(), stops.max()
    sums = np.zeros(last - first + 1)
    np.add.accumulate(values[first:last], dtype=np.float64, out=sums[1:])
    return np.asarray((sums.take(stops - first) - sums.take(starts - first)) / (stops - starts))


def _compute_trailing_means(values: Doubles, count: int) -> Doubles:
    """Return `_compute_means` of every row, several times as fast."""
    sums = values.cumsum()
    sums[count:] -= sums[:-count].copy()
    return np.asarray(sums / np.minimum(np.arange(1.0, len(values) + 1), count))


def _compute_phase_means(values: Doubles, period: int, count: int, lead: int) -> Doubles:
    """Return each row's mean of `count` periods at the phase `lead` ahead, or 0 without any."""
    lag, means = _get_phase_lag(period, lead), np.zeros_like(values)
    if lag < len(values):
        sums = np.resize(values, (len(values) // period + 1, period)).cumsum(axis=0)
        sums[count:] -= sums[:-count].copy()
        sums /= np.minimum(np.arange(1, len(sums) + 1), count)[:, None]
        means[lag:] = sums.ravel()[: len(values) - lag]
    return means


def _delay(values: Doubles, lag: int) -> Doubles:
    """Return each row's value `lag` rows earlier. Rows before the first repeat the first."""
    lag = min(lag, len(values))
    return np.concatenate([np.full(lag, values[0]), values[: len(values) - lag]])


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
    logs, newest, hour = target.logs, target.logs[rows], max(day // 24, 1)
    yield -newest
    yield logs.take(rows - _LAGS, mode="clip") - newest
    counts = np.array([[6], [12], [36], [144], [576], [LONG_ROW_COUNT]])
    yield _compute_means(target.logs, rows, counts) - newest
    windows = logs.take(rows[:, None] - np.arange(max(_ORDER_STATISTICS)), mode="clip")
    for row_count, ranks in _ORDER_STATISTICS.items():
        yield np.sort(windows[:, :row_count])[:, ranks].T - newest
    for lead in (0, 1, horizon_steps):
        days = logs[_gather_periods(rows, day, 7, lead)] - newest
        yield days[0]
        yield days.mean(axis=0)
    yield np.sort(days, axis=0)[[1, 3, 6]]
    for lead in (0, horizon_steps):
        yield logs[_gather_periods(rows, 7 * day, 3, lead)].mean(axis=0) - newest
    for period, count in ((day, 14), (7 * day, 3)):
        for lead in (0, horizon_steps + hour // 2):
            hours = _compute_means(target.logs, _gather_periods(rows, period, count, lead), hour)
            yield hours.mean(axis=0) - newest
    ends = _gather_periods(rows, hour, 24, 1)
    yield 3 * (logs[ends] - logs.take(ends - 1, mode="clip")).mean(axis=0)


def _compute_reversions(
    target: LogTarget, rows: Rows, horizon_steps: int, day: int
) -> tuple[Doubles, Doubles]:
    """Return the slope of the past changes on each of some predictors, and the change it gives."""
    logs = target.logs

    def generate_predictors() -> Iterator[Doubles]:
        yield _delay(logs, 1) - logs
        for row_count in (6, 36, 288):
            yield _compute_trailing_means(logs, row_count) - logs
        yield _compute_phase_means(logs, day, 7, horizon_steps) - logs
        yield _compute_phase_means(target.changes, day, 7, horizon_steps)
        yield _compute_phase_means(target.changes, max(day // 24, 1), 48, horizon_steps)

    slopes, values = [], []
    penalties = 4 * np.abs(_compute_means(target.squares, rows)) + 1e-16
    penalties /= np.minimum(rows + 1, LONG_ROW_COUNT)
    for predictor in generate_predictors():
        slopes.append(_compute_slopes(predictor, target.changes, rows, horizon_steps, penalties))
        values.append(predictor[rows])
    return np.array(slopes), np.multiply(slopes, values)


def _compute_slopes(
    predictor: Doubles, changes: Doubles, rows: Rows, horizon_steps: int, penalties: Doubles
) -> Doubles:
    earlier = _delay(predictor, horizon_steps)
    covariances = _compute_means(earlier * changes, rows)
    variances = _compute_means(np.square(earlier), rows)
    return (covariances / (np.abs(variances) + penalties)).clip(-2, 2)


def _generate_volatilities(
    target: LogTarget, rows: Rows, horizon_steps: int, day: int, spreads: Doubles, overall: Doubles
) -> Iterator[Doubles]:
    """Yield how large the changes are: recently, at this time of day, and at this minute."""
    hour = max(day // 24, 1)
    days = _gather_periods(rows, day, 14, horizon_steps + hour // 2)
    squares = np.vstack(
        [
            _compute_means(target.squares, rows, np.array([[6], [24], [144]])),
            _compute_means(target.squares, days, hour).mean(axis=0),
            np.square(target.changes[_gather_periods(rows, hour, 48, horizon_steps)]).mean(axis=0),
        ]
    )
    yield np.log(np.abs(squares) / np.square(overall) + 0.01) / 2
    yield 2 * np.log(spreads / overall)
    yield np.log(spreads) / 2 + 1
    yield np.arcsinh(target.logs[rows])
    magnitudes = _compute_means(np.abs(target.changes), rows)
    yield 4 * magnitudes / overall - 2  # Low if a few bursts carry the variance.


def _generate_activity(target: Floats, rows: Rows, scales: TargetScales) -> Iterator[Doubles]:
    """Yield the small loads and exact repetitions that the log scales hide."""
    loads = np.abs(fill_forward(target), dtype=np.float64) / scales.own
    recent = loads.take(rows - np.arange(4)[:, None], mode="clip")
    logs = np.log(recent + 1e-4)
    yield logs[0] / 3
    yield np.arcsinh(logs[:-1] - logs[1:])
    yield np.arcsinh(100 * np.abs(logs[:2] - logs[1:3])) / 2
    yield _compute_means(loads == 0, rows, np.array([[1], [12], [144], [LONG_ROW_COUNT]]))
    yield np.isnan(target.take(rows - np.arange(6)[:, None], mode="clip")).mean(axis=0)
    # The time for which the load has been at least half of the newest, and at most twice.
    windows = loads.take(rows[:, None] - np.arange(64), mode="clip")
    for is_similar in (windows >= windows[:, :1] / 2, windows <= windows[:, :1] * 2):
        yield np.log(np.logical_and.accumulate(is_similar, axis=1).sum(axis=1)) - 2
    yield np.full(len(rows), (np.log(scales.loss) - np.log(scales.own)) / 3)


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


def _describe_column(
    column: Floats, target_changes: Doubles, rows: Rows, horizon_steps: int, day: int
) -> Doubles:
    """Return a feature column's inputs, which do not depend on its unit. 0 while it is missing."""
    values = fill_forward(column).astype(np.float64)
    roots = np.copysign(np.sqrt(np.abs(values)), values)
    newest, changes = roots[rows], roots - _delay(roots, 1)
    means = _compute_means(roots, rows)
    variances = np.abs(_compute_means(np.square(changes), rows))
    variances += np.square(0.003 * means) + 1e-60
    deviations = np.sqrt(variances)
    usual, coming = (
        roots[_gather_periods(rows, day, 7, lead)].mean(axis=0) for lead in (0, horizon_steps)
    )
    distances = [
        newest - roots.take(rows - _LAGS[[0, 1, 2, 4]], mode="clip"),
        newest - _compute_means(roots, rows, 16),
        newest - roots.take(rows - np.arange(7)[:, None], mode="clip").min(axis=0),
        (newest - means) / 3,
        (newest - usual) / 3,
        coming - usual,
    ]
    # How well the column's rises have announced the target's.
    rises = roots - _delay(roots, 2)
    products = _compute_means(_delay(rises, horizon_steps) * target_changes, rows)
    squares = np.abs(_compute_means(np.square(target_changes), rows)) + 1e-16
    inputs = np.vstack(
        [
            np.arcsinh(np.vstack(distances) / deviations),
            4 * products / np.sqrt(squares) / deviations,
            np.log(np.abs(newest) / (np.abs(means) + deviations) + 0.1),
            np.log(deviations / (np.abs(means) + deviations)) / 2 + 1,
            np.ones(len(rows)),
        ]
    )
    is_observed = np.isfinite(column.take(rows - np.arange(12)[:, None], mode="clip")).any(axis=0)
    return np.asarray(inputs * is_observed)
