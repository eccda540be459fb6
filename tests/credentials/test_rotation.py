import json
import os
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

import pytest

from sparsefed.cluster.config.cluster_config import TOKEN_VARIABLE, PeerService, load_config
from sparsefed.cluster.rotation.certificate_route import CERTIFICATES_PATH
from sparsefed.cluster.rotation.certificate_update import CertificateUpdate
from sparsefed.cluster.rotation.certificates import rotate_certificates
from sparsefed.errors import InputError
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.operations.access.messages import OPERATOR_TOKEN_PATH
from sparsefed.operations.access.tokens import derive_metrics_token
from sparsefed.protocol.credentials import derive_device_secret, get_enrollment_id, load_credential
from sparsefed.protocol.messages import SecretExchange
from tests.support.devices.credential_agents import (
    RenewingAgent,
    exchange_secret,
    send_check_in,
    send_message,
)
from tests.support.devices.device_processes import enroll_device, start_agent
from tests.support.peer_requests import is_answered
from tests.support.polling import wait_until
from tests.support.release_fixtures import extract_fixture, move_to_free_ports
from tests.support.separate_nodes import create_config, deploy_node, run_separate_nodes

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as running_cluster:
        yield running_cluster


def create_agent(cluster, name, has_factory_key=False):
    directory = enroll_device(cluster, cluster.config.directory.with_name(name), 512)
    if has_factory_key:
        (directory / "factory.key").write_text(secrets.token_hex(16))
        cluster.provision_unit(directory)
    agent = RenewingAgent(directory)
    agent.train_once()
    return agent


@contextmanager
def keep_training(agent):
    stop = threading.Event()

    def train_until_stopped():
        while not stop.is_set():
            agent.train_once()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(train_until_stopped)
        try:
            yield
        finally:
            stop.set()
        future.result()


def check_applied_once(cluster, *agents):
    with cluster.cluster.create_operator_client() as client:
        wait_until(lambda: not client.list_staged_updates())
        applied_count = sum(record.update_counts[0] for record in client.list_versions())
    assert applied_count == sum(len(agent.acknowledged_payloads) for agent in agents)


def read_key_files(directory):
    paths = [*directory.rglob("*.pem"), *directory.rglob("*.key")]
    return {path: path.read_bytes() for path in paths}


def test_node_that_was_down_adopts_the_rotated_token_and_secret(cluster, tmp_path):
    old_token = cluster.config.load_operator_token()
    named_token = cluster.run_cli("token", "create", "--name=vera", "--role=viewer").strip()
    cluster.cluster.nodes["node2"].kill()

    cluster.run_cli("rotate", "operator-token")
    cluster.run_cli("rotate", "cluster-secret")
    cluster.cluster.start()
    cluster.cluster.wait_until_ready()

    assert cluster.list_statuses(old_token) == [401] * 3
    assert cluster.list_statuses(derive_metrics_token(old_token), path="/metrics") == [401] * 3
    assert cluster.list_statuses(cluster.config.load_operator_token()) == [200] * 3
    assert cluster.list_statuses(named_token) == [200] * 3
    cluster.wait_for_saved_secrets()


def test_token_rotation_whose_response_was_lost_is_finished_by_a_repeat(cluster):
    token = secrets.token_hex(32)
    (cluster.config.directory / "operator.token.next").write_text(token)
    cluster.client.request("PUT", OPERATOR_TOKEN_PATH, token, object)

    cluster.run_cli("rotate", "operator-token")

    assert cluster.list_statuses(cluster.config.load_operator_token()) == [200] * 3
    # The nodes have saved it, so it may be the token that has leaked.
    assert cluster.list_statuses(token) == [401] * 3


