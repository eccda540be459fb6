"""The upper forecast and the surge flag, calibrated on a device's own recent history.

`target` is the target column in its own unit, with NaN for missing rows. A forecast is on the log
scale and belongs to an origin row: it predicts the target `horizon_steps` rows later.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Rows
from sparsefed.telemetry.measurements import apply_log_scale, list_origin_rows
from sparsefed.units import SECONDS_PER_DAY

UPPER_QUANTILE = 0.9
FALSE_ALARM_COST = 0.2
"""Relative to the value of one detected onset (journal/surge-flag.md)."""
MAXIMUM_FALSE_ALARMS_PER_DAY = 4.0
CALIBRATION_ROW_COUNT = 1024

_RECENT_ROW_COUNT = 3
_ONSET_FACTOR = 2.0
_CALIBRATION_WINDOW_ROW_COUNT = 4032  # Two weeks at 5 minutes.
_MINIMUM_CALIBRATION_ROW_COUNT = 20
_UNCALIBRATED_UPPER_OFFSET = math.log(2)

_Values = NDArray[np.floating]


@dataclass(frozen=True)
class SurgeCalibration:
    """Local statistics, which never leave the device."""

    margin: float
    upper_offset: float
    """The `UPPER_QUANTILE` of the forecast's error on the log scale."""
    score_threshold: float
    """The flag is set when the forecast minus the log of the onset threshold exceeds this."""


def sample_rows(rows: Rows, maximum_count: int, seed: int = 0) -> Rows:
    """Return a sorted random subset of `rows`. A stride would alias with periodic traffic."""
    if len(rows) <= maximum_count:
        return rows
    return np.sort(np.random.default_rng(seed).choice(rows, maximum_count, replace=False))


def select_calibration_rows(target: _Values, horizon_steps: int) -> Rows:
    """Return the recent origin rows whose forecasts `calibrate_surges` needs. May be empty."""
    recent_rows = list_origin_rows(target, horizon_steps)[-_CALIBRATION_WINDOW_ROW_COUNT:]
    return sample_rows(recent_rows, CALIBRATION_ROW_COUNT)


def compute_default_margin(target: _Values) -> float:
    """Return the mean of the observed target, or 0 if there is none."""
    observed = target[~np.isnan(target)]
    return float(observed.mean(dtype=np.float64)) if len(observed) else 0.0


def compute_onset_thresholds(target: _Values, origin_rows: Rows, margin: float) -> _Values:
    """Return twice the maximum of the last 3 observed rows up to each origin, plus `margin`.

    A target above this threshold is a surge onset.
    """
    observed_rows = np.flatnonzero(~np.isnan(target))
    padded = np.concatenate([np.full(_RECENT_ROW_COUNT, np.nan), target[observed_rows]])
    observed_counts = np.searchsorted(observed_rows, origin_rows, side="right")
    recent = padded[observed_counts + np.arange(_RECENT_ROW_COUNT)[:, None]]
    maxima: _Values = np.fmax.reduce(recent, axis=0)
    return _ONSET_FACTOR * maxima + margin


def calibrate_surges(
    target: _Values,
    origin_rows: Rows,
    forecasts: _Values,
    horizon_steps: int,
    interval_seconds: float,
    margin: float | None = None,
) -> SurgeCalibration:
    """Fit the upper forecast and the flag's threshold to past `forecasts` at `origin_rows`."""
    if margin is None:
        margin = compute_default_margin(target)
    if len(origin_rows) < _MINIMUM_CALIBRATION_ROW_COUNT:
        return SurgeCalibration(margin, _UNCALIBRATED_UPPER_OFFSET, score_threshold=0.0)

    outcomes = target[origin_rows + horizon_steps]
    errors = apply_log_scale(outcomes) - forecasts
    upper_offset = float(np.quantile(errors, UPPER_QUANTILE, method="higher"))

    thresholds = compute_onset_thresholds(target, origin_rows, margin)
    scores = forecasts - apply_log_scale(thresholds)
    day_count = len(origin_rows) * interval_seconds / SECONDS_PER_DAY
    score_threshold = choose_score_threshold(
        scores, outcomes > thresholds, MAXIMUM_FALSE_ALARMS_PER_DAY * day_count
    )
    return SurgeCalibration(margin, max(upper_offset, 0.0), score_threshold)


def predict_surges(
    calibration: SurgeCalibration, target: _Values, origin_rows: Rows, forecasts: _Values
) -> tuple[_Values, NDArray[np.bool_]]:
    """Return the upper forecasts, on the log scale, and the surge flags at `origin_rows`."""
    thresholds = compute_onset_thresholds(target, origin_rows, calibration.margin)
    scores = forecasts - apply_log_scale(thresholds)
    return forecasts + calibration.upper_offset, scores > calibration.score_threshold


def choose_score_threshold(
    scores: _Values, is_onset: NDArray[np.bool_], false_alarm_limit: float
) -> float:
    """Return the threshold with the most detections, net of the cost of its false alarms."""
    # A score above 0 is a forecast of an onset, so 0 is the default without evidence.
    candidates = np.sort(np.concatenate([scores, np.zeros(1)]))[::-1]
    detections = _count_above(scores[is_onset], candidates)
    false_alarms = _count_above(scores[~is_onset], candidates)
    gains = detections - FALSE_ALARM_COST * false_alarms
    gains[false_alarms > false_alarm_limit] = -np.inf
    return float(candidates[gains.argmax()])  # The highest of equally good thresholds.


def _count_above(values: _Values, thresholds: _Values) -> NDArray[np.intp]:
    return len(values) - np.searchsorted(np.sort(values), thresholds, side="right")
