"""What a shard needs from a simulated device, whichever way it trains."""

import dataclasses
import math
import ssl
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from sparsefed.access_point.surge_counter import SurgeCounter
from sparsefed.audit.history import HistoryWriter
from sparsefed.budget.plan import Plan
from sparsefed.device.serving.comparison import Scorer
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Rows
from sparsefed.forecasting.forecaster import Forecaster, ModelSlice
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import Assignment
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.devices.evaluated_device import EvaluatedDevice, ModelState
from sparsefed.simulation.devices.own_model import OwnModel
from sparsefed.simulation.devices.prefetch import AssignmentPredictor
from sparsefed.simulation.devices.surge_reporter import REPORTING_DEVICE_COUNT, SurgeReporter
from sparsefed.simulation.devices.task_loop import TaskLoop
from sparsefed.simulation.evaluation.results import DeviceTotals
from sparsefed.simulation.scenario.fleet import DeviceProfile, RandomStream, create_generator
from sparsefed.simulation.scenario.setup import RunSetup
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_DAY


@dataclass(frozen=True)
class ShardContext:
    """What the devices of one shard share."""

    setup: RunSetup
    plan: Plan
    ssl_context: ssl.SSLContext
    history: HistoryWriter
    task_loop: TaskLoop
    wait_for_cluster: Callable[[Exception], None]
    """Blocks, in real time, after a failure that the cluster caused."""
    assignments: AssignmentPredictor


class SimulatedDevice(ABC):
    """A device's data and schedule. The shard resumes it when the clock reaches `due_time`."""

    def __init__(
        self, context: ShardContext, profile: DeviceProfile, credential: Credential
    ) -> None:
        setup, scenario = context.setup, context.setup.scenario
        self.profile = profile
        self.device_id = credential.device_id
        self.telemetry = setup.telemetry.load_device(profile.index, profile.site_index)
        self.join_time = self.due_time = setup.start_time + profile.join_seconds
        self.prefetch_time = math.inf
        """That of the next contact, unless it is prefetched, or cannot be."""
        self.totals = DeviceTotals(
            profile.site,
            profile.tier,
            round(profile.link.bytes_per_second * 8 / 1000, 1),
            round(scenario.days - setup.get_day(self.join_time), 4),
            math.ceil(setup.end_time / SECONDS_PER_DAY) - int(self.join_time // SECONDS_PER_DAY),
            profile.is_faulty,
        )
        self._context = context
        self._generator = create_generator(scenario.seed, RandomStream.DEVICE_FAULTS, profile.index)
        rows = self._apply_clock_skew(self.telemetry)
        self._create_built_in_model = partial(
            BuiltInModel,
            scenario,
            setup.manifest,
            rows,
            self._count_readable_rows(math.inf),
            profile.tier,
        )
        self._model = (
            OwnModel(scenario, setup.manifest, rows)
            if scenario.model.factory
            else self._create_built_in_model()
        )

    @abstractmethod
    def run_steps(self, end_time: float, window_start: float) -> bool:
        """Run the steps that are due before `end_time`, up to one that leaves a contact open.

        Return True if it stopped at such a step.
        """

    @abstractmethod
    def get_held_model(self) -> tuple[int, int]:
        """Return the active version and shell count."""

    @abstractmethod
    def reboot(self, time: float) -> None:
        """Cut the power at `time`."""

    @abstractmethod
    def wipe(self, time: float) -> None:
        """Delete all state but the credential."""

    @abstractmethod
    def shut_down(self) -> None:
        """Record the final state."""

    @abstractmethod
    def _get_trained_weights(self) -> NDArray[np.float32] | None:
        """Return a copy of the active slice, or None without a trained model."""

    @property
    def has_prefetched_contact(self) -> bool:
        return False

    def prefetch_contact(self, assignment: Assignment | None) -> None:
        """Run the contact at `prefetch_time` up to its connection, and prepare `assignment`.

        Nothing but `run_steps` may change or read the device before that time.
        """
        self.prefetch_time = math.inf

    def create_evaluated_device(self) -> EvaluatedDevice:
        plan, profile = self._context.plan, self.profile
        period_seconds = (
            plan.tiers[profile.tier].later_period_seconds
            or plan.get_contact_slots(profile.tier) * plan.round_seconds
        )
        model = self._model if isinstance(self._model, OwnModel) else self._create_built_in_model
        return EvaluatedDevice(
            self.device_id, profile.site, profile.tier, self.telemetry, period_seconds / 2, model
        )

    def get_model_state(self, time: float) -> ModelState:
        return ModelState(self._get_model_slice(), self._count_readable_rows(time))

    def _release_fits(self) -> None:
        if isinstance(self._model, BuiltInModel):
            self._model.release_fits()

    def _get_model_slice(self) -> ModelSlice | None:
        weights = self._get_trained_weights()
        return None if weights is None else (weights, self.get_held_model()[1])

    def _create_forecaster(self, get_time: Callable[[], float]) -> Forecaster | OwnModel:
        return self._model.create_trainer(lambda: self._count_readable_rows(get_time()))

    def _create_scorer(self, get_time: Callable[[], float]) -> Scorer | None:
        if isinstance(model := self._model, OwnModel):
            return model.create_scorer(get_time() + self.profile.clock_skew_seconds)
        return model.create_scorer(lambda: self._count_arrived_rows(get_time()))

    def _create_surge_reporter(self, get_time: Callable[[], float]) -> SurgeReporter | None:
        scenario, manifest = self._context.setup.scenario, self._context.setup.manifest
        stride = math.ceil(scenario.fleet.device_count / REPORTING_DEVICE_COUNT)
        if not isinstance(model := self._model, BuiltInModel) or self.profile.index % stride:
            return None

        def get_telemetry() -> Telemetry:
            values = self.telemetry.values[: self._count_readable_rows(get_time())]
            return dataclasses.replace(self.telemetry, values=values)

        def predict_surges(rows: Rows) -> Surges:
            row_count = self._count_readable_rows(get_time())
            return model.predict_past_surges(self._get_model_slice(), rows, row_count)

        config = ForecasterConfig.from_manifest(manifest)
        counter = SurgeCounter(config, scenario.telemetry.false_alarms_per_day, storage=None)
        return SurgeReporter(counter, get_telemetry, predict_surges)

    def _count_readable_rows(self, time: float) -> int:
        has_full_history = self._context.setup.scenario.telemetry.full_history
        return self._count_arrived_rows(math.inf if has_full_history else time)

    def _count_arrived_rows(self, time: float) -> int:
        test_start_time = self._context.setup.telemetry.test_start_time
        return self.telemetry.count_rows_until(min(time, test_start_time))

    def _apply_clock_skew(self, telemetry: Telemetry) -> Telemetry:
        """Return `telemetry` with the timestamps of the device's own wall clock."""
        start_time = telemetry.start_time + self.profile.clock_skew_seconds
        return dataclasses.replace(telemetry, start_time=start_time)
