"""Measures the peak RSS of a real `sparsefed device` that has its longest history.

    python -m experiments.device.peak_memory --column-count 10 --python /usr/bin/python3

Rows arrive during and between contacts. Each interpreter continues with the previous one's state.
"""

import argparse
import itertools
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.simulation.scenario.traffic import generate_telemetry
from tests.support.devices.device_processes import (
    SPARSEFED,
    enroll_device,
    read_line_until,
    run_command,
    start_process,
)
from tests.support.telemetry_files import write_telemetry_file

SETTINGS = Settings(daily_bytes=4 * 10**9, round_seconds=6, quorum=1, recipe=Recipe(server_rate=16))
FUTURE_ROW_COUNT = 300  # Their dates stay within 15 hours of the clock.


def create_telemetry(column_count, day_count, interval_seconds):
    day_count = day_count * 300 // interval_seconds  # The generator's rows are 300 s apart.
    parts = [generate_telemetry(0, index, 0, day_count) for index in range(column_count)]
    values = np.hstack([part.values[:, :2] for part in parts])[:, :column_count]
    start_index = time.time() // interval_seconds - len(values) + FUTURE_ROW_COUNT // 2
    columns = tuple(f"column_{index}" for index in range(column_count))
    return replace(
        parts[0],
        start_time=interval_seconds * start_index,
        interval_seconds=interval_seconds,
        columns=columns,
        values=values,
    )


def append_row(path, row):
    with path.open("a") as file:
        file.write(row)


def replace_file(path, row):
    """Rename a copy to `path` that has `row` instead of the oldest one."""
    header, _, *rows = path.read_text().splitlines(keepends=True)
    path.with_suffix(".tmp").write_text("".join([header, *rows, row]))
    path.with_suffix(".tmp").rename(path)


def measure_agent(
    command, telemetry_path, rows, version_count, replacement_commands, write_row, get_head_version
):
    """Return the agent's memory in MB after `version_count` versions of each model."""
    replacement_commands = list(replacement_commands)
    with start_process(*command, "--telemetry", telemetry_path) as agent:
        last_version = get_head_version() + version_count
        for row in rows:
            time.sleep(0.4)
            write_row(telemetry_path, row)
            read_line_until(agent)
            if get_head_version() < last_version:
                continue
            if replacement_commands:
                run_command(*replacement_commands.pop())
                last_version += version_count + 2
            else:
                lines = Path(f"/proc/{agent.pid}/status").read_text().splitlines()
                fields = [line.split() for line in lines if line.startswith(("VmHWM", "RssFile"))]
                return " ".join(f"{name} {int(size) * 1024 / 1e6:.1f}" for name, size, _ in fields)
    raise SystemExit(f"the rows ended before version {last_version}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tier", type=int, default=128)
    parser.add_argument("--parameter-count", type=int, default=16_250_000)
    parser.add_argument("--column-count", type=int, default=2)
    parser.add_argument("--day-count", type=int, default=30, help="in the telemetry file")
    parser.add_argument("--interval-seconds", type=int, default=300, help="between rows")
    parser.add_argument("--version-count", type=int, default=3)
    parser.add_argument("--replacement-count", type=int, default=0, help="for each interpreter")
    parser.add_argument("--replace-file", action="store_true", help="at each row")
    parser.add_argument(
        "--rollout", action="store_true", help="score a shadow, with a capacity and impact counts"
    )
    parser.add_argument("--python", nargs="+", default=[sys.executable])
    arguments = parser.parse_args()
    telemetry = create_telemetry(
        arguments.column_count, arguments.day_count, arguments.interval_seconds
    )
    config = ForecasterConfig(arguments.parameter_count, telemetry.columns[0], telemetry.columns)
    with (
        tempfile.TemporaryDirectory() as name,
        LocalCluster.create(Path(name, "cluster"), 1, create_manifest(config), SETTINGS) as cluster,
        cluster.create_operator_client() as client,
    ):
        directory = enroll_device(cluster, Path(name, "device"), arguments.tier)
        path = write_telemetry_file(Path(name, "telemetry.csv"), telemetry)
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(lines[:-FUTURE_ROW_COUNT]))
        rows = iter(lines[-FUTURE_ROW_COUNT:])
        seeds = itertools.count(1)
        options = "--allow-below-quorum", "--config", cluster.config.directory
        for python in arguments.python:
            replacements = [
                (*SPARSEFED, "replace-model", "--seed", next(seeds), *options)
                for _ in range(arguments.replacement_count)
            ]
            command = python, "-m", "sparsefed", "device", directory
            if arguments.rollout:
                command += "--capacity", 20
                config_option = options[1:]
                replacements += [
                    (*SPARSEFED, "configure", "--control-share", 0, *config_option),
                    (*SPARSEFED, "rollout", "start", 2, "--shadow", *config_option),
                ]
            write_row = replace_file if arguments.replace_file else append_row
            memory = measure_agent(
                command,
                path,
                rows,
                arguments.version_count,
                replacements,
                write_row,
                lambda: client.get_status().version,
            )
            print(python, memory, flush=True)


if __name__ == "__main__":
    main()
