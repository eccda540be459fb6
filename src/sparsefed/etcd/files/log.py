"""Reading the position and the voters of a stopped etcd member from its data directory.

etcd has no interface for this without a quorum. The formats are those of its packages `walpb`,
`snappb` and `raftpb`.
"""

import os
import struct
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO

import google_crc32c
import msgspec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet
from google.protobuf.wrappers_pb2 import UInt64Value

from sparsefed.files import sync_directory

METADATA_RECORD, ENTRY_RECORD, STATE_RECORD, CHECKSUM_RECORD, SNAPSHOT_RECORD = range(1, 6)
CONFIGURATION_ENTRY = 1
ADD_VOTER, REMOVE_MEMBER, ADD_LEARNER = 0, 1, 3
BOOTSTRAP_TERM = 1
SECTOR_BYTES = 512
MAXIMUM_FRAME_BYTES = 2**26  # Bounds the allocation for a corrupt length.
FRAME_HEADER = struct.Struct("<Q")
# A membership change and a request to etcd's v2 store lack it, and number their fields differently.
_REQUEST_HEADER_FIELD = 100
# etcd saves its commit index in records of their own, at most twice for each entry.
_RECORDS_PER_ENTRY = 3
_FIELD = descriptor_pb2.FieldDescriptorProto


def _create_parser(**field_types: Any) -> Any:
    """Return a parser for a message's first fields, which is faster than `_decode_fields`."""
    file = descriptor_pb2.FileDescriptorProto(name="log.proto")
    message = file.message_type.add(name="Message")
    for number, (name, field_type) in enumerate(field_types.items(), 1):
        message.field.add(name=name, number=number, type=field_type, label=_FIELD.LABEL_OPTIONAL)
    (pool := descriptor_pool.DescriptorPool()).Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName("Message")).FromString


_parse_record = _create_parser(
    type=_FIELD.TYPE_UINT64, checksum=_FIELD.TYPE_UINT64, data=_FIELD.TYPE_BYTES
)
_parse_entry = _create_parser(
    type=_FIELD.TYPE_UINT64, term=_FIELD.TYPE_UINT64, index=_FIELD.TYPE_UINT64
)


class CorruptLogError(Exception):
    """etcd would not start from this data directory."""


class LogSummary(msgspec.Struct, frozen=True, kw_only=True):
    member_id: int
    position: tuple[int, int]
    """The term and index of the last entry."""
    committed_voter_ids: frozenset[int]
    """The voters as of the last entry that this member knows to be committed."""
    latest_voter_ids: frozenset[int]
    """The voters as of the last entry."""
    vote: tuple[int, int] = (0, 0)
    """The member's current term, and the member that it voted for in that term."""

    @property
    def has_had_leader(self) -> bool:
        return self.position[0] > BOOTSTRAP_TERM


@dataclass
class _Log:
    member_id: int = 0
    commit_index: int = 0
    vote: tuple[int, int] = (0, 0)
    position: tuple[int, int] = (0, 0)
    snapshot_positions: list[tuple[int, int]] = field(default_factory=list)
    changes: dict[int, tuple[int, int, int]] = field(default_factory=dict)
    """The term, type and member id of each membership change, by index."""
    end_offset: int = 0
    """That of the last record, in the last file."""
    checksum: int = 0
    """That of the last record, which the next one continues."""


_Record = tuple[int, bytes, int, int]
"""The type, the data, the checksum and the end offset."""


def summarize_log(data_directory: Path) -> LogSummary | None:
    """Return None if the directory has no log."""
    paths = sorted(data_directory.glob("member/wal/*.wal"))
    if not paths:
        return None
    try:
        return _summarize_files(data_directory, paths)
    except (
        KeyError,
        TypeError,
        DecodeError,
    ) as error:  # No checksum covers a record's type.
        raise CorruptLogError(f"{data_directory}: invalid record: {error!r}") from error


def sync_log(data_directory: Path) -> None:
    """Make the log durable. A killed etcd can leave its last write in the page cache."""
    for path in data_directory.glob("member/wal/*.wal"):
        with path.open("rb") as file:
            os.fsync(file.fileno())
        sync_directory(path.parent)


def read_cluster_id(log_path: Path) -> int:
    for record_type, data, _, _ in _read_records(log_path, is_last=True):
        if record_type == METADATA_RECORD:
            return int(_decode_fields(data)[2])
    raise CorruptLogError(f"{log_path} has no metadata record")


