"""The format of every state file: a format version (u8), then checksummed frames.

A frame is its size (u32), the CRC-32 of its data (u32) and the data; integers are little-endian.
The first frame is a record in the encoding of `protocol.binary`, so it can gain fields.
Its CRC starts at the format version minus 1, so that it covers the version. Every later format must
begin in the same way, which distinguishes it from a corrupt file.
"""

import contextlib
import io
import struct
import zlib
from collections.abc import Iterable, Iterator
from typing import BinaryIO, TypeVar

from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import COPY_OFFSET, StateStorage
from sparsefed.protocol.binary import (
    DecodeError,
    decode_record,
    decode_version_1_record,
    encode_record,
)

UPDATE_LOG_FORMAT_VERSION = 3
"""Only `update_log` writes this version, and has another layout after the first frame."""
ROW_LOG_FORMAT_VERSION = 4
"""The newest version. Only the row log writes it: each of its later frames is a record too."""

_FORMAT_VERSION = 2
_FRAME_HEADER = struct.Struct("<II")

RecordT = TypeVar("RecordT")


class NewerFormatError(OSError):
    """A later release wrote the file. Like any unreadable file, it is kept as it is."""


def write_state(
    storage: StateStorage,
    name: str,
    record: object,
    frames: Iterable[bytes | memoryview] = (),
    format_version: int | None = None,
) -> None:
    """Atomically replace the file `name` with `record` and the byte strings `frames`."""

    def generate_chunks() -> Iterator[bytes | memoryview]:
        yield encode_first_frame(record, format_version or _FORMAT_VERSION)
        for frame in frames:
            yield _encode_frame_header(frame)
            yield frame

    storage.replace(name, generate_chunks())


def overwrite_record(storage: StateStorage, name: str, record: object) -> None:
    """Atomically replace a small record that changes often. Read it with `load_record`."""
    storage.overwrite(name, encode_first_frame(record, _FORMAT_VERSION))


def append_frame(storage: StateStorage, name: str, frame: bytes) -> None:
    storage.append(name, _encode_frame_header(frame) + frame)


def read_state(
    storage: StateStorage, name: str, record_type: type[RecordT], start: int = 0
) -> tuple[RecordT | None, Iterator[bytes]]:
    """Return the record of the file `name` (None if there is no file) and its other frames.

    Both this call and the iterator raise DecodeError at a corrupt frame.
    """
    frames = _read_frames(storage, name, start)
    if (prefix := next(frames, None)) is None:
        return None, frames
    first_frame, version = next(frames), int.from_bytes(prefix)
    if version == UPDATE_LOG_FORMAT_VERSION:
        raise DecodeError(f"format version {version} is that of an update log")
    decode = decode_version_1_record if version == 1 else decode_record
    return decode(record_type, first_frame), frames


def load_record(
    storage: StateStorage, name: str, record_type: type[RecordT], observer: Observer
) -> RecordT | None:
    """Return the record of the file `name`, or None if the file is missing or corrupt."""
    try:
        return read_state(storage, name, record_type)[0]
    except DecodeError as error:
        with contextlib.suppress(DecodeError):
            return read_state(storage, name, record_type, COPY_OFFSET)[0]
        observer.record_state_loss(name, str(error))
        return None


def check_format(storage: StateStorage, name: str) -> None:
    """Raise NewerFormatError if a later release wrote the file `name`."""
    with contextlib.suppress(DecodeError):
        next(_read_frames(storage, name), None)


def encode_first_frame(record: object, format_version: int) -> bytes:
    encoded = encode_record(record)
    return bytes([format_version]) + _encode_frame_header(encoded, format_version - 1) + encoded


def _encode_frame_header(frame: bytes | memoryview, initial_checksum: int = 0) -> bytes:
    return _FRAME_HEADER.pack(len(frame), zlib.crc32(frame, initial_checksum))


def _read_frames(storage: StateStorage, name: str, start: int = 0) -> Iterator[bytes]:
    """Yield the byte of the format version, and then each frame."""
    file = storage.open(name)
    if file is None:
        return
    with file:
        file_size = file.seek(0, io.SEEK_END)
        file.seek(start)
        # The checksum identifies a known version even if its byte is corrupt.
        versions = [*range(1, ROW_LOG_FORMAT_VERSION + 1), *file.read(1)]
        frame, checksum = _read_frame(file, file_size)
        version = next((v for v in versions if v and zlib.crc32(frame, v - 1) == checksum), None)
        if version is None:
            raise DecodeError("the first frame fails its checksum")
        if version > ROW_LOG_FORMAT_VERSION:
            raise NewerFormatError(
                f"the state file {name!r} has format version {version}, and this agent reads up "
                f"to {ROW_LOG_FORMAT_VERSION}; upgrade the agent, or delete the file and lose "
                "its content"
            )
        yield bytes([version])
        yield frame
        while (offset := file.tell()) < file_size:
            frame, checksum = _read_frame(file, file_size)
            if zlib.crc32(frame) != checksum:
                raise DecodeError(f"the frame at offset {offset} fails its checksum")
            yield frame


def _read_frame(file: BinaryIO, file_size: int) -> tuple[bytes, int]:
    """Return the data of the next frame and its stored checksum."""
    offset = file.tell()
    header = file.read(_FRAME_HEADER.size)
    if len(header) == _FRAME_HEADER.size:
        size, checksum = _FRAME_HEADER.unpack(header)
        # A corrupt size must not cause a huge allocation.
        if size <= file_size - file.tell():
            return file.read(size), checksum
    raise DecodeError(f"the frame at offset {offset} is truncated")
