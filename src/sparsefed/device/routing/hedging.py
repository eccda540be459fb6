"""Decides when a device repeats a silent request on a connection to another gateway.

Only two waits are hedged, because only they can meet a node that has failed earlier: the handshake,
and the interim response that asks for a payload after training. A gateway gives the latter at once,
also while a commit is slow. A busy one delays handshakes, so their hedges are deferrable, and get
only capacity that is spare. See journal/hedging.md.
"""

import math

from sparsefed.units import SECONDS_PER_DAY

MINIMUM_DAILY_BYTES = 1_000_000

_MINIMUM_DELAY_SECONDS = 0.3
_LATENCY_FACTOR = 2
# The meter charges the abandoned connection for all that its peer may still retransmit.
_HEDGE_WIRE_BYTES = 16_000
_BUDGET_SHARE = 0.02
_MINIMUM_INTERVAL_SECONDS = 60.0


class HedgePolicy:
    def __init__(self) -> None:
        self.handshake_seconds = 0.0
        """The duration of the last handshake."""
        self._next_uptime = -math.inf

    def compute_delay_seconds(self) -> float:
        """Return the silence after which a hedge starts."""
        return max(_MINIMUM_DELAY_SECONDS, _LATENCY_FACTOR * self.handshake_seconds)

    def can_hedge(self, daily_bytes: int, uptime: float) -> bool:
        return daily_bytes >= MINIMUM_DAILY_BYTES and uptime >= self._next_uptime

    def record_hedge(self, daily_bytes: int, uptime: float) -> None:
        seconds = SECONDS_PER_DAY * _HEDGE_WIRE_BYTES / (_BUDGET_SHARE * daily_bytes)
        self._next_uptime = uptime + max(seconds, _MINIMUM_INTERVAL_SECONDS)
