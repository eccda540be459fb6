"""The file `update`: an update with the residual after it, and then a log of later updates.

A log entry holds a rounded local change together with the update that followed it. Both a rewrite
and an append therefore move mass between the residual and the update in one atomic write.
"""

import contextlib
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.change import RoundedChange
from sparsefed.compression.codec import decode_blocks
from sparsefed.device.state.residual_frames import add_frames, encode_frames, list_chunks
from sparsefed.device.state.state_files import append_frame, read_state, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.binary import DecodeError, decode_record, encode_record
from sparsefed.protocol.messages import UpdateHeader

UPDATE_FILE_NAME = "update"
# Each update replays the log, so a longer one saves flash writes and costs processor time.
_MAXIMUM_LOG_LENGTH = 63
_MAXIMUM_LOG_BYTES = 12_000_000


@dataclass(frozen=True, slots=True)
class UpdateRecord:
    """The file starts with one, followed by the payload and the frames of the residual."""

    header: UpdateHeader
    residual_size: int
    """The widest slice that was ever trained. The residual is zero beyond it."""
    peak: int
    """Bounds the residual's magnitudes, with or without the payload."""


@dataclass(frozen=True, slots=True)
class LogEntry:
    record: UpdateRecord
    was_previous_refused: bool
    change: RoundedChange
    payload: bytes


class UpdateFile:
    """`record` describes the last update. Reads raise DecodeError if the file is corrupt."""

    def __init__(self, storage: StateStorage) -> None:
        self.record: UpdateRecord | None = None
        self.has_torn_entry = False
        self._storage = storage
        self._log_length = self._log_bytes = 0
        self._logged_payload = b""

    @classmethod
    def load(cls, storage: StateStorage) -> "UpdateFile":
        """Verify the file up to its first damaged log entry. Nothing is written."""
        file = cls(storage)
        file.record, frames = read_state(storage, UPDATE_FILE_NAME, UpdateRecord)
        if file.record is None:
            return file
        frame_count = 1 + len(list_chunks(file.record.residual_size))
        if sum(1 for _ in itertools.islice(frames, frame_count)) != frame_count:
            raise DecodeError("the residual is truncated")
        file.has_torn_entry = True
        with contextlib.suppress(DecodeError):
            for frame in frames:
                file._adopt_entry(decode_record(LogEntry, frame))
            file.has_torn_entry = False
        return file

    @property
    def can_append(self) -> bool:
        has_capacity = (
            self._log_length < _MAXIMUM_LOG_LENGTH and self._log_bytes < _MAXIMUM_LOG_BYTES
        )
        return has_capacity and self.record is not None and not self.has_torn_entry

    def append_entry(self, entry: LogEntry) -> None:
        append_frame(self._storage, UPDATE_FILE_NAME, encode_record(entry))
        self._adopt_entry(entry)

    def write_snapshot(
        self, record: UpdateRecord, payload: bytes, residual: NDArray[np.int32]
    ) -> None:
        frames = itertools.chain([payload], encode_frames(residual))
        write_state(self._storage, UPDATE_FILE_NAME, record, frames)
        self.record, self.has_torn_entry = record, False
        self._log_length = self._log_bytes = 0

    def read_payload(self) -> bytes:
        """Return the payload of the last update."""
        return self._logged_payload if self._log_length else next(self._read_frames())

    def add_residual(self, target: NDArray[np.int32], is_last_refused: bool) -> None:
        """Add as much of the residual as `target` holds, with the last update if it was refused."""
        if self.record is None:
            return
        size = self.record.residual_size

        def add_prefix(payload: bytes, factor: int = 1) -> None:
            for indices, values in decode_blocks(payload, size):
                count = np.searchsorted(indices, len(target))
                target[indices[:count]] += (factor * values[:count]).astype(np.int32)
                if count < len(indices):
                    return

        snapshot = read_state(self._storage, UPDATE_FILE_NAME, UpdateRecord)[0] or self.record
        frames = self._read_frames()
        payload = next(frames)
        add_frames(target, frames, snapshot.residual_size)
        for frame in itertools.islice(frames, self._log_length):
            entry = decode_record(LogEntry, frame)
            if entry.was_previous_refused:
                add_prefix(payload)
            payload = entry.payload
            add_prefix(entry.change.multiples, entry.change.step)
            add_prefix(payload, -1)
        if is_last_refused:
            add_prefix(payload)

    def _adopt_entry(self, entry: LogEntry) -> None:
        self.record, self._logged_payload = entry.record, entry.payload
        self._log_length += 1
        self._log_bytes += len(entry.change.multiples) + len(entry.payload)

    def _read_frames(self) -> Iterator[bytes]:
        yield from read_state(self._storage, UPDATE_FILE_NAME, UpdateRecord)[1]
        raise DecodeError(f"the file {UPDATE_FILE_NAME} ends before its last frame")
