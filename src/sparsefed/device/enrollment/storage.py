"""Stores the files that should outlast a loss of the state directory."""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import BinaryIO

from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.protocol.credentials import STATE_DIRECTORY_NAME


class EnrollmentStorage:
    """Writes to the enrollment `directory`, or to its state directory if it is read-only.

    Each call selects the directory again, because a remount changes what is writable. Once a file
    is in the state directory it stays there, so that copy is always the newer one.
    """

    def __init__(self, directory: Path) -> None:
        self._enrollment = DirectoryStorage(directory)
        self._state = DirectoryStorage(directory / STATE_DIRECTORY_NAME)

    def open(self, name: str) -> BinaryIO | None:
        return self._state.open(name) or self._enrollment.open(name)

    def replace(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        self._select_storage(name).replace(name, chunks)

    def overwrite(self, name: str, data: bytes) -> None:
        self._select_storage(name).overwrite(name, data)

    def append(self, name: str, data: bytes | bytearray) -> None:
        self._select_storage(name).append(name, data)

    def delete(self, name: str) -> None:
        self._select_storage(name).delete(name)

    def _select_storage(self, name: str) -> DirectoryStorage:
        is_writable = os.access(self._enrollment.directory, os.W_OK)
        is_in_state = (self._state.directory / name).exists()
        return self._enrollment if is_writable and not is_in_state else self._state
