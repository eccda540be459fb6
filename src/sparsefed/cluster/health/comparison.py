"""Compares a node's latencies with those of the voters, without I/O.

A node is slow only relative to a healthy majority of the voters that excludes it. Load or distance
that affects all nodes therefore changes nothing. See journal/slow-nodes.md.
"""

import statistics
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

import msgspec

SLOW_SECONDS = 0.15

_LATENCY_FACTOR = 3
_SAMPLE_COUNT = 8
_SUSTAINED_SAMPLE_COUNT = 3
# A write quorum needs no particular disk, so devices gain little from an early decision.
_DISK_SAMPLE_COUNT = 6
_RETRANSMISSION_SAMPLE_COUNT = 4
_MINIMUM_RETRANSMISSION_SHARE = 0.01
_RETRANSMISSION_FACTOR = 2
_MINIMUM_STALL_COUNT = 2


class Sample(NamedTuple):
    round_trip_seconds: float = 0.0
    """To the nearest voters that form a quorum with this node."""
    sync_seconds: float = 0.0
    stall_count: int = 0
    """Recent probes to those voters that took as long as a retransmission."""
    segment_count: int = 0
    retransmission_count: int = 0
    """Like `segment_count`, of all TCP connections of the machine since the previous sample."""
    is_busy: bool = False
    """Whether the node's own work explains high latencies."""


class HealthReport(msgspec.Struct, frozen=True):
    """What a node tells the others. The latencies are recent means."""

    is_healthy: bool
    round_trip_seconds: float
    sync_seconds: float
    retransmission_share: float


class Anomaly(NamedTuple):
    description: str
    affects_devices: bool = True
    """If False, only etcd's leadership moves."""


class SampleWindow:
    def __init__(self) -> None:
        self._samples = deque([Sample()] * _SAMPLE_COUNT, _SAMPLE_COUNT)

    def add_sample(self, sample: Sample) -> None:
        self._samples.append(sample)

    def has_high_latency(self) -> bool:
        sample = self._samples[-1]
        return max(sample.round_trip_seconds, sample.sync_seconds) > SLOW_SECONDS

    def create_report(self, is_ready: bool) -> HealthReport:
        return HealthReport(
            is_ready and max(self._get_sustained_seconds(_SUSTAINED_SAMPLE_COUNT)) <= SLOW_SECONDS,
            statistics.fmean(sample.round_trip_seconds for sample in self._samples),
            statistics.fmean(sample.sync_seconds for sample in self._samples),
            self._get_retransmission_share(),
        )

    def is_loss_suspected(self, reports: Collection[HealthReport], quorum: int) -> bool:
        """The cause may also be a device's link, so probes to the voters must confirm it."""
        share = self._get_retransmission_share()
        limits = [_RETRANSMISSION_FACTOR * item.retransmission_share for item in reports]
        return _exceeds_limits(share, _MINIMUM_RETRANSMISSION_SHARE, limits, quorum)

    def find_anomaly(self, reports: Collection[HealthReport], quorum: int) -> Anomaly | None:
        """`reports` are those of the other voters that are healthy."""
        round_trip_seconds, sync_seconds = self._get_sustained_seconds(_SUSTAINED_SAMPLE_COUNT)
        limits = [_LATENCY_FACTOR * report.round_trip_seconds for report in reports]
        if _exceeds_limits(round_trip_seconds, SLOW_SECONDS, limits, quorum):
            return Anomaly(f"a round trip to the other nodes takes {round_trip_seconds:.2f} s")
        has_stalls = self._samples[-1].stall_count >= _MINIMUM_STALL_COUNT
        if has_stalls and self.is_loss_suspected(reports, quorum):
            return Anomaly(f"it retransmits {self._get_retransmission_share():.0%} of its packets")
        limits = [_LATENCY_FACTOR * report.sync_seconds for report in reports]
        if _exceeds_limits(sync_seconds, SLOW_SECONDS, limits, quorum):
            affects_devices = self._get_sustained_seconds(_DISK_SAMPLE_COUNT)[1] > SLOW_SECONDS
            return Anomaly(f"a write to its disk takes {sync_seconds:.2f} s", affects_devices)
        return None

    def _get_sustained_seconds(self, count: int) -> tuple[float, float]:
        """Return the lowest round-trip time and sync time of the last `count` samples."""
        samples = [Sample() if item.is_busy else item for item in list(self._samples)[-count:]]
        return (
            min(sample.round_trip_seconds for sample in samples),
            min(sample.sync_seconds for sample in samples),
        )

    def _get_retransmission_share(self) -> float:
        samples = list(self._samples)[-_RETRANSMISSION_SAMPLE_COUNT:]
        segment_count = max(sum(sample.segment_count for sample in samples), 1)
        return sum(s.retransmission_count for s in samples if not s.is_busy) / segment_count


def _exceeds_limits(value: float, minimum: float, limits: list[float], quorum: int) -> bool:
    return value > minimum and sum(value > limit for limit in limits) >= quorum
