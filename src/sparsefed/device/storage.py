"""Named state files, in a directory on flash or in memory."""

import io
import os
from collections.abc import Iterable
from pathlib import Path
from typing import BinaryIO, Protocol

from sparsefed.files import sync_directory, write_atomically


class StateStorage(Protocol):
    """The device's persistent files. A write is durable when its method returns.

    A write that raises OSError has any of the outcomes that a crash could have.
    """

    def open(self, name: str) -> BinaryIO | None:
        """Open a file for reading, or return None if it does not exist."""

    def replace(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        """Replace a file atomically. Readers that are already open keep the old content."""

    def append(self, name: str, data: bytes) -> None:
        """Append to an existing file. A crash may leave any prefix of `data`."""

    def delete(self, name: str) -> None:
        """Delete a file if it exists."""


class DirectoryStorage:
    """State files in a directory that no other process writes. The first write creates it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._is_prepared = False

    def open(self, name: str) -> BinaryIO | None:
        try:
            return (self.directory / name).open("rb")
        except FileNotFoundError:
            return None

    def replace(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        self._prepare_directory()
        write_atomically(self.directory / name, chunks)

    def append(self, name: str, data: bytes) -> None:
        with (self.directory / name).open("ab") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    def delete(self, name: str) -> None:
        (self.directory / name).unlink(missing_ok=True)
        sync_directory(self.directory)

    def list_names(self) -> list[str]:
        return [path.name for path in self.directory.iterdir() if path.is_file()]

    def _prepare_directory(self) -> None:
        if self._is_prepared:
            return
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(self.directory.parent)
        # A power loss during `replace` leaves a temporary file that can be as large as the model.
        for path in self.directory.glob(".*.tmp"):
            path.unlink()
        self._is_prepared = True


class MemoryStorage:
    """State files in a dictionary, for many agents in one process."""

    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}

    def open(self, name: str) -> BinaryIO | None:
        return io.BytesIO(self.files[name]) if name in self.files else None

    def replace(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        self.files[name] = b"".join(chunks)

    def append(self, name: str, data: bytes) -> None:
        self.files[name] = self.files.get(name, b"") + data

    def delete(self, name: str) -> None:
        self.files.pop(name, None)
