"""Calls to an etcd cluster that route around a dead, paused or partitioned member.

gRPC's own load balancing does not do that: it keeps sending to a paused member.
"""

import asyncio
import os
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import grpc
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from sparsefed.storage.etcd_copies import CopyTracker, VerificationQuery
from sparsefed.storage.hedging import collect_results, discard_outcome
from sparsefed.storage.metadata import FailoverError, MetadataUnavailableError

HEDGE_SECONDS = 0.25
READ_TIMEOUT_SECONDS = 2.0
WRITE_TIMEOUT_SECONDS = 10.0
# A read waits for the quorum's disks and links too, and each timeout causes further requests.
SLOW_QUORUM_EXTRA_SECONDS = 12.0
ATTEMPTS_PER_MEMBER = 3
LATE_RESPONSE_SECONDS = 0.05
SLOW_LATE_RESPONSE_SECONDS = 3.0
RECOVERY_PROBE_SECONDS = 0.5
PROBE_REQUEST = rpc_pb2.RangeRequest(key=b"\0")

CHANNEL_OPTIONS = (
    # A replaced machine keeps its name, and gRPC would dial its previous address for 30 s.
    ("grpc.dns_min_time_between_resolutions_ms", 500),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    # A fixed window saves a ping and a timer after each response.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 8 << 20),
    ("grpc.max_reconnect_backoff_ms", 200),
    ("grpc.min_reconnect_backoff_ms", 3000),  # gRPC uses this one as the connection timeout.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.max_receive_message_length", -1),
)
# gRPC's newer transport hands each event to a thread pool, which adds half to a call's CPU time
# (journal/idle-cost.md). gRPC reads this variable when it creates its first channel.
os.environ.setdefault("GRPC_EXPERIMENTS", "-event_engine_client")
# gRPC would write each failed handshake to the JSON log as plain text. The caller gets the error.
os.environ.setdefault("GRPC_VERBOSITY", "NONE")


class _InterruptedError(MetadataUnavailableError):
    """The member has failed or has lost its leader, so another attempt may succeed."""


class EtcdEndpoint:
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
            message = f"etcd at {self.address}: {error.details()}"
            # A leader drops proposals while it transfers its leadership.
            if error.code() == grpc.StatusCode.UNAVAILABLE or "proposal dropped" in message:
                raise _InterruptedError(message) from None
            raise MetadataUnavailableError(message) from None


class Answer(NamedTuple):
    endpoint: EtcdEndpoint
    response: Any


