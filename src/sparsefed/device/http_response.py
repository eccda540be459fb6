"""Reads the HTTP/1.1 responses of a gateway, which always have a Content-Length.

`http.client` would import the `email` package, whose 1.3 MB a 128 MB device cannot spare.
"""

import re
from collections.abc import Callable
from http import HTTPStatus
from typing import NamedTuple

from sparsefed.protocol.binary import DecodeError

_MAXIMUM_HEAD_BYTES = 4_096
_HEAD_END = re.compile(rb"\r?\n\r?\n")
_STATUS_LINE = re.compile(rb"HTTP/1\.[01] (\d{3})\b")


class ResponseHead(NamedTuple):
    status: int
    size: int
    body_bytes: int | None
    retry_seconds: int
    remainder: bytes
    """What has been received after the head."""


def read_head(receive: Callable[[int], bytes], on_interim: Callable[[int], None]) -> ResponseHead:
    """Read the final head. `on_interim` gets the size of each 1xx response that precedes it."""
    head = _read_next_head(receive, b"")
    while head.status < HTTPStatus.OK:
        on_interim(head.size)
        head = _read_next_head(receive, head.remainder)
    return head


def _read_next_head(receive: Callable[[int], bytes], data: bytes) -> ResponseHead:
    """Read a status line and headers, of which `data` has already been received."""
    while (end := _HEAD_END.search(data)) is None:
        if len(data) >= _MAXIMUM_HEAD_BYTES:
            raise DecodeError(f"the response head exceeds {_MAXIMUM_HEAD_BYTES} bytes")
        data += receive(_MAXIMUM_HEAD_BYTES - len(data))
    head = data[: end.start()]
    if (status_line := _STATUS_LINE.match(head)) is None:
        raise DecodeError(f"the response {head[:80]!r} has no valid status")
    return ResponseHead(
        int(status_line[1]),
        end.end(),
        _find_integer_header(head, b"content-length"),
        _find_integer_header(head, b"retry-after") or 0,
        data[end.end() :],
    )


class Response:
    """`receive(size)` must return between 1 and `size` bytes of the connection, or raise."""

    def __init__(
        self, receive: Callable[[int], bytes], on_interim: Callable[[int], None] = lambda _: None
    ) -> None:
        self._receive = receive
        head = read_head(receive, on_interim)
        if head.body_bytes is None or head.body_bytes < len(head.remainder):
            raise DecodeError(f"the response with status {head.status} has no valid Content-Length")
        self._buffer = head.remainder
        self.status = head.status
        self.retry_seconds = head.retry_seconds
        self.total_bytes = head.size + head.body_bytes
        self.remaining_bytes = head.body_bytes

    def read_some(self, size: int) -> bytes:
        """Return between 1 and `size` bytes of the body."""
        if size > self.remaining_bytes:
            raise DecodeError(f"{size} bytes exceed the body's remaining {self.remaining_bytes}")
        data, self._buffer = self._buffer[:size] or self._receive(size), self._buffer[size:]
        self.remaining_bytes -= len(data)
        return data

    def read(self, size: int) -> bytes:
        """Return exactly `size` bytes of the body."""
        data = b""
        while len(data) < size:
            data += self.read_some(size - len(data))
        return data


def _find_integer_header(head: bytes, name: bytes) -> int | None:
    match = re.search(rb"\n%b:[ \t]*(\d{1,15})[ \t]*(?:\r?\n|\Z)" % name, head, re.IGNORECASE)
    return int(match[1]) if match else None
