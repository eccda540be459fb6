"""`sparsefed campaign`."""

import argparse
import json
import shutil
import signal
import sys
from functools import partial
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import get_args

from sparsefed.campaign.results import ScheduleKind, ScheduleResult, summarize_campaign
from sparsefed.campaign.seeds import get_schedule_directory, run_seed
from sparsefed.campaign.simulations import MAXIMUM_RECOVERY_SECONDS
from sparsefed.cli.options import format_option
from sparsefed.errors import InputError
from sparsefed.process.cores import count_usable_cores

_SUMMARY_FILE_NAME = "campaign.json"
_CORES_PER_JOB = 2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--output-directory", type=Path, required=True, metavar="DIR")
    parser.add_argument("--schedule-count", type=int, default=200, metavar="N", help="default: 200")
    parser.add_argument("--first-seed", type=int, default=1, metavar="SEED", help="default: 1")
    parser.add_argument(
        "--job-count",
        type=int,
        default=max(count_usable_cores() // _CORES_PER_JOB, 1),
        metavar="N",
        help=f"schedules that run at once (default: one per {_CORES_PER_JOB} cores)",
    )
    parser.add_argument(
        "--kind",
        choices=get_args(ScheduleKind),
        help="only simulated fleets, or only operator actions (default: half of the seeds each)",
    )
    parser.add_argument(
        "--python",
        default=sys.executable,
        metavar="PATH",
        help="of the installation whose nodes, agents and commands run (default: this one)",
    )
    parser.epilog = (
        "A simulation fails if the audit finds a violation or is incomplete, or if no round "
        f"commits within {MAXIMUM_RECOVERY_SECONDS:g} s of the end of a fault. A schedule of "
        "operations fails if a promise is violated, training stops, a backup does not restore or a "
        "retired credential works. Its files and logs then stay in DIR/seed-SEED."
    )


def run_command(arguments: argparse.Namespace) -> int:
    for name, minimum in (("schedule_count", 1), ("job_count", 1), ("first_seed", 0)):
        if (value := getattr(arguments, name)) < minimum:
            raise InputError(f"{format_option(name)} must be at least {minimum}, not {value}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Clean up as after Ctrl-C.
    output_directory = arguments.output_directory
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.schedule_count)
    if (python := shutil.which(arguments.python)) is None:
        raise InputError(f"--python {arguments.python} is not an executable")
    run_schedule = partial(run_seed, output_directory, arguments.kind, python)
    results = []
    # This pool's threads are daemons, so an interrupt ends the command, and with it the children.
    with ThreadPool(arguments.job_count) as pool:
        for result in pool.imap_unordered(run_schedule, seeds):
            results.append(result)
            print(f"[{len(results)}/{len(seeds)}] {_describe_result(result)}", flush=True)
    summary = summarize_campaign(results)
    (output_directory / _SUMMARY_FILE_NAME).write_text(json.dumps(summary, indent=2), "utf-8")
    for kind, recovery in summary["recovery"].items():
        print(
            f"{kind}: {recovery['fault_count']} faults, next commit after "
            f"{recovery['median_seconds']:.1f} s (median), "
            f"{recovery['maximum_seconds']:.1f} s (worst)"
        )
    if counts := summary["event_counts"]:
        print(", ".join(f"{count} {name}" for name, count in sorted(counts.items())))
    for seed in summary["failed_seeds"]:
        print(f"Failed: {get_schedule_directory(output_directory, seed)}")
    print(f"{len(results) - len(summary['failed_seeds'])} of {len(results)} schedules passed")
    return 1 if summary["failed_seeds"] else 0


def _describe_result(result: ScheduleResult) -> str:
    outcome = f"FAILED: {'; '.join(result.problems[:3])}" if result.problems else "passed"
    schedule = f"seed {result.seed}, {result.kind}, {result.node_count} nodes"
    return f"{schedule}, {result.seconds:.0f} s: {outcome}"
