"""Decides when a device repeats a silent request on a connection to another gateway.

Only two waits are hedged, because only they can meet a node that has failed earlier: the handshake,
and the first response to an upload after training. A gateway that has just answered is alive, and
repeating its slow requests would double the load of a busy cluster. See journal/hedging.md.
"""

import math

from sparsefed.units import SECONDS_PER_DAY

MINIMUM_DAILY_BYTES = 1_000_000

_PROMPT_SECONDS = 0.3
_COMMIT_SECONDS = 0.5
_LATENCY_FACTOR = 2
# The meter charges the abandoned connection for all that its peer may still retransmit.
_HEDGE_WIRE_BYTES = 16_000
_BUDGET_SHARE = 0.02
_MINIMUM_INTERVAL_SECONDS = 60.0


class HedgePolicy:
    def __init__(self) -> None:
        self.handshake_seconds = self.response_seconds = 0.0
        """The durations of the last handshake, and of the last wait for a response."""
        self._next_uptime = -math.inf

    def compute_delay_seconds(self, needs_commit: bool) -> float:
        """Return the silence after which a hedge starts."""
        if needs_commit:
            return max(_COMMIT_SECONDS, _LATENCY_FACTOR * self.response_seconds)
        return max(_PROMPT_SECONDS, _LATENCY_FACTOR * self.handshake_seconds)

    def can_hedge(self, daily_bytes: int, uptime: float) -> bool:
        return daily_bytes >= MINIMUM_DAILY_BYTES and uptime >= self._next_uptime

    def record_hedge(self, daily_bytes: int, uptime: float) -> None:
        seconds = SECONDS_PER_DAY * _HEDGE_WIRE_BYTES / (_BUDGET_SHARE * daily_bytes)
        self._next_uptime = uptime + max(seconds, _MINIMUM_INTERVAL_SECONDS)
