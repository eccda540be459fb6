"""Runs the simulations behind the learning figures in docs/, and prints their results.

    python -m tools.learning.benchmark DATA_DIRECTORY OUTPUT < tools/learning/benchmark.txt

Each input line is a grid, as in `sweep`, over the fields of `Run`. Runs start in the order of the
lines. A run or reference whose directory exists is not repeated.

DATA_DIRECTORY has a scenario's directory for each `source` other than `builtin` and `bad_links`:
the converted examples, and `sessions-SEED` from `client_sessions --devices 4000 --columns 2`.
"""

import argparse
import json
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import tomli_w

from tools.learning.reference import TARGET_SHARE
from tools.learning.summarize import describe_run
from tools.learning.sweep import expand_grid

TRAINING_DAYS = 21.2
"""Of the built-in generator. Runs of any length then share their test rows and their reference."""
BAD_LINKS = {
    "bandwidth_kbit_per_second": 300,
    "request_loss": 0.1,
    "response_loss": 0.1,
    "transfer_cut": 0.1,
}


class Run(NamedTuple):
    source: str = "builtin"
    device_count: int = 0  # 0: one for each file.
    seed: int = 51
    preset: str = "default"
    parameter_count: int = 162_500
    daily_bytes: int = 10_000_000
    days: float = 0.2
    full_history: bool = True
    interval_hours: float = 0.04
    target_scale: float = 1  # 0: each device's own.

    def get_name(self) -> str:
        return "-".join(map(str, self))

    def get_reference_run(self) -> "Run":
        return Run(self.source, self.device_count, self.seed, target_scale=self.target_scale)

    def get_reference_name(self) -> str:
        return f"reference-{self.source}-{self.device_count}-{self.seed}-{self.target_scale}"


def create_scenario(run: Run, data_directory: Path) -> dict:
    fleet = {"device_count": run.device_count} if run.device_count else {}
    if run.source in ("builtin", "bad_links"):
        telemetry = {"history_days": TRAINING_DAYS - run.days}
    else:
        name = f"sessions-{run.seed}" if run.source == "sessions" else run.source
        directory = (data_directory / name).resolve()
        telemetry = tomllib.loads((directory / "scenario.toml").read_text())["telemetry"]
        telemetry["directory"] = str(directory / telemetry["directory"])
    telemetry["target_scale"] = run.target_scale
    if not run.target_scale:
        del telemetry["target_scale"]
    return {
        "seed": run.seed,
        "days": run.days,
        "fleet": fleet | (BAD_LINKS if run.source == "bad_links" else {}),
        "model": {"parameter_count": run.parameter_count},
        "training": {"preset": run.preset, "daily_bytes": run.daily_bytes},
        "telemetry": telemetry | dict.fromkeys(("full_history", "cache_fits"), run.full_history),
        "evaluation": {
            "interval_hours": run.interval_hours,
            "interval_share": 0.095,
        },
    }


def run_module(directory: Path, scenario: dict, output_name: str, *arguments: str) -> None:
    """Run `python -m ARGUMENTS scenario.toml` in `directory`, unless that exists."""
    try:
        directory.mkdir(parents=True)
    except FileExistsError:
        return
    (directory / "scenario.toml").write_text(tomli_w.dumps(scenario))
    command = [sys.executable, "-m", *arguments, directory / "scenario.toml"]
    with (directory / output_name).open("w") as output, (directory / "log.txt").open("w") as log:
        if subprocess.run(command, stdout=output, stderr=log, check=False).returncode:
            print(f"{directory.name} failed; see {log.name}", file=sys.stderr)


def list_jobs(run: Run, options: argparse.Namespace) -> list[tuple]:
    """Return the arguments of `run_module` for the simulation and for its reference."""
    directory = options.output_directory / run.get_name()
    jobs = {
        "simulate": (
            directory,
            create_scenario(run, options.data_directory),
            "summary.txt",
            *("sparsefed", "simulate", f"--output-directory={directory}"),
            f"--process-count={options.process_count}",
            *([] if run.full_history else ["--write-forecasts"]),  # For `score_surges`.
        ),
        "reference": (
            options.output_directory / run.get_reference_name(),
            create_scenario(run.get_reference_run(), options.data_directory),
            "reference.json",
            "tools.learning.reference",
        ),
    }
    return [jobs[step] for step in options.steps]


def describe_result(run: Run, output_directory: Path) -> str:
    paths = Path(run.get_name(), "report.json"), Path(run.get_reference_name(), "reference.json")
    try:
        report, reference = (json.loads((output_directory / path).read_text()) for path in paths)
    except (FileNotFoundError, json.JSONDecodeError) as error:
        return f"no result: {error}"
    return "\n  ".join([describe_run(report, reference), *describe_final_state(report, reference)])


def describe_final_state(report: dict, reference: dict) -> list[str]:
    final, surges = report["quality"][-1], report["surges"]
    central_share = TARGET_SHARE * final["gain"] / reference["target"]["gain"]
    tier_gains = " / ".join(f"{tier['gain']:.2%}" for tier in final["tiers"].values())
    return [
        f"{central_share:.1%} of the central gain; by tier {tier_gains}; "
        f"without a version {report['baselines']['alone']['gain']:.2%}",
        f"recall {surges['onset_recall']:.1%} at {surges['false_alarms_per_day']:.2f} false alarms "
        f"a day; coverage {surges['upper_forecast_coverage']:.1%}; "
        f"{final['worse_device_count']} worse devices, "
        f"{report['devices']['quarantined_healthy_count']} quarantined; "
        f"{len(report['violations'])} violations",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--job-count", type=int, default=2)
    parser.add_argument("--process-count", type=int, default=4, help="of each simulation")
    steps = ["simulate", "reference"]
    parser.add_argument("--steps", nargs="*", choices=steps, default=steps)
    options = parser.parse_args()
    grids = (line.partition("#")[0] for line in sys.stdin)
    runs = [Run(**values) for grid in grids if grid.strip() for values in expand_grid(grid)]
    jobs = [job for run in runs for job in list_jobs(run, options)]
    with ThreadPoolExecutor(options.job_count) as executor:
        list(executor.map(lambda job: run_module(*job), jobs))
    for run in runs:
        print(f"{run.get_name()}, {describe_result(run, options.output_directory)}")


if __name__ == "__main__":
    main()
