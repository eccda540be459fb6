"""Format 3 of the file `update`, for a large residual: a log of exact changes and their updates.

The first block holds the format version, and `parity_frames` follow. An entry is the frames of a
local change, and then a commit frame with the update that followed it. A rewrite stores the whole
residual as the change of entry 0. The residual is the sum of the changes less the updates that were
not refused, so both a rewrite and an append move mass in one atomic write.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.change import add_change, encode_change
from sparsefed.compression.codec import decode_blocks
from sparsefed.device.state.parity_frames import BLOCK_BYTES, encode_blocks, read_frames
from sparsefed.device.state.residual_bounds import ResidualBounds
from sparsefed.device.state.residual_frames import (
    CHUNK_SIZE,
    ChunkMask,
    list_chunks,
    subtract_masked_payload,
)
from sparsefed.device.state.state_files import UPDATE_LOG_FORMAT_VERSION, encode_first_frame
from sparsefed.device.state.storage import StateStorage
from sparsefed.device.state.update_file import UPDATE_FILE_NAME, UpdateRecord
from sparsefed.protocol.binary import DecodeError, decode_record, encode_record

# Each update replays the log, so a longer one saves flash writes and costs processor time.
_MAXIMUM_ENTRY_COUNT = 64
_MAXIMUM_LOG_BYTES = 12_000_000
_MAXIMUM_LOG_BYTES_PER_VALUE = 4
# A larger frame has less parity per byte, and needs more memory.
_CHANGE_FRAME_BYTES = 1 << 18


@dataclass(frozen=True, slots=True)
class Commit:
    record: UpdateRecord
    payload: bytes
    change_size: int
    was_previous_refused: bool = False


@dataclass(frozen=True, slots=True)
class _FrameRecord:
    """Has either `commit`, or the encoded `chunks` of the change's values `start` to `stop`."""

    entry_index: int
    start: int = 0
    stop: int = 0
    chunks: tuple[bytes, ...] = ()
    commit: Commit | None = None


class _ChangeLocation(NamedTuple):
    offset: int
    start: int
    stop: int


class _Entry(NamedTuple):
    changes: list[_ChangeLocation]
    commit_offset: int
    was_previous_refused: bool
    lost_ranges: list[range]
    """The indices at which mass of this entry or the one before it is unreadable."""


