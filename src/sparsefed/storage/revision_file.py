"""The last committed revision of a SQLite database, in a file of its own.

SQLite takes a missing, old or damaged write-ahead log for a shorter history, and reports nothing.
"""

import os
import struct
from pathlib import Path

import xxhash

from sparsefed.files import write_atomically
from sparsefed.storage.metadata import CorruptMetadataError

# The revision and its XXH3-64. The file has two copies, so that one flipped bit loses nothing.
_RECORD = struct.Struct("<8s8s")
_SECTOR_BYTES = 512
_FILE_BYTES = 2 * _SECTOR_BYTES


class RevisionFile:
    """Belongs to the database at `database_path`. Callers serialize their writes."""

    def __init__(self, database_path: Path) -> None:
        self.path = database_path.with_suffix(".revision")

    def read(self) -> int:
        """Return the revision, or 0 without a file. A concurrent write can look like corruption."""
        try:
            data = self.path.read_bytes().ljust(_FILE_BYTES)
        except FileNotFoundError:
            return 0
        records = [_RECORD.unpack_from(data, offset) for offset in (0, _SECTOR_BYTES)]
        intact = [field for field, checksum in records if xxhash.xxh3_64_digest(field) == checksum]
        if not intact:
            raise CorruptMetadataError(f"{self.path} is corrupt (checksum mismatch)")
        return max(int.from_bytes(field, "little") for field in intact)

    def write(self, revision: int) -> None:
        """Store `revision` durably. Overwriting in place needs no sync of the file's metadata."""
        field = revision.to_bytes(8, "little")
        data = 2 * _RECORD.pack(field, xxhash.xxh3_64_digest(field)).ljust(_SECTOR_BYTES, b"\0")
        try:
            file = self.path.open("r+b", buffering=0)
        except FileNotFoundError:
            write_atomically(self.path, [data])
            return
        with file:
            file.write(data)
            os.fdatasync(file)
