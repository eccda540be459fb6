"""Runs the schedule of one seed."""

import shutil
import time
from pathlib import Path

from sparsefed.campaign import simulations
from sparsefed.campaign.operations import process
from sparsefed.campaign.results import ScheduleKind, ScheduleResult


def get_schedule_kind(seed: int) -> ScheduleKind:
    """The kinds alternate in pairs of seeds, because the parity selects the node count."""
    return "simulation" if seed % 4 in (1, 2) else "operations"


def get_schedule_directory(output_directory: Path, seed: int) -> Path:
    return output_directory / f"seed-{seed}"


def run_seed(
    output_directory: Path, kind: ScheduleKind | None, python: str, seed: int
) -> ScheduleResult:
    """Only a schedule that fails keeps its directory."""
    directory, start = get_schedule_directory(output_directory, seed), time.monotonic()
    directory.mkdir(parents=True, exist_ok=True)
    module = simulations if (kind or get_schedule_kind(seed)) == "simulation" else process
    result: ScheduleResult = module.run_schedule(seed, directory.absolute(), python)
    result.seconds = round(time.monotonic() - start, 1)
    if not result.problems:
        shutil.rmtree(directory)
    return result
