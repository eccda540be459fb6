"""What the processes of a table keep in memory, where no fault of the disk can change it.

A disk that drops the writes of a record leaves an old record with valid checksums. The memory has
the checksum of each record's last write, 4 bytes per device, and every read compares it.
"""

import ctypes
import mmap
import weakref
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

MAXIMUM_RECORD_COUNT = 2**28
# Only the used pages take memory. Python has this flag from 3.13 on.
_MAP_NORESERVE = getattr(mmap, "MAP_NORESERVE", 0x4000)


class TableMemory(ctypes.Structure):
    """Each value is one aligned word, so a killed process leaves none partly written."""

    _fields_ = (
        # Whether `checksums` covers all records. It does not in a process outside the node.
        ("is_complete", ctypes.c_bool),
        ("header_revision", ctypes.c_int64),  # A header with an earlier position is an old one.
        ("undo_bytes", ctypes.c_int64),  # The size of the undo file's complete frames.
    )
    checksums: NDArray[np.uint32]


_memories = weakref.WeakValueDictionary[Path, TableMemory]()


def get_table_memory(directory: Path) -> TableMemory:
    """Return the memory that this process shares with those that it forks while it holds it."""
    path = directory.absolute()
    if (memory := _memories.get(path)) is None:
        offset = ctypes.sizeof(TableMemory)
        buffer = mmap.mmap(-1, offset + 4 * MAXIMUM_RECORD_COUNT, mmap.MAP_SHARED | _MAP_NORESERVE)
        memory = TableMemory.from_buffer(buffer)
        memory.checksums = np.frombuffer(buffer, np.uint32, offset=offset)
    return _memories.setdefault(path, memory)
