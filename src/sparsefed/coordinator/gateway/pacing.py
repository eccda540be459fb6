"""Decides for how long requests wait for others to share their batch.

A batch costs the cluster as much CPU as about a hundred of its requests. Devices arrive
independently of each other, so a delay makes batches larger. A few clients that each wait for their
response cannot fill a batch, and a delay would only slow them down. See journal/batch-pacing.md.
"""

import math
import time

MAXIMUM_DELAY_SECONDS = 0.45

# Many devices have then waited for the silent node already.
_FAILOVER_DELAY_SECONDS = 0.15
_MAXIMUM_ROUND_SHARE = 0.05
# A larger batch saves little, so the delay is at most this many mean gaps between arrivals.
_TARGET_BATCH_SIZE = 192
# A transfer of this size costs as much as a request, so it counts as a further arrival.
_BYTES_PER_ARRIVAL = 160_000
# Polls deliver requests in bursts, so the mean is over time, and not over the last arrivals.
_RATE_SECONDS = 0.25
# Arrivals have stopped after this many mean gaps without one, within the two limits.
_IDLE_GAP_COUNT = 24
_MINIMUM_IDLE_SECONDS = 0.02
_MAXIMUM_IDLE_SECONDS = 0.3
# Sockets are polled after this many mean gaps, which is before arrivals seem to have stopped.
_PAUSE_GAP_COUNT = 12
_PAUSE_DELAY_SHARE = 1 / 9
_SMALL_BATCH_SIZE = 16
# For this long after a batch that was not small, a small one is a lull in a fleet's arrivals.
_LULL_SECONDS = 3.0
_FIRST_BACKOFF_SECONDS = 0.1
_MAXIMUM_BACKOFF_SECONDS = 4.0


class Pacer:
    """Delays batches from the time that requests overlap until a delay has gained little."""

    def __init__(self) -> None:
        self._delay_seconds = MAXIMUM_DELAY_SECONDS
        self._is_delaying = self._seems_idle = False
        self._arrival_time = 0.0
        self._recent_count = 1.0
        self._backoff_seconds = _FIRST_BACKOFF_SECONDS
        self._backoff_end_time = self._lull_end_time = 0.0

    def limit_delay(self, round_seconds: float, is_failing_over: bool) -> None:
        """Keep the delay from using up a short round, and from adding to that of a failover."""
        seconds = _FAILOVER_DELAY_SECONDS if is_failing_over else MAXIMUM_DELAY_SECONDS
        self._delay_seconds = min(seconds, _MAXIMUM_ROUND_SHARE * round_seconds)

    def record_arrival(self, is_overlapping: bool) -> None:
        now = time.monotonic()
        decay = math.exp((self._arrival_time - now) / _RATE_SECONDS)
        self._recent_count = decay * self._recent_count + 1
        self._arrival_time, self._seems_idle = now, False
        self._is_delaying |= is_overlapping and now >= self._backoff_end_time

    def record_transfer(self, byte_count: int) -> None:
        self._recent_count += byte_count / _BYTES_PER_ARRIVAL

    def stop_delaying(self) -> None:
        self._is_delaying = False

    def choose_pause(self) -> float:
        """Return the seconds between two polls of the sockets."""
        if not self._is_delaying:
            return 0
        gap_seconds = _PAUSE_GAP_COUNT * _RATE_SECONDS / self._recent_count
        return min(gap_seconds, _PAUSE_DELAY_SHARE * self._delay_seconds)

    def choose_delay(self, request_count: int, age_seconds: float) -> float:
        """A `batching.DelayFunction`."""
        now, gap_seconds = time.monotonic(), _RATE_SECONDS / self._recent_count
        if request_count >= _SMALL_BATCH_SIZE:
            self._lull_end_time = now + _LULL_SECONDS
        if not self._is_delaying:
            return 0
        remaining_seconds = min(self._delay_seconds, _TARGET_BATCH_SIZE * gap_seconds) - age_seconds
        idle_seconds = max(_IDLE_GAP_COUNT * gap_seconds, _MINIMUM_IDLE_SECONDS)
        idle_time = self._arrival_time + min(idle_seconds, _MAXIMUM_IDLE_SECONDS)
        if now < idle_time:
            if remaining_seconds <= 0:
                self._backoff_seconds = _FIRST_BACKOFF_SECONDS
            # The rate may still be rising.
            return max(min(idle_time - now, remaining_seconds, _RATE_SECONDS / 4), 0)
        if remaining_seconds > 0 and not self._seems_idle:
            self._seems_idle = True  # The process may only have been too busy to poll.
            return min(self.choose_pause(), remaining_seconds)
        if now >= self._lull_end_time:
            self._is_delaying, self._backoff_end_time = False, now + self._backoff_seconds
            self._backoff_seconds = min(2 * self._backoff_seconds, _MAXIMUM_BACKOFF_SECONDS)
        return 0
