"""A server's CPU per contact and memory per open connection: `TlsStream` against libraries.

It needs the package aiofastnet. See journal/gateway-server.md.
"""

import asyncio
import multiprocessing
import socket
import ssl
import tempfile
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

import aiofastnet
import psutil
import uvloop

from sparsefed.device.transport import create_ssl_context
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.network.listening import create_server_socket, serve_connections
from sparsefed.network.tls_stream import TlsStream, create_tls_context

CONTACT_COUNT = 800
UPLOAD = bytes(85_000)


async def serve_stream(server_socket, identity_path, download):
    context = create_tls_context(identity_path)

    async def serve_connection(connected_socket, _):
        with closing(TlsStream(context, connected_socket)) as stream:
            byte_count = 0
            while byte_count < len(UPLOAD):
                byte_count += len(await stream.receive())
            await stream.send([download])
            await stream.receive()

    with serve_connections(server_socket, serve_connection):
        await asyncio.Event().wait()


async def serve_protocol(server_socket, identity_path, download, uses_aiofastnet=False):
    class Contact(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport, self.byte_count = transport, 0

        def data_received(self, data):
            self.byte_count += len(data)
            if self.byte_count == len(UPLOAD):
                self.transport.write(download)

    context, loop = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), asyncio.get_running_loop()
    context.load_cert_chain(identity_path)
    context.num_tickets = 0
    create = partial(aiofastnet.create_server, loop) if uses_aiofastnet else loop.create_server
    async with await create(Contact, sock=server_socket, ssl=context):
        await asyncio.Event().wait()


def measure_server(serve, config, download):
    """Return the CPU milliseconds and the kibibytes per contact."""
    context = create_ssl_context(config.load_authority("device"))
    with create_server_socket("127.0.0.1", 0) as server_socket, ExitStack() as stack:
        arguments = server_socket, config.get_identity_path("node0", "device"), download
        server = multiprocessing.get_context("fork").Process(
            target=lambda: uvloop.run(serve(*arguments)), daemon=True
        )
        server.start()
        process, samples = psutil.Process(server.pid), []
        for _ in range(CONTACT_COUNT + 1):
            connection = socket.create_connection(server_socket.getsockname())
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            stream = stack.enter_context(context.wrap_socket(connection))
            stream.sendall(UPLOAD)
            assert stream.makefile("rb").read(len(download)) == download
            samples.append((1000 * sum(process.cpu_times()[:2]), process.memory_info().rss / 1024))
        server.kill()
    return [(last - first) / CONTACT_COUNT for first, *_, last in zip(*samples, strict=True)]


if __name__ == "__main__":
    servers = {
        "TlsStream": serve_stream,
        "uvloop": serve_protocol,
        "aiofastnet": partial(serve_protocol, uses_aiofastnet=True),
    }
    with tempfile.TemporaryDirectory() as directory:
        config = LocalCluster.create(Path(directory), 1, create_manifest(ForecasterConfig())).config
        for size in (40_000, 885_000) * 3:
            for name, serve in servers.items():
                milliseconds, kibibytes = measure_server(serve, config, bytes(size))
                print(f"{name}, {size} bytes down: {milliseconds:.2f} ms, {kibibytes:.0f} KiB")
