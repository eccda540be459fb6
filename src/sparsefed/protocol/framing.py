"""The bodies of `POST /`, the only request that a device makes. Integers are little-endian.

A gateway offers TLS 1.3 with TLS_AES_128_GCM_SHA256, and no session tickets. After N certificate
rotations, the server name `gN` selects the authority that the device trusts. A request needs a
`Content-Length`, and an error response ends the connection.

Request: protocol version (u8), kind (u8), device number (u32), enrollment ID (u32), message size
(u16), signature (12 bytes), message, and for an upload the payload. The signature is the start of
the HMAC-SHA256, under the device's secret, of all but the payload. The payload's digest is in the
message, so a gateway checks the signature before it reads the payload.

The kinds are 0 `CheckIn`, 1 `UpdateHeader`, 2 `SecretExchange`, 3 `FactoryEnrollment` and
4 `FactoryProof`. The last three get only an `IssuedCredential`, the same one for the same nonce.
Kind 2 is signed with the old secret, and kinds 3 and 4 with an empty one.

Response with status 200: message size (u16), `Reply`, and the bytes of its parts. No other status
carries a verdict: 400 malformed or digest mismatch, 401 unauthenticated, 404 not `POST /`, 409 the
credential must be renewed, 410 a removed model, 413 too large, 426 `upgrade_required`, 500 an
unexpected error (logged as `request_failed`), 503 overloaded, without quorum or waiting for a
restore (`Retry-After` has the delay in seconds).

While a gateway works on a request, it sends INTERIM_RESPONSE after FIRST_INTERIM_SECONDS, and again
whenever the request's age has doubled. A device can thus tell a busy gateway from a failed one.
The agent sends a large payload only after such a response, with `Expect: 100-continue`.
"""

import hmac
import struct
from enum import StrEnum, auto
from http import HTTPStatus
from typing import NamedTuple, get_args

from sparsefed.protocol.binary import DecodeError, decode_record, encode_record
from sparsefed.protocol.credentials import get_enrollment_id
from sparsefed.protocol.messages import (
    CheckIn,
    FactoryEnrollment,
    FactoryProof,
    Reply,
    SecretExchange,
    UpdateHeader,
)

FactoryRequest = FactoryEnrollment | FactoryProof
RequestMessage = CheckIn | UpdateHeader | SecretExchange | FactoryRequest
"""A request's kind is the index in this union."""

RENEWAL_REQUIRED_STATUS = HTTPStatus.CONFLICT
PROTOCOL_VERSION = 2
MAXIMUM_REQUEST_MESSAGE_BYTES = 512
SIMULATED_TIME_HEADER = "T"
"""Seconds since the start of the simulated window. Clusters on the real clock ignore it."""

INTERIM_RESPONSE = b"HTTP/1.1 100 \r\n\r\n"
FIRST_INTERIM_SECONDS = 0.7

_SIGNED_PREFIX = struct.Struct("<BBIIH")
_SIGNATURE_BYTES = 12
_REPLY_PREFIX = struct.Struct("<H")
_MESSAGE_TYPES: tuple[type[RequestMessage], ...] = get_args(RequestMessage)

REQUEST_PREFIX_BYTES = _SIGNED_PREFIX.size + _SIGNATURE_BYTES
REPLY_PREFIX_BYTES = _REPLY_PREFIX.size


class Rejection(StrEnum):
    """Why a device's credential was rejected."""

    INVALID_SECRET = auto()
    EXPIRED_SECRET = auto()
    REUSED_SECRET = auto()
    UNKNOWN_FACTORY_KEY = auto()
    REVOKED_DEVICE = auto()
    INVALID_FACTORY_PROOF = auto()


class AuthenticationError(Exception):
    """The request has no valid credential of the device that it names."""

    def __init__(self, message: str, rejection: Rejection = Rejection.INVALID_SECRET) -> None:
        super().__init__(message)
        self.rejection = rejection


class UnsupportedVersionError(Exception):
    """The request has another protocol version than PROTOCOL_VERSION."""


class RequestPrefix(NamedTuple):
    kind: int
    device_number: int
    enrollment_id: int
    message_size: int
    signature: bytes

    @property
    def message_type(self) -> type[RequestMessage]:
        return _MESSAGE_TYPES[self.kind]


def encode_request(device_number: int, secret: bytes, message: RequestMessage) -> bytes:
    """Return a signed request body. The caller appends the payload of an upload."""
    encoded = encode_record(message)
    kind = _MESSAGE_TYPES.index(type(message))
    enrollment_id = get_enrollment_id(secret)
    prefix = _SIGNED_PREFIX.pack(PROTOCOL_VERSION, kind, device_number, enrollment_id, len(encoded))
    return prefix + _compute_signature(secret, prefix + encoded) + encoded


def decode_request_prefix(data: bytes) -> RequestPrefix:
    """Decode the first REQUEST_PREFIX_BYTES of a request. They are not yet authenticated."""
    if data and data[0] != PROTOCOL_VERSION:
        raise UnsupportedVersionError(f"protocol version {data[0]} is not {PROTOCOL_VERSION}")
    if len(data) != REQUEST_PREFIX_BYTES:
        raise DecodeError(f"the request prefix has {len(data)} bytes, not {REQUEST_PREFIX_BYTES}")
    _, kind, device_number, enrollment_id, message_size = _SIGNED_PREFIX.unpack_from(data)
    if kind >= len(_MESSAGE_TYPES):
        raise DecodeError(f"the request kind {kind} is unknown")
    if message_size > MAXIMUM_REQUEST_MESSAGE_BYTES:
        raise DecodeError(f"message size {message_size} exceeds {MAXIMUM_REQUEST_MESSAGE_BYTES}")
    return RequestPrefix(
        kind, device_number, enrollment_id, message_size, data[_SIGNED_PREFIX.size :]
    )


def decode_request_message(prefix: RequestPrefix, secret: bytes, data: bytes) -> RequestMessage:
    """Authenticate and decode the `prefix.message_size` bytes that follow the prefix."""
    signed = _SIGNED_PREFIX.pack(PROTOCOL_VERSION, *prefix[:-1]) + data
    if not hmac.compare_digest(prefix.signature, _compute_signature(secret, signed)):
        raise AuthenticationError(f"the signature is not that of device {prefix.device_number}")
    message: RequestMessage = decode_record(prefix.message_type, data)
    return message


def encode_reply(reply: Reply) -> bytes:
    """Return the start of a response body. The caller appends the bytes of the parts."""
    encoded = encode_record(reply)
    return _REPLY_PREFIX.pack(len(encoded)) + encoded


def decode_reply_size(prefix: bytes) -> int:
    """Return the size of the message that follows the first REPLY_PREFIX_BYTES of a response."""
    if len(prefix) != REPLY_PREFIX_BYTES:
        raise DecodeError(f"the reply prefix has {len(prefix)} bytes, not {REPLY_PREFIX_BYTES}")
    size: int = _REPLY_PREFIX.unpack(prefix)[0]
    return size


def decode_reply(data: bytes) -> Reply:
    """Decode the message that follows the prefix of a response."""
    return decode_record(Reply, data)


def _compute_signature(secret: bytes, data: bytes) -> bytes:
    return hmac.digest(secret, data, "sha256")[:_SIGNATURE_BYTES]