def test_old_secret_is_exchanged_once_and_a_second_use_needs_the_factory_key(cluster):
    plain, copied = create_agent(cluster, "plain"), create_agent(cluster, "copied", True)
    plain.run_until("answered")
    old_plain, old_copied = plain.credential, copied.credential
    for _ in range(2):
        cluster.run_cli("rotate", "cluster-secret")
    assert send_check_in(old_plain) == 409

    plain.lose_next_credential()
    plain.train_once()
    assert cluster.list_events("device_secret_rejected") == []
    wait_until(lambda: cluster.client.get_fleet().retired_secret_count == 1)
    assert send_check_in(old_plain) == 401
    assert send_message(old_plain, SecretExchange(b"another nonce")) == 401

    assert send_message(old_copied, SecretExchange(b"the copy is first")) == 200
    number, enrollment_id = old_copied.device_number, get_enrollment_id(old_copied.secret)
    secret = derive_device_secret(cluster.config.load_secret(), number, enrollment_id)
    assert send_check_in(replace(old_copied, secret=secret)) == 200
    copied.train_once()
    assert send_check_in(replace(old_copied, secret=secret)) == 401

    wait_until(lambda: cluster.count_rejections("reused_secret") == 3)
    events = cluster.list_events("device_secret_rejected")
    assert {event["device_id"] for event in events} == {"plain", "copied"}
    check_applied_once(cluster, plain, copied)


def test_device_that_misses_the_overlap_needs_its_factory_key_or_a_new_overlap(cluster):
    plain, keyed = create_agent(cluster, "plain"), create_agent(cluster, "keyed", True)
    cluster.run_cli("rotate", "cluster-secret", "--overlap-days", 0)

    assert send_message(plain.credential, SecretExchange(b"nonce")) == 401
    keyed.train_once()
    wait_until(lambda: cluster.count_rejections("expired_secret") == 2)

    secret = cluster.config.load_secret()
    cluster.run_cli("rotate", "cluster-secret", "--overlap-only")
    assert cluster.config.load_secret() == secret
    plain.train_once()

    enroll_device(cluster, plain.directory, 512)
    assert load_credential(plain.directory).secret == plain.credential.secret
    plain.train_once()


def test_fleet_trains_through_interrupted_rotations_and_a_restore_keeps_them(cluster, tmp_path):
    online, offline = create_agent(cluster, "online"), create_agent(cluster, "offline")
    old_files, old_token = read_key_files(tmp_path), cluster.config.load_operator_token()
    named_token = cluster.run_cli("token", "create", "--name=vera", "--role=viewer").strip()
    cluster.run_cli("backup", "--output", tmp_path / "before")

    def interrupt_rotation(progress):
        if progress == "node0 trusts only the new authorities.":
            raise KeyboardInterrupt

    with keep_training(online):
        with pytest.raises(KeyboardInterrupt):
            rotate_certificates(cluster.config, interrupt_rotation)
        for credential in ("certificates", "operator-token", "cluster-secret"):
            cluster.run_cli("rotate", credential)
    online.train_once()
    offline.train_once()

    assert not set(old_files.values()) & {path.read_bytes() for path in old_files}
    for agent in (online, offline):
        assert agent.credential.authority_certificate == cluster.config.load_authority("device")
    assert cluster.list_events("device_secret_rejected") == []
    check_applied_once(cluster, online, offline)

    cluster.run_cli("backup", "--output", tmp_path / "after")
    for name, old_secret_status in [("after", 401), ("before", 409)]:
        cluster.restore_to_empty_disks(tmp_path / name)
        assert cluster.list_statuses(old_token) == [401] * 3
        assert cluster.list_statuses(named_token) == [401] * 3
        assert send_check_in(load_credential(offline.directory)) == old_secret_status
        offline.train_once()


def test_certificates_stay_unless_they_fit_and_every_node_is_ready(cluster, tmp_path):
    old_files = read_key_files(tmp_path)
    for update in (
        CertificateUpdate({"peer": cluster.config.load_authority("operator")}),
        CertificateUpdate({}, {"operator": "é"}),
    ):
        with pytest.raises(InputError, match="does not match its key or its authority"):
            cluster.client.request("PUT", CERTIFICATES_PATH, update, bool)
    cluster.cluster.nodes["node2"].kill()
    with pytest.raises(InputError, match="once node2 is ready or removed"):
        rotate_certificates(cluster.config, print)
    assert read_key_files(tmp_path) == old_files


