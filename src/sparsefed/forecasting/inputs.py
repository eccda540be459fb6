"""The groups of the network's inputs, and the scales in which it can forecast.

The convolution reads a window of rows of each *channel*, and only the newest row of the *context*.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import reduce

import numpy as np

from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.rolling import (
    compute_changes,
    compute_rolling_means,
)
from sparsefed.forecasting.signals import Signals

InputGroup = Callable[[Signals, Floats, Floats], Iterable[Floats]]
"""A function of the signals, the regression's forecasts and the scale of each row."""

ANOMALY_GAIN = 2.0  # Brings differences from the linear forecast near unit variance.
COLD_START_OFFSET = 2.0  # Tells the network that the long-term inputs are absent.
RECENT_VARIANCE_SHARE = 0.3
"""A larger share suits bursty hosts, but overfits the rare jumps of idle access points."""


def compute_constant_scales(signals: Signals) -> Floats:
    """Return the target's standard deviation for every row."""
    return np.ones_like(signals.target)


def compute_local_scales(signals: Signals) -> Floats:
    """Return the expected size of each row's error, so that all devices pose the same problem."""
    target = signals.target
    spreads = reduce(np.add, (np.square(compute_changes(target, lag)) for lag in range(1, 8))) / 7
    recent = (spreads + compute_rolling_means(signals.squared_changes, 24)) / 2
    overall = signals.variability.volatility**2
    scales: Floats = np.sqrt(RECENT_VARIANCE_SHARE * recent + (1 - RECENT_VARIANCE_SHARE) * overall)
    return scales


def generate_level_channels(signals: Signals, forecasts: Floats, _: Floats) -> Iterator[Floats]:
    """Yield standardized levels, and their differences, in which a surge's precursor shows."""
    features = signals.features
    yield forecasts
    yield features.columns[1:]
    yield compute_changes(features.columns, 1) / signals.variability.change_deviations
    yield ANOMALY_GAIN * (signals.target - forecasts)
    yield ANOMALY_GAIN * (features.seasonal_means - forecasts)
    yield features.clock_phases
    yield features.observed.astype(np.float32)


def generate_change_channels(
    signals: Signals, forecasts: Floats, scales: Floats
) -> Iterator[Floats]:
    """Yield each column's change, and the change that the regression expects."""
    changes = compute_changes(signals.features.columns, 1)
    yield np.arcsinh(changes[0] / scales)
    yield np.arcsinh(changes[1:] / signals.variability.change_deviations[1:])
    yield np.arcsinh((forecasts - signals.target) / scales)


def generate_distances(signals: Signals, forecasts: Floats, scales: Floats) -> Iterator[Floats]:
    """Yield the distance from the target to each level that it may move to."""
    for distances in _generate_level_distances(signals, forecasts):
        yield np.arcsinh(distances / scales)


def generate_conditions(signals: Signals, _: Floats, scales: Floats) -> Iterator[Floats]:
    """Yield how volatile and how loaded the device is."""
    features, target, scaling = signals.features, signals.target, signals.scaling
    volatilities = np.sqrt(compute_rolling_means(signals.squared_changes, 12))
    recent, daily = np.log(
        1.35 * (np.array([volatilities, signals.daily_volatilities]) / scales + 0.1)
    )
    yield recent
    yield signals.mask_long_term(daily)
    roughness = compute_rolling_means(np.abs(compute_changes(target, 1)), 24)
    yield np.log(2 * (roughness / scales + 0.1))
    logs = np.abs(features.columns * scaling.deviations + scaling.means)
    yield np.arcsinh(logs[0] / scales / scaling.deviations[0]) - 1
    curvatures = 1 - 2 * np.exp(-logs)  # Whether log1p is linear or logarithmic at this load.
    yield curvatures[0]
    yield signals.mask_long_term(curvatures[1:])
    others = features.columns[1:]
    yield signals.mask_long_term(others)
    anomalies = others - compute_rolling_means(others, 12)
    yield np.arcsinh(anomalies / (2 * signals.variability.change_deviations[1:]))
    yield signals.usual_feature_changes
    yield features.observed - np.float32(COLD_START_OFFSET * signals.is_cold)


def generate_times(signals: Signals, *_: Floats) -> Iterator[Floats]:
    """Yield the phases of the day, the hour and the half hour, and how volatile this minute is."""
    yield signals.features.clock_phases
    sines, cosines = signals.features.clock_phases[2:]
    yield 2 * sines * cosines
    yield np.square(cosines) - np.square(sines)
    yield signals.mask_long_term(3 * signals.minute_volatilities - 3)


def _generate_level_distances(signals: Signals, forecasts: Floats) -> Iterator[Floats]:
    target, seasonal_means = signals.target, signals.features.seasonal_means
    errors = target - forecasts + compute_changes(forecasts, signals.horizon_steps)
    yield from signals.patterns
    yield from signals.schedule_effects
    signals.release_patterns()
    yield signals.create_zeros(3) if signals.is_cold else signals.compute_order_distances(72)
    yield signals.mask_long_term(seasonal_means - target)
    yield signals.mask_long_term(2 * compute_changes(seasonal_means[0], signals.horizon_steps))
    yield 2 * (forecasts - target)
    yield 2 * compute_rolling_means(errors, 12)
    yield signals.mask_long_term(4 * compute_rolling_means(errors, 72))
    yield from [signals.create_zeros(4)] if signals.is_cold else _generate_reversions(signals)


def _generate_reversions(signals: Signals) -> Iterator[Floats]:
    """Yield the distances to two recent means, times the share that the target covered lately."""
    target, horizon = signals.target, signals.horizon_steps
    distances = np.array([compute_rolling_means(target, count) - target for count in (6, 36)])
    earlier = distances - compute_changes(distances, horizon)
    moments = np.array([earlier * compute_changes(target, horizon), np.square(earlier)])
    for row_count in (36, 288):
        covariances, variances = compute_rolling_means(moments, row_count)
        penalty = 5 * signals.variability.volatility**2 / row_count
        yield distances * np.clip(covariances / (variances + penalty), -2, 2)
