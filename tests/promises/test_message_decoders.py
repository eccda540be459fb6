"""The decoders of the device protocol either return a valid message or raise their own error."""

import contextlib
import dataclasses
import struct
import tracemalloc

import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.compression.update import Compression
from sparsefed.protocol import framing
from sparsefed.protocol.binary import DecodeError, decode_record, encode_record
from sparsefed.protocol.messages import (
    Action,
    Assignment,
    CheckIn,
    Part,
    PartialDownload,
    Reason,
    Reply,
    ShellProgress,
    UpdateHeader,
    Verdict,
)

SECRET = bytes(range(32))
REQUEST_ERRORS = (DecodeError, framing.AuthenticationError, framing.UnsupportedVersionError)
LARGEST_VARINT = b"\xff" * 8 + b"\x7f"

integers = st.integers(0, 2**63 - 1)
floats = st.floats(allow_nan=False, allow_infinity=False)


def build_records(record_type, **strategies):
    """Return a strategy for `record_type` whose other fields are integers or floats."""
    defaults = {int: integers, float: floats, bool: st.booleans(), int | None: st.none() | integers}
    for field in dataclasses.fields(record_type):
        if field.name not in strategies and field.type in defaults:
            strategies[field.name] = defaults[field.type]
    return st.builds(record_type, **strategies)


def build_tuples(items):
    return st.lists(items, max_size=3).map(tuple)


headers = build_records(UpdateHeader, digest=st.binary(min_size=16, max_size=16))
check_ins = build_records(
    CheckIn,
    pending=st.none() | headers,
    shells=build_tuples(
        build_records(ShellProgress, partial=st.none() | build_records(PartialDownload))
    ),
    error_percent=st.none() | integers,
)
replies = build_records(
    Reply,
    action=st.sampled_from(Action),
    reason=st.sampled_from(Reason),
    verdict=st.none() | st.sampled_from(Verdict),
    verdict_reason=st.sampled_from(Reason),
    parts=build_tuples(build_records(Part)),
    assignment=st.none() | build_records(Assignment, compression=st.sampled_from(Compression)),
)
requests = headers | check_ins
messages = requests | replies
device_numbers = st.integers(0, 2**32 - 1)


def decode_request(body, secret=SECRET):
    prefix = framing.decode_request_prefix(body[: framing.REQUEST_PREFIX_BYTES])
    message = body[framing.REQUEST_PREFIX_BYTES :][: prefix.message_size]
    return prefix.device_number, framing.decode_request_message(prefix, secret, message)


@given(device_numbers, requests)
def test_request_round_trips(device_number, message):
    body = framing.encode_request(device_number, SECRET, message)
    assert decode_request(body) == (device_number, message)


@given(replies)
def test_reply_round_trips(reply):
    body = framing.encode_reply(reply)
    prefix, message = body[: framing.REPLY_PREFIX_BYTES], body[framing.REPLY_PREFIX_BYTES :]
    assert framing.decode_reply_size(prefix) == len(message)
    assert framing.decode_reply(message) == reply


def reset_optional_fields(message):
    fields = [f for f in dataclasses.fields(message) if f.default is not dataclasses.MISSING]
    return dataclasses.replace(message, **{field.name: field.default for field in fields})


@given(messages)
def test_every_truncated_message_is_rejected(message):
    encoded = encode_record(message)
    # The required fields alone are a message. The size in the framing detects that truncation.
    required_size = len(encode_record(reset_optional_fields(message)))
    for size in set(range(len(encoded))) - {required_size}:
        with pytest.raises(DecodeError):
            decode_record(type(message), encoded[:size])


@given(requests)
def test_every_truncated_request_is_rejected(message):
    body = framing.encode_request(7, SECRET, message)
    for size in range(len(body)):
        with pytest.raises(REQUEST_ERRORS):
            decode_request(body[:size])


@given(messages, st.binary(min_size=1))
def test_trailing_bytes_are_rejected(message, trailer):
    empty_mask = b"\0" if message == reset_optional_fields(message) else b""
    with pytest.raises(DecodeError, match="follow"):
        decode_record(type(message), encode_record(message) + empty_mask + trailer)


@given(requests, st.data())
def test_request_with_a_flipped_bit_is_rejected(message, data):
    body = bytearray(framing.encode_request(7, SECRET, message))
    body[data.draw(st.integers(0, len(body) - 1))] ^= 1 << data.draw(st.integers(0, 7))
    with pytest.raises(REQUEST_ERRORS):
        decode_request(bytes(body))


@given(requests, st.binary(min_size=32, max_size=32).filter(lambda secret: secret != SECRET))
def test_request_with_another_secret_is_rejected(message, secret):
    with pytest.raises(framing.AuthenticationError):
        decode_request(framing.encode_request(7, secret, message))


@given(st.binary(max_size=600))
def test_random_bytes_never_authenticate(body):
    with pytest.raises(REQUEST_ERRORS):
        decode_request(bytes([framing.PROTOCOL_VERSION]) + body)


@given(messages, st.data())
def test_corrupted_message_is_rejected_or_valid(message, data):
    encoded = bytearray(encode_record(message))
    start = data.draw(st.integers(0, len(encoded)))
    encoded[start : start + data.draw(st.integers(0, 12))] = data.draw(st.binary(max_size=12))
    with contextlib.suppress(DecodeError):
        decoded = decode_record(type(message), bytes(encoded))
        assert decode_record(type(message), encode_record(decoded)) == decoded


@given(st.sampled_from([CheckIn, UpdateHeader, Reply]), st.binary(max_size=200))
def test_random_bytes_are_rejected_or_valid(message_type, encoded):
    with contextlib.suppress(DecodeError):
        decoded = decode_record(message_type, encoded)
        assert decode_record(message_type, encode_record(decoded)) == decoded


@given(st.integers(framing.MAXIMUM_REQUEST_MESSAGE_BYTES + 1, 2**16 - 1))
def test_oversized_message_is_rejected_from_its_prefix(size):
    prefix = struct.pack("<BBIIH12x", framing.PROTOCOL_VERSION, 0, 7, 0, size)
    with pytest.raises(DecodeError, match="exceeds"):
        framing.decode_request_prefix(prefix)


@pytest.mark.parametrize(
    ("message_type", "encoded"),
    [
        pytest.param(UpdateHeader, bytes(4) + LARGEST_VARINT, id="digest_length"),
        pytest.param(CheckIn, bytes(6) + LARGEST_VARINT + bytes(400), id="shell_count"),
        pytest.param(UpdateHeader, b"\xff" * 10**6, id="unterminated_integer"),
    ],
)
def test_oversized_length_is_rejected_without_allocation(message_type, encoded):
    tracemalloc.start()
    try:
        with pytest.raises(DecodeError):
            decode_record(message_type, encoded)
        assert tracemalloc.get_traced_memory()[1] < 500_000
    finally:
        tracemalloc.stop()


@given(replies, st.sampled_from([float("nan"), float("inf"), float("-inf")]))
def test_non_finite_time_is_rejected(reply, time):
    with pytest.raises(DecodeError):
        framing.decode_reply(struct.pack("<d", time) + encode_record(reply)[8:])
