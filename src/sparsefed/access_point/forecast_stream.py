"""The forecasts that the firmware acts on. They need no network, budget or trained model."""

from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from typing import Any

import numpy as np

from sparsefed.access_point.guarded_predictor import ActiveModel, GuardedPredictor, Outputs
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.guard import Source
from sparsefed.forecasting.surge.flag import DEFAULT_FALSE_ALARMS_PER_DAY
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.telemetry.measurements import Telemetry, format_timestamp

_SIGNIFICANT_DIGIT_COUNT = 6
QUANTILE_LEVELS = (0.1, 0.5, 0.9, 0.99)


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
    quantiles: dict[str, float]
    """By each of `QUANTILE_LEVELS`."""
    next_quantiles: dict[str, float]
    """The same for the row after the origin."""
    congestion_probability: float | None = None
    """That the target exceeds the stream's capacity. None without one."""

    def to_record(self) -> dict[str, Any]:
        """Return the fields of the output line."""
        record = asdict(self)
        if self.congestion_probability is None:
            del record["congestion_probability"]
        return record


class ForecastStream:
    """Forecasts from each due row, and again from the last one after an activation."""

    def __init__(
        self,
        config: ForecasterConfig,
        model: ActiveModel,
        forecaster: Forecaster,
        get_telemetry: Callable[[], Telemetry],
        false_alarms_per_day: float = DEFAULT_FALSE_ALARMS_PER_DAY,
        capacity: float | None = None,
        has_spare_memory: bool = True,
    ) -> None:
        self._capacity = capacity
        self.fleet_threshold: float | None = None
        self._config = config
        self._model = model
        self._predictor = GuardedPredictor(
            config, model, forecaster, get_telemetry, false_alarms_per_day, has_spare_memory
        )
        self._get_telemetry = get_telemetry
        self._last_time: float | None = None
        self._last_activation = model.version, model.shell_count

    def poll(self, origin_times: Values | None = None) -> list[Forecast]:
        """Forecast from the rows at `origin_times`, or from the last one after an activation.

        The default is the rows after the last origin, and at first only the newest row.
        """
        telemetry = self._get_telemetry()
        target = telemetry.get_column(self._config.target_column)
        if origin_times is None:
            times = telemetry.timestamps[~np.isnan(target)]
            last_time = np.inf if self._last_time is None else self._last_time
            origin_times = (
                times[times > last_time] if last_time <= telemetry.end_time else times[-1:]
            )
        activation = self._model.version, self._model.shell_count
        if self._model.training_slice is None and activation != self._last_activation:
            self._last_activation = activation
            if not len(origin_times) and self._last_time is not None:
                origin_times = np.array([self._last_time])
        rows = telemetry.find_nearest_rows(origin_times)
        is_observed = (rows >= 0) & (rows < len(target))
        is_observed[is_observed] = ~np.isnan(target[rows[is_observed]])
        # A 32-bit NumPy refuses 64-bit indices in some functions.
        origin_times, rows = origin_times[is_observed], rows[is_observed].astype(np.intp)
        if len(rows) == 0:
            return []
        self._last_time = float(origin_times[-1])
        horizon_seconds = self._config.horizon_steps * telemetry.interval_seconds
        lines: list[Forecast] = []
        for outputs in self._predictor.generate_outputs(rows):
            lines += self._generate_lines(outputs, origin_times[len(lines) :], horizon_seconds)
        return lines

    def predict_scores(self, rows: Rows) -> Floats | None:
        """Return the surge scores of past `rows` under the present weights, or None if unknown."""
        return self._predictor.predict_scores(rows)

    def update_calibration(self, is_busy: bool = False) -> bool:
        """Do one short step of a due calibration. Return whether there was one to do."""
        return self._predictor.update_calibration(is_busy)

    def release_calibration(self) -> None:
        self._predictor.release_calibration()

    def _generate_lines(
        self, outputs: Outputs, origin_times: Values, horizon_seconds: float
    ) -> Iterator[Forecast]:
        flags = outputs.surges.select_flags(self.fleet_threshold)
        quantiles, probabilities = self._evaluate_distribution(outputs)
        for index, time in enumerate(origin_times[: len(flags)]):
            yield Forecast(
                timestamp=format_timestamp(time + horizon_seconds),
                origin_timestamp=format_timestamp(time),
                forecast=_round_significant(outputs.forecasts[index]),
                upper_forecast=_round_significant(outputs.uppers[index]),
                surge_probability=_round_significant(outputs.surges.probabilities[index]),
                surge=bool(flags[index]),
                model_version=self._model.version if self._model.is_loaded else None,
                shell_count=self._model.shell_count,
                source=outputs.sources[index],
                training=self._model.training_slice is not None,
                regression_forecast=_round_significant(outputs.regression_forecasts[index]),
                quantiles=_label_quantiles(quantiles[0, :, index]),
                next_quantiles=_label_quantiles(quantiles[1, :, index]),
                congestion_probability=probabilities[index],
            )

    def _evaluate_distribution(self, outputs: Outputs) -> tuple[Values, list[float | None]]:
        """Without a distribution, all of the probability is at the forecast."""
        distribution, forecasts = outputs.distribution, outputs.forecasts
        quantiles = np.broadcast_to(forecasts, (2, len(QUANTILE_LEVELS), len(forecasts)))
        if distribution:
            quantiles = distribution.compute_quantiles(np.array(QUANTILE_LEVELS))
        if (capacity := self._capacity) is None:
            return quantiles, [None] * len(forecasts)
        values = (
            distribution.compute_exceedances(capacity) if distribution else forecasts > capacity
        )
        return quantiles, [_round_significant(float(value)) for value in values]


def _label_quantiles(values: Values) -> dict[str, float]:
    pairs = zip(QUANTILE_LEVELS, values, strict=True)
    return {str(level): _round_significant(value) for level, value in pairs}


def _round_significant(value: float) -> float:
    return float(f"{value:.{_SIGNIFICANT_DIGIT_COUNT}g}")
