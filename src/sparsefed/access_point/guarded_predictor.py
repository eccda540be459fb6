"""The guard's mix of persistence, the regression and the weights that the device holds now."""

import logging
import traceback
from collections.abc import Iterator
from typing import Protocol

import numpy as np

from sparsefed.access_point.heap import trim_heap
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import Forecaster, ModelSlice
from sparsefed.forecasting.guard import Guard, Source
from sparsefed.forecasting.surge.classifier import SurgeClassifier
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.telemetry.measurements import Telemetry

# The first forecast waits for a guard, so that one is fitted on fewer rows.
_FIRST_GUARD_ROW_COUNT = 32

Fits = tuple[Guard | None, SurgeClassifier | None]

_logger = logging.getLogger(__name__)


class ActiveModel(Protocol):
    """What forecasts need of a `LocalModel`."""

    @property
    def version(self) -> int: ...
    @property
    def shell_count(self) -> int: ...
    @property
    def is_loaded(self) -> bool: ...
    @property
    def is_usable(self) -> bool: ...
    @property
    def training_slice(self) -> ModelSlice | None: ...
    def get_weights(self) -> Floats: ...


class GuardedPredictor:
    """Falls back to the regression without readable weights, and to persistence after an error."""

    def __init__(
        self,
        target_column: str,
        model: ActiveModel,
        forecaster: Forecaster,
        surge_margin: float | None = None,
    ) -> None:
        self._surge_margin = surge_margin
        self._target_column = target_column
        self._model = model
        self._forecaster = forecaster
        self._guard: Guard | None = None
        self._classifier: SurgeClassifier | None = None
        self._logged_errors: set[tuple[str, type[Exception], str, int | None]] = set()

    def predict(self, telemetry: Telemetry, rows: Rows) -> tuple[Values, Source]:
        """Return the forecasts from the observed `rows`, in the target's unit."""
        return self._predict(self._get_model_slice(), telemetry, rows)

    def predict_with_surges(
        self, telemetry: Telemetry, rows: Rows, false_alarms_per_day: float
    ) -> tuple[Values, Source, Values, Surges]:
        """Return the result of `predict`, the regression's forecasts and the surges."""
        self._fit_missing_classifier()  # The fit needs the memory of the weights.
        model = self._get_model_slice()
        with self._forecaster.history.share_series():
            forecasts, source = self._predict(model, telemetry, rows)
            try:
                regression_forecasts = self._forecaster.predict_regression(telemetry, rows)
            except Exception as error:
                self._log_error("persistence", error)
                regression_forecasts = telemetry.get_column(self._target_column)[rows]
            trim_heap()
            surges = self._predict_surges(model, telemetry, rows, false_alarms_per_day)
        return forecasts, source, regression_forecasts, surges

    def predict_surges(
        self, telemetry: Telemetry, rows: Rows, false_alarms_per_day: float
    ) -> Surges:
        self._fit_missing_classifier()
        return self._predict_surges(self._get_model_slice(), telemetry, rows, false_alarms_per_day)

    def _predict(
        self, model: ModelSlice | None, telemetry: Telemetry, rows: Rows
    ) -> tuple[Values, Source]:
        try:
            self._guard = self._guard or self._forecaster.fit_guard(model, _FIRST_GUARD_ROW_COUNT)
            guard = self._guard.short_term or self._guard
            forecasts, source = self._forecaster.predict_target(model, guard, telemetry, rows)
            if np.isfinite(forecasts).all():
                return forecasts, source
        except Exception as error:
            self._log_error("persistence", error)
        return telemetry.get_column(self._target_column)[rows], "persistence"

    def _predict_surges(
        self,
        model: ModelSlice | None,
        telemetry: Telemetry,
        rows: Rows,
        false_alarms_per_day: float,
    ) -> Surges:
        try:
            return self._forecaster.predict_surges(
                model, self._classifier, telemetry, rows, false_alarms_per_day
            )
        except Exception as error:
            self._log_error("the prior surge probability", error)
            return Surges.from_prior(len(rows))

    def get_fits(self) -> Fits:
        return self._guard, self._classifier

    def restore_fits(self, fits: Fits) -> None:
        self._guard, self._classifier = fits

    def discard_fits(self) -> None:
        self._guard = self._classifier = None

    def refit_surge_classifier(self) -> None:
        self._classifier = self._forecaster.fit_surge_classifier(
            self._get_model_slice(), self._surge_margin
        )

    def generate_refit_steps(self) -> Iterator[bool]:
        """Refit the guard, and yield True after each short step."""
        for guard in self._forecaster.generate_guard_steps(self._get_model_slice):
            self._guard = guard or self._guard
            yield True

    def _fit_missing_classifier(self) -> None:
        try:
            if self._classifier is None:
                self.refit_surge_classifier()
        except Exception as error:
            self._log_error("the prior surge probability", error)

    def _get_model_slice(self) -> ModelSlice | None:
        model = self._model
        trim_heap()
        try:
            if model.is_usable:
                return model.training_slice or (model.get_weights(), model.shell_count)
        except (OSError, MemoryError) as error:
            self._log_error("the regression", error)
        return None

    def _log_error(self, fallback: str, error: Exception) -> None:
        """Log each kind of error once for each source line that raises it."""
        *_, (frame, line_number) = traceback.walk_tb(error.__traceback__)
        key = fallback, type(error), frame.f_code.co_filename, line_number
        if key not in self._logged_errors:
            self._logged_errors.add(key)
            _logger.error("a forecast falls back to %s", fallback, exc_info=error)
