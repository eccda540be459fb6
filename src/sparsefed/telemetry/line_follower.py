"""Reads the complete lines that another process appends to a file, across rotation."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from sparsefed.telemetry.tables import MAXIMUM_LINE_LENGTH

_SIGNATURE_BYTES = 256

LineBatch = tuple[int, list[str]]
"""The number of earlier lines in the same file, and the lines."""


class LineFollower:
    """Follows `path`, which may be absent, renamed, replaced or truncated at any time."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file: BinaryIO | None = None
        self._rewind()

    def read_batches(self) -> Iterator[LineBatch]:
        """Yield the lines that were completed since the last call, in batches of bounded size."""
        # Checked before the last read, so that no line written before a rename is missed.
        is_replaced = self._is_replaced()
        if self._file:
            yield from self._read_to_end(self._file)
        if is_replaced and (file := _open_if_present(self._path)):
            self.close()
            self._file = file
            self._rewind()
            yield from self._read_to_end(file)

    def close(self) -> None:
        if self._file:
            self._file.close()
            self._file = None

    def _rewind(self) -> None:
        self._offset = 0
        self._line_count = 0
        self._signature = b""  # The bytes before the offset.

    def _is_replaced(self) -> bool:
        try:
            status = self._path.stat()
        except FileNotFoundError:
            return False
        return not (self._file and os.path.samestat(status, os.fstat(self._file.fileno())))

    def _read_to_end(self, file: BinaryIO) -> Iterator[LineBatch]:
        # The size alone would miss a truncated file that has grown past the offset again.
        length = len(self._signature)
        if os.pread(file.fileno(), length, self._offset - length) != self._signature:
            self._rewind()
        while data := _trim_partial_line(
            os.pread(file.fileno(), MAXIMUM_LINE_LENGTH, self._offset)
        ):
            lines = [line.decode("utf-8-sig", errors="replace") for line in data.splitlines()]
            if self._signature.endswith(b"\r") and data.startswith(b"\n"):
                del lines[0]  # The rest of a line break.
            self._offset += len(data)
            self._signature = data[-_SIGNATURE_BYTES:]
            self._line_count += len(lines)
            yield self._line_count - len(lines), lines


def _trim_partial_line(data: bytes) -> bytes:
    """Cut `data` after its last line break. An overlong line is returned in pieces."""
    length = max(data.rfind(b"\n"), data.rfind(b"\r")) + 1
    return data if length == 0 and len(data) == MAXIMUM_LINE_LENGTH else data[:length]


def _open_if_present(path: Path) -> BinaryIO | None:
    with suppress(FileNotFoundError):
        return path.open("rb", buffering=0)
    return None
