"""Decides whether a node's own traffic explains the latency of its link, without I/O.

The link's capacity is unknown, but a saturated link carries at least as much as it recently
did at a normal latency. A link that has become distant, lossy or narrow usually carries less.

A virtual link is limited by its packets. The small ones of devices then fill it far below the peak
in bytes that a checkpoint has set. See journal/bugs/burst-makes-node-slow.md.
"""

import statistics
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

# Probes and etcd's heartbeats alone stay below this rate.
_MINIMUM_BYTES_PER_SECOND = 125_000
_MINIMUM_PACKETS_PER_SECOND = 10_000
_SATURATED_SHARE = 0.7
# A steady load is always near its peak in packets, also on a link that has become slow.
_BURST_FACTOR = 2
# The counts are of samples, of which there are four a second.
_RATE_SAMPLE_COUNT = 4
_PEAK_SAMPLE_COUNT = 2400
_MEAN_SAMPLE_COUNT = 80
# TCP sends less after a queue has overflowed, while a probe still waits for its retransmission.
_HOLD_SAMPLE_COUNT = 20


class LinkRates(NamedTuple):
    """Bytes per second."""

    received: float = 0.0
    sent: float = 0.0


class LinkLoad:
    def __init__(self) -> None:
        self._recent_rates = deque([LinkRates()] * _RATE_SAMPLE_COUNT, _RATE_SAMPLE_COUNT)
        self._normal_rates = deque([LinkRates()], _PEAK_SAMPLE_COUNT)
        self._recent_packet_rates = deque([0.0] * _RATE_SAMPLE_COUNT, _RATE_SAMPLE_COUNT)
        self._normal_packet_rates = deque([0.0], _PEAK_SAMPLE_COUNT)
        self._remaining_hold_count = 0

    @property
    def is_saturated(self) -> bool:
        return self._remaining_hold_count > 0

    def is_full(self) -> bool:
        """Return whether the newest sample alone has the rate of a saturated link."""
        newest_rates = ([rate] for rate in self._recent_rates[-1])
        return any(map(_has_reached_peak, newest_rates, zip(*self._normal_rates, strict=True)))

    def add_sample(self, rates: LinkRates, packet_rate: float, has_high_latency: bool) -> None:
        self._recent_rates.append(rates)
        self._recent_packet_rates.append(packet_rate)
        recent_rates = list(zip(*self._recent_rates, strict=True))
        self._remaining_hold_count = max(self._remaining_hold_count - 1, 0)
        if not has_high_latency:
            self._normal_rates.append(LinkRates(*map(statistics.fmean, recent_rates)))
            self._normal_packet_rates.append(statistics.fmean(self._recent_packet_rates))
        elif self._has_packet_burst() or any(
            map(_has_reached_peak, recent_rates, zip(*self._normal_rates, strict=True))
        ):
            self._remaining_hold_count = _HOLD_SAMPLE_COUNT

    def _has_packet_burst(self) -> bool:
        normal_rates = list(self._normal_packet_rates)
        return max(self._recent_packet_rates) >= max(
            _MINIMUM_PACKETS_PER_SECOND,
            _SATURATED_SHARE * max(normal_rates),
            _BURST_FACTOR * statistics.fmean(normal_rates[-_MEAN_SAMPLE_COUNT:]),
        )


def _has_reached_peak(recent_rates: Sequence[float], normal_rates: Sequence[float]) -> bool:
    """Both are of one direction. A burst of one sample can overflow a queue."""
    is_loaded = statistics.fmean(recent_rates) >= _MINIMUM_BYTES_PER_SECOND
    return is_loaded and max(recent_rates) >= _SATURATED_SHARE * max(normal_rates)
