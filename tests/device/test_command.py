"""`sparsefed device` and `sparsefed bench device` as real processes."""

import fcntl
import json
import os
import subprocess
import sys
from dataclasses import replace

import numpy as np
import psutil
import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import format_timestamp
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    read_line_until,
    run_command,
    start_process,
)
from tests.support.polling import wait_until
from tests.support.telemetry_files import write_telemetry_file
from tools.cleaning_cost import replay_rows

pytestmark = pytest.mark.integration

TELEMETRY = generate_telemetry(0, 0, 0, day_count=7).select_columns(ForecasterConfig().columns)


@pytest.fixture
def cluster(tmp_path):
    manifest = create_manifest(ForecasterConfig(15_000))
    with LocalCluster.create(tmp_path / "cluster", 1, manifest, EVERY_SECOND) as cluster:
        yield cluster


@pytest.fixture
def telemetry_path(tmp_path):
    return write_telemetry_file(tmp_path / "telemetry.csv", TELEMETRY)


@pytest.fixture
def command(cluster, tmp_path, telemetry_path):
    directory = enroll_device(cluster, tmp_path / "ap", 256)
    return [*SPARSEFED, "device", str(directory), "--telemetry", str(telemetry_path)]


def append_row(path, row_index, value):
    """Append a row after the end of TELEMETRY, and return its timestamp."""
    timestamp = format_timestamp(TELEMETRY.end_time + row_index * TELEMETRY.interval_seconds)
    with path.open("a") as file:
        print(timestamp, value, 3, sep=",", file=file)
    return timestamp


def assert_forecasts_last_row(line, *values):
    """Compare `line` with the local forecast after rows with `values` were appended."""
    rows = np.array([[value, 3] for value in values], TELEMETRY.values.dtype)
    telemetry = replace(TELEMETRY, values=np.vstack([TELEMETRY.values, rows]))
    manifest = create_manifest(ForecasterConfig(15_000))
    [expected], _ = replay_rows(manifest, telemetry, [telemetry.row_count - 1])
    assert line["origin_timestamp"] == format_timestamp(telemetry.end_time)
    assert line["forecast"] == pytest.approx(expected.forecast, rel=1e-3)


def test_device_trains_and_keeps_its_model_offline_after_a_kill(cluster, command, telemetry_path):
    with start_process(*command) as device:
        assert read_line_until(device)["source"] == "regression"
        trained = read_line_until(device, lambda line: line["model_version"] >= 2)
        assert psutil.Process(device.pid).nice() == psutil.Process().nice()
    assert trained["source"] == "model"
    assert 0 <= trained["forecast"] <= trained["upper_forecast"]

    cluster.stop()
    with start_process(*command) as device:
        assert read_line_until(device)["model_version"] >= trained["model_version"]
        timestamp = append_row(telemetry_path, 1, 12.5)
        line = read_line_until(device)
        assert (line["origin_timestamp"], line["source"]) == (timestamp, "model")
        device.terminate()
        assert device.wait() == 0


TRAINING_PRIORITY_SCRIPT = """
import os, sys
from sparsefed.cli.main import main
from sparsefed.forecasting.forecaster import Forecaster

def print_priority(*_):
    print(os.getpriority(os.PRIO_PROCESS, 0), len(os.listdir("/proc/self/task")), file=sys.stderr)
    sys.exit(0)

Forecaster.train = print_priority
main(sys.argv[1:])
"""


def test_training_has_the_lowest_priority_and_only_one_further_thread(command):
    arguments = [sys.executable, "-c", TRAINING_PRIORITY_SCRIPT, *command[len(SPARSEFED) :]]
    result = subprocess.run(arguments, capture_output=True, text=True, check=True)
    assert "19 3" in result.stderr.splitlines()  # With the main thread and the sampler's.


