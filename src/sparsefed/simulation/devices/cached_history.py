"""Trades memory for speed while a simulated device's rows do not change."""

from collections.abc import Callable

import cachetools

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.fitted_history import FittedHistory
from sparsefed.forecasting.series import Series, TrainingSet
from sparsefed.forecasting.surge.examples import Examples
from sparsefed.telemetry.measurements import Telemetry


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
