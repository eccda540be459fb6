"""The forecasts that the firmware acts on. They need no network, budget or trained model."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from sparsefed.access_point.guarded_predictor import ActiveModel, Fits, GuardedPredictor
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.bounds import limit_to_recorded_range
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.guard import GUARD_INTERVAL_ROW_COUNT, Source
from sparsefed.forecasting.surge.flag import DEFAULT_FALSE_ALARMS_PER_DAY, Surges
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.forecasting.upper_forecast import (
    CALIBRATION_INTERVAL_ROW_COUNT,
    CALIBRATION_ROW_COUNT,
    UPPER_PEAK_FACTOR,
    UpperForecaster,
)
from sparsefed.telemetry.measurements import Telemetry, format_timestamp

# Without an optimized BLAS a calibration is slow, so forecasts continue between its steps.
_CALIBRATION_STEP_ROW_COUNT = 32
_SIGNIFICANT_DIGIT_COUNT = 6
_LEVEL_CHANGE_FACTOR = 2


@dataclass(frozen=True)
class Forecast:
    """One output line. The values are in the target's unit, for the time `timestamp`."""

    timestamp: str
    origin_timestamp: str
    forecast: float
    upper_forecast: float
    surge_probability: float
    surge: bool
    model_version: int | None
    """None while a state file is unreadable."""
    shell_count: int
    source: Source
    training: bool
    """Whether the weights include the local steps of a training that is in progress."""
    regression_forecast: float
    """The baseline of the gain."""


@dataclass(frozen=True)
class _CalibrationSnapshot:
    """The fits and their schedule before the first forecast of a row."""

    fits: Fits
    upper_factor: float | None
    is_usable: bool
    target_level: float
    rows_until_guard: int
    rows_until_calibration: int


