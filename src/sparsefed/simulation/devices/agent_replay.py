"""Feeds a device's test rows, one at a time, to the forecast stream of a real agent."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from sparsefed.access_point.forecast_stream import ForecastStream
from sparsefed.access_point.row_feed import clean_newest_rows
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import Forecaster, ModelSlice
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.model.manifest import Manifest
from sparsefed.samples.row_log import get_history_capacity
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale

_OUTPUT_TYPE = np.dtype(
    [
        *((name, "f8") for name in ("forecast", "upper_forecast")),
        *((name, "f4") for name in ("probabilities", "onset_rate")),
        *((name, "?") for name in ("flags", "is_expected")),
    ]
)
_SURGE_FIELDS = ("probabilities", "onset_rate", "flags", "is_expected")


class _FixedModel:
    """Weights that no training or download changes."""

    version, is_loaded, training_slice = 0, True, None

    def __init__(self, model: ModelSlice | None) -> None:
        self.is_usable = model is not None
        self._weights, self.shell_count = model or (np.empty(0, np.float32), 0)

    def get_weights(self) -> Floats:
        return self._weights


@dataclass
class AgentReplay:
    """An agent that starts with `training_row_count` rows, and is idle between the later ones.

    An earlier origin whose outcome is a test row has the first output of an agent started there.
    """

    manifest: Manifest
    model: ModelSlice | None
    telemetry: Telemetry
    training_row_count: int
    row_limit: int
    false_alarms_per_day: float
    surge_margin: float | None
    predict_past_surges: Callable[[Rows], Surges]
    """For the days before the test period, which set the fleet's first threshold."""

    def predict_forecasts(self, origin_rows: Rows) -> Floats:
        return apply_log_scale(self._outputs["forecast"][origin_rows])

    def predict_uppers(self, origin_rows: Rows) -> Floats:
        return apply_log_scale(self._outputs["upper_forecast"][origin_rows])

    def predict_surges(self, origin_rows: Rows) -> Surges:
        outputs = self._outputs[origin_rows]
        if len(indices := np.flatnonzero(np.isnan(outputs["forecast"]))):
            _store_surges(outputs, indices, self.predict_past_surges(origin_rows[indices]))
        probabilities, onset_rates, flags, is_expected = (outputs[name] for name in _SURGE_FIELDS)
        return Surges(probabilities, flags, onset_rates, is_expected=is_expected)

    @cached_property
    def _outputs(self) -> NDArray[np.void]:
        """By origin row. The forecast is NaN for a row that is missing or is not replayed."""
        config = ForecasterConfig.from_manifest(self.manifest)
        telemetry = self.telemetry.select_columns(config.columns)
        capacity = get_history_capacity(telemetry.interval_seconds)
        outputs = np.zeros(telemetry.row_count, _OUTPUT_TYPE)
        outputs["forecast"] = np.nan
        is_observed, stream = ~np.isnan(telemetry.values), None
        rows = np.flatnonzero(is_observed[:, 0])
        rows = rows[rows + config.horizon_steps >= self.training_row_count]
        # The agent's first fits precede the test period, even if that starts in a gap.
        start_rows = np.flatnonzero(is_observed[: self.training_row_count].any(axis=1))[-1:]
        for row in np.union1d(start_rows, rows):
            if stream is None or row < self.training_row_count:
                stream = self._create_stream(config)
            known_rows = replace(telemetry, values=telemetry.values[: row + 1])
            self._cleaned, self._whole_target = clean_newest_rows(
                known_rows.select_newest_rows(capacity), self.row_limit
            )
            if (lines := stream.poll(np.array([known_rows.end_time]))) and row in rows:
                outputs["forecast"][row] = lines[-1].forecast
                outputs["upper_forecast"][row] = lines[-1].upper_forecast
                _store_surges(outputs, np.array([row]), stream.last_surges)
            while stream.update_calibration():
                pass
        return outputs

    def _create_stream(self, config: ForecasterConfig) -> ForecastStream:
        def get_telemetry() -> Telemetry:
            return self._cleaned.telemetry

        return ForecastStream(
            config,
            _FixedModel(self.model),
            Forecaster(self.manifest, get_telemetry, lambda: self._whole_target),
            get_telemetry,
            self.false_alarms_per_day,
            self.surge_margin,
        )


def _store_surges(outputs: NDArray[np.void], indices: Rows, surges: Surges) -> None:
    for name in _SURGE_FIELDS:
        outputs[name][indices] = getattr(surges, name)
