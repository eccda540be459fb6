"""What a shard needs from a simulated device, whichever way it trains."""

import dataclasses
import math
import ssl
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from sparsefed.audit.history import HistoryWriter
from sparsefed.budget.plan import Plan
from sparsefed.forecasting.factory import create_forecaster
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.forecasting.surge.onsets import Mask
from sparsefed.protocol.credentials import Credential
from sparsefed.simulation.devices.cleaned_views import CleanedViews
from sparsefed.simulation.devices.task_loop import TaskLoop
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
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
        self._views = CleanedViews(
            self._apply_clock_skew(self.telemetry), self._count_readable_rows(math.inf)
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
        """Return the active slice, or None without a trained model."""

    def create_predictor(self, time: float, uses_model: bool = True) -> DevicePredictor:
        """Return the device's outputs, with its weights and all local fits as of `time`."""
        weights = self._get_trained_weights() if uses_model else None
        model = None if weights is None else (weights, self.get_held_model()[1])
        manifest, row_count = self._context.setup.manifest, self._count_readable_rows(time)
        fitted_history = self._read_telemetry(time)
        fitted_forecaster = create_forecaster(manifest, lambda: fitted_history)
        guard = fitted_forecaster.fit_guard(model)
        section = self._context.setup.scenario.telemetry

        def generate_forecasters(origin_rows: Rows) -> Iterator[tuple[Mask, Forecaster, Telemetry]]:
            for mask, history, view in self._views.generate_views(row_count, origin_rows):
                forecaster = fitted_forecaster
                if not np.array_equal(history.values, fitted_history.values, equal_nan=True):
                    forecaster = create_forecaster(manifest, partial(dataclasses.replace, history))
                yield mask, forecaster, view

        def predict(origin_rows: Rows) -> Floats:
            forecasts = np.empty(len(origin_rows), np.float32)
            for mask, forecaster, view in generate_forecasters(origin_rows):
                candidates = forecaster.predict_candidates(model, view, origin_rows[mask])
                forecasts[mask] = guard.mix_candidates(candidates)
            return forecasts

        def predict_surges(origin_rows: Rows) -> Surges:
            surges = Surges.from_prior(len(origin_rows))
            for mask, forecaster, view in generate_forecasters(origin_rows):
                classifier = forecaster.fit_surge_classifier(model, section.surge_margin)
                part = forecaster.predict_surges(
                    model, classifier, view, origin_rows[mask], section.false_alarms_per_day
                )
                surges.probabilities[mask], surges.flags[mask] = part.probabilities, part.flags
            return surges

        return DevicePredictor(predict, predict_surges)

    def _create_forecaster(self, get_time: Callable[[], float]) -> Forecaster:
        manifest = self._context.setup.manifest
        return create_forecaster(manifest, lambda: self._read_telemetry(get_time()))

    def _read_telemetry(self, time: float) -> Telemetry:
        return self._views.get_history(self._count_readable_rows(time))

    def _count_readable_rows(self, time: float) -> int:
        test_start_time = self._context.setup.telemetry.test_start_time
        if self._context.setup.scenario.telemetry.full_history:
            time = test_start_time
        return self.telemetry.count_rows_until(min(time, test_start_time))

    def _apply_clock_skew(self, telemetry: Telemetry) -> Telemetry:
        """Return `telemetry` with the timestamps of the device's own wall clock."""
        start_time = telemetry.start_time + self.profile.clock_skew_seconds
        return dataclasses.replace(telemetry, start_time=start_time)