def read_last_requests(data_directory: Path, entry_count: int) -> dict[int, dict[int, Any]]:
    """Return the request's fields for at most `entry_count` consecutive entries, by index."""
    entries: deque[dict[int, Any]] = deque(maxlen=entry_count)
    paths = sorted(data_directory.glob("member/wal/*.wal"))
    records: list[_Record] = []
    for path in reversed(paths):
        if missing_count := _RECORDS_PER_ENTRY * entry_count - len(records):
            records[:0] = _read_records(path, path == paths[-1], missing_count)
    for record_type, data, _, _ in records:
        if record_type == ENTRY_RECORD:  # `_apply_record` lists the field numbers.
            entry = _decode_fields(data)
            while entries and entries[-1][3] != entry[3] - 1:
                entries.pop()
            entries.append(entry)
        elif record_type == SNAPSHOT_RECORD:
            snapshot = _decode_fields(data)
            # A snapshot from the leader replaces the log, which may have uncommitted entries.
            if not any((item[3], item[2]) == (snapshot[1], snapshot[2]) for item in entries):
                entries.clear()
    requests = {entry[3]: _decode_fields(entry.get(4, b"")) for entry in entries}
    return {
        index: item if _REQUEST_HEADER_FIELD in item else {} for index, item in requests.items()
    }


def commit_membership_changes(data_directory: Path) -> None:
    """Make a stopped member apply every membership change of its log at its next start."""
    paths = sorted(data_directory.glob("member/wal/*.wal"))
    log = _read_files(paths)
    state = _encode_numbers(*log.vote, max(log.commit_index, *log.changes))
    record = _encode_numbers(STATE_RECORD, google_crc32c.extend(log.checksum, state))
    record += b"\x1a%c%b" % (len(state), state)  # Field 3, with a length.
    padding = -len(record) % FRAME_HEADER.size
    header = FRAME_HEADER.pack(len(record) | ((0x80 | padding) << 56 if padding else 0))
    with paths[-1].open("r+b") as file:
        file.truncate(log.end_offset)  # A torn write may follow.
        file.seek(log.end_offset)
        file.write(header + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())


def _encode_numbers(*numbers: int) -> bytes:
    """Return a protobuf message that has `numbers` as its first fields."""
    # The wrapper has a tag of one byte, and omits a zero.
    varints = [UInt64Value(value=number).SerializeToString()[1:] or b"\0" for number in numbers]
    return b"".join(b"%c%b" % (index << 3, varint) for index, varint in enumerate(varints, 1))


def _read_files(paths: list[Path]) -> _Log:
    """A full log has up to a million records, and a start waits for this."""
    log, state = _Log(), None
    for path in paths:
        for record in _read_records(path, is_last=path == paths[-1]):
            record_type, data, log.checksum, log.end_offset = record
            if record_type == STATE_RECORD:
                state = data
            elif record_type == ENTRY_RECORD:
                _apply_entry(log, data)
            else:
                _apply_record(log, record_type, data)
    if state is not None:
        _apply_record(log, STATE_RECORD, state)
    return log


def _summarize_files(data_directory: Path, paths: list[Path]) -> LogSummary:
    log = _read_files(paths)
    snapshot_position, voter_ids, learner_ids = _read_snapshot(data_directory, log)
    changes = {
        index: change for index, change in log.changes.items() if index > snapshot_position[1]
    }
    committed = [change for index, change in changes.items() if index <= log.commit_index]
    return LogSummary(
        member_id=log.member_id,
        position=max(log.position, snapshot_position),
        committed_voter_ids=_apply_changes(set(voter_ids), set(learner_ids), committed),
        latest_voter_ids=_apply_changes(set(voter_ids), set(learner_ids), [*changes.values()]),
        vote=log.vote,
    )


def _read_records(path: Path, is_last: bool, last_count: int = 0) -> Iterator[_Record]:
    """Yield the records that etcd would keep: like etcd, drop a write torn by a power loss.

    `last_count` skips all but that many frames, without verifying the others.
    """
    checksum = 0
    with path.open("rb") as file:
        frames = _read_frames(file)
        is_continued = False
        if last_count:
            frames = iter(last_frames := deque(frames, maxlen=last_count))
            is_continued = bool(last_frames) and last_frames[0][0] > FRAME_HEADER.size
        for offset, frame, size, is_complete in frames:
            try:
                record = _parse_record(frame[:size])
                record_type, data, previous_checksum = record.type, record.data, checksum
                checksum = record.checksum
                if not record_type:
                    raise DecodeError("invalid record")
                if is_continued or record_type == CHECKSUM_RECORD:
                    is_continued = False
                elif checksum != google_crc32c.extend(previous_checksum, data):
                    raise DecodeError("checksum mismatch")
            except DecodeError as error:
                if is_last and (not is_complete or _has_zero_sector(frame, offset)):
                    return
                raise CorruptLogError(f"{path} at offset {offset}: {error}") from error
            yield record_type, data, checksum, offset + len(frame)


