"""Trades memory for speed while a simulated device's rows do not change."""

from collections.abc import Callable

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.fitted_history import FittedHistory
from sparsefed.forecasting.series import Series, TrainingSet
from sparsefed.forecasting.surge.examples import Examples
from sparsefed.telemetry.measurements import Telemetry


class FitCache:
    """The arrays that were built from `telemetry`. They outlive a reboot's forecaster."""

    def __init__(self) -> None:
        self.clear()

    def clear(self) -> None:
        self.telemetry: Telemetry | None = None
        self.training_set: TrainingSet | None = None
        self.examples: Examples | None = None


class CachedHistory(FittedHistory):
    """Reuses the arrays in `cache` while `get_telemetry` returns the same object."""

    def __init__(
        self, config: ForecasterConfig, get_telemetry: Callable[[], Telemetry], cache: FitCache
    ) -> None:
        super().__init__(config, get_telemetry)
        self._cache = cache

    def create_training_set(self) -> TrainingSet | None:
        cache = self._cache
        if (telemetry := self._get_telemetry()) is not cache.telemetry:
            cache.clear()
            cache.telemetry, cache.training_set = telemetry, super().create_training_set()
        return cache.training_set

    def create_training_examples(self, series: Series) -> Examples:
        self._cache.examples = self._cache.examples or super().create_training_examples(series)
        return self._cache.examples
