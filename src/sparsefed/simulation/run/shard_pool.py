"""Shards in child processes."""

import gc
import math
from collections.abc import Callable, Sequence
from functools import partial
from operator import methodcaller
from typing import Any

from sparsefed.audit.collector import HistoryRecorder
from sparsefed.process.allocator import retain_freed_memory
from sparsefed.process.cores import count_usable_cores
from sparsefed.process.threads import set_thread_count
from sparsefed.process.worker_pool import WorkerPool
from sparsefed.simulation.run.shard import Shard, ShardAssignment, ShardProgress


class _ShardServer:
    """Creates a shard from the first request, and applies the others to it.

    A `partial` is a part of the audit, which follows the run and reuses the shard's memory.
    """

    def __init__(self, shard_count: int) -> None:
        self._shard_count = shard_count
        self._shard: Shard | None = None

    def __call__(self, request: "ShardAssignment | methodcaller | partial[Any]") -> Any:
        if isinstance(request, ShardAssignment):
            retain_freed_memory()
            set_thread_count(self._choose_thread_count(request))
            self._shard = Shard(request)
            return None
        if not isinstance(request, partial):
            return request(self._shard)
        if self._shard:
            self._shard = None
            gc.collect()
        return request()

    def use_idle_time(self, has_request: Callable[[], bool]) -> None:
        if self._shard:
            self._shard.prefetch_contacts(has_request)

    def _choose_thread_count(self, assignment: ShardAssignment) -> int:
        """Share the cores among the shards that train at once. The widest device finishes last."""
        busy_share = min(assignment.plan.cohort_size / assignment.shard_count, 1)
        core_count = count_usable_cores()
        return math.ceil(2 * core_count / max(busy_share * self._shard_count, 2)) - 1


class ShardPool(WorkerPool):
    """Drives several shards like one. They import their modules while the caller continues."""

    def __init__(self, shard_count: int) -> None:
        super().__init__(shard_count, "shard", _ShardServer(shard_count))
        self._progress = dict.fromkeys(range(shard_count), ShardProgress(-math.inf, 0))

    def assign_shards(self, assignments: Sequence[ShardAssignment]) -> None:
        self.call_workers(dict(enumerate(assignments)))

    def run_window(self, start_time: float, end_time: float) -> int:
        """Run the shards that are due. Return the number of updates acknowledged so far."""
        due = [index for index, shard in self._progress.items() if shard.due_time <= end_time]
        request = methodcaller("run_window", start_time, end_time)
        self._progress |= self.call_workers(dict.fromkeys(due, request))
        return sum(progress.acknowledged_count for progress in self._progress.values())

    def record_history(self, record: HistoryRecorder) -> None:
        self.call_workers(dict.fromkeys(self._progress, methodcaller("record_history", record)))

    def write_output(self) -> None:
        """End the run of every shard. The first one also records the cluster's state."""
        self.call_workers({i: methodcaller("write_output", i == 0) for i in self._progress})
