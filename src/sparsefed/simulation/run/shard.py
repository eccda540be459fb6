"""One process's share of the fleet."""

import math
import time
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from sparsefed.audit.collector import (
    ALL_DOWNLOADS,
    HistoryRecorder,
    collect_verdicts,
    read_cluster_state,
)
from sparsefed.audit.events import RunDescription
from sparsefed.audit.history import HistoryWriter
from sparsefed.budget.pace import Pace
from sparsefed.budget.plan import Plan
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import get_mode
from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.coordinator.impact.history import RETAINED_DAY_COUNT
from sparsefed.device.transport import StatusError, create_ssl_context
from sparsefed.protocol.credentials import Credential
from sparsefed.simulation.devices.device import ShardContext, SimulatedDevice
from sparsefed.simulation.devices.device_scheduler import DeviceScheduler
from sparsefed.simulation.devices.federated_device import FederatedDevice
from sparsefed.simulation.devices.local_device import LocalDevice
from sparsefed.simulation.devices.prefetch import AssignmentPredictor
from sparsefed.simulation.devices.task_loop import TaskLoop
from sparsefed.simulation.evaluation import results
from sparsefed.simulation.evaluation.quality import select_evaluated_devices
from sparsefed.simulation.run.daemon_call import start_daemon_call
from sparsefed.simulation.run.evaluation_queue import EvaluationQueue
from sparsefed.simulation.scenario.definition import FleetEvent
from sparsefed.simulation.scenario.fleet import DeviceProfile
from sparsefed.simulation.scenario.setup import RunSetup

_MAXIMUM_RETRY_SECONDS = 0.5
# A device that reads late, while another trains, can get a segment twice (a tail loss probe). On a
# smaller budget, those 800 bytes would change its assignments.
_MINIMUM_OVERLAP_DAILY_BYTES = 1_000_000


@dataclass(frozen=True)
class ShardAssignment:
    """`profiles` and `credentials` have one item for each device."""

    setup: RunSetup
    config: ClusterConfig
    plan: Plan
    shard_index: int
    shard_count: int
    profiles: list[DeviceProfile]
    credentials: list[Credential]
    output_directory: Path
    writes_forecasts: bool
    group_size: int
    """The most contacts that are open at a time."""
    timeout_seconds: float
    """The real time after which a silent cluster ends the run."""


class ShardProgress(NamedTuple):
    due_time: float
    """The shard has nothing to do before this time."""
    acknowledged_count: int


