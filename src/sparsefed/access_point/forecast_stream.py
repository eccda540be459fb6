"""The forecasts that the firmware acts on. They need no network, budget or trained model."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal

import numpy as np

from sparsefed.device.local_model import LocalModel
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.surge import (
    SurgeCalibration,
    calibrate_surges,
    predict_surges,
    select_calibration_rows,
)
from sparsefed.telemetry.measurements import (
    Telemetry,
    apply_log_scale,
    format_timestamp,
    invert_log_scale,
)

# A calibration costs about a thousand forecasts, so it is repeated only after this many rows.
_CALIBRATION_INTERVAL_ROW_COUNT = 72
# Without an optimized BLAS it takes minutes, so it runs in steps between which forecasts continue.
_CALIBRATION_STEP_ROW_COUNT = 32
# Limits the work after a stall. Older forecasts would be about the past.
_MAXIMUM_BACKLOG_ROW_COUNT = 64
_SIGNIFICANT_DIGIT_COUNT = 6
_MAXIMUM_LOG_FORECAST = apply_log_scale(np.array(np.finfo(np.float32).max))


@dataclass(frozen=True)
class Forecast:
    """One output line. The values are in the target's unit, for the time `timestamp`."""

    timestamp: str
    origin_timestamp: str
    forecast: float
    upper_forecast: float
    surge: bool
    model_version: int | None
    """None while a state file is unreadable."""
    shell_count: int
    source: Literal["model", "persistence"]
    training: bool
    """Whether the weights include the local steps of a training that is in progress."""


class ForecastStream:
    """Forecasts once from each new row, and again from the last row after an activation."""

    def __init__(
        self,
        config: ForecasterConfig,
        model: LocalModel,
        forecaster: Forecaster,
        get_telemetry: Callable[[], Telemetry],
    ) -> None:
        self._config = config
        self._model = model
        self._forecaster = forecaster
        self._get_telemetry = get_telemetry
        self._last_time: float | None = None
        self._last_activation = model.version, model.shell_count
        self._calibration: SurgeCalibration | None = None
        self._is_calibrated_for_model = False
        self._rows_until_calibration = 0
        self._calibration_steps: Iterator[bool] = iter(())

    def poll(self) -> list[Forecast]:
        """Return the forecasts that have become due since the last call."""
        telemetry = self._get_telemetry()
        target = self._get_target(telemetry)
        rows = self._select_rows(telemetry, np.flatnonzero(~np.isnan(target)))
        if len(rows) == 0:
            return []
        calibration = self._calibration or self._calibrate_for_persistence(telemetry)
        self._calibration = calibration
        self._rows_until_calibration -= len(rows)
        log_forecasts = self._predict(telemetry, rows)
        log_uppers, surges = predict_surges(calibration, target, rows, log_forecasts)
        horizon_seconds = self._config.horizon_steps * telemetry.interval_seconds
        return [
            Forecast(
                timestamp=format_timestamp(time + horizon_seconds),
                origin_timestamp=format_timestamp(time),
                forecast=_round_significant(value),
                upper_forecast=_round_significant(upper),
                surge=bool(surge),
                model_version=self._model.version if self._model.is_loaded else None,
                shell_count=self._model.shell_count,
                source="model" if self._model.is_trained else "persistence",
                training=self._model.training_slice is not None,
            )
            for time, value, upper, surge in zip(
                telemetry.timestamps[rows],
                invert_log_scale(log_forecasts),
                invert_log_scale(log_uppers),
                surges,
                strict=True,
            )
        ]

    def update_calibration(self) -> bool:
        """Do one short step of a due calibration. Return whether there was one to do."""
        if next(self._calibration_steps, False):
            return True
        is_current = self._is_calibrated_for_model == self._model.is_trained
        if self._calibration is None or (self._rows_until_calibration > 0 and is_current):
            return False
        self._is_calibrated_for_model = self._model.is_trained
        telemetry = self._get_telemetry()
        self._rows_until_calibration = min(_CALIBRATION_INTERVAL_ROW_COUNT, telemetry.row_count)
        self._calibration_steps = self._generate_calibration_steps(telemetry)
        return True

    def _select_rows(self, telemetry: Telemetry, observed_rows: Rows) -> Rows:
        if len(observed_rows) == 0:
            return observed_rows
        previous_time, previous_activation = self._last_time, self._last_activation
        times = telemetry.timestamps[observed_rows[-_MAXIMUM_BACKLOG_ROW_COUNT:]]
        self._last_time = float(times[-1])
        if self._model.training_slice is None:
            self._last_activation = self._model.version, self._model.shell_count
        # The grid of a jittered file shifts a little with each row. A firmware clock can go back.
        tolerance = telemetry.interval_seconds / 2
        if previous_time is None or self._last_time < previous_time - tolerance:
            return observed_rows[-1:]
        row_count = int(np.count_nonzero(times > previous_time + tolerance))
        if self._last_activation != previous_activation:
            row_count = max(row_count, 1)
        return observed_rows[len(observed_rows) - row_count :]

    def _generate_calibration_steps(self, telemetry: Telemetry) -> Iterator[bool]:
        rows = self._select_calibration_rows(telemetry)
        forecasts = np.empty(len(rows), np.float32)
        for start in range(0, len(rows), _CALIBRATION_STEP_ROW_COUNT):
            step = slice(start, start + _CALIBRATION_STEP_ROW_COUNT)
            forecasts[step] = self._predict(telemetry, rows[step])
            yield True
        self._calibration = self._calibrate(telemetry, rows, forecasts)

    def _calibrate_for_persistence(self, telemetry: Telemetry) -> SurgeCalibration:
        """Return a first calibration, which needs no pass through the network."""
        rows = self._select_calibration_rows(telemetry)
        return self._calibrate(telemetry, rows, self._predict_persistence(telemetry, rows))

    def _select_calibration_rows(self, telemetry: Telemetry) -> Rows:
        return select_calibration_rows(self._get_target(telemetry), self._config.horizon_steps)

    def _calibrate(self, telemetry: Telemetry, rows: Rows, forecasts: Floats) -> SurgeCalibration:
        target, horizon_steps = self._get_target(telemetry), self._config.horizon_steps
        return calibrate_surges(target, rows, forecasts, horizon_steps, telemetry.interval_seconds)

    def _get_target(self, telemetry: Telemetry) -> Floats:
        return telemetry.get_column(self._config.target_column)

    def _predict_persistence(self, telemetry: Telemetry, rows: Rows) -> Floats:
        return apply_log_scale(self._get_target(telemetry)[rows])

    def _predict(self, telemetry: Telemetry, rows: Rows) -> Floats:
        persistence = self._predict_persistence(telemetry, rows)
        if not self._model.is_trained:
            return persistence
        model = self._model
        weights, shell_count = model.training_slice or (model.get_weights(), model.shell_count)
        forecasts = self._forecaster.predict_candidates((weights, shell_count), telemetry, rows)[-1]
        # A diverged model must not give the firmware a value that no float32 target can have.
        return np.where(np.abs(forecasts) <= _MAXIMUM_LOG_FORECAST, forecasts, persistence)


def _round_significant(value: float) -> float:
    return float(f"{value:.{_SIGNIFICANT_DIGIT_COUNT}g}")
