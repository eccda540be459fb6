"""What the evaluation needs of a simulated device."""

import dataclasses
from collections.abc import Callable
from functools import cached_property
from typing import Any, NamedTuple

from numpy.typing import NDArray

from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.devices.own_model import OwnModel
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
from sparsefed.telemetry.measurements import Telemetry


class ModelState(NamedTuple):
    model: tuple[NDArray[Any], int] | None
    """A flat slice and its shell count. None without a trained model."""
    row_count: int
    """The rows that the device can read. Only an own model's forecasts depend on it."""

    def expand_lattice(self, manifest: Manifest) -> "ModelState":
        """Return the state with weights. Until then, `model` may have lattice indices instead."""
        if self.model is None or self.model[0].dtype != manifest.index_dtype:
            return self
        return self._replace(model=(compute_weights(manifest, self.model[0]), self.model[1]))


@dataclasses.dataclass
class EvaluatedDevice:
    """With the built-in forecaster, it shares no state with the device, and can be pickled."""

    device_id: str
    site: str
    tier: int
    telemetry: Telemetry
    contact_delay_seconds: float
    model_source: OwnModel | Callable[[], BuiltInModel]

    def create_predictor(self, state: ModelState, is_final: bool = True) -> DevicePredictor:
        """Return the device's outputs in the test period."""
        if isinstance(self._model, BuiltInModel):
            predictor = self._model.create_predictor(state.model, is_final)
        else:
            predictor = self._model.create_predictor(*state)
        return dataclasses.replace(predictor, contact_delay_seconds=self.contact_delay_seconds)

    def get_scored_telemetry(self) -> Telemetry:
        """Return the rows that forecasts are scored on. Only the built-in model has a cleaner."""
        if isinstance(self._model, OwnModel):
            return self.telemetry
        rows = self._model.get_scored_telemetry()
        return dataclasses.replace(rows, start_time=self.telemetry.start_time)

    @cached_property
    def _model(self) -> OwnModel | BuiltInModel:
        source = self.model_source
        return source if isinstance(source, OwnModel) else source()
