"""Runs every check on a history, and prints the result with what the load covered."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from pathlib import Path

from sparsefed.protocol.messages import CheckIn, Verdict

from .added_model import ADDED_MODEL
from .checks import agents, budget, operations, serving, updates, versions
from .checks.timeline import Timeline
from .history import AgentResult, Exchange, Operation, read_events

_CHECKS = (
    updates.check_verdicts,
    updates.check_validation,
    updates.check_sums,
    updates.check_staged_updates,
    updates.check_weights,
    agents.check_mass,
    versions.check_durability,
    versions.check_version_order,
    versions.check_catch_up,
    versions.check_differences,
    versions.check_activations,
    versions.check_rollbacks,
    versions.check_undone_versions,
    serving.check_assignments,
    serving.check_comparisons,
    serving.check_servings,
    serving.check_switches,
    updates.check_quorums,
    updates.check_minimum_counts,
    agents.check_privacy,
    agents.check_sharing,
    operations.check_erasures,
    operations.check_revocations,
    operations.check_settings,
    operations.check_schedule,
    operations.check_statuses,
)
_EXAMPLE_COUNT = 3


def check_history(directory: Path) -> set[str]:
    """Print the report, and return the names of the checks that failed."""
    events, failed_names = list(read_events(directory)), set()
    timelines = Timeline(events), Timeline(events, ADDED_MODEL.model_id)
    for timeline in timelines:
        print(f"\nModel {timeline.model_id}")
        _print_coverage(timeline)
        failed_names |= run_checks(_CHECKS, timeline)
    print("\nBoth models")
    failed_names |= run_checks([budget.check_charges, budget.check_shares], timelines)
    return failed_names | run_checks([budget.check_wire_bytes, budget.check_days], timelines[0])


def run_checks(checks: Iterable[Callable[..., Iterator[str]]], *records: object) -> set[str]:
    """Print each check's result, and return the names of those that failed."""
    failed_names = set()
    for check in checks:
        violations = list(check(*records))
        print(f"{f'FAIL ({len(violations)})' if violations else 'pass':11} {check.__doc__}")
        for violation in violations[:_EXAMPLE_COUNT]:
            print(f"{'':13} {violation}")
            failed_names.add(check.__name__)
    return failed_names


def _print_coverage(timeline: Timeline) -> None:
    replies = [reply for _, reply in timeline.list_replies()]
    all_updates = timeline.updates.values()
    changes = timeline.list_events(Operation)
    counters = {
        "statuses": Counter(str(item.status) for item in timeline.list_events(Exchange)),
        "updates": Counter(
            verdict.name
            for update in all_updates
            for verdict in update.verdicts.keys() - {Verdict.SUPERSEDED}
        ),
        "refusals": Counter(reply.verdict_reason.name for reply in replies if reply.verdict_reason),
        "reasons": Counter(reply.reason.name for reply in replies if reply.reason),
        "backward parts": Counter(
            f"of shell {part.shell}"
            for reply in replies
            for part in reply.parts
            if part.to_version < part.from_version
        ),
        "comparison-only check-ins": Counter(
            "real" if request.message.fingerprint else "scripted"
            for request in timeline.requests
            if isinstance(request.message, CheckIn) and request.message.is_comparison_only
        ),
        "replies by day": Counter(str(reply.day) for reply in replies),
        "changes": Counter(item.path for item in changes if item.is_accepted),
    }
    print(f"requests: {len(timeline.requests)}, versions: {len(timeline.records)}")
    for name, counter in counters.items():
        print(f"{name}: {', '.join(f'{count} {key}' for key, count in counter.most_common())}")
    for agent in timeline.list_events(AgentResult):
        print(
            f"agent {agent.device_number}: {agent.sequence} updates, {agent.kill_count} kills, "
            f"{len(agent.activations)} activations, {_count_returns(agent)} returns to an earlier "
            f"version, wire bytes {list(agent.wire_bytes.values())} "
            f"of {budget.get_largest_budget(timeline, agent)}"
            f"{', which it has spent' * agent.has_spent_budget}"
        )


def _count_returns(agent: AgentResult) -> int:
    return sum(later[1] < earlier[1] for earlier, later in pairwise(agent.servings))
