"""The timeouts of a restore's large requests must measure a stall, not the link's speed."""

import asyncio
import socket
import ssl
from types import SimpleNamespace

import msgspec
import pytest

from sparsefed.errors import InputError
from sparsefed.operations.backup import routes
from sparsefed.operations.backup.messages import BATCH_BYTES, BlobBatch
from tests.support.operated_cluster import run_operated_cluster

pytestmark = pytest.mark.integration

BATCH = BlobBatch({"key": memoryview(bytes(BATCH_BYTES))})


def test_client_waits_for_little_data_at_a_time(tmp_path, monkeypatch):
    send_all, byte_counts = ssl.SSLSocket.sendall, []

    def send_and_record(connection, data):
        unsent_limit = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT)
        byte_counts.append(len(data) + (unsent_limit or BATCH_BYTES))
        send_all(connection, data)

    with run_operated_cluster(tmp_path / "cluster") as cluster:
        monkeypatch.setattr(ssl.SSLSocket, "sendall", send_and_record)
        with pytest.raises(InputError, match="another restore"):  # The node has decoded the body.
            cluster.client.request_binary("POST", "/v1/restore/id/blobs", BATCH, object)

    assert max(byte_counts) <= 2**17


async def test_node_waits_for_six_batches_on_a_link_of_half_a_megabit(monkeypatch):
    async def read_content():
        return content

    def record_timeout(seconds):
        timeouts.append(seconds)
        return create_timeout(None)

    content, timeouts, create_timeout = msgspec.msgpack.encode(BATCH), [], asyncio.timeout
    request = SimpleNamespace(content_length=len(content), read=read_content)
    request.clone = lambda **options: SimpleNamespace(**vars(request), **options)
    monkeypatch.setattr(asyncio, "timeout", record_timeout)

    await routes._read_request(request, BlobBatch)

    assert timeouts[0] > 6 * 8 * len(content) / 500_000
