"""Which retired device secrets can be exchanged after several rotations."""

import secrets
import subprocess
from contextlib import ExitStack

import pytest

from sparsefed.cluster.administration import lock_current_config
from sparsefed.cluster.config.cluster_config import TOKEN_VARIABLE, create_operator_client
from sparsefed.cluster.config.credential_files import encode_secrets, read_secrets
from sparsefed.cluster.rotation.shared_secrets import rotate_cluster_secret
from sparsefed.coordinator.state import cluster_secrets
from sparsefed.coordinator.state.records import ClusterSecrets, RetiredSecret
from sparsefed.errors import InputError
from sparsefed.operations.access.messages import (
    CLUSTER_SECRET_PATH,
    REVOKE_TOKEN_PATH,
    SecretRotation,
)
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.devices.credential_agents import exchange_secret, send_check_in
from tests.support.devices.device_processes import SPARSEFED
from tests.support.held_requests import lose_response
from tests.support.polling import wait_until
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as running_cluster:
        yield running_cluster


def rotate_secret(cluster, *options):
    return cluster.read_output("rotate", "cluster-secret", *options)


def test_new_overlap_covers_a_device_that_has_missed_a_repeated_rotation(cluster):
    (device,) = cluster.enroll([("ap", "Oslo", 128)])
    for _ in range(2):
        rotate_secret(cluster)
    rotate_secret(cluster, "--overlap-only", "--overlap-days=0")
    assert exchange_secret(device) == 401

    rotate_secret(cluster, "--overlap-only", "--overlap-days=7")

    assert exchange_secret(device) == 200


def test_overlap_that_ended_before_the_next_rotation_reopens_only_on_request(cluster):
    (device,) = cluster.enroll([("ap", "Oslo", 128)])
    rotate_secret(cluster, "--overlap-days=0")
    rotate_secret(cluster)

    assert "missed an earlier rotation" in rotate_secret(cluster, "--overlap-only")
    assert exchange_secret(device) == 401

    rotate_secret(cluster, "--overlap-only", "--all-secrets")
    assert exchange_secret(device) == 200


def test_exposed_secret_cannot_take_over_a_device_without_a_factory_key(cluster):
    (device,) = cluster.enroll([("ap", "Oslo", 128)])
    rotation = SecretRotation(secrets.token_bytes(32), 3600, is_exposed=True)

    cluster.client.request("PUT", CLUSTER_SECRET_PATH, rotation, object)

    assert exchange_secret(device) == 401


def test_first_contact_with_the_secret_of_a_repeated_enrollment_retires_the_old_one(cluster):
    (copy,) = cluster.enroll([("ap", "Oslo", 128)])
    rotate_secret(cluster)
    (device,) = cluster.enroll([("ap", "Oslo", 128)])
    assert send_check_in(copy.credential) == 409

    assert send_check_in(device.credential) == 200

    assert exchange_secret(copy) == 401
    wait_until(lambda: cluster.client.get_fleet().retired_secret_count == 0)


def test_delayed_request_of_the_device_itself_is_no_reuse(cluster):
    (device,) = cluster.enroll([("ap", "Oslo", 128)])
    rotate_secret(cluster)
    assert exchange_secret(device) == 200

    assert send_check_in(device.credential) != 200
    assert cluster.list_events("device_secret_rejected") == []


@pytest.mark.parametrize("credential", ["operator-token", "cluster-secret"])
def test_rotation_waits_for_another_command_in_the_directory(cluster, credential):
    config = cluster.config
    saved = config.load_operator_token(), config.load_secret()
    command = [*SPARSEFED, "rotate", credential, "--config", config.directory]

    with ExitStack() as stack:
        with lock_current_config(config.directory, print):
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            assert b"Waiting for another command" in process.stdout.readline()
            assert (config.load_operator_token(), config.load_secret()) == saved
        assert process.wait() == 0

    assert (config.load_operator_token(), config.load_secret()) != saved


