"""The stored history of the error ratios that devices report, per version and tier."""

from collections.abc import Mapping, Sequence

import msgspec

from sparsefed.coordinator.state.records import Record, decode_value, encode_value
from sparsefed.storage.metadata import MAXIMUM_OPERATION_COUNT, MetadataStore

_HISTORY_LENGTH = 2000
_QUALITY_PREFIX = "quality/"


class ErrorReports(msgspec.Struct):
    """Reports of model error in percent of persistence's error."""

    report_count: int = 0
    percent_sum: int = 0

    def add(self, percent_sum: int, report_count: int = 1) -> None:
        self.percent_sum += percent_sum
        self.report_count += report_count

    @property
    def mean_ratio(self) -> float | None:
        return self.percent_sum / self.report_count / 100 if self.report_count else None


class VersionQuality(Record, frozen=True):
    version: int
    tiers: dict[int, ErrorReports]


async def store_quality(
    metadata: MetadataStore, reports: Mapping[int, Mapping[int, ErrorReports]]
) -> None:
    """Merge one scan's `reports`, by version and tier, into the history.

    A device record holds only the latest report, and successive scans see it repeatedly. Keeping
    the largest sample of each version and tier never counts a report twice.
    """
    versions = sorted(reports)[-MAXIMUM_OPERATION_COUNT:]
    keys = list(map(_get_quality_key, versions))
    comparisons, puts = {}, {}
    for version, key, entry in zip(versions, keys, await metadata.read(keys), strict=True):
        stored = decode_value(VersionQuality, entry.value).tiers if entry else {}
        larger = {
            tier: sample
            for tier, sample in reports[version].items()
            if sample.report_count > stored.get(tier, ErrorReports()).report_count
        }
        if larger:
            comparisons[key] = entry.revision if entry else 0
            puts[key] = encode_value(VersionQuality(version, stored | larger))
    if puts:
        # After a conflict, another node has just stored the same scan.
        await metadata.transact(comparisons, puts)


async def read_quality(metadata: MetadataStore, last_version: int) -> list[VersionQuality]:
    """Return the history that ends with `last_version`, oldest first."""
    stop = last_version + 1
    entries = await metadata.read_range(
        _get_quality_key(max(stop - _HISTORY_LENGTH, 0)), _get_quality_key(stop)
    )
    return [decode_value(VersionQuality, entry.value) for entry in entries]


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
            sample = records.pop().tiers[tier]
            pool.add(sample.percent_sum, sample.report_count)
        if pool.mean_ratio is not None and pool.report_count >= pool_size:
            points.append((version, pool.mean_ratio))
    return points[::-1]


def _get_quality_key(version: int) -> str:
    return f"{_QUALITY_PREFIX}{version:010}"
