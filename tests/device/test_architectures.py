"""The agent on the processors of access points, under QEMU. `make install-development` has them."""

import sys
from contextlib import contextmanager
from pathlib import Path

import pytest

import sparsefed
from sparsefed.budget.settings import Settings
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from tests.support.devices import emulated_agent
from tests.support.devices.device_processes import (
    EXAMPLE_TELEMETRY_PATH,
    enroll_device,
    read_line_until,
    run_command,
    start_process,
)

pytestmark = pytest.mark.integration

# An emulated device needs a few seconds to fit its statistics and take a step.
SETTINGS = Settings(daily_bytes=10**10, round_seconds=10, quorum=1)


@contextmanager
def start_agent(python, directory):
    arguments = ["device", directory, "--telemetry", EXAMPLE_TELEMETRY_PATH]
    with (
        emulated_agent.serve_tcp_info() as client,
        start_process(python, "-P", emulated_agent.__file__, *arguments, stdin=client) as process,
    ):
        yield process


@pytest.mark.parametrize(("architecture", "machine"), [("arm64", "aarch64"), ("armhf", "armv7l")])
def test_emulated_agent_trains_and_forecasts_like_a_native_one(
    tmp_path, monkeypatch, architecture, machine
):
    python = Path(sys.prefix, "emulated", architecture, "python")
    monkeypatch.setenv("PYTHONPATH", str(Path(sparsefed.__file__).parents[1]))
    assert run_command(python, "-c", "import os; print(os.uname().machine)").strip() == machine
    manifest = create_manifest(ForecasterConfig(15_000))
    with LocalCluster.create(tmp_path / "cluster", 1, manifest, SETTINGS) as cluster:
        directory = enroll_device(cluster, tmp_path / "ap", 512)
        with start_agent(python, directory) as device:
            # Only an acknowledged update of this device can publish a version.
            emulated_line = read_line_until(device, lambda line: line["model_version"] >= 1)

    with start_agent(sys.executable, directory) as device:
        native_line = read_line_until(device)
    assert emulated_line["source"] == "model"
    for name in ("model_version", "forecast", "upper_forecast", "surge_probability"):
        assert emulated_line[name] == pytest.approx(native_line[name], rel=0.01)
