"""The allocator settings of an agent's process."""

import ctypes

from sparsefed.protocol.tiers import TIERS

_M_MMAP_THRESHOLD = -3  # From glibc's malloc.h.
_MMAP_THRESHOLD_BYTES = 128 << 10
_C_LIBRARY = ctypes.CDLL(None)


def limit_heap_growth(tier: int) -> None:
    """In the smallest tier, trade page faults for a peak of memory that is 2 MB lower.

    glibc otherwise raises its threshold for `mmap`, and keeps a forecast's arrays in its heap.
    """
    if tier == TIERS[0] and (set_option := getattr(_C_LIBRARY, "mallopt", None)):
        set_option(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)


def trim_heap() -> None:
    """Return the free pages of glibc's heap, which would otherwise add to the next peak."""
    if trim := getattr(_C_LIBRARY, "malloc_trim", None):
        trim(0)
