"""The text of the rollouts that the commands and the dashboard both show."""

from datetime import timedelta

from sparsefed.coordinator.rollouts.records import (
    FLEET_PIN,
    Estimate,
    Evidence,
    Metric,
    Rollout,
)
from sparsefed.operations.presentation import (
    Fields,
    TextTable,
    describe_serving,
    format_count,
    format_time,
    isolate_name,
)
from sparsefed.operations.rollouts.messages import RolloutStatus

_METRIC_LABELS = {
    Metric.ERROR: ("Error on new rows, %", 1.0),
    Metric.DAY_ERROR: ("Error over a day, %", 1.0),
    Metric.CONGESTION: ("Congested minutes a day", 14.4),
    Metric.FALSE_ALARMS: ("False alarms in 100 rows", 1.0),
}


def list_rollout_fields(status: RolloutStatus) -> Fields:
    fields = {"Serving": describe_serving(status), "Head": f"version {status.head_version}"}
    fields["Gate"] = f"{status.gate}: {status.gate_obstacle or 'the leader offers candidates'}"
    if status.due_time is not None:
        label = "Back to the head" if status.gate_obstacle else "Next candidate"
        fields[label] = format_time(status.due_time, status.time)
    if rollout := get_shown_rollout(status):
        fields |= _list_progress_fields(status, rollout)
    return fields


def get_shown_rollout(status: RolloutStatus) -> Rollout | None:
    """Return the running rollout, or else the last one."""
    return status.running or (status.history[-1].rollout if status.history else None)


def format_step(percent: float) -> str:
    return f"{percent:g}%" if percent else "shadow"


def tabulate_evidence(evidence: Evidence) -> TextTable:
    rows = [_create_estimate_row(estimate) for estimate in evidence.estimates]
    for harm in evidence.site_harms:
        label, factor = _METRIC_LABELS[harm.metric]
        names = ", ".join(map(isolate_name, harm.worst_sites))
        group = f"{harm.site_count} sites" + (names and f": {names}")
        rows.append((label, group, "-", f"{factor * harm.mean:+z.2f}", "-", "worse"))
    return TextTable(
        ("Candidate's excess", "Group", "Devices", "Mean", "95% interval", "Verdict"), rows
    )


def tabulate_history(status: RolloutStatus) -> TextTable:
    rows: list[tuple[str, ...]] = [
        (
            str(item.rollout.candidate_version),
            "gate" if item.rollout.is_automatic else "operator",
            format_time(item.end_time),
            format_step(item.rollout.percent),
            item.outcome,
            item.cause,
        )
        for item in reversed(status.history)
    ]
    return TextTable(("Candidate", "Started by", "Ended", "Last step", "Decision", "Cause"), rows)


def tabulate_tags(status: RolloutStatus) -> TextTable:
    return TextTable(("Tag", "Version"), [(k, str(v)) for k, v in sorted(status.tags.items())])


def tabulate_pins(status: RolloutStatus) -> TextTable:
    rows: list[tuple[str, ...]] = [
        ("(all other sites)" if site == FLEET_PIN else isolate_name(site), str(version))
        for site, version in sorted(status.pins.items())
    ]
    return TextTable(("Pinned site", "Version"), rows)


def _list_progress_fields(status: RolloutStatus, rollout: Rollout) -> Fields:
    evidence = rollout.evidence
    steps = [
        f"[{format_step(percent)}]" if index == rollout.step_index else format_step(percent)
        for index, percent in enumerate(rollout.steps)
    ]
    elapsed, shortest = (
        timedelta(seconds=round(seconds))
        for seconds in (rollout.elapsed_seconds, rollout.step_seconds)
    )
    if status.running is None:
        decision = f"{status.history[-1].outcome}: {status.history[-1].cause}"
    elif rollout.step_index + 1 == len(rollout.steps):
        decision = "it stays at this step until 'sparsefed rollout promote' or 'abort'"
    elif not evidence.is_representative:
        tiers = " and ".join(f"{tier} MB" for tier in evidence.missing_tiers)
        decision = "none yet: too few reports" + (tiers and f" from devices with {tiers}")
    else:
        decision = "none yet" + evidence.is_quiet * ": the load has been too quiet to tell"
    return {
        "Rollout" if status.running else "Last rollout": f"version {rollout.candidate_version} "
        f"against {rollout.baseline_version}, since {format_time(rollout.start_time, status.time)}",
        "Steps": f"{', '.join(steps)}; {elapsed} in this step, of at least {shortest}",
        "Evidence": f"{evidence.report_count:,} of {evidence.expected_count:,} sampled devices, at "
        f"{format_count(evidence.site_count, 'site')}",
        "In use": f"on {evidence.candidate_percent:.1f}% of the online devices",
        "Decision": decision,
    }


def _create_estimate_row(estimate: Estimate) -> tuple[str, ...]:
    label, factor = _METRIC_LABELS[estimate.metric]
    verdict = "not worse" if estimate.is_precise else "undecided"
    verdict = "probably worse" if estimate.is_suspect else verdict
    return (
        label,
        "all" if estimate.tier is None else f"{estimate.tier} MB",
        f"{estimate.device_count:,}",
        f"{factor * estimate.mean:+z.2f}",
        f"{factor * estimate.lower:+z.2f} to {factor * estimate.upper:+z.2f}",
        "worse" if estimate.is_worse else verdict,
    )