class UpdateLog:
    """`record` describes the last update. Reads raise DecodeError if the file has since changed."""

    def __init__(self, storage: StateStorage) -> None:
        """Verify the file without writing. Raise DecodeError if it has no readable update."""
        self.has_torn_entry = False
        self.bounds = ResidualBounds()
        """Whoever writes an entry must replace them."""
        self._storage = storage
        self._entries: list[_Entry] = []
        self._entry_count = self._rewritten_bytes = self._file_bytes = 0
        self._is_intact = True
        self._read_entries(BLOCK_BYTES)
        if not self._entries:
            raise DecodeError("it is corrupt, and has no readable update")

    @classmethod
    def write(cls, storage: StateStorage, commit: Commit, mass: NDArray[np.int32]) -> "UpdateLog":
        """Replace the file. `mass` is the residual before the update of `commit` is subtracted."""
        header = encode_first_frame(commit.record, UPDATE_LOG_FORMAT_VERSION)
        records = itertools.chain(_list_change_frames(0, mass), [_FrameRecord(0, commit=commit)])
        blocks = itertools.chain([header.ljust(BLOCK_BYTES, b"\0")], _encode_records(records))
        storage.replace(UPDATE_FILE_NAME, blocks)
        return cls(storage)

    @property
    def has_lost_mass(self) -> bool:
        return any(entry.lost_ranges for entry in self._entries)

    def encode_entry(self, change: NDArray[np.int32]) -> bytearray | None:
        """Return the change frames for `append_entry`, or None if a rewrite is due or cheaper."""
        if not self._is_intact or self._entry_count >= _MAXIMUM_ENTRY_COUNT:
            return None
        size = self.record.residual_size
        free_bytes = min(_MAXIMUM_LOG_BYTES, _MAXIMUM_LOG_BYTES_PER_VALUE * size)
        free_bytes -= self._file_bytes - self._rewritten_bytes
        entry = bytearray()
        for block in _encode_records(_list_change_frames(self._entry_count, change)):
            entry += block
            # The entry is held in memory, so it may have one byte for each value.
            if len(entry) > min(free_bytes, self._rewritten_bytes, size):
                return None
        return entry

    def append_entry(self, entry: bytearray, commit: Commit) -> None:
        # The pages of one append can land in any order, and a commit needs its whole change.
        self._storage.append(UPDATE_FILE_NAME, entry)
        entry.clear()  # Beside the frames that follow, it would set the smallest tier's peak RSS.
        blocks = _encode_records([_FrameRecord(self._entry_count, commit=commit)])
        self._storage.append(UPDATE_FILE_NAME, b"".join(blocks))
        self._read_entries(self._file_bytes)

    def read_payload(self) -> bytes:
        """Return the payload of the last update."""
        with self._open_file() as file:
            return _read_payload(file, self._entries[-1])

    def add_residual(
        self, target: NDArray[np.int32], is_last_refused: bool, mask: ChunkMask | None = None
    ) -> None:
        """Add as much of the residual as `target` holds, with the last update if it was refused.

        With `mask`, the other chunks of `target` are not modified.
        """
        if mask is None:
            mask = np.ones(len(list_chunks(len(target))), np.bool_)
        refusals = [entry.was_previous_refused for entry in self._entries[1:]] + [is_last_refused]
        with self._open_file() as file:
            # Subtracting an update from mass that is lost would later send its negation.
            excluded_indices = self._find_unbalanced_indices(file, refusals, len(target))
            excluded_values = target[excluded_indices]
            for entry, is_refused in zip(self._entries, refusals, strict=True):
                for offset, start, stop in entry.changes:
                    if start < len(target):
                        record = _read_record(file, offset)
                        _add_change(target[start:stop], record, mask[start // CHUNK_SIZE :])
                if not is_refused:
                    payload = _read_payload(file, entry)
                    subtract_masked_payload(target, payload, self.record.residual_size, mask)
            target[excluded_indices] = excluded_values

    def _find_unbalanced_indices(
        self, file: BinaryIO, refusals: list[bool], size: int
    ) -> NDArray[np.int64]:
        """Return the indices below `size` at which an update may have sent mass that is lost."""
        lost_ranges: list[range] = []
        found = [np.empty(0, np.int64)]
        for entry, is_refused in zip(self._entries, refusals, strict=True):
            lost_ranges += entry.lost_ranges
            if is_refused or not lost_ranges:
                continue
            for indices, _ in decode_blocks(_read_payload(file, entry), self.record.residual_size):
                masks = [(r.start <= indices) & (indices < min(r.stop, size)) for r in lost_ranges]
                found.append(indices[np.any(masks, axis=0)])
        return np.concatenate(found)

    def _read_entries(self, offset: int) -> None:
        changes: defaultdict[int, list[_ChangeLocation]] = defaultdict(list)
        with self._open_file() as file:
            for frame in read_frames(file, offset):
                self._is_intact &= frame.is_intact
                self.has_torn_entry = True
                if frame.data is None:
                    continue
                record = decode_record(_FrameRecord, frame.data)
                index = record.entry_index
                if record.commit is None:
                    changes[index].append(_ChangeLocation(frame.offset, record.start, record.stop))
                elif index >= self._entry_count:
                    self._adopt_entry(index, changes, record.commit, frame.offset)
                    self._rewritten_bytes = self._rewritten_bytes if index else file.tell()
            self._file_bytes = file.tell()
        self._is_intact &= not self.has_torn_entry

    def _adopt_entry(
        self,
        index: int,
        changes_by_entry: defaultdict[int, list[_ChangeLocation]],
        commit: Commit,
        commit_offset: int,
    ) -> None:
        changes, was_previous_refused = changes_by_entry[index], commit.was_previous_refused
        starts = [0, *(change.stop for change in changes)]
        stops = [*(change.start for change in changes), commit.change_size]
        lost_ranges = list(filter(None, map(range, starts, stops)))
        if index > self._entry_count:
            lost_ranges = [range(commit.record.residual_size)]
            if index == self._entry_count + 1 and was_previous_refused:
                # The unreadable update sent nothing, but had the verdict of the one before it.
                changes, was_previous_refused = changes_by_entry[index - 1] + changes, False
            else:  # An unreadable update may have sent any of the earlier mass.
                self._entries = []
        self._entries.append(_Entry(changes, commit_offset, was_previous_refused, lost_ranges))
        self.record: UpdateRecord = commit.record
        self._entry_count, self.has_torn_entry = index + 1, False

    def _open_file(self) -> BinaryIO:
        if (file := self._storage.open(UPDATE_FILE_NAME)) is None:
            raise DecodeError(f"the file {UPDATE_FILE_NAME} is missing")
        return file


def _list_change_frames(entry_index: int, change: NDArray[np.int32]) -> Iterator[_FrameRecord]:
    start, chunks = 0, []
    for chunk in list_chunks(len(change)):
        chunks.append(encode_change(change[chunk]))
        if chunk.stop == len(change) or sum(map(len, chunks)) >= _CHANGE_FRAME_BYTES:
            yield _FrameRecord(entry_index, start, chunk.stop, tuple(chunks))
            start, chunks = chunk.stop, []


def _encode_records(records: Iterable[_FrameRecord]) -> Iterator[bytes]:
    for record in records:
        yield from encode_blocks(encode_record(record))


def _add_change(target: NDArray[np.int32], record: _FrameRecord, mask: ChunkMask) -> None:
    chunks = zip(list_chunks(record.stop - record.start), record.chunks, strict=True)
    for chunk, data in itertools.compress(chunks, mask):
        add_change(target[chunk], data, chunk.stop - chunk.start)


def _read_record(file: BinaryIO, offset: int) -> _FrameRecord:
    for frame in read_frames(file, offset):
        if frame.offset == offset and frame.data is not None:
            return decode_record(_FrameRecord, frame.data)
        if frame.data is not None:
            break
    raise DecodeError(f"the frame at offset {offset} of the file {UPDATE_FILE_NAME} is damaged")


def _read_payload(file: BinaryIO, entry: _Entry) -> bytes:
    if (commit := _read_record(file, entry.commit_offset).commit) is None:
        raise DecodeError(f"the frame at offset {entry.commit_offset} has no update")
    return commit.payload
