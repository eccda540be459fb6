"""Decides which of a node's gateways accept connections from their shared socket.

Each gateway has its own batches, so few gateways cost less than many. One accepts only if all
those before it are busy, hung or dead. See journal/million-devices.md.
"""

import mmap
import time

import numpy as np
from numpy.typing import NDArray

_BUSY_CORE_SHARE = 0.75
_SAMPLE_SECONDS = 0.25
# Sharing the load lowers each gateway's share, which must not end the sharing within a burst.
_BUSY_SECONDS = 10.0


class Steering:
    def __init__(self, claim_times: NDArray[np.float64]) -> None:
        """`claim_times` is shared memory: that of the earlier gateways, and last this one's."""
        self._claim_times = claim_times
        self._seen_claim_times = (0.0, 0.0)
        self._sample_time = self._sample_cpu_seconds = self._busy_end_time = 0.0

    def is_claimed(self) -> bool:
        """Return whether to leave the waiting connections to earlier gateways for a while."""
        claim_time = max(self._claim_times[:-1].tolist(), default=0.0)
        # The first repeat may be for a new connection. The second shows that nobody has taken it.
        is_outdated = self._seen_claim_times == (claim_time, claim_time)
        self._seen_claim_times = self._seen_claim_times[1], claim_time
        return bool(claim_time) and not is_outdated

    def is_load_light(self) -> bool:
        """Return whether neither this gateway nor an earlier one is busy."""
        return bool(self._claim_times.all())

    def mark_busy(self) -> None:
        self._busy_end_time = time.monotonic() + _BUSY_SECONDS
        self._claim_times[-1] = 0

    def claim_connections(self) -> None:
        """Keep the later gateways from accepting, unless this one is busy."""
        now, start_cpu_seconds = time.monotonic(), self._sample_cpu_seconds
        if (seconds := now - self._sample_time) > _SAMPLE_SECONDS:
            self._sample_time, self._sample_cpu_seconds = now, time.thread_time()
            if self._sample_cpu_seconds - start_cpu_seconds > _BUSY_CORE_SHARE * seconds:
                self.mark_busy()
        if now >= self._busy_end_time:
            self._claim_times[-1] = now


def create_steering(gateway_count: int) -> list[Steering]:
    """Return that of each gateway. Call this before they are forked."""
    claim_times = np.frombuffer(mmap.mmap(-1, 8 * gateway_count), np.float64)
    return [Steering(claim_times[: index + 1]) for index in range(gateway_count)]
