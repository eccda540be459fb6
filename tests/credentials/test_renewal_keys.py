"""Only the device itself can exchange a secret that a removed node or a copy may have."""

import secrets

import pytest

from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.config.revocation_files import list_page_paths
from sparsefed.cluster.rotation.shared_secrets import rotate_cluster_secret
from sparsefed.device.enrollment.exchange import RenewalFile
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import DirectoryStorage, MemoryStorage
from sparsefed.operations.access.messages import CLUSTER_SECRET_PATH, SecretRotation
from sparsefed.protocol.messages import RENEWAL_KEY_BYTES, SecretExchange, compute_digest
from tests.support.devices.credential_agents import (
    RenewingAgent,
    exchange_secret,
    send_check_in,
    send_message,
)
from tests.support.devices.device_processes import enroll_device
from tests.support.polling import wait_until
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as running_cluster:
        yield running_cluster


@pytest.fixture
def agent(cluster, tmp_path):
    return RenewingAgent(enroll_device(cluster, tmp_path / "ap", 512))


def expose_secret(cluster, **options):
    """Rotate the cluster secret as `remove-node` does."""
    rotation = SecretRotation(secrets.token_bytes(32), 3600, is_exposed=True, **options)
    cluster.client.request("PUT", CLUSTER_SECRET_PATH, rotation, object)
    cluster.config.secret_path.write_text(rotation.secret.hex())


def test_exposed_secret_needs_the_renewal_key(cluster, agent):
    agent.train_once()
    (agent.directory / "renewal-key").unlink(missing_ok=True)  # The agent registers another.
    agent.train_once()

    for _ in range(2):
        expose_secret(cluster)
        assert exchange_secret(agent) == 401
        assert send_message(agent.credential, SecretExchange(b"nonce", bytes(16))) == 401
        agent.lose_next_credential()
        agent.train_once()

    assert len(cluster.list_events("device_secret_rejected")) == 4


def test_only_the_operator_admits_a_device_without_a_key(cluster, agent):
    agent.train_once()
    first, second = cluster.enroll([("first", "Oslo", 512), ("second", "Oslo", 512)])
    expose_secret(cluster, admits_keyless_devices=True)
    assert [exchange_secret(first), exchange_secret(agent)] == [200, 401]

    expose_secret(cluster)
    assert exchange_secret(second) == 401
    cluster.run_cli("rotate", "cluster-secret", "--overlap-only")
    assert [exchange_secret(second), exchange_secret(agent)] == [200, 401]

    (agent.directory / "renewal-key").unlink()
    cluster.run_cli("rotate", "cluster-secret", "--overlap-only", "--all-secrets")
    agent.train_once()


def restore_after_rotation(cluster, path, renew_secret):
    cluster.run_cli("backup", "--output", path)
    cluster.run_cli("rotate", "cluster-secret")
    renew_secret()
    cluster.restore_to_empty_disks(path)


def test_restore_lets_no_copy_exchange_a_secret(cluster, agent, tmp_path):
    agent.train_once()
    (copy,) = cluster.enroll([("ap", "Oslo", 512)])

    restore_after_rotation(cluster, tmp_path / "backup", agent.train_once)

    assert exchange_secret(copy) == 401
    agent.train_once()


def test_restore_lets_no_copy_exchange_the_secret_of_a_device_without_a_key(cluster, tmp_path):
    (device,) = cluster.enroll([("ap", "Oslo", 512)])
    exchange = SecretExchange(b"the device's nonce")

    restore_after_rotation(
        cluster, tmp_path / "backup", lambda: send_message(device.credential, exchange)
    )

    assert exchange_secret(device) == 401


@pytest.mark.parametrize(
    ("has_factory_key", "is_exposed"), [(False, False), (True, False), (False, True)]
)
def test_restore_lets_no_copy_with_a_renewal_key_exchange_a_secret(
    cluster, agent, tmp_path, has_factory_key, is_exposed
):
    (copy,) = cluster.enroll([("ap", "Oslo", 512)])
    if has_factory_key:
        (agent.directory / "factory.key").write_text("a" * 32)
        cluster.provision_unit(agent.directory)
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    agent.train_once()  # This key stands for the copy's. The device then registers another.
    file = RenewalFile(DirectoryStorage(agent.directory), copy.credential.secret, Observer())
    copy_key = file.load_renewal_key()
    (agent.directory / "renewal-key").unlink()
    agent.train_once()
    if is_exposed:
        rotate_cluster_secret(cluster.config, SecretRotation(bytes(32), 3600, is_exposed=True))
    else:
        cluster.run_cli("rotate", "cluster-secret")
    agent.train_once()
    wait_until(lambda: list_page_paths(load_config(tmp_path / "node0")))

    cluster.restore_to_empty_disks(tmp_path / "backup")

    assert exchange_secret(copy, copy_key) == 401
    agent.train_once()


