"""An Ethernet link with MTU 1500, delay and packet loss between two new network namespaces.

Each end is a TAP interface, and a thread relays the frames. Only the calling thread changes its
namespace, so use a thread that ends afterwards.
"""

import ctypes
import fcntl
import heapq
import math
import os
import random
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.support.polling import select_readable

GATEWAY_ADDRESS, DEVICE_ADDRESS = "10.0.0.1", "10.0.0.2"
IPV6_ADDRESSES = {GATEWAY_ADDRESS: "fd00::1", DEVICE_ADDRESS: "fd00::2"}

_CLONE_NEWNET = 0x40000000
_TUNSETIFF = 0x400454CA
_IFF_TAP, _IFF_NO_PI = 0x0002, 0x1000
_MAC_ADDRESSES = {GATEWAY_ADDRESS: "02:00:00:00:00:01", DEVICE_ADDRESS: "02:00:00:00:00:02"}


def enter_new_namespace():
    """Move the calling thread into a new network namespace, or raise OSError."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")


def run_in_thread(function, *arguments):
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(function, *arguments).result()


def require_namespaces():
    try:
        run_in_thread(enter_new_namespace)
    except PermissionError:
        pytest.skip("network namespaces need CAP_SYS_ADMIN")


def create_interface(address, mtu=1_500, has_ipv6=False):
    """Enter a new namespace whose only traffic is TCP on `link0`. Return its descriptor."""
    enter_new_namespace()
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", b"link0", _IFF_TAP | _IFF_NO_PI))
    [peer] = _MAC_ADDRESSES.keys() - {address}
    commands = f"""
        link set link0 address {_MAC_ADDRESSES[address]} mtu {mtu} addrgenmode none
        address add {address}/24 dev link0
        link set link0 multicast off up
        link set lo up
        neighbour add {peer} lladdr {_MAC_ADDRESSES[peer]} dev link0
    """.strip()
    if has_ipv6:
        commands += f"""
            address add {IPV6_ADDRESSES[address]}/64 dev link0 nodad
            neighbour add {IPV6_ADDRESSES[peer]} lladdr {_MAC_ADDRESSES[peer]} dev link0"""
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return descriptor


def limit_retransmission_timeout():
    """Make the calling thread's namespace send all its retransmissions in 15 s, not 15 minutes."""
    path = Path("/proc/sys/net/ipv4/tcp_rto_max_ms")
    if not path.exists():
        pytest.skip("tcp_rto_max_ms needs Linux 6.15")
    path.write_text("1000")


def disable_delayed_acknowledgements(peer_address):
    """Make the calling thread's namespace acknowledge each segment from `peer_address`."""
    subprocess.run(
        ["ip", "route", "add", peer_address, "dev", "link0", "quickack", "1"], check=True
    )


def enter_loopback_namespace():
    enter_new_namespace()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def count_timer_acknowledgements():
    """Return how many ACKs the delayed-ACK timer has sent in the calling thread's namespace."""
    names, values, *_ = Path("/proc/thread-self/net/netstat").read_text().splitlines()
    return int(values.split()[names.split().index("DelayedACKs")])


def read_interface_bytes():
    """Return the kernel's count of bytes in both directions, in the calling thread's namespace."""
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    [fields] = [line.split() for line in lines if line.split()[0] == "link0:"]
    return int(fields[1]) + int(fields[9])


class LossyRelay:
    def __init__(self, descriptors, loss, delay_seconds=0.002, seed=0, bytes_per_second=math.inf):
        self._bytes_per_second = bytes_per_second
        self._peers = dict(zip(descriptors, reversed(descriptors), strict=True))
        self._loss, self._delay_seconds = loss, delay_seconds
        self._generator = random.Random(seed)
        self._is_stopping = False
        self._thread = threading.Thread(target=self._relay_frames)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopping = True
        self._thread.join()
        for descriptor in self._peers:
            os.close(descriptor)

    def _choose_release_time(self, source, frame):
        return time.monotonic()

    def _choose_copy_delays(self):
        return [0.0]

    def _relay_frames(self):
        frames, idle_times = [], dict.fromkeys(self._peers, 0.0)
        while not self._is_stopping:
            timeout = max(frames[0][0] - time.monotonic(), 0) if frames else 0.1
            for descriptor in select_readable(self._peers, timeout):
                frame = os.read(descriptor, 2_048)
                release_time = self._choose_release_time(descriptor, frame)
                if self._generator.random() >= self._loss and release_time is not None:
                    start_time = max(release_time, idle_times[descriptor])
                    idle_times[descriptor] = start_time + len(frame) / self._bytes_per_second
                    arrival_time = idle_times[descriptor] + self._delay_seconds
                    for seconds in self._choose_copy_delays():
                        entry = arrival_time + seconds, self._peers[descriptor], frame
                        heapq.heappush(frames, entry)
            while frames and frames[0][0] <= time.monotonic():
                os.write(*heapq.heappop(frames)[1:])


class LinkFault(NamedTuple):
    """Starts when the link has carried `start_bytes`. Without `is_cut`, frames are only held."""

    start_bytes: int
    is_downlink: bool
    is_cut: bool
    seconds: float


class FaultyRelay(LossyRelay):
    """`descriptors` are the gateway's end and the device's. `faults` are in ascending order."""

    def __init__(self, descriptors, faults, loss=0.0, seed=0, copy_count=1, jitter_seconds=0.0):
        """Each frame arrives `copy_count` times, each with a delay of up to `jitter_seconds`."""
        super().__init__(descriptors, loss, 0.005, seed)
        self.faults, self.end_time = list(faults), 0.0
        self._gateway_end = descriptors[0]
        self._active_faults = {}
        self._carried_bytes = 0
        self._copy_count, self._jitter_seconds = copy_count, jitter_seconds
        self._jitter_generator = random.Random(seed)

    def _choose_copy_delays(self):
        draw_delay = self._jitter_generator.uniform
        return [draw_delay(0, self._jitter_seconds) for _ in range(self._copy_count)]

    def _choose_release_time(self, source, frame):
        now = time.monotonic()
        if self.faults and self._carried_bytes >= self.faults[0].start_bytes:
            fault = self.faults.pop(0)
            self._active_faults[fault.is_downlink] = now + fault.seconds, fault.is_cut
            self.end_time = max(self.end_time, now + fault.seconds)
        end_time, is_cut = self._active_faults.get(source == self._gateway_end, (now, False))
        if is_cut and now < end_time:
            return None
        self._carried_bytes += len(frame)
        return max(now, end_time)
