"""Trades memory for speed while a simulated device's rows do not change."""

from collections.abc import Callable

import cachetools
import xxhash

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Rows
from sparsefed.forecasting.fitted_history import FittedHistory
from sparsefed.forecasting.series import Series, TrainingSet
from sparsefed.forecasting.surge.examples import Examples
from sparsefed.telemetry.measurements import Telemetry


def _create_series_key(_: object, telemetry: Telemetry, rows: Rows, scale: float) -> object:
    return xxhash.xxh3_128_digest(telemetry.values.tobytes() + rows.tobytes()), scale


class CachedHistory(FittedHistory):
    """Keeps every array that it builds. `get_telemetry` must always return the same rows."""

    def __init__(self, config: ForecasterConfig, get_telemetry: Callable[[], Telemetry]) -> None:
        super().__init__(config, get_telemetry)
        self._cache: dict[object, object] = {}

    @cachetools.cachedmethod(lambda self: self._cache, lambda *_: "training_set")
    def create_training_set(self) -> TrainingSet | None:
        return super().create_training_set()

    @cachetools.cachedmethod(lambda self: self._cache, lambda *_: "examples")
    def create_training_examples(self, series: Series) -> Examples:
        return super().create_training_examples(series)

    @cachetools.cachedmethod(lambda self: self._cache, _create_series_key)
    def _create_series(
        self, telemetry: Telemetry, origin_rows: Rows, scale: float
    ) -> tuple[Series, int] | None:
        return super()._create_series(telemetry, origin_rows, scale)
