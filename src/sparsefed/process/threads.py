"""Threads for independent NumPy operations, which release the GIL. A process has none by default.

BLAS's own threads spin while they wait, which is slow when processes share cores, and their number
changes the rounding. Here the caller defines the parts, so results do not depend on the count.
"""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, TypeVar

if TYPE_CHECKING:
    from concurrent.futures import Executor

Part = TypeVar("Part")

_executor: "Executor | None" = None
_thread_count = 1


def set_thread_count(thread_count: int) -> None:
    """Let `process_parts` use up to `thread_count` threads, the caller's included."""
    from concurrent.futures import ThreadPoolExecutor  # An agent has no memory to spare for it.

    global _executor, _thread_count
    _executor = ThreadPoolExecutor(thread_count - 1) if thread_count > 1 else None
    _thread_count = thread_count


def process_parts(process_part: Callable[[Part], object], parts: Sequence[Part]) -> None:
    """Call `process_part` for each of `parts`, in any order. It must not call this function."""
    remaining_parts = iter(parts)

    def process_remaining() -> None:
        for part in remaining_parts:
            process_part(part)

    worker_count = min(_thread_count, len(parts)) - 1
    futures = [_executor.submit(process_remaining) for _ in range(worker_count) if _executor]
    try:
        process_remaining()
    finally:
        for future in futures:
            if not future.cancel():  # On a busy machine, a thread may not have started yet.
                future.result()
