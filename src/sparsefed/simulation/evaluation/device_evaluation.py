"""One device's test period, and the errors of a forecast on it."""

import zlib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Rows
from sparsefed.forecasting.schedule import Schedule
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.forecasting.surge.onsets import compute_default_margin, compute_onset_thresholds
from sparsefed.forecasting.upper_forecast import (
    CALIBRATION_INTERVAL_ROW_COUNT,
    CALIBRATION_ROW_COUNT,
    UpperForecaster,
)
from sparsefed.protocol.surges import REPORT_DAY_COUNT
from sparsefed.simulation.evaluation import baselines, congestion
from sparsefed.simulation.evaluation.fleet_threshold import ROW_TYPE, SurgeRows
from sparsefed.simulation.evaluation.reference import predict_reference
from sparsefed.simulation.evaluation.surge_metrics import ScoreHistogram, SurgeSums
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.telemetry.measurements import (
    Telemetry,
    apply_log_scale,
    invert_log_scale,
    list_origin_rows,
)
from sparsefed.units import SECONDS_PER_DAY

Forecasts = NDArray[np.floating]
"""On the log scale, one for each origin row."""
Predictor = Callable[[NDArray[np.intp]], Forecasts]
"""A device's current model, as a function of origin rows in its whole telemetry."""

_BASELINE_CALIBRATION_ROW_COUNT = 4032
_MAXIMUM_LOG = float(np.log(np.finfo(np.float32).max))


@dataclass(frozen=True)
class DevicePredictor:
    """A device's outputs, as functions of origin rows in its whole telemetry."""

    predict: Predictor
    predict_surges: Callable[[Rows], Surges] | None = None
    """None: the flag is a calibrated threshold on the forecast."""
    uses_fleet_threshold: bool = False
    contact_delay_seconds: float = 0.0
    """The mean time until the device learns of a new or withdrawn threshold."""
    predict_uppers: Predictor | None = None
    """None: the upper forecast is calibrated on the results of `predict`."""
    predict_congestion: Callable[[Rows, float], Forecasts] | None = None
    """The probability of exceeding a capacity. None: the forecast ranks the rows."""


def sample_rows(rows: Rows, maximum_count: int, seed: int = 0) -> Rows:
    """Return a sorted random subset of `rows`. A stride would alias with periodic traffic."""
    if len(rows) <= maximum_count:
        return rows
    return np.sort(np.random.default_rng(seed).choice(rows, maximum_count, replace=False))


