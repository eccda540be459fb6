"""Runs a scenario without faults and with each firmware fault, and compares the results.

Usage: python -m tools.faulty_fleet [SCENARIO] --output-directory DIR --job-count 9
"""

import argparse
import itertools
import json
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

# Each is `(faulty_kind, faulty_share, faulty_start_day)`.
CASES = [
    ("mixed", 0.0, 0.0),
    *itertools.product(("sign_flip", "constant"), (0.2, 0.35), (0.0, 1.0)),
]


def run_case(arguments: argparse.Namespace, case: tuple[str, float, float]) -> dict:
    scenario = tomllib.loads(arguments.scenario.read_text()) if arguments.scenario else {}
    scenario |= {"seed": arguments.seed, "days": 2.0}
    keys = ("faulty_kind", "faulty_share", "faulty_start_day")
    scenario.setdefault("fleet", {}).update(zip(keys, case, strict=True))
    scenario.setdefault("evaluation", {}).update(interval_hours=2, row_count=256)
    if directory := scenario.get("telemetry", {}).get("directory"):
        scenario["telemetry"]["directory"] = str(arguments.scenario.resolve().parent / directory)
    output_directory = arguments.output_directory / "-".join(map(str, case))
    output_directory.mkdir(parents=True, exist_ok=True)
    path = output_directory / "scenario.toml"
    path.write_bytes(msgspec.toml.encode(scenario))
    command = [sys.executable, "-m", "sparsefed", "simulate", path, "--quiet", "--process-count=1"]
    subprocess.run(
        [*command, "--output-directory", output_directory], check=True, stdout=subprocess.DEVNULL
    )
    return json.loads((output_directory / "report.json").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--job-count", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.job_count) as pool:
        reports = list(pool.map(partial(run_case, arguments), CASES))
    expected_error = reports[0]["quality"][-1]["log_rmse"]
    print("kind share start_day lowest_gain final_excess quarantined_faulty quarantined_healthy")
    for case, report in zip(CASES, reports, strict=True):
        devices, quality = report["devices"], report["quality"]
        healthy_count = report["device_count"] - devices["faulty_count"]
        print(
            *case,
            f"{min(point['gain'] for point in quality):+.1%}",
            f"{quality[-1]['log_rmse'] / expected_error - 1:+.1%}",
            f"{devices['quarantined_faulty_count']}/{devices['faulty_count']}",
            f"{devices['quarantined_healthy_count']}/{healthy_count}",
        )


if __name__ == "__main__":
    main()