class ForecastStream:
    """Forecasts from each due row, and again from the last one after an activation."""

    def __init__(
        self,
        config: ForecasterConfig,
        model: ActiveModel,
        forecaster: Forecaster,
        get_telemetry: Callable[[], Telemetry],
        false_alarms_per_day: float = DEFAULT_FALSE_ALARMS_PER_DAY,
        surge_margin: float | None = None,
    ) -> None:
        self.last_surges = Surges.from_prior(0)
        """Those of the last forecasts that `poll` has returned."""
        self.fleet_threshold: float | None = None
        self._config = config
        self._model = model
        self._forecaster = forecaster
        self._predictor = GuardedPredictor(config.target_column, model, forecaster, surge_margin)
        self._get_telemetry = get_telemetry
        self._last_time: float | None = None
        self._counted_time: float | None = None
        self._last_activation = model.version, model.shell_count
        self._false_alarms_per_day = false_alarms_per_day
        self._upper_factor: float | None = None
        self._is_usable, self._target_level = False, 0.0
        self._rows_until_guard = self._rows_until_calibration = 0
        self._guard_steps: Iterator[bool] = iter(())
        self._calibration_steps: Iterator[bool] = iter(())
        self._snapshot: _CalibrationSnapshot | None = None

    def poll(self, origin_times: Values | None = None) -> list[Forecast]:
        """Forecast from the rows at `origin_times`, or from the last one after an activation.

        The default is the rows after the last origin, and at first only the newest row.
        """
        telemetry = self._get_telemetry()
        target = self._get_target(telemetry)
        if origin_times is None:
            times = telemetry.timestamps[~np.isnan(target)]
            last_time = np.inf if self._last_time is None else self._last_time
            origin_times = (
                times[times > last_time] if last_time <= telemetry.end_time else times[-1:]
            )
        activation = self._model.version, self._model.shell_count
        if self._model.training_slice is None and activation != self._last_activation:
            self._last_activation = activation
            # A new version also brings the next calibration nearer.
            self._rows_until_guard, self._counted_time = 0, None
            if not len(origin_times) and self._last_time is not None:
                origin_times = np.array([self._last_time])
        rows = telemetry.find_nearest_rows(origin_times)
        is_observed = (rows >= 0) & (rows < len(target))
        is_observed[is_observed] = ~np.isnan(target[rows[is_observed]])
        origin_times, rows = origin_times[is_observed], rows[is_observed]
        if len(rows) == 0:
            return []
        self._last_time = float(origin_times[-1])
        self._advance_refit_intervals(telemetry, rows)
        # A forecast during training sets the peak of memory, so no calibration may add to it.
        if self._model.training_slice is None:
            self._discard_outdated_calibration(target)
        else:
            self._cancel_calibration()
        forecasts, source, baselines, surges = self._predictor.predict_with_surges(
            telemetry, rows, self._false_alarms_per_day
        )
        self.last_surges = surges
        uppers = self._compute_uppers(target, rows, forecasts)
        uppers = self._forecaster.create_schedule(telemetry).raise_uppers(rows, uppers)
        column = self._config.target_column
        uppers = limit_to_recorded_range(uppers, telemetry, column, UPPER_PEAK_FACTOR)
        uppers = np.maximum(uppers, forecasts)
        horizon_seconds = self._config.horizon_steps * telemetry.interval_seconds
        return [
            Forecast(
                timestamp=format_timestamp(time + horizon_seconds),
                origin_timestamp=format_timestamp(time),
                forecast=_round_significant(value),
                upper_forecast=_round_significant(upper),
                surge_probability=_round_significant(probability),
                surge=bool(surge),
                model_version=self._model.version if self._model.is_loaded else None,
                shell_count=self._model.shell_count,
                source=source,
                training=self._model.training_slice is not None,
                regression_forecast=_round_significant(baseline),
            )
            for time, value, baseline, upper, probability, surge in zip(
                origin_times,
                forecasts,
                baselines,
                uppers,
                surges.probabilities,
                surges.select_flags(self.fleet_threshold),
                strict=True,
            )
        ]

    def predict_scores(self, rows: Rows) -> Floats | None:
        """Return the surge scores of past `rows` under the present weights, or None if unknown."""
        telemetry, rate = self._get_telemetry(), self._false_alarms_per_day
        self._discard_outdated_calibration(self._get_target(telemetry))
        surges = self._predictor.predict_surges(telemetry, rows, rate)
        return None if surges.is_prior else surges.compute_scores()

    def update_calibration(self, is_busy: bool = False) -> bool:
        """Do one short step of a due calibration. Return whether there was one to do.

        With `is_busy`, only the guard is refitted.
        """
        if next(self._guard_steps, False) or (not is_busy and next(self._calibration_steps, False)):
            return True
        if self._last_time is None or self._rows_until_guard > 0:
            return False
        row_count = self._get_telemetry().row_count
        # The errors of a short history change quickly.
        self._rows_until_guard = min(
            GUARD_INTERVAL_ROW_COUNT, row_count // GUARD_INTERVAL_ROW_COUNT + 1
        )
        self._guard_steps = self._predictor.generate_refit_steps()
        self._calibration_steps = self._generate_calibration_steps()
        return True

    def _advance_refit_intervals(self, telemetry: Telemetry, rows: Rows) -> None:
        """A partial row is forecast for each of its samples, but counts only once."""
        is_training = self._model.training_slice is not None
        if is_training:  # Training has no memory for a fit that the snapshot lacks.
            self._snapshot = None
        if self._counted_time is not None:
            counted_row = telemetry.find_nearest_rows(self._counted_time)
            if rows[-1] == counted_row:
                self._restore_snapshot()
            if counted_row < telemetry.row_count:  # Otherwise the clock has gone back.
                rows = rows[rows > counted_row]
        if len(rows):
            self._counted_time = float(telemetry.timestamps[rows[-1]])
            self._rows_until_calibration -= len(rows)
            self._rows_until_guard -= len(rows)
            self._snapshot = None if is_training else self._create_snapshot()

    def _create_snapshot(self) -> _CalibrationSnapshot:
        return _CalibrationSnapshot(
            self._predictor.get_fits(),
            self._upper_factor,
            self._is_usable,
            self._target_level,
            self._rows_until_guard,
            self._rows_until_calibration,
        )

    def _restore_snapshot(self) -> None:
        """Undo a refit that was due at a row which has changed since, so that it is repeated.

        No sample is known to be a row's last, so a refit cannot wait for that one.
        """
        snapshot = self._snapshot
        if snapshot is None or 0 < snapshot.rows_until_guard == self._rows_until_guard:
            return
        self._cancel_calibration()
        self._predictor.restore_fits(snapshot.fits)
        self._upper_factor = snapshot.upper_factor
        self._is_usable, self._target_level = snapshot.is_usable, snapshot.target_level
        self._rows_until_guard = snapshot.rows_until_guard
        self._rows_until_calibration = snapshot.rows_until_calibration

    def _discard_outdated_calibration(self, target: Floats) -> None:
        """Start over with the first trained version, and when the target's unit changes."""
        level = float(np.nanmean(np.abs(target), dtype=np.float64))
        lower_level, higher_level = sorted([level, self._target_level])
        if (
            higher_level > _LEVEL_CHANGE_FACTOR * lower_level
            or self._is_usable != self._model.is_usable
        ):
            self._predictor.discard_fits()
            self._upper_factor = None
            self._cancel_calibration()
        self._target_level, self._is_usable = level, self._model.is_usable

    def _cancel_calibration(self) -> None:
        """Free the arrays of an unfinished calibration, and make a new one due."""
        self._guard_steps = self._calibration_steps = iter(())
        self._rows_until_guard = self._rows_until_calibration = 0

    def _generate_calibration_steps(self) -> Iterator[bool]:
        if self._rows_until_calibration > 0:
            return
        telemetry = self._get_telemetry()
        upper_forecaster = UpperForecaster(self._get_target(telemetry), self._config.horizon_steps)
        rows = upper_forecaster.list_active_rows()[-CALIBRATION_ROW_COUNT:]
        forecasts = np.empty(len(rows))
        for start in range(0, len(rows), _CALIBRATION_STEP_ROW_COUNT):
            step = slice(start, start + _CALIBRATION_STEP_ROW_COUNT)
            forecasts[step] = self._predictor.predict(telemetry, rows[step])[0]
            yield True
        # A calibration that a busy period interrupts stays due.
        self._rows_until_calibration = min(CALIBRATION_INTERVAL_ROW_COUNT, telemetry.row_count)
        self._upper_factor = upper_forecaster.fit_factor(rows, forecasts)
        self._predictor.refit_surge_classifier()

    def _compute_uppers(self, target: Floats, rows: Rows, forecasts: Values) -> Values:
        upper_forecaster = UpperForecaster(target, self._config.horizon_steps)
        if self._upper_factor is None:  # Persistence needs no pass through the network.
            past_rows = upper_forecaster.list_active_rows()[-CALIBRATION_ROW_COUNT:]
            self._upper_factor = upper_forecaster.fit_factor(past_rows, target[past_rows])
        return upper_forecaster.compute_uppers(self._upper_factor, rows, forecasts)

    def _get_target(self, telemetry: Telemetry) -> Floats:
        return telemetry.get_column(self._config.target_column)


def _round_significant(value: float) -> float:
    return float(f"{value:.{_SIGNIFICANT_DIGIT_COUNT}g}")
