"""The real agent and runner, on simulated time."""

import contextlib
import dataclasses
import math
import socket

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.enrollment.exchange import RenewalFile
from sparsefed.device.enrollment.renewal import CredentialRenewal
from sparsefed.device.meter import write_first_meter
from sparsefed.device.privacy.allowance import write_first_allowance
from sparsefed.device.runner import Runner
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import Transport
from sparsefed.forecasting.forecaster import ModelSlice
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import Assignment
from sparsefed.protocol.serving import ServingAssignment
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.devices.device import ShardContext, SimulatedDevice
from sparsefed.simulation.devices.evaluated_device import ModelState
from sparsefed.simulation.devices.firmware import (
    SimulatedHost,
    TimedTrainer,
    create_defect,
    get_agent_type,
)
from sparsefed.simulation.devices.link import REQUEST_TIMEOUT_SECONDS, Link
from sparsefed.simulation.devices.power import InterruptibleStorage, PowerLoss, PowerSupply
from sparsefed.simulation.devices.prefetch import PrefetchingForecaster
from sparsefed.simulation.devices.recorder import DeviceRecorder
from sparsefed.simulation.devices.task_loop import SuspendableCall
from sparsefed.simulation.scenario.availability import Availability
from sparsefed.simulation.scenario.fleet import DeviceProfile, RandomStream, create_generator
from sparsefed.units import SECONDS_PER_DAY

_BOOT_SECONDS = 30.0