class DeviceErrors(msgspec.Struct, frozen=True, array_like=True):
    """One device's sums of squared errors on the log scale."""

    site: str
    tier: int
    row_count: int
    squared_error: float
    onset_count: int
    onset_squared_error: float
    reference_squared_error: float = 0.0
    """That of the reference regression, on the same rows, with the target in `gain_scale`."""
    scaled_squared_error: float | None = None
    """`squared_error` with the target in `gain_scale`. None in results of 0.2.0, where it is 1."""

    @property
    def comparable_squared_error(self) -> float:
        return self.scaled_squared_error or self.squared_error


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
        gain_scale: float = 1.0,
    ) -> None:
        self._device_id, self._gain_scale = device_id, gain_scale
        self._site, self._tier, self._telemetry = site, tier, telemetry
        self._target_column = scenario.telemetry.target_column
        self._horizon_steps = scenario.telemetry.horizon_steps
        self._false_alarms_per_day = scenario.telemetry.false_alarms_per_day
        self._target = telemetry.get_column(self._target_column)
        self._training_row_count = telemetry.count_rows_until(test_start_time)

        rows = list_origin_rows(self._target, self._horizon_steps)
        self._all_origin_rows = rows[rows + self._horizon_steps >= self._training_row_count]
        self.origin_rows = sample_rows(
            self._all_origin_rows,
            scenario.evaluation.row_count or telemetry.row_count,
            seed=zlib.crc32(device_id.encode()),
        )

        margin = scenario.telemetry.surge_margin
        self._history = self._target[: self._training_row_count]
        margin_rows = self._history if np.isfinite(self._history).any() else self._target
        self._margin = compute_default_margin(margin_rows) if margin is None else margin
        self._thresholds = compute_onset_thresholds(self._target, self.origin_rows, self._margin)
        outcomes = self._target[self.origin_rows + self._horizon_steps]
        self._is_onset = outcomes > self._thresholds
        self._log_outcomes = apply_log_scale(outcomes)
        self._scaled_outcomes = apply_log_scale(outcomes, gain_scale)
        self._references = np.full(telemetry.row_count, np.nan, np.float32)
        self._references[self.origin_rows] = predict_reference(
            telemetry, self._target_column, self._horizon_steps, self.origin_rows, gain_scale
        )
        self._reference_error = self._sum_scaled_errors(self._references[self.origin_rows])
        self._capacity = congestion.compute_capacity(
            self._history, scenario.telemetry.capacity_quantile
        )

    def predict_rows(self, predict: Predictor, origin_rows: NDArray[np.intp]) -> Forecasts:
        """Return finite forecasts from `predict`."""
        if len(origin_rows) == 0:
            return baselines.predict_persistence(self._target, origin_rows)
        # A diverged model must show as a huge error: JSON has no NaN.
        forecasts = np.nan_to_num(predict(origin_rows), nan=_MAXIMUM_LOG)
        return forecasts.clip(-_MAXIMUM_LOG, _MAXIMUM_LOG)

    def predict_test_period(
        self, predictor: DevicePredictor
    ) -> tuple[NDArray[np.float64], Forecasts, Surges]:
        """Return the timestamp and the outputs of every test row, sampled or not."""
        rows = self._all_origin_rows
        timestamps = self._telemetry.timestamps[rows + self._horizon_steps]
        forecasts = self.predict_rows(predictor.predict, rows)
        table = np.frombuffer(self._create_surge_rows(predictor).rows, ROW_TYPE)
        table = table[table["is_test"]]
        return timestamps, forecasts, Surges(table["probability"], table["flag"])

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
            "regression": self._references.take,
            "ridge": baselines.fit_ridge(
                telemetry,
                self._target_column,
                horizon_steps,
                self._training_row_count,
                self._gain_scale,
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
            self._reference_error,
            self._sum_scaled_errors(forecasts),
        )

    def predict_congestion(self, predictor: DevicePredictor) -> Forecasts | None:
        """Return each test row's probability, or None without a capacity or a distribution."""
        if self._capacity is None or predictor.predict_congestion is None:
            return None
        return predictor.predict_congestion(self._all_origin_rows, self._capacity)

    def score_congestion(self, predictor: DevicePredictor) -> bytes:
        """Return what the fleet ranks each test row by."""
        if self._capacity is None:
            return b""
        if (probabilities := self.predict_congestion(predictor)) is not None:
            return probabilities.astype("<f4").tobytes()
        forecasts = self.predict_rows(predictor.predict, self._all_origin_rows)
        return congestion.encode_loads(invert_log_scale(forecasts), self._capacity)

    def list_congestion_rows(self, scores: dict[str, bytes]) -> list[congestion.CongestionRows]:
        """Return nothing for a device without a capacity or without test rows."""
        rows, capacity = self._all_origin_rows, self._capacity
        if capacity is None or len(rows) == 0:
            return []
        return [
            congestion.create_congestion_rows(
                self._target, capacity, rows, self._horizon_steps, scores
            )
        ]

    def add_baseline_scores(
        self, histograms: dict[str, ScoreHistogram], predict: Predictor, forecasts: Forecasts
    ) -> None:
        """Record how far a baseline's `forecasts` exceed each level that a flag could use."""
        log_thresholds = apply_log_scale(self._thresholds)
        levels = {
            "margin": apply_log_scale(np.array(self._margin)),
            "onset_threshold": log_thresholds,
            "calibrated": log_thresholds + self._fit_baseline_threshold(predict),
        }
        for name, level in levels.items():
            histogram = histograms.setdefault(name, ScoreHistogram())
            histogram.add_scores(forecasts - level, self._is_onset)

    def add_surge_flags(
        self, sums: SurgeSums, predictor: DevicePredictor, forecasts: Forecasts
    ) -> None:
        """Record the device's surge flags and upper forecasts."""
        if predictor.predict_uppers:
            upper_forecasts = predictor.predict_uppers(self.origin_rows)
        else:
            upper_forecasts = self._compute_upper_forecasts(predictor.predict, forecasts)
        is_covered = (self._log_outcomes <= upper_forecasts)[self._log_outcomes != 0]
        sums.row_count += len(is_covered)
        sums.covered_row_count += int(np.count_nonzero(is_covered))
        sums.devices.append(self._create_surge_rows(predictor))

    def _create_surge_rows(self, predictor: DevicePredictor) -> SurgeRows:
        telemetry, rows, horizon_steps = self._telemetry, self._all_origin_rows, self._horizon_steps
        rows_per_day = SECONDS_PER_DAY / telemetry.interval_seconds
        if predictor.uses_fleet_threshold:
            rows = list_origin_rows(self._target, horizon_steps)
            rows = rows[rows >= self._training_row_count - (REPORT_DAY_COUNT + 1) * rows_per_day]
        surges = self._predict_surges(predictor, rows)
        thresholds = compute_onset_thresholds(self._target, rows, self._margin)
        is_above = self._target[rows + np.arange(1, horizon_steps + 1)[:, None]] > thresholds
        days, table = telemetry.timestamps // SECONDS_PER_DAY, np.empty(len(rows), ROW_TYPE)
        table["origin_day"], table["outcome_day"] = days[rows], days[rows + horizon_steps]
        table["probability"], table["flag"] = surges.probabilities, surges.flags
        table["score"], table["is_onset"] = surges.compute_scores(), is_above[-1]
        table["lead_seconds"] = (is_above.argmax(axis=0) + 1) * telemetry.interval_seconds
        table["is_test"] = np.isin(rows, self._all_origin_rows)
        table["is_sampled"] = np.isin(rows, self.origin_rows)
        return SurgeRows(
            self._device_id,
            rows_per_day,
            self._false_alarms_per_day,
            predictor.uses_fleet_threshold,
            table.tobytes(),
            round(predictor.contact_delay_seconds / telemetry.interval_seconds),
        )

    def _sum_scaled_errors(self, forecasts: Forecasts) -> float:
        scaled = apply_log_scale(invert_log_scale(forecasts), self._gain_scale)
        return float(np.square(scaled - self._scaled_outcomes, dtype=np.float64).sum())

    def _predict_surges(self, predictor: DevicePredictor, rows: Rows) -> Surges:
        if predictor.predict_surges is not None:
            return predictor.predict_surges(rows)
        thresholds = compute_onset_thresholds(self._target, rows, self._margin)
        scores = self.predict_rows(predictor.predict, rows) - apply_log_scale(thresholds)
        flags = scores > self._fit_baseline_threshold(predictor.predict)
        return Surges(probabilities=flags.astype(np.float32), flags=flags)

    def _compute_upper_forecasts(self, predict: Predictor, forecasts: Forecasts) -> Forecasts:
        """Recalibrate as often as a device does, on the evaluated rows whose outcome it knows."""
        horizon_steps, row_count = self._horizon_steps, self._training_row_count
        forecaster = UpperForecaster(self._target, horizon_steps, row_count)
        active_rows = forecaster.list_active_rows()
        past_rows = active_rows[active_rows + horizon_steps < row_count]
        past_rows = past_rows[-CALIBRATION_ROW_COUNT:]
        rows = np.concatenate([past_rows, self.origin_rows])
        values = invert_log_scale(np.append(self.predict_rows(predict, past_rows), forecasts))
        is_active, uppers, start = np.isin(rows, active_rows), values.copy(), len(past_rows)
        while start < len(rows):
            stop = int(rows.searchsorted(rows[start] + CALIBRATION_INTERVAL_ROW_COUNT))
            known = np.flatnonzero(is_active & (rows + horizon_steps <= rows[start]))
            known = known[-CALIBRATION_ROW_COUNT:]
            factor = forecaster.fit_factor(rows[known], values[known])
            uppers[start:stop] = forecaster.compute_uppers(
                factor, rows[start:stop], values[start:stop]
            )
            start = stop
        rows_per_day = SECONDS_PER_DAY / self._telemetry.interval_seconds
        schedule = Schedule(self._target, horizon_steps, rows_per_day)
        return apply_log_scale(schedule.raise_uppers(self.origin_rows, uppers[len(past_rows) :]))

    def _fit_baseline_threshold(self, predict: Predictor) -> float:
        """Return a score that had at most `false_alarms_per_day` before the test period."""
        history, horizon_steps = self._history, self._horizon_steps
        rows = list_origin_rows(history, horizon_steps)[-_BASELINE_CALIBRATION_ROW_COUNT:]
        thresholds = compute_onset_thresholds(history, rows, self._margin)
        is_onset = history[rows + horizon_steps] > thresholds
        if is_onset.all() or not is_onset.any():
            return 0.0
        scores = self.predict_rows(predict, rows) - apply_log_scale(thresholds)
        share = self._false_alarms_per_day * self._telemetry.interval_seconds / SECONDS_PER_DAY
        # A threshold below every onset's score would add only false alarms.
        lowest_score = np.nextafter(scores[is_onset].min(), -np.inf)
        return float(max(np.quantile(scores[~is_onset], max(1 - share, 0)), lowest_score))
