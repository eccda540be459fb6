"""What a discarded data directory and a retired gateway key reveal."""

import asyncio

import pytest

from sparsefed.cluster.node.encrypted_credentials import EncryptedCredentials, ForeignSecretError
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY, OPERATOR_TOKEN_KEY
from sparsefed.protocol import framing
from sparsefed.protocol.messages import FactoryEnrollment
from sparsefed.storage.sqlite_store import SqliteStore
from tests.support.etcd import connect_etcd, create_local_cluster, read_value, write_value
from tests.support.separate_nodes import create_config, run_separate_nodes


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


async def test_token_is_plain_until_every_member_can_decrypt_it(tmp_path):
    async def read_token(store):
        return (await store.read([OPERATOR_TOKEN_KEY]))[0].value

    metadata = SqliteStore(tmp_path / "metadata.sqlite")
    credentials = EncryptedCredentials(metadata, b"secret", uses_etcd=True)
    task = asyncio.create_task(credentials.encrypt_after_upgrade())
    try:
        for puts in ({}, {MEMBERSHIP_KEY: b'{"release": 300}'}):
            await metadata.transact({}, puts)
            await credentials.transact({}, {OPERATOR_TOKEN_KEY: b"token"})
            assert await read_token(metadata) == b"token"

        await metadata.transact({}, {MEMBERSHIP_KEY: b'{"release": 301}'})
        async with asyncio.timeout(60):
            while b"token" in await read_token(metadata):
                await asyncio.sleep(0.01)

        assert await read_token(credentials) == b"token"
        with pytest.raises(ForeignSecretError):
            await read_token(EncryptedCredentials(metadata, b"other", uses_etcd=True))
    finally:
        task.cancel()
        await metadata.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd's log keeps the plain value")
async def test_no_file_holds_the_token_after_an_upgrade(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        token = cluster.config.load_operator_token().encode()
        async with connect_etcd(cluster) as client, asyncio.timeout(60):
            await write_value(client, OPERATOR_TOKEN_KEY, token)  # Unencrypted, as by 0.3.0.
            while token in await read_value(client, OPERATOR_TOKEN_KEY):
                await asyncio.sleep(0.05)

    paths = [path for node in cluster.nodes.values() for path in node.data_directory.rglob("*")]
    assert [path for path in paths if path.is_file() and token in path.read_bytes()] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only TLS protects the factory key")
def test_enrollment_does_not_reveal_the_factory_key_to_the_gateway():
    body = framing.encode_request(0, b"", FactoryEnrollment(bytes(16), factory_key := "a" * 32))

    assert factory_key.encode() not in body
