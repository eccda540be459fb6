"""The allocator settings of a node's processes. See journal/version-cost.md."""

import ctypes

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # From glibc's malloc.h.
_OPTIONS = {_M_TRIM_THRESHOLD: 16 << 20, _M_MMAP_THRESHOLD: 8 << 20, _M_ARENA_MAX: 1}


def configure_allocator() -> None:
    """Share one heap between all threads. By default, each keeps the memory of its own peak."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        for option, value in _OPTIONS.items():
            set_option(option, value)


def release_free_memory() -> None:
    """Return the heap's free pages to the system. By itself, glibc returns only the last ones."""
    if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim_heap(0)
