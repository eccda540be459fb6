"""A delayed change without the header `Sparsefed-Last-Change`, whose client has timed out."""

import http.client
import json
import socket
import ssl
from contextlib import closing, suppress

import pytest

from tests.support.polling import wait_until
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


def encrypt_request(connection, cluster):
    """Return the TLS records of a request that resumes training, after a handshake."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cadata=cluster.config.load_authority("operator"))
    session = context.wrap_bio(incoming, outgoing, server_hostname=cluster.config.nodes[0].host)
    while True:
        with suppress(ssl.SSLWantReadError):
            session.do_handshake()
            break
        connection.sendall(outgoing.read())
        incoming.write(connection.recv(2**16))
    connection.sendall(outgoing.read())
    body = '{"paused": false}'
    session.write(
        f"PATCH /v1/settings HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n"
        f"Authorization: Bearer {cluster.config.load_operator_token()}\r\n\r\n{body}".encode()
    )
    return outgoing.read()


@pytest.mark.parametrize("is_close_delivered", [True, False])
def test_abandoned_request_does_not_undo_a_later_change(tmp_path, is_close_delivered):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        (node,) = cluster.cluster.nodes.values()
        host, _, port = cluster.config.nodes[0].operator_address.rpartition(":")
        with socket.create_connection((host, int(port)), timeout=60) as connection:
            request = encrypt_request(connection, cluster)
            cluster.run_cli("pause")
            request_count = len(cluster.list_events("operator_request"))
            node.pause()
            node.wait_until_paused()
            connection.sendall(request)
            if is_close_delivered:
                connection.shutdown(socket.SHUT_WR)
            node.resume()
            wait_until(lambda: len(cluster.list_events("operator_request")) > request_count)

        assert cluster.client.get_status().settings.paused


def test_client_with_a_persistent_connection_repeats_only_a_possibly_late_change(tmp_path):
    def send_request(method, path, body=None):
        headers = {"Authorization": f"Bearer {cluster.config.load_operator_token()}"}
        connection.request(method, path, body and json.dumps(body), headers)
        (response := connection.getresponse()).read()
        return response.status

    def resume_training():
        return send_request("PATCH", "/v1/settings", {"paused": False})

    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        context = ssl.create_default_context(cadata=cluster.config.load_authority("operator"))
        address = cluster.config.nodes[0].operator_address
        with closing(http.client.HTTPSConnection(address, context=context)) as connection:
            for _ in range(2):
                cluster.run_cli("pause")
                assert resume_training() == 200

            assert send_request("GET", "/v1/status") == 200
            cluster.run_cli("pause")
            assert send_request("GET", "/v1/status") == 200
            cluster.run_cli("configure", "--quorum=2")
            assert resume_training() == 200

            assert send_request("GET", "/v1/status") == 200
            cluster.run_cli("pause")
            assert resume_training() == 503
            assert cluster.client.get_status().settings.paused
            assert resume_training() == 200
