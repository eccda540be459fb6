"""The CPU time of sending 530 MB to one node: the product's frames against the rejected HTTP.

Both ends run in this process and nothing is written to disk. See journal/blob-replication.md.
"""

import argparse
import asyncio
import os
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing
from pathlib import Path

import aiohttp
import uvloop
from aiohttp import web

from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.cluster.config.tls import (
    create_blob_context,
    create_peer_client_context,
    create_server_context,
)
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.storage import blob_transport
from sparsefed.storage.blob_transport import CHUNK_BYTES, BlobClient, Frame, FrameType

ROUND_BYTES = 530_000_000

Sender = Callable[[bytes], Awaitable[object]]


@asynccontextmanager
async def connect_frames(config: ClusterConfig) -> AsyncIterator[Sender]:
    address, context = config.nodes[0].blob_address, create_blob_context(config, "node0")

    async def discard_body(_request: Frame) -> bytes:
        return b"1"

    async with blob_transport.serve_requests(discard_body, address, context):
        with closing(BlobClient(context)) as client:
            yield lambda data: client.request(address, Frame(FrameType.WRITE, body=data), 60)


@asynccontextmanager
async def connect_http(config: ClusterConfig) -> AsyncIterator[Sender]:
    address = config.nodes[0].blob_address
    server_context = create_server_context(config, "node0", "peer")
    client_context = create_peer_client_context(config, "node1")

    async def discard_body(request: web.BaseRequest) -> web.Response:
        chunks = [chunk async for chunk, _ in request.content.iter_chunks()]
        return web.Response(text=str(len(chunks)))

    async def split_chunks(data: bytes) -> AsyncIterator[memoryview]:
        for start in range(0, len(data), CHUNK_BYTES):
            yield memoryview(data)[start : start + CHUNK_BYTES]

    async def send(data: bytes) -> bytes:
        url, headers = "https://{}:{}/".format(*address), {"Content-Length": str(len(data))}
        async with session.put(url, data=split_chunks(data), headers=headers) as response:
            return await response.read()

    runner = web.ServerRunner(web.Server(discard_body, access_log=None, read_bufsize=2**22))
    await runner.setup()
    await web.TCPSite(runner, *address, ssl_context=server_context).start()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=client_context)) as session:
        yield send
    await runner.cleanup()


async def compare_transports(directory: Path, segment_bytes: int) -> None:
    config = LocalCluster.create(directory, 3, create_manifest(ForecasterConfig())).config
    data = os.urandom(segment_bytes)
    for connect in [connect_http, connect_frames] * 3:
        async with connect(config) as send:
            start_time = time.process_time()
            for _ in range(ROUND_BYTES // segment_bytes):
                await send(data)
            print(f"{connect.__name__}: {time.process_time() - start_time:.2f} CPU s")
        await asyncio.sleep(0.1)  # The listener closes.


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--segment-bytes", type=int, default=400_000)
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(compare_transports(Path(name), parser.parse_args().segment_bytes))
