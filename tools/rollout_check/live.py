"""Runs the documented commands against agent processes and three nodes, on the real clock.

    python -m tools.rollout_check.live DIRECTORY

It needs the case `trained` in DIRECTORY. Rows are a second apart, so a step takes 7 seconds. The
leader is killed during the second rollout. Each agent's output is in DIRECTORY/live.
"""

import json
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.simulation.scenario.setup import create_setup
from sparsefed.simulation.scenario.traffic import generate_telemetry
from tools.rollout_check.__main__ import COMMON_KEYS
from tools.rollout_check.patches import JUMP_FILE_NAME, apply_patches, install_patch

_DEVICE_COUNT, _HISTORY_ROW_COUNT, _STEP_HOURS = 12, 900, 7 / 3600
_COMMAND = sys.executable, "-m", "sparsefed"


class LiveFleet:
    def __init__(self, stack: ExitStack, directory: Path) -> None:
        self._directory, self._row_count = directory, 0
        self._start_time = round(time.time()) - _HISTORY_ROW_COUNT
        self._rows = [generate_telemetry(7, index, index, 10) for index in range(_DEVICE_COUNT)]
        manifest = create_setup(load_scenario(None, COMMON_KEYS)).manifest
        # The lowest rate keeps training from moving the published weights.
        recipe = Recipe(server_rate=1e-6, step_count=1)
        settings = Settings(daily_bytes=10**9, round_seconds=10, quorum=1, recipe=recipe)
        self.cluster = LocalCluster.create(directory / "cluster", 3, manifest, settings)
        self.client = stack.enter_context(
            stack.enter_context(self.cluster).create_operator_client()
        )
        rows = (f"ap{i},site{i},{TIERS[i % len(TIERS)]}\n" for i in range(_DEVICE_COUNT))
        (directory / "inventory.csv").write_text("device_id,site,tier\n" + "".join(rows))
        self.run_command("enroll --inventory inventory.csv --output-directory devices")
        self._append_rows()
        for index in range(_DEVICE_COUNT):
            output = stack.enter_context((directory / f"ap{index}.jsonl").open("w"))
            command = [*_COMMAND, "device", f"devices/ap{index}", "--telemetry", f"ap{index}.csv"]
            agent = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=output))
            stack.callback(agent.terminate)

    def run_command(self, arguments: str) -> None:
        print(f"\n$ sparsefed {arguments}", flush=True)
        command = [*_COMMAND, *arguments.split(), "--config", "cluster"]
        subprocess.run(command, cwd=self._directory, check=True)

    def wait_until(self, description: str, condition) -> None:
        start_time = time.monotonic()
        while not condition():
            self._append_rows()
            time.sleep(0.5)
        print(f"{description} after {time.monotonic() - start_time:.0f} s", flush=True)

    def publish(self, lattice: np.ndarray) -> int:

        version = self.client.get_status().version
        np.save(path := self._directory / JUMP_FILE_NAME, lattice)
        self.wait_until(
            "published", lambda: not path.exists() and self.client.get_status().version > version
        )
        return self.client.get_status().version

    def list_outputs(self) -> list[list[tuple[int, int]]]:
        """Return each agent's (model_version, version of the weights), line by line."""
        paths = (self._directory / f"ap{index}.jsonl" for index in range(_DEVICE_COUNT))
        lines = [map(json.loads, path.read_text().split("\n")[:-1]) for path in paths]
        return [
            [(x["model_version"], x.get("weights_version", x["model_version"])) for x in items]
            for items in lines
        ]

    def count_users(self, version: int) -> int:
        return sum(bool(lines) and lines[-1][1] == version for lines in self.list_outputs())

    def _append_rows(self) -> None:
        start, self._row_count = self._row_count, int(time.time()) - self._start_time
        for index, rows in enumerate(self._rows):
            with (self._directory / f"ap{index}.csv").open("a") as file:
                file.write("" if start else f"timestamp,{','.join(rows.columns)}\n")
                for row in range(start, self._row_count):
                    print(self._start_time + row, *rows.values[row], sep=",", file=file)


def main() -> None:
    trained = np.load(Path(sys.argv[1]) / "trained.npy")
    (directory := Path(sys.argv[1]).resolve() / "live").mkdir()
    install_patch(directory, apply_patches, str(directory), 1.0, False)
    with ExitStack() as stack:
        fleet = LiveFleet(stack, directory)
        get_rollouts = fleet.client.get_rollouts
        good = fleet.publish(trained)
        fleet.run_command(f"tag {good} --name good")
        fleet.run_command("rollout start good --steps 100")
        fleet.run_command("configure --site site0 --pin-version good")
        fleet.wait_until("all serve it", lambda: fleet.count_users(good) == _DEVICE_COUNT)
        bad = fleet.publish(np.random.default_rng(0).permutation(trained) * np.int8(10))
        equal = fleet.publish(trained)
        fleet.run_command(f"rollout start {bad} --steps 20,50,100 --step-hours {_STEP_HOURS}")
        fleet.wait_until("decided", lambda: get_rollouts().running is None)
        fleet.wait_until("none uses it", lambda: fleet.count_users(bad) == 0)
        fleet.run_command("rollout status")
        fleet.run_command(f"rollout start {equal} --steps 20,50,100 --step-hours {_STEP_HOURS}")
        fleet.wait_until("second step", lambda: get_rollouts().running.step_index)
        fleet.cluster.nodes[fleet.client.get_status().leader].kill()
        fleet.wait_until("decided", lambda: get_rollouts().running is None)
        fleet.wait_until("11 serve it", lambda: fleet.count_users(equal) == _DEVICE_COUNT - 1)
        fleet.run_command("rollout status")
        for lines in fleet.list_outputs():
            print("model_version, weights:", *dict.fromkeys(lines))


if __name__ == "__main__":
    main()
