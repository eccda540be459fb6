"""Formats 1 and 2 of the file `update`: an update and the residual after it, rewritten together.

Releases 0.2.0 and 0.3.0 appended a log of later updates, each with its rounded local change. That
log is still read. A large residual is now written by `update_log`.
"""

import contextlib
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.codec import add_payload_prefix
from sparsefed.device.state.residual_frames import add_frames, encode_frames, list_chunks
from sparsefed.device.state.state_files import read_state, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.binary import DecodeError, decode_record
from sparsefed.protocol.messages import UpdateHeader

UPDATE_FILE_NAME = "update"


@dataclass(frozen=True, slots=True)
class UpdateRecord:
    """The file starts with one, followed by the payload and the frames of the residual."""

    header: UpdateHeader
    residual_size: int
    """The widest slice that was ever trained. The residual is zero beyond it."""
    peak: int
    """Bounds the residual's magnitudes, with or without the payload."""


@dataclass(frozen=True, slots=True)
class _RoundedChange:
    """The change is `step` times the vector of the payload `multiples`."""

    step: int
    multiples: bytes


@dataclass(frozen=True, slots=True)
class _LogEntry:
    record: UpdateRecord
    was_previous_refused: bool
    change: _RoundedChange
    payload: bytes


class UpdateFile:
    """`record` describes the last update. Reads raise DecodeError if the file is corrupt."""

    def __init__(self, storage: StateStorage) -> None:
        self.record: UpdateRecord | None = None
        self.has_torn_entry = False
        self._storage = storage
        self._log_length = 0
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
                file._adopt_entry(decode_record(_LogEntry, frame))
            file.has_torn_entry = False
        return file

    def write_snapshot(
        self, record: UpdateRecord, payload: bytes, residual: NDArray[np.int32]
    ) -> None:
        frames = itertools.chain([payload], encode_frames(residual))
        write_state(self._storage, UPDATE_FILE_NAME, record, frames)
        self.record, self.has_torn_entry = record, False
        self._log_length = 0

    def read_payload(self) -> bytes:
        """Return the payload of the last update."""
        return self._logged_payload if self._log_length else next(self._read_frames())

    def add_residual(self, target: NDArray[np.int32], is_last_refused: bool) -> None:
        """Add as much of the residual as `target` holds, with the last update if it was refused."""
        if self.record is None:
            return
        size = self.record.residual_size
        snapshot = read_state(self._storage, UPDATE_FILE_NAME, UpdateRecord)[0] or self.record
        frames = self._read_frames()
        payload = next(frames)
        add_frames(target, frames, snapshot.residual_size)
        for frame in itertools.islice(frames, self._log_length):
            entry = decode_record(_LogEntry, frame)
            if entry.was_previous_refused:
                add_payload_prefix(target, payload, size, 1)
            payload = entry.payload
            add_payload_prefix(target, entry.change.multiples, size, entry.change.step)
            add_payload_prefix(target, payload, size, -1)
        if is_last_refused:
            add_payload_prefix(target, payload, size, 1)

    def _adopt_entry(self, entry: _LogEntry) -> None:
        self.record, self._logged_payload = entry.record, entry.payload
        self._log_length += 1

    def _read_frames(self) -> Iterator[bytes]:
        yield from read_state(self._storage, UPDATE_FILE_NAME, UpdateRecord)[1]
        raise DecodeError(f"the file {UPDATE_FILE_NAME} ends before its last frame")
