"""The evaluator's process gives the errors of an evaluation at the time of the call."""

from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from sparsefed.model.weights import compute_weights
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.devices.evaluated_device import EvaluatedDevice, ModelState
from sparsefed.simulation.evaluation.quality import QualityRecorder
from sparsefed.simulation.run import evaluation_queue
from sparsefed.simulation.run.evaluation_queue import EvaluationQueue
from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.simulation.scenario.setup import create_setup

OVERRIDES = ["days=1", "model.parameter_count=15000", "telemetry.history_days=2"]
SETUP = create_setup(load_scenario(None, [*OVERRIDES, "evaluation.row_count=40"]))
TELEMETRY = SETUP.telemetry.load_device(0, 0)
ROW_COUNT = TELEMETRY.count_rows_until(SETUP.telemetry.test_start_time)


@dataclass(eq=False)
class FakeDevice:
    model: tuple | None = None
    device_id = "ap"
    profile = SimpleNamespace(index=0)

    def create_evaluated_device(self):
        source = partial(BuiltInModel, SETUP.scenario, SETUP.manifest, TELEMETRY, ROW_COUNT)
        return EvaluatedDevice(self.device_id, "site", 512, TELEMETRY, 0.0, source)

    def get_model_state(self, time):
        return ModelState(self.model, ROW_COUNT)


def create_model(seed, has_lattice=False):
    lattice = np.random.default_rng(seed).integers(-1, 2, SETUP.manifest.parameter_count, np.int8)
    return lattice if has_lattice else compute_weights(SETUP.manifest, lattice), 3


def measure_squared_error(model):
    """Use a new replay of all rows, which shares nothing with another model."""
    device = FakeDevice().create_evaluated_device()
    recorder = QualityRecorder(SETUP.scenario, SETUP.telemetry.test_start_time)
    predictor = device.create_predictor(ModelState(model, ROW_COUNT))
    recorder.add_device("ap", "site", 512, device.get_scored_telemetry(), predictor)
    return recorder.sums.by_baseline["alone"][0].squared_error


@pytest.mark.parametrize(("queued_bytes", "has_lattice"), [(0, False), (1 << 30, True)])
def test_each_day_has_the_errors_of_its_own_weights(monkeypatch, queued_bytes, has_lattice):
    monkeypatch.setattr(evaluation_queue, "_MAXIMUM_QUEUED_BYTES", queued_bytes)
    seeds = {0.1: None, 0.2: 1, 0.3: 1, 0.4: 2, 0.5: None, 0.6: 1, 1.0: 1}
    device, evaluations = FakeDevice(), EvaluationQueue(SETUP, None)
    evaluations.add_device(device)
    for day, seed in seeds.items():
        device.model = seed and create_model(seed, has_lattice)
        evaluations.evaluate_devices(day)
    by_day = evaluations.finish_evaluations().by_day
    expected = {seed: measure_squared_error(seed and create_model(seed)) for seed in (None, 1, 2)}
    assert len({round(error, 3) for error in expected.values()}) == 3
    errors = {day: errors.squared_error for day, [errors] in by_day.items()}
    assert errors == pytest.approx({day: expected[seed] for day, seed in seeds.items()}, rel=1e-5)


def test_error_of_the_process_reaches_the_shard():
    device, evaluations = FakeDevice((np.zeros(3, np.float32), 3)), EvaluationQueue(SETUP, None)
    evaluations.add_device(device)
    evaluations.evaluate_devices(0.5)
    with pytest.raises(Exception, match=r"one evaluator process failed|weights"):
        evaluations.finish_evaluations()
