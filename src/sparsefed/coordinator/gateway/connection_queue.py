"""Accepted connections that wait for their handshake, in the order in which they get it.

A waiting connection costs a descriptor, but no TLS state and no buffer. One that its device has
marked as deferrable gets only the capacity that the others leave. The surplus gets no refusal,
which would cost twice as much, and which an agent would answer with its next connection at once.
See journal/overload.md.
"""

import socket
import time
from collections import deque
from collections.abc import Iterable, Iterator

from sparsefed.protocol.priority import CLIENT_HELLO_BYTES, is_deferrable

# Once a connection has waited this long, the newest go first. The oldest are about to be hedged or
# to time out, so in arrival order every device would open a further connection.
_OVERLOAD_WAIT_SECONDS = 0.2
_PEEK_FLAGS = int(socket.MSG_PEEK | socket.MSG_DONTWAIT)
_TCP_ESTABLISHED = b"\x01"


class Entries(deque[tuple[socket.SocketType, float, bool]]):
    """Oldest first: each socket, its arrival time, and whether its ClientHello had arrived."""

    added_count = taken_count = 0

    def add_connection(self, connected_socket: socket.SocketType, has_input: bool) -> None:
        self.append((connected_socket, time.monotonic(), has_input))
        self.added_count += 1

    def is_overloaded(self) -> bool:
        return bool(self) and time.monotonic() - self[0][1] > _OVERLOAD_WAIT_SECONDS


class ConnectionQueue:
    def __init__(self) -> None:
        self.regular, self.deferrable = Entries(), Entries()

    def __len__(self) -> int:
        return len(self.regular) + len(self.deferrable)

    def is_overloaded(self) -> bool:
        return self.regular.is_overloaded() or self.deferrable.is_overloaded()

    def add_connections(self, sockets: Iterable[socket.SocketType]) -> None:
        for connected_socket in sockets:
            client_hello = _peek_input(connected_socket)
            entries = self.deferrable if is_deferrable(client_hello) else self.regular
            entries.add_connection(connected_socket, bool(client_hello))

    def take_connections(
        self, count: int, deferrable_count: int
    ) -> Iterator[tuple[socket.SocketType, bool]]:
        """Yield up to `count` open sockets, each with whether it has input.

        A deferrable one can only be among the first `deferrable_count`.
        """
        taken_count = 0
        for entries, limit in ((self.regular, count), (self.deferrable, deferrable_count)):
            take_entry = entries.pop if entries.is_overloaded() else entries.popleft
            while entries and taken_count < limit:
                connected_socket, _, has_input = take_entry()
                client_hello = b"" if has_input else _peek_input(connected_socket)
                if is_deferrable(client_hello):
                    self.deferrable.add_connection(connected_socket, True)
                elif _is_established(connected_socket):
                    taken_count += 1
                    entries.taken_count += 1
                    yield connected_socket, has_input or bool(client_hello)
                else:  # The device's timeout has passed.
                    connected_socket.close()

    def shed_connections(self, count: int) -> int:
        """Close up to `count` old ones during an overload. Return the rest of `count`."""
        while count > 0 and self.is_overloaded():
            (self.deferrable or self.regular).popleft()[0].close()
            count -= 1
        return count

    def close_connection(self) -> None:
        """Close the oldest deferrable connection, or else the newest one."""
        if self.deferrable:
            self.deferrable.popleft()[0].close()
        elif self.regular:
            self.regular.pop()[0].close()

    def close_all(self) -> None:
        for entries in (self.regular, self.deferrable):
            while entries:
                entries.pop()[0].close()


def _is_established(connected_socket: socket.SocketType) -> bool:
    return connected_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _TCP_ESTABLISHED


def _peek_input(connected_socket: socket.SocketType) -> bytes:
    try:
        return connected_socket.recv(CLIENT_HELLO_BYTES, _PEEK_FLAGS)
    except OSError:
        return b""
