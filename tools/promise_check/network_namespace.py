"""A private loopback interface, whose counters are the wire bytes of one agent. It needs root."""

import ctypes
import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

_CLONE_NEWNET = 0x40000000
# The loopback interface counts each packet once as received, without this header.
_ETHERNET_HEADER_BYTES = 14


class NetworkNamespace:
    """A namespace belongs to a thread, so every method runs on the same one."""

    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1)
        self._thread.submit(_enter_new_namespace).result()

    def create_listener(self) -> socket.socket:
        return self._thread.submit(socket.create_server, ("127.0.0.1", 0)).result()

    def start_process(self, command: list[str], log_file: IO[bytes]) -> subprocess.Popen[bytes]:
        return self._thread.submit(lambda: subprocess.Popen(command, stderr=log_file)).result()

    def count_wire_bytes(self) -> int:
        table = self._thread.submit(Path("/proc/thread-self/net/dev").read_text).result()
        byte_count, packet_count = table.partition("lo:")[2].split()[:2]
        return int(byte_count) + _ETHERNET_HEADER_BYTES * int(packet_count)


def _enter_new_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
        raise OSError(f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
    # Without segmentation offload, each counted packet is one that Ethernet could carry.
    subprocess.run(
        ["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"], check=True
    )