def test_busy_device_forecasts_across_a_file_rotation(command, telemetry_path):
    busy_path = telemetry_path.with_name("busy")
    busy_path.touch()
    with start_process(*command, "--busy-file", busy_path) as device:
        read_line_until(device)
        append_row(telemetry_path, 1, 12.5)
        line = read_line_until(device)
        assert (line["source"], line["model_version"]) == ("regression", 0)
        assert_forecasts_last_row(line, 12.5)
        assert line["timestamp"] == format_timestamp(TELEMETRY.end_time + 4 * 300)

        telemetry_path.rename(f"{telemetry_path}.1")
        telemetry_path.write_text("timestamp,downlink_mbps,client_count\n")
        append_row(telemetry_path, 2, 20)
        assert_forecasts_last_row(read_line_until(device), 12.5, 20)
        assert not (telemetry_path.parent / "ap" / "state" / "transfer").exists()

        busy_path.unlink()
        assert read_line_until(device)["source"] == "model"


def test_device_forecasts_while_no_file_can_be_written(command, telemetry_path):
    with start_process("prlimit", "--fsize=0", *command) as device:
        assert read_line_until(device)["source"] == "regression"
        append_row(telemetry_path, 1, 12.5)
        assert_forecasts_last_row(read_line_until(device), 12.5)


def test_device_with_too_few_rows_gets_no_assignment_until_it_has_more(
    cluster, command, telemetry_path
):
    header, *rows = telemetry_path.read_text().splitlines(keepends=True)
    telemetry_path.write_text("".join([header, *rows[:5]]))
    with start_process(*command) as device, cluster.create_operator_client() as client:
        wait_until(lambda: client.get_device("ap").last_reason is not None)
        status = client.get_device("ap")
        assert (status.last_reason, status.charged_bytes) == ("cannot_train", 0)
        with telemetry_path.open("a") as file:
            file.writelines(rows[5:])
        assert read_line_until(device, lambda line: line["model_version"] > 0)["source"] == "model"


