"""The timeouts of a restore's large requests must measure a stall, not the link's speed."""

import asyncio
import http.client
import socket
import ssl
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.operations.backup import routes
from sparsefed.operations.backup.messages import BATCH_BYTES, BlobBatch
from sparsefed.operations.backup.transfer import create_backup, restore_backup
from sparsefed.operations.changes.requests import replace_model
from tests.support.backups import lose_all_disks
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, run_operated_cluster
from tests.support.patches.held_steps import hold_blob_writes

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


def test_client_waits_while_the_node_writes_a_blob(tmp_path, monkeypatch):
    """Each write is held until the client has read three interim responses."""
    hold_path, read_status, statuses = tmp_path / "hold", http.client.HTTPResponse._read_status, []
    inject_patch(monkeypatch, tmp_path, hold_blob_writes, str(hold_path))

    def read_status_and_release(response):
        result = read_status(response)
        statuses.append(result[1])
        if statuses[-3:] == [100] * 3:
            hold_path.unlink(missing_ok=True)
        return result

    monkeypatch.setattr(http.client.HTTPResponse, "_read_status", read_status_and_release)
    weights = np.full(MANIFEST.parameter_count, 0.01, np.float32)
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        hold_path.touch()
        assert replace_model(cluster.client, MANIFEST, weights, {}, True)
        create_backup(cluster.client, tmp_path / "backup")
        lose_all_disks(cluster)

        hold_path.touch()
        restore_backup(cluster.client, tmp_path / "backup")

        assert cluster.client.get_status().model_version == 1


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
