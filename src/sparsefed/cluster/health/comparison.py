"""Compares a node's latencies with those of the voters, without I/O.

A node is slow only relative to a healthy majority of the voters that excludes it. Load or distance
that affects all nodes therefore changes nothing. See journal/slow-nodes.md.
"""

import statistics
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

import msgspec

from sparsefed.cluster.health.link_load import LinkLoad, LinkRates

SLOW_SECONDS = 0.15

_LATENCY_FACTOR = 3
# A longer round trip is a fault, because no two sites are that far apart.
_MAXIMUM_BASELINE_SECONDS = 0.4
_SAMPLE_COUNT = 8
_SUSTAINED_SAMPLE_COUNT = 3
# A write quorum needs no particular disk, so devices gain little from an early decision.
_DISK_SAMPLE_COUNT = 6
_RETRANSMISSION_SAMPLE_COUNT = 4
# Most segments can be acknowledgements, which are never retransmitted.
_MINIMUM_RETRANSMISSION_SHARE = 0.002
_LOSS_FACTOR = 2
_TOLERATED_STALL_COUNT = 1
# Bursts fill equal links in turn. A saturated link is slow only if it alone is, for most of 20 s.
_SATURATION_SAMPLE_COUNT = 80
_SATURATION_ANOMALY_COUNT = 60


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
    link_rates: LinkRates = LinkRates()
    is_replicating: bool = False
    """Whether a blob, such as a checkpoint, may still fill the link."""
    baseline_seconds: float = 0.0
    """Like `round_trip_seconds`, of each voter's shortest round trip in `Baselines`."""
    packet_rate: float = 0.0
    """Per second, in both directions."""


class HealthRequest(msgspec.Struct, frozen=True):
    has_devices: bool
    """Tells the peer to measure too, even if no device contacts it."""
    link: str
    baseline_seconds: float | None
    """The peer stores it for `link`, in case the requesting node loses its disk."""


class HealthReport(msgspec.Struct, frozen=True):
    """What a node tells the others. The latencies are recent means."""

    is_healthy: bool
    round_trip_seconds: float
    sync_seconds: float
    retransmission_share: float
    stall_count: int
    is_saturated: bool = False
    known_baseline_seconds: float | None = None
    """The shortest round trip to this node that the requesting node has ever reported."""


class Anomaly(NamedTuple):
    description: str
    affects_devices: bool = True
    """If False, only etcd's leadership moves."""


class SampleWindow:
    def __init__(self) -> None:
        self._samples = deque([Sample()] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        self._link_load = LinkLoad()
        self._link_anomalies: deque[bool] = deque(maxlen=_SATURATION_SAMPLE_COUNT)
        """For each recent sample, whether the link was much slower than those of the others."""

    def add_sample(self, sample: Sample) -> None:
        self._samples.append(sample)
        has_high_latency = sample.round_trip_seconds > SLOW_SECONDS or sample.stall_count > 0
        self._link_load.add_sample(sample.link_rates, sample.packet_rate, has_high_latency)
        self._link_anomalies.append(False)

    def has_high_latency(self) -> bool:
        sample = self._samples[-1]
        return max(sample.round_trip_seconds, sample.sync_seconds) > SLOW_SECONDS

    def is_link_full(self) -> bool:
        return self._link_load.is_full()

    def is_link_saturated(self) -> bool:
        return self._link_load.is_saturated

    def create_report(self, is_ready: bool) -> HealthReport:
        is_fast = max(self._get_sustained_seconds(_SUSTAINED_SAMPLE_COUNT)) <= SLOW_SECONDS
        return HealthReport(
            is_ready and is_fast and not self._link_load.is_saturated,
            statistics.fmean(sample.round_trip_seconds for sample in self._samples),
            statistics.fmean(sample.sync_seconds for sample in self._samples),
            self._get_retransmission_share(),
            max(sample.stall_count for sample in self._samples),
            self._link_load.is_saturated,
        )

    def is_loss_suspected(
        self, reports: Collection[HealthReport], quorum: int, has_stalled: bool
    ) -> bool:
        """The cause may also be a device's or a peer's link, so probes must locate it."""
        share = self._get_retransmission_share()
        limits = [
            0 if has_stalled else _LOSS_FACTOR * item.retransmission_share for item in reports
        ]
        return _exceeds_limits(share, _MINIMUM_RETRANSMISSION_SHARE, limits, quorum)

    def find_anomaly(self, reports: Collection[HealthReport], quorum: int) -> Anomaly | None:
        """`reports` are those of the other voters that are healthy."""
        if anomaly := self._find_link_anomaly(reports, quorum):
            self._link_anomalies[-1] = not self._samples[-1].is_replicating
            is_lasting = sum(self._link_anomalies) >= _SATURATION_ANOMALY_COUNT
            if is_lasting or not self._link_load.is_saturated:
                return anomaly
        _, sync_seconds = self._get_sustained_seconds(_SUSTAINED_SAMPLE_COUNT)
        limits = [_LATENCY_FACTOR * report.sync_seconds for report in reports]
        if _exceeds_limits(sync_seconds, SLOW_SECONDS, limits, quorum):
            affects_devices = self._get_sustained_seconds(_DISK_SAMPLE_COUNT)[1] > SLOW_SECONDS
            return Anomaly(f"a write to its disk takes {sync_seconds:.2f} s", affects_devices)
        return None

    def find_distance_anomaly(
        self, reports: Collection[HealthReport], quorum: int
    ) -> Anomaly | None:
        """A distant node serves its devices, but as etcd's leader it would delay every write."""
        seconds = self._samples[-1].baseline_seconds
        limits = [_LATENCY_FACTOR * report.round_trip_seconds for report in reports]
        if _exceeds_limits(seconds, SLOW_SECONDS, limits, quorum):
            return Anomaly(f"the other nodes are {seconds:.2f} s away", affects_devices=False)
        return None

    def _find_link_anomaly(self, reports: Collection[HealthReport], quorum: int) -> Anomaly | None:
        round_trip_seconds, _ = self._get_sustained_seconds(_SUSTAINED_SAMPLE_COUNT)
        baseline_seconds = min(self._samples[-1].baseline_seconds, _MAXIMUM_BASELINE_SECONDS)
        limits = [_LATENCY_FACTOR * max(r.round_trip_seconds, baseline_seconds) for r in reports]
        if _exceeds_limits(round_trip_seconds, SLOW_SECONDS, limits, quorum):
            return Anomaly(f"a round trip to the other nodes takes {round_trip_seconds:.2f} s")
        # A peer retransmits too, when this node loses its acknowledgements.
        share, stall_count = self._get_retransmission_share(), self._samples[-1].stall_count
        limits = [_LOSS_FACTOR * r.stall_count for r in reports if r.retransmission_share < share]
        has_stalls = _exceeds_limits(stall_count, _TOLERATED_STALL_COUNT, limits, quorum)
        if has_stalls and share > _MINIMUM_RETRANSMISSION_SHARE:
            return Anomaly(
                f"{stall_count} probes of the other nodes have stalled, and it retransmits "
                f"{share:.1%} of its packets"
            )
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


def needs_slow_disk(reports: Collection[HealthReport], quorum: int) -> bool:
    """Return whether the voters of `reports` form a quorum only with a slow disk."""
    return sum(report.sync_seconds <= SLOW_SECONDS for report in reports) < quorum <= len(reports)


def _exceeds_limits(value: float, minimum: float, limits: list[float], quorum: int) -> bool:
    return value > minimum and sum(value > limit for limit in limits) >= quorum
