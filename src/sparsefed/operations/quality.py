"""The error ratios that devices report: their history, and the alert that follows from them.

All advice on the model's quality needs the same evidence: `is_clear_majority` of the reports, and
the end of the warm-up, unless an untrained model cannot explain those reports.
"""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import structlog
from cachetools import LRUCache, cached
from msgspec.structs import replace

from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.models.records import (
    ErrorReports,
    Head,
    ModelHealth,
    StoredQuality,
    VersionQuality,
    VersionRecord,
)
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.models.versions import is_version_retained
from sparsefed.coordinator.state.transactions import (
    run_queries,
)
from sparsefed.model.manifest import Manifest

MINIMUM_REPORT_COUNT = 5
WARM_UP_VERSION_COUNT = 100
"""An untrained model is often worse than the regressions, and a rollback would restore it."""

ReportsByDevice = Mapping[tuple[int, int], Mapping[int, int] | Iterable[tuple[int, int]]]
"""By version and tier, the percentage that each device number has reported."""

_HISTORY_LENGTH = 2000  # Fits one read and one transaction.
_UNPRUNED_DEVICE_COUNT = 128
# The newest share of the comparisons decides, but at least this many if there are that many.
_RECENT_COMPARISON_SHARE = 0.25
_RECENT_COMPARISON_COUNT = 32
_GOOD_COMPARISON_SHARE = 0.7

_logger = structlog.get_logger()


class Comparison(NamedTuple):
    """Whether a device has reported a larger error for `version` than for its own regression."""

    version: int
    is_worse: bool
    may_be_untrained: bool = False
    """An untrained forecaster mixes persistence and the regression, so is not worse than both."""
    is_tied: bool = False


def is_clear_majority(count: int, report_count: int) -> bool:
    """Return whether `count` of `report_count` reports is two standard deviations above half."""
    excess_count = count - report_count / 2
    return report_count >= MINIMUM_REPORT_COUNT and excess_count > math.sqrt(report_count)


def count_zero_versions(manifest: Manifest, versions: Sequence[VersionRecord]) -> int:
    """Return how many of `versions` have updates, if those have all added up to zero, or else 0."""
    merged = [record for record in versions if any(record.update_counts)]
    is_zero = all(record.sum_digests == _compute_zero_digests(manifest) for record in merged)
    return len(merged) if is_zero else 0


@cached(LRUCache(2), key=lambda manifest: tuple(manifest.shell_bounds))
def _compute_zero_digests(manifest: Manifest) -> list[bytes]:
    return Merge(manifest).compute_digests()


