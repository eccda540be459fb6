"""Arrays of a slice's size, whose memory returns to the kernel when they are freed."""

import ctypes
import mmap
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

# glibc serves up to 32 MiB from its heap. Small objects then split a freed array's range, and the
# next array extends the heap, which added 3 MB to the smallest tier's peak.
_MAPPED_BYTES = range(4 << 20, 32 << 20)
_MADV_POPULATE_WRITE = 23  # From Linux 5.14 on. Unlike MAP_POPULATE, it can follow other advice.
C_LIBRARY = ctypes.CDLL(None)

_trims_heap = False


def trim_heap_before_allocations() -> None:
    """For the process of one agent. In a simulator's large heap, that would only cost time."""
    global _trims_heap
    _trims_heap = True


def allocate_weights(size: int, spare_count: int = 0) -> NDArray[np.float32]:
    """Return `size` zeros, and then `spare_count` more that are unlikely to be used."""
    item_bytes = np.dtype(np.float32).itemsize
    byte_count = (size + spare_count) * item_bytes
    if byte_count >= _MAPPED_BYTES.start:
        trim_agent_heap()
    if byte_count not in _MAPPED_BYTES:
        return np.zeros(size + spare_count, np.float32)
    mapping = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
    # Both only save page faults, and not every kernel has them.
    for advice in (mmap.MADV_HUGEPAGE, _MADV_POPULATE_WRITE):
        with suppress(OSError):
            mapping.madvise(advice, 0, size * item_bytes)
    return np.frombuffer(mapping, np.float32)


def trim_agent_heap() -> None:
    """Call `trim_heap` in the process of one agent, and nothing in a simulator."""
    if _trims_heap:
        trim_heap()


def trim_heap() -> None:
    """Return the free pages of glibc's heap, which would otherwise add to the next peak."""
    if trim := getattr(C_LIBRARY, "malloc_trim", None):
        trim(0)
