"""HTTP, TLS and the limits on connections, over real sockets."""

import asyncio
import contextlib
import socket
import ssl
import struct
import time

import numpy as np
import pytest

from sparsefed.cluster.config.creation import create_cluster
from sparsefed.compression.codec import encode_dense
from sparsefed.coordinator.gateway import (
    connection_queue,
    device_listener,
    download_queue,
    handler,
    http_connection,
)
from sparsefed.coordinator.gateway.device_listener import serve_devices
from sparsefed.coordinator.gateway.handler import Gateway
from sparsefed.coordinator.gateway.http_connection import MAXIMUM_HEAD_BYTES
from sparsefed.coordinator.gateway.steering import create_steering
from sparsefed.device.transport import create_ssl_context, select_ssl_context
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.network.listening import create_server_socket
from sparsefed.network.tls_stream import create_tls_context
from sparsefed.protocol import framing
from sparsefed.protocol.messages import (
    Action,
    CheckIn,
    ShellProgress,
    UpdateHeader,
    Verdict,
    compute_digest,
)
from tests.support.polling import select_readable

pytestmark = pytest.mark.integration

PAYLOAD = encode_dense(np.ones(1, np.int8))


class Server:
    def __init__(self, harness, directory):
        context = harness.context
        config = create_cluster(directory, [create_local_node("node")], context.manifest)
        self.gateway = Gateway(context)
        self.tls_context = create_ssl_context(config.get_authority_path("device").read_text())
        self._server_context = create_tls_context(config.get_identity_path("node", "device"))
        self._stack = contextlib.AsyncExitStack()
        check_in = CheckIn(
            sequence=0,
            pending=None,
            transfer_number=1,
            day=0,
            spent_bytes=0,
            carried_bytes=0,
            shells=(ShellProgress(0),),
        )
        secret = harness.secrets[0]
        self.body = framing.encode_request(0, secret, check_in)
        self.request = self.create_request()
        header = UpdateHeader(1, 0, 1, len(PAYLOAD), compute_digest(PAYLOAD))
        body = framing.encode_request(0, secret, header)
        head = b"POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % len(body + PAYLOAD)
        self.upload_start = head + body
        self.writers = []

    def create_request(self, headers=b"", request_line=b"POST / HTTP/1.1"):
        length = b"Content-Length: %d\r\n" % len(self.body)
        return request_line + b"\r\n" + headers + length + b"\r\n" + self.body

    async def start(self, steering=None):
        server_socket = create_server_socket("127.0.0.1", 0)
        self.address = server_socket.getsockname()
        server = serve_devices(self.gateway, server_socket, self._server_context, steering=steering)
        await self._stack.enter_async_context(server)

    async def stop(self):
        await self._stack.aclose()

    async def connect(self, data=b""):
        reader, writer = await asyncio.open_connection(*self.address, ssl=self.tls_context)
        self.writers.append(writer)
        writer.write(data)
        return reader, writer


@pytest.fixture
async def unstarted_server(harness, tmp_path):
    server = Server(harness, tmp_path / "cluster")
    yield server
    for writer in server.writers:
        writer.transport.abort()
    await server.stop()


@pytest.fixture
async def server(unstarted_server):
    await unstarted_server.start()
    return unstarted_server


async def read_response(reader):
    while (head := await reader.readuntil(b"\r\n\r\n")) == framing.INTERIM_RESPONSE:
        pass
    status_line, *lines = head.decode().strip().split("\r\n")
    headers = dict(line.split(": ") for line in lines)
    return int(status_line.split()[1]), await reader.readexactly(int(headers["Content-Length"]))


async def read_reply(reader):
    status, body = await read_response(reader)
    assert status == 200
    return framing.decode_reply(body[framing.REPLY_PREFIX_BYTES :])


async def read_action(reader):
    return (await read_reply(reader)).action


