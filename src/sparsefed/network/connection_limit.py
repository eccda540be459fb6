"""Bounds the connections of a listener, so that its process never runs out of descriptors."""

import contextlib
import resource
import socket
from typing import Any

MAXIMUM_CONNECTION_COUNT = 2048
"""Applies separately to the authenticated connections and to the others."""

_DESCRIPTOR_SHARE = 0.25

PeerAddress = tuple[Any, ...]


class ConnectionLimit:
    """At the limit, a connection replaces the least recently used one of its own group.

    Anonymous clients therefore neither end an authenticated connection nor keep a new one out.
    """

    def __init__(self) -> None:
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._limit = min(MAXIMUM_CONNECTION_COUNT, descriptor_limit * _DESCRIPTOR_SHARE)
        self._anonymous: dict[PeerAddress, socket.socket] = {}
        self._authenticated: dict[PeerAddress, socket.socket] = {}

    def add_connection(self, connected_socket: socket.socket, address: PeerAddress) -> None:
        self._insert(self._anonymous, connected_socket, address)

    def mark_authenticated(self, address: PeerAddress) -> None:
        """Record an authenticated request on the connection from `address`."""
        for group in (self._authenticated, self._anonymous):
            if connected_socket := group.pop(address, None):
                self._insert(self._authenticated, connected_socket, address)

    def _insert(
        self,
        group: dict[PeerAddress, socket.socket],
        connected_socket: socket.socket,
        address: PeerAddress,
    ) -> None:
        group.pop(address, None)
        if len(group) >= self._limit:
            for closed_address in [key for key, item in group.items() if item.fileno() < 0]:
                del group[closed_address]
        if len(group) >= self._limit:
            # The task that serves the socket sees the end of the stream and closes it.
            with contextlib.suppress(OSError):
                group.pop(next(iter(group))).shutdown(socket.SHUT_RDWR)
        group[address] = connected_socket
