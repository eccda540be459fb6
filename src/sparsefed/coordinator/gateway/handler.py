"""Answers one request of a device: framing, authentication, size limits and load shedding."""

import asyncio
import contextlib
import dataclasses
import random
import time
from collections.abc import AsyncIterator, Callable, Iterator
from http import HTTPStatus
from typing import NamedTuple

import structlog

from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES
from sparsefed.coordinator.clock.request_time import RequestClock
from sparsefed.coordinator.gateway.admission import Admission, RetryLaterError, Sender
from sparsefed.coordinator.gateway.credentials import (
    DeviceCredentials,
    RenewalRequiredError,
    SignedMessage,
    add_renewal_key_tag,
)
from sparsefed.coordinator.gateway.http_connection import HttpConnection, RequestHead
from sparsefed.coordinator.gateway.rejection_counts import RejectionCounter, get_rejection_directory
from sparsefed.coordinator.gateway.request_metrics import RequestMetrics
from sparsefed.coordinator.gateway.upload_buffer import BufferFullError, UploadBuffer
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.protocol import framing
from sparsefed.protocol.binary import DecodeError, encode_record
from sparsefed.protocol.credentials import get_authority_generation, get_server_name
from sparsefed.protocol.factory_proof import sign_response
from sparsefed.protocol.messages import CheckIn, FactoryProof, Reply, SecretExchange, UpdateHeader
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.metadata import MetadataUnavailableError

MAXIMUM_REQUEST_COUNT = 1024
MAXIMUM_BUFFERED_UPLOAD_BYTES = 128 << 20

_RETRY_AFTER_SECONDS = (1, 5)

_logger = structlog.get_logger()


class _RejectionError(Exception):
    def __init__(self, status: HTTPStatus) -> None:
        self.status = status


class _Response(NamedTuple):
    outcome: str
    chunks: list[bytes | memoryview]


