"""Merges and audits the output of shards, and writes `report.json` and `report.html`."""

import json
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from sparsefed.audit.checker import audit_histories
from sparsefed.audit.result import AuditResult
from sparsefed.errors import InputError
from sparsefed.operations.rollouts.messages import RolloutStatus
from sparsefed.process.output_files import (
    write_output,
)
from sparsefed.simulation.evaluation import results
from sparsefed.simulation.evaluation.quality import merge_forecasts, summarize_quality
from sparsefed.simulation.evaluation.results import ShardResult
from sparsefed.simulation.report.fleet_statistics import (
    summarize_impact,
    summarize_participation,
    summarize_usage,
    summarize_version_lag,
)

JSON_FILE_NAME = "report.json"
HTML_FILE_NAME = "report.html"
REPORT_FILE_NAMES = (JSON_FILE_NAME, HTML_FILE_NAME, results.FORECASTS_FILE_NAME)


def write_report(
    shard_directories: Sequence[Path], output_directory: Path, audit: AuditResult | None = None
) -> dict[str, Any]:
    """Write and return the report. Without `audit`, audit the histories, also of dead shards."""
    # Attached shards import this module too, and Matplotlib takes half a second to import.
    from sparsefed.simulation.report.html_report import write_html_report

    finished = [path for path in shard_directories if (path / results.RESULT_FILE_NAME).is_file()]
    if not finished:
        raise InputError(f"no shard has finished: there is no {results.RESULT_FILE_NAME}")
    shards = [results.read_result(directory) for directory in finished]
    if len({(shard.seed, shard.days, shard.preset) for shard in shards}) > 1:
        raise InputError(
            "the shards differ in seed, days or preset: they are not of one run. "
            "'report --compare' compares runs"
        )
    for index, count in Counter(s.shard_index for s in shards if s.shard_count).items():
        if count > 1:
            paths = [
                str(p) for p, s in zip(finished, shards, strict=True) if s.shard_index == index
            ]
            raise InputError(
                f"the directories hold several runs, or copies of one: {' and '.join(paths)} "
                f"each have shard {index}. Name only the directories of one run"
            )
    report = _create_report(shards, audit or audit_histories(shard_directories))
    output_directory.mkdir(parents=True, exist_ok=True)
    text = json.dumps(report, indent=2, allow_nan=False) + "\n"
    write_output(output_directory / JSON_FILE_NAME, [text.encode()])
    write_html_report(report, output_directory / HTML_FILE_NAME)
    _merge_forecasts(finished, shards, output_directory / results.FORECASTS_FILE_NAME)
    return report


def _create_report(shards: Sequence[ShardResult], audit: AuditResult) -> dict[str, Any]:
    first = shards[0]
    devices = [device for shard in shards for device in shard.devices]
    quarantined = [device for device in devices if device.is_quarantined]
    observations = [shard.cluster for shard in shards if shard.cluster]
    cluster = max(observations, key=lambda summary: len(summary.versions), default=None)
    versions = cluster.versions if cluster else []
    rollouts = cluster.rollouts if cluster else RolloutStatus()
    wire_bytes = sum(device.wire_bytes for device in devices)
    payload_bytes = sum(device.payload_bytes for device in devices)
    return {
        "seed": first.seed,
        "days": first.days,
        "preset": first.preset,
        "device_count": len(devices),
        "node_count": cluster and cluster.node_count,
        "parameter_count": first.parameter_count,
        "budget": {
            "daily_bytes": first.daily_bytes,
            "maximum_wire_bytes": audit.maximum_wire_bytes,
            "maximum_charged_bytes": audit.maximum_charged_bytes,
            "overhead_share": 1 - payload_bytes / wire_bytes if wire_bytes else None,
            "mean_wire_bytes": wire_bytes / sum(device.budget_day_count for device in devices),
            "over_budget_refusals": sum(device.over_budget_count for device in devices),
        },
        "mass": {
            "unreconciled_device_count": audit.unreconciled_device_count,
            "lost_with_disk_device_count": audit.lost_with_disk_device_count,
        },
        "rounds": {
            "committed": audit.committed_version_count,
            "aborted": cluster.aborted_count if cluster else 0,
            "minimum_update_count": audit.minimum_update_count,
            "maximum_delta_bytes": max((version.delta_bytes for version in versions), default=0),
            "round_seconds": first.plan.round_seconds,
            "cohort_size": first.plan.cohort_size,
            "quorum": (cluster and cluster.minimum_quorum) or first.plan.quorum,
        },
        "rollouts": {
            "promoted": rollouts.promoted_count,
            "aborted": rollouts.aborted_count,
            "serving_version": rollouts.serving_version,
            "history": msgspec.to_builtins(rollouts.history),
        },
        "updates": {
            "acknowledged": audit.acknowledged_count,
            "applied": audit.applied_count,
            "staged": audit.staged_count,
            "refused": audit.refused_count,
            "lost_in_restore": audit.lost_in_restore_count,
            "duplicate_requests": audit.duplicate_request_count,
        },
        "devices": {
            "failed_exchanges": sum(device.failure_count for device in devices),
            "reboots": sum(device.reboot_count for device in devices),
            "faulty_count": sum(device.is_faulty for device in devices),
            "quarantined_faulty_count": sum(device.is_faulty for device in quarantined),
            "quarantined_healthy_count": sum(not device.is_faulty for device in quarantined),
        },
        "faults": msgspec.to_builtins([fault for shard in shards for fault in shard.faults]),
        "violations": [
            {"promise": violation.promise, "evidence": violation.message}
            for violation in audit.violations
        ],
        "audit_gaps": [*audit.gaps, *_list_result_gaps(shards)],
        "impact": summarize_impact(devices, cluster.impact if cluster else None),
        "participation": summarize_participation(devices),
        "usage": summarize_usage(shards, len(devices)),
        "version_lag": summarize_version_lag(shards, versions),
        **summarize_quality([shard.quality for shard in shards]),
        "scenario": first.scenario,
    }


def _list_result_gaps(shards: Sequence[ShardResult]) -> Iterator[str]:
    shard_count = shards[0].shard_count
    if missing := set(range(shard_count)) - {shard.shard_index for shard in shards}:
        yield (
            f"{len(missing)} of {shard_count} shards have no {results.RESULT_FILE_NAME}, first "
            f"shard {min(missing)}, so the forecast errors and device totals omit them"
        )


def _merge_forecasts(
    directories: Sequence[Path], shards: Sequence[ShardResult], output_path: Path
) -> None:
    """`output_path` may be one of the inputs, so it is replaced only after they are read."""
    paths = [directory / results.FORECASTS_FILE_NAME for directory in directories]
    if contents := [path.read_bytes().decode() for path in paths if path.is_file()]:
        text = merge_forecasts(contents, [shard.quality for shard in shards])
        write_output(output_path, [text.encode()])
