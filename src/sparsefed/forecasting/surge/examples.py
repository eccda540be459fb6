"""The surge classifier's inputs and labels. The inputs are causal and have no unit.

A *load* is the target divided by the onset margin. Constants bring each input near zero mean and
unit variance. The shared weights depend on all of them.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import reduce
from itertools import chain

import numpy as np

from sparsefed.forecasting.features import INPUT_LIMIT, Floats, Rows, fill_forward, stack_arrays
from sparsefed.forecasting.rolling import (
    compute_changes,
    compute_periodic_means,
    compute_rolling_means,
    generate_delayed_rows,
)
from sparsefed.forecasting.series import Series, list_fitted_rows
from sparsefed.forecasting.surge.onsets import (
    RECENT_ROW_COUNT,
    Mask,
    compute_default_margin,
    compute_onset_thresholds,
)
from sparsefed.units import HOURS_PER_DAY

EXAMPLE_ROW_COUNT = 4032  # Two weeks of 5-minute rows; bounds the memory and time of a fit.
_CHANGE_WINDOW_LAGS = np.arange(5)
_ANOMALY_WINDOW_LAGS = np.array([*range(9), 10, 14])
"""A window's inputs are the means of each channel from one of these lags to before the next."""
_ANOMALY_BASELINE_ROW_COUNT = 16
_ANOMALY_SCALE_ROW_COUNT = 2016
_ANOMALY_GAIN = 2.0  # Top-k then prefers their weights, and weight decay shrinks them less.
_NEGATIVE_ANOMALY_GAIN = 0.4  # Most of them only follow a burst that has raised the baseline.
_DISTANCE_GAIN = 0.4  # At their full scale, the distances overfit a small fleet.
_LOAD_LIMIT = 1e4
_DAY_COUNT = 14
_SHORT_TERM_ROW_COUNT = 144  # The most rows that `_generate_load_inputs` or a window reads.


@dataclass(frozen=True)
class Examples:
    """A series, and arrays whose last axis is its origin row. The inputs can omit the oldest."""

    series: Series
    margin: float
    onset_inputs: Floats
    window_channels: Floats
    is_onset: Mask
    labelled_rows: Rows
    """The origin rows whose outcome is known."""
    first_input_row: int = 0
    """An earlier origin row has no valid inputs."""

    @property
    def recent_rows(self) -> Rows:
        return self.labelled_rows[-EXAMPLE_ROW_COUNT:]

    def gather_inputs(self, rows: Rows, anomaly_gain: float = _ANOMALY_GAIN) -> Floats:
        """Return `inputs[input, sample]`: the onset inputs, the forecast's context and a window."""
        series, lags, gain = self.series, _CHANGE_WINDOW_LAGS, 1.0
        context = series.gather_context(rows)
        if series.design.has_surge_anomalies:
            context[: series.distance_count] *= _DISTANCE_GAIN
            lags, gain = _ANOMALY_WINDOW_LAGS, anomaly_gain
        else:
            context = context[series.distance_count :]
        rows = rows - (len(self.is_onset) - self.onset_inputs.shape[1])
        window_rows = rows - np.arange(lags[-1])[:, None]
        windows = self.window_channels.take(window_rows, axis=1, mode="clip")
        pooling = np.repeat(np.diag(gain / np.diff(lags)), np.diff(lags), axis=1).astype(np.float32)
        return np.vstack([self.onset_inputs.take(rows, axis=1), context, *(pooling @ windows)])


