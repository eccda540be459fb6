"""Counts the seeds in which an interval of `status --impact` contains the exact difference.

    python -m tools.impact_coverage OUTPUT [--scenario examples/wifi/scenario.toml] --seeds 1-20

The exact difference has every simulated device in every group. With recorded telemetry, each seed
also shuffles the files, and so the groups' members. See journal/impact.md.
"""

import argparse
import json
import random
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean

from sparsefed.simulation.scenario.definition import list_telemetry_files, load_scenario

SETTINGS = (
    "days=1.3",
    "fleet.device_count=100",
    "training.control_share=0.5",
    "rounds.round_seconds=1800",
    "rounds.cohort_size=8",
    "evaluation.interval_hours=240",
)


def run_seed(arguments, seed):
    directory = arguments.output_directory.absolute() / f"seed-{seed}"
    if not (directory / "report.json").exists():
        settings = [*SETTINGS, *arguments.set, f"seed={seed}"]
        if arguments.scenario and (source := load_scenario(arguments.scenario).telemetry.directory):
            paths, links = list_telemetry_files(Path(source)), directory.with_suffix(".telemetry")
            links.mkdir(parents=True, exist_ok=True)
            for index, path in enumerate(random.Random(seed).sample(paths, len(paths))):
                (link := links / f"{index:05}{path.suffix}").unlink(missing_ok=True)
                link.symlink_to(path.absolute())
            settings.append(f"telemetry.directory={links}")
        command = [sys.executable, "-m", "sparsefed", "simulate", "--quiet", "--process-count", "1"]
        command += [f"--set={each}" for each in settings] + ["--output-directory", directory]
        command += [arguments.scenario] if arguments.scenario else []
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return json.loads((directory / "report.json").read_text())["impact"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="its finished seeds are reused")
    parser.add_argument("--scenario", type=Path)
    parser.add_argument("--seeds", default="1-20")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--job-count", type=int, default=4)
    arguments = parser.parse_args()
    first_seed, last_seed = map(int, arguments.seeds.split("-"))
    with ThreadPoolExecutor(arguments.job_count) as pool:
        impacts = list(pool.map(partial(run_seed, arguments), range(first_seed, last_seed + 1)))
    results = defaultdict(list)
    for impact in impacts:
        for group, values in impact["exact_differences"].items():
            for name, exact in values.items():
                if exact is not None:
                    results[group, name].append((exact, impact["differences"][group][name]))
    for (group, name), pairs in results.items():
        count = sum(estimate["lower"] <= exact <= estimate["upper"] for exact, estimate in pairs)
        print(
            f"{group:16}{name:18} contained in {count} of {len(pairs)}, "
            f"exact {mean(exact for exact, _ in pairs):+.4f}, "
            f"estimate {mean(x['value'] for _, x in pairs):+.4f}, "
            f"margin {mean(x['upper'] - x['value'] for _, x in pairs):.4f}"
        )


if __name__ == "__main__":
    main()
