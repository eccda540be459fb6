import base64
import re
import socket
import stat

import numpy as np
import pytest

from sparsefed import connect_operator
from sparsefed.device.transport import create_ssl_context
from sparsefed.errors import InputError
from sparsefed.operations.access.tokens import derive_metrics_token
from sparsefed.operations.client import OperatorClient
from tests.support.operated_cluster import run_operated_cluster, send_request

pytestmark = pytest.mark.integration

ROUTES = [
    ("GET", "/"),
    ("GET", "/metrics"),
    ("GET", "/v1/status"),
    ("GET", "/v1/fleet"),
    ("GET", "/v1/quality/0"),
    ("GET", "/v1/devices/0"),
    ("GET", "/v1/manifest"),
    ("GET", "/v1/initial-weights"),
    ("GET", "/v1/versions/0"),
    ("GET", "/v1/lattice/0"),
    ("GET", "/v1/staged-updates"),
    ("GET", "/v1/settings/revision"),
    ("PATCH", "/v1/settings"),
    ("POST", "/v1/rollback"),
    ("POST", "/v1/devices/enroll"),
    ("POST", "/v1/devices/revoke"),
    ("POST", "/v1/devices/status"),
    ("POST", "/v1/devices/records"),
    ("POST", "/v1/simulation/finish-window"),
    ("POST", "/v1/membership/add"),
    ("POST", "/v1/membership/remove"),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_operated_cluster(tmp_path_factory.mktemp("access") / "cluster", 3) as running_cluster:
        yield running_cluster


@pytest.fixture
def device(cluster):
    return cluster.enroll([("ap", "Oslo", 128)])[0]


def list_accepted_paths(cluster, authorization):
    return [
        path
        for method, path in ROUTES
        if cluster.send_request(method, path, authorization)[0] != 401
    ]


def format_basic(password):
    return "Basic " + base64.b64encode(f"operator:{password}".encode()).decode()


def test_each_credential_is_valid_only_for_its_routes(cluster, device):
    token = cluster.config.load_operator_token()
    assert list_accepted_paths(cluster, f"Bearer {token}") == [path for _, path in ROUTES]
    assert list_accepted_paths(cluster, format_basic(token)) == ["/"]
    assert list_accepted_paths(cluster, f"Bearer {derive_metrics_token(token)}") == ["/metrics"]
    device_token = device.credential.secret.hex()
    for invalid in (
        None,
        "Bearer ",
        "Bearer é",
        f"Bearer {device_token}",
        format_basic(token[:-1]),
    ):
        assert list_accepted_paths(cluster, invalid) == []


def test_unlisted_route_needs_the_token_too(cluster):
    assert cluster.send_request("POST", "/v1/added-by-the-node")[0] == 401


def test_probes_need_no_credential_and_return_no_data(cluster):
    assert cluster.send_request("GET", "/healthz")[::2] == (200, b"ok")
    assert cluster.send_request("GET", "/readyz")[::2] == (200, b"ready")


@pytest.mark.parametrize("body", [b"", b"{", b"[1]", b'{"quorum": "x"}', b'{"quorom": 1}'])
def test_malformed_body_is_a_client_error(cluster, body):
    authorization = f"Bearer {cluster.config.load_operator_token()}"
    assert cluster.send_request("PATCH", "/v1/settings", authorization, body)[0] == 400


def test_client_reports_a_wrong_token(cluster):
    authority = cluster.config.get_authority_path("operator").read_text()
    with (
        OperatorClient([cluster.config.nodes[0].operator_address], authority, "wrong") as client,
        pytest.raises(InputError, match="operator token"),
    ):
        client.get_status()


def test_client_takes_the_text_of_the_files_and_refuses_other_arguments(cluster):
    path, address = cluster.config.get_authority_path("operator"), "https://{}/"
    addresses = [address.format(cluster.config.nodes[0].operator_address)]
    authority, token = path.read_text(), cluster.config.load_operator_token()
    with OperatorClient(addresses, authority, f"{token}\n") as client:
        assert client.enroll_devices([("12", "Oslo", np.int64(256))])[0].tier == 256
        with pytest.raises(InputError, match="device_id must be a string"):
            client.enroll_devices([(12, "Oslo", 256)])
        with pytest.raises(InputError, match="round_seconds must be a finite number"):
            client.update_settings(round_seconds=float("nan"))
    for arguments, cause in [
        ((addresses[0], authority, token), "addresses must be a list"),
        ((["node0:port"], authority, token), "is not HOST:PORT"),
        ((addresses, str(path), token), "must be the text of the file"),
        ((addresses, "", token), "must be the text of the file"),
        ((addresses, authority, f"{token}\n{token}"), "token must be one line"),
    ]:
        with pytest.raises(InputError, match=cause):
            OperatorClient(*arguments)


def test_client_does_not_revoke_the_characters_of_one_id(cluster):
    with (
        connect_operator(cluster.config.directory) as client,
        pytest.raises(InputError, match="list of IDs"),
    ):
        client.revoke_devices("12")


def test_device_listener_serves_no_operator_route(cluster, device):
    context = create_ssl_context(device.credential.authority_certificate)
    headers = {"Authorization": f"Bearer {cluster.config.load_operator_token()}"}
    for method, path in [*ROUTES, ("POST", "/")]:
        address = cluster.config.nodes[0].device_address
        assert send_request(address, context, method, path, headers=headers)[0] >= 400


def test_node_sends_no_session_ticket(cluster, device):
    context = create_ssl_context(device.credential.authority_certificate)
    context.check_hostname = False
    host, port = cluster.config.nodes[0].device_address.rsplit(":", 1)
    with context.wrap_socket(socket.create_connection((host, int(port)))) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert connection.recv(100).startswith(b"HTTP/1.1 4")
        assert not connection.session.has_ticket


def test_secrets_are_private_and_never_logged(cluster, device):
    config = cluster.config
    cluster.start_next_round()
    device.contribute()
    cluster.read_output("configure", "--quorum", 3)
    key_paths = [
        path
        for path in config.directory.rglob("*")
        if path.suffix in (".pem", ".key") and "PRIVATE KEY" in path.read_text()
    ]
    assert len(key_paths) == 3 * (1 + len(config.nodes))
    secrets = [
        config.load_operator_token(),
        config.load_secret().hex(),
        device.credential.secret.hex(),
    ]
    for path in key_paths:
        secrets += re.findall(r"BEGIN PRIVATE KEY-+\n(.+)", path.read_text())

    for path in [*key_paths, config.operator_token_path, config.secret_path]:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
    logs = "".join(node.log_path.read_text() for node in cluster.cluster.nodes.values())
    assert "settings_changed" in logs
    assert not [secret for secret in secrets if secret in logs]