class EtcdClient:
    """Tries the voters of `get_addresses` in order. One that fails or is slow moves to the end."""

    def __init__(
        self,
        get_addresses: Callable[[], Sequence[str]],
        credentials: grpc.ChannelCredentials,
        query_verification: VerificationQuery,
        is_quorum_slow: Callable[[], bool] = bool,
        has_saturated_links: Callable[[], bool] = bool,
    ) -> None:
        self.copies = CopyTracker(query_verification)
        self._is_quorum_slow = is_quorum_slow
        self._has_saturated_links = has_saturated_links
        self._get_addresses = get_addresses
        self._credentials = credentials
        self._endpoints: dict[str, EtcdEndpoint] = {}
        self._needs_probe = True
        self._shared_probe: asyncio.Task[EtcdEndpoint] | None = None
        self._recovery_probes: dict[EtcdEndpoint, asyncio.Task[None]] = {}
        self._raft_term = 0
        self._highest_revision = 0
        self.accepts_sole_voter = False
        """Whether a read needs no second member while etcd has one voter. Only for joining."""

    async def read(
        self, method: str, request: Any, timeout_seconds: float = READ_TIMEOUT_SECONDS
    ) -> Any:
        """Send a call without side effects to one member after another until one answers."""
        return (await self.read_members(method, request, timeout_seconds))[0].response

    async def read_members(
        self,
        method: str,
        request: Any,
        timeout_seconds: float = READ_TIMEOUT_SECONDS,
        member_count: int = 1,
        excluded: Collection[EtcdEndpoint] = (),
    ) -> list[Answer]:
        """Return the first answers of `member_count` members that are not in `excluded`."""
        base_seconds, timeout_seconds = timeout_seconds, self._extend_timeout(timeout_seconds)
        # On saturated links, a member that fails must still be left as early as usual.
        hedge_share = (
            timeout_seconds if self._is_quorum_slow() else base_seconds
        ) / READ_TIMEOUT_SECONDS
        minimum_revision = self._highest_revision
        called: set[EtcdEndpoint] = set()
        answered: set[EtcdEndpoint] = set()

        async def call_member(endpoint: EtcdEndpoint) -> Answer:
            response = await _read_across_elections(endpoint, method, request, timeout_seconds)
            _check_revision(endpoint, response.header.revision, minimum_revision)
            if endpoint in answered:
                raise MetadataUnavailableError(f"fewer than {member_count} etcd members answer")
            answered.add(endpoint)
            return Answer(endpoint, response)

        def start_attempts() -> Iterator[asyncio.Task[Answer]]:
            for endpoint in self.list_endpoints() * ATTEMPTS_PER_MEMBER:
                if endpoint not in answered and endpoint not in excluded:
                    called.add(endpoint)
                    yield asyncio.create_task(call_member(endpoint))

        try:
            async with asyncio.timeout(timeout_seconds):
                answers = await collect_results(
                    start_attempts(),
                    MetadataUnavailableError,
                    hedge_seconds=HEDGE_SECONDS * hedge_share,
                    required_count=member_count,
                    initial_count=member_count,
                )
        except TimeoutError:
            if self._extend_timeout(base_seconds) > timeout_seconds:  # The cause is known by now.
                return await self.read_members(
                    method, request, base_seconds, member_count, excluded
                )
            raise MetadataUnavailableError(f"no etcd quorum within {timeout_seconds} s") from None
        for endpoint in called - answered:
            self.demote_endpoint(endpoint)
        self._needs_probe = False
        self._raft_term = max(self._raft_term, answers[0].response.header.raft_term)
        return answers[:member_count]

    async def read_live_members(
        self, method: str, request: Any, timeout_seconds: float, excluded: Collection[EtcdEndpoint]
    ) -> list[Answer]:
        """Return the answers of all members that are not in `excluded`, as far as they answer.

        The response is None if the member lacks the revision of `request`. A member that fails is
        skipped until it has answered a probe, so it delays reads only once.
        """
        timeout_seconds, answers = self._extend_timeout(timeout_seconds), []

        async def read_member(endpoint: EtcdEndpoint) -> None:
            try:
                response = await _read_across_elections(endpoint, method, request, timeout_seconds)
                answers.append(Answer(endpoint, response))
            except MetadataUnavailableError as error:
                if "future revision" in str(error):
                    answers.append(Answer(endpoint, None))
                elif endpoint not in self._recovery_probes:
                    probe = asyncio.create_task(self._wait_for_recovery(endpoint))
                    self._recovery_probes[endpoint] = probe

        endpoints = set(self.list_endpoints()).difference(excluded, self._recovery_probes)
        await asyncio.gather(*map(read_member, endpoints))
        return answers

    async def write(self, method: str, request: Any) -> Any:
        """Send a call exactly once. After MetadataUnavailableError its outcome is unknown."""
        return (await self.write_member(method, request)).response

    async def write_member(self, method: str, request: Any) -> Answer:
        """Like `write`, but also return the member that answered."""
        endpoint = self.list_endpoints()[0]
        if self._needs_probe or endpoint.channel.get_state() != grpc.ChannelConnectivity.READY:
            endpoint = await self._join_probe()
        timeout_seconds = self._extend_timeout(WRITE_TIMEOUT_SECONDS)
        call = asyncio.create_task(endpoint.call(method, request, timeout_seconds))
        failover = asyncio.create_task(self._wait_for_failover(endpoint, self._raft_term))
        try:
            await asyncio.wait([call, failover], return_when=asyncio.FIRST_COMPLETED)
            if call.done():
                self._raft_term = max(self._raft_term, call.result().header.raft_term)
                return Answer(endpoint, call.result())
            failover.result()
            raise FailoverError(f"etcd at {endpoint.address}: failover during {method}")
        except _InterruptedError as error:
            self._needs_probe = True
            await asyncio.sleep(LATE_RESPONSE_SECONDS)
            await self._join_probe()
            raise FailoverError(str(error)) from None
        except MetadataUnavailableError:
            self._needs_probe = True
            raise
        finally:
            for task in (call, failover):
                task.add_done_callback(discard_outcome)
                task.cancel()

    async def probe_quorum(self) -> EtcdEndpoint:
        """Return a member that has just completed a linearizable read."""
        return (await self.read_members("Range", PROBE_REQUEST))[0].endpoint

    async def fetch_members(self) -> Any:
        """etcd 3.4 answers from local state, so ask a member that has just proved to be current."""
        endpoint = await self.probe_quorum()
        request = rpc_pb2.MemberListRequest()
        return (await endpoint.call("MemberList", request, READ_TIMEOUT_SECONDS)).members

    async def has_sole_voter(self) -> bool:
        return sum(not member.isLearner for member in await self.fetch_members()) == 1

    def list_endpoints(self) -> list[EtcdEndpoint]:
        """Return the voters in the order in which they are tried."""
        addresses = self._get_addresses()
        if self._endpoints.keys() != set(addresses):
            self._endpoints = {
                address: self._endpoints.get(address) or EtcdEndpoint(address, self._credentials)
                for address in addresses
            }
        return list(self._endpoints.values())

    def demote_endpoint(self, endpoint: EtcdEndpoint) -> None:
        """Try `endpoint` last from now on."""
        if endpoint.address in self._endpoints:
            self._endpoints[endpoint.address] = self._endpoints.pop(endpoint.address)

    def record_revision(self, revision: int) -> None:
        """Make later reads refuse the answer of a member that is below `revision`."""
        self._highest_revision = max(self._highest_revision, revision)

    async def aclose(self) -> None:
        if self._shared_probe:
            self._shared_probe.cancel()
        for probe in self._recovery_probes.values():
            probe.cancel()
        self.copies.close()
        for endpoint in self._endpoints.values():
            await endpoint.channel.close()

    def _extend_timeout(self, seconds: float) -> float:
        is_slow = self._is_quorum_slow() or self._has_saturated_links()
        return seconds + (SLOW_QUORUM_EXTRA_SECONDS if is_slow else 0)

    async def _join_probe(self) -> EtcdEndpoint:
        """Share one probe between all writes. A probe for each can keep a busy process stalled."""
        if self._shared_probe is None or self._shared_probe.done():
            self._shared_probe = asyncio.create_task(self.probe_quorum())
            self._shared_probe.add_done_callback(discard_outcome)
        return await asyncio.shield(self._shared_probe)

    async def _wait_for_recovery(self, endpoint: EtcdEndpoint) -> None:
        while endpoint in self._endpoints.values():
            with suppress(MetadataUnavailableError):
                await endpoint.call("Range", PROBE_REQUEST, RECOVERY_PROBE_SECONDS)
                break
            await asyncio.sleep(RECOVERY_PROBE_SECONDS)
        del self._recovery_probes[endpoint]

    async def _wait_for_failover(self, endpoint: EtcdEndpoint, raft_term: int) -> None:
        """Return once a write sent to `endpoint` in `raft_term` is probably lost.

        etcd drops a proposal to a failed leader silently. A fixed timeout would be either slow
        in that case or too short for a slow disk.
        """
        while True:
            await asyncio.sleep(HEDGE_SECONDS)
            if await self._join_probe() is not endpoint or self._raft_term != raft_term:
                is_slow = self._is_quorum_slow()
                await asyncio.sleep(
                    SLOW_LATE_RESPONSE_SECONDS if is_slow else LATE_RESPONSE_SECONDS
                )
                return


async def _read_across_elections(
    endpoint: EtcdEndpoint, method: str, request: Any, timeout_seconds: float
) -> Any:
    """Each new leader fails all waiting reads, which would use up the attempts of a hedged call."""
    while True:
        try:
            return await endpoint.call(method, request, timeout_seconds)
        except _InterruptedError as error:
            if "leader changed" not in str(error):
                raise


def _check_revision(endpoint: EtcdEndpoint, revision: int, minimum_revision: int) -> None:
    # A member that was paused can serve a stale "linearizable" read (etcd issue 20418).
    if revision < minimum_revision:
        raise MetadataUnavailableError(
            f"etcd at {endpoint.address} is at revision {revision}, but {minimum_revision} was "
            "already seen; if the cluster was recovered with data loss, restart this node"
        )
