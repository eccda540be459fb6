"""Reads the complete lines that another process appends to a file, across rotation."""

import math
import os
from collections.abc import Iterator
from pathlib import Path

from sparsefed.telemetry.tables import MAXIMUM_LINE_LENGTH, split_lines

_SIGNATURE_BYTES = 16_384  # A rewrite in place can revise a row without changing its length.

LineBatch = tuple[int, list[str]]
"""The number of the first line, and the lines without their line breaks."""


class LineFollower:
    """Follows `path`, which may be absent, renamed, replaced or truncated at any time."""

    def __init__(self, path: Path) -> None:
        self.modification_time = math.nan
        """That of the file from which the last batch was read."""
        self._path = path
        self._descriptor: int | None = None
        self._rewind()

    def read_batches(self) -> Iterator[LineBatch]:
        """Yield the lines that were completed since the last call, in batches of bounded size."""
        # Checked before the last read, so that no line written before a rename is missed.
        is_replaced = self._is_replaced()
        try:
            if self._descriptor is not None:
                yield from self._read_to_end(self._descriptor)
        except OSError:
            if not is_replaced:
                raise
        if is_replaced:
            self.close()
            self._rewind()
            # Without O_NONBLOCK, opening a named pipe would block the agent.
            self._descriptor = os.open(self._path, os.O_RDONLY | os.O_NONBLOCK)
            yield from self._read_to_end(self._descriptor)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _rewind(self) -> None:
        self._offset = 0
        self._line_count = 0
        self._signature = b""  # The bytes before the offset.

    def _is_replaced(self) -> bool:
        try:
            status = self._path.stat()
        except FileNotFoundError:
            return False
        return self._descriptor is None or not os.path.samestat(status, os.fstat(self._descriptor))

    def _read_to_end(self, descriptor: int) -> Iterator[LineBatch]:
        # The size alone would miss a truncated file that has grown past the offset again.
        length = len(self._signature)
        if os.pread(descriptor, length, self._offset - length) != self._signature:
            self._rewind()
        while data := _trim_partial_line(
            os.pread(descriptor, MAXIMUM_LINE_LENGTH + 1, self._offset)
        ):
            self.modification_time = os.fstat(descriptor).st_mtime
            text = data.decode("utf-8-sig", errors="replace")
            lines = split_lines(text.replace("\r\n", "\n").replace("\r", "\n"))
            if self._signature.endswith(b"\r") and data.startswith(b"\n"):
                del lines[0]  # The rest of a line break.
            self._offset += len(data)
            self._signature = (self._signature + data[-_SIGNATURE_BYTES:])[-_SIGNATURE_BYTES:]
            self._line_count += len(lines)
            yield self._line_count - len(lines) + 1, lines


def _trim_partial_line(data: bytes) -> bytes:
    """Cut `data` after its last line break. An overlong line is returned in pieces."""
    length = max(data.rfind(b"\n"), data.rfind(b"\r")) + 1
    return data if length == 0 and len(data) > MAXIMUM_LINE_LENGTH else data[:length]
