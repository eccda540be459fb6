"""`sparsefed bench device`: one real agent process against a real single-node cluster."""

import argparse
import dataclasses
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from sparsefed.benchmark.device_process import Measurements
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.device.schedule import SCHEDULE_FILE_NAME
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import (
    MAXIMUM_PARAMETER_COUNT,
    ForecasterConfig,
    create_manifest,
)
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.manifest import Manifest
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.enrollment import InventoryRow
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from sparsefed.protocol.credentials import STATE_DIRECTORY_NAME
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.scenario.traffic import START_TIME, generate_telemetry
from sparsefed.units import SECONDS_PER_HOUR

_EARLIER_VERSION_COUNT = 2
_FUTURE_ROW_COUNT = 128
# Long rounds and a high server rate make a few single-update versions a large catch-up.
_SETTINGS = Settings(quorum=1, round_seconds=6 * SECONDS_PER_HOUR, recipe=Recipe(server_rate=64.0))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--tier", type=int, choices=TIERS, default=TIERS[0], metavar="MB", help="128, 256 or 512"
    )
    parser.add_argument(
        "--parameter-count",
        type=int,
        default=MAXIMUM_PARAMETER_COUNT,
        metavar="N",
        help="of the full model (default: %(default)s)",
    )
    parser.add_argument(
        "--cgroup",
        type=Path,
        metavar="DIRECTORY",
        help="run the measured process in this existing cgroup, such as one with a memory limit",
    )
    parser.add_argument(
        "--python",
        default=sys.executable,
        metavar="EXECUTABLE",
        help="the interpreter of the measured process, such as one with the device's NumPy build",
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def run_command(arguments: argparse.Namespace) -> int:
    manifest = create_manifest(ForecasterConfig(arguments.parameter_count))
    launcher = [arguments.python]
    if arguments.cgroup is not None:
        process_list = arguments.cgroup / "cgroup.procs"
        if not process_list.exists():
            raise InputError(f"--cgroup {arguments.cgroup} is not a cgroup directory")
        launcher = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(process_list), *launcher]
    with tempfile.TemporaryDirectory(prefix="sparsefed-bench-") as directory:
        measurements = measure_device(Path(directory), manifest, arguments.tier, launcher)
    result = dataclasses.asdict(measurements) | {
        "tier": arguments.tier,
        "parameter_count": manifest.parameter_count,
    }
    if arguments.json:
        print(json.dumps(result))
    else:
        for name, value in result.items():
            print(f"{name:<26}{round(value, 3) if isinstance(value, float) else value}")
    return 0


def measure_device(
    directory: Path, manifest: Manifest, tier: int, launcher: list[str]
) -> Measurements:
    """Let other devices publish a few versions, then measure two contacts of a new one."""
    cluster = LocalCluster.create(
        directory / "cluster", 1, manifest, _SETTINGS, simulated_start_time=START_TIME
    )
    rows = [InventoryRow(f"earlier{i}", "site", TIERS[-1]) for i in range(_EARLIER_VERSION_COUNT)]
    rows.append(InventoryRow("measured", "site", tier))
    with cluster, cluster.create_operator_client() as client:
        device_directories = []
        for credential in client.enroll_devices(rows):
            device_directories.append(directory / credential.device_id)
            write_enrollment_directory(device_directories[-1], credential, manifest)
        *earlier_directories, measured_directory = device_directories
        runs = [(path, [sys.executable]) for path in earlier_directories]
        runs += [(measured_directory, launcher)] * 2
        results, window_index = [], -1
        for version, run in enumerate(runs):
            window_index = _wait_for_version(client, version, window_index)
            results.append(_run_agent_process(*run))
            if not results[-1].acknowledged:
                raise ChildProcessError(f"the update of version {version} was not acknowledged")
    first, second = results[-2:]
    # Only a first download writes whole shells, and only a later update reads a residual.
    return dataclasses.replace(
        first,
        peak_rss_bytes=max(first.peak_rss_bytes, second.peak_rss_bytes),
        flash_bytes_per_contact=second.flash_bytes_per_contact,
    )


def _wait_for_version(client: OperatorClient, version: int, window_index: int) -> int:
    """Advance the simulated clock until `version` is open. Return the current window's index."""
    while window_index < 0 or client.get_status().version < version:
        next_index = window_index
        while next_index == window_index:
            next_index = client.finish_window(0, 1, window_index).index
        window_index = next_index
    return window_index


def _run_agent_process(device_directory: Path, launcher: list[str]) -> Measurements:
    # The agent runs on the real clock, so it would not notice that its next round has come.
    (device_directory / STATE_DIRECTORY_NAME / SCHEDULE_FILE_NAME).unlink(missing_ok=True)
    telemetry = generate_telemetry(seed=0, device_index=0, site_index=0)
    lines = [",".join(["timestamp", *telemetry.columns])]
    for time, values in zip(telemetry.timestamps, telemetry.values, strict=True):
        lines.append(",".join([f"{time:.0f}", *map(str, values)]))
    telemetry_path = device_directory / "telemetry.csv"
    # The second run continues the first: an agent waits if its file ends before the stored rows.
    stop_index = -_FUTURE_ROW_COUNT * (1 if telemetry_path.exists() else 2)
    history, future = lines[:stop_index], lines[stop_index:][:_FUTURE_ROW_COUNT]
    telemetry_path.write_text("\n".join(history) + "\n", "utf-8")
    arguments = ["-m", Measurements.__module__, str(device_directory), str(telemetry_path)]
    process = subprocess.run([*launcher, *arguments, *future], stdout=subprocess.PIPE)
    if process.returncode != 0:
        raise ChildProcessError(f"the agent process ended with status {process.returncode}")
    return msgspec.json.decode(process.stdout, type=Measurements)
