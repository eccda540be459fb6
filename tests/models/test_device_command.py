"""`sparsefed device` with two built-in models, on the real clock."""

import json
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    EXAMPLE_TELEMETRY_PATH,
    SPARSEFED,
    enroll_device,
    read_line_until,
    run_command,
    start_process,
)
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def test_agent_trains_both_models_and_forecasts_with_both_after_an_offline_restart(tmp_path):
    manifest = create_manifest(ForecasterConfig(15_000))
    settings = replace(EVERY_SECOND, round_seconds=3)
    shutil.copy(EXAMPLE_TELEMETRY_PATH, telemetry_path := tmp_path / "telemetry.csv")
    forecast_path = tmp_path / "forecast.json"
    with LocalCluster.create(tmp_path / "cluster", 1, manifest, settings) as cluster:
        directory = enroll_device(cluster, tmp_path / "ap", 128)
        options = "--target-column", "client_count", "--budget-share", 0.3
        run_command(*SPARSEFED, "add-model", "clients", *options, "--config", tmp_path / "cluster")
        command = *SPARSEFED, "device", directory, "--telemetry", telemetry_path
        command += "--forecast-file", forecast_path
        with start_process(*command) as process, cluster.create_operator_client() as client:
            # On a loaded machine, the default model's training can take every round's time.
            wait_until(lambda: client.get_status().version >= 2)
            client.update_settings(paused=True)
            wait_until(lambda: client.select_model("clients").get_device("ap").version)
            wait_until(lambda: min(model.version for model in client.list_models()) >= 2)
            process.terminate()
            assert {json.loads(line)["model"] for line in process.stdout} == {"default"}
    assert json.loads(forecast_path.read_text())["model"] == "default"

    with start_process(*command, "--all-models") as process:
        with telemetry_path.open("a") as file:
            file.write("2026-01-11T14:25:00Z,1.5,7\n")
        line = read_line_until(process, lambda line: line["model"] == "clients")
        assert line["model_version"] >= 1
        wait_until(lambda: len(forecast_path.read_text().splitlines()) == 2)
    names = [json.loads(line)["model"] for line in forecast_path.read_text().splitlines()]
    assert names == ["default", "clients"]

    # Standard input has one reader, and a read option may name only the other model's column.
    command = *SPARSEFED, "device", directory, "--samples", "-", "--all-models"
    command += "--counter-columns", "downlink_mbps"
    with start_process(*command, stdin=subprocess.PIPE) as process:
        for index in range(8):
            values = {"downlink_mbps": 5.0 * index, "client_count": 7}
            times = {"uptime_seconds": 300 * index, "timestamp": 1_768_200_000 + 300 * index}
            print(json.dumps({"boot_id": "b", **times, "values": values}), file=process.stdin)
        process.stdin.flush()
        names = set()
        while len(names) < 2:
            line = read_line_until(process, lambda line: line["origin_timestamp"] > "2026-01-12")
            names.add(line["model"])
