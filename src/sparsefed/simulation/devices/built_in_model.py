"""The built-in forecaster on one device's recorded telemetry."""

from collections.abc import Callable
from functools import cache, cached_property, partial

import numpy as np

from sparsefed.access_point.heap import compute_row_limit
from sparsefed.access_point.paired_scorer import PairedScorer
from sparsefed.access_point.width.decision import WidthPolicy
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import ModelSlice
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.devices.agent_replay import AgentReplay, Outputs, get_surges, store_surges
from sparsefed.simulation.devices.cached_history import CachedHistory, FitCache
from sparsefed.simulation.devices.cleaned_views import CleanedViews
from sparsefed.simulation.devices.impact_reporter import ImpactReporter
from sparsefed.simulation.devices.memoized_network import MemoizedNetwork
from sparsefed.simulation.devices.prefetch import PrefetchingForecaster
from sparsefed.simulation.evaluation.congestion import compute_capacity
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale


class BuiltInModel:
    """The rows of `telemetry` after the first `training_row_count` are test rows."""

    def __init__(
        self,
        scenario: Scenario,
        manifest: Manifest,
        telemetry: Telemetry,
        training_row_count: int,
        tier: int = TIERS[-1],
    ) -> None:
        config = ForecasterConfig.from_manifest(manifest)
        self._has_coordinator = scenario.training.preset != "local"
        self._manifest, self._config, self._section = manifest, config, scenario.telemetry
        self._training_row_count = training_row_count
        self._telemetry = telemetry.select_columns(config.columns)
        self._first_origin = max(training_row_count - config.horizon_steps, 0)
        row_limit = compute_row_limit(tier, len(config.columns))
        self._views = CleanedViews(
            self._telemetry, training_row_count, row_limit, config.horizon_steps
        )
        self._replay = AgentReplay(config, scenario.telemetry, self._views)
        self._keeps_fits = scenario.telemetry.cache_fits
        self._fit_cache = FitCache()
        self._forecaster = self.create_trainer(lambda: training_row_count)

    def create_trainer(self, get_row_count: Callable[[], int]) -> PrefetchingForecaster:
        forecaster = PrefetchingForecaster(self._manifest, self._views.get_history, get_row_count)
        forecaster.history = CachedHistory(self._config, forecaster.get_telemetry, self._fit_cache)
        return forecaster

    def release_fits(self) -> None:
        """End a contact, whose report and training have shared one fit."""
        if not self._keeps_fits:
            self._fit_cache.clear()

    def create_scorer(self, get_row_count: Callable[[], int]) -> PairedScorer:
        return PairedScorer(
            self._config,
            self._forecaster,
            lambda: self._views.get_device_history(get_row_count()),
            self.width_policy,
        )

    def create_impact_reporter(
        self, get_row_count: Callable[[], int], get_model: Callable[[], ModelSlice | None]
    ) -> ImpactReporter:
        return ImpactReporter(
            self._config,
            self.width_policy,
            lambda: self._views.get_device_history(get_row_count()),
            lambda: self._forecaster.create_network(get_model()),
        )

    @cached_property
    def width_policy(self) -> WidthPolicy | None:
        target = self._telemetry.values[: self._training_row_count, 0]
        capacity = compute_capacity(target, self._section.capacity_quantile)
        return None if capacity is None else WidthPolicy(capacity)

    def get_scored_telemetry(self) -> Telemetry:
        """Return the rows that forecasts are scored on, with the target first."""
        return self._views.get_scored_telemetry()

    def predict_past_surges(self, model: ModelSlice | None, rows: Rows, row_count: int) -> Surges:
        network = self._forecaster.create_surge_network(model)
        return self._replay.predict_past_surges(network, rows, row_count)

    def create_predictor(self, model: ModelSlice | None, is_final: bool = True) -> DevicePredictor:
        """Return the outputs in the test period of an agent with `model`.

        Without `is_final`, only the forecasts are used, and the next model follows.
        """
        if network := self._forecaster.create_network(model):
            network = MemoizedNetwork(network)
        surge_network = self._forecaster.create_surge_network(model)
        origins = self._views.origin_rows
        replay = cache(partial(self._replay.predict_outputs, network, surge_network))

        def select_outputs(rows: Rows) -> Outputs:
            """A row before the test period has zeros."""
            outputs = np.zeros(self._telemetry.row_count, replay()[0].dtype)
            outputs[origins] = replay()[0]
            return outputs[rows]

        def predict_congestion(rows: Rows, capacity: float) -> Floats:
            parts = [distribution.compute_exceedances(capacity) for distribution in replay()[1]]
            return np.concatenate([np.empty(0, np.float32), *parts])[origins.searchsorted(rows)]

        def predict(rows: Rows) -> Floats:
            if is_final:
                return apply_log_scale(select_outputs(rows)["forecast"])
            return apply_log_scale(self._replay.predict_forecasts(network, rows))

        def predict_surges(rows: Rows) -> Surges:
            outputs = select_outputs(rows)
            # The days before the test period set the fleet's first threshold.
            if len(past := np.flatnonzero(rows < self._first_origin)):
                surges = self.predict_past_surges(model, rows[past], self._first_origin + 1)
                store_surges(outputs, past, surges)
            return get_surges(outputs)

        def predict_uppers(rows: Rows) -> Floats:
            return apply_log_scale(select_outputs(rows)["upper_forecast"])

        uses_fleet_threshold = self._has_coordinator and model is not None
        return DevicePredictor(
            predict, predict_surges, uses_fleet_threshold, 0.0, predict_uppers, predict_congestion
        )
