"""The error ratios that devices report: their history, and the alert that follows from them."""

import math
import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import structlog
from msgspec import field
from msgspec.structs import replace

from sparsefed.coordinator.fleet.summary import MAXIMUM_IDENTIFIED_REPORT_COUNT
from sparsefed.coordinator.state.records import (
    HEAD_KEY,
    MODEL_HEALTH_KEY,
    ErrorReports,
    Head,
    ModelHealth,
    VersionQuality,
    decode_value,
    encode_value,
    get_quality_key,
)
from sparsefed.coordinator.state.versions import is_version_retained
from sparsefed.storage.metadata import MAXIMUM_OPERATION_COUNT, MetadataStore

WARM_UP_VERSION_COUNT = 100
"""An untrained model is often worse than the regressions, and a rollback would restore it."""

_HISTORY_LENGTH = 2000
_MINIMUM_COMPARISON_COUNT = 5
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
    if len(recent) < _MINIMUM_COMPARISON_COUNT or recent[-1].version < health.version:
        return previous
    health = replace(health, version=recent[-1].version)
    excess_count = sum(comparison.is_worse for comparison in recent) - len(recent) / 2
    is_new = 0 <= health.version - untrained_version < WARM_UP_VERSION_COUNT
    was_good = (
        health.last_good_version > untrained_version
        or health.good_untrained_version == untrained_version
    )
    alert_excess_count = excess_count
    if is_new and not was_good:
        alert_excess_count -= sum(item.is_worse and item.may_be_untrained for item in recent)
    if alert_excess_count > math.sqrt(len(recent)):  # Two standard deviations above one half.
        return replace(health, is_worse=True)
    if alert_excess_count < 0:
        health = replace(health, is_worse=False)
    if excess_count >= 0:
        return health
    # The newer of these versions may already be bad, and after a rollback the older ones are.
    older = recent[: len(recent) // 2]
    good_versions = [comparison.version for comparison in older if not comparison.is_worse]
    if len(good_versions) >= _GOOD_COMPARISON_SHARE * len(older):
        good_version = statistics.median_low(good_versions)
        health = replace(health, last_good_version=max(good_version, health.last_good_version))
        if good_version == untrained_version:
            health = replace(health, good_untrained_version=good_version)
    return health


async def update_model_health(
    metadata: MetadataStore, comparisons: Sequence[Comparison], untrained_version: int = 0
) -> None:
    """Store the result of `assess_model`, and log the start and the end of an alert."""
    entry, head_entry = await metadata.read([MODEL_HEALTH_KEY, HEAD_KEY])
    previous = decode_value(ModelHealth, entry.value) if entry else None
    health = previous
    if health and head_entry:
        health = _reset_unpublished_versions(health, decode_value(Head, head_entry.value))
    health = assess_model(comparisons, health, untrained_version)
    if health is None or health == previous:
        return
    revisions = {MODEL_HEALTH_KEY: entry.revision if entry else 0}
    if not await metadata.transact(revisions, {MODEL_HEALTH_KEY: encode_value(health)}):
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


class _StoredQuality(VersionQuality, frozen=True):
    device_numbers: dict[int, list[int]] = field(default_factory=dict)
    """By tier, the devices whose reports are counted, if all are known. The API omits them."""


async def store_quality(
    metadata: MetadataStore,
    reports: Mapping[int, Mapping[int, ErrorReports]],
    device_percents: Mapping[tuple[int, int], Mapping[int, int]] | None = None,
) -> None:
    """Merge one scan's `reports`, by version and tier, into the history."""
    first_version = max(reports, default=0) - _HISTORY_LENGTH + 1
    all_versions = sorted(version for version in reports if version >= first_version)
    for start in range(0, len(all_versions), MAXIMUM_OPERATION_COUNT):
        versions = all_versions[start : start + MAXIMUM_OPERATION_COUNT]
        keys = list(map(get_quality_key, versions))
        comparisons, puts = {}, {}
        for version, key, entry in zip(versions, keys, await metadata.read(keys), strict=True):
            record = stored = (
                decode_value(_StoredQuality, entry.value) if entry else _StoredQuality(version, {})
            )
            for tier, sample in reports[version].items():
                percents = (device_percents or {}).get((version, tier), {})
                record = _merge_sample(record, tier, sample, percents)
            if record != stored:
                comparisons[key], puts[key] = entry.revision if entry else 0, encode_value(record)
        if puts:
            # After a conflict, another node has just stored the same scan.
            await metadata.transact(comparisons, puts)


def _merge_sample(
    record: _StoredQuality, tier: int, sample: ErrorReports, percents: Mapping[int, int]
) -> _StoredQuality:
    """Count each device once, although successive scans see its latest report repeatedly.

    Where the devices are unknown or too many to store, the larger sample stays.
    """
    stored, numbers = record.tiers.get(tier, ErrorReports()), record.device_numbers.get(tier, [])
    if len(numbers) == stored.report_count and len(percents) == sample.report_count:
        new_numbers, sample = sorted(percents.keys() - numbers), ErrorReports()
        sample.merge(stored)
        for number in new_numbers:
            sample.add(percents[number])
        is_small = sample.report_count <= MAXIMUM_IDENTIFIED_REPORT_COUNT
        numbers = numbers + new_numbers if is_small else []
    elif sample.report_count > stored.report_count:
        numbers = []
    else:
        return record
    return replace(
        record,
        tiers=record.tiers | {tier: sample},
        device_numbers=record.device_numbers | {tier: numbers},
    )


async def read_quality(metadata: MetadataStore, last_version: int) -> list[VersionQuality]:
    """Return the history that ends with `last_version`, oldest first."""
    stop = last_version + 1
    entries = await metadata.read_range(
        get_quality_key(max(stop - _HISTORY_LENGTH, 0)), get_quality_key(stop)
    )
    records = (decode_value(_StoredQuality, entry.value) for entry in entries)
    return [VersionQuality(record.version, record.tiers) for record in records]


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
