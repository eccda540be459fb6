"""Decides which of a node's gateways accept connections from their shared socket.

Each gateway has its own batches, so under light load only the primary one accepts. The others do
when it is busy, hung or dead. See journal/million-devices.md.
"""

import ctypes
import mmap
import time

_BUSY_CORE_SHARE = 0.35
_SAMPLE_SECONDS = 0.5
# Load comes in bursts, whose start would otherwise overload the primary gateway in every round.
_BUSY_SECONDS = 60.0


class Steering:
    """Must be created before the gateways are forked."""

    def __init__(self) -> None:
        shared_memory = mmap.mmap(-1, ctypes.sizeof(ctypes.c_double))
        self._claim_time = ctypes.c_double.from_buffer(shared_memory)
        self._seen_claim_time = 0.0
        self._sample_time = self._sample_cpu_seconds = self._busy_end_time = 0.0

    def may_accept(self, is_primary: bool, is_saturated: bool) -> bool:
        """Call this while connections wait, and after False again a little later."""
        if not is_primary:
            previous_time, self._seen_claim_time = self._seen_claim_time, self._claim_time.value
            return self._seen_claim_time == previous_time
        now = time.monotonic()
        if is_saturated or self._sample_core_share(now) > _BUSY_CORE_SHARE:
            self._busy_end_time = now + _BUSY_SECONDS
        if now > self._busy_end_time:
            self._claim_time.value = now
        return True

    def _sample_core_share(self, now: float) -> float:
        """Return 0 until the sample is long enough."""
        seconds, start_cpu_seconds = now - self._sample_time, self._sample_cpu_seconds
        if seconds < _SAMPLE_SECONDS:
            return 0.0
        self._sample_time, self._sample_cpu_seconds = now, time.thread_time()
        return (self._sample_cpu_seconds - start_cpu_seconds) / seconds
