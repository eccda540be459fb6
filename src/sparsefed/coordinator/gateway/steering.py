"""Decides which of a node's gateways accept connections from their shared socket.

Each gateway has its own batches, so few gateways cost less than many. One accepts only if all
those before it are busy, hung or dead. A gateway whose upload buffer is filling up moves behind
the emptier ones. See journal/million-devices.md.
"""

import mmap
import time

_BUSY_CORE_SHARE = 0.75
_SAMPLE_SECONDS = 0.25
# Sharing the load lowers each gateway's share, which must not end the sharing within a burst.
_BUSY_SECONDS = 10.0
# Uploads below this share of a buffer leave the order as it is. Each further step changes it.
_FIRST_UPLOAD_SHARE = 0.5
_UPLOAD_SHARE_STEP = 0.125


class Steering:
    def __init__(
        self,
        index: int,
        claim_times: "memoryview[float]",
        upload_levels: "memoryview[float]",
        shedding_state: "memoryview[float]",
    ) -> None:
        """`claim_times` and `upload_levels` are shared memory, with a float for each gateway."""
        self._index, self._claim_times, self._upload_levels = index, claim_times, upload_levels
        self.shedding_state = shedding_state
        """Shared memory for `shedding.Shedder`."""
        self._seen_claim_times = (0.0, 0.0)
        self._sample_time = self._sample_cpu_seconds = self._busy_end_time = 0.0

    def is_claimed(self) -> bool:
        """Return whether to leave the waiting connections to earlier gateways for a while."""
        claim_time = max(self._list_earlier_claim_times(), default=0.0)
        # The first repeat may be for a new connection. The second shows that nobody has taken it.
        is_outdated = self._seen_claim_times == (claim_time, claim_time)
        self._seen_claim_times = self._seen_claim_times[1], claim_time
        return bool(claim_time) and not is_outdated

    def is_load_light(self) -> bool:
        """Return whether neither this gateway nor an earlier one is busy."""
        return all([self._claim_times[self._index], *self._list_earlier_claim_times()])

    def report_uploads(self, buffer_share: float) -> None:
        """`buffer_share` is the part of this gateway's upload buffer that is or will be in use."""
        step_count = (buffer_share - _FIRST_UPLOAD_SHARE) // _UPLOAD_SHARE_STEP
        self._upload_levels[self._index] = max(step_count + 1, 0.0)

    def mark_busy(self) -> None:
        self._busy_end_time = time.monotonic() + _BUSY_SECONDS
        self._claim_times[self._index] = 0.0

    def claim_connections(self) -> None:
        """Keep the later gateways from accepting, unless this one is busy."""
        now, start_cpu_seconds = time.monotonic(), self._sample_cpu_seconds
        if (seconds := now - self._sample_time) > _SAMPLE_SECONDS:
            self._sample_time, self._sample_cpu_seconds = now, time.thread_time()
            if self._sample_cpu_seconds - start_cpu_seconds > _BUSY_CORE_SHARE * seconds:
                self.mark_busy()
        if now >= self._busy_end_time:
            self._claim_times[self._index] = now

    def _list_earlier_claim_times(self) -> list[float]:
        own_position = self._upload_levels[self._index], self._index
        return [
            self._claim_times[index]
            for index, level in enumerate(self._upload_levels)
            if (level, index) < own_position
        ]


def create_steering(gateway_count: int) -> list[Steering]:
    """Return that of each gateway. Call this before they are forked."""
    sizes = gateway_count, gateway_count, 3
    arrays = [memoryview(mmap.mmap(-1, 8 * size)).cast("d") for size in sizes]
    return [Steering(index, *arrays) for index in range(gateway_count)]
