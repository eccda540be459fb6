"""Runs a pilot with all defaults: one node and 16 agent processes, on the real clock.

    python -m tools.learning.pilot OUTPUT_DIRECTORY --seed 51

Each agent has a week of generated history in a growing file. Every minute, a JSON line has the
agents' versions and the gain that `status` shows. Every `EVALUATION_MINUTES`, it also has the
published model's gain on the rows that follow the pilot.
"""

import argparse
import json
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.scenario.traffic import INTERVAL_SECONDS, generate_telemetry
from sparsefed.units import SECONDS_PER_DAY
from tools.learning.client_sessions import write_fleet

DEVICE_COUNT = 16
SITE_COUNT = 4
HISTORY_DAYS = 7
DAY_COUNT = 10  # `evaluate` scores the last quarter.
EVALUATION_MINUTES = 15
COMMAND = (sys.executable, "-m", "sparsefed")


class Pilot:
    """`telemetry/` has each device's whole file, and `devices/` the rows until now."""

    def __init__(self, directory: Path, seed: int) -> None:
        self._directory = directory
        row_index = (time.time() - HISTORY_DAYS * SECONDS_PER_DAY) // INTERVAL_SECONDS
        self._start_time = row_index * INTERVAL_SECONDS
        fleet = (
            generate_telemetry(seed, i, i % SITE_COUNT, DAY_COUNT) for i in range(DEVICE_COUNT)
        )
        write_fleet(directory, [replace(rows, start_time=self._start_time) for rows in fleet])
        self._device_ids = sorted(path.stem for path in (directory / "telemetry").iterdir())
        self._line_count = 0

    def start_agents(self, stack: ExitStack) -> None:
        rows = (
            f"{device_id},site{index % SITE_COUNT},{TIERS[index % len(TIERS)]}\n"
            for index, device_id in enumerate(self._device_ids)
        )
        (self._directory / "inventory.csv").write_text("device_id,site,tier\n" + "".join(rows))
        self._run_command(
            "enroll --config cluster --inventory inventory.csv --output-directory devices"
        )
        self.append_rows()
        for device_id in self._device_ids:
            arguments = "device . --telemetry rows.csv --forecast-file forecast.json"
            directory = self._directory / "devices" / device_id
            agent = subprocess.Popen(
                [*COMMAND, *arguments.split()], cwd=directory, stdout=subprocess.DEVNULL
            )
            stack.enter_context(agent)
            stack.callback(agent.terminate)

    def append_rows(self) -> None:
        line_count = int((time.time() - self._start_time) // INTERVAL_SECONDS) + 2
        for device_id in self._device_ids:
            text = (self._directory / "telemetry" / f"{device_id}.csv").read_text()
            with (self._directory / "devices" / device_id / "rows.csv").open("a") as file:
                file.writelines(text.splitlines(keepends=True)[self._line_count : line_count])
        self._line_count = line_count

    def read_state(self) -> dict:
        paths = sorted(self._directory.glob("devices/*/forecast.json"))
        status = json.loads(self._run_command("status --config cluster --json"))
        return {
            "agent_versions": [json.loads(path.read_text())["model_version"] for path in paths],
            "status_gain": status["fleet"]["total"]["gain"],
        }

    def evaluate_model(self) -> dict:
        self._run_command("export --config cluster --output model.safetensors")
        arguments = "evaluate --weights model.safetensors --telemetry telemetry --json"
        report = json.loads(self._run_command(arguments))
        return {
            "gain": report["quality"][-1]["gain"],
            "gain_without_version": report["baselines"]["alone"]["gain"],
        }

    def _run_command(self, arguments: str) -> str:
        return subprocess.check_output(
            [*COMMAND, *arguments.split()], cwd=self._directory, text=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=51)
    parser.add_argument("--minutes", type=int, default=60)
    options = parser.parse_args()
    directory = options.output_directory.resolve()
    pilot = Pilot(directory, options.seed)
    with ExitStack() as stack:
        manifest = create_manifest(ForecasterConfig())
        stack.enter_context(LocalCluster.create(directory / "cluster", 1, manifest))
        start_time = time.monotonic()
        pilot.start_agents(stack)
        for minute in range(1, options.minutes + 1):
            time.sleep(max(start_time + 60 * minute - time.monotonic(), 0))
            pilot.append_rows()
            is_evaluated = minute % EVALUATION_MINUTES == 0 or minute == options.minutes
            result = pilot.read_state() | (pilot.evaluate_model() if is_evaluated else {})
            print(json.dumps({"minute": minute} | result), flush=True)


if __name__ == "__main__":
    main()
