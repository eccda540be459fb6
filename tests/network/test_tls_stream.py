"""Nodes authenticate each other on the blob transport."""

import asyncio
from contextlib import closing

import msgspec
import pytest
from OpenSSL import SSL

from sparsefed.cluster.config.certificates import issue_node_certificates
from sparsefed.cluster.config.tls import create_blob_context
from sparsefed.errors import InputError
from sparsefed.network.tls_stream import check_openssl_version, create_tls_context
from sparsefed.storage.blob_transport import BlobClient, Frame, FrameType, serve_requests
from sparsefed.storage.blobs import BlobUnavailableError
from tests.support.etcd import create_local_cluster

pytestmark = pytest.mark.integration


@pytest.fixture
def config(tmp_path):
    return create_local_cluster(tmp_path).config


async def exchange_frame(config, server_context, client_context, host="127.0.0.1", body=b"body"):
    async def echo_body(frame):
        return frame.body

    address = config.nodes[0].blob_address
    async with serve_requests(echo_body, address, server_context):
        with closing(BlobClient(client_context)) as client:
            return await client.request((host, address[1]), Frame(FrameType.READ, body=body), 60)


@pytest.mark.parametrize("size", [0, 1, 16_384 - 106, 16_384, 2**20, 2**20 + 1, 30_000_000])
async def test_bodies_of_any_size_arrive_unchanged(config, size):
    context = create_blob_context(config, "node0")
    body = (bytes(range(251)) * (size // 251 + 1))[:size]

    assert bytes(await exchange_frame(config, context, context, body=body)) == body


async def test_server_certificate_must_name_the_host(config):
    client_context = create_blob_context(config, "node1")
    with pytest.raises(BlobUnavailableError, match="not for localhost"):
        await exchange_frame(config, client_context, client_context, "localhost")

    issue_node_certificates(config, msgspec.structs.replace(config.nodes[0], host="LocalHost"))
    server_context = create_blob_context(config, "node0")

    assert await exchange_frame(config, server_context, client_context, "localhost") == b"body"
    with pytest.raises(BlobUnavailableError, match=r"not for 127\.0\.0\.1"):
        await exchange_frame(config, server_context, client_context)


@pytest.mark.parametrize("listener", ["device", "operator"])
async def test_certificate_of_another_authority_is_refused_on_both_sides(config, listener):
    node_context = create_blob_context(config, "node0")
    other_context = create_tls_context(
        config.get_identity_path("node0", listener), config.get_authority_path("peer")
    )

    for contexts in [(node_context, other_context), (other_context, node_context)]:
        with pytest.raises(BlobUnavailableError, match="TLS connection ended"):
            await exchange_frame(config, *contexts)


def test_older_openssl_is_refused(monkeypatch):
    check_openssl_version()
    monkeypatch.setattr(SSL, "OPENSSL_VERSION_NUMBER", 0x3060_0050)

    with pytest.raises(InputError, match=r"needs OpenSSL 4\.0"):
        check_openssl_version()


async def test_silent_connection_to_the_blob_port_is_closed(config, monkeypatch):
    monkeypatch.setattr("sparsefed.network.tls_stream.PROGRESS_TIMEOUT_SECONDS", 0.01)
    address = config.nodes[0].blob_address
    async with serve_requests(None, address, create_blob_context(config, "node0")):
        reader, writer = await asyncio.open_connection(*address)
        with closing(writer):
            assert await reader.read() == b""
