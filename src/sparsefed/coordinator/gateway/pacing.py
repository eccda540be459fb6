"""Decides for how long requests wait for others to share their batch.

A batch costs the cluster as much CPU as about twenty of its requests. Devices arrive independently
of each other, so a delay makes batches larger. A few clients that each wait for their response
cannot fill a batch, and a delay would only slow them down. See journal/batch-pacing.md.
"""

import time

MAXIMUM_DELAY_SECONDS = 0.45

_MAXIMUM_ROUND_SHARE = 0.05
# A larger batch saves little, so the delay is at most this many mean gaps between arrivals.
_TARGET_BATCH_SIZE = 192
# Arrivals have stopped after this many mean gaps without one, within the two limits.
_IDLE_GAP_COUNT = 16
_MINIMUM_IDLE_SECONDS = 0.04
_MAXIMUM_IDLE_SECONDS = 0.3
_GAP_SMOOTHING = 1 / 32
# Sockets are polled after this many mean gaps, which is before arrivals seem to have stopped.
_PAUSE_GAP_COUNT = 12
_PAUSE_DELAY_SHARE = 1 / 9
_SMALL_BATCH_SIZE = 16
_FIRST_BACKOFF_SECONDS = 0.1
_MAXIMUM_BACKOFF_SECONDS = 4.0


class Pacer:
    """Delays batches from the time that requests overlap until a delay has gained little."""

    def __init__(self) -> None:
        self._delay_seconds = MAXIMUM_DELAY_SECONDS
        self._is_delaying = False
        self._arrival_time = 0.0
        self._mean_gap_seconds = 0.0
        self._backoff_seconds = _FIRST_BACKOFF_SECONDS
        self._backoff_end_time = 0.0

    def limit_delay(self, round_seconds: float) -> None:
        """Keep the delay from using up a short round."""
        self._delay_seconds = min(MAXIMUM_DELAY_SECONDS, _MAXIMUM_ROUND_SHARE * round_seconds)

    def record_arrival(self, is_overlapping: bool) -> None:
        now = time.monotonic()
        gap_seconds = min(now - self._arrival_time, _MAXIMUM_IDLE_SECONDS)
        self._mean_gap_seconds += _GAP_SMOOTHING * (gap_seconds - self._mean_gap_seconds)
        self._arrival_time = now
        self._is_delaying |= is_overlapping and now >= self._backoff_end_time

    def stop_delaying(self) -> None:
        self._is_delaying = False

    def choose_pause(self) -> float:
        """Return the seconds between two polls of the sockets."""
        if not self._is_delaying:
            return 0
        gap_seconds = _PAUSE_GAP_COUNT * self._mean_gap_seconds
        return min(gap_seconds, _PAUSE_DELAY_SHARE * self._delay_seconds)

    def choose_delay(self, request_count: int, age_seconds: float) -> float:
        """A `batching.DelayFunction`."""
        if not self._is_delaying:
            return 0
        delay_seconds = min(self._delay_seconds, _TARGET_BATCH_SIZE * self._mean_gap_seconds)
        if age_seconds >= delay_seconds:
            self._backoff_seconds = _FIRST_BACKOFF_SECONDS
            return 0
        now = time.monotonic()
        idle_seconds = max(_IDLE_GAP_COUNT * self._mean_gap_seconds, _MINIMUM_IDLE_SECONDS)
        idle_time = self._arrival_time + min(idle_seconds, _MAXIMUM_IDLE_SECONDS)
        if now < idle_time:
            return min(idle_time - now, delay_seconds - age_seconds)
        if request_count < _SMALL_BATCH_SIZE:
            self._is_delaying, self._backoff_end_time = False, now + self._backoff_seconds
            self._backoff_seconds = min(2 * self._backoff_seconds, _MAXIMUM_BACKOFF_SECONDS)
        return 0
