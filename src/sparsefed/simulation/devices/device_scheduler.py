"""Resumes a shard's devices when they are due."""

import heapq
from collections import deque
from collections.abc import Iterable, Sequence

from sparsefed.simulation.devices.device import SimulatedDevice
from sparsefed.simulation.devices.task_loop import TaskLoop


class DeviceScheduler:
    """Runs contacts in groups and in stages: a group checks in, then trains, then uploads.

    Requests then reach the gateways together and share their transactions and fsyncs. One contact
    after the other costs the cluster several times as much CPU (journal/simulator-speed.md).
    """

    def __init__(
        self, devices: Sequence[SimulatedDevice], task_loop: TaskLoop, group_size: int
    ) -> None:
        self._devices = devices
        self._task_loop = task_loop
        self._group_size = group_size
        self._queue: list[tuple[float, int]] = []
        self.acknowledged_count = 0
        self.reschedule()

    @property
    def due_time(self) -> float:
        return self._queue[0][0]

    def reschedule(self) -> None:
        """Read every device's `due_time` again, after it has changed outside `run_devices`."""
        self._queue = sorted((device.due_time, index) for index, device in enumerate(self._devices))

    def run_devices(self, end_time: float, window_start: float) -> None:
        """Run every step that is due before `end_time`."""
        if end_time <= window_start:
            return  # The clock passed this time while the shard had lost its lease.
        indices = []
        while self._queue and self.due_time < end_time:
            indices.append(heapq.heappop(self._queue)[1])
        self.acknowledged_count -= self._count_acknowledgements(indices)
        waiting = deque(self._devices[index] for index in indices)
        while waiting:
            connected = self._run_stage(waiting, end_time, window_start)
            while connected:
                connected = self._run_stage(connected, end_time, window_start)
        self.acknowledged_count += self._count_acknowledgements(indices)
        for index in indices:
            heapq.heappush(self._queue, (self._devices[index].due_time, index))

    def _run_stage(
        self, waiting: deque[SimulatedDevice], end_time: float, window_start: float
    ) -> deque[SimulatedDevice]:
        """Take devices from `waiting` until a group has open contacts, and return that group."""
        connected: deque[SimulatedDevice] = deque()

        def run_until_contact() -> None:
            while waiting:
                if (device := waiting.popleft()).run_steps(end_time, window_start):
                    connected.append(device)
                    return

        self._task_loop.run_tasks([run_until_contact] * min(self._group_size, len(waiting)))
        return connected

    def _count_acknowledgements(self, indices: Iterable[int]) -> int:
        return sum(self._devices[index].totals.acknowledged_count for index in indices)
