"""The built-in forecaster on one device's recorded telemetry."""

import dataclasses
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np

from sparsefed.access_point.heap import compute_row_limit
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import Forecaster, ModelSlice
from sparsefed.forecasting.guard import GUARD_INTERVAL_ROW_COUNT, Guard
from sparsefed.forecasting.series import MINIMUM_TRAINING_ROW_COUNT
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.forecasting.surge.onsets import Mask
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.tiers import TIERS
from sparsefed.samples.row_log import get_history_capacity
from sparsefed.simulation.devices.agent_replay import AgentReplay
from sparsefed.simulation.devices.cached_history import CachedHistory
from sparsefed.simulation.devices.cleaned_views import CleanedViews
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
        self._section, self._telemetry = scenario.telemetry, telemetry
        self._has_coordinator = scenario.training.preset != "local"
        self._manifest, self._training_row_count = manifest, training_row_count
        config = ForecasterConfig.from_manifest(manifest)
        self._row_limit = row_limit = min(
            get_history_capacity(telemetry.interval_seconds),
            compute_row_limit(tier, len(config.columns)),
        )
        self._views = CleanedViews(telemetry, training_row_count, row_limit)
        self._cached_history = None
        if self._section.cache_fits:
            rows = self._views.get_history(training_row_count)
            self._cached_history = CachedHistory(config, lambda: rows)

    def create_trainer(self, get_row_count: Callable[[], int]) -> Forecaster:
        return self._create_forecaster(lambda: self._views.get_history(get_row_count()))

    def get_scored_telemetry(self) -> Telemetry:
        """Return the rows that forecasts are scored on.

        An agent whose first fit falls into the test period leaves persistence, which a device with
        frozen fits cannot. Such a device has no scored value.
        """
        rows, row_count = self._views.get_scored_telemetry(), self._training_row_count
        test_target = rows.get_column(self._section.target_column)[row_count:]
        if (
            np.isfinite(test_target).sum() < MINIMUM_TRAINING_ROW_COUNT
            or self.create_trainer(lambda: row_count).has_training_data()
        ):
            return rows
        return dataclasses.replace(rows, values=np.full_like(rows.values, np.nan))

    def _create_forecaster(self, get_telemetry: Callable[[], Telemetry]) -> Forecaster:
        forecaster = Forecaster(self._manifest, get_telemetry)
        forecaster.history = self._cached_history or forecaster.history
        return forecaster

    def create_agent_predictor(self, model: ModelSlice | None) -> DevicePredictor:
        """Return the outputs in the test period of an agent with `model`, which refits."""
        frozen = self.create_predictor(model, self._training_row_count)
        assert frozen.predict_surges is not None
        replay = AgentReplay(
            self._manifest,
            model,
            self._telemetry,
            self._training_row_count,
            self._row_limit,
            self._section.false_alarms_per_day,
            self._section.surge_margin,
            frozen.predict_surges,
        )
        return dataclasses.replace(
            frozen,
            predict=replay.predict_forecasts,
            predict_surges=replay.predict_surges,
            predict_uppers=replay.predict_uppers,
        )

    def create_predictor(self, model: ModelSlice | None, row_count: int) -> DevicePredictor:
        """Return the outputs of `model`, with all local fits on the first `row_count` rows."""
        manifest, section = self._manifest, self._section
        fitted_history = self._views.get_history(row_count)
        fitted_forecaster = self._create_forecaster(lambda: fitted_history)
        guard = fitted_forecaster.fit_guard(model)
        capacity = get_history_capacity(self._telemetry.interval_seconds)

        def generate_forecasters(origin_rows: Rows) -> Iterator[tuple[Mask, Forecaster, Telemetry]]:
            for mask, history, view in self._views.generate_views(row_count, origin_rows):
                forecaster = fitted_forecaster
                if not np.array_equal(history.values, fitted_history.values, equal_nan=True):
                    forecaster = Forecaster(manifest, partial(dataclasses.replace, history))
                # The schedule and the bounds must not see rows that an agent has dropped.
                view.values[: max(min(row_count - capacity, origin_rows.min()), 0)] = np.nan
                yield mask, forecaster, view

        def predict(origin_rows: Rows) -> Floats:
            forecasts = predict_with_guard(guard, origin_rows)
            # A device uses the short-term guard until its next fit.
            is_next = np.isin(origin_rows + 1 - row_count, range(GUARD_INTERVAL_ROW_COUNT))
            if guard.short_term and is_next.any():
                forecasts[is_next] = predict_with_guard(guard.short_term, origin_rows[is_next])
            return forecasts

        def predict_with_guard(guard: Guard, origin_rows: Rows) -> Floats:
            forecasts = np.empty(len(origin_rows), np.float32)
            for mask, forecaster, view in generate_forecasters(origin_rows):
                values, _ = forecaster.predict_target(model, guard, view, origin_rows[mask])
                forecasts[mask] = apply_log_scale(values)
            return forecasts

        def predict_surges(origin_rows: Rows) -> Surges:
            surges = Surges.from_prior(len(origin_rows))
            is_expected = np.zeros(len(origin_rows), np.bool_)
            for mask, forecaster, view in generate_forecasters(origin_rows):
                classifier = forecaster.fit_surge_classifier(model, section.surge_margin)
                part = forecaster.predict_surges(
                    model, classifier, view, origin_rows[mask], section.false_alarms_per_day
                )
                surges.probabilities[mask], surges.flags[mask] = part.probabilities, part.flags
                is_expected[mask] = part.is_expected
                if mask[0]:  # A later view depends on rows after the first origin.
                    surges = dataclasses.replace(
                        surges, onset_rate=part.onset_rate, is_prior=part.is_prior
                    )
            return dataclasses.replace(surges, is_expected=is_expected)

        return DevicePredictor(predict, predict_surges, self._has_coordinator and model is not None)