class Shard:
    """Runs the devices, and applies fleet events and evaluations between their steps."""

    def __init__(self, assignment: ShardAssignment, training_thread_count: int = 0) -> None:
        self._assignment = assignment
        setup = self._setup = assignment.setup
        self._client = create_operator_client(assignment.config, assignment.timeout_seconds)
        self._last_answer_time = -math.inf
        # If this run fails or writes no forecasts, a report must not find an earlier run's.
        for name in (results.RESULT_FILE_NAME, results.FORECASTS_FILE_NAME):
            (assignment.output_directory / name).unlink(missing_ok=True)
        self._history = HistoryWriter(assignment.output_directory, _describe_run(assignment))
        forecasts_path = assignment.output_directory / results.FORECASTS_FILE_NAME
        self._evaluations = EvaluationQueue(
            setup, forecasts_path if assignment.writes_forecasts else None
        )
        overlaps_training = setup.daily_bytes >= _MINIMUM_OVERLAP_DAILY_BYTES
        self._task_loop = TaskLoop(training_thread_count if overlaps_training else 0)
        self._assignments = AssignmentPredictor()
        self._devices = self._create_devices()
        self._scheduler = DeviceScheduler(
            self._devices, self._task_loop, assignment.group_size, overlaps_training
        )
        self._actions = self._list_actions()
        self._held_models: dict[float, list[results.HeldModel]] = {}
        self._usage: dict[float, tuple[int, int]] = {}
        for device in self._list_evaluated_devices():
            self._evaluations.add_device(device)

    def run_window(self, start_time: float, end_time: float) -> ShardProgress:
        """Do everything that is due before `end_time`, in the window from `start_time`."""
        while self._actions and self._actions[0][0] <= end_time:
            action_time, action = self._actions.popleft()
            self._scheduler.run_devices(action_time, start_time)
            action()
        self._scheduler.run_devices(end_time, start_time)
        action_time = self._actions[0][0] if self._actions else math.inf
        return ShardProgress(
            min(self._scheduler.due_time, action_time), self._scheduler.acknowledged_count
        )

    def prefetch_contacts(self, should_stop: Callable[[], bool]) -> None:
        """Use the time between two windows, until `should_stop` returns True."""
        if self._actions:  # The last one is at the run's end.
            assignment = self._assignments.predict_assignment()
            self._scheduler.prefetch_contacts(assignment, self._actions[0][0], should_stop)

    def record_history(self, record: HistoryRecorder) -> None:
        numbers = [credential.device_number for credential in self._assignment.credentials]
        record(self._history, self._client, numbers)

    def write_output(self, observes_cluster: bool, download_part: slice = ALL_DOWNLOADS) -> None:
        """End the run. Every shard of it must have run its last window."""
        numbers = [credential.device_number for credential in self._assignment.credentials]
        records = self._client.get_device_records(numbers)
        bounds, device_ids = self._setup.manifest.shell_bounds, self._setup.telemetry.device_ids
        # The cluster takes seconds to compute the versions, and so do the devices' residuals.
        read_state = partial(read_cluster_state, self._client, bounds, device_ids, download_part)
        cluster_state = start_daemon_call(read_state) if observes_cluster else None
        for device, record in zip(self._devices, records, strict=True):
            device.shut_down()
            if isinstance(device, FederatedDevice):
                device.count_impact()
            device.totals.is_quarantined = record.quarantine is not None
        claim = cluster_state.result() if cluster_state else None
        collect_verdicts(self._history, self._client)
        if claim:
            self._history.record_claim(claim)
        cluster = self._summarize_cluster() if observes_cluster else None
        self._history.close()
        self._client.close()
        results.write_result(self._assignment.output_directory, self._create_result(cluster))

    def _create_devices(self) -> list[SimulatedDevice]:
        assignment = self._assignment
        context = ShardContext(
            self._setup,
            assignment.plan,
            create_ssl_context(assignment.credentials[0].authority_certificate),
            self._history,
            self._task_loop,
            self._wait_for_cluster,
            self._assignments,
        )
        mode = get_mode(self._setup.settings.preset)
        device_type = FederatedDevice if mode.is_federated else LocalDevice
        devices = zip(assignment.profiles, assignment.credentials, strict=True)
        return [device_type(context, profile, credential) for profile, credential in devices]

    def _list_evaluated_devices(self) -> list[SimulatedDevice]:
        selected = set(select_evaluated_devices(self._setup.scenario))
        return [device for device in self._devices if device.profile.index in selected]

    def _list_actions(self) -> deque[tuple[float, Callable[[], None]]]:
        setup = self._setup
        actions: list[tuple[float, Callable[[], None]]] = [
            (setup.get_time(day), partial(self._evaluate, day))
            for day in setup.list_evaluation_days()
        ]
        actions += [
            (setup.get_time(event.at_day), partial(self._apply_event, event))
            for event in setup.scenario.fleet.events
            if event.kind != "outage"
        ]
        return deque(sorted(actions, key=lambda action: action[0]))

    def _wait_for_cluster(self, failure: Exception) -> None:
        """Block, in real time, until the cluster answers again.

        A backoff takes no real time here. Without this wait, devices would spend simulated days,
        and their budgets, on retries during an outage of a few seconds.
        """
        failure_time = time.monotonic()
        self._task_loop.wait_until_idle()
        if self._last_answer_time > failure_time:
            return  # Another device has waited since.
        if isinstance(failure, StatusError):
            time.sleep(min(failure.retry_seconds, _MAXIMUM_RETRY_SECONDS))
        self._client.get_device_records([self._assignment.credentials[0].device_number])
        self._last_answer_time = time.monotonic()

    def _apply_event(self, event: FleetEvent) -> None:
        event_time = self._setup.get_time(event.at_day)
        for device in self._devices:
            is_affected = any(event is candidate for candidate in device.profile.events)
            if is_affected and device.join_time <= event_time:
                (device.wipe if event.kind == "wipe" else device.reboot)(event_time)
        if event.kind == "wipe":
            collect_verdicts(self._history, self._client)
        self._scheduler.reschedule()

    def _evaluate(self, day: float) -> None:
        now = self._setup.get_time(day)
        self._evaluations.evaluate_devices(day)
        counts = Counter(
            (device.profile.tier, *device.get_held_model())
            for device in self._devices
            if device.join_time <= now
        )
        self._held_models[day] = [results.HeldModel(*key, count) for key, count in counts.items()]
        self._usage[day] = (
            sum(device.totals.wire_bytes for device in self._devices),
            self._scheduler.acknowledged_count,
        )

    def _summarize_cluster(self) -> results.ClusterSummary:
        records = self._client.list_versions()
        versions = [
            results.VersionSummary(self._setup.get_day(record.time), sum(record.moves.sizes))
            for record in records
        ]
        status = self._client.get_status()
        minimum_quorum = min((record.quorum for record in records if record.quorum), default=None)
        node_count = len(self._assignment.config.nodes)
        has_groups = status.settings.control_share is not None
        impact = self._client.get_impact(RETAINED_DAY_COUNT) if has_groups else None
        return results.ClusterSummary(
            node_count, status.aborted_count, versions, minimum_quorum, status.rollouts, impact
        )

    def _create_result(self, cluster: results.ClusterSummary | None) -> results.ShardResult:
        scenario, plan = self._setup.scenario, self._assignment.plan
        return results.ShardResult(
            seed=scenario.seed,
            days=scenario.days,
            preset=scenario.training.preset,
            parameter_count=self._setup.manifest.parameter_count,
            daily_bytes=self._setup.daily_bytes,
            plan=plan,
            devices=[device.totals for device in self._devices],
            held_models=self._held_models,
            quality=self._evaluations.finish_evaluations(),
            cluster=cluster,
            shard_index=self._assignment.shard_index,
            shard_count=self._assignment.shard_count,
            usage=self._usage,
            scenario=msgspec.to_builtins(scenario, str_keys=True),
        )


def _describe_run(assignment: ShardAssignment) -> RunDescription:
    setup = assignment.setup
    fast_plan = create_plan(setup.manifest, setup.settings, {}, pace=Pace.FAST)
    return RunDescription(
        setup.manifest.shell_bounds,
        setup.daily_bytes if get_mode(setup.settings.preset).has_budget else None,
        setup.settings.quorum,
        assignment.shard_index,
        assignment.shard_count,
        tuple(shell.upload_bytes for shell in assignment.plan.shells),
        tuple(shell.upload_bytes for shell in fast_plan.shells),
        setup.settings.privacy_epsilon,
        setup.settings.is_privacy_yearly,
    )
