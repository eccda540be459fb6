"""No key from before `rotate certificates` is valid after it, whatever command has preceded it."""

import ssl
from typing import get_args

import pytest

from sparsefed.cluster.config.cluster_config import Listener, load_config
from tests.credentials.test_overlapping_changes import run_until_progress
from tests.support.operated_cluster import send_request
from tests.support.separate_nodes import create_config, run_separate_nodes

PREPARATION = "preparation"
WIDENING = "node0 trusts the old and the new authorities."
REPLACEMENT = "node0 uses its new certificates."
NARROWING = "node0 trusts only the new authorities."


def read_private_keys(directory):
    paths = [*directory.rglob("*.pem"), *directory.rglob("*.key")]
    return {text for path in paths if "PRIVATE KEY" in (text := path.read_text())}


def list_current_key_paths(config, node_config):
    return [
        *map(config.get_authority_key_path, get_args(Listener)),
        *(node_config.get_identity_path("node0", kind) for kind in get_args(Listener)),
        node_config.get_gateway_identity_path(max(node_config.list_device_generations())),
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
            keys |= read_private_keys(tmp_path)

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
        keys = read_private_keys(tmp_path)
        cluster.read_output("rotate", "certificates", "--prepare")
        assert cluster.config.load_authority("operator").count("BEGIN CERTIFICATE") == 2

        cluster.read_output("rotate", "certificates")

    assert cluster.config.get_authority_key_path("operator").read_text() not in keys