def back_up_key_of_copy(cluster, agent, path):
    """Return a copy of the agent's secret, and its renewal key, which the backup at `path` has."""
    agent.train_once()
    (copy,), key = cluster.enroll([("ap", "site", 512)]), bytes(RENEWAL_KEY_BYTES)
    copy.check_in(fingerprint=1, renewal_key_digest=compute_digest(key))
    cluster.run_cli("backup", "--output", path)
    return copy, key


def check_restore_refuses_copy(cluster, agent, path, copy, key):
    agent.train_once()
    assert exchange_secret(copy, key) == 401
    assert list(cluster.client.list_revocation_pages())
    wait_until(lambda: list_page_paths(load_config(path.with_name("node0"))))

    cluster.restore_to_empty_disks(path)

    assert exchange_secret(copy, key) == 401
    agent.train_once()


def test_restore_revives_no_secret_that_a_factory_key_has_replaced(cluster, agent, tmp_path):
    (agent.directory / "factory.key").write_text("a" * 32)
    cluster.provision_unit(agent.directory)
    copy, key = back_up_key_of_copy(cluster, agent, path := tmp_path / "backup")
    rotate_cluster_secret(cluster.config, SecretRotation(bytes(32), 3600, is_exposed=True))

    check_restore_refuses_copy(cluster, agent, path, copy, key)


def test_restore_revives_no_secret_that_a_repeated_enrollment_has_replaced(
    cluster, agent, tmp_path
):
    copy, key = back_up_key_of_copy(cluster, agent, path := tmp_path / "backup")
    cluster.run_cli("rotate", "cluster-secret")
    enroll_device(cluster, agent.directory, 512)

    check_restore_refuses_copy(cluster, agent, path, copy, key)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restore hides the copy: docs/known-issues.md"
)
def test_second_restore_admits_no_renewal_key_that_the_first_has_lost(cluster, agent, tmp_path):
    (copy,), key = cluster.enroll([("ap", "site", 512)]), bytes(RENEWAL_KEY_BYTES)
    cluster.run_cli("backup", "--output", path := tmp_path / "backup")
    key += copy.check_in(fingerprint=1, renewal_key_digest=compute_digest(key)).renewal_key_tag
    cluster.restore_to_empty_disks(path)
    agent.train_once()
    cluster.run_cli("rotate", "cluster-secret")
    agent.train_once()

    cluster.restore_to_empty_disks(path)

    assert exchange_secret(copy, key) == 401


def test_recorded_exchange_can_be_repeated_after_a_lost_response(cluster, agent, tmp_path):
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    agent.train_once()
    (agent.directory / "renewal-key").unlink()
    agent.train_once()
    cluster.run_cli("rotate", "cluster-secret")
    agent.lose_next_credential()
    wait_until(lambda: list_page_paths(load_config(tmp_path / "node0")))

    cluster.restore_to_empty_disks(tmp_path / "backup")

    agent.run_until("saved")


def test_exchange_with_the_only_renewal_key_is_not_recorded(cluster, agent):
    agent.train_once()
    cluster.run_cli("rotate", "cluster-secret")

    agent.train_once()

    assert not list(cluster.client.list_revocation_pages())


def test_restore_says_how_to_admit_a_device_without_a_key(cluster, tmp_path):
    (device,) = cluster.enroll([("ap", "Oslo", 512)])
    restore_after_rotation(cluster, path := tmp_path / "backup", lambda: None)
    assert "--overlap-only" in cluster.run_cli("restore", path)
    assert "still bound" in cluster.run_cli("rotate", "cluster-secret", "--overlap-days=1")
    assert exchange_secret(device) == 401

    cluster.run_cli("rotate", "cluster-secret", "--overlap-only")

    assert "--overlap-only" not in cluster.run_cli("restore", path)
    assert exchange_secret(device) == 200


@pytest.mark.parametrize("is_exposed", [False, True])
def test_restore_does_not_advise_reopening_what_the_operator_has_closed(
    cluster, tmp_path, is_exposed
):
    cluster.run_cli("backup", "--output", path := tmp_path / "backup")
    if is_exposed:
        rotate_cluster_secret(cluster.config, SecretRotation(bytes(32), 3600, is_exposed=True))
    else:
        cluster.run_cli("rotate", "cluster-secret", "--overlap-days=0")

    cluster.restore_to_empty_disks(path)

    assert "--overlap-only" not in cluster.run_cli("restore", path)