class Gateway:
    """`authority_certificate` is the current device authority, for devices with a retired one."""

    def __init__(self, context: CoordinatorContext, authority_certificate: str = "") -> None:
        self._credentials = DeviceCredentials(context)
        self._authority_certificate = authority_certificate
        retired_generations = range(get_authority_generation(authority_certificate))
        self._retired_server_names = set(map(get_server_name, retired_generations))
        self._admission = Admission(
            context, self._credentials.secrets, self._credentials.exchange_recorder
        )
        self._metrics = RequestMetrics(context.cache_directory)
        self._rejections = RejectionCounter(get_rejection_directory(context.cache_directory))
        self._request_count = 0
        self._uploads = UploadBuffer()
        self.smallest_daily_bytes = MAXIMUM_DAILY_BYTES
        """Of the replies so far. It stands for the budget of a device that is not yet known."""
        self._is_isolated = False
        self._request_timeouts: set[asyncio.Timeout] = set()

    def set_isolated(self, is_isolated: bool) -> None:
        """While set, requests get status 503 at once, those in progress too."""
        self._is_isolated = is_isolated
        while is_isolated and self._request_timeouts:
            self._request_timeouts.pop().reschedule(0)

    def count_waiting_requests(self) -> int:
        """Return how many requests are waiting for the stores, as opposed to their devices."""
        return self._admission.pacer.call_count

    async def handle_request(
        self, connection: HttpConnection, on_authenticated: Callable[[int], None]
    ) -> bool:
        """Answer the next request, and return whether the connection may carry another."""
        start_time = time.monotonic()
        try:
            head = await connection.read_head()
            with connection.send_interim_responses(head):
                async with self._abort_on_isolation():
                    signed = await self._authenticate_request(connection, head)
                    if not isinstance(signed.message, framing.FactoryRequest):
                        on_authenticated(signed.prefix.device_number)
                    response = await self._create_response(connection, head, signed)
        except _RejectionError as error:
            status = error.status
        except BufferFullError:
            status = HTTPStatus.SERVICE_UNAVAILABLE
        except RenewalRequiredError:
            status = framing.RENEWAL_REQUIRED_STATUS
        except framing.UnsupportedVersionError:
            status = HTTPStatus.UPGRADE_REQUIRED
        except framing.AuthenticationError as error:
            self._rejections.record_rejection(error.rejection)
            status = HTTPStatus.UNAUTHORIZED
        except (DecodeError, ConnectionError, TimeoutError):
            status = HTTPStatus.BAD_REQUEST
        except (MetadataUnavailableError, BlobUnavailableError, RetryLaterError) as error:
            _logger.warning("request_unavailable", error=str(error))
            status = HTTPStatus.SERVICE_UNAVAILABLE
        except Exception:
            _logger.exception("request_failed")
            status = HTTPStatus.INTERNAL_SERVER_ERROR
        else:
            self._metrics.record_request(response.outcome, time.monotonic() - start_time)
            await connection.send_response(response.chunks)
            return head.is_persistent
        self._metrics.record_request(f"http_{status.value}", time.monotonic() - start_time)
        is_temporary = status == HTTPStatus.SERVICE_UNAVAILABLE
        retry_seconds = 0 if self._is_isolated else random.randint(*_RETRY_AFTER_SECONDS)
        await connection.send_error(status, retry_seconds if is_temporary else None)
        await connection.discard_body()
        return False

    @contextlib.asynccontextmanager
    async def _abort_on_isolation(self) -> AsyncIterator[None]:
        """An aborted request may still commit, like one whose connection is lost."""
        if self._is_isolated:
            raise _RejectionError(HTTPStatus.SERVICE_UNAVAILABLE)
        try:
            async with asyncio.timeout(None) as timeout:
                self._request_timeouts.add(timeout)
                yield
        except TimeoutError:
            if timeout.expired():
                raise _RejectionError(HTTPStatus.SERVICE_UNAVAILABLE) from None
            raise
        finally:
            self._request_timeouts.discard(timeout)

    async def _authenticate_request(
        self, connection: HttpConnection, head: RequestHead
    ) -> SignedMessage:
        if head.method != b"POST" or head.target != b"/":
            raise _RejectionError(HTTPStatus.NOT_FOUND)
        encoded_prefix = await connection.read_body(framing.REQUEST_PREFIX_BYTES)
        prefix = framing.decode_request_prefix(encoded_prefix)
        encoded = await connection.read_body(prefix.message_size)
        return await self._credentials.verify_signature(prefix, encoded)

    async def _create_response(
        self, connection: HttpConnection, head: RequestHead, signed: SignedMessage
    ) -> _Response:
        has_retired_authority = connection.get_server_name() in self._retired_server_names
        if isinstance(message := signed.message, SecretExchange | framing.FactoryRequest):
            _check_content_length(head, signed.prefix, 0)
            return await self._issue_credential(connection, signed, message, has_retired_authority)
        if signed.is_retired or has_retired_authority:
            self._check_capacity(0)
            with self._count_request():
                await self._credentials.refuse_retired(signed)
        reply, parts = await self._admit_request(connection, head, signed, message)
        reply = add_renewal_key_tag(signed, reply)
        connection.limit_retransmissions(reply.daily_bytes, head)
        self.smallest_daily_bytes = min(self.smallest_daily_bytes, reply.daily_bytes)
        outcome = reply.verdict or reply.reason or reply.action
        return _Response(outcome.name.lower(), [framing.encode_reply(reply), *parts])

    async def _issue_credential(
        self,
        connection: HttpConnection,
        signed: SignedMessage,
        message: SecretExchange | framing.FactoryRequest,
        has_retired_authority: bool,
    ) -> _Response:
        self._check_capacity(0)
        binding, factory_key = connection.get_channel_binding(), ""
        with self._count_request():
            if isinstance(message, SecretExchange):
                issued = await self._credentials.exchange_secret(signed, message)
            else:
                issued, factory_key = await self._credentials.enroll_unit(
                    message, signed.prefix.device_number, binding
                )
        if has_retired_authority:
            issued = dataclasses.replace(issued, authority_certificate=self._authority_certificate)
        body = encode_record(issued)
        if isinstance(message, FactoryProof):
            body = sign_response(body, factory_key, binding)
        return _Response("credential_issued", [body])

    async def _admit_request(
        self,
        connection: HttpConnection,
        head: RequestHead,
        signed: SignedMessage,
        message: CheckIn | UpdateHeader,
    ) -> tuple[Reply, list[memoryview]]:
        prefix = signed.prefix
        sender = Sender(prefix.device_number, prefix.enrollment_id, signed.generation)
        payload_size = 0 if isinstance(message, CheckIn) else message.size
        if not await self._admission.is_upload_size_allowed(payload_size):
            raise _RejectionError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE)
        _check_content_length(head, prefix, payload_size)
        clock = RequestClock(head.headers)
        self._check_capacity(payload_size)
        if isinstance(message, CheckIn):
            connection.request_payload(head)
            with self._count_request():
                return await self._admission.handle_check_in(sender, message, clock)
        async with self._uploads.receive_payload(
            connection, head, payload_size, MAXIMUM_BUFFERED_UPLOAD_BYTES
        ) as payload:
            # A request counts only once it has arrived, so that slow uploads delay no other one.
            with self._count_request():
                return await self._admission.handle_upload(sender, message, payload, clock), []

    def _check_capacity(self, payload_size: int) -> None:
        # Uploads finish work that is already paid for, so check-ins are shed first.
        limit = MAXIMUM_REQUEST_COUNT if payload_size else MAXIMUM_REQUEST_COUNT // 2
        if self._request_count >= limit:
            raise _RejectionError(HTTPStatus.SERVICE_UNAVAILABLE)

    @contextlib.contextmanager
    def _count_request(self) -> Iterator[None]:
        self._request_count += 1
        try:
            yield
        finally:
            self._request_count -= 1


def _check_content_length(
    head: RequestHead, prefix: framing.RequestPrefix, payload_size: int
) -> None:
    if head.content_length != framing.REQUEST_PREFIX_BYTES + prefix.message_size + payload_size:
        raise DecodeError(f"Content-Length {head.content_length} does not fit the message")
