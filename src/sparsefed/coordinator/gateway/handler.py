"""Answers one request of a device: framing, authentication, size limits and load shedding."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator
from http import HTTPStatus
from typing import NamedTuple

import structlog

from sparsefed.coordinator.clock.request_time import RequestClock
from sparsefed.coordinator.gateway.admission import Admission, RetryLaterError, Sender
from sparsefed.coordinator.gateway.http_connection import HttpConnection, RequestHead
from sparsefed.coordinator.gateway.request_metrics import RequestMetrics
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.protocol import framing
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.credentials import derive_device_secret
from sparsefed.protocol.messages import CheckIn, Reply, UpdateHeader
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.metadata import MetadataUnavailableError

MAXIMUM_REQUEST_COUNT = 1024
MAXIMUM_BUFFERED_UPLOAD_BYTES = 128 << 20

_RETRY_AFTER_SECONDS = (1, 5)

_logger = structlog.get_logger()


class _RejectionError(Exception):
    def __init__(self, status: HTTPStatus) -> None:
        self.status = status


class _Request(NamedTuple):
    sender: Sender
    message: CheckIn | UpdateHeader
    signed_size: int
    """The bytes of the body that precede the payload."""


class Gateway:
    def __init__(self, context: CoordinatorContext) -> None:
        self._device_secret = context.device_secret
        self._admission = Admission(context)
        self._metrics = RequestMetrics(context.cache_directory)
        self._request_count = 0
        self._upload_bytes = 0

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
            request = await self._authenticate_request(connection, head)
            on_authenticated(request.sender.device_number)
            reply, parts = await self._admit_request(connection, head, request)
        except _RejectionError as error:
            status = error.status
        except framing.UnsupportedVersionError:
            status = HTTPStatus.UPGRADE_REQUIRED
        except framing.AuthenticationError as error:
            self._metrics.record_rejection(error.rejection)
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
            outcome = reply.verdict or reply.reason or reply.action
            self._metrics.record_request(outcome.name.lower(), time.monotonic() - start_time)
            await connection.send_response([framing.encode_reply(reply), *parts])
            return head.is_persistent
        self._metrics.record_request(f"http_{status.value}", time.monotonic() - start_time)
        is_temporary = status == HTTPStatus.SERVICE_UNAVAILABLE
        retry_seconds = random.randint(*_RETRY_AFTER_SECONDS) if is_temporary else None
        await connection.send_error(status, retry_seconds)
        await connection.discard_body()
        return False

    async def _authenticate_request(
        self, connection: HttpConnection, head: RequestHead
    ) -> _Request:
        if head.method != b"POST" or head.target != b"/":
            raise _RejectionError(HTTPStatus.NOT_FOUND)
        encoded_prefix = await connection.read_body(framing.REQUEST_PREFIX_BYTES)
        prefix = framing.decode_request_prefix(encoded_prefix)
        sender = Sender(prefix.device_number, prefix.enrollment_id)
        secret = derive_device_secret(self._device_secret, *sender)
        encoded = await connection.read_body(prefix.message_size)
        message = framing.decode_request_message(prefix, secret, encoded)
        return _Request(sender, message, len(encoded_prefix) + len(encoded))

    async def _admit_request(
        self, connection: HttpConnection, head: RequestHead, request: _Request
    ) -> tuple[Reply, list[memoryview]]:
        sender, message, signed_size = request
        payload_size = 0 if isinstance(message, CheckIn) else message.size
        if not await self._admission.is_upload_size_allowed(payload_size):
            raise _RejectionError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE)
        if head.content_length != signed_size + payload_size:
            raise DecodeError(f"Content-Length {head.content_length} does not fit the message")
        clock = RequestClock(head.headers)
        self._check_capacity(payload_size)
        # A request counts only once it has arrived, so that slow uploads delay no other request.
        with self._reserve_capacity(upload_bytes=payload_size):
            payload = await connection.read_body(payload_size)
            with self._reserve_capacity(request_count=1):
                if isinstance(message, CheckIn):
                    return await self._admission.handle_check_in(sender, message, clock)
                return await self._admission.handle_upload(sender, message, payload, clock), []

    def _check_capacity(self, payload_size: int) -> None:
        # Uploads finish work that is already paid for, so check-ins are shed first.
        limit = MAXIMUM_REQUEST_COUNT if payload_size else MAXIMUM_REQUEST_COUNT // 2
        is_buffer_full = payload_size and self._upload_bytes >= MAXIMUM_BUFFERED_UPLOAD_BYTES
        if self._request_count >= limit or is_buffer_full:
            raise _RejectionError(HTTPStatus.SERVICE_UNAVAILABLE)

    @contextlib.contextmanager
    def _reserve_capacity(self, request_count: int = 0, upload_bytes: int = 0) -> Iterator[None]:
        self._request_count += request_count
        self._upload_bytes += upload_bytes
        try:
            yield
        finally:
            self._request_count -= request_count
            self._upload_bytes -= upload_bytes
