"""A device that speaks the real protocol, but uploads generated updates and keeps no model."""

import asyncio
import math
import random
import ssl
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from http import HTTPStatus
from typing import NamedTuple

from sparsefed.benchmark.connection import Connection, open_connection
from sparsefed.benchmark.hedging import Attempt, race_attempts
from sparsefed.device.host import Host
from sparsefed.device.observer import Observer
from sparsefed.device.routing.hedging import HedgePolicy
from sparsefed.device.schedule import ContactSchedule
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import (
    TIMEOUT_GROWTH_FACTOR,
    StatusError,
    is_payload_deferred,
    select_ssl_context,
)
from sparsefed.protocol import framing
from sparsefed.protocol.messages import (
    Action,
    Assignment,
    CheckIn,
    Identity,
    Part,
    PartialDownload,
    Reason,
    Reply,
    ShellProgress,
    UpdateHeader,
    Verdict,
    compute_digest,
    compute_fingerprint,
)
from sparsefed.version import VERSION_CODE

_CONTACT_TIMEOUT_SECONDS = 600
_MAXIMUM_TIMEOUT_SECONDS = 30.0
_FIRST_BACKOFF_SECONDS = 0.05
_MAXIMUM_BACKOFF_SECONDS = 5.0
_REPORTED_ERROR_PERCENT = 90
# A later process would hedge and time out by its own delay, and so fall further behind.
_MAXIMUM_SHEDDABLE_DELAY_SECONDS = 0.1
_HOST, _GENERATOR = Host(), random.Random()


@dataclass
class ReplayDevice:
    number: int
    secret: bytes
    shells: list[ShellProgress]
    sequence: int = 0
    transfer_number: int = 1
    day: int = 0
    charged_bytes: int = 0
    next_check_in: float = 0.0
    identity: Identity | None = None
    """With it, requests have the agent's fingerprint and reports."""


class Arrival(NamedTuple):
    device: ReplayDevice
    time: float = 0.0
    """On the monotonic clock. 0 means as soon as the contact runs."""
    training_seconds: float = 0.0
    reconnects: bool = False
    """Whether the first connection is lost during the training."""
    keeps_download: bool = False
    uplink_bytes_per_second: float = math.inf
    attempt_limit: float = math.inf
    """After so many failed attempts, a device without a pending update gives up."""
    is_deferrable: bool = False
    is_sheddable: bool = False
    """Whether it is a download during a planned overload, which may remain unanswered."""


@dataclass
class ContactResult:
    """Both latencies include retries, but not one upload's own time on a paced uplink."""

    device: ReplayDevice
    start_time: float = 0.0
    """On the monotonic clock."""
    is_current: bool = False
    """Whether the device holds the narrowest slice of the version that its last check-in named."""
    retry_seconds: float = 0.0
    boot_spread_seconds: int = 0
    """These two are from the last reply."""
    acknowledged_shell_count: int = 0
    upload_time: float = 0.0
    """On the monotonic clock: when the first upload would have ended, or 0."""
    acknowledgement_seconds: float = 0.0
    """From then to the verdict."""
    check_in_seconds: float = 0.0
    """From the arrival to the first reply, without its download."""
    reason: Reason = Reason.NONE
    contact_seconds: float = 0.0
    uplink_bytes: int = 0
    downlink_bytes: int = 0
    egress_bytes: int = 0
    """What the gateways have sent in all attempts, without TCP/IP headers."""
    has_failed: bool = False
    """Whether it has ended at its `attempt_limit`. If so, its latencies are lower bounds."""
    is_sheddable: bool = False
    retry_count: int = 0
    hedge_count: int = 0
    download_digest: int = 0
    parts: tuple[Part, ...] = ()
    """Of the last download, which has `download_digest`."""
    download: bytes = b""
    base_version: int = 0


@dataclass(frozen=True)
class Endpoints:
    addresses: Sequence[str]
    tls_context: ssl.SSLContext
    timeout_seconds: float
    """How long a node may be silent before the device tries the next one."""
    has_agent_options: bool = False
    """Whether sockets have the agent's segment and buffer sizes, and retries its backoff."""
    daily_bytes: int = 0
    """Decides whether a device hedges."""
    process_count: int = 1
    """Of the load generator, which share the machine's ephemeral ports."""


