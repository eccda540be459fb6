"""Writes what one simulated device does into its shard's history and into its totals."""

import errno
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from sparsefed.audit.history import HistoryWriter
from sparsefed.device.observer import Observer
from sparsefed.device.state.updates import UpdateStore
from sparsefed.device.transport import StatusError
from sparsefed.protocol.messages import CheckIn, Reason, Reply, UpdateHeader, Verdict
from sparsefed.simulation.devices.link import Link
from sparsefed.simulation.devices.prefetch import AssignmentPredictor
from sparsefed.simulation.evaluation.results import DeviceTotals

_BUDGET_REASONS = {Reason.OVER_BUDGET, Reason.CATCHING_UP}


class DeviceRecorder(Observer):
    def __init__(
        self,
        device_number: int,
        totals: DeviceTotals,
        link: Link,
        history: HistoryWriter,
        assignments: AssignmentPredictor,
    ) -> None:
        self._assignments = assignments
        self._number = device_number
        self._totals = totals
        self._link = link
        self._history = history
        self._unsaved_change: tuple[int, NDArray[np.int32]] | None = None
        self._acknowledged_sequence = 0
        self.cluster_failure: Exception | None = None
        """The last failure that the link did not inject. The reader resets it."""

    def record_request(self, message: CheckIn | UpdateHeader, payload: bytes) -> None:
        self._link.announce_request(len(payload))
        self._history.record_request(self._number, message, payload)

    def record_reply(self, message: CheckIn | UpdateHeader, reply: Reply) -> None:
        # The cluster is ahead only if its clock went on while this shard had lost its lease.
        self._link.advance_to(reply.time - reply.day_offset)  # Without a clock jump.
        totals = self._totals
        totals.payload_bytes += sum(part.length for part in reply.parts)
        totals.payload_bytes += message.size if isinstance(message, UpdateHeader) else 0
        totals.over_budget_count += not _BUDGET_REASONS.isdisjoint(
            (reply.reason, reply.verdict_reason)
        )
        if reply.verdict is Verdict.ACKNOWLEDGED and reply.sequence > self._acknowledged_sequence:
            self._acknowledged_sequence = reply.sequence
            totals.acknowledged_count += 1
        self._history.record_reply(self._number, reply)
        if isinstance(message, CheckIn):
            self._assignments.record_reply(message, reply)

    def record_failure(self, message: CheckIn | UpdateHeader | None, error: Exception) -> None:
        is_offline = isinstance(error, OSError) and error.errno == errno.ENETUNREACH
        self._totals.failure_count += not is_offline
        if isinstance(error, OSError | StatusError) and not self._link.has_injected_failure:
            self.cluster_failure = error

    def record_change(self, sequence: int, change: NDArray[np.int32]) -> None:
        self._unsaved_change = sequence, change.copy()

    def record_sample(self, epsilon: float) -> None:
        self._history.record_sample(self._number, self._link.time, epsilon)

    def record_activation(
        self, version: int, shell_count: int, lattice: NDArray[np.signedinteger]
    ) -> None:
        self._history.record_activation(self._number, version, lattice)

    def record_serving(
        self, number: int, version: int, shell_count: int, lattice: NDArray[np.signedinteger]
    ) -> None:
        self._history.record_serving(self._number, self._link.time, number, version, lattice)

    def record_saved_change(self, updates: UpdateStore) -> None:
        """Record the last local change as produced mass, if its update reached the storage."""
        unsaved_change, self._unsaved_change = self._unsaved_change, None
        if unsaved_change is not None and updates.sequence >= unsaved_change[0]:
            self._history.record_production(self._number, unsaved_change[1])

    def record_epoch(self, epoch_id: int) -> None:
        self._history.record_epoch(self._number, epoch_id)

    def record_wire_bytes(self, bytes_by_day: Mapping[int, int]) -> None:
        for day, byte_count in bytes_by_day.items():
            self._totals.wire_bytes += byte_count
            self._history.record_wire_bytes(self._number, day, byte_count)

    def record_mass(self, updates: UpdateStore) -> None:
        payload = updates.read_payload() if updates.pending else b""
        self._history.record_mass(self._number, updates.read_residual(), updates.pending, payload)

    def record_wipe(self, day: int) -> None:
        self._history.record_wipe(self._number, day)
