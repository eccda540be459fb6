"""Power losses of a simulated device, at persistent writes and at points of the protocol."""

import math
from collections.abc import Iterable

import numpy as np

from sparsefed.device.state.storage import MemoryStorage
from sparsefed.units import SECONDS_PER_DAY

# A contact has about this many writes and socket operations.
_POINTS_PER_CONTACT = 32


class PowerLoss(BaseException):
    """Unwinds the agent. It is not an `Exception`, so the agent cannot handle it."""


class PowerSupply:
    """Reboots arrive as a Poisson process, and then wait for a random point of activity.

    A device is idle nearly all day, so a reboot at its arrival time would test almost nothing.
    """

    def __init__(
        self, reboots_per_day: float, generator: np.random.Generator, start_time: float
    ) -> None:
        self._reboots_per_day = reboots_per_day
        self._generator = generator
        self._arrival_time = start_time + self._draw_gap_seconds()
        self._remaining_point_count: int | None = None
        self.is_on = True

    def schedule_losses(self, time: float) -> None:
        """Arm a reboot that has arrived by `time`. One that still waits fires at the next point."""
        if self._arrival_time > time:
            return
        self._arrival_time += self._draw_gap_seconds()
        is_waiting = self._remaining_point_count is not None
        self._remaining_point_count = (
            0 if is_waiting else int(self._generator.integers(_POINTS_PER_CONTACT))
        )

    def check_power(self) -> None:
        """Raise PowerLoss at the armed point, and at every later one until `is_on` is set."""
        if self._remaining_point_count == 0:
            self._remaining_point_count, self.is_on = None, False
        elif self._remaining_point_count is not None:
            self._remaining_point_count -= 1
        if not self.is_on:
            raise PowerLoss

    def _draw_gap_seconds(self) -> float:
        if self._reboots_per_day == 0:
            return math.inf
        return self._generator.exponential(SECONDS_PER_DAY / self._reboots_per_day)


class InterruptibleStorage(MemoryStorage):
    """Power can fail before a write, after it, or inside an append."""

    def __init__(self, power: PowerSupply) -> None:
        super().__init__()
        self._power = power

    def replace(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        self._power.check_power()
        super().replace(name, chunks)
        self._power.check_power()

    def append(self, name: str, data: bytes | bytearray) -> None:
        for half in (data[: len(data) // 2], data[len(data) // 2 :]):
            self._power.check_power()
            super().append(name, half)

    def delete(self, name: str) -> None:
        self._power.check_power()
        super().delete(name)
