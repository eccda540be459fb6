import sys
from pathlib import Path

import pytest

from sparsefed import Manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.simulation.scenario.traffic import generate_telemetry
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    read_line_until,
    run_command,
    start_process,
)
from tests.support.telemetry_files import write_telemetry_file

pytestmark = pytest.mark.integration

EXAMPLE = (sys.executable, Path(__file__).parents[2] / "examples" / "pytorch" / "main.py")


def test_example_learns_and_its_export_gives_the_forecast_of_the_agent(tmp_path):
    manifest = Manifest.from_json(run_command(*EXAMPLE, "manifest"))
    telemetry_path = write_telemetry_file(tmp_path / "ap.csv", generate_telemetry(0, 0, 0))
    with LocalCluster.create(tmp_path / "cluster", 1, manifest, EVERY_SECOND) as cluster:
        directory = enroll_device(cluster, tmp_path / "ap", 256)
        with start_process(*EXAMPLE, "device", directory, telemetry_path) as device:
            assert read_line_until(device)["error_ratio"] == 1
            line = read_line_until(
                device, lambda line: line["error_ratio"] < 0.96 or line["model_version"] > 100
            )
        weights_path = tmp_path / "weights.safetensors"
        options = ["--version", line["model_version"], "--width", line["width"]]
        options += ["--config", cluster.config.directory, "--output", weights_path]
        run_command(*SPARSEFED, "export", *options)
    assert line["error_ratio"] < 0.96
    exported_forecast = float(run_command(*EXAMPLE, "forecast", weights_path, telemetry_path))
    assert exported_forecast == pytest.approx(line["forecast"], rel=1e-6)
