import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from sparsefed import InputError, Manifest, Telemetry, TensorSpec
from sparsefed.simulation.devices.own_model import OwnModel
from sparsefed.simulation.scenario.definition import load_scenario
from tests.support.simulations import run_sparsefed

pytestmark = pytest.mark.integration

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "pytorch"
MANIFEST = Manifest((TensorSpec("weight", (20_000,)),), widths=(1.0,))
SOURCE = """
class Model:
    def __init__(self, manifest, get_telemetry, horizon_steps):
        self.get_telemetry = get_telemetry
    def train(self, weights, *arguments):
        return True
    def measure_error_ratio(self, weights, shell_count):
        return self.get_telemetry().row_count
    def predict(self, weights, shell_count, telemetry, origin_rows):
        return telemetry.values[origin_rows, 0]
"""
ORIGIN_ROWS = np.arange(300, 390)


@pytest.fixture(autouse=True)
def restore_imports(monkeypatch):
    monkeypatch.setattr(sys, "path", [*sys.path])
    yield
    sys.modules.pop("user_model", None)


def write_model(directory, source=SOURCE, keys='factory = "user_model:Model"'):
    (directory / "manifest.json").write_text(MANIFEST.to_json())
    (directory / "user_model.py").write_text(source)
    path = directory / "scenario.toml"
    path.write_text(
        f'days = 0.5\nfleet.device_count = 4\n[model]\nmanifest = "manifest.json"\n{keys}'
    )
    return path


def evaluate_model(scenario_path):
    """Return the error ratio and the forecasts of a device whose target is its row number."""
    values = np.column_stack([np.zeros(400), np.arange(400)]).astype(np.float32)
    telemetry = Telemetry(0.0, 300.0, ("client_count", "downlink_mbps"), values)
    model = OwnModel(load_scenario(scenario_path), MANIFEST, telemetry)
    trainer, weights = model.create_trainer(lambda: 200), np.zeros(20_000, np.float32)
    trainer.train(weights, 1, 1, 0.1, 0, lambda: True)
    forecasts = model.create_predictor((weights, 1), 300).predict(ORIGIN_ROWS)
    return trainer.measure_error_ratio(weights, 1), forecasts


def test_model_gets_the_manifest_as_from_an_agent(tmp_path):
    source = f"""{SOURCE}
    def set_manifest(self, manifest):
        self.measure_error_ratio = lambda *_: float(manifest.parameter_count)
"""

    assert evaluate_model(write_model(tmp_path, source))[0] == MANIFEST.parameter_count


def test_pytorch_example_learns_in_an_audited_simulation(tmp_path):
    manifest = subprocess.check_output([sys.executable, EXAMPLE_DIRECTORY / "main.py", "manifest"])
    assert manifest == (EXAMPLE_DIRECTORY / "manifest.json").read_bytes()
    options = "--output-directory", tmp_path, "--process-count", 1, "--write-forecasts"
    status, _, errors = run_sparsefed("simulate", EXAMPLE_DIRECTORY / "scenario.toml", *options)
    assert status == 0, errors
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["violations"] == report["audit_gaps"] == []
    assert report["parameter_count"] == Manifest.from_json(manifest).parameter_count
    persistence_error = report["baselines"]["persistence"]["log_rmse"]
    assert report["baselines"]["alone"]["log_rmse"] == persistence_error
    first, *_, last = (point["log_rmse"] for point in report["quality"])
    assert last < min(first, 0.95 * persistence_error)
    assert report["surges"]["onset_recall"] > 0
    assert 1 < report["surges"]["false_alarms_per_day"] < 3


def test_model_gets_the_target_first_and_only_the_rows_that_have_arrived(tmp_path):
    row_count, forecasts = evaluate_model(write_model(tmp_path))
    assert row_count == 200
    np.testing.assert_allclose(forecasts, np.log1p(ORIGIN_ROWS), rtol=1e-6)


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ("", "manifest and factory need each other"),
        ('factory = "user_model.py"', "not of the form module:function"),
        ('factory = "absent_model:Model"', "No module named 'absent_model'"),
        ('factory = "user_model:absent"', "has no attribute 'absent'"),
        ('factory = "user_model:__name__"', "is not a function"),
        ('factory = "user_model:Model"\nparameter_count = 20000', "remove model.parameter_count"),
    ],
)
def test_invalid_model_keys_are_named(tmp_path, keys, expected):
    with pytest.raises(InputError, match=expected):
        evaluate_model(write_model(tmp_path, keys=keys))


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("class Model:", "class Model", "SyntaxError.*line 2"),
        ("class Model:", "raise SystemExit(2)\nclass Model:", "importing.*SystemExit"),
        (", horizon_steps", "", r"\(manifest, get_telemetry, horizon_steps\) raised TypeError"),
        ("def predict", "def forecast", "no method 'predict'"),
        ("return True", "pass", "return True or False, not a NoneType"),
        ("return True", "raise OSError('no data')", r"train raised OSError.*user_model.py, line 6"),
        ("return True", "self.get_telemetry().values[:] = 0", "read-only"),
        ("().row_count", "().columns", "a float or None, not a tuple"),
        ("origin_rows, 0]", "origin_rows]", r"the shape \(90, 2\)"),
        ("telemetry.values[origin_rows, 0]", "'text'", "reading the result of predict"),
        ("[origin_rows, 0]", "[:, 0].take(origin_rows + 1, mode='clip')", "no row after an origin"),
    ],
)
def test_broken_contract_is_named(tmp_path, old, new, expected):
    with pytest.raises(InputError, match=f"model.factory: .*{expected}"):
        evaluate_model(write_model(tmp_path, SOURCE.replace(old, new)))


def test_error_during_training_ends_the_simulation_with_one_line(tmp_path):
    path = write_model(tmp_path, SOURCE.replace("return True", "return 1 / 0"))
    status, _, errors = run_sparsefed("simulate", path, "--quiet", "--output-directory", tmp_path)
    assert status == 1
    [line] = errors.splitlines()
    assert "model.factory: train raised ZeroDivisionError" in line
    assert not (tmp_path / "report.json").exists()


def test_gate_aborts_what_the_optional_method_finds_worse(tmp_path):
    source = SOURCE.replace("return True", "weights[:200] += 0.01; return True") + (
        "    def measure_squared_errors(self, weights, shell_count, start_time):\n"
        "        row_count = (self.get_telemetry().timestamps > start_time).sum()\n"
        "        return [1 + float(abs(weights).sum())] * row_count\n"
    )
    settings = "fleet.device_count=16", "rollouts.gate=on", "training.daily_bytes=1000000"
    settings += "rounds.round_seconds=1800", "telemetry.history_days=2", "days=0.4"
    options = [f"--set={setting}" for setting in settings]
    run_sparsefed(
        "simulate", write_model(tmp_path, source), "--output-directory", tmp_path, *options
    )
    rollouts = json.loads((tmp_path / "report.json").read_text())["rollouts"]
    assert (rollouts["promoted"], rollouts["aborted"] > 0) == (0, True)
