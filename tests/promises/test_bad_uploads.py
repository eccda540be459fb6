"""Invalid, cut and forged uploads are never acknowledged, and cost honest devices nothing."""

import dataclasses
import socket
from http import HTTPStatus

import numpy as np
import pytest

from sparsefed.compression.codec import MAXIMUM_MAGNITUDE, encode_sparse
from sparsefed.protocol import framing
from sparsefed.protocol.messages import Action, Reason, UpdateHeader, Verdict, compute_digest
from tests.support.scripted_fleet import MANIFEST, decode_response, run_fleet

NARROW_SIZE = MANIFEST.shell_bounds[1]


def encode_values(values_by_index):
    return encode_sparse(np.array(list(values_by_index)), np.array(list(values_by_index.values())))


VALID_PAYLOAD = encode_values({1: 5, 9: -5})
# Each is (payload, declared shell count, expected reason), from a device of the narrowest tier.
INVALID_UPDATES = {
    "nan": (np.full(4, np.nan, "<f4").tobytes(), 1, Reason.INVALID_PAYLOAD),
    "infinity": (np.full(4, np.inf, "<f4").tobytes(), 1, Reason.INVALID_PAYLOAD),
    "huge": (encode_values({3: MAXIMUM_MAGNITUDE}), 1, Reason.NORM_EXCEEDED),
    "out_of_slice": (encode_values({NARROW_SIZE: 1}), 1, Reason.INVALID_PAYLOAD),
    "wider_than_tier": (encode_values({NARROW_SIZE: 1}), 2, Reason.INVALID_PAYLOAD),
    "no_shell": (VALID_PAYLOAD, 0, Reason.INVALID_PAYLOAD),
    "unknown_shell": (VALID_PAYLOAD, 2**40, Reason.INVALID_PAYLOAD),
    "truncated": (VALID_PAYLOAD[:-1], 1, Reason.INVALID_PAYLOAD),
    "repeated_index": (encode_values({1: 5}) * 2, 1, Reason.INVALID_PAYLOAD),
}


@pytest.fixture
def fleet(tmp_path):
    with run_fleet(tmp_path, device_count=3, quorum=2) as fleet:
        yield fleet


def sign_upload(credential, payload, **fields):
    header = UpdateHeader(1, 0, 1, len(payload), compute_digest(payload))
    header = dataclasses.replace(header, **fields)
    return framing.encode_request(credential.device_number, credential.secret, header) + payload


def send_cut_request(device, body, size):
    """Send the first `size` bytes of `body`, and wait until the gateway has given up on it."""
    with device.connect() as connection:
        connection.request("POST", "/", body[:size], {"Content-Length": str(len(body))})
        connection.sock.shutdown(socket.SHUT_WR)
        while connection.sock.recv(4096):
            pass


def test_invalid_updates_are_refused_and_rounds_go_on(fleet):
    faulty, *honest = fleet.devices
    for version, (name, (payload, shell_count, reason)) in enumerate(INVALID_UPDATES.items()):
        faulty.train()
        pending = faulty.agent.updates.pending
        header = dataclasses.replace(
            pending, shell_count=shell_count, size=len(payload), digest=compute_digest(payload)
        )
        body = framing.encode_request(faulty.number, faulty.credential.secret, header) + payload
        faulty.create_upload()
        reply = faulty.receive_response(*faulty.post(body))
        assert (reply.verdict, reply.verdict_reason) == (Verdict.REFUSED, reason), name
        assert decode_response(faulty.post(body)[1])[0].verdict is Verdict.REFUSED, name
        assert [device.contribute().verdict for device in honest] == [Verdict.ACKNOWLEDGED] * 2
        fleet.finish_round()
        assert fleet.client.get_status().version == version + 1

    result = fleet.run_audit()

    assert (result.violations, result.gaps) == ([], [])
    assert result.applied_count == 2 * len(INVALID_UPDATES)


def test_forged_and_cut_uploads_write_no_verdict(fleet):
    target_device, other, _ = fleet.devices
    target_device.train()
    body = target_device.create_upload()
    payload = target_device.agent.updates.read_payload()
    signature = slice(framing.REQUEST_PREFIX_BYTES - 16, framing.REQUEST_PREFIX_BYTES)
    in_another_name = dataclasses.replace(other.credential, device_number=target_device.number)
    not_enrolled = dataclasses.replace(other.credential, device_number=1000)
    requests = {
        "unsigned": (body[: signature.start] + bytes(16) + body[signature.stop :], 401),
        "in_another_name": (sign_upload(in_another_name, VALID_PAYLOAD), 401),
        "in_another_name_with_a_later_sequence": (
            sign_upload(in_another_name, VALID_PAYLOAD, sequence=99),
            401,
        ),
        "not_enrolled": (sign_upload(not_enrolled, VALID_PAYLOAD), 401),
        "replaced_payload": (body[: -len(payload)] + bytes(len(payload)), 400),
        "short_body": (body[:-1], 400),
        "long_body": (body + b"\0", 400),
        "empty_body": (b"", 400),
        "oversized": (sign_upload(target_device.credential, b"", size=2**40), 413),
        "other_protocol_version": (b"\x01" + body[1:], 426),
    }
    record = fleet.client.get_device_records([target_device.number])

    statuses = {name: target_device.post(request)[0] for name, (request, _) in requests.items()}
    for size in (0, framing.REQUEST_PREFIX_BYTES, len(body) - len(payload), len(body) - 1):
        send_cut_request(target_device, body, size)

    assert statuses == {name: HTTPStatus(status) for name, (_, status) in requests.items()}
    assert fleet.client.get_device_records([target_device.number]) == record
    assert fleet.client.list_staged_updates() == []
    assert target_device.check_in().action is Action.UPLOAD
    assert target_device.upload().verdict is other.contribute().verdict is Verdict.ACKNOWLEDGED
    fleet.finish_round()
    result = fleet.run_audit()
    assert (result.violations, result.gaps, result.applied_count) == ([], [], 2)


def test_cut_upload_of_a_closed_version_returns_to_the_residual(fleet):
    target_device, *others = fleet.devices
    target_device.train()
    body = target_device.create_upload()
    send_cut_request(target_device, body, len(body) - 1)
    for device in others:
        device.contribute()
    fleet.finish_round()

    reply = target_device.check_in()
    delayed_reply, _ = decode_response(target_device.post(body)[1])

    assert (reply.verdict, reply.verdict_reason) == (Verdict.REFUSED, Reason.VERSION_CLOSED)
    assert delayed_reply.verdict is Verdict.REFUSED
    result = fleet.run_audit()
    assert (result.violations, result.gaps, result.refused_count) == ([], [], 1)
