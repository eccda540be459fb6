"""The result of a schedule of either kind, and the summary of a campaign."""

import statistics
from collections import Counter
from collections.abc import Sequence
from typing import Any, Literal, get_args

import msgspec

from sparsefed.simulation.scenario.fault_kinds import FaultKind

ScheduleKind = Literal["simulation", "operations"]


class ScheduleResult(msgspec.Struct):
    seed: int
    kind: ScheduleKind
    node_count: int
    seconds: float = 0.0
    problems: list[str] = []
    """Empty if the schedule passed."""
    acknowledged_count: int = 0
    faults: list[dict[str, Any]] = []
    """Those of a simulation, with their recovery times."""
    early_seal_count: int = 0
    event_counts: dict[str, int] = {}
    """The actions, faults and interruptions of a schedule of operations."""


def summarize_campaign(results: Sequence[ScheduleResult]) -> dict[str, Any]:
    faults = [f for r in results for f in r.faults if f["recovery_seconds"] is not None]
    kinds = {
        kind: [fault for fault in faults if fault["kind"] == kind] for kind in get_args(FaultKind)
    }
    return {
        "schedule_count": len(results),
        "failed_seeds": sorted(result.seed for result in results if result.problems),
        "acknowledged_count": sum(result.acknowledged_count for result in results),
        "early_seal_count": sum(result.early_seal_count for result in results),
        "phases": Counter(fault["phase"] or "any" for fault in faults),
        "recovery": {kind: _summarize_recovery(group) for kind, group in kinds.items() if group},
        "event_counts": sum((Counter(result.event_counts) for result in results), Counter[str]()),
        "schedules": msgspec.to_builtins(sorted(results, key=lambda result: result.seed)),
    }


def _summarize_recovery(faults: Sequence[dict[str, Any]]) -> dict[str, float]:
    seconds = [fault["recovery_seconds"] for fault in faults]
    return {
        "fault_count": len(faults),
        "median_seconds": statistics.median(seconds),
        "maximum_seconds": max(seconds),
    }