@pytest.mark.parametrize("problem", ["closed", "full"])
def test_device_trains_and_forecasts_although_its_output_and_log_pipe_is_unusable(
    cluster, command, telemetry_path, problem
):
    read_descriptor, descriptor = os.pipe()
    forecast_path = telemetry_path.with_name("forecast.json")
    (link_path := forecast_path.with_name("link.json")).symlink_to(forecast_path)
    command = [*command, "--forecast-file", link_path]
    with os.fdopen(read_descriptor, "rb") as reader, os.fdopen(descriptor, "wb", 0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        if problem == "closed":
            reader.close()
        device = subprocess.Popen(command, stdout=pipe, stderr=pipe)
        try:
            wait_until(forecast_path.exists)
            timestamp = append_row(telemetry_path, 1, 2**32)
            wait_until(lambda: timestamp in forecast_path.read_text())
            wait_until(lambda: json.loads(forecast_path.read_text())["model_version"] > 0)
            with cluster.create_operator_client() as client:
                wait_until(lambda: {"output", "spike"} <= set(client.get_device("ap").faults))
        finally:
            device.terminate()
        assert device.wait() == 0


def test_history_survives_a_shutdown_that_erases_the_telemetry_file(
    cluster, command, telemetry_path
):
    cluster.stop()
    with start_process(*command) as device:
        read_line_until(device)
        for index in range(1, 6):
            append_row(telemetry_path, index, 10 + index)
            read_line_until(device)
        device.terminate()
        assert device.wait() == 0
    header, *rows = telemetry_path.read_text().splitlines(keepends=True)
    lines = []
    for kept_rows in (rows[-2:], rows):
        telemetry_path.write_text("".join([header, *kept_rows]))
        with start_process(*command) as device:
            lines.append(read_line_until(device))
    assert lines[0] == lines[1]


def test_replacement_does_not_end_an_agent_whose_file_has_lost_a_column(
    cluster, command, telemetry_path
):
    with start_process(*command) as device:
        read_line_until(device, lambda line: line["model_version"] >= 1)
        target = TELEMETRY.select_columns(TELEMETRY.columns[:1])
        write_telemetry_file(telemetry_path.with_name("next.csv"), target).replace(telemetry_path)
        options = ["--seed", 7, "--allow-below-quorum", "--config", cluster.config.directory]
        offset_path = telemetry_path.with_name("ap") / "state" / "version-offset"
        wait_until(offset_path.exists)
        first_content = offset_path.read_bytes()
        run_command(*SPARSEFED, "replace-model", *options)
        wait_until(lambda: offset_path.read_bytes() != first_content)  # The reopened agent's.
        timestamp = format_timestamp(TELEMETRY.end_time + TELEMETRY.interval_seconds)
        with telemetry_path.open("a") as file:
            print(timestamp, 5, sep=",", file=file)
        read_line_until(device, lambda line: line["origin_timestamp"] == timestamp)


REOPENING_SCRIPT = """
import gc, runpy, sys, weakref
from sparsefed.cli import device

def reopen_agent(agent, trainer, host, proxy, models):
    references.append(weakref.ref(host))
    if len(references) == 1:
        raise device.EnrollmentChanged
    print(references[0]() is None)
    sys.exit(0)

references, device.run_agent = [], reopen_agent
gc.disable()
runpy.run_module("sparsefed", run_name="__main__")
"""


def test_reopened_agent_has_freed_the_previous_host(command):
    arguments = command[len(SPARSEFED) :]
    assert run_command(sys.executable, "-c", REOPENING_SCRIPT, *arguments) == "True\n"


FIRST_BOOT_SCRIPT = """
import sys
from sparsefed.cli import device
from sparsefed.cli.main import main

def print_tiers(*_, **__):
    print(tiers)
    sys.exit(0)

tiers = []
device.limit_heap_growth, device.ForecastHost.__init__ = tiers.append, print_tiers
main(sys.argv[1:])
"""


def test_heap_is_limited_before_the_host_of_a_first_boot(cluster, tmp_path, telemetry_path):
    options = "--image-directory", tmp_path / "image", "--config", cluster.config.directory
    run_command(*SPARSEFED, "provision", *options)
    (tmp_path / "image" / "factory.key").write_text("k" * 32)
    arguments = "device", tmp_path / "image", "--telemetry", telemetry_path
    assert run_command(sys.executable, "-c", FIRST_BOOT_SCRIPT, *arguments) == "[128]\n"


def test_second_agent_on_one_directory_is_refused(command):
    with start_process(*command) as device:
        read_line_until(device)
        result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert "another agent is running" in result.stderr


def test_directory_without_a_credential_is_an_error_that_names_it(tmp_path):
    command = [*SPARSEFED, "device", tmp_path, "--telemetry", tmp_path / "telemetry.csv"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert f"{tmp_path} has no credential.json" in result.stderr


def test_device_command_imports_only_numpy_and_the_standard_library():
    script = (
        "import sys; before = set(sys.modules); import sparsefed.cli.device\n"
        "print(*{name.partition('.')[0] for name in set(sys.modules) - before})"
    )
    names = set(run_command(sys.executable, "-c", script).split()) - sys.stdlib_module_names
    assert {name for name in names if not name.startswith(("_", "cython"))} == {
        "numpy",
        "sparsefed",
    }


def test_real_size_agent_stays_within_half_of_the_smallest_tier():
    result = json.loads(run_command(*SPARSEFED, "bench", "device", "--tier", 128, "--json"))
    assert (result["acknowledged"], result["forecast_source"]) == (True, "model")
    assert result["download_bytes"] > 0
    # 64 MB would leave 1.6 MB, and the libraries' pages differ by more between installations.
    assert result["peak_rss_bytes"] <= 64 << 20


def test_replaced_file_of_ten_columns_stays_within_half_of_the_smallest_tier():
    options = "--column-count=10", "--day-count=60", "--replace-file"
    output = run_command(sys.executable, "-m", "experiments.device.peak_memory", *options)
    assert float(output.partition("VmHWM:")[2].split()[0]) < 64


@pytest.mark.parametrize("tier", [256, 512])
def test_real_size_agent_stays_within_half_of_a_larger_tier(tier):
    result = json.loads(run_command(*SPARSEFED, "bench", "device", "--tier", tier, "--json"))
    assert result["acknowledged"]
    assert result["peak_rss_bytes"] <= tier // 2 * 10**6
