"""`sparsefed simulate`."""

import argparse
from dataclasses import replace
from pathlib import Path
from typing import Any

from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.errors import InputError
from sparsefed.process.interrupts import repeat_interrupts
from sparsefed.simulation.report.comparison import (
    SEED_DIRECTORY_PREFIX,
    remove_reports,
    write_comparison,
)
from sparsefed.simulation.report.summary import print_comparison, print_summary
from sparsefed.simulation.run.attached import run_attached_shard
from sparsefed.simulation.run.local_run import RunOptions, run_simulation
from sparsefed.simulation.scenario.definition import Scenario, load_scenario


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", nargs="?", type=Path, help="a TOML file; every key is optional")
    parser.add_argument("--output-directory", type=Path, required=True, metavar="DIR")
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        dest="overrides",
        metavar="KEY=VALUE",
        help="replace a dotted key of the scenario, such as fleet.device_count=100; repeatable",
    )
    parser.add_argument("--write-forecasts", action="store_true", help="also write forecasts.csv")
    parser.add_argument("--quiet", action="store_true", help="show no progress")
    local = parser.add_argument_group("with a local cluster")
    local.add_argument(
        "--seeds",
        type=_parse_seeds,
        metavar="N,...",
        help="run once with each seed, into DIR/seed-N, and report the means with intervals",
    )
    local.add_argument(
        "--process-count", type=int, metavar="N", help="shard processes (default: one per core)"
    )
    local.add_argument(
        "--cluster-directory",
        type=Path,
        metavar="DIR",
        help="keep the cluster's configuration and data in this new directory",
    )
    attached = parser.add_argument_group("with a running cluster")
    attached.add_argument(
        "--attach", type=Path, metavar="CONFIG", help="run one shard against this cluster"
    )
    attached.add_argument("--shard-index", type=int, default=0, metavar="I", help="from 0")
    attached.add_argument("--shard-count", type=int, default=1, metavar="N")


@repeat_interrupts()
def run_command(arguments: argparse.Namespace) -> int:
    _check_arguments(arguments)
    scenario = load_scenario(arguments.scenario, arguments.overrides)
    options = RunOptions(
        arguments.output_directory,
        arguments.process_count,
        arguments.cluster_directory,
        arguments.write_forecasts,
        arguments.quiet,
    )
    if arguments.attach is not None:
        config = load_config(arguments.attach)
        directory = run_attached_shard(
            scenario, config, arguments.shard_index, arguments.shard_count, options
        )
        print(f"Wrote {directory}. Merge and audit all shards with 'sparsefed report'.")
        return 0
    if arguments.seeds is None:
        return 1 if _run_scenario(scenario, options)["violations"] else 0
    scenarios = [
        load_scenario(arguments.scenario, [*arguments.overrides, f"seed={seed}"])
        for seed in arguments.seeds
    ]
    directory = options.output_directory
    remove_reports(directory)
    reports = [_run_scenario(each, _get_seed_options(options, each.seed)) for each in scenarios]
    print_comparison(write_comparison([(str(directory), reports)], directory), directory)
    return int(any(report["violations"] for report in reports))


def _run_scenario(scenario: Scenario, options: RunOptions) -> dict[str, Any]:
    report = run_simulation(scenario, options)
    print_summary(report, options.output_directory)
    return report


def _get_seed_options(options: RunOptions, seed: int) -> RunOptions:
    name = f"{SEED_DIRECTORY_PREFIX}{seed}"
    return replace(
        options,
        output_directory=options.output_directory / name,
        cluster_directory=options.cluster_directory and options.cluster_directory / name,
    )


def _parse_seeds(text: str) -> list[int]:
    try:
        seeds = [int(part) for part in text.split(",")]
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a list such as 1,2,3") from None
    if len(set(seeds)) < len(seeds):
        raise argparse.ArgumentTypeError(f"{text!r} repeats a seed")
    return seeds


def _check_arguments(arguments: argparse.Namespace) -> None:
    if arguments.attach is None and (arguments.shard_index, arguments.shard_count) != (0, 1):
        raise InputError("--shard-index and --shard-count need --attach")
    if arguments.attach is not None and (arguments.process_count or arguments.cluster_directory):
        raise InputError("--process-count and --cluster-directory do not apply with --attach")
    if arguments.attach is not None and arguments.seeds:
        raise InputError("--seeds needs a new cluster for each seed, so not --attach")
    if arguments.process_count is not None and arguments.process_count < 1:
        raise InputError(f"--process-count must be at least 1, not {arguments.process_count}")
