"""Scores the models of one shard's evaluated devices."""

import os
from operator import methodcaller
from pathlib import Path
from typing import Any

from sparsefed.model.manifest import Manifest
from sparsefed.process.allocator import retain_freed_memory
from sparsefed.process.cores import count_usable_cores
from sparsefed.process.threads import set_thread_count
from sparsefed.simulation.devices.evaluated_device import EvaluatedDevice, ModelState
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
from sparsefed.simulation.evaluation.quality import QualityRecorder, QualitySums

_NICENESS = 5  # Rounds are serial, so they come first. A higher value starves on a busy host.
_MAXIMUM_THREAD_COUNT = 4


class Evaluator:
    def __init__(self, recorder: QualityRecorder, manifest: Manifest) -> None:
        self._recorder, self._manifest = recorder, manifest
        self._devices: dict[str, EvaluatedDevice] = {}
        self._final_predictors: dict[str, DevicePredictor] = {}

    def __call__(self, call: methodcaller) -> Any:
        """Answer a request of a `WorkerPool`."""
        return call(self)

    def configure_process(self) -> None:
        retain_freed_memory()
        os.nice(_NICENESS)

    def use_threads(self) -> None:
        """Let the widest devices, which finish last, use the cores that the rounds have left."""
        set_thread_count(min(count_usable_cores(), _MAXIMUM_THREAD_COUNT))

    def add_device(self, device: EvaluatedDevice) -> None:
        self._devices[device.device_id] = device
        alone = device.create_predictor(ModelState(None, 0))
        telemetry = device.get_scored_telemetry()
        self._recorder.add_device(device.device_id, device.site, device.tier, telemetry, alone)

    def record_quality(self, day: float, device_id: str, state: ModelState) -> None:
        state = state.expand_lattice(self._manifest)
        predictor = self._devices[device_id].create_predictor(state, is_final=False)
        self._recorder.record_quality(day, device_id, predictor)

    def repeat_quality(self, day: float, device_id: str) -> None:
        self._recorder.repeat_quality(day, device_id)

    def record_final(
        self, day: float, device_id: str, state: ModelState, writes_forecasts: bool
    ) -> None:
        state = state.expand_lattice(self._manifest)
        predictor = self._devices.pop(device_id).create_predictor(state)
        self._recorder.record_final(day, device_id, predictor)
        if writes_forecasts:
            self._final_predictors[device_id] = predictor

    def finish_evaluations(self, forecasts_path: Path | None) -> QualitySums:
        if forecasts_path:
            self._recorder.write_forecasts(forecasts_path, self._final_predictors.items())
        return self._recorder.sums
