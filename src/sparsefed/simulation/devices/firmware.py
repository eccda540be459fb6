"""What surrounds the agent on a simulated device: its clocks, its training speed, its defects."""

import dataclasses
from collections.abc import Callable
from enum import Enum, auto

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.trainer import Trainer
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.protocol.messages import Reply
from sparsefed.simulation.devices.link import Link

_UNCLIPPED_NORM_FACTOR = 1_000


class Defect(Enum):
    NAN = auto()
    """Training produces NaN."""
    HUGE = auto()
    """Training produces huge noise, which the agent clips to the largest norm that is accepted."""
    UNCLIPPED = auto()
    """Like HUGE, but the agent sends the noise without clipping it."""


class SimulatedHost(Host):
    """One boot. Its wall clock is off by `skew_seconds`."""

    def __init__(self, link: Link, skew_seconds: float, forecaster: Forecaster) -> None:
        self._link = link
        self._forecaster = forecaster
        self._skew_seconds = skew_seconds
        self.boot_time = link.time

    def get_uptime(self) -> float:
        return self._link.time - self.boot_time

    def get_wall_time(self) -> float:
        return self._link.time + self._skew_seconds

    def has_training_data(self) -> bool:
        return self._forecaster.has_training_data()


class TimedTrainer:
    """Charges simulated time for each step of `trainer`: `training_seconds` for all of them."""

    def __init__(
        self, trainer: Trainer, link: Link, training_seconds: float, defect: Defect | None
    ) -> None:
        self._trainer = trainer
        self._link = link
        self._training_seconds = training_seconds
        self._defect = defect

    def train(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        def start_step() -> bool:
            if not should_continue():
                return False
            self._link.advance_time(self._training_seconds / step_count)
            return True

        self._link.check_power()
        has_data = self._trainer.train(
            weights, shell_count, step_count, learning_rate, seed, start_step
        )
        generator = self._link.generator
        if self._defect is Defect.NAN:
            weights[generator.integers(len(weights))] = np.nan
        elif self._defect is not None:
            weights += generator.standard_normal(len(weights), np.float32)
        return has_data

    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> float | None:
        return self._trainer.measure_error_ratio(weights, shell_count)


class UnclippedAgent(Agent):
    """Ignores the coordinator's bound on the norm of an update."""

    def train(self, trainer: Trainer, reply: Reply, should_continue: Callable[[], bool]) -> None:
        if reply.assignment is not None:
            norm_bound = reply.assignment.norm_bound * _UNCLIPPED_NORM_FACTOR
            assignment = dataclasses.replace(reply.assignment, norm_bound=norm_bound)
            reply = dataclasses.replace(reply, assignment=assignment)
        super().train(trainer, reply, should_continue)
