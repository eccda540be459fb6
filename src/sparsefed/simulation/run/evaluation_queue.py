"""Evaluates a shard's devices in another process, while the rounds continue.

Theory of operation: rounds are serial, and leave cores idle at each request and each merge. No
round depends on an evaluation, so the shard only queues copies of its devices' lattices. A thread
passes them, in order, to a child process. The shard waits if the queued bytes exceed a limit, and
for the sums at the end. An own model has local state, so it is evaluated at once, in the shard.
"""

import queue
import threading
from collections import deque
from concurrent.futures import Future
from operator import methodcaller
from pathlib import Path
from typing import Any

import xxhash

from sparsefed.process.worker_pool import WorkerPool
from sparsefed.simulation.devices.device import SimulatedDevice
from sparsefed.simulation.evaluation.quality import (
    QualityRecorder,
    QualitySums,
    select_forecast_devices,
)
from sparsefed.simulation.run.evaluator import Evaluator
from sparsefed.simulation.scenario.setup import RunSetup

_MAXIMUM_QUEUED_BYTES = 128 << 20


class EvaluationQueue:
    """`forecasts_path` gets the forecasts of the final models."""

    def __init__(self, setup: RunSetup, forecasts_path: Path | None) -> None:
        self._setup, self._forecasts_path = setup, forecasts_path
        fleet = setup.telemetry
        self._evaluator = Evaluator(
            QualityRecorder(setup.scenario, fleet.test_start_time, fleet.compute_gain_scale()),
            setup.manifest,
        )
        self._process: _EvaluatorProcess | None = None
        self._digests: dict[SimulatedDevice, bytes | None] = {}
        """Of each device's last evaluated weights."""

    def add_device(self, device: SimulatedDevice) -> None:
        if self._process is None and self._setup.scenario.model.factory is None:
            self._process = _EvaluatorProcess(self._evaluator)
        self._digests[device] = None
        self._submit_call(methodcaller("add_device", device.create_evaluated_device()))

    def evaluate_devices(self, day: float) -> None:
        """Evaluate the weights that the devices hold now, which is `day` days after the start."""
        scenario = self._setup.scenario
        forecast_indices = set(select_forecast_devices(scenario) if self._forecasts_path else ())
        if day == scenario.days and self._process:
            self._process.submit_next_call(methodcaller("use_threads"))
        for device, last_digest in self._digests.items():
            state = device.get_model_state(self._setup.get_time(day))
            weights = state.model[0].data if state.model else None
            digest = None if weights is None else xxhash.xxh3_128_digest(weights)
            self._digests[device] = digest
            if day == scenario.days:
                writes_forecasts = device.profile.index in forecast_indices
                call = methodcaller("record_final", day, device.device_id, state, writes_forecasts)
            elif digest == last_digest and scenario.model.factory is None:
                call, weights = methodcaller("repeat_quality", day, device.device_id), None
            else:
                call = methodcaller("record_quality", day, device.device_id, state)
            self._submit_call(call, 0 if weights is None else weights.nbytes)

    def finish_evaluations(self) -> QualitySums:
        """Wait for all evaluations, and end the process."""
        call = methodcaller("finish_evaluations", self._forecasts_path)
        sums: QualitySums = (
            self._process.finish_calls(call) if self._process else self._evaluator(call)
        )
        return sums

    def _submit_call(self, call: methodcaller, byte_count: int = 0) -> None:
        if self._process:
            self._process.submit_call(call, byte_count)
        else:
            self._evaluator(call)


class _EvaluatorProcess:
    """Its thread is a daemon, unlike an executor's, so that an interrupt need not wait for it."""

    def __init__(self, evaluator: Evaluator) -> None:
        self._pool = WorkerPool(1, "evaluator", evaluator)
        self._calls: queue.SimpleQueue[tuple[methodcaller, Future[Any]] | None] = (
            queue.SimpleQueue()
        )
        self._next_calls: deque[methodcaller] = deque()
        self._unfinished: deque[tuple[Future[Any], int]] = deque()
        self._queued_bytes = 0
        threading.Thread(target=self._forward_calls, name="evaluations", daemon=True).start()
        self.submit_call(methodcaller("configure_process"), 0)

    def submit_call(self, call: methodcaller, byte_count: int) -> None:
        """Raise the error of any earlier call."""
        self._calls.put((call, future := Future[Any]()))
        self._unfinished.append((future, byte_count))
        self._queued_bytes += byte_count
        while len(self._unfinished) > 1 and (
            self._queued_bytes > _MAXIMUM_QUEUED_BYTES or self._unfinished[0][0].done()
        ):
            self._wait_for_oldest()

    def submit_next_call(self, call: methodcaller) -> None:
        """Put `call` before all calls that have not started."""
        self._next_calls.append(call)

    def finish_calls(self, last_call: methodcaller) -> Any:
        """Return the result of `last_call`."""
        with self._pool:
            self.submit_call(last_call, 0)
            self._calls.put(None)
            return [self._wait_for_oldest() for _ in range(len(self._unfinished))][-1]

    def _wait_for_oldest(self) -> Any:
        future, byte_count = self._unfinished.popleft()
        self._queued_bytes -= byte_count
        return future.result()

    def _forward_calls(self) -> None:
        for call, future in iter(self._calls.get, None):
            try:
                while self._next_calls:
                    self._pool.call_workers({0: self._next_calls.popleft()})
                future.set_result(self._pool.call_workers({0: call})[0])
            except Exception as error:
                future.set_exception(error)
                return
