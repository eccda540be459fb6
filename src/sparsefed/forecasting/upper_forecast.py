"""The upper forecast, calibrated on a device's newest errors.

All values are in the target's unit, with NaN for missing rows. A forecast belongs to an origin row:
it predicts the target `horizon_steps` rows later.
"""

import numpy as np

from sparsefed.forecasting.bounds import limit_forecasts
from sparsefed.forecasting.features import LOG_LIMIT, Rows, compute_target_scale, fill_forward
from sparsefed.forecasting.rolling import compute_changes, compute_rolling_means
from sparsefed.forecasting.schedule import RARE_FACTOR
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.telemetry.measurements import apply_log_scale, invert_log_scale, list_origin_rows

UPPER_QUANTILE = 0.9
CALIBRATION_ROW_COUNT = 288
CALIBRATION_INTERVAL_ROW_COUNT = 72
"""A calibration needs a forecast from each of its rows, so it is not repeated after every row."""
UPPER_PEAK_FACTOR = 1.5  # After a step of several orders of magnitude, the spread is far too wide.

_MINIMUM_CALIBRATION_ROW_COUNT = 20
_UNCALIBRATED_FACTOR = 1.5
_MAXIMUM_FACTOR = 30.0
_RARE_LEVEL = 12.0  # In target scales: about 3 times the busy load.
_IDLE_SHARE = 0.002  # Of the target scale. Any forecast covers an idle row.


class UpperForecaster:
    """Its scale comes from the first `history_row_count` rows of `target`, by default from all."""

    def __init__(
        self, target: Values, horizon_steps: int, history_row_count: int | None = None
    ) -> None:
        self._target, self._horizon_steps = target, horizon_steps
        history = target[:history_row_count]
        self._scale = compute_target_scale(history)
        mean = np.fmax(np.abs(history), 0).sum(dtype=np.float64) / max(len(history), 1)
        self._rare_load = min(_RARE_LEVEL * np.float64(self._scale), RARE_FACTOR * mean)
        self._logs = fill_forward(apply_log_scale(target, self._scale))

    def list_active_rows(self) -> Rows:
        """Return the origin rows whose outcome is known and not idle. Only those calibrate."""
        rows = list_origin_rows(self._target, self._horizon_steps)
        return rows.compress(np.abs(self._logs[rows + self._horizon_steps]) > _IDLE_SHARE)

    def fit_factor(self, origin_rows: Rows, forecasts: Values) -> float:
        """Return the `UPPER_QUANTILE` of the errors of `forecasts`, in spreads."""
        if len(origin_rows) < _MINIMUM_CALIBRATION_ROW_COUNT:
            return _UNCALIBRATED_FACTOR
        outcomes = self._logs[origin_rows + self._horizon_steps]
        errors = (outcomes - apply_log_scale(forecasts, self._scale)) / self._compute_spreads(
            origin_rows
        )
        return float(np.sort(errors)[int(UPPER_QUANTILE * len(errors))].clip(0, _MAXIMUM_FACTOR))

    def compute_uppers(self, factor: float, origin_rows: Rows, forecasts: Values) -> Values:
        """Return the upper forecasts, for a `factor` from `fit_factor`."""
        logs = apply_log_scale(forecasts, self._scale) + factor * self._compute_spreads(origin_rows)
        uppers: Values = self._scale * invert_log_scale(np.minimum(logs, LOG_LIMIT))
        # The calibration has too few rare loads to rule out that one lasts.
        loads = self._target[origin_rows]
        uppers = np.where(loads > self._rare_load, np.fmax(uppers, loads), uppers)
        uppers = limit_forecasts(uppers, self._target, origin_rows, UPPER_PEAK_FACTOR)
        return np.asarray(np.maximum(uppers, forecasts))

    def _compute_spreads(self, origin_rows: Rows) -> Values:
        """Return the expected size of the error from each row, up to a constant factor."""
        changes = np.abs(compute_changes(self._logs, self._horizon_steps))
        count = len(changes) - int(origin_rows.min(initial=len(changes) - 1))
        means = [compute_rolling_means(changes, length, count) for length in (6, 72, 2016)]
        return np.asarray((means[0] + means[1] + means[2] / 2 + 1e-20)[origin_rows - len(changes)])
