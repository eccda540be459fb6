"""Answers the requests of devices: framing, authentication, size limits and load shedding.

A request advances whenever its connection has input, and ends with one response or with the
connection. The usual one has no task. Only one that must first read the metadata gets a task: for
a credential, or if the cached secrets or upload limit do not admit it.
"""

import asyncio
import dataclasses
import random
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from http import HTTPStatus

import structlog

from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES
from sparsefed.coordinator.clock.request_time import DEFAULT_REQUEST_CLOCK, RequestClock
from sparsefed.coordinator.gateway.admission import (
    Answer,
    RetryLaterError,
    Sender,
    Submission,
)
from sparsefed.coordinator.gateway.credentials import (
    DeviceCredentials,
    RenewalRequiredError,
    SignedMessage,
    add_renewal_key_tag,
)
from sparsefed.coordinator.gateway.download_queue import DownloadQueue
from sparsefed.coordinator.gateway.http_connection import (
    IDLE,
    RECEIVING,
    WAITING,
    HttpConnection,
    RequestHead,
)
from sparsefed.coordinator.gateway.model_admissions import ModelAdmissions
from sparsefed.coordinator.gateway.rejection_counts import RejectionCounter, get_rejection_directory
from sparsefed.coordinator.gateway.request_metrics import RequestMetrics
from sparsefed.coordinator.gateway.upload_buffer import BufferFullError, UploadBuffer
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ModelRemovedError
from sparsefed.protocol import framing
from sparsefed.protocol.binary import DecodeError, encode_record
from sparsefed.protocol.credentials import get_authority_generation, get_server_name
from sparsefed.protocol.factory_proof import sign_response
from sparsefed.protocol.messages import CheckIn, FactoryProof, SecretExchange, UpdateHeader
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.hedging import discard_outcome
from sparsefed.storage.metadata import MetadataUnavailableError

MAXIMUM_REQUEST_COUNT = 2048
MAXIMUM_BUFFERED_UPLOAD_BYTES = 128 << 20

_RETRY_AFTER_SECONDS = (1, 5)

_logger = structlog.get_logger()

AuthenticationHandler = Callable[[HttpConnection, int], None]
"""Takes the connection of a request, and the number of the device that has signed it."""


class _RejectionError(Exception):
    def __init__(self, status: HTTPStatus) -> None:
        self.status = status


class _Request:
    """Each attribute is set once the request has come that far."""

    head: RequestHead | None = None
    prefix: framing.RequestPrefix | None = None
    signed: SignedMessage | None = None
    clock = DEFAULT_REQUEST_CLOCK
    task: asyncio.Task[SignedMessage | bytes] | None = None
    submission: Submission | None = None

    def __init__(self, connection: HttpConnection, on_authenticated: AuthenticationHandler) -> None:
        self.connection = connection
        self.on_authenticated = on_authenticated
        self.start_time = time.monotonic()


