"""Forecasts with a given guard and with fits that later rows do not update.

It compares weights quickly and isolates one part of the forecaster. No agent forecasts like this,
and its gains are higher than an agent's: report those of `sparsefed simulate` or `evaluate`.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.blocks import Block
from sparsefed.forecasting.features import Rows
from sparsefed.forecasting.forecaster import Forecaster, ModelSlice
from sparsefed.forecasting.guard import Guard, Source
from sparsefed.forecasting.series import Series, create_series, create_training_set
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.model.manifest import Manifest
from sparsefed.telemetry.measurements import Telemetry


class _FrozenBlock(Block):
    def _create_series(self, scale: float) -> Series:
        design = replace(self._config.design, target_scale=scale)
        horizon_steps, telemetry = self._config.horizon_steps, self.telemetry
        history = replace(telemetry, values=telemetry.values[: self.first_row + 1])
        statistics = create_training_set(design, history, horizon_steps).statistics
        return create_series(design, telemetry, statistics, horizon_steps)


class FrozenForecaster(Forecaster):
    """Fits to the rows of `get_history`. Each `telemetry` argument starts with those rows."""

    def __init__(self, manifest: Manifest, get_history: Callable[[], Telemetry], *arguments):
        super().__init__(manifest, get_history, *arguments)
        self._config, self._get_history = ForecasterConfig.from_manifest(manifest), get_history

    def fit_guard(self, model: ModelSlice | None) -> Guard:
        if not self.has_training_data():
            return Guard()
        block = self._create_fitted_block()
        inputs = block.gather_guard_inputs([block.first_row], model is not None)
        network = self.create_network(model)
        return inputs.fit_guards(inputs.candidates.compute_candidates(network), network)[0]

    def predict_target(
        self, model: ModelSlice | None, guard: Guard, telemetry: Telemetry, rows: Rows
    ) -> tuple[np.ndarray, Source]:
        """Return the forecasts with the long-term shares of `guard`, and the last one's source."""
        block, guard = self._create_frozen_block(telemetry), replace(guard, short_term=None)
        if not block.has_fit or len(rows) == 0:
            return block.predict_persistence(rows), "persistence"
        inputs = block.gather_forecast_inputs(rows)
        forecasts = inputs.compute_forecasts(self.create_network(model), [guard])
        return forecasts, inputs.list_sources(guard, model is not None)[-1]

    def predict_surges(
        self, model: ModelSlice | None, telemetry: Telemetry, rows: Rows, rate: float
    ) -> Surges:
        if not self.has_training_data():
            return Surges.from_prior(len(rows))
        network = self.create_surge_network(model)
        classifier = self._create_fitted_block().fit_classifier(network, margin=None)
        return self._create_frozen_block(telemetry).predict_surges(classifier, network, rows, rate)

    def _create_fitted_block(self) -> Block:
        history = self._get_history().select_columns(self._config.columns)
        return Block(self._config, history, history.row_count, history.values[:, 0], True)

    def _create_frozen_block(self, telemetry: Telemetry) -> Block:
        telemetry = telemetry.select_columns(self._config.columns)
        row_count = self._get_history().row_count
        target = np.append(self.get_whole_target(), telemetry.values[row_count:, 0])
        return _FrozenBlock(self._config, telemetry, row_count, target, True)
