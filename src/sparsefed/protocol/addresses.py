"""The addresses at which devices reach the gateways."""

import socket
import zlib
from collections.abc import Sequence
from typing import NamedTuple

from sparsefed.errors import InputError

MAXIMUM_ANNOUNCED_COUNT = 8
ADDRESS_PATTERN = r"\A([A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):[0-9]{1,5}\Z"


class Endpoint(NamedTuple):
    host: bytes
    """With a str, `getaddrinfo` would load the IDNA codec and its tables even for an IP address."""
    port: int
    is_name: bool


def parse_address(address: str) -> Endpoint:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
        raise InputError(f"the gateway address {address!r} is not host:port")
    host = host.strip("[]")
    is_name = not _is_ip_address(host)
    try:
        return Endpoint(host.encode("idna" if is_name else "utf-8"), int(port), is_name)
    except UnicodeError as error:
        raise InputError(f"the gateway address {address!r} has an invalid host name") from error


def compute_address_checksum(addresses: Sequence[str]) -> int:
    """Return what a check-in says about its device's announced addresses; 0 if there are none."""
    return zlib.crc32(" ".join(addresses).encode())


def _is_ip_address(host: str) -> bool:
    try:
        socket.getaddrinfo(host.encode(), None, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        return False
    return True