async def start_upload(server):
    """Return a connection whose upload is authenticated and lacks only the payload."""
    reader, writer = await server.connect(server.request + server.upload_start)
    await read_action(reader)
    return reader, writer


async def finish_upload(reader, writer):
    writer.write(PAYLOAD)
    assert (await read_reply(reader)).verdict is Verdict.ACKNOWLEDGED


async def test_requests_may_be_split_or_joined_at_any_byte(server):
    reader, writer = await server.connect(server.request * 2)
    for byte in server.request:
        writer.write(bytes([byte]))

    assert [await read_action(reader) for _ in range(3)] == [Action.TRAIN] * 3


async def test_queued_downloads_are_sent(server, monkeypatch):
    monkeypatch.setattr(download_queue, "CONCURRENT_DOWNLOAD_COUNT", 1)
    monkeypatch.setattr(download_queue, "_SMALL_DOWNLOAD_BYTES", -1)
    server.gateway._downloads = download_queue.DownloadQueue(has_saturated_links=lambda: True)

    streams = await asyncio.gather(*(server.connect(server.request) for _ in range(3)))

    assert [await read_action(reader) for reader, _ in streams] == [Action.TRAIN] * 3


async def test_connection_close_is_honored(server):
    reader, _ = await server.connect(server.create_request(b"connection: Close\r\n"))

    assert await read_action(reader) is Action.TRAIN
    assert await reader.read() == b""


@pytest.mark.parametrize(
    ("options", "expected_status"),
    [
        ({"request_line": b"GET / HTTP/1.1"}, 404),
        ({"request_line": b"POST /other HTTP/1.1"}, 404),
        ({"request_line": b"\x00\xff"}, 400),
        ({"headers": b"Content-Length: 1\r\n"}, 400),
        ({"headers": b"Transfer-Encoding: chunked\r\n"}, 400),
        ({"headers": b"Connection: upgrade\r\nUpgrade: h2c\r\n"}, 400),
        ({"headers": b"T: soon\r\n"}, 400),
        ({"headers": b"T: nan\r\n"}, 400),
        ({"headers": b"Long: " + b"x" * MAXIMUM_HEAD_BYTES + b"\r\n"}, 400),
    ],
)
async def test_invalid_head_is_refused_and_ends_the_connection(server, options, expected_status):
    reader, _ = await server.connect(server.create_request(**options) + server.request)

    assert (await read_response(reader))[0] == expected_status
    with contextlib.suppress(ConnectionResetError):
        assert await reader.read() == b""


