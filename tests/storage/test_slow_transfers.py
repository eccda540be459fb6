"""Transfers that share a slow link continue while they advance. One that stalls times out."""

import asyncio
from contextlib import nullcontext

import pytest

from sparsefed.network.tls_stream import TlsStream
from sparsefed.storage.blob_nodes import MINIMUM_BYTES_PER_SECOND, RemoteBlobNode
from sparsefed.storage.blob_transport import FORMAT_VERSION, HEADER, BlobClient, FrameType
from sparsefed.storage.blobs import BlobUnavailableError, create_blob_key

DATA = bytes(20 * 2**20)
RECORD_BYTES = 2**14
# The share of each of four transfers on a link of the minimum rate.
BYTES_PER_SECOND = MINIMUM_BYTES_PER_SECOND / 4


class SlowStream:
    """Stands in for a `TlsStream`, and is the event loop's clock."""

    def __init__(self, response_body, remaining_bytes):
        header = HEADER.pack(FORMAT_VERSION, FrameType.SUCCESS, len(response_body), b"")
        self.time = 0.0
        self._response = memoryview(header + response_body)
        self._remaining_bytes = remaining_bytes

    async def send(self, chunks):
        await self._transfer_bytes(sum(map(len, chunks)))

    async def receive(self, _timeout_seconds=None):
        data, self._response = self._response[:RECORD_BYTES], self._response[RECORD_BYTES:]
        await self._transfer_bytes(len(data))
        return bytes(data)

    def close(self):
        pass

    async def _transfer_bytes(self, byte_count):
        self._remaining_bytes -= byte_count
        while True:
            self.time += byte_count / BYTES_PER_SECOND
            await asyncio.sleep(0)
            if self._remaining_bytes > 0:
                return


@pytest.mark.parametrize("is_stalled", [False, True])
@pytest.mark.parametrize("is_read", [False, True])
def test_transfer_times_out_only_if_it_stalls(monkeypatch, is_read, is_stalled):
    stream = SlowStream(DATA if is_read else b"7", len(DATA) * (0.5 if is_stalled else 2))
    node, key = RemoteBlobNode(BlobClient(None), ("node1", 1)), create_blob_key("segment", 1, DATA)

    async def connect_stream(*_):
        return stream

    monkeypatch.setattr(TlsStream, "connect", connect_stream)
    outcome = pytest.raises(BlobUnavailableError, match="timeout") if is_stalled else nullcontext()
    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner, outcome:
        runner.get_loop().time = lambda: stream.time
        result = runner.run(node.read(key, len(DATA)) if is_read else node.write(key, DATA))
        assert result == (DATA if is_read else 7)