def test_file_holds_the_maximum_number_of_rotations(tmp_path):
    retired = tuple(
        RetiredSecret(secrets.token_bytes(32), 2e9 + index / 7)
        for index in range(cluster_secrets.MAXIMUM_ROTATION_COUNT)
    )
    expected = ClusterSecrets(b"current", (*retired, RetiredSecret(b"last", 2e9, True, True)))
    (tmp_path / "cluster.secret").write_bytes(encode_secrets(expected))

    assert read_secrets(tmp_path / "cluster.secret") == expected


async def test_rotation_past_the_maximum_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_secrets, "MAXIMUM_ROTATION_COUNT", 1)
    context = (await CoordinatorHarness.create(tmp_path)).context
    await cluster_secrets.rotate_secret(context, b"second", 0)

    with pytest.raises(InputError, match="maximum of 1 rotations"):
        await cluster_secrets.rotate_secret(context, b"third", 0)

    await context.metadata.close()


@pytest.mark.parametrize("is_exposed", [False, True])
def test_repeated_request_of_a_rotation_reopens_no_secret(cluster, is_exposed):
    def send_rotation(rotation):
        return cluster.client.request("PUT", CLUSTER_SECRET_PATH, rotation, ClusterSecrets).retired

    send_rotation(SecretRotation(secrets.token_bytes(32), 3600, is_exposed=True))
    rotation = SecretRotation(secrets.token_bytes(32), 86_400, is_exposed=is_exposed)
    earlier, last = send_rotation(rotation)

    repeated_earlier, repeated_last = send_rotation(rotation)

    assert repeated_earlier == earlier
    assert (last.requires_key, repeated_last.requires_key) == (is_exposed, is_exposed)


def test_rotation_with_a_fallback_token_does_not_reopen_a_closed_overlap(cluster):
    rotation = SecretRotation(secrets.token_bytes(32), 30 * 86_400, is_exposed=True)

    def close_overlap():
        request = SecretRotation(rotation.secret, 0, is_overlap_only=True)
        cluster.client.request("PUT", CLUSTER_SECRET_PATH, request, object)

    with (
        lose_response(f"PUT {CLUSTER_SECRET_PATH}", close_overlap),
        pytest.raises(InputError, match="another command has changed"),
    ):
        rotate_cluster_secret(cluster.config, rotation, [cluster.config.load_operator_token()])


def test_rotation_whose_token_is_revoked_does_not_reopen_a_closed_overlap(cluster, monkeypatch):
    rotation = SecretRotation(secrets.token_bytes(32), 30 * 86_400, is_exposed=True)
    operator_token = cluster.config.load_operator_token()
    named_token = cluster.read_output("token", "create", "--name=vera", "--role=operator")
    monkeypatch.setenv(TOKEN_VARIABLE, named_token)

    def close_overlap_and_revoke_token():
        request = SecretRotation(rotation.secret, 0, is_overlap_only=True)
        with create_operator_client(cluster.config, token=operator_token) as client:
            client.request("PUT", CLUSTER_SECRET_PATH, request, object)
            client.request("POST", REVOKE_TOKEN_PATH, "vera", object)

    with (
        lose_response(f"PUT {CLUSTER_SECRET_PATH}", close_overlap_and_revoke_token),
        pytest.raises(InputError, match="another command has changed"),
    ):
        rotate_cluster_secret(cluster.config, rotation, [operator_token])


@pytest.mark.parametrize("is_exposed", [False, True])
def test_closed_overlap_is_reported_without_advice_to_close_it(cluster, is_exposed):
    rotation = SecretRotation(secrets.token_bytes(32), 86_400, is_exposed=is_exposed)
    rotate_cluster_secret(cluster.config, rotation)

    output = rotate_secret(cluster, "--overlap-only", "--overlap-days=0")

    assert "until" not in output
    assert "--overlap-days 0" not in output
    assert "No old secret can be exchanged" in output
