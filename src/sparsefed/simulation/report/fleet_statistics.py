"""Who takes part in training, and how current the devices' models are."""

import bisect
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

from sparsefed.coordinator.impact.estimates import Impact, estimate_impact
from sparsefed.simulation.evaluation.results import (
    DeviceTotals,
    HeldModel,
    ShardResult,
    VersionSummary,
)

_BANDWIDTH_GROUP_COUNT = 10


def summarize_participation(devices: Sequence[DeviceTotals]) -> dict[str, Any]:
    """Return acknowledged updates per device-day, by tier and by tenth of the bandwidths."""
    by_bandwidth = sorted(
        (device for device in devices if device.present_days > 0),
        key=lambda device: device.bandwidth_kbit_per_second,
    )
    groups = [
        [by_bandwidth[index] for index in indices]
        for indices in np.array_split(np.arange(len(by_bandwidth)), _BANDWIDTH_GROUP_COUNT)
    ]
    rates = [_compute_update_rate([device]) for device in by_bandwidth]
    return {
        "median_updates_per_day": float(np.median(rates)) if rates else None,
        "silent_device_count": sum(device.acknowledged_count == 0 for device in devices),
        "tiers": {
            str(tier): _compute_update_rate([d for d in by_bandwidth if d.tier == tier])
            for tier in sorted({device.tier for device in by_bandwidth})
        },
        "by_bandwidth": [
            {
                "maximum_kbit_per_second": group[-1].bandwidth_kbit_per_second,
                "updates_per_day": _compute_update_rate(group),
            }
            for group in groups
            if group
        ],
    }


def summarize_usage(shards: Sequence[ShardResult], device_count: int) -> list[dict[str, float]]:
    """Return a device's mean wire bytes and acknowledged updates until each evaluation day."""
    points = []
    for day in shards[0].usage:
        means = np.sum([shard.usage[day] for shard in shards], axis=0) / device_count
        points.append({"day": day, "mean_wire_bytes": means[0], "mean_update_count": means[1]})
    return points


def summarize_version_lag(
    shards: Sequence[ShardResult], versions: Sequence[VersionSummary]
) -> list[dict[str, Any]]:
    """Return, for each evaluation day, how far the devices are behind the newest version."""
    by_day: dict[float, list[HeldModel]] = defaultdict(list)
    for shard in shards:
        for day, models in shard.held_models.items():
            by_day[day] += models
    version_days = [version.day for version in versions]
    points = []
    for day, models in sorted(by_day.items()):
        if not models:
            continue
        head_version = max(bisect.bisect(version_days, day), *(m.version for m in models))
        tiers = {
            str(tier): _summarize_lag([m for m in models if m.tier == tier], head_version)
            for tier in sorted({model.tier for model in models})
        }
        fleet = _summarize_lag(models, head_version)
        points.append({"day": day, "head_version": head_version, **fleet, "tiers": tiers})
    return points


def _compute_update_rate(devices: Sequence[DeviceTotals]) -> float:
    update_count = sum(device.acknowledged_count for device in devices)
    return update_count / sum(device.present_days for device in devices)


def _summarize_lag(models: Sequence[HeldModel], head_version: int) -> dict[str, float]:
    counts = [model.device_count for model in models]
    lags = np.repeat([head_version - model.version for model in models], counts)
    return {
        "median_lag": float(np.median(lags)),
        "p90_lag": float(np.percentile(lags, 90)),
        "mean_shell_count": float(np.average([m.shell_count for m in models], weights=counts)),
    }


def summarize_impact(devices: Sequence[DeviceTotals], impact: Impact | None) -> Any:
    """Return the cluster's estimate, and the differences with all devices in each group."""
    sums = [device.impact_sums for device in devices if device.impact_sums]
    if impact is None or not sums:
        return None
    exact = estimate_impact(
        np.array(sums, np.float64).sum(0, keepdims=True), None, impact.day_count
    )
    differences = {
        group: {name: each and each.value for name, each in msgspec.structs.asdict(x).items()}
        for group, x in exact.differences.items()
    }
    return msgspec.to_builtins(impact) | {"exact_differences": differences}
