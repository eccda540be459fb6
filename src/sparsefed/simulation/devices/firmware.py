"""What surrounds the agent on a simulated device: its clocks, its training speed, its defects."""

import dataclasses
import math
from collections.abc import Callable
from enum import Enum, auto
from functools import partial

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.serving.comparison import Scorer
from sparsefed.device.trainer import Trainer, set_input_noise
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.protocol.impact import ImpactCounts
from sparsefed.protocol.messages import Reply
from sparsefed.protocol.surges import SurgeCounts
from sparsefed.simulation.devices.impact_reporter import ImpactReporter
from sparsefed.simulation.devices.link import Link
from sparsefed.simulation.devices.own_model import OwnModel
from sparsefed.simulation.devices.surge_reporter import SurgeReporter
from sparsefed.simulation.scenario.fleet import DeviceProfile
from sparsefed.simulation.scenario.setup import RunSetup

_UNCLIPPED_NORM_FACTOR = 1_000
# An update carries only the largest values of a change, so the change must exceed the bound.
_CHANGE_NORM_FACTOR = 4


class DefectKind(Enum):
    NAN = auto()
    """Training produces NaN."""
    HUGE = auto()
    """Training produces huge noise, which the agent clips to the largest norm that is accepted."""
    UNCLIPPED = auto()
    """Like HUGE, but the agent sends the noise without clipping it."""
    SIGN_FLIP = auto()
    """Training moves the weights the wrong way, far enough for an update at the norm bound."""
    CONSTANT = auto()
    """Training makes the same change on every device and in every round, also that far."""


_MIXED_KINDS = (DefectKind.NAN, DefectKind.HUGE, DefectKind.UNCLIPPED)


@dataclasses.dataclass(frozen=True)
class Defect:
    """A fault of one device's training between two Unix times."""

    kind: DefectKind
    start_time: float
    end_time: float
    norm_bound: float

    def corrupt_change(
        self, change: NDArray[np.float32], generator: np.random.Generator
    ) -> NDArray[np.float32]:
        """Return what the device produces instead of the trained `change`, which it may modify."""
        change_norm = _CHANGE_NORM_FACTOR * self.norm_bound
        if self.kind is DefectKind.NAN:
            change[generator.integers(len(change))] = np.nan
        elif self.kind is DefectKind.SIGN_FLIP:
            change *= -change_norm / (float(np.linalg.norm(change)) or 1.0)
        elif self.kind is DefectKind.CONSTANT:
            change = np.random.default_rng(0).standard_normal(len(change), np.float32)
            change *= change_norm / math.sqrt(len(change))
        else:
            change += generator.standard_normal(len(change), np.float32)
        return change


def create_defect(setup: RunSetup, profile: DeviceProfile) -> Defect | None:
    if not profile.is_faulty:
        return None
    fleet = setup.scenario.fleet
    if fleet.faulty_kind == "mixed":
        kind = _MIXED_KINDS[profile.index % len(_MIXED_KINDS)]
    else:
        kind = DefectKind[fleet.faulty_kind.upper()]
    return Defect(
        kind,
        setup.get_time(fleet.faulty_start_day),
        setup.get_time(fleet.faulty_end_day or math.inf),
        setup.create_fleet_plan().recipe.norm_bound,
    )


class SimulatedHost(Host):
    """One boot. Its wall clock is off by `skew_seconds`."""

    def __init__(
        self,
        link: Link,
        skew_seconds: float,
        forecaster: Forecaster | OwnModel,
        surge_reporter: SurgeReporter | None,
        create_scorer: Callable[[], Scorer | None],
        impact_reporter: ImpactReporter | None,
    ) -> None:
        self._create_scorer, self._impact_reporter = create_scorer, impact_reporter
        self._surge_reporter = surge_reporter
        self._link = link
        self._forecaster = forecaster
        self._skew_seconds = skew_seconds
        self.boot_time = link.time

    def get_uptime(self) -> float:
        return self._link.time - self.boot_time

    def get_wall_time(self) -> float:
        return self._link.time + self._skew_seconds

    def wait_for_late_packets(self, seconds: float) -> None:
        """The simulated link has none, and a sleep would block every device of the shard."""

    def has_training_data(self) -> bool:
        return self._forecaster.has_training_data()

    def get_surge_counts(self) -> SurgeCounts | None:
        return self._surge_reporter.get_counts() if self._surge_reporter else None

    def create_scorer(self) -> Scorer | None:
        return self._create_scorer()

    def list_impact_counts(self) -> tuple[ImpactCounts, ...]:
        return self._impact_reporter.list_counts() if self._impact_reporter else ()

    def record_impact_group(self, group: int, sent_counts: tuple[ImpactCounts, ...]) -> None:
        if self._impact_reporter:
            self._impact_reporter.receive_reply(group, sent_counts)

    def record_surge_threshold(self, threshold: float | None) -> None:
        if self._surge_reporter:
            self._surge_reporter.fleet_threshold = threshold


class TimedTrainer:
    """Charges simulated time for each step of `trainer`: `training_seconds` for all of them."""

    def __init__(
        self, trainer: Trainer, link: Link, training_seconds: float, defect: Defect | None
    ) -> None:
        self._trainer = trainer
        self._link = link
        self._training_seconds = training_seconds
        self._defect = defect
        if isinstance(trainer, Forecaster):  # The agent then builds the weights once for a report.
            self.prepare_error_ratio = trainer.prepare_error_ratio
            self.ignores_seeded_shells = trainer.ignores_seeded_shells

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
        defect = self._defect
        is_defective = defect is not None and defect.start_time <= self._link.time < defect.end_time
        base = weights.copy() if is_defective else None
        has_data = self._trainer.train(
            weights, shell_count, step_count, learning_rate, seed, start_step
        )
        if defect is not None and base is not None:
            weights[:] = base + defect.corrupt_change(weights - base, self._link.generator)
        return has_data

    def set_input_noise(self, input_noise: float) -> None:
        set_input_noise(self._trainer, input_noise)

    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> float | None:
        return self._trainer.measure_error_ratio(weights, shell_count)

    def measure_regression_ratio(
        self, weights: NDArray[np.float32], shell_count: int
    ) -> float | None:
        measure_ratio = getattr(self._trainer, "measure_regression_ratio", None)
        return None if measure_ratio is None else measure_ratio(weights, shell_count)


class SimulatedAgent(Agent):
    """Passes each training to `run_computation`, so that a shard's devices can train at once."""

    run_computation: Callable[[Callable[[], None]], None]

    def train(self, trainer: Trainer, reply: Reply, should_continue: Callable[[], bool]) -> None:
        self.run_computation(partial(super().train, trainer, reply, should_continue))


class UnclippedAgent(SimulatedAgent):
    """Ignores the coordinator's bound on the norm of an update."""

    def train(self, trainer: Trainer, reply: Reply, should_continue: Callable[[], bool]) -> None:
        if reply.assignment is not None:
            norm_bound = reply.assignment.norm_bound * _UNCLIPPED_NORM_FACTOR
            assignment = dataclasses.replace(reply.assignment, norm_bound=norm_bound)
            reply = dataclasses.replace(reply, assignment=assignment)
        super().train(trainer, reply, should_continue)


def get_agent_type(defect: Defect | None) -> type[SimulatedAgent]:
    return UnclippedAgent if defect and defect.kind is DefectKind.UNCLIPPED else SimulatedAgent
