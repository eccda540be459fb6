"""Decides whether a node's own traffic explains the latency of its link, without I/O.

The link's capacity is unknown, but a saturated link carries at least as much as it recently
did at a normal latency. A link that has become distant, lossy or narrow usually carries less.
"""

import statistics
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

# Probes and etcd's heartbeats alone stay below this rate.
_MINIMUM_BYTES_PER_SECOND = 125_000
_SATURATED_SHARE = 0.7
# The counts are of samples, of which there are four a second.
_RATE_SAMPLE_COUNT = 4
_PEAK_SAMPLE_COUNT = 2400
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
        self._remaining_hold_count = 0

    @property
    def is_saturated(self) -> bool:
        return self._remaining_hold_count > 0

    def is_full(self) -> bool:
        """Return whether the newest sample alone has the rate of a saturated link."""
        newest_rates = ([rate] for rate in self._recent_rates[-1])
        return any(map(_has_reached_peak, newest_rates, zip(*self._normal_rates, strict=True)))

    def add_sample(self, rates: LinkRates, has_high_latency: bool) -> None:
        self._recent_rates.append(rates)
        recent_rates = list(zip(*self._recent_rates, strict=True))
        self._remaining_hold_count = max(self._remaining_hold_count - 1, 0)
        if not has_high_latency:
            self._normal_rates.append(LinkRates(*map(statistics.fmean, recent_rates)))
        elif any(map(_has_reached_peak, recent_rates, zip(*self._normal_rates, strict=True))):
            self._remaining_hold_count = _HOLD_SAMPLE_COUNT


def _has_reached_peak(recent_rates: Sequence[float], normal_rates: Sequence[float]) -> bool:
    """Both are of one direction. A burst of one sample can overflow a queue."""
    is_loaded = statistics.fmean(recent_rates) >= _MINIMUM_BYTES_PER_SECOND
    return is_loaded and max(recent_rates) >= _SATURATED_SHARE * max(normal_rates)
