"""Loopback ports for nodes that share a machine."""

import random
import socket
from pathlib import Path

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService

LOOPBACK_HOST = "127.0.0.1"
# The device and operator ports, the peer ports, and the peer ports behind a partition proxy.
BLOCK_SIZE = 2 + 2 * len(PeerService)
FIRST_PORTS = range(10_000, 32_000, BLOCK_SIZE)
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")

_reservations: list[socket.socket] = []


def create_node_config(name: str, host: str, first_port: int) -> NodeConfig:
    """Return a node that uses 6 consecutive ports."""
    return NodeConfig(
        name=name,
        host=host,
        device_port=first_port,
        operator_port=first_port + 1,
        peer_port=first_port + 2,
    )


def reserve_port_block() -> int:
    """Return the first of `BLOCK_SIZE` free ports, reserved until this process exits."""
    low, high = map(int, _EPHEMERAL_RANGE_PATH.read_bytes().split())
    first_ports = random.SystemRandom().sample(FIRST_PORTS, len(FIRST_PORTS))
    # Ephemeral ports come last, because an outgoing connection can take a stopped node's port.
    for first_port in sorted(first_ports, key=lambda port: low - BLOCK_SIZE < port <= high):
        # The name in the abstract namespace excludes other launchers while the node is stopped.
        reservation = socket.socket(socket.AF_UNIX)
        try:
            reservation.bind(f"\0sparsefed-ports-{first_port}")
            for port in range(first_port, first_port + BLOCK_SIZE):
                socket.create_server((LOOPBACK_HOST, port)).close()
        except OSError:
            reservation.close()
        else:
            _reservations.append(reservation)
            return first_port
    raise OSError(f"no {BLOCK_SIZE} consecutive ports are free in {FIRST_PORTS}")
