"""No key from before `rotate certificates` is valid after it, whatever command has preceded it."""

import ssl
from typing import get_args

import pytest

from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import Listener, load_config
from sparsefed.cluster.node.encrypted_credentials import (
    EncryptedCredentials,
    StorageKeyError,
    StorageKeys,
)
from sparsefed.cluster.rotation.certificate_update import save_update
from sparsefed.cluster.rotation.progress import RotationStep
from sparsefed.cluster.rotation.staging import StagedRotation
from sparsefed.coordinator.state.records import OPERATOR_TOKEN_KEY, SECRETS_KEY
from sparsefed.errors import InputError
from sparsefed.storage.sqlite_store import SqliteStore
from tests.credentials.test_overlapping_changes import run_until_progress
from tests.support.etcd import read_exit_error
from tests.support.operated_cluster import send_request
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

PREPARATION = "preparation"
WIDENING = "node0 trusts the old and the new authorities."
REPLACEMENT = "node0 uses its new certificates."
NARROWING = "node0 trusts only the new authorities."


def read_key_files(directory):
    paths = [*directory.rglob("*.pem"), *directory.rglob("*.key")]
    return {path.read_text() for path in paths}


def list_current_key_paths(config, node_config):
    return [
        *map(config.get_authority_key_path, get_args(Listener)),
        *(node_config.get_identity_path("node0", kind) for kind in get_args(Listener)),
        node_config.get_gateway_identity_path(max(node_config.list_device_generations())),
        node_config.get_storage_key_path(max(node_config.list_device_generations())),
    ]


@pytest.mark.parametrize(
    ("commands", "expected_names"),
    [
        ([WIDENING], []),
        ([REPLACEMENT], []),
        ([NARROWING], []),
        # Clients trust the prepared authority, so it must stay.
        ([PREPARATION], ["operator.key"]),
        ([PREPARATION, WIDENING], ["operator.key"]),
        ([WIDENING, PREPARATION], ["operator.key"]),
        ([REPLACEMENT, PREPARATION], ["operator.key"]),
        ([PREPARATION, REPLACEMENT], ["operator.key", "operator.pem"]),
    ],
)
def test_rotation_replaces_the_keys_of_earlier_commands(tmp_path, commands, expected_names):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        config, keys = cluster.config, set()
        for command in commands:
            if command == PREPARATION:
                cluster.read_output("rotate", "certificates", "--prepare")
                prepared_authorities = config.load_authority("operator")
            else:
                run_until_progress(cluster, command, "rotate", "certificates")
            keys |= read_key_files(tmp_path)

        output = cluster.read_output("rotate", "certificates")

        paths = list_current_key_paths(config, load_config(tmp_path / "node0"))
        assert [path.name for path in paths if path.read_text() in keys] == expected_names
        assert ("operator certificates are from" in output) == ("operator.pem" in expected_names)
        for kind in get_args(Listener):
            assert config.load_authority(kind).count("BEGIN CERTIFICATE") == 1
        if PREPARATION in commands:
            context = ssl.create_default_context(cadata=prepared_authorities)
            assert (
                send_request(config.nodes[0].operator_address, context, "GET", "/readyz")[0] == 200
            )


def test_repeated_preparation_replaces_the_prepared_authority(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        cluster.read_output("rotate", "certificates", "--prepare")
        keys = read_key_files(tmp_path)
        cluster.read_output("rotate", "certificates", "--prepare")
        assert cluster.config.load_authority("operator").count("BEGIN CERTIFICATE") == 2

        cluster.read_output("rotate", "certificates")

    assert cluster.config.get_authority_key_path("operator").read_text() not in keys


async def test_earlier_files_cannot_decrypt_the_rotated_token_and_secret(tmp_path):
    """Every disk of a cluster from release 0.3.0 has the first secret in plain text."""
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        node, config = cluster.cluster.nodes["node0"], load_config(tmp_path / "node0")
        first_secret = config.load_secret()
        cluster.read_output("rotate", "certificates")
        earlier_keys = StorageKeys.from_config(config)
        for credential in ("certificates", "operator-token", "cluster-secret"):
            cluster.read_output("rotate", credential)
        cluster.wait_for_saved_secrets()
        node.drain()

        metadata = SqliteStore(node.data_directory / "metadata.sqlite")
        for key in (OPERATOR_TOKEN_KEY, SECRETS_KEY):
            with pytest.raises(StorageKeyError):
                await EncryptedCredentials(metadata, first_secret, earlier_keys).read([key])
        await metadata.close()

        (path := config.get_storage_key_path(2)).rename(tmp_path / "key")
        assert f"{path} is missing or not the cluster's" in read_exit_error(node)
        (tmp_path / "key").rename(path)
        node.start()
        cluster.cluster.wait_until_ready()
        assert cluster.list_statuses(cluster.config.load_operator_token()) == [200]


def test_storage_key_is_used_only_once_every_node_has_it_and_survives_a_move(tmp_path):
    config = create_config(tmp_path, node_count=1)
    (rotation := StagedRotation(config)).add_listeners(["device"])
    rotation.issue_certificates(config.nodes[0])
    for step, expected in [(RotationStep.WIDENING, None), (RotationStep.REPLACEMENT, 1)]:
        save_update(config, "node0", rotation.create_update(config.nodes[0], step))
        keys = StorageKeys.from_config(config)
        assert (list(keys.by_generation), keys.write_generation) == ([1], expected)

    options = f"--from={config.directory}", "--node=a=localhost"
    assert main(["init", str(tmp_path / "moved"), *options]) == 0
    assert StorageKeys.from_config(load_config(tmp_path / "moved")) == keys


def test_damaged_storage_key_is_refused(tmp_path):
    """No stored value reveals the damage yet, and no other node could decrypt a write with it."""
    config = create_config(tmp_path, node_count=1)
    (rotation := StagedRotation(config)).add_listeners(["device"])
    rotation.issue_certificates(config.nodes[0])
    save_update(config, "node0", rotation.create_update(config.nodes[0], RotationStep.REPLACEMENT))
    text = (path := config.get_storage_key_path(1)).read_text()
    path.write_text(f"{int(text[0], 16) ^ 1:x}{text[1:]}")

    with pytest.raises(InputError, match=r"1\.storage\.key is empty or corrupt"):
        StorageKeys.from_config(config)