class FederatedDevice(SimulatedDevice):
    """Resumes the product's runner. Its faults happen in the socket and in the storage."""

    def __init__(
        self, context: ShardContext, profile: DeviceProfile, credential: Credential
    ) -> None:
        super().__init__(context, profile, credential)
        scenario = context.setup.scenario
        if scenario.privacy.is_unshared(profile.index):
            credential = dataclasses.replace(credential, sharing="none")
        self._credential = credential
        self._availability = Availability(
            scenario.fleet.availability,
            profile.events,
            create_generator(scenario.seed, RandomStream.AVAILABILITY, profile.index),
        )
        self._power = PowerSupply(scenario.fleet.reboots_per_day, self._generator, self.join_time)
        self._storage = InterruptibleStorage(self._power)
        self._link = Link(
            profile.link,
            self._generator,
            self._is_online,
            self._power.check_power,
            context.task_loop.wait_for_socket,
        )
        self._early_step = SuspendableCall()
        self._link.time = self.join_time
        self._recorder = DeviceRecorder(
            credential.device_number, self.totals, self._link, context.history, context.assignments
        )
        self._defect = create_defect(context.setup, profile)
        self._renewal_file = RenewalFile(MemoryStorage(), credential.secret, self._recorder)
        self._surge_reporter = self._create_surge_reporter(lambda: self._link.time)
        self._impact_reporter = None
        if scenario.training.control_share is not None and isinstance(self._model, BuiltInModel):
            self._impact_reporter = self._model.create_impact_reporter(
                lambda: self._count_arrived_rows(self._link.time), self._get_fleet_slice
            )
        self._contact_time = math.inf
        write_first_meter(self._storage, credential)
        write_first_allowance(self._storage, credential)
        self._boot()

    def run_steps(self, end_time: float, window_start: float) -> bool:
        self._link.window_start = window_start
        while self.due_time < end_time and not self._is_upload_late(end_time, window_start):
            if self._early_step.is_suspended:
                self._early_step.resume()
            else:
                self._run_step()
            if self._link.is_connected:
                return True
        return False

    @property
    def has_prefetched_contact(self) -> bool:
        return self._early_step.is_suspended

    def prefetch_contact(self, assignment: Assignment | None) -> None:
        time, self.prefetch_time = self.prefetch_time, math.inf
        while self.due_time <= time and self._is_idle():
            self._early_step.start(self._run_step)
        forecaster, is_suspended = self._forecaster, self._early_step.is_suspended
        if assignment and is_suspended and isinstance(forecaster, PrefetchingForecaster):
            input_noise, seed = (
                assignment.input_noise_percent / 100,
                self._agent.get_training_seed(),
            )
            forecaster.prefetch_batches(assignment.step_count, input_noise, seed)
            self._release_fits()

    def get_model_state(self, time: float) -> ModelState:
        """Its model has lattice indices, which are a fraction of the weights' bytes."""
        head, model, row_count = (
            self._agent.head,
            self._agent.model,
            self._count_readable_rows(time),
        )
        if not model.is_usable:
            return ModelState(None, row_count)
        lattice = head.get_lattice(model.published_version).copy()
        return ModelState((lattice, model.shell_count), row_count)

    def get_held_model(self) -> tuple[int, int]:
        return self._agent.model.version, self._agent.model.shell_count

    def reboot(self, time: float) -> None:
        self.totals.reboot_count += 1
        self._early_step.cancel()
        self._link.close_socket()
        self._link.advance_to(max(time, self._link.time) + _BOOT_SECONDS)
        self._boot()

    def wipe(self, time: float) -> None:
        self.shut_down()
        self._recorder.record_wipe(int(time // SECONDS_PER_DAY))
        self._storage.files.clear()
        self.reboot(time)

    def shut_down(self) -> None:
        self._early_step.cancel()
        self._link.close_socket()
        self._recorder.record_wire_bytes(self._link.take_wire_bytes())
        self._recorder.record_mass(self._agent.updates)

    def count_impact(self) -> None:
        if reporter := self._impact_reporter:
            self._link.advance_to(self._context.setup.end_time)
            reporter.replay_ended_days()
            self.totals.impact_sums = list(map(list, reporter.group_sums.values()))

    def _get_fleet_slice(self) -> ModelSlice | None:
        """Return the served weights, or in the group without a version those of the head."""
        head, model = self._agent.head, self._agent.model
        if model.assignment != ServingAssignment(0):
            return self._get_model_slice()
        return (head.get_weights(), head.shell_count) if head.is_usable else None

    def _get_trained_weights(self) -> NDArray[np.float32] | None:
        return self._agent.model.get_weights() if self._agent.model.is_usable else None

    def _run_step(self) -> None:
        link, recorder = self._link, self._recorder
        # A shard that the clock left behind continues at the present.
        link.advance_to(max(self.due_time, link.window_start))
        self._power.schedule_losses(link.time)
        try:
            self.due_time = self._host.boot_time + next(self._steps)
        except PowerLoss:
            self.reboot(link.time)
        recorder.record_saved_change(self._agent.updates)
        if not link.is_connected:
            recorder.record_wire_bytes(link.take_wire_bytes())
            self._release_fits()
        self._follow_schedule()
        if failure := recorder.cluster_failure:
            recorder.cluster_failure = None
            self._context.wait_for_cluster(failure)

    def _follow_schedule(self) -> None:
        """Once a contact has ended, discard what is left of its samples, and await the next."""
        contact_time = self._host.boot_time + self._runner.next_contact
        if self._runner.is_in_contact:
            self.prefetch_time = math.inf
        elif contact_time != self._contact_time:
            self._contact_time = self.prefetch_time = contact_time
            if isinstance(self._forecaster, PrefetchingForecaster):
                self._forecaster.discard_batches()

    def _is_idle(self) -> bool:
        """Return whether the next step depends on no window, up to its first socket."""
        has_contact = self._early_step.is_suspended or self._runner.is_in_contact
        return not (has_contact or self._link.is_connected or self._agent.updates.pending)

    def _create_socket(self, family: socket.AddressFamily) -> socket.socket:
        """An early step waits here for its window, unless the connection fails at once."""
        if self._early_step.can_suspend and self._is_online(self._link.time):
            self._early_step.suspend()
            self._link.advance_to(self._link.window_start)
        return self._link.create_socket(family)

    def _is_online(self, time: float) -> bool:
        return self._availability.is_online(time - self._context.setup.start_time)

    def _is_upload_late(self, end_time: float, window_start: float) -> bool:
        """An upload that cannot arrive within this window is left to the next one, once."""
        pending = self._agent.updates.pending
        if pending is None or self.due_time < window_start:
            return False
        return self.due_time + pending.size / self.profile.link.bytes_per_second >= end_time

    def _boot(self) -> None:
        """Build everything from the storage alone. The power can fail during that, too."""
        while True:
            self._power.is_on = True
            with contextlib.suppress(PowerLoss):
                return self._start_runner()

    def _start_runner(self) -> None:
        link, manifest = self._link, self._context.setup.manifest
        agent_type = get_agent_type(self._defect)
        self._agent = agent_type(self._credential, manifest, self._storage, self._recorder)
        self._agent.run_computation = self._context.task_loop.run_computation
        forecaster = self._forecaster = self._create_forecaster(lambda: link.time)
        self._host = SimulatedHost(
            link,
            self.profile.clock_skew_seconds,
            forecaster,
            self._surge_reporter,
            lambda: self._create_scorer(lambda: link.time),
            self._impact_reporter,
        )
        transport = Transport(
            self._credential.addresses,
            self._context.ssl_context,
            self._create_socket,
            link.start_request,
            REQUEST_TIMEOUT_SECONDS,
        )
        trainer = TimedTrainer(forecaster, link, self.profile.training_seconds, self._defect)
        seed = int(self._generator.integers(2**63))
        renewal = CredentialRenewal(self._agent, transport, self._renewal_file)
        self._runner = Runner(
            self._agent,
            transport,
            trainer,
            self._host,
            seed,
            renewal,
            random_source=self._generator.bytes,  # A run must be reproducible.
        )
        self._steps = self._runner.run()
        self.due_time, self._contact_time = link.time, math.inf
        self._follow_schedule()
