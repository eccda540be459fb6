"""The upper forecast, calibrated on a device's newest errors.

`target` is the target column in its own unit, with NaN for missing rows. A forecast is on the log
scale and belongs to an origin row: it predicts the target `horizon_steps` rows later.
"""

import math

import numpy as np

from sparsefed.forecasting.features import Rows, fill_forward
from sparsefed.forecasting.rolling import compute_changes, compute_rolling_means
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.telemetry.measurements import apply_log_scale, list_origin_rows

UPPER_QUANTILE = 0.9
CALIBRATION_ROW_COUNT = 288
CALIBRATION_INTERVAL_ROW_COUNT = 72
"""A calibration needs a forecast from each of its rows, so it is not repeated after every row."""

_MINIMUM_CALIBRATION_ROW_COUNT = 20
_UNCALIBRATED_OFFSET = math.log(2)
_MAXIMUM_FACTOR = 10.0
_MAXIMUM_OFFSET = 50.0  # Keeps the value finite in the unit of the target.


def select_calibration_rows(target: Values, horizon_steps: int) -> Rows:
    """Return the origin rows whose forecasts `fit_upper_factor` needs. May be empty."""
    return list_origin_rows(target, horizon_steps)[-CALIBRATION_ROW_COUNT:]


def compute_spreads(target: Values, horizon_steps: int) -> Values:
    """Return the expected size of the error from each row, up to a constant factor."""
    changes = np.abs(compute_changes(fill_forward(apply_log_scale(target)), horizon_steps))
    means = [compute_rolling_means(changes, row_count) for row_count in (6, 72, 2016)]
    return means[0] + means[1] + 0.1 * means[2] + 1e-20


def fit_upper_factor(outcomes: Values, forecasts: Values, spreads: Values) -> float | None:
    """Return the `UPPER_QUANTILE` of the errors, in spreads, or None if there are too few."""
    if len(outcomes) < _MINIMUM_CALIBRATION_ROW_COUNT:
        return None
    errors = np.sort((apply_log_scale(outcomes) - forecasts) / spreads)
    return float(errors[int(UPPER_QUANTILE * len(errors))].clip(0, _MAXIMUM_FACTOR))


def compute_upper_forecasts(factor: float | None, forecasts: Values, spreads: Values) -> Values:
    """Return the upper forecasts on the log scale, for a `factor` from `fit_upper_factor`."""
    offsets = _UNCALIBRATED_OFFSET if factor is None else factor * spreads
    return forecasts + np.minimum(offsets, _MAXIMUM_OFFSET)
