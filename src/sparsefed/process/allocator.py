"""The allocator settings of nodes and of the simulator. See journal/version-cost.md."""

import ctypes

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -3, -4, -8  # From malloc.h.
_OPTIONS = {_M_TRIM_THRESHOLD: 16 << 20, _M_MMAP_THRESHOLD: 8 << 20, _M_ARENA_MAX: 1}


def configure_allocator() -> None:
    """Share one heap between all threads. By default, each keeps the memory of its own peak."""
    _set_options(_OPTIONS)


def retain_freed_memory() -> None:
    """Keep glibc from unmapping arrays, whose pages the next contact would fault in again."""
    _set_options({_M_MMAP_MAX: 0, _M_TRIM_THRESHOLD: 1 << 29, _M_ARENA_MAX: 1})


def release_free_memory() -> None:
    """Return the heap's free pages to the system. By itself, glibc returns only the last ones."""
    if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim_heap(0)


def _set_options(options: dict[int, int]) -> None:
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        for option, value in options.items():
            set_option(option, value)