class Gateway:
    """`authority_certificate` is the current device authority, for devices with a retired one."""

    def __init__(self, context: CoordinatorContext, authority_certificate: str = "") -> None:
        self._credentials = DeviceCredentials(context)
        self._authority_certificate = authority_certificate
        retired_generations = range(get_authority_generation(authority_certificate))
        self._retired_server_names = set(map(get_server_name, retired_generations))
        self._admission = ModelAdmissions(
            context, self._credentials.secrets, self._credentials.exchange_recorder
        )
        self.pacer = self._admission.pacer
        self.follow_view = self._admission.follow_view
        self._downloads = DownloadQueue(context.has_saturated_links)
        self._metrics = RequestMetrics(context.cache_directory)
        self._last_warning = "", 0
        self._rejections = RejectionCounter(get_rejection_directory(context.cache_directory))
        self._requests: dict[HttpConnection, _Request] = {}
        self._credential_request_count = 0
        self._uploads = UploadBuffer(self._reject_request)
        self.smallest_daily_bytes = MAXIMUM_DAILY_BYTES
        """Of the replies so far. It stands for the budget of a device that is not yet known."""
        self.upload_deadlines: dict[HttpConnection, float] = {}
        """The monotonic deadlines of the connections whose last reply was an assignment."""
        self._is_isolated = False

    def set_isolated(self, is_isolated: bool) -> None:
        """While set, requests get status 503 at once. One in progress may still commit."""
        self._is_isolated = is_isolated
        if is_isolated:
            for request in [item for item in self._requests.values() if item.head]:
                self._reject_request(request, _RejectionError(HTTPStatus.SERVICE_UNAVAILABLE))

    def count_waiting_requests(self) -> int:
        """Return how many requests are waiting for the stores, as opposed to their devices."""
        return self._admission.count_waiting_requests() + self._credential_request_count

    def get_upload_share(self) -> float:
        """Return the part of the upload buffer that current and assigned uploads need."""
        return self._uploads.count_demand_bytes() / MAXIMUM_BUFFERED_UPLOAD_BYTES

    def get_request_connections(self) -> Iterable[HttpConnection]:
        """Return those whose request has no response yet."""
        return self._requests.keys()

    def handle_input(
        self, connection: HttpConnection, on_authenticated: AuthenticationHandler
    ) -> None:
        if connection.state == IDLE:
            request = self._requests[connection] = _Request(connection, on_authenticated)
            connection.start_request(request.start_time)
        elif connection.state == RECEIVING:
            request = self._requests[connection]
        else:
            return
        try:
            if request.signed is None:
                self._receive_message(request)
            else:
                self._receive_payload(request)
        except Exception as error:
            self._reject_request(request, error)

    def handle_failure(self, connection: HttpConnection, error: OSError) -> None:
        self._reject_request(self._requests[connection], error)

    def handle_close(self, connection: HttpConnection) -> None:
        self.upload_deadlines.pop(connection, None)
        self._uploads.expect_upload(connection, 0)
        if request := self._requests.get(connection):
            self._end_request(request)

    def _receive_message(self, request: _Request) -> None:
        connection = request.connection
        if request.head is None:
            if (head := connection.take_head()) is None:
                return
            if self._is_isolated:
                raise _RejectionError(HTTPStatus.SERVICE_UNAVAILABLE)
            if head.method != b"POST" or head.target != b"/":
                raise _RejectionError(HTTPStatus.NOT_FOUND)
            request.head = head
        if request.prefix is None:
            if (data := connection.take_body(framing.REQUEST_PREFIX_BYTES)) is None:
                return
            request.prefix = framing.decode_request_prefix(data)
        if (data := connection.take_body(request.prefix.message_size)) is None:
            return
        signed = self._credentials.verify_with_cached_secrets(request.prefix, data)
        if signed is not None and self._is_admissible(connection, signed):
            request.on_authenticated(connection, request.prefix.device_number)
            self._accept_message(request, signed)
        else:
            connection.state = WAITING
            request.task = asyncio.create_task(self._verify_message(request, request.prefix, data))
            request.task.add_done_callback(partial(self._resume_request, request))

    def _is_admissible(self, connection: HttpConnection, signed: SignedMessage) -> bool:
        """Return whether `signed` can go to the admission without a read of the metadata."""
        if signed.is_retired or self._has_retired_authority(connection):
            return False
        message = signed.message
        return isinstance(message, CheckIn | UpdateHeader) and self._admission.can_admit(message)

    def _has_retired_authority(self, connection: HttpConnection) -> bool:
        names = self._retired_server_names
        return bool(names) and connection.get_server_name() in names

    async def _verify_message(
        self, request: _Request, prefix: framing.RequestPrefix, data: bytes
    ) -> SignedMessage | bytes:
        """Return a message for the admission, or the response to a request for a credential."""
        signed = await self._credentials.verify_signature(prefix, data)
        message, connection = signed.message, request.connection
        if not isinstance(message, framing.FactoryRequest):
            request.on_authenticated(connection, prefix.device_number)
        if not isinstance(message, CheckIn | UpdateHeader):
            _check_content_length(request, signed, 0)
        elif not signed.is_retired and not self._has_retired_authority(connection):
            if not await self._admission.prepare_admission(message):
                raise _RejectionError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE)
            return signed
        return await self._issue_credential(connection, signed)

    def _resume_request(self, request: _Request, task: asyncio.Task[SignedMessage | bytes]) -> None:
        if request.task is None:  # It has ended meanwhile.
            discard_outcome(task)
            return
        try:
            if isinstance(result := task.result(), bytes):
                self._send_response(request, "credential_issued", result, ())
            else:
                request.connection.resume_receiving()
                self._accept_message(request, result)
        except asyncio.CancelledError:  # The process is stopping.
            request.connection.close()
        except Exception as error:
            self._reject_request(request, error)

    async def _issue_credential(self, connection: HttpConnection, signed: SignedMessage) -> bytes:
        """Return the response's body. Another message than a request for one is refused."""
        self._check_capacity(is_in_round=False)
        message, binding, factory_key = signed.message, connection.get_channel_binding(), ""
        self._credential_request_count += 1
        try:
            if isinstance(message, SecretExchange):
                issued = await self._credentials.exchange_secret(signed, message)
            elif isinstance(message, framing.FactoryRequest):
                issued, factory_key = await self._credentials.enroll_unit(
                    message, signed.prefix.device_number, binding
                )
            else:
                await self._credentials.refuse_retired(signed)
        finally:
            self._credential_request_count -= 1
        if self._has_retired_authority(connection):
            issued = dataclasses.replace(issued, authority_certificate=self._authority_certificate)
        body = encode_record(issued)
        if isinstance(message, FactoryProof):
            return sign_response(body, factory_key, binding)
        return body

    def _accept_message(self, request: _Request, signed: SignedMessage) -> None:
        """Continue with an authenticated check-in, or with an upload of an allowed size."""
        connection, head, message = request.connection, request.head, signed.message
        assert head is not None
        payload_size = message.size if isinstance(message, UpdateHeader) else 0
        _check_content_length(request, signed, payload_size)
        self._uploads.expect_upload(connection, 0)
        if head.is_simulated:
            request.clock = RequestClock(head.headers)
        if isinstance(message, CheckIn):
            self._check_capacity(is_in_round=message.pending is not None)
        else:
            self._check_capacity(is_in_round=True)
            self._uploads.add_upload(request, payload_size, MAXIMUM_BUFFERED_UPLOAD_BYTES)
        if head.withholds_payload:
            connection.send_interim_response()
        request.signed = signed
        self._receive_payload(request)

    def _receive_payload(self, request: _Request) -> None:
        """A request counts only once it has arrived, so that slow uploads delay no other one."""
        signed, payload = request.signed, b""
        assert signed is not None
        prefix, message = signed.prefix, signed.message
        if not isinstance(message, CheckIn):
            assert isinstance(message, UpdateHeader)
            if (body := request.connection.take_body(message.size)) is None:
                return
            payload = body
            self._uploads.mark_complete(request)
        request.connection.state = WAITING
        sender = Sender(prefix.device_number, prefix.enrollment_id, signed.generation)
        request.submission = self._admission.submit_request(
            sender, message, payload, request.clock, partial(self._handle_answer, request)
        )

    def _check_capacity(self, is_in_round: bool) -> None:
        # An upload or a query for its verdict finishes work that is already paid for.
        limit = MAXIMUM_REQUEST_COUNT if is_in_round else MAXIMUM_REQUEST_COUNT // 2
        if self.count_waiting_requests() >= limit:
            raise _RejectionError(HTTPStatus.SERVICE_UNAVAILABLE)

    def _handle_answer(self, request: _Request, answer: Answer | Exception) -> None:
        if isinstance(answer, Exception):
            self._reject_request(request, answer)
        else:
            send_answer = partial(self._send_answer, request, answer)
            byte_count = sum(map(len, answer.parts))
            self._downloads.submit_download(request.connection, byte_count, send_answer)

    def _send_answer(self, request: _Request, answer: Answer) -> None:
        assert request.signed is not None
        assert request.head is not None
        connection, (reply, parts) = request.connection, answer
        try:
            reply = add_renewal_key_tag(request.signed, reply)
            message = framing.encode_reply(reply)
            connection.limit_retransmissions(reply.daily_bytes, request.head.is_simulated)
        except Exception as error:
            self._reject_request(request, error)
            return
        self.smallest_daily_bytes = min(self.smallest_daily_bytes, reply.daily_bytes)
        if reply.assignment is None:
            self.upload_deadlines.pop(connection, None)
        else:
            seconds = reply.assignment.deadline - reply.time
            self.upload_deadlines[connection] = time.monotonic() + seconds
            self._uploads.expect_upload(connection, reply.assignment.upload_bytes)
        outcome = reply.verdict or reply.reason or reply.action
        self._send_response(request, outcome.name.lower(), message, parts)

    def _send_response(
        self, request: _Request, outcome: str, message: bytes, parts: Sequence[memoryview]
    ) -> None:
        assert request.head is not None
        self._end_request(request)
        self._metrics.record_request(outcome, time.monotonic() - request.start_time)
        request.connection.send_response(message, parts, request.head.is_persistent)

    def _reject_request(self, request: _Request, error: Exception) -> None:
        status = self._choose_status(error)
        self._end_request(request)
        self._metrics.record_request(f"http_{status.value}", time.monotonic() - request.start_time)
        is_temporary = status == HTTPStatus.SERVICE_UNAVAILABLE
        retry_seconds = 0 if self._is_isolated else random.randint(*_RETRY_AFTER_SECONDS)
        request.connection.send_error(status, retry_seconds if is_temporary else None)

    def _end_request(self, request: _Request) -> None:
        """Release what `request` holds. Nothing answers it afterwards."""
        del self._requests[request.connection]
        self._uploads.release_upload(request)
        self._downloads.cancel_download(request.connection)
        if request.submission is not None:
            self._admission.cancel_request(request.submission)
        if request.task is not None:
            request.task.cancel()
        request.submission = request.task = None

    def _choose_status(self, error: Exception) -> HTTPStatus:
        match error:
            case _RejectionError():
                return error.status
            case ModelRemovedError():
                return HTTPStatus.GONE
            case BufferFullError():
                return HTTPStatus.SERVICE_UNAVAILABLE
            case RenewalRequiredError():
                return framing.RENEWAL_REQUIRED_STATUS
            case framing.UnsupportedVersionError():
                return HTTPStatus.UPGRADE_REQUIRED
            case framing.AuthenticationError():
                self._rejections.record_rejection(error.rejection)
                return HTTPStatus.UNAUTHORIZED
            case DecodeError() | ConnectionError() | TimeoutError():
                return HTTPStatus.BAD_REQUEST
            case MetadataUnavailableError() | BlobUnavailableError() | RetryLaterError():
                # An outage fails thousands of requests a second, each with the same error.
                if (warning := (str(error), int(time.monotonic()))) != self._last_warning:
                    self._last_warning = warning
                    _logger.warning("request_unavailable", error=str(error))
                return HTTPStatus.SERVICE_UNAVAILABLE
        _logger.error("request_failed", exc_info=error)
        return HTTPStatus.INTERNAL_SERVER_ERROR


def _check_content_length(request: _Request, signed: SignedMessage, payload_size: int) -> None:
    assert request.head is not None
    content_length = request.head.content_length
    if content_length != framing.REQUEST_PREFIX_BYTES + signed.prefix.message_size + payload_size:
        raise DecodeError(f"Content-Length {content_length} does not fit the message")
