"""Calls to an etcd cluster that route around a dead, paused or partitioned member.

gRPC's own load balancing does not do that: it keeps sending to a paused member.
"""

import asyncio
from collections.abc import Callable, Sequence
from typing import Any

import grpc
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from sparsefed.storage.hedging import collect_results, discard_outcome
from sparsefed.storage.metadata import FailoverError, MetadataUnavailableError

HEDGE_SECONDS = 0.25
READ_TIMEOUT_SECONDS = 2.0
WRITE_TIMEOUT_SECONDS = 10.0
ATTEMPTS_PER_MEMBER = 3
LATE_RESPONSE_SECONDS = 0.05

CHANNEL_OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
    ("grpc.min_reconnect_backoff_ms", 3000),  # gRPC uses this one as the connection timeout.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.max_receive_message_length", -1),
)


class Endpoint:
    """The connection to one member."""

    def __init__(self, address: str, credentials: grpc.ChannelCredentials) -> None:
        self.address = address
        self.channel = grpc.aio.secure_channel(address, credentials, CHANNEL_OPTIONS)
        self._methods = vars(rpc_pb2_grpc.KVStub(self.channel))
        self._methods |= vars(rpc_pb2_grpc.ClusterStub(self.channel))
        self._methods |= vars(rpc_pb2_grpc.MaintenanceStub(self.channel))

    async def call(self, method: str, request: Any, timeout_seconds: float) -> Any:
        try:
            return await self._methods[method](request, timeout=timeout_seconds)
        except grpc.aio.AioRpcError as error:
            raise MetadataUnavailableError(f"etcd at {self.address}: {error.details()}") from None


class EtcdClient:
    """Uses the member that last answered a read first. `get_addresses` lists the voters.

    A read never returns an older state than any earlier call of the same client did.
    """

    def __init__(
        self, get_addresses: Callable[[], Sequence[str]], credentials: grpc.ChannelCredentials
    ) -> None:
        self._get_addresses = get_addresses
        self._credentials = credentials
        self._endpoints: dict[str, Endpoint] = {}
        self._preferred: Endpoint | None = None
        self._shared_probe: asyncio.Task[Endpoint] | None = None
        self._raft_term = 0
        self._highest_revision = 0

    async def read(
        self, method: str, request: Any, timeout_seconds: float = READ_TIMEOUT_SECONDS
    ) -> Any:
        """Send a call without side effects to one member after another until one answers."""
        _, response = await self._race_members(method, request, timeout_seconds)
        return response

    async def write(self, method: str, request: Any) -> Any:
        """Send a call exactly once. After MetadataUnavailableError its outcome is unknown."""
        endpoint = self._preferred
        if endpoint is None or endpoint.channel.get_state() != grpc.ChannelConnectivity.READY:
            endpoint = await self._join_probe()
        call = asyncio.create_task(endpoint.call(method, request, WRITE_TIMEOUT_SECONDS))
        failover = asyncio.create_task(self._wait_for_failover(endpoint, self._raft_term))
        try:
            await asyncio.wait([call, failover], return_when=asyncio.FIRST_COMPLETED)
            if call.done():
                self._record_header(call.result().header)
                return call.result()
            failover.result()
            raise FailoverError(f"etcd at {endpoint.address}: failover during {method}")
        except MetadataUnavailableError:
            self._preferred = None
            raise
        finally:
            for task in (call, failover):
                task.add_done_callback(discard_outcome)
                task.cancel()

    async def probe_quorum(self) -> Endpoint:
        """Return a member that has just completed a linearizable read."""
        request = rpc_pb2.RangeRequest(key=b"\0")
        endpoint, _ = await self._race_members("Range", request, READ_TIMEOUT_SECONDS)
        return endpoint

    async def aclose(self) -> None:
        if self._shared_probe:
            self._shared_probe.cancel()
        for endpoint in self._endpoints.values():
            await endpoint.channel.close()

    async def _join_probe(self) -> Endpoint:
        """Share one probe between all writes. A probe for each can keep a busy process stalled."""
        if self._shared_probe is None or self._shared_probe.done():
            self._shared_probe = asyncio.create_task(self.probe_quorum())
            self._shared_probe.add_done_callback(discard_outcome)
        return await asyncio.shield(self._shared_probe)

    async def _wait_for_failover(self, endpoint: Endpoint, raft_term: int) -> None:
        """Return once a write sent to `endpoint` in `raft_term` is probably lost.

        etcd drops a proposal to a failed leader silently. A fixed timeout would be either slow
        in that case or too short for a slow disk.
        """
        while True:
            await asyncio.sleep(HEDGE_SECONDS)
            if await self._join_probe() is not endpoint or self._raft_term != raft_term:
                await asyncio.sleep(LATE_RESPONSE_SECONDS)
                return

    async def _race_members(
        self, method: str, request: Any, timeout_seconds: float
    ) -> tuple[Endpoint, Any]:
        minimum_revision = self._highest_revision

        async def call_member(endpoint: Endpoint) -> tuple[Endpoint, Any]:
            response = await endpoint.call(method, request, timeout_seconds)
            # A member that was paused can serve a stale "linearizable" read (etcd issue 20418).
            if response.header.revision < minimum_revision:
                raise MetadataUnavailableError(
                    f"etcd at {endpoint.address} is at revision {response.header.revision}, but "
                    f"{minimum_revision} was already seen; if the cluster was recovered with data "
                    "loss, restart this node"
                )
            return endpoint, response

        endpoints = self._list_endpoints() * ATTEMPTS_PER_MEMBER
        attempts = (asyncio.create_task(call_member(endpoint)) for endpoint in endpoints)
        hedge_seconds = HEDGE_SECONDS * timeout_seconds / READ_TIMEOUT_SECONDS
        try:
            async with asyncio.timeout(timeout_seconds):
                results = await collect_results(attempts, MetadataUnavailableError, hedge_seconds)
        except TimeoutError:
            raise MetadataUnavailableError(f"no etcd quorum within {timeout_seconds} s") from None
        self._preferred, response = results[0]
        self._record_header(response.header)
        return self._preferred, response

    def _record_header(self, header: Any) -> None:
        self._raft_term = max(self._raft_term, header.raft_term)
        self._highest_revision = max(self._highest_revision, header.revision)

    def _list_endpoints(self) -> list[Endpoint]:
        addresses = self._get_addresses()
        if self._endpoints.keys() != set(addresses):
            self._endpoints = {
                address: self._endpoints.get(address) or Endpoint(address, self._credentials)
                for address in addresses
            }
        return sorted(self._endpoints.values(), key=lambda item: item is not self._preferred)
