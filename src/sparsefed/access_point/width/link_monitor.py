"""Detects the restart of a radio, after which the link has its configured width again."""

import socket
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path


class LinkMonitor:
    """Observes the interfaces `names`, and their control sockets in `hostapd_directory`."""

    def __init__(self, names: Sequence[str], hostapd_directory: Path) -> None:
        self._names, self._hostapd_directory = names, hostapd_directory
        self._identities = self._read_identities()

    def detect_restart(self) -> bool:
        """Return whether an interface or a socket has been created since the last call."""
        previous_identities, self._identities = self._identities, self._read_identities()
        return not self._identities <= previous_identities

    def _read_identities(self) -> set[tuple[str, int, int]]:
        identities = set()
        for name in self._names:
            with suppress(OSError):
                identities.add((name, socket.if_nametoindex(name), 0))
            with suppress(OSError):
                # A file system can reuse the inode number at once.
                status = (self._hostapd_directory / name).stat()
                identities.add((name, status.st_ino, status.st_ctime_ns))
        return identities
