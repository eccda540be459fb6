"""Runs one schedule in its own process, with which its nodes, agents and commands end."""

import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import msgspec

from sparsefed.campaign.operations.run import ScheduleRun
from sparsefed.campaign.operations.schedule import draw_schedule
from sparsefed.campaign.recording.checks import (
    check_durability,
    count_acknowledged,
    list_violations,
)
from sparsefed.campaign.recording.deployment import Deployment
from sparsefed.campaign.recording.record import read_records
from sparsefed.campaign.results import ScheduleResult
from sparsefed.process.parent_death import wrap_with_parent_death_signal


def run_schedule(seed: int, directory: Path, python: str) -> ScheduleResult:
    command = [sys.executable, "-m", __name__, str(seed), str(directory), python]
    with (log_path := directory / "errors.log").open("wb") as log:
        process = subprocess.run(
            wrap_with_parent_death_signal(command), stdout=subprocess.PIPE, stderr=log
        )
    if process.returncode:
        problem = f"exit status {process.returncode}; see {log_path}"
        return ScheduleResult(
            seed, "operations", draw_schedule(seed).node_count, problems=[problem]
        )
    return msgspec.json.decode(process.stdout, type=ScheduleResult)


def _run_and_check(seed: int, directory: Path, python: str) -> ScheduleResult:
    schedule = draw_schedule(seed)
    result = ScheduleResult(seed, "operations", schedule.node_count)
    # An earlier failure of this seed keeps its files.
    deployment = Deployment(Path(tempfile.mkdtemp(prefix="run-", dir=directory)), seed, python)
    try:
        with deployment:
            result.event_counts = ScheduleRun(deployment, schedule, result.problems).run_steps()
        branches, agents = read_records(deployment.directory)
        result.problems += list_violations(branches, agents)
        result.acknowledged_count = count_acknowledged(agents)
    except Exception as error:
        traceback.print_exc()
        result.problems += check_durability(deployment.recorder.branches, [])
        result.problems.append(" ".join(map(str.strip, traceback.format_exception_only(error))))
    return result


if __name__ == "__main__":
    _result = _run_and_check(int(sys.argv[1]), Path(sys.argv[2]), sys.argv[3])
    sys.stdout.buffer.write(msgspec.json.encode(_result))
