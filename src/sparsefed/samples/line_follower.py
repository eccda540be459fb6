"""Reads the complete lines that another process appends to a file, across rotation and restarts."""

import os
import zlib
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

from sparsefed.telemetry.tables import MAXIMUM_LINE_LENGTH, split_lines

_SIGNATURE_BYTES = 16_384  # A rewrite in place can revise a row without changing its length.
# A file that follows the first can be parsed during training, where the cells of a full batch would
# add a megabyte to the agent's peak of memory.
_LATER_BATCH_BYTES = 8_192
_PREFIX_BYTES = 4_096


@dataclass(frozen=True, slots=True)
class Position:
    """The end of a line. The bytes before it identify the file, whatever its name or inode."""

    offset: int = 0
    line_count: int = 0
    checksum: int = 0


class FileStart(IntEnum):
    ROTATED = 1
    """The previous file is now `<path>.1`, and was read to its end."""
    REPLACED = 2
    """Nothing shows that the file continues the previous one."""


@dataclass(frozen=True)
class LineBatch:
    first_line_number: int
    lines: list[str]
    start: FileStart | None
    """None unless these are the first lines of a file."""


class LineFollower:
    """Follows `path`, which may be absent, renamed, replaced or truncated at any time.

    It starts at `position` in `<path>.1` or `path`. If neither has it, it reads both whole.
    """

    def __init__(self, path: Path, position: Position) -> None:
        self._descriptor: int | None = None
        self._path, self._rotated_path = path, Path(f"{path}.1")
        self.position = Position()
        self.modification_time = 0.0
        """That of the file with the newest batch."""
        self._start: FileStart | None = FileStart.REPLACED
        self._batch_bytes = MAXIMUM_LINE_LENGTH
        self._rotated_identity = self._read_rotated_identity()
        # A copy in `<path>.1` does not show that `path` continues it, as a rename does.
        self._is_copy_open = False
        for candidate in (path, self._rotated_path):
            with suppress(OSError):
                self._open_file(candidate)
                if position.offset and self._has_position(position):
                    self.position, self._start = position, None
                    return

    def __del__(self) -> None:
        self._close_file()

    def read_batches(self) -> Iterator[LineBatch]:
        """Yield the lines that were completed since the last call, in batches of bounded size."""
        while True:
            # Checked before the last read, so that no line written before a rename is missed.
            is_replaced = self._is_open_file(self._path) is False
            try:
                yield from self._read_to_end()
            except OSError:
                if not is_replaced:
                    raise
            if not is_replaced:
                return
            is_rotated = self.position.offset and self._is_open_file(self._rotated_path)
            # After two rotations, `<path>.1` is a file that has not been open.
            is_skipped = self._open_new_rotated_file()
            if is_skipped and self.position.offset and self._has_position(self.position):
                self._is_copy_open = True
                continue
            if not is_skipped:
                self._open_file(self._path)
            is_continued = (is_rotated or is_skipped) and not self._is_copy_open
            self._start = FileStart.ROTATED if is_continued else FileStart.REPLACED
            self.position, self._is_copy_open = Position(), False

    def read_again(self) -> Iterator[LineBatch]:
        """Yield the lines of the open file up to `position`, which stays. Raise OSError."""
        offset = line_count = 0
        while self._descriptor is not None and offset < self.position.offset:
            size = min(MAXIMUM_LINE_LENGTH + 1, self.position.offset - offset)
            data = os.pread(self._descriptor, size, offset)
            if not (data and self._has_position(self.position)):
                raise OSError(f"{self._path} was rewritten during the read")
            data = trim_partial_line(data[:_LATER_BATCH_BYTES]) or trim_partial_line(data) or data
            yield LineBatch(line_count + 1, lines := decode_lines(data), None)
            offset, line_count = offset + len(data), line_count + len(lines)

    def _read_rotated_identity(self) -> tuple[int, bytes] | None:
        """Return the inode number of `<path>.1`, which can be reused, and its first bytes."""
        with suppress(OSError):
            descriptor = os.open(self._rotated_path, os.O_RDONLY | os.O_NONBLOCK)
            try:
                return os.fstat(descriptor).st_ino, os.pread(descriptor, _PREFIX_BYTES, 0)
            finally:
                os.close(descriptor)
        return None

    def _open_new_rotated_file(self) -> bool:
        """Open `<path>.1` and return True if it is new since the last call, and not open."""
        known, identity = self._rotated_identity, self._read_rotated_identity()
        self._rotated_identity = identity
        if identity is None or self._is_open_file(self._rotated_path):
            return False
        if known and identity[0] == known[0] and identity[1].startswith(known[1]):
            return False
        self._open_file(self._rotated_path)
        return True

    def _open_file(self, path: Path) -> None:
        # Without O_NONBLOCK, opening a named pipe would block the agent.
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        self._close_file()
        self._descriptor = descriptor

    def _close_file(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _is_open_file(self, path: Path) -> bool | None:
        """Return None if `path` does not exist."""
        try:
            status = path.stat()
        except FileNotFoundError:
            return None
        return self._descriptor is not None and os.path.samestat(status, os.fstat(self._descriptor))

    def _read_signature(self, offset: int) -> bytes:
        assert self._descriptor is not None
        length = min(offset, _SIGNATURE_BYTES)
        return os.pread(self._descriptor, length, offset - length)

    def _has_position(self, position: Position) -> bool:
        return zlib.crc32(self._read_signature(position.offset)) == position.checksum

    def _read_to_end(self) -> Iterator[LineBatch]:
        while self._descriptor is not None:
            data = os.pread(self._descriptor, MAXIMUM_LINE_LENGTH + 1, self.position.offset)
            signature = self._read_signature(self.position.offset)
            # The size alone would miss a truncated file that has grown past the offset again.
            if zlib.crc32(signature) != self.position.checksum:
                # `copytruncate` leaves the unread lines in `<path>.1`.
                is_copied = self._open_new_rotated_file()
                self._is_copy_open |= is_copied
                if not (is_copied and self._has_position(self.position)):
                    self.position, self._start = Position(), FileStart.REPLACED
                continue
            data = trim_partial_line(data[: self._batch_bytes]) or trim_partial_line(data)
            if not data:
                if self.position.offset:
                    self._batch_bytes = _LATER_BATCH_BYTES
                return
            lines, line_count = decode_lines(data), self.position.line_count
            if signature.endswith(b"\r") and data.startswith(b"\n"):
                del lines[0]  # The rest of a line break.
            checksum = zlib.crc32((signature + data)[-_SIGNATURE_BYTES:])
            offset = self.position.offset + len(data)
            self.position = Position(offset, line_count + len(lines), checksum)
            self.modification_time = os.fstat(self._descriptor).st_mtime
            start, self._start = self._start, None
            yield LineBatch(line_count + 1, lines, start)


def trim_partial_line(data: bytes) -> bytes:
    """Cut `data` after its last line break. An overlong line is returned in pieces."""
    length = max(data.rfind(b"\n"), data.rfind(b"\r")) + 1
    return data if length == 0 and len(data) > MAXIMUM_LINE_LENGTH else data[:length]


def decode_lines(data: bytes) -> list[str]:
    text = data.decode("utf-8-sig", errors="replace")
    return split_lines(text.replace("\r\n", "\n").replace("\r", "\n"))
