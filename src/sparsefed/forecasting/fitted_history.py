"""Fits a device's statistics to its newest rows, and caches them until the rows change."""

import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Rows
from sparsefed.forecasting.series import (
    LocalStatistics,
    Series,
    TrainingSet,
    create_series,
    create_training_set,
    fit_series,
)
from sparsefed.telemetry.measurements import Telemetry


class FittedHistory:
    def __init__(self, config: ForecasterConfig, get_telemetry: Callable[[], Telemetry]) -> None:
        self._config = config
        self._get_telemetry = get_telemetry
        self._last_fit: tuple[weakref.ref[Telemetry], LocalStatistics] | None = None
        self._shared_series: list[tuple[Series, int] | None] | None = None

    @contextmanager
    def share_series(self) -> Iterator[None]:
        """Build one series for the predictions inside, which must all be for the same rows."""
        self._shared_series = []
        try:
            yield
        finally:
            self._shared_series = None

    def get_series(self, telemetry: Telemetry, origin_rows: Rows) -> tuple[Series, int] | None:
        shared = [] if self._shared_series is None else self._shared_series
        if not shared:
            shared.append(self._create_series(telemetry, origin_rows))
        return shared[0]

    def _release_shared_series(self) -> None:
        """Free it before other large arrays are built. The smallest tier has no room for both."""
        if self._shared_series:
            self._shared_series.clear()

    def _create_series(self, telemetry: Telemetry, origin_rows: Rows) -> tuple[Series, int] | None:
        """Return the series that `origin_rows` need, and its first row in `telemetry`."""
        if len(origin_rows) == 0:
            return None
        config, start = self._config, max(int(origin_rows.min()) - HISTORY_ROW_COUNT, 0)
        inputs = select_inputs(config, telemetry, start, int(origin_rows.max()) + 1)
        is_whole = inputs.row_count == telemetry.row_count <= HISTORY_ROW_COUNT
        if is_whole and telemetry is self._get_telemetry():
            fit = fit_series(config.design, inputs, config.horizon_steps)
            self._last_fit = (weakref.ref(telemetry), fit[0]) if fit else None
            return (fit[1], start) if fit else None
        if (statistics := self._fit_statistics()) is None:
            return None
        return create_series(config.design, inputs, statistics, config.horizon_steps), start

    def _fit_statistics(self) -> LocalStatistics | None:
        if self._last_fit and self._last_fit[0]() is self._get_telemetry():
            return self._last_fit[1]
        data = self.create_training_set()
        return data.statistics if data else None

    def create_training_set(self) -> TrainingSet | None:
        telemetry = self._get_telemetry()
        self._release_shared_series()
        data = fit_history(self._config, telemetry)
        self._last_fit = (weakref.ref(telemetry), data.statistics) if data else None
        return data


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
    start = max(telemetry.row_count - HISTORY_ROW_COUNT, 0)
    history = select_inputs(config, telemetry, start, telemetry.row_count)
    return create_training_set(config.design, history, config.horizon_steps)
