"""What keeps an agent's process within the memory of its tier."""

import gc
import threading

from sparsefed.device.allocation import C_LIBRARY, trim_heap, trim_heap_before_allocations
from sparsefed.forecasting.features import HISTORY_ROW_COUNT
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.tiers import TIERS

_M_MMAP_THRESHOLD = -3  # From glibc's malloc.h.
_M_ARENA_MAX = -8
_THREAD_STACK_BYTES = 2 << 20
_MMAP_THRESHOLD_BYTES = 96 << 10  # Below all columns of a fit's rows, and above one in float64.
_SMALLEST_TIER_CELL_COUNT = 40_320
_SPARE_WEIGHT_COUNT = 500_000
_TARGET_COST_COLUMN_COUNT = 3  # The target's own inputs take as much memory as this many columns.


def limit_heap_growth(tier: int) -> None:
    """In the smallest tier, trade page faults for a peak of memory that is 2 MB lower.

    glibc otherwise raises its threshold for `mmap`, and keeps a forecast's arrays in its heap.
    """
    trim_heap_before_allocations()
    if tier == TIERS[0] and (set_option := getattr(C_LIBRARY, "mallopt", None)):
        set_option(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)


def limit_thread_memory() -> None:
    """Call this before the first thread starts.

    glibc would give each thread its own heap, and a stack of 8 MB that counts toward RLIMIT_DATA.
    """
    threading.stack_size(_THREAD_STACK_BYTES)
    if set_option := getattr(C_LIBRARY, "mallopt", None):
        set_option(_M_ARENA_MAX, 1)


def compute_row_limit(tier: int, column_count: int) -> int:
    """Return how many rows a fit may use. In the smallest tier, 8,064 with two columns."""
    if tier != TIERS[0]:
        return HISTORY_ROW_COUNT
    return _SMALLEST_TIER_CELL_COUNT // (max(column_count, 2) + _TARGET_COST_COLUMN_COUNT)


def has_spare_memory(tier: int, manifest: Manifest) -> bool:
    """Return whether a second set of weights fits beside the one under training."""
    return tier != TIERS[0] or manifest.shell_bounds[1] <= _SPARE_WEIGHT_COUNT


def collect_garbage() -> None:
    """Free reference cycles now. Their large arrays do not make Python's collector run sooner."""
    gc.collect()
    trim_heap()
