"""Draws the samples of a device's next contact while its shard waits for the next window.

Theory of operation: at the default size, the fit and the samples take over half of an update, and
depend on no weights. They are a function of the row count, the seed and two values of the
assignment. A shard predicts those, and the contact uses the samples only if all of them match. A
wrong prediction therefore costs CPU time, but changes no result.
"""

from collections.abc import Callable
from typing import NamedTuple

from sparsefed.forecasting.forecaster import Forecaster, TrainingBatches
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.messages import Action, Assignment, CheckIn, Reply
from sparsefed.telemetry.measurements import Telemetry

_RECENT_REPLY_COUNT = 16
# With fewer assignments, the unused samples would cost more than the others save.
_MINIMUM_ASSIGNMENT_SHARE = 0.6


class AssignmentPredictor:
    """Expects the last assignment of a shard again, if most of its recent check-ins got one."""

    def __init__(self) -> None:
        self._assignment: Assignment | None = None
        self._share = 1.0

    def record_reply(self, check_in: CheckIn, reply: Reply) -> None:
        if check_in.pending is None and reply.action is not Action.CHECK_IN:
            self._assignment = reply.assignment or self._assignment
            self._share += (bool(reply.assignment) - self._share) / _RECENT_REPLY_COUNT

    def predict_assignment(self) -> Assignment | None:
        return self._assignment if self._share >= _MINIMUM_ASSIGNMENT_SHARE else None


class BatchKey(NamedTuple):
    row_count: int
    step_count: int
    input_noise: float
    seed: int


class PrefetchingForecaster(Forecaster):
    """`get_history` returns the cleaned rows for a row count."""

    def __init__(
        self,
        manifest: Manifest,
        get_history: Callable[[int], Telemetry],
        get_row_count: Callable[[], int],
    ) -> None:
        super().__init__(manifest, self.get_telemetry)
        self._get_history, self._get_row_count = get_history, get_row_count
        self._prefetched_batches: dict[BatchKey, TrainingBatches | None] = {}

    def get_telemetry(self) -> Telemetry:
        return self._get_history(self._get_row_count())

    def prefetch_batches(self, step_count: int, input_noise: float, seed: int) -> None:
        key = BatchKey(self._get_row_count(), step_count, input_noise, seed)
        self._prefetched_batches = {key: super().draw_batches(step_count, input_noise, seed)}

    def discard_batches(self) -> None:
        self._prefetched_batches = {}

    def draw_batches(
        self, step_count: int, input_noise: float, seed: int
    ) -> TrainingBatches | None:
        key = BatchKey(self._get_row_count(), step_count, input_noise, seed)
        batches = self._prefetched_batches.pop(key, None)  # Training consumes them.
        return batches or super().draw_batches(step_count, input_noise, seed)
