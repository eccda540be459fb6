"""What the agent needs from whatever fills its row log."""

import math
import zlib
from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import TypeVar

from sparsefed.protocol.binary import decode_record, encode_record
from sparsefed.samples.row_log import RowLog
from sparsefed.telemetry.faults import FileFaults

_StateT = TypeVar("_StateT")


@dataclass(frozen=True, slots=True)
class _Checkpoint:
    settings_checksum: int
    state: bytes


class RowSource(ABC):
    """Appends rows to `log`, and keeps its own state in the log's checkpoint.

    That state is valid only for the same kind of source with equal `settings`.
    """

    has_past = True
    """As in `SampleSource`."""
    repeats_last_row = False
    """Whether the newest row is forecast again after a start."""

    def __init__(self, name: str, log: RowLog, settings: object) -> None:
        self.name, self.log = name, log
        self.faults: FileFaults = {}
        """What is wrong with the source as a whole, or with what was read last."""
        self.interval_seconds = 0.0
        """0 while it is unknown."""
        self.has_rows = False
        """Whether the log's newest row may describe the present."""
        self._settings_checksum = zlib.crc32(ascii(settings).encode())

    @abstractmethod
    def read_rows(self) -> bool:
        """Append the rows that are available, or a part. Return whether there was any input."""

    def pop_present_load(self) -> float:
        """Return the newest sample's target in the unit of a row, once. NaN if there is none."""
        return math.nan

    def check_start(self) -> None:  # noqa: B027
        """Raise InputError if the first read shows that the agent cannot work."""

    @abstractmethod
    def check_columns(self, columns: tuple[str, ...]) -> None:
        """Raise InputError unless this source can supply a model with `columns`."""

    def _load_state(self, state_type: type[_StateT]) -> _StateT | None:
        if self.log.checkpoint:
            checkpoint = decode_record(_Checkpoint, self.log.checkpoint)
            if checkpoint.settings_checksum == self._settings_checksum:
                return decode_record(state_type, checkpoint.state)
        return None

    def _store_state(self, state: object) -> None:
        checkpoint = _Checkpoint(self._settings_checksum, encode_record(state))
        self.log.checkpoint = encode_record(checkpoint)
