"""Named state files, in a directory on flash or in memory."""

import contextlib
import io
import os
from collections.abc import Iterable
from pathlib import Path
from typing import BinaryIO, Protocol

from sparsefed.files import sync_directory, sync_parent_directory, write_atomically

COPY_OFFSET = 4096
"""A file system's block. One interrupted write cannot tear two copies that are this far apart."""


class StateStorage(Protocol):
    """The device's persistent files. A write is durable when its method returns.

    A write that raises OSError has any of the outcomes that a crash could have.
    """

    def open(self, name: str) -> BinaryIO | None:
        """Open a file for reading, or return None if it does not exist."""

    def replace(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        """Replace a file atomically. Readers that are already open keep the old content."""

    def overwrite(self, name: str, data: bytes) -> None:
        """Replace a file with at most COPY_OFFSET bytes, more cheaply than `replace`.

        A second copy may follow at COPY_OFFSET. A crash can then tear one of the two.
        """

    def append(self, name: str, data: bytes | bytearray) -> None:
        """Append to an existing file. A crash may leave any prefix or any pages of `data`."""

    def delete(self, name: str) -> None:
        """Delete a file if it exists."""


class DirectoryStorage:
    """State files in a directory that no other process writes. The first write creates it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._is_prepared = False
        # Files whose directory entry and two copies are known to be durable.
        self._intact_names: set[str] = set()

    def open(self, name: str) -> BinaryIO | None:
        try:
            return (self.directory / name).open("rb")
        except FileNotFoundError:
            return None

    def replace(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        self._prepare_directory()
        self._intact_names.discard(name)
        write_atomically(self.directory / name, chunks)

    def overwrite(self, name: str, data: bytes) -> None:
        if len(data) > COPY_OFFSET:
            raise ValueError(f"the file {name!r} has {len(data)} bytes, more than {COPY_OFFSET}")
        path, block = self.directory / name, data.ljust(COPY_OFFSET, b"\0")
        if name in self._intact_names and path.exists():
            self._intact_names.remove(name)
            # Without a rename or a new size, the file system's journal needs no commit.
            with path.open("r+b") as file:
                for _ in range(2):
                    file.write(block)
                    file.flush()
                    os.fdatasync(file.fileno())
        else:
            self.replace(name, [block, block])
        self._intact_names.add(name)

    def append(self, name: str, data: bytes | bytearray) -> None:
        path = self.directory / name
        size = path.stat().st_size
        try:
            with path.open("ab") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
        except OSError:
            os.truncate(path, size)  # The page cache would otherwise serve undurable data.
            raise

    def delete(self, name: str) -> None:
        (self.directory / name).unlink(missing_ok=True)
        sync_directory(self.directory)

    def list_names(self) -> list[str]:
        return [path.name for path in self.directory.iterdir() if path.is_file()]

    def _prepare_directory(self) -> None:
        if self._is_prepared and self.directory.exists():
            return
        # A parent that has disappeared since may be in the middle of its replacement.
        self.directory.mkdir(mode=0o700, parents=not self._is_prepared, exist_ok=True)
        sync_parent_directory(self.directory)
        # A power loss during `replace` leaves a temporary file that can be as large as the model.
        for path in self.directory.glob(".*.tmp"):
            path.unlink()
        # A killed agent leaves writes that are readable, but that a power loss would undo.
        for name in self.list_names():
            with contextlib.suppress(OSError), (self.directory / name).open("rb") as file:
                os.fsync(file.fileno())
        self._is_prepared = True


class MemoryStorage:
    """State files in a dictionary, for many agents in one process."""

    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}

    def open(self, name: str) -> BinaryIO | None:
        return io.BytesIO(self.files[name]) if name in self.files else None

    def replace(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        self.files[name] = b"".join(chunks)

    def overwrite(self, name: str, data: bytes) -> None:
        self.replace(name, [data])

    def append(self, name: str, data: bytes | bytearray) -> None:
        self.files[name] = self.files.get(name, b"") + data

    def delete(self, name: str) -> None:
        self.files.pop(name, None)


def delete_state_directory(directory: Path) -> None:
    """It must have only files. `shutil` would take 0.5 MB of the smallest tier's memory."""
    for path in directory.iterdir():
        path.unlink()
    directory.rmdir()
    sync_directory(directory.parent)