def test_removed_node_loses_all_access(cluster, tmp_path, monkeypatch):
    agent, keyed = create_agent(cluster, "ap"), create_agent(cluster, "keyed", True)
    old_credential = agent.credential
    cluster.run_cli("cluster", "add-node", f"node3=127.0.0.1:{reserve_port_block()}")
    cluster.cluster.nodes["node3"] = deploy_node(load_config(cluster.config.directory), "node3")
    cluster.cluster.start()
    cluster.run_cli("cluster", "wait")
    assert cluster.client.get_status().changes_since_backup == ("membership",)
    removed = load_config(tmp_path / "node2")

    with monkeypatch.context() as patch:
        patch.setenv(TOKEN_VARIABLE, removed.load_operator_token())
        cluster.run_cli("cluster", "remove-node", "node2")
    cluster.config = load_config(cluster.config.directory)
    assert exchange_secret(keyed) == 401
    keyed.train_once()
    agent.train_once()

    assert cluster.list_statuses(removed.load_operator_token()) == [401] * 3
    for service in PeerService:
        assert is_answered(
            cluster.config, service, cluster.config.get_identity_path("node3", "peer")
        )
        assert not is_answered(cluster.config, service, removed.get_identity_path("node2", "peer"))
    assert removed.load_secret() != cluster.config.load_secret()
    assert removed.load_authority("device") != agent.credential.authority_certificate
    assert send_check_in(old_credential) == 401


@pytest.mark.parametrize("has_later_rotation", [False, True])
def test_node_that_was_down_during_its_removal_exits(cluster, has_later_rotation):
    address = f"node3=127.0.0.1:{reserve_port_block()}"
    cluster.run_cli("cluster", "add-node", address, "--non-voting")
    node = deploy_node(load_config(cluster.config.directory), "node3")
    cluster.run_cli("cluster", "remove-node", "node3")
    if has_later_rotation:
        cluster.run_cli("rotate", "certificates")

    node.start()
    try:
        wait_until(lambda: not node.is_running)
        assert node.wait() == 0
    finally:
        node.kill()

    events = [json.loads(line)["event"] for line in node.log_path.read_text().splitlines()]
    assert "node_is_not_a_member" in events


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's private files")
def test_rotations_by_root_keep_the_owner_of_the_directory(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        directory = cluster.config.directory
        for path in [directory, *directory.rglob("*")]:
            os.chown(path, 65534, 65534)

        for credential in ("certificates", "operator-token", "cluster-secret"):
            cluster.run_cli("rotate", credential)

    assert [path for path in directory.rglob("*") if path.stat().st_uid != 65534] == []


@pytest.mark.parametrize("name", ["one_node", "three_nodes"])
def test_released_cluster_and_devices_rotate_everything(tmp_path, name):
    expected = extract_fixture(f"0.1.0/{name}", tmp_path)
    move_to_free_ports(tmp_path)
    with run_separate_nodes(load_config(tmp_path / "cluster")) as cluster:
        for credential in ("certificates", "operator-token", "cluster-secret"):
            cluster.run_cli("rotate", credential)
        with (
            start_agent(tmp_path / "unsent"),
            start_agent(tmp_path / "unanswered"),
            cluster.cluster.create_operator_client() as client,
        ):
            next_version = len(expected["versions"]) + 1
            wait_until(lambda: len(client.list_versions(next_version)) >= 2)
            # The first has the two pending updates, which a loss of state would have dropped.
            assert [item.update_counts[0] for item in client.list_versions(next_version)[:2]] == [
                2,
                2,
            ]
        assert send_check_in(load_credential(tmp_path / "unsent")) == 401
