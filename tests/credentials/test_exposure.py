"""What a discarded data directory reveals."""

import pytest

from sparsefed.cluster.node.encrypted_credentials import EncryptedCredentials, ForeignSecretError
from sparsefed.coordinator.state.records import OPERATOR_TOKEN_KEY
from sparsefed.storage.sqlite_store import SqliteStore
from tests.support.etcd import connect_etcd, create_local_cluster, write_value
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


def test_data_directory_holds_neither_the_token_nor_the_secret(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        credentials = cluster.config.load_operator_token().encode(), cluster.config.load_secret()

    content = b"".join(path.read_bytes() for path in tmp_path.rglob("metadata.sqlite*"))

    assert [item for item in credentials if item in content] == []


def test_no_file_of_three_nodes_holds_a_token_or_a_secret_after_rotations(tmp_path):
    credentials = set()
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        for name in ("operator-token", "cluster-secret"):
            credentials.add(cluster.config.load_operator_token().encode())
            cluster.run_cli("rotate", name)
        credentials |= set(cluster.config.load_secrets().list_secrets())
        cluster.wait_for_saved_secrets()
        directories = [node.data_directory for node in cluster.cluster.nodes.values()]

    paths = [path for directory in directories for path in directory.rglob("*") if path.is_file()]
    assert len(credentials) == 4
    assert sum(path.suffix == ".wal" for path in paths) >= 3
    for path in paths:
        content = path.read_bytes()
        assert [item for item in credentials if item in content] == [], path


async def test_plain_token_of_an_earlier_release_is_encrypted(tmp_path):
    async def read_token(store):
        return (await store.read([OPERATOR_TOKEN_KEY]))[0].value

    metadata = SqliteStore(tmp_path / "metadata.sqlite")
    credentials = EncryptedCredentials(metadata, b"secret")
    await metadata.transact({}, {OPERATOR_TOKEN_KEY: b"token"})

    await credentials.encrypt_plain_values()

    assert b"token" not in await read_token(metadata)
    assert await read_token(credentials) == b"token"
    with pytest.raises(ForeignSecretError):
        await read_token(EncryptedCredentials(metadata, b"other"))
    await metadata.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd's log keeps the plain value")
async def test_no_file_holds_the_token_after_an_upgrade(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        token = cluster.config.load_operator_token().encode()
        async with connect_etcd(cluster) as client:
            await write_value(client, OPERATOR_TOKEN_KEY, token)  # Unencrypted, as by 0.3.0.
        cluster.stop()
        cluster.start()  # It encrypts the value.
        cluster.wait_until_ready()

    paths = [path for node in cluster.nodes.values() for path in node.data_directory.rglob("*")]
    assert [path for path in paths if path.is_file() and token in path.read_bytes()] == []