def assess_model(
    comparisons: Sequence[Comparison], previous: ModelHealth | None, untrained_version: int = 0
) -> ModelHealth | None:
    """Return the health that follows from each device's latest comparison.

    Until one of them was good, the first versions from `untrained_version` on raise no alert with
    `may_be_untrained`.
    """
    count = max(int(_RECENT_COMPARISON_SHARE * len(comparisons)), _RECENT_COMPARISON_COUNT)
    recent = sorted(comparisons, key=lambda comparison: comparison.version)[-count:]
    health = previous or ModelHealth(version=0, is_worse=False, last_good_version=0)
    if len(recent) < MINIMUM_REPORT_COUNT or recent[-1].version < health.version:
        return previous
    health = replace(health, version=recent[-1].version)
    worse_count = sum(comparison.is_worse for comparison in recent)
    is_new = 0 <= health.version - untrained_version < WARM_UP_VERSION_COUNT
    was_good = (
        health.last_good_version > untrained_version
        or health.good_untrained_version == untrained_version
    )
    alert_count = worse_count
    is_warming_up = is_new and not was_good
    if is_warming_up:
        alert_count -= sum(item.is_worse and item.may_be_untrained for item in recent)
    if is_clear_majority(alert_count, len(recent)):
        return replace(health, is_worse=True)
    if alert_count < len(recent) / 2:
        health = replace(health, is_worse=False)
    if worse_count >= len(recent) / 2:
        return health
    # The newer of these versions may already be bad, and after a rollback the older ones are.
    older = recent[: len(recent) // 2]
    # An untrained forecaster often ties, so only a gain ends the warm-up.
    good_versions = [
        item.version
        for item in older
        if not (item.is_worse or (is_warming_up and item.is_tied and item.may_be_untrained))
    ]
    if len(good_versions) >= _GOOD_COMPARISON_SHARE * len(older):
        good_version = statistics.median_low(good_versions)
        health = replace(health, last_good_version=max(good_version, health.last_good_version))
        if good_version == untrained_version:
            health = replace(health, good_untrained_version=good_version)
    return health


async def update_model_health(
    model: ModelStore, comparisons: Sequence[Comparison], untrained_version: int = 0
) -> None:
    """Store the result of `assess_model`, and log the start and the end of an alert."""
    results = await run_queries(model.metadata, [model.health, model.head])
    health = previous = results.get_result(model.health)
    if health and (head := results.get_result(model.head)):
        health = _reset_unpublished_versions(health, head)
    health = assess_model(comparisons, health, untrained_version)
    if health is None or health == previous:
        return
    if not await model.write_health(health, results.get_revision(model.health)):
        return
    was_worse = previous is not None and previous.is_worse
    if health.is_worse and not was_worse:
        _logger.error(
            "model_worse_than_regression",
            version=health.version,
            last_good_version=health.last_good_version,
        )
    elif was_worse and not health.is_worse:
        _logger.info("model_recovered", version=health.version)


def _reset_unpublished_versions(health: ModelHealth, head: Head) -> ModelHealth:
    """Releases before 0.3.1 stored any version that a device named."""
    if health.version > head.version:
        health = replace(health, version=head.model_version)
    if health.last_good_version > head.version:
        health = replace(health, last_good_version=0)
    return health


def get_last_good_version(health: ModelHealth, head: Head) -> int:
    """Return a version that a rollback accepts."""
    return health.last_good_version if is_version_retained(head, health.last_good_version) else 0


async def store_quality(
    model: ModelStore,
    reports: Mapping[int, Mapping[int, ErrorReports]],
    device_percents: ReportsByDevice | None = None,
    scan_revision: int = 0,
) -> None:
    """Merge one scan's `reports`, by version and tier, into the history.

    The scan has started after the store had reached `scan_revision`.
    """
    first_version = max(reports, default=0) - _HISTORY_LENGTH + 1
    versions = sorted(version for version in reports if version >= first_version)
    changes = []
    for stored, revision in await model.read_quality(versions):
        record, version = stored, stored.version
        if stored.pruned_counts and revision > scan_revision:
            continue  # An earlier scan than the pruning one would count the pruned devices again.
        for tier, sample in reports[version].items():
            percents = dict((device_percents or {}).get((version, tier), ()))
            record = _merge_sample(record, tier, sample, percents)
        if record != stored:
            changes.append((record, revision))
    await model.write_quality(changes)


def _merge_sample(
    record: StoredQuality, tier: int, sample: ErrorReports, percents: Mapping[int, int]
) -> StoredQuality:
    """Count each device once, although successive scans see its latest report repeatedly.

    Releases before 0.3.1 stored no devices. The larger sample then stays.
    """
    stored, numbers = record.tiers.get(tier, ErrorReports()), record.device_numbers.get(tier, [])
    known_count = len(numbers) + record.pruned_counts.get(tier, 0)
    if known_count == stored.report_count and len(percents) == sample.report_count:
        new_numbers, sample = sorted(percents.keys() - numbers), ErrorReports()
        sample.merge(stored)
        for percent, report_count in Counter(map(percents.__getitem__, new_numbers)).items():
            sample.add(percent, report_count)
        numbers = numbers + new_numbers
    elif sample.report_count > stored.report_count:
        numbers = list(percents)
    else:
        return record
    return replace(
        record,
        tiers=record.tiers | {tier: sample},
        device_numbers=record.device_numbers | {tier: numbers},
    )


async def prune_quality(
    model: ModelStore, last_version: int, device_percents: ReportsByDevice, scan_revision: int
) -> None:
    """Remove from the long lists each device whose latest report is now on another version.

    Those lists then have a device once, instead of once for each of its reports.
    """
    changes = []
    for stored, revision in await _read_history(model, last_version):
        if revision > scan_revision:
            continue  # A later scan may have added devices.
        record = stored
        for tier, numbers in stored.device_numbers.items():
            if len(numbers) > _UNPRUNED_DEVICE_COUNT:
                percents = dict(device_percents.get((record.version, tier), ()))
                record = _keep_devices(record, tier, [item for item in numbers if item in percents])
        if record != stored:
            changes.append((record, revision))
    await model.write_quality(changes)


def _keep_devices(record: StoredQuality, tier: int, numbers: list[int]) -> StoredQuality:
    if not (count := len(record.device_numbers[tier]) - len(numbers)):
        return record
    return replace(
        record,
        device_numbers=record.device_numbers | {tier: numbers},
        pruned_counts=record.pruned_counts | {tier: record.pruned_counts.get(tier, 0) + count},
    )


async def _read_history(model: ModelStore, last_version: int) -> list[tuple[StoredQuality, int]]:
    stop = last_version + 1
    return await model.read_quality_range(range(max(stop - _HISTORY_LENGTH, 0), stop))


async def read_quality(model: ModelStore, last_version: int) -> list[VersionQuality]:
    """Return the history that ends with `last_version`, oldest first."""
    history = await _read_history(model, last_version)
    return [VersionQuality(record.version, record.tiers) for record, _ in history]


def pool_reports(
    history: Sequence[VersionQuality], tier: int, point_count: int
) -> list[tuple[int, float]]:
    """Return at most `point_count` pairs of a version and the mean ratio up to it, oldest first.

    Each pools an equal share of the reports. The newest versions have only a few, whose mean alone
    would often look like a regression.
    """
    records = [record for record in history if tier in record.tiers]
    pool_size = sum(record.tiers[tier].report_count for record in records) / point_count
    points = []
    while records:
        version, pool = records[-1].version, ErrorReports()
        while records and pool.report_count < pool_size:
            pool.merge(records.pop().tiers[tier])
        if pool.mean_ratio is not None and pool.report_count >= pool_size:
            points.append((version, pool.mean_ratio))
    return points[::-1]
