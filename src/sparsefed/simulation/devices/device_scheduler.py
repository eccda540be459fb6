"""Resumes a shard's devices when they are due."""

import heapq
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter

from sparsefed.protocol.messages import Assignment
from sparsefed.simulation.devices.device import SimulatedDevice
from sparsefed.simulation.devices.task_loop import TaskLoop

_PREFETCHED_DEVICE_COUNT = 32  # The samples of each take about 1 MB, and a fit 4 MB.


class DeviceScheduler:
    """Runs contacts in groups and in stages: a group checks in, then trains, then uploads.

    Requests then reach the gateways together and share their transactions and fsyncs. One contact
    after the other costs the cluster several times as much CPU (journal/simulator-speed.md).
    With `overlaps_training`, a device trains as soon as it has its reply, and otherwise once the
    whole group has. If the task loop has threads, there are no stages, and the widest devices start
    first.
    """

    def __init__(
        self,
        devices: Sequence[SimulatedDevice],
        task_loop: TaskLoop,
        group_size: int,
        overlaps_training: bool,
    ) -> None:
        self._overlaps_training = overlaps_training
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

        def run_steps(device: SimulatedDevice) -> bool:
            return device.run_steps(end_time, window_start)

        def check_in_and_train(device: SimulatedDevice) -> bool:
            if not run_steps(device):
                return False
            self._task_loop.wait_for_ready_tasks()
            return run_steps(device)

        def run_all_steps(device: SimulatedDevice) -> bool:
            while run_steps(device):
                pass
            return False

        indices = []
        while self._queue and self.due_time < end_time:
            indices.append(heapq.heappop(self._queue)[1])
        self.acknowledged_count -= self._count_acknowledgements(indices)
        run_first_stage = check_in_and_train if self._overlaps_training else run_steps
        if self._task_loop.has_threads:
            indices.sort(key=lambda index: -self._devices[index].profile.tier)
            run_first_stage = run_all_steps
        waiting = deque(self._devices[index] for index in indices)
        while waiting:
            connected = self._run_stage(waiting, run_first_stage)
            while connected:
                connected = self._run_stage(connected, run_steps)
        self.acknowledged_count += self._count_acknowledgements(indices)
        for index in indices:
            heapq.heappush(self._queue, (self._devices[index].due_time, index))

    def prefetch_contacts(
        self, assignment: Assignment | None, end_time: float, should_stop: Callable[[], bool]
    ) -> None:
        """Prepare the earliest contacts before `end_time`, until `should_stop` returns True."""
        count = _PREFETCHED_DEVICE_COUNT - sum(x.has_prefetched_contact for x in self._devices)
        for device in heapq.nsmallest(count, self._devices, attrgetter("prefetch_time")):
            if device.prefetch_time >= end_time or should_stop():
                break
            device.prefetch_contact(assignment)
        self.reschedule()

    def _run_stage(
        self, waiting: deque[SimulatedDevice], run_steps: Callable[[SimulatedDevice], bool]
    ) -> deque[SimulatedDevice]:
        """Take devices from `waiting` until a group has open contacts, and return that group."""
        connected: deque[SimulatedDevice] = deque()

        def run_until_contact() -> None:
            while waiting:
                if run_steps(device := waiting.popleft()):
                    connected.append(device)
                    return

        self._task_loop.run_tasks([run_until_contact] * min(self._group_size, len(waiting)))
        return connected

    def _count_acknowledgements(self, indices: Iterable[int]) -> int:
        return sum(self._devices[index].totals.acknowledged_count for index in indices)
