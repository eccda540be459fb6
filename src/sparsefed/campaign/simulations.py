"""Seeded random fault schedules. Each one is an ordinary scenario file, run by `simulate`."""

import json
import random
import subprocess
import tempfile
from pathlib import Path
from typing import Any, get_args

import msgspec

from sparsefed.campaign.results import ScheduleResult
from sparsefed.process.parent_death import wrap_with_parent_death_signal
from sparsefed.simulation.report.builder import JSON_FILE_NAME
from sparsefed.simulation.report.summary import describe_fault
from sparsefed.simulation.scenario.definition import RoundPhase
from sparsefed.simulation.scenario.fault_kinds import FaultKind, find_target_problem
from sparsefed.units import SECONDS_PER_HOUR

MAXIMUM_RECOVERY_SECONDS = 30.0
SCENARIO_FILE_NAME = "scenario.toml"

_DAYS = 0.5
_FAULT_COUNT = 3
_TIMEOUT_SECONDS = 900
_KINDS = get_args(FaultKind)
_PHASES = (*get_args(RoundPhase), None)


def create_schedule(seed: int) -> dict[str, Any]:
    """Return the scenario of `seed`, as a TOML document. Even seeds have 5 nodes, odd seeds 3."""
    generator = random.Random(seed)
    days = sorted(round(generator.uniform(0.05, 0.9) * _DAYS, 3) for _ in range(_FAULT_COUNT))
    node_count, event = 3 if seed % 2 else 5, _draw_event(generator)
    return {
        "seed": seed,
        # At this budget, a wiped device returns after a day of uptime.
        "days": round(event["at_day"] + 1.15, 3) if event["kind"] == "wipe" else _DAYS,
        "fleet": {
            "device_count": 120,
            "site_count": 8,
            "reboots_per_day": generator.choice([0.5, 4.0]),
            "request_loss": generator.choice([0.02, 0.1]),
            "response_loss": generator.choice([0.02, 0.2]),
            "transfer_cut": generator.choice([0.02, 0.1]),
            "clock_skew_seconds": generator.choice([60, 4 * SECONDS_PER_HOUR]),
            "faulty_share": generator.choice([0.0, 0.05]),
            "events": [event],
            # A round seals early only if its whole cohort is online and fast.
            "availability": generator.choice([0.85, 1.0, 1.0]),
            "training_seconds": generator.choice([120, 20, 20]),
        },
        "model": {"parameter_count": 65_000},
        # The run starts at 18:00 UTC, so that it crosses the boundary of a budget day.
        "telemetry": {"history_days": 2.75},
        # The campaign checks no forecast, so only the final evaluation runs.
        "evaluation": {"row_count": 16, "interval_hours": 240},
        "cluster": {
            "node_count": node_count,
            "faults": [_draw_fault(generator, day, node_count) for day in days],
        },
    }


def _draw_event(generator: random.Random) -> dict[str, Any]:
    kind = generator.choice(["outage", "reboot", "wipe"])
    event = {"at_day": round(generator.uniform(0, _DAYS), 3), "kind": kind, "site_share": 0.25}
    return event | {"duration_days": _DAYS / 5} if kind == "outage" else event


def _draw_fault(generator: random.Random, day: float, node_count: int) -> dict[str, Any]:
    kind = generator.choice(_KINDS)
    widest_target = "any" if find_target_problem(kind, "all", node_count) else "all"
    targets = ["leader", "leader", "follower", widest_target]
    fault = {
        "at_day": day,
        "kind": kind,
        "target": generator.choice(targets),
        "duration_seconds": round(generator.uniform(0, 5), 1),
    }
    phase = generator.choice(_PHASES)
    return fault | {"phase": phase} if phase else fault


def run_schedule(seed: int, directory: Path, python: str) -> ScheduleResult:
    schedule = create_schedule(seed)
    (directory / SCENARIO_FILE_NAME).write_bytes(msgspec.toml.encode(schedule))
    result = ScheduleResult(seed, "simulation", schedule["cluster"]["node_count"])
    try:
        report = _run_scenario(directory, python)
        result.problems, result.faults = find_problems(report), report["faults"]
        result.acknowledged_count = report["updates"]["acknowledged"]
    except (ChildProcessError, subprocess.TimeoutExpired) as error:
        result.problems = [str(error)]
    result.early_seal_count = _count_early_seals(directory)
    return result


def find_problems(report: dict[str, Any]) -> list[str]:
    """Return the violations, the gaps of the audit, and the faults without a timely recovery."""
    problems = [f"{item['promise']}: {item['evidence']}" for item in report["violations"]]
    problems += [f"not audited: {gap}" for gap in report["audit_gaps"]]
    for fault in report["faults"]:
        seconds = fault["recovery_seconds"]
        if seconds is None or seconds > MAXIMUM_RECOVERY_SECONDS:
            problems.append(describe_fault(fault))
    return problems


def _count_early_seals(directory: Path) -> int:
    return sum(path.read_bytes().count(b'"is_early": true') for path in directory.glob("logs/*"))


def _run_scenario(directory: Path, python: str) -> dict[str, Any]:
    report_path = directory / JSON_FILE_NAME
    report_path.unlink(missing_ok=True)
    command = [python, "-m", "sparsefed", "simulate", str(directory / SCENARIO_FILE_NAME)]
    command += [f"--output-directory={directory}", "--process-count=2", "--quiet"]
    # This process removes the cluster's data, because the child may be killed.
    with tempfile.TemporaryDirectory(dir=directory, ignore_cleanup_errors=True) as data_directory:
        process = subprocess.run(
            wrap_with_parent_death_signal([*command, f"--cluster-directory={data_directory}"]),
            capture_output=True,
            text=True,
            timeout=_TIMEOUT_SECONDS,
        )
    if not report_path.is_file():
        raise ChildProcessError(f"exit status {process.returncode}: {process.stderr.strip()}")
    report: dict[str, Any] = json.loads(report_path.read_bytes())
    return report
