"""Output that never makes the agent wait for its reader."""

import errno
import os
import select
from collections import deque
from typing import Protocol, TextIO

_MAXIMUM_QUEUED_LINE_COUNT = 128


class TextOutput(Protocol):
    def write(self, text: str, /) -> object: ...

    def flush(self) -> None: ...


class NonBlockingOutput:
    """Queues whole lines for `stream`, and drops the oldest while it accepts none.

    It polls, because `O_NONBLOCK` would also affect the other processes that share the stream.
    """

    def __init__(self, stream: TextIO | None) -> None:
        # A standard stream that was closed at the start is None, and its number gets reused.
        self._descriptor = stream.fileno() if stream else os.open(os.devnull, os.O_WRONLY)
        self._lines: deque[bytes] = deque(maxlen=_MAXIMUM_QUEUED_LINE_COUNT)
        self._remainder = b""

    def write(self, text: str, /) -> None:
        self._lines.append(text.encode(errors="backslashreplace"))

    def flush(self) -> None:
        """Write the queued lines, or raise OSError and keep the rest for the next call."""
        while self._remainder or self._lines:
            if not select.select([], [self._descriptor], [], 0)[1]:
                raise BlockingIOError(errno.EAGAIN, "the reader is not reading")
            self._remainder = self._remainder or self._lines.popleft()
            # A writable pipe has room for only this many bytes.
            size = os.write(self._descriptor, self._remainder[: select.PIPE_BUF])
            self._remainder = self._remainder[size:]
