"""Fits a device's statistics to its newest rows, and caches them until the rows change."""

import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats, Rows, compute_target_scale
from sparsefed.forecasting.series import (
    LocalStatistics,
    Series,
    TrainingSet,
    create_series,
    create_training_set,
    fit_telemetry,
    predict_series,
)
from sparsefed.forecasting.surge.examples import Examples, create_examples
from sparsefed.telemetry.measurements import Telemetry


class FittedHistory:
    def __init__(self, config: ForecasterConfig, get_telemetry: Callable[[], Telemetry]) -> None:
        self._config = config
        self._get_telemetry = get_telemetry
        self._fits: dict[float, tuple[weakref.ref[Telemetry], LocalStatistics]] = {}
        self._shared_series: dict[float, tuple[Series, int] | None] | None = None

    @contextmanager
    def share_series(self) -> Iterator[None]:
        """Keep the last series for the predictions inside, which must all be for the same rows."""
        self._shared_series = {}
        try:
            yield
        finally:
            self._shared_series = None

    def get_target(self) -> Floats:
        return self._get_telemetry().get_column(self._config.target_column)[-HISTORY_ROW_COUNT:]

    def get_series(
        self, telemetry: Telemetry, origin_rows: Rows, target_scale: float | None = None
    ) -> tuple[Series, int] | None:
        """Return the series that `origin_rows` need, and its first row in `telemetry`."""
        scale = target_scale or self._compute_training_scale()
        shared = {} if self._shared_series is None else self._shared_series
        if scale not in shared:
            self._release_shared_series()
            shared[scale] = self._create_series(telemetry, origin_rows, scale)
        return shared[scale]

    def _release_shared_series(self) -> None:
        """Free it before other large arrays are built. The smallest tier has no room for both."""
        if self._shared_series:
            self._shared_series.clear()

    def _create_series(
        self, telemetry: Telemetry, origin_rows: Rows, scale: float
    ) -> tuple[Series, int] | None:
        config, history = self._config, self._get_telemetry()
        if len(origin_rows) == 0 or history.row_count == 0:
            return None
        design = replace(config.design, target_scale=scale)
        first_origin = int(origin_rows.min())
        # A device has no row before its history, although a simulation has.
        first_row = min(int(telemetry.find_nearest_rows(history.start_time)), first_origin)
        start = max(first_origin - HISTORY_ROW_COUNT, first_row, 0)
        inputs = select_inputs(config, telemetry, start, int(origin_rows.max()) + 1)
        self._fits = {key: fit for key, fit in self._fits.items() if fit[0]() is history}
        if scale not in self._fits:
            fit = fit_telemetry(design, _select_history(config, history), config.horizon_steps)
            if fit is None:
                return None
            self._fits[scale] = weakref.ref(history), fit.statistics
            if telemetry is history and inputs.row_count == history.row_count <= HISTORY_ROW_COUNT:
                changes, is_cold = fit.in_sample_changes, fit.statistics.is_cold
                return predict_series(design, inputs, fit.signals, changes, is_cold), start
            del fit  # The next signals need the memory of these.
        return create_series(design, inputs, self._fits[scale][1], config.horizon_steps), start

    def create_training_set(self) -> TrainingSet | None:
        self._release_shared_series()
        telemetry = self._get_telemetry()
        if data := fit_history(self._config, telemetry):
            self._fits = {self._compute_training_scale(): (weakref.ref(telemetry), data.statistics)}
        return data

    def create_training_examples(self, series: Series) -> Examples:
        """Return the surge examples of `series`, which is that of `create_training_set`."""
        return create_examples(series)

    def _compute_training_scale(self) -> float:
        return self._config.design.target_scale or compute_target_scale(self.get_target())


def select_inputs(
    config: ForecasterConfig, telemetry: Telemetry, start: int, stop: int
) -> Telemetry:
    """Return the rows from `start` to `stop` of the forecaster's columns, the target first."""
    start_time = telemetry.start_time + start * telemetry.interval_seconds
    rows = replace(telemetry, start_time=start_time, values=telemetry.values[start:stop])
    return rows.select_columns(config.columns)


def fit_history(config: ForecasterConfig, telemetry: Telemetry) -> TrainingSet | None:
    """Return the training set of the newest rows of `telemetry`, or None if it has too few."""
    if telemetry.row_count == 0:
        return None
    history = _select_history(config, telemetry)
    return create_training_set(config.design, history, config.horizon_steps)


def _select_history(config: ForecasterConfig, telemetry: Telemetry) -> Telemetry:
    start = max(telemetry.row_count - HISTORY_ROW_COUNT, 0)
    return select_inputs(config, telemetry, start, telemetry.row_count)