def test_restore_admits_the_first_renewal_key_of_a_device(cluster, agent, tmp_path):
    (copy,) = cluster.enroll([("ap", "Oslo", 512)])
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    agent.train_once()
    cluster.run_cli("rotate", "cluster-secret")
    cluster.restore_to_empty_disks(tmp_path / "backup")
    assert exchange_secret(copy) == 401
    assert send_message(copy.credential, SecretExchange(b"nonce", b"\xff" * 29)) == 401

    agent.run_until("saved")

    assert agent.credential.secret != copy.credential.secret


def test_restore_admits_a_renewal_key_from_after_the_backup(cluster, agent, tmp_path):
    agent.train_once()
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    (agent.directory / "renewal-key").unlink()
    agent.train_once()
    storage = MemoryStorage()
    storage.replace("renewal-key", [(agent.directory / "renewal-key").read_bytes()])
    key = RenewalFile(storage, agent.credential.secret, Observer()).load_renewal_key()
    cluster.run_cli("rotate", "cluster-secret")

    cluster.restore_to_empty_disks(tmp_path / "backup")

    assert send_message(agent.credential, SecretExchange(b"nonce", key)) == 200


@pytest.mark.parametrize("has_renewed", [False, True])
def test_agent_with_a_key_from_after_the_backup_trains_after_a_restore(
    cluster, agent, tmp_path, has_renewed
):
    agent.train_once()
    (copy,) = cluster.enroll([("ap", "Oslo", 512)])
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    (agent.directory / "renewal-key").unlink()
    agent.train_once()
    if has_renewed:
        cluster.run_cli("rotate", "cluster-secret")
        agent.train_once()
    cluster.run_cli("rotate", "cluster-secret")
    cluster.restore_to_empty_disks(tmp_path / "backup")
    assert exchange_secret(copy) == 401
    assert send_message(copy.credential, SecretExchange(b"nonce", b"\xff" * 29)) == 401
    secret = agent.credential.secret

    agent.run_until("saved")

    assert agent.credential.secret != secret


def test_tag_admits_no_earlier_key_for_an_exposed_secret(cluster, agent):
    agent.train_once()
    storage, path = DirectoryStorage(agent.directory), agent.directory / "renewal-key"
    key = RenewalFile(storage, agent.credential.secret, Observer()).load_renewal_key()
    assert len(key) > RENEWAL_KEY_BYTES
    path.unlink()
    agent.train_once()
    expose_secret(cluster)

    assert send_message(agent.credential, SecretExchange(b"nonce", key)) == 401


def test_device_that_comes_second_to_a_copy_proves_the_reuse(cluster):
    (device,) = cluster.enroll([("ap", "Oslo", 512)])
    cluster.run_cli("rotate", "cluster-secret")
    assert exchange_secret(device) == 200

    assert send_check_in(device.credential) == 409
    assert send_message(device.credential, SecretExchange(b"another nonce")) == 401

    (event,) = cluster.list_events("device_secret_rejected")
    assert event["reason"] == "reused_secret"


def test_key_that_cannot_be_saved_is_not_used(monkeypatch):
    def fail_write(*_arguments):
        raise OSError("no space left on device")

    file = RenewalFile(storage := MemoryStorage(), b"secret", Observer())
    with monkeypatch.context() as patch:
        patch.setattr(storage, "replace", fail_write)
        assert file.load_renewal_key() == b""

    key = file.load_renewal_key()
    assert key == RenewalFile(storage, b"secret", Observer()).load_renewal_key() != b""


def test_device_with_another_model_registers_its_key(cluster):
    (device,) = cluster.enroll([("ap", "Oslo", 512)])
    key = bytes(RENEWAL_KEY_BYTES)
    reply = device.check_in(fingerprint=1, renewal_key_digest=compute_digest(key))
    assert reply.identity is not None

    expose_secret(cluster)

    assert send_message(device.credential, SecretExchange(b"nonce", key)) == 200


def test_restore_admits_no_key_that_the_one_in_the_backup_has_replaced(cluster, agent, tmp_path):
    agent.train_once()
    (copy,) = cluster.enroll([("ap", "Oslo", 512)])
    storage = DirectoryStorage(agent.directory)
    key = RenewalFile(storage, agent.credential.secret, Observer()).load_renewal_key()
    storage.delete("renewal-key")
    agent.train_once()

    restore_after_rotation(cluster, tmp_path / "backup", agent.train_once)

    assert exchange_secret(copy) == 401
    assert send_message(copy.credential, SecretExchange(b"nonce", key)) == 401
