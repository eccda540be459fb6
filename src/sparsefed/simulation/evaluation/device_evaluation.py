"""One device's test period, and the errors of a forecast on it."""

import zlib
from collections.abc import Callable
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting import surge
from sparsefed.simulation.evaluation import baselines
from sparsefed.simulation.evaluation.surge_metrics import ScoreHistogram, SurgeSums
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, list_origin_rows
from sparsefed.units import SECONDS_PER_DAY

Forecasts = NDArray[np.floating]
"""On the log scale, one for each origin row."""
Predictor = Callable[[NDArray[np.intp]], Forecasts]
"""A device's current model, as a function of origin rows in its whole telemetry."""

_MAXIMUM_LOG = float(np.log(np.finfo(np.float32).max))


class DeviceErrors(msgspec.Struct, frozen=True, array_like=True):
    """One device's sums of squared errors on the log scale."""

    site: str
    tier: int
    row_count: int
    squared_error: float
    onset_count: int
    onset_squared_error: float
    reference_squared_error: float = 0.0
    """That of the reference regression, on the same rows."""


class DeviceEvaluation:
    """The test rows are those after `test_start_time` whose origin row exists."""

    def __init__(
        self,
        scenario: Scenario,
        test_start_time: float,
        device_id: str,
        site: str,
        tier: int,
        telemetry: Telemetry,
    ) -> None:
        self._site, self._tier, self._telemetry = site, tier, telemetry
        self._target_column = scenario.telemetry.target_column
        self._horizon_steps = scenario.telemetry.horizon_steps
        self._target = telemetry.get_column(self._target_column)
        self._training_row_count = telemetry.count_rows_until(test_start_time)

        rows = list_origin_rows(self._target, self._horizon_steps)
        self._all_origin_rows = rows[rows + self._horizon_steps >= self._training_row_count]
        self.origin_rows = surge.sample_rows(
            self._all_origin_rows,
            scenario.evaluation.row_count or telemetry.row_count,
            seed=zlib.crc32(device_id.encode()),
        )

        margin = scenario.telemetry.surge_margin
        self._history = self._target[: self._training_row_count]
        self._margin = surge.compute_default_margin(self._history) if margin is None else margin
        self._thresholds = surge.compute_onset_thresholds(
            self._target, self.origin_rows, self._margin
        )
        outcomes = self._target[self.origin_rows + self._horizon_steps]
        self._is_onset = outcomes > self._thresholds
        self._log_outcomes = apply_log_scale(outcomes)
        self._predict_reference = baselines.fit_reference_regression(
            telemetry, self._target_column, self._horizon_steps, self._training_row_count
        )
        reference_errors = self._predict_reference(self.origin_rows) - self._log_outcomes
        self._reference_squared_error = float(np.square(reference_errors, dtype=np.float64).sum())

    def predict_rows(self, predict: Predictor, origin_rows: NDArray[np.intp]) -> Forecasts:
        """Return finite forecasts from `predict`."""
        if len(origin_rows) == 0:
            return baselines.predict_persistence(self._target, origin_rows)
        # A diverged model must show as a huge error: JSON has no NaN.
        forecasts = np.nan_to_num(predict(origin_rows), nan=_MAXIMUM_LOG)
        return forecasts.clip(-_MAXIMUM_LOG, _MAXIMUM_LOG)

    def predict_test_period(self, predict: Predictor) -> tuple[NDArray[np.float64], Forecasts]:
        """Return the timestamp and the forecast of every test row, sampled or not."""
        timestamps = self._telemetry.timestamps[self._all_origin_rows + self._horizon_steps]
        return timestamps, self.predict_rows(predict, self._all_origin_rows)

    def create_baselines(self) -> dict[str, Predictor]:
        telemetry, horizon_steps = self._telemetry, self._horizon_steps
        return {
            "persistence": partial(baselines.predict_persistence, self._target),
            "seasonal_naive": partial(
                baselines.predict_seasonal_naive,
                self._target,
                horizon_steps,
                telemetry.interval_seconds,
            ),
            "regression": self._predict_reference,
            "ridge": baselines.fit_ridge(
                telemetry, self._target_column, horizon_steps, self._training_row_count
            ),
        }

    def measure_errors(self, forecasts: Forecasts) -> DeviceErrors:
        squared_errors = np.square(forecasts - self._log_outcomes, dtype=np.float64)
        onset_errors = squared_errors[self._is_onset]
        return DeviceErrors(
            self._site,
            self._tier,
            len(squared_errors),
            float(squared_errors.sum()),
            len(onset_errors),
            float(onset_errors.sum()),
            self._reference_squared_error,
        )

    def add_baseline_scores(
        self, histograms: dict[str, ScoreHistogram], predict: Predictor, forecasts: Forecasts
    ) -> None:
        """Record how far a baseline's `forecasts` exceed each level that a flag could use."""
        log_thresholds = apply_log_scale(self._thresholds)
        levels = {
            "margin": apply_log_scale(np.array(self._margin)),
            "onset_threshold": log_thresholds,
            "calibrated": log_thresholds + self._calibrate_surges(predict).score_threshold,
        }
        for name, level in levels.items():
            histogram = histograms.setdefault(name, ScoreHistogram())
            histogram.add_scores(forecasts - level, self._is_onset)

    def add_surge_flags(self, sums: SurgeSums, predict: Predictor, forecasts: Forecasts) -> None:
        """Record the flags of a device that calibrates on the rows before the test period."""
        interval_seconds = self._telemetry.interval_seconds
        upper_forecasts, flags = surge.predict_surges(
            self._calibrate_surges(predict), self._target, self.origin_rows, forecasts
        )
        sums.device_days += len(flags) * interval_seconds / SECONDS_PER_DAY
        sums.row_count += len(flags)
        sums.covered_row_count += int(np.count_nonzero(self._log_outcomes <= upper_forecasts))
        sums.onset_count += int(np.count_nonzero(self._is_onset))
        sums.false_alarm_count += int(np.count_nonzero(flags & ~self._is_onset))

        is_detected = flags & self._is_onset
        steps = np.arange(1, self._horizon_steps + 1)
        following = self._target[self.origin_rows[is_detected, None] + steps]
        lead_steps = steps[(following > self._thresholds[is_detected, None]).argmax(axis=1)]
        sums.lead_seconds += (lead_steps * float(interval_seconds)).tolist()

    def _calibrate_surges(self, predict: Predictor) -> surge.SurgeCalibration:
        rows = surge.select_calibration_rows(self._history, self._horizon_steps)
        return surge.calibrate_surges(
            self._history,
            rows,
            self.predict_rows(predict, rows),
            self._horizon_steps,
            self._telemetry.interval_seconds,
            self._margin,
        )
