"""What a peer with a gateway's private key gets from a unit that enrolls."""

import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import sparsefed
from sparsefed.device.enrollment.exchange import CREDENTIAL_WIRE_BYTES
from sparsefed.device.meter import WireMeter
from sparsefed.device.transport import StatusError, Transport, create_ssl_context
from sparsefed.protocol import factory_proof, framing
from sparsefed.protocol.binary import DecodeError, encode_record
from sparsefed.protocol.credentials import (
    compute_factory_key_digest,
    encode_bootstrap,
    load_bootstrap,
    load_credential,
)
from sparsefed.protocol.messages import FactoryEnrollment, FactoryProof, IssuedCredential
from tests.support.devices.credential_agents import RenewingAgent, send_message
from tests.support.devices.recording_agent import PowerLoss
from tests.support.operated_cluster import send_request
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

FACTORY_KEY = "0123456789abcdef" * 16  # The longest.


@pytest.fixture
def cluster(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as running_cluster:
        yield running_cluster


@pytest.fixture
def unit(cluster, tmp_path):
    cluster.read_output("provision", "--image-directory", directory := tmp_path / "ap")
    (directory / "factory.key").write_text(FACTORY_KEY)
    cluster.provision_unit(directory)
    return directory


class FailureRecorder(sparsefed.Observer):
    error = None

    def record_failure(self, message, error):
        self.error = error
        raise PowerLoss


def enroll_with_impostor(cluster, unit, response_body):
    """Return the body of the unit's first request, and the unit's error."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.config.get_identity_path("node0", "device"))

    def answer_request(listener):
        with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
            request = connection.recv(4096)
            head = b"HTTP/1.1 200 \r\nContent-Length:%d\r\n\r\n" % len(response_body)
            connection.sendall(head + response_body)
            with suppress(OSError):
                connection.recv(1)
        return request.partition(b"\r\n\r\n")[2]

    bootstrap, observer = load_bootstrap(unit), FailureRecorder()
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(120)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        text = encode_bootstrap((address,), bootstrap.authority_certificate, bootstrap.daily_bytes)
        (unit / "bootstrap.json").write_text(text)
        request = executor.submit(answer_request, listener)
        with suppress(PowerLoss), sparsefed.open_agent(unit, observer):
            pass
        return request.result(), observer.error


def test_impostor_can_neither_read_nor_relay_the_key_nor_issue_a_credential(cluster, unit):
    bootstrap = load_bootstrap(unit)
    forged = encode_record(IssuedCredential("ap", 0, 512, bytes(36)))

    body, error = enroll_with_impostor(cluster, unit, bytes(16) + forged)

    assert FACTORY_KEY[:8].encode() not in body
    assert compute_factory_key_digest(FACTORY_KEY)[:8] not in body
    assert isinstance(error, DecodeError)
    assert "not signed with the factory key" in str(error)
    assert not (unit / "credential.json").exists()
    context = create_ssl_context(bootstrap.authority_certificate)
    assert send_request(bootstrap.addresses[0], context, "POST", "/", body)[0] == 401
    assert cluster.count_rejections("invalid_factory_proof") == 1


def test_digest_from_a_backup_enrolls_no_unit(cluster, unit):
    agent = RenewingAgent(unit)
    agent.train_once()
    credential, host = load_credential(unit), sparsefed.Host()
    digest = compute_factory_key_digest(FACTORY_KEY)
    transport = Transport(
        credential.addresses, create_ssl_context(credential.authority_certificate)
    )

    def send_proof(factory_key):
        with sparsefed.open_agent(unit) as opened:
            meter = WireMeter(opened.storage, credential, host.get_uptime, opened.observer)
            transport.connect(meter, CREDENTIAL_WIRE_BYTES, host)
            masked = factory_proof.apply_key_mask(
                factory_key, digest, transport.get_channel_binding()
            )
            proof = FactoryProof(b"nonce", factory_proof.compute_key_selector(digest), masked)
            try:
                return transport.post(framing.encode_request(0, b"", proof), None).status
            finally:
                transport.close()

    for guess in (b"", digest):
        with pytest.raises(StatusError, match="401"):
            send_proof(guess)
    assert send_proof(FACTORY_KEY.encode()) == 200


def test_key_of_an_earlier_agent_still_enrolls_it(cluster, unit):
    bootstrap = load_bootstrap(unit)

    assert send_message(bootstrap, FactoryEnrollment(b"nonce", FACTORY_KEY)) == 200
    assert send_message(bootstrap, FactoryEnrollment(b"nonce", FACTORY_KEY[1:])) == 401
