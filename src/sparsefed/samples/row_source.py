"""What the agent needs from whatever fills its row log."""

import zlib
from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from sparsefed.device.host import Host
from sparsefed.protocol.binary import decode_record, encode_record
from sparsefed.samples.load_clock import UNKNOWN_TIME, ClockState, LoadClock
from sparsefed.samples.row_log import Doubles, RowLog
from sparsefed.telemetry.faults import FileFaults

_MAXIMUM_LOAD_COUNT = 2_048  # The rows stand for earlier samples.

_StateT = TypeVar("_StateT")


@dataclass(frozen=True, slots=True)
class _Checkpoint:
    settings_checksum: int
    state: bytes
    clock: ClockState | None = None
    """The other fields have times of this clock."""
    row_time: float = UNKNOWN_TIME
    """Of the log's newest row."""
    newest_load: tuple[float, ...] = ()
    """Its time and its value."""
    decision_state: bytes = b""
    source_type: str = ""


class RowSource(ABC):
    """Appends rows to `log`, and keeps its own state in the log's checkpoint.

    That state is valid only for the same kind of source with equal `settings`. A load is a
    sample's target in the unit of a row. `clock` dates the loads, and each row by its last sample.
    """

    has_past = True
    """As in `SampleSource`."""
    repeats_last_row = False
    """Whether the newest row is forecast again after a start."""

    def __init__(self, name: str, log: RowLog, settings: object, host: Host) -> None:
        self.name, self.log = name, log
        self.faults: FileFaults = {}
        """What is wrong with the source as a whole, or with what was read last."""
        self.interval_seconds = 0.0
        """0 while it is unknown."""
        self.has_rows = False
        """Whether the log's newest row may describe the present."""
        self._settings_checksum = zlib.crc32(ascii(settings).encode())
        checkpoint = decode_record(_Checkpoint, log.checkpoint) if log.checkpoint else None
        self._previous_state = None
        """Encoded, if the same type of source has stored it with other `settings`."""
        if not checkpoint or checkpoint.settings_checksum != self._settings_checksum:
            if checkpoint and checkpoint.source_type == type(self).__name__:
                self._previous_state = checkpoint.state
            checkpoint = _Checkpoint(self._settings_checksum, b"")
            self._encoded_state = None
        else:
            self._encoded_state = checkpoint.state
        self.clock = LoadClock(host, checkpoint.clock)
        if not self.clock.is_restored:
            checkpoint = _Checkpoint(self._settings_checksum, b"")
        self.decision_state = checkpoint.decision_state
        """What `store_decision_state` has last stored since the boot."""
        self._newest_load = checkpoint.newest_load
        self._loads: Doubles = np.reshape(checkpoint.newest_load, (-1, 2))
        dates = log.list_rows()[0][-log.pending_count - 1 :]
        self._row_times = checkpoint.row_time - np.abs(dates[-1:] - dates)

    @abstractmethod
    def read_rows(self) -> bool:
        """Append the rows that are available, or a part. Return whether there was any input."""

    def pop_loads(self) -> Doubles:
        """Return the time and the value of each new load."""
        loads, self._loads = self._loads, np.empty((0, 2))
        return loads

    def list_row_times(self, row_count: int) -> Doubles:
        """Return the times on `clock` of the log's newest `row_count` rows."""
        times = np.append(np.full(row_count, UNKNOWN_TIME), self._row_times)
        return times[len(self._row_times) :]

    def store_decision_state(self, state: bytes) -> None:
        """Add the width decision to the checkpoint, because it has times of `clock`."""
        self.decision_state = state
        self._update_checkpoint()

    def check_start(self) -> None:  # noqa: B027
        """Raise InputError if the first read shows that the agent cannot work."""

    @abstractmethod
    def check_columns(self, columns: tuple[str, ...]) -> None:
        """Raise InputError unless this source can supply a model with `columns`."""

    def _add_loads(self, times: Doubles, targets: Doubles, interval: float) -> None:
        """In `targets`, a counter has its increase per second."""
        rows = np.flatnonzero(np.isfinite(targets))[-_MAXIMUM_LOAD_COUNT:]
        if len(rows):
            factor = interval if self.log.is_counter[0] else 1
            loads = np.column_stack([times[rows], factor * targets[rows]])
            self._loads = np.concatenate([self._loads, loads])[-_MAXIMUM_LOAD_COUNT:]
            self._newest_load = tuple(loads[-1].tolist())

    def _add_row_times(self, times: Doubles, replaces_last: bool = False) -> None:
        """Record the `times` of the rows that the log has just received."""
        kept_times = self._row_times[: max(len(self._row_times) - replaces_last, 0)]
        self._row_times = np.append(kept_times, times)[-self.log.pending_count - 1 :].copy()

    def _load_state(self, state_type: type[_StateT]) -> _StateT | None:
        data = self._encoded_state
        return None if data is None else decode_record(state_type, data)

    def _store_state(self, state: object) -> None:
        self._encoded_state = encode_record(state)
        self._update_checkpoint()

    def _update_checkpoint(self) -> None:
        if self._encoded_state is not None:
            checkpoint = _Checkpoint(
                self._settings_checksum,
                self._encoded_state,
                self.clock.state,
                float(self.list_row_times(1)[0]),
                self._newest_load,
                self.decision_state,
                type(self).__name__,
            )
            self.log.checkpoint = encode_record(checkpoint)
