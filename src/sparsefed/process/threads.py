"""Threads for independent NumPy operations, which release the GIL. A process has none by default.

BLAS's own threads spin while they wait, which is slow when processes share cores, and their number
changes the rounding. Here the caller defines the parts, so results do not depend on the count.
"""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, TypeVar

if TYPE_CHECKING:
    from concurrent.futures import Executor

Part = TypeVar("Part")
Result = TypeVar("Result")

_MAXIMUM_THREAD_COUNT = 12  # More would mostly wait for the GIL.

_executor: "Executor | None" = None
_thread_count = 1


def set_thread_count(thread_count: int) -> None:
    """Let `process_parts` use up to `thread_count` threads, the caller's included."""
    from concurrent.futures import ThreadPoolExecutor  # An agent has no memory to spare for it.

    global _executor, _thread_count
    thread_count = min(max(thread_count, 1), _MAXIMUM_THREAD_COUNT)
    _executor = ThreadPoolExecutor(thread_count - 1) if thread_count > 1 else None
    _thread_count = thread_count


def process_parts(process_part: Callable[[Part], Result], parts: Sequence[Part]) -> list[Result]:
    """Return each part's result. The calls have any order, and must not call this function."""
    remaining_parts, results = enumerate(parts), {}

    def process_remaining() -> None:
        for index, part in remaining_parts:
            results[index] = process_part(part)

    worker_count = min(_thread_count, len(parts)) - 1
    futures = [_executor.submit(process_remaining) for _ in range(worker_count) if _executor]
    try:
        process_remaining()
    finally:
        for future in futures:
            if not future.cancel():  # On a busy machine, a thread may not have started yet.
                future.result()
    return [results[index] for index in range(len(parts))]
