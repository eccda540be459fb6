"""A user's own model on one device's recorded telemetry. docs/own-models.md has the contract."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from numbers import Real
from typing import Any

import numpy as np

from sparsefed.device.serving.comparison import TrainerScorer
from sparsefed.device.trainer import pass_manifest
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import ModelSlice
from sparsefed.model.manifest import Manifest
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.simulation.scenario.model_factory import FactoryError, call_model, load_factory
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale

_METHOD_NAMES = ("train", "measure_error_ratio", "predict")
# On the log scale. Another batch size rounds differently.
_FORECAST_TOLERANCE = 1e-3


class OwnModel:
    """Shows the user's object only the rows that have arrived, and checks its results."""

    def __init__(self, scenario: Scenario, manifest: Manifest, telemetry: Telemetry) -> None:
        section = scenario.telemetry
        columns = tuple(dict.fromkeys([section.target_column, *telemetry.columns]))
        values = telemetry.select_columns(columns).values.view()
        values.flags.writeable = False  # The evaluation reads the same rows.
        self._telemetry = replace(telemetry, columns=columns, values=values)
        self._target = values[:, 0]
        self._row_count = 0
        self._get_row_count: Callable[[], int] = lambda: 0
        self._model = call_model(
            f"{scenario.model.factory}(manifest, get_telemetry, horizon_steps)",
            load_factory(scenario.model),
            manifest,
            lambda: self._select_rows(self._row_count),
            section.horizon_steps,
        )
        for name in _METHOD_NAMES:
            if not callable(getattr(self._model, name, None)):
                raise FactoryError(
                    f"model.factory: {scenario.model.factory} returned a "
                    f"{type(self._model).__name__}, which has no method {name!r}"
                )
        call_model("set_manifest", pass_manifest, self._model, manifest)

    def create_trainer(self, get_row_count: Callable[[], int]) -> "OwnModel":
        """Every boot has the same user's object, as if that kept its local tensors on flash."""
        self._get_row_count = get_row_count
        return self

    def has_training_data(self) -> bool:
        return self._get_row_count() > 0

    def train(
        self,
        weights: Floats,
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        self._row_count = self._get_row_count()
        arguments = weights, shell_count, step_count, learning_rate, seed, should_continue
        has_data = call_model("train", self._model.train, *arguments)
        if not isinstance(has_data, bool | np.bool_):
            raise FactoryError(
                "model.factory: train must change weights in place and return True or False, "
                f"not a {type(has_data).__name__}"
            )
        return bool(has_data)

    def measure_error_ratio(self, weights: Floats, shell_count: int) -> float | None:
        return self._measure_ratio("measure_error_ratio", weights, shell_count)

    def measure_regression_ratio(self, weights: Floats, shell_count: int) -> float | None:
        return self._measure_ratio("measure_regression_ratio", weights, shell_count)

    def create_scorer(self, start_time: float) -> TrainerScorer | None:
        if not (method := getattr(self._model, "measure_squared_errors", None)):
            return None

        def measure_squared_errors(*arguments: object) -> Any:
            self._row_count = self._get_row_count()
            return call_model("measure_squared_errors", method, *arguments)

        return TrainerScorer(measure_squared_errors, start_time)

    def measure_loss(self, weights: Floats, shell_count: int) -> float | None:
        return self._measure_ratio("measure_loss", weights, shell_count)

    def create_predictor(self, model: ModelSlice | None, row_count: int) -> DevicePredictor:
        """Return the outputs of `model` on a device that has the first `row_count` rows."""
        return DevicePredictor(partial(self._predict, model, row_count))

    def _measure_ratio(self, method_name: str, weights: Floats, shell_count: int) -> float | None:
        if not hasattr(self._model, method_name):
            return None
        self._row_count = self._get_row_count()
        ratio = call_model(method_name, getattr(self._model, method_name), weights, shell_count)
        if ratio is not None and not isinstance(ratio, Real):
            raise FactoryError(
                f"model.factory: {method_name} must return a float or None, "
                f"not a {type(ratio).__name__}"
            )
        return None if ratio is None else float(ratio)

    def _predict(self, model: ModelSlice | None, row_count: int, origin_rows: Rows) -> Floats:
        if model is None or len(origin_rows) == 0:
            return apply_log_scale(self._target[origin_rows])
        self._row_count = row_count
        forecasts = self._call_predict(model, origin_rows)
        # One call has the outcomes of most of its origins, so an index error would look like skill.
        index = len(origin_rows) // 3
        [causal_forecast] = self._call_predict(model, origin_rows[[index]])
        if not np.isclose(causal_forecast, forecasts[index], 0, _FORECAST_TOLERANCE, True):
            raise FactoryError(
                f"model.factory: the forecast from origin row {origin_rows[index]} changes when "
                "the later rows are removed; predict must be deterministic, and read no row "
                "after an origin"
            )
        return forecasts

    def _call_predict(self, model: ModelSlice, origin_rows: Rows) -> Floats:
        telemetry = self._select_rows(int(origin_rows.max()) + 1)
        result = call_model("predict", self._model.predict, *model, telemetry, origin_rows.copy())
        forecasts = call_model("reading the result of predict", np.asarray, result, np.float64)
        if forecasts.shape != origin_rows.shape:
            raise FactoryError(
                f"model.factory: predict returned the shape {forecasts.shape} for origin_rows of "
                f"the shape {origin_rows.shape}"
            )
        return apply_log_scale(forecasts)

    def _select_rows(self, row_count: int) -> Telemetry:
        return replace(self._telemetry, values=self._telemetry.values[:row_count])
