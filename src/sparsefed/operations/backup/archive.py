"""The backup file: a signature, the format version, and frames.

A frame is its size (little-endian u64), one MessagePack part, and the XXH3-128 of the file up to
there. The parts are in the order in which they were read: the device records, the header, the
receipts, the blobs and the entries. An empty frame ends the file.
"""

import itertools
import shutil
import struct
import sys
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import msgspec
import xxhash

from sparsefed.coordinator.migration.control import convert_header_values
from sparsefed.coordinator.migration.devices import DEVICE_PREFIX, INDEX_PREFIXES, convert_record
from sparsefed.errors import InputError
from sparsefed.files import get_descriptor_path
from sparsefed.operations.backup.messages import BackupHeader, BackupPart, EntryBatch, RecordBatch
from sparsefed.process.output_files import STANDARD_STREAM, write_output

_SIGNATURE = b"sparsefed backup"
# gzip, bzip2, xz, Zstandard, LZ4 and ZIP.
_COMPRESSION_SIGNATURES = (b"\x1f\x8b", b"BZh", b"\xfd7zXZ", b"(\xb5/\xfd", b"\x04\x22M\x18", b"PK")
# No checksum covers the version, so any two differ in two bits.
_FORMAT_VERSION = b"\x08"
_EARLIER_FORMAT_VERSIONS = (b"\x01", b"\x02", b"\x04", b"\x07")
"""They have the same frames. Before 7, the header is first, and the entries include the records."""
_FRAME_SIZE = struct.Struct("<Q")


def write_archive(path: Path, parts: Iterable[BackupPart]) -> None:
    """Replace `path` once all `parts` are durable."""

    def generate_chunks() -> Iterator[bytes]:
        yield _SIGNATURE + _FORMAT_VERSION
        checksum = xxhash.xxh3_128()
        for data in itertools.chain(map(msgspec.msgpack.encode, parts), [b""]):
            checksum.update(size := _FRAME_SIZE.pack(len(data)))
            checksum.update(data)
            yield from (size, data, checksum.digest())

    write_output(path, generate_chunks(), mode=0o600)


@contextmanager
def spool_archive(path: Path) -> Iterator[Path]:
    """Yield `path`, or a temporary copy if it is a pipe, because a restore reads it twice."""
    if path != STANDARD_STREAM and not path.is_fifo():
        yield path
        return
    with (
        sys.stdin.buffer if path == STANDARD_STREAM else path.open("rb") as pipe,
        _open_temporary_file() as (file, copy_path),
    ):
        shutil.copyfileobj(pipe, file)
        file.flush()
        try:
            yield copy_path
        except InputError as error:
            name = "the standard input" if path == STANDARD_STREAM else str(path)
            error.args = (str(error).replace(str(copy_path), name),)
            raise


@contextmanager
def _open_temporary_file() -> Iterator[tuple[IO[bytes], Path]]:
    """With /proc, the file needs no name, so that a killed process does not leave it behind."""
    with tempfile.TemporaryFile() as file:
        if (path := get_descriptor_path(file.fileno())).exists():
            yield file, path
            return
    with tempfile.NamedTemporaryFile(prefix="piped-backup-") as named_file:
        yield named_file, Path(named_file.name)


def read_archive(path: Path) -> Iterator[BackupPart]:
    """Yield each part after verifying it. Raise InputError at the first damage."""
    with path.open("rb") as file:
        if (signature := file.read(len(_SIGNATURE))).startswith(_COMPRESSION_SIGNATURES):
            raise InputError(f"{path} is compressed; decompress it into a file or a pipe")
        if signature != _SIGNATURE:
            raise InputError(f"{path} is damaged, or was not written by 'sparsefed backup'")
        if (version := file.read(1)) not in (_FORMAT_VERSION, *_EARLIER_FORMAT_VERSIONS):
            raise InputError(f"{path} is damaged, or was written by a later release")
        checksum, file_size = xxhash.xxh3_128(), path.stat().st_size
        while True:
            offset = file.tell()
            checksum.update(encoded_size := file.read(_FRAME_SIZE.size))
            size = int.from_bytes(encoded_size, "little")
            checksum.update(data := file.read(min(size, file_size)))
            if file.read(checksum.digest_size) != checksum.digest() or (not size and file.read(1)):
                raise InputError(
                    f"{path} is damaged or truncated: the part at offset {offset:,} fails its "
                    "checksum"
                )
            if not size:
                return
            part = msgspec.msgpack.decode(data, type=BackupPart)
            yield from [part] if version == _FORMAT_VERSION else _convert_part(part)


def _convert_part(part: BackupPart) -> Iterator[BackupPart]:
    """Yield a part of an earlier release in the current format."""
    if isinstance(part, BackupHeader):
        yield msgspec.structs.replace(part, values=convert_header_values(part.values))
    elif isinstance(part, EntryBatch):
        values, records = {}, {}
        for key, value in part.values.items():
            if key.startswith(DEVICE_PREFIX):
                records[int(key.removeprefix(DEVICE_PREFIX))] = convert_record(value)
            elif not key.startswith(INDEX_PREFIXES):
                values[key] = value
        yield EntryBatch(values)
        # The numbers of one run all have the same distance from their index.
        for _, run in itertools.groupby(enumerate(records), lambda item: item[1] - item[0]):
            numbers = [number for _, number in run]
            yield RecordBatch(numbers[0], [records[number] for number in numbers])
    else:
        yield part