def _read_frames(file: BinaryIO) -> Iterator[tuple[int, bytes, int, bool]]:
    """Yield each frame's offset, its padded bytes, its size, and whether the file has all of it."""
    offset = 0
    while len(header := file.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
        if not (length_field := FRAME_HEADER.unpack(header)[0]):
            return
        # The highest byte of the length holds the number of padding bytes.
        size = length_field & 0xFF_FFFF_FFFF_FFFF
        length = size + (length_field >> 56 & 7)
        frame = file.read(length if length < MAXIMUM_FRAME_BYTES else MAXIMUM_FRAME_BYTES)
        yield offset + FRAME_HEADER.size, frame, size, len(frame) == length
        offset += FRAME_HEADER.size + len(frame)


def _has_zero_sector(frame: bytes, offset: int) -> bool:
    ends = range(SECTOR_BYTES - offset % SECTOR_BYTES, len(frame) + SECTOR_BYTES, SECTOR_BYTES)
    return any(not any(frame[max(end - SECTOR_BYTES, 0) : end]) for end in ends)


def _apply_record(log: _Log, record_type: int, data: bytes) -> None:
    # Metadata: 1 member, 2 cluster. HardState: 1 term, 2 vote, 3 commit. Snapshot: 1 index, 2 term.
    # Entry: 1 type, 2 term, 3 index, 4 data. ConfChange: 2 type, 3 member.
    fields = _decode_fields(data)
    if record_type == METADATA_RECORD:
        log.member_id = fields[1]
    elif record_type == STATE_RECORD:
        log.vote, log.commit_index = (fields[1], fields[2]), fields[3]
    elif record_type == SNAPSHOT_RECORD:
        log.snapshot_positions.append((fields[2], fields[1]))


def _apply_entry(log: _Log, data: bytes) -> None:
    entry = _parse_entry(data)
    if not (index := entry.index):
        raise CorruptLogError("an entry has no index")
    if index <= log.position[1]:  # A new leader replaced the end of the log.
        log.changes = {key: change for key, change in log.changes.items() if key < index}
    log.position = (entry.term, index)
    if entry.type == CONFIGURATION_ENTRY:
        change = _decode_fields(_decode_fields(data)[4])
        log.changes[index] = (entry.term, change[2], change[3])


def _read_snapshot(directory: Path, log: _Log) -> tuple[tuple[int, int], list[int], list[int]]:
    """Return the position, voters and learners of the snapshot that etcd would load."""
    # Envelope: 1 checksum, 2 snapshot. Snapshot: 2 metadata. Metadata: 1 members.
    # Members: 1 voters, 2 learners.
    for term, index in reversed(log.snapshot_positions):
        path = directory / "member" / "snap" / f"{term:016x}-{index:016x}.snap"
        if index <= log.commit_index and path.exists():
            envelope = _decode_fields(path.read_bytes())
            if 2 not in envelope or envelope.get(1) != google_crc32c.value(envelope[2]):
                raise CorruptLogError(f"{path}: checksum mismatch")
            metadata = _decode_fields(envelope[2])[2]
            member_ids = defaultdict(list)
            for number, member_id in _list_fields(_decode_fields(metadata)[1]):
                member_ids[number].append(member_id)
            return (term, index), member_ids[1], member_ids[2]
    return (0, 0), [], []


def _apply_changes(
    voter_ids: set[int], learner_ids: set[int], changes: list[tuple[int, int, int]]
) -> frozenset[int]:
    for term, change_type, member_id in changes:
        if change_type == ADD_LEARNER:
            learner_ids.add(member_id)
        elif change_type == REMOVE_MEMBER:
            voter_ids.discard(member_id)
            learner_ids.discard(member_id)
        # etcd rejects the promotion of a learner that was removed while the entry was in flight.
        elif change_type == ADD_VOTER and (term == BOOTSTRAP_TERM or member_id in learner_ids):
            voter_ids.add(member_id)
    return frozenset(voter_ids)


def _decode_fields(message: bytes) -> dict[int, Any]:
    return dict(_list_fields(message))


def _list_fields(message: bytes) -> list[tuple[int, Any]]:
    """Return the numbers and values of a protobuf message's fields, without its schema."""
    try:
        fields: Any = UnknownFieldSet(Empty.FromString(message))
    except DecodeError as error:
        raise CorruptLogError("invalid protobuf message") from error
    return [(item.field_number, item.data) for item in fields]