async def test_refusal_reaches_a_client_that_first_sends_its_whole_body(server):
    size = 20_000_000
    reader, writer = await server.connect(b"POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % size)
    writer.write(bytes(size))
    await writer.drain()

    assert await read_response(reader) == (426, b"upgrade_required")


async def test_gateway_sends_no_session_ticket(server):
    server.tls_context.options &= ~ssl.OP_NO_TICKET
    reader, writer = await server.connect(server.request)
    await read_action(reader)

    assert not writer.get_extra_info("ssl_object").session.has_ticket


async def test_write_to_a_reset_connection_does_not_affect_another(server):
    reader, writer = await server.connect(server.request)
    await read_action(reader)
    _, reset_writer = await start_upload(server)
    linger = struct.pack("ii", True, 0)
    reset_writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
    reset_writer.write(PAYLOAD)
    reset_writer.transport.abort()

    for _ in range(20):
        writer.write(server.request)
        assert (await read_response(reader))[0] == 200


async def test_older_tls_version_is_refused(server):
    server.tls_context.minimum_version = server.tls_context.maximum_version = ssl.TLSVersion.TLSv1_2

    with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        await server.connect()


async def test_longest_idle_connection_gives_way_at_the_limit(unstarted_server, monkeypatch):
    monkeypatch.setattr(device_listener, "MAXIMUM_CONNECTION_COUNT", 3)
    server = unstarted_server
    await server.start()
    active_reader, active_writer = await start_upload(server)
    connections = []
    for _ in range(3):
        # The first one also begins a request, which is not enough to keep it.
        connections.append(await server.connect(server.request + b"P" * (not connections)))
        assert await read_action(connections[-1][0]) is Action.TRAIN

    assert await connections[0][0].read() == b""
    connections[1][1].write(server.request)
    assert await read_action(connections[1][0]) is Action.TRAIN
    await finish_upload(active_reader, active_writer)


async def test_connection_past_the_limit_is_closed_if_none_is_idle(unstarted_server, monkeypatch):
    monkeypatch.setattr(device_listener, "MAXIMUM_CONNECTION_COUNT", 1)
    server = unstarted_server
    await server.start()
    reader, writer = await start_upload(server)

    with pytest.raises(ConnectionError):
        await server.connect()
    await finish_upload(reader, writer)


async def test_saturated_gateway_queues_connections_without_a_handshake(
    unstarted_server, monkeypatch
):
    server, streams = unstarted_server, []
    create_stream = device_listener.HttpConnection

    def record_stream(*arguments):
        streams.append(create_stream(*arguments))
        return streams[-1]

    monkeypatch.setattr(device_listener, "HttpConnection", record_stream)
    polls = asyncio.Queue()
    server.gateway.count_waiting_requests = lambda: polls.put_nowait(None) or 10_000
    await server.start()
    socket.create_connection(server.address).close()
    queued = asyncio.create_task(server.connect(server.request))
    for _ in range(5):  # The first connection is accepted before the second poll.
        await polls.get()
    assert streams == []

    del server.gateway.count_waiting_requests

    assert await read_action((await queued)[0]) is Action.TRAIN
    assert len(streams) == 1  # The closed connection got none.


async def test_deferrable_connection_gets_only_the_capacity_that_others_leave(unstarted_server):
    server, polls = unstarted_server, asyncio.Queue()
    waiting_count = 10_000
    server.gateway.count_waiting_requests = lambda: polls.put_nowait(None) or waiting_count
    await server.start()
    context = select_ssl_context(server.tls_context, is_deferrable=True)
    deferred = asyncio.create_task(asyncio.open_connection(*server.address, ssl=context))
    for _ in range(5):  # Each poll is a later iteration of the event loop, which sends the hello.
        await polls.get()

    waiting_count = 0.8 * device_listener._MAXIMUM_BACKLOG_COUNT
    assert await read_action((await server.connect(server.request))[0]) is Action.TRAIN
    assert not deferred.done()

    waiting_count = 0
    reader, writer = await deferred
    server.writers.append(writer)
    writer.write(server.request)
    assert (await read_response(reader))[0] == 200


async def test_busy_gateway_empties_the_kernel_queue_and_sheds_only_deferrable_connections(
    unstarted_server, monkeypatch
):
    monkeypatch.setattr(device_listener, "MAXIMUM_CONNECTION_COUNT", limit := 80)
    monkeypatch.setattr(connection_queue, "_OVERLOAD_WAIT_SECONDS", 3600)
    server, outgoing = unstarted_server, ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context = select_ssl_context(server.tls_context, is_deferrable=True)
        context.wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    client_hello = outgoing.read()
    server.gateway.count_waiting_requests = lambda: 10_000
    await server.start()

    with contextlib.ExitStack() as stack:
        # The event loop does not run meanwhile, so all arrive in the kernel's queue.
        regular, *deferrable = (
            stack.enter_context(socket.create_connection(server.address)) for _ in range(limit + 40)
        )
        for client in deferrable:
            client.sendall(client_hello)
        deferrable[39].setblocking(False)
        with pytest.raises(ConnectionResetError):
            async with asyncio.timeout(60):
                await asyncio.get_running_loop().sock_recv(deferrable[39], 1)

        assert select_readable([regular, *deferrable[40:]], 0) == []


async def test_silent_connections_do_not_block_the_queue(unstarted_server, monkeypatch):
    monkeypatch.setattr(device_listener, "_MAXIMUM_BACKLOG_COUNT", 1)
    monkeypatch.setattr(device_listener, "_HANDSHAKE_SECONDS", 0.01)
    monkeypatch.setattr(http_connection, "REQUEST_TIMEOUT_SECONDS", 3600)
    await unstarted_server.start()

    with socket.create_connection(unstarted_server.address):
        reader, _ = await unstarted_server.connect(unstarted_server.request)
        assert await read_action(reader) is Action.TRAIN


async def test_one_device_cannot_hold_many_requests(server):
    count = device_listener.MAXIMUM_DEVICE_REQUEST_COUNT
    connections = [await start_upload(server) for _ in range(count + 2)]

    assert [await reader.read() for reader, _ in connections[:2]] == [b"", b""]
    for reader, writer in connections[2:]:
        writer.write(PAYLOAD)
        assert (await read_reply(reader)).verdict is not None


async def test_unfinished_uploads_do_not_block_check_ins(server, monkeypatch):
    monkeypatch.setattr(handler, "MAXIMUM_REQUEST_COUNT", 2)
    monkeypatch.setattr(handler, "MAXIMUM_BUFFERED_UPLOAD_BYTES", 1)
    upload = await start_upload(server)

    reader, _ = await server.connect(server.request)

    assert await read_action(reader) is Action.TRAIN
    await finish_upload(*upload)


async def test_slow_uploads_that_fill_the_buffer_do_not_block_other_uploads(server, monkeypatch):
    monkeypatch.setattr(handler, "MAXIMUM_BUFFERED_UPLOAD_BYTES", 3 * len(PAYLOAD))
    *oldest_uploads, evicted = [await start_upload(server) for _ in range(3)]

    async def send_upload():
        reader, _ = await server.connect(server.upload_start + PAYLOAD)
        return (await read_response(reader))[0]

    async with asyncio.timeout(http_connection.REQUEST_TIMEOUT_SECONDS / 2):
        while (status := await send_upload()) == 503:
            await asyncio.sleep(0.5)

    assert status == 200
    assert (await read_response(evicted[0]))[0] == 503
    for upload in oldest_uploads:
        await finish_upload(*upload)


async def test_upload_counts_for_the_steering_from_its_assignment_until_its_verdict(server):
    reader, writer = await server.connect(server.request)
    size = (await read_reply(reader)).assignment.upload_bytes
    assert server.gateway.get_upload_share() == size / handler.MAXIMUM_BUFFERED_UPLOAD_BYTES

    writer.write(server.upload_start)
    await finish_upload(reader, writer)
    assert server.gateway.get_upload_share() == 0


async def test_gateway_with_a_full_upload_buffer_leaves_connections_to_an_empty_one(
    unstarted_server, monkeypatch
):
    monkeypatch.setattr(handler, "MAXIMUM_BUFFERED_UPLOAD_BYTES", 1)
    server, (first, second) = unstarted_server, create_steering(2)
    monkeypatch.setattr(first, "mark_busy", lambda: None)
    await server.start(first)
    second.claim_connections()
    reader, _ = await server.connect(server.request)
    assert await read_action(reader) is Action.TRAIN

    await server.connect()  # The second gateway does not run, so the first accepts after a delay.

    assert not second.is_claimed()


async def test_request_below_the_minimum_rate_times_out(server, monkeypatch):
    reader, writer = await server.connect(server.request)
    await read_action(reader)
    monkeypatch.setattr(http_connection, "REQUEST_TIMEOUT_SECONDS", 0.5)
    writer.write(b"POST / HTTP/1.1\r\nSlow: ")

    response = asyncio.create_task(read_response(reader))
    for _ in range(400):
        if (await asyncio.wait([response], timeout=0.05))[0]:
            break
        writer.write(b"x")

    assert response.result()[0] == 400


async def test_stop_closes_idle_connections_and_finishes_requests(server, monkeypatch):
    monkeypatch.setattr(device_listener, "_SHUTDOWN_SECONDS", 3600)
    idle_reader, _ = await server.connect(server.request)
    await read_action(idle_reader)
    reader, writer = await start_upload(server)

    stop = asyncio.create_task(server.stop())
    assert await idle_reader.read() == b""

    await finish_upload(reader, writer)
    assert await reader.read() == b""
    await stop


def send_in_packets(server, data):
    """Return the first bytes of the response to `data` and the end of the stream."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = server.tls_context.wrap_bio(incoming, outgoing)

    def call_until_complete(operation):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return operation()
            if outgoing.pending:
                client.sendall(outgoing.read())
            incoming.write(client.recv(65_536))

    with socket.create_connection(server.address) as client:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        call_until_complete(tls.do_handshake)
        tls.write(data[:200])
        tls.write(data[200:])
        while packet := outgoing.read(1448):
            client.sendall(packet)
            time.sleep(0.002)
        client.shutdown(socket.SHUT_WR)
        while (response := call_until_complete(tls.read)) == framing.INTERIM_RESPONSE:
            pass
        return response


@pytest.mark.parametrize(("missing_bytes", "expected_status"), [(0, b"200"), (5_000, b"400")])
async def test_slow_upload_causes_few_wakeups_and_its_early_end_is_noticed(
    server, harness, monkeypatch, missing_bytes, expected_status
):
    payload = bytes(range(251)) * 600
    header = UpdateHeader(1, 0, 1, len(payload), compute_digest(payload))
    body = framing.encode_request(0, harness.secrets[0], header) + payload
    request = b"POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % len(body) + body
    server.gateway._admission.upload_limit = len(payload)
    handle_events, wakeups = http_connection.HttpConnection.handle_events, []
    monkeypatch.setattr(
        http_connection.HttpConnection,
        "handle_events",
        lambda self: wakeups.append(None) or handle_events(self),
    )

    data = request[: len(request) - missing_bytes]
    response = await asyncio.to_thread(send_in_packets, server, data)

    assert response.split()[1] == expected_status
    assert len(wakeups) < len(payload) / 1448 / 3


async def test_training_device_keeps_its_connection_at_the_limit(unstarted_server, monkeypatch):
    monkeypatch.setattr(device_listener, "MAXIMUM_CONNECTION_COUNT", 2)
    server = unstarted_server
    await server.start()
    reader, writer = await server.connect(server.request)
    assert await read_action(reader) is Action.TRAIN
    idle_reader, _ = await server.connect()

    await server.connect()

    with contextlib.suppress(ConnectionResetError):  # If the end of its handshake was unread.
        assert await idle_reader.read() == b""
    writer.write(server.upload_start)
    await finish_upload(reader, writer)


async def test_overloaded_gateway_sheds_the_oldest_queued_connection_and_serves_uploads(
    unstarted_server, monkeypatch
):
    monkeypatch.setattr(device_listener, "MAXIMUM_CONNECTION_COUNT", 2)
    monkeypatch.setattr(connection_queue, "_OVERLOAD_WAIT_SECONDS", -1)
    server = unstarted_server
    await server.start()
    reader, writer = await server.connect(server.request)
    assert await read_action(reader) is Action.TRAIN
    server.gateway.count_waiting_requests = lambda: handler.MAXIMUM_REQUEST_COUNT - 1
    oldest_reader, oldest_writer = await asyncio.open_connection(*server.address)
    server.writers.append(oldest_writer)
    newest = asyncio.create_task(server.connect(server.request))

    assert await oldest_reader.read() == b""
    writer.write(server.upload_start)
    await finish_upload(reader, writer)
    del server.gateway.count_waiting_requests
    assert (await read_response((await newest)[0]))[0] == 200