def create_examples(
    series: Series,
    margin: float | None = None,
    first_row: int = 0,
    labelled_rows: Rows | None = None,
) -> Examples:
    """Return the examples of `series`, with inputs from `first_row` on.

    `margin` and `labelled_rows` default to those of the whole series.
    """
    target, horizon = series.telemetry.values[:, 0], series.horizon_steps
    if margin is None:
        margin = compute_default_margin(target)
    thresholds = np.fmax(compute_onset_thresholds(target, np.arange(len(target)), margin), margin)
    is_onset = np.zeros(len(target), np.bool_)
    is_onset[:-horizon] = target[horizon:] > thresholds[:-horizon]

    unit, count = max(margin, 1e-30), len(target) - max(first_row - _SHORT_TERM_ROW_COUNT, 0)
    thresholds = thresholds[-count:]
    loads = (fill_forward(target).astype(np.float64) / unit).clip(0, _LOAD_LIMIT).astype(np.float32)
    limits = (thresholds / unit).clip(1, 2 * _LOAD_LIMIT).astype(np.float32)
    distances = series.scaling.standardize_target(thresholds) - series.linear_forecasts[-count:]
    past_onsets = np.roll(is_onset, horizon).astype(np.float32)  # At the rows of their outcomes.
    arrays = chain(
        [np.arcsinh(distances / series.scales[-count:]) - 2],
        _generate_load_inputs(loads[-count:], limits),
        _generate_precursor_inputs(series, count),
        _generate_exceedance_rates(loads, limits, series),
        _generate_onset_rates(loads, past_onsets, series, count),
    )
    clipped_arrays = (array.clip(-INPUT_LIMIT, INPUT_LIMIT) for array in arrays)
    inputs = stack_arrays(clipped_arrays, (count,), "float16")  # The agent's largest array.
    channels = series.channels[:, -count:]
    if series.design.has_surge_anomalies:
        channels = stack_arrays(_generate_anomalies(loads, series, count), (count,))
    if labelled_rows is None:
        labelled_rows = list_fitted_rows(series.design, target, horizon)
    return Examples(series, margin, inputs, channels, is_onset, labelled_rows, first_row)


def _generate_anomalies(loads: Floats, series: Series, count: int) -> Iterator[Floats]:
    """Yield each column's distance from its recent mean, in multiples of its usual distance.

    On a log scale, the noise of idle hours is larger than a precursor. The target stays linear.
    Other columns are mostly counts, whose square root has the same noise at any level.
    """
    row_count = _ANOMALY_SCALE_ROW_COUNT
    pairs = zip(series.telemetry.values.T[1:], series.scaling.units[1:], strict=True)
    for values in chain([loads], (fill_forward(c).astype(np.float64) / u for c, u in pairs)):
        newest = values[-count - row_count - _ANOMALY_BASELINE_ROW_COUNT :]
        limited = newest.clip(-_LOAD_LIMIT, _LOAD_LIMIT).astype(np.float32)
        if values is not loads:
            limited = np.sign(limited) * np.sqrt(np.abs(limited))
        anomalies = limited - compute_rolling_means(limited, _ANOMALY_BASELINE_ROW_COUNT)
        scales = np.sqrt(2 * compute_rolling_means(np.square(anomalies), row_count, count))
        # Idle rows lower that scale, and the network would memorize a sparse device's bursts.
        magnitudes = 2 * compute_rolling_means(np.abs(anomalies), row_count, count)
        scales *= np.square(np.maximum(scales / (magnitudes + 1e-6), 1))
        anomalies = anomalies[-count:]
        anomalies[anomalies < 0] *= _NEGATIVE_ANOMALY_GAIN
        yield (anomalies / (scales + 1e-4)).clip(-INPUT_LIMIT, INPUT_LIMIT)


def _generate_load_inputs(loads: Floats, thresholds: Floats) -> Iterator[Floats]:
    """Yield the load, its recent values relative to the onset threshold, and its volatility."""
    yield np.log(thresholds) - 1
    yield np.log(loads + 0.003) / 3 + 0.5
    for row_count in (1, 6, 144):
        yield 2 * compute_rolling_means((loads == 0).astype(np.float32), row_count)
    yield 4 * loads / thresholds - 1
    yield (4 * loads + 2) / thresholds - 2  # The fall from the recent maximum.
    yield 4 * compute_changes(loads, 1) / thresholds
    earlier = [loads - compute_changes(loads, lag) for lag in range(1, RECENT_ROW_COUNT)]
    for values in (loads, *earlier, compute_rolling_means(loads, 24)):
        yield _compress_ratios(np.abs(values) / thresholds)
    squared_changes = np.square(compute_changes(np.log(loads + 0.5), 1))
    for row_count in (4, 12, 72):
        yield _compress_ratios(np.sqrt(compute_rolling_means(squared_changes, row_count)))


