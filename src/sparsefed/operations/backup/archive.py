"""The backup file: a signature, the format version, and frames.

A frame is its size (little-endian u64), one MessagePack part, and the XXH3-128 of the file up to
there. The header comes first, then the blobs, then the entries. An empty frame ends the file.
"""

import itertools
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import xxhash

from sparsefed.errors import InputError
from sparsefed.files import write_atomically
from sparsefed.operations.backup.messages import MAXIMUM_PART_BYTES, BackupPart

_SIGNATURE = b"sparsefed backup"
_FORMAT_VERSION = b"\x01"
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

    write_atomically(path, generate_chunks())


def read_archive(path: Path) -> Iterator[BackupPart]:
    """Yield each part after verifying it. Raise InputError at the first damage."""
    with path.open("rb") as file:
        if file.read(len(_SIGNATURE)) != _SIGNATURE:
            raise InputError(f"{path} is damaged, or was not written by 'sparsefed backup'")
        if file.read(1) != _FORMAT_VERSION:
            raise InputError(f"{path} is damaged, or was written by a later release")
        checksum = xxhash.xxh3_128()
        while True:
            offset = file.tell()
            checksum.update(encoded_size := file.read(_FRAME_SIZE.size))
            size = int.from_bytes(encoded_size, "little")
            checksum.update(data := file.read(min(size, MAXIMUM_PART_BYTES)))
            if file.read(checksum.digest_size) != checksum.digest() or (not size and file.read(1)):
                raise InputError(
                    f"{path} is damaged or truncated: the part at offset {offset:,} fails its "
                    "checksum"
                )
            if not size:
                return
            yield msgspec.msgpack.decode(data, type=BackupPart)
