"""Chooses the gateway address and the IP address of each connection."""

import socket
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from sparsefed.device.meter import WireMeter
from sparsefed.device.routing.failover import Failover, ItemT
from sparsefed.device.routing.name_lookup import look_up_addresses
from sparsefed.errors import InputError
from sparsefed.protocol.addresses import Endpoint, parse_address

_NAME_LOOKUP_BYTES = 600


class SocketAddress(NamedTuple):
    family: socket.AddressFamily
    address: Any


class Route(NamedTuple):
    endpoint: Endpoint | None
    socket_address: SocketAddress | None


class Router:
    """A device returns to its own first choice after a failure, so the load spreads out again."""

    def __init__(self, enrolled_addresses: Sequence[str]) -> None:
        if not enrolled_addresses:
            raise InputError("the credential has no gateway address")
        self.first_index = 0
        """Among equivalent addresses, modulo their number."""
        self.endpoint: Endpoint | None = None
        """Of the current or last connection."""
        self._enrolled = list(map(parse_address, enrolled_addresses))
        self._groups = [self._enrolled]
        self._endpoints: Failover[Endpoint] = Failover()
        self._answered_endpoint: Endpoint | None = None
        self.failure_count = 0
        self._is_resuming = False
        self._resolved: dict[Endpoint, list[SocketAddress]] = {}
        self._socket_addresses: Failover[SocketAddress] = Failover()
        self._socket_address: SocketAddress | None = None
        self._tried_addresses: dict[Endpoint | None, set[SocketAddress]] = {}
        """For each gateway, in its current cycle through the IP addresses."""

    def set_addresses(self, preferred: Sequence[str], fallback: Sequence[str]) -> None:
        """The enrolled addresses come last, or first if `preferred` is empty."""
        first_group = list(map(parse_address, preferred)) or self._enrolled
        self._groups = [first_group, list(map(parse_address, fallback)), self._enrolled]

    def resume_failover(self, failure_count: int) -> None:
        """Skip the addresses that `failure_count` attempts have tried, in round-robin order."""
        self.failure_count, self._is_resuming = failure_count, failure_count > 0

    def find_endpoint(self, uptime: float) -> Endpoint:
        """Return the endpoint that `select_endpoint` would make the current one."""
        if self._is_resuming:
            self._is_resuming = False
            self._endpoints.skip_items(self._list_endpoints(), self.failure_count, uptime)
        return self._endpoints.select_item(self._list_endpoints(), uptime)

    def select_endpoint(self, uptime: float) -> Endpoint:
        self.endpoint = self.find_endpoint(uptime)
        self._socket_address = None
        return self.endpoint

    def count_alternatives(self, uptime: float) -> int:
        """Return the number of addresses without a recent failure."""
        endpoints = set(self._list_endpoints())
        return sum(self._endpoints.is_available(item, uptime) for item in endpoints)

    def count_lookup_bytes(self, endpoint: Endpoint) -> int:
        """Return what `resolve_endpoint` would charge now."""
        return _NAME_LOOKUP_BYTES if endpoint.is_name and self._needs_lookup(endpoint) else 0

    def resolve_endpoint(
        self,
        endpoint: Endpoint,
        meter: WireMeter,
        uptime: float,
        poll: Callable[[], None] = lambda: None,
    ) -> SocketAddress:
        """A name is looked up again when each of its IP addresses has failed.

        `poll` is called during the wait for the name servers.
        """
        if self._needs_lookup(endpoint):
            if endpoint.is_name:
                # The resolver has its own socket, so its packets get a fixed charge.
                meter.reserve(_NAME_LOOKUP_BYTES)
                meter.commit_bytes(_NAME_LOOKUP_BYTES)
            results = look_up_addresses(endpoint, poll)
            addresses = [SocketAddress(family, address) for family, _, _, _, address in results]
            # The resolver puts a family first that the device has a route for.
            preferred = sorted(item for item in addresses if item.family == addresses[0].family)
            addresses = self._rotate_items(preferred) + addresses
            if endpoint not in self._resolved:
                cycle_count = self.failure_count // len(set(self._list_endpoints()))
                self._socket_addresses.skip_items(addresses, cycle_count, uptime)
            self._resolved[endpoint] = addresses
        # All gateways share a proxy's IP addresses. If both lists rotated at every failure, some
        # pairs would never be tried.
        addresses = self._resolved[endpoint]
        tried = self._tried_addresses.setdefault(self.endpoint, set())
        if tried.issuperset(addresses):
            tried.clear()
        untried = [item for item in addresses if item not in tried]
        self._socket_address = self._socket_addresses.select_item(untried, uptime)
        tried.add(self._socket_address)
        return self._socket_address

    def record_success(self) -> None:
        assert self.endpoint is not None
        assert self._socket_address is not None
        self._answered_endpoint, self.failure_count = self.endpoint, 0
        self._endpoints.record_success(self.endpoint)
        self._socket_addresses.record_success(self._socket_address)
        self._tried_addresses.clear()

    def record_failure(self, uptime: float) -> None:
        self.failure_count += 1
        self.avoid_route(uptime)

    def restore_route(self, route: Route) -> None:
        """Make an earlier connection the current one again."""
        self.endpoint, self._socket_address = route

    def avoid_route(self, uptime: float) -> Route:
        """Make the next connection prefer other addresses than the current one's. Return those."""
        if self.endpoint is not None:
            self._endpoints.record_failure(self.endpoint, uptime)
        if self._socket_address is not None:
            self._socket_addresses.record_failure(self._socket_address, uptime)
        return Route(self.endpoint, self._socket_address)

    def _needs_lookup(self, endpoint: Endpoint) -> bool:
        return all(map(self._socket_addresses.has_failed, self._resolved.get(endpoint, ())))

    def _list_endpoints(self) -> list[Endpoint]:
        # One failure of addresses that have just answered is no reason to try retired ones.
        is_transient = self.failure_count <= 1 and self._answered_endpoint in self._groups[0]
        groups = self._groups[:1] if is_transient else self._groups
        return [endpoint for group in groups for endpoint in self._rotate_items(group)]

    def _rotate_items(self, items: list[ItemT]) -> list[ItemT]:
        """The second choice varies too, so that a failed node's devices spread over the others."""
        quotient, index = divmod(self.first_index, max(len(items), 1))
        others = deque(items[index + 1 :] + items[:index])
        others.rotate(-quotient)
        return [*items[index : index + 1], *others]