def _generate_precursor_inputs(series: Series, count: int) -> Iterator[Floats]:
    """Yield the relative rise of each other column, such as clients that join before a meeting."""
    for column in series.telemetry.values.T[1:]:
        values = np.abs(fill_forward(column))
        values = values[-count:] / (compute_rolling_means(values, EXAMPLE_ROW_COUNT, count) + 1e-30)
        earlier = [values - compute_changes(values, lag) for lag in range(1, 9)]
        for level in (reduce(np.minimum, earlier[:5]), reduce(np.maximum, earlier[2:])):
            yield np.arcsinh(4 * (values - level) / (level + 0.5))


def _generate_exceedance_rates(
    loads: Floats, thresholds: Floats, series: Series
) -> Iterator[Floats]:
    """Yield how often the present threshold was exceeded: lately, at this time and this minute."""
    is_observed = np.isfinite(series.telemetry.values[:, 0])
    loads = np.where(is_observed, loads, np.float32(np.nan))

    def compute_rates(lags: Iterable[int]) -> Floats:
        counts, totals = np.zeros((2, len(thresholds)), np.uint8)
        for part, past in generate_delayed_rows(
            loads, [x for x in lags if x >= 0], len(thresholds)
        ):
            counts[part] = np.add.reduce(past > thresholds[part], dtype=np.uint8)
            totals[part] = np.add.reduce(past >= 0, dtype=np.uint8)
        rates: Floats = np.divide(counts, totals + 1, dtype=np.float32)
        return rates

    for lags in (range(RECENT_ROW_COUNT, 12), range(12, 48, 2), range(48, 288, 7)):
        yield _compress_rates(compute_rates(lags), 0.02)
    day, horizon = series.rows_per_day, series.horizon_steps
    daily_lags = [round(n * day) - horizon + shift for n in range(1, 8) for shift in (-2, 0, 2)]
    yield _compress_rates(compute_rates(daily_lags), 0.03)
    hourly_lags = [round(n * day / HOURS_PER_DAY) - horizon for n in range(1, 25)]
    yield _compress_rates(compute_rates(hourly_lags), 0.03)


def _generate_onset_rates(
    loads: Floats, onsets: Floats, series: Series, count: int
) -> Iterator[Floats]:
    """Yield the rate of onsets and the mean rise: lately, and at this phase of each period."""
    day, horizon = series.rows_per_day, series.horizon_steps
    rises = np.maximum(compute_changes(np.log(loads + 0.5), horizon), 0) / 3
    is_observed = np.isfinite(series.telemetry.values[:, 0])
    events = np.array([onsets, rises, np.ones_like(onsets)]) * is_observed
    means = compute_rolling_means(events, EXAMPLE_ROW_COUNT, count)
    overall_rates = means[:2] / (means[2] + 1e-4)
    yield _compress_rates(overall_rates, 0.01)
    for row_count in (12, 72, 432):
        recent_rates, observed_shares = compute_rolling_means(events[::2], row_count, count)
        yield _compress_rates(recent_rates + (1 - observed_shares) * overall_rates[0], 0.01)
    hour = max(day / HOURS_PER_DAY, 1)
    for period, period_count, radius in (
        (hour, 6, 0),
        (hour, 48, 0),
        (day, _DAY_COUNT, 0),
        (day, _DAY_COUNT, 3),
        (7 * day, 4, 0),
    ):
        smoothed = events[:, -count - round((period_count + 1) * period) - 2 * radius :]
        smoothed = compute_rolling_means(smoothed, 2 * radius + 1) if radius else smoothed
        means = compute_periodic_means(smoothed, period, period_count, horizon + radius, count)
        # The overall rate counts as one period. Otherwise, a rate would grow with the history.
        rates = (period_count * means[:2] + overall_rates) / (period_count * means[2] + 1)
        yield _compress_rates(rates, 0.015)


def _compress_rates(rates: Floats, resolution: float) -> Floats:
    inputs: Floats = np.log1p(rates / resolution) / 2
    return inputs


def _compress_ratios(ratios: Floats) -> Floats:
    inputs: Floats = np.log(ratios + 0.02) / 1.5 + 1.3
    return inputs