class ReplayContact:
    """One check-in, download and upload, on a new connection. Failures move to the next node."""

    def __init__(
        self, arrival: Arrival, endpoints: Endpoints, get_payload: Callable[[Assignment], bytes]
    ) -> None:
        self._arrival = arrival
        self._reconnects = arrival.reconnects
        self._device = device = arrival.device
        self._endpoints = endpoints
        self._get_payload = get_payload
        self._result = ContactResult(device, is_sheddable=arrival.is_sheddable)
        self._pending: UpdateHeader | None = None
        self._payload = b""
        self._start_time = self._reply_time = 0.0
        # As with agents, a failed node's devices spread over all the others.
        self._addresses = random.sample(endpoints.addresses, len(endpoints.addresses))
        self._address_index = 0
        self._connections: list[Connection] = []
        """Of the current attempt. The last one is in use."""
        self._hedge_policy = HedgePolicy()
        self._is_hedging_handshake = False
        self._schedule: ContactSchedule | None = None

    async def run(self) -> ContactResult:
        """Return once the update has a verdict, or the coordinator tells the device to wait."""
        self._start_time = self._arrival.time or time.monotonic()
        self._result.start_time = self._start_time
        if (seconds := self._start_time - time.monotonic()) > 0:
            await asyncio.sleep(seconds)
        elif self._arrival.is_sheddable and -seconds > _MAXIMUM_SHEDDABLE_DELAY_SECONDS:
            self._result.has_failed = True
            return self._result
        async with asyncio.timeout(_CONTACT_TIMEOUT_SECONDS):
            while True:
                try:
                    if await self._exchange():
                        break
                    continue  # Like an agent, it returns to the node that has answered.
                except StatusError as error:
                    if error.status != HTTPStatus.SERVICE_UNAVAILABLE:
                        raise ConnectionError(str(error)) from None
                    seconds = self._record_failure(error.retry_seconds, error.is_node_isolated)
                except OSError as error:
                    was_deferred = self._is_deferrable() and isinstance(error, TimeoutError)
                    seconds = self._record_failure(0, was_deferred=was_deferred)
                if self._result.has_failed:
                    break
                await asyncio.sleep(seconds)
                self._address_index += 1
        self._result.contact_seconds = time.monotonic() - self._start_time
        self._result.check_in_seconds = (
            self._result.check_in_seconds or self._result.contact_seconds
        )
        return self._result

    def _is_deferrable(self) -> bool:
        return self._arrival.is_deferrable and self._pending is None

    def _record_failure(
        self, retry_after_seconds: float, is_isolated: bool = False, was_deferred: bool = False
    ) -> float:
        """Return the seconds until the next attempt."""
        result = self._result
        pass_count = result.retry_count // len(self._endpoints.addresses)
        result.retry_count += 1
        if not self._endpoints.has_agent_options:
            seconds = min(_FIRST_BACKOFF_SECONDS * 2**pass_count, _MAXIMUM_BACKOFF_SECONDS)
            return max(random.uniform(0, seconds), retry_after_seconds if pass_count else 0)
        schedule = self._schedule = self._schedule or ContactSchedule(
            MemoryStorage(), _HOST, Observer(), _GENERATOR
        )
        has_alternative = result.retry_count < len(self._endpoints.addresses)
        is_failover = has_alternative and (result.retry_count == 1 or not retry_after_seconds)
        schedule.back_off(
            retry_after_seconds, 0.0, math.inf, is_failover, is_isolated, was_deferred
        )
        is_exhausted = schedule.failure_count >= self._arrival.attempt_limit
        result.has_failed = is_exhausted and not self._pending
        # The verification needs the verdict, for which an agent would wait until a later round.
        limit_seconds = _MAXIMUM_BACKOFF_SECONDS if is_exhausted else _MAXIMUM_TIMEOUT_SECONDS
        return min(schedule.next_contact - _HOST.get_uptime(), limit_seconds)

    async def _exchange(self) -> bool:
        """Return False if the contact continues on another connection."""
        endpoints, start_time = self._endpoints, time.monotonic()
        try:
            await self._run_hedged(self._open_connection(), self._hedge_handshake)
            self._hedge_policy.handshake_seconds = time.monotonic() - start_time
            if self._reconnects and self._pending is not None:
                self._reconnects = False
                reply = await self._send_request(self._pending, self._payload)
            else:
                reply = await self._check_in()
            while reply.verdict is None and reply.action != Action.WAIT:
                if reply.assignment is not None:
                    await asyncio.sleep(self._arrival.training_seconds)
                    self._create_update(reply.head_version, reply.assignment)
                    if self._reconnects:
                        return False
                if self._pending is None:
                    reply = await self._check_in()
                else:
                    reply = await self._send_request(self._pending, self._payload)
            if self._pending is not None:
                self._result.acknowledgement_seconds = self._reply_time - self._result.upload_time
            if reply.verdict == Verdict.ACKNOWLEDGED and self._pending is not None:
                self._result.acknowledged_shell_count = self._pending.shell_count
                self._result.base_version = self._pending.base_version
        finally:
            while self._connections:
                self._result.egress_bytes += (connection := self._connections.pop()).received_bytes
                connection.close()
        self._result.reason = reply.verdict_reason or reply.reason
        # While a version is late, the gateway names another time in the same round.
        wait_seconds = reply.next_check_in - reply.time
        is_sealed = reply.reason is Reason.ROUND_CLOSING and wait_seconds < reply.round_seconds / 3
        if is_sealed and endpoints.has_agent_options:
            await asyncio.sleep(wait_seconds)
            return False
        return True

    async def _open_connection(self) -> Connection:
        endpoints, failure_count = self._endpoints, self._result.retry_count
        seconds = endpoints.timeout_seconds
        if endpoints.has_agent_options:
            seconds *= TIMEOUT_GROWTH_FACTOR ** min(max(failure_count - 1, 0), 3)
            seconds = min(seconds, _MAXIMUM_TIMEOUT_SECONDS)
        address = self._addresses[self._address_index % len(self._addresses)]
        is_deferrable = self._is_deferrable() or self._is_hedging_handshake
        context = select_ssl_context(endpoints.tls_context, is_deferrable)
        connection = await open_connection(
            address, context, seconds, endpoints.has_agent_options, endpoints.process_count
        )
        self._connections.append(connection)
        return connection

    async def _hedge_handshake(self) -> Connection:
        self._is_hedging_handshake = True
        try:
            return await self._open_connection()
        finally:
            self._is_hedging_handshake = False

    def _can_hedge(self) -> bool:
        has_alternative = len(self._endpoints.addresses) > 1 and not self._result.retry_count
        return has_alternative and self._hedge_policy.can_hedge(self._endpoints.daily_bytes, 0.0)

    async def _run_hedged(self, first: Attempt, create_second: Callable[[], Attempt]) -> None:
        """Make the connection that responds first the current one."""
        policy, daily_bytes = self._hedge_policy, self._endpoints.daily_bytes
        if not self._can_hedge():
            await first
            return

        def start_hedge() -> Attempt:
            policy.record_hedge(daily_bytes, 0.0)
            self._result.hedge_count += 1
            self._address_index += random.randrange(1, len(self._endpoints.addresses))
            return create_second()

        winner = await race_attempts(first, start_hedge, policy.compute_delay_seconds())
        self._connections.sort(key=lambda connection: connection is winner)
        for loser in self._connections[:-1]:
            loser.close()

    def _create_update(self, base_version: int, assignment: Assignment) -> None:
        payload = self._payload = self._get_payload(assignment)
        self._device.sequence += 1
        identity = self._device.identity
        self._pending = UpdateHeader(
            self._device.sequence,
            base_version,
            assignment.shell_count,
            len(payload),
            compute_digest(payload),
            compute_fingerprint(replace(identity, checksums=())) if identity else None,
        )
        upload_seconds = len(payload) / self._arrival.uplink_bytes_per_second
        self._result.upload_time = time.monotonic() + upload_seconds

    async def _check_in(self) -> Reply:
        device = self._device
        message = CheckIn(
            sequence=device.sequence,
            pending=self._pending,
            transfer_number=device.transfer_number,
            day=device.day,
            spent_bytes=device.charged_bytes,
            carried_bytes=0,
            shells=tuple(device.shells),
        )
        if device.identity:
            message = replace(
                message,
                fingerprint=compute_fingerprint(device.identity),
                error_percent=_REPORTED_ERROR_PERCENT,
                regression_percent=_REPORTED_ERROR_PERCENT,
                cannot_compare=True,
                agent_version=VERSION_CODE,
            )
        reply = await self._send_request(message)
        device.transfer_number = reply.transfer_number + 1
        for part in reply.parts:
            received_bytes = part.offset + part.length
            partial = PartialDownload(part.from_version, part.to_version, received_bytes)
            device.shells[part.shell] = (
                ShellProgress(part.to_version)
                if received_bytes == part.size
                else ShellProgress(device.shells[part.shell].version, partial)
            )
            if device.identity and received_bytes == part.size:
                checksums = list(device.identity.checksums)
                checksums[part.shell] = part.checksum
                device.identity = replace(device.identity, checksums=tuple(checksums))
        self._result.is_current = device.shells[0].version == reply.head_version
        return reply

    async def _send_request(self, message: CheckIn | UpdateHeader, payload: bytes = b"") -> Reply:
        device, arrival = self._device, self._arrival
        body = framing.encode_request(device.number, device.secret, message)
        is_hedged = bool(payload and self._connections[-1].request_count) and self._can_hedge()
        is_deferred = is_hedged or (
            self._endpoints.has_agent_options and is_payload_deferred(payload)
        )
        parts = (body, payload) if is_deferred else (body + payload, b"")
        options = arrival.uplink_bytes_per_second, arrival.keeps_download
        self._result.uplink_bytes += len(payload)

        async def wait_for_gateway(connection: Connection) -> Connection:
            await connection.wait_for_first_byte()
            return connection

        async def repeat_request() -> Connection:
            await (connection := await self._open_connection()).send_request(*parts, *options)
            return await wait_for_gateway(connection)

        await self._connections[-1].send_request(*parts, *options)
        if is_hedged:
            await self._run_hedged(wait_for_gateway(self._connections[-1]), repeat_request)
        response = await self._connections[-1].read_response()
        self._reply_time = response.message_time
        if not self._result.check_in_seconds:
            self._result.check_in_seconds = self._reply_time - self._start_time
        self._result.downlink_bytes += response.download_bytes
        reply = framing.decode_reply(response.message)
        if reply.identity:
            raise ValueError(f"the cluster has {reply.identity}, the device {device.identity}")
        if reply.parts:
            self._result.download_digest = response.download_digest
            self._result.parts, self._result.download = reply.parts, response.download
        device.day, device.charged_bytes = reply.day, reply.charged_bytes
        device.next_check_in = reply.next_check_in
        self._result.retry_seconds = reply.round_seconds
        self._result.boot_spread_seconds = reply.boot_spread_seconds
        return reply
