"""Under overload, the kernel drops deferrable connections before a gateway accepts them."""

import asyncio
import contextlib
import socket
import ssl
from itertools import count
from types import SimpleNamespace

import pytest

from sparsefed.coordinator.gateway import connection_queue, device_listener, hello_filter, shedding
from sparsefed.coordinator.gateway.connection_queue import ConnectionQueue
from sparsefed.device.transport import select_ssl_context
from sparsefed.network.listening import create_server_socket
from sparsefed.protocol.messages import Action
from tests.coordinator.test_device_listener import read_action, unstarted_server  # noqa: F401
from tests.support.polling import TIMEOUT_SECONDS, select_readable

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def _assume_syn_cookies(tmp_path, monkeypatch):
    """No test fills the table of half-open connections."""
    (path := tmp_path / "tcp_syncookies").write_text("1\n")
    monkeypatch.setattr(hello_filter, "_SYN_COOKIES_PATH", path)


def create_client_hello(context, is_deferrable):
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        select_ssl_context(context, is_deferrable).wrap_bio(
            ssl.MemoryBIO(), outgoing
        ).do_handshake()
    return outgoing.read()


def send_data(stack, address, data):
    client = stack.enter_context(socket.create_connection(address))
    client.sendall(data)
    return client


def accept_peer_address(server_socket):
    assert select_readable([server_socket], 60)
    connection, address = server_socket.accept()
    connection.close()
    return address


async def test_filter_drops_only_deferrable_hellos_and_they_are_sent_again(unstarted_server):  # noqa: F811
    regular, deferrable = (create_client_hello(unstarted_server.tls_context, b) for b in (0, 1))
    # A small segment size splits a ClientHello, and no prefix of it may be dropped.
    others = [regular, b"GET / HTTP/1.1\r\n", *(regular[:size] for size in range(1, len(regular)))]
    with create_server_socket("127.0.0.1", 0) as server_socket, contextlib.ExitStack() as stack:
        address = server_socket.getsockname()
        hello_filter.attach_filter(server_socket, 1.0, 0.0)
        dropped = send_data(stack, address, deferrable)
        for data in others:
            assert send_data(stack, address, data).getsockname() == accept_peer_address(
                server_socket
            )
        assert select_readable([server_socket], 0) == []

        hello_filter.attach_filter(server_socket, 1.0, 1.0)

        assert accept_peer_address(server_socket) == dropped.getsockname()


@pytest.mark.parametrize(
    ("syn_share", "deferrable_share", "segment_bytes", "is_dropped"),
    [
        (0.0, 1.0, 1_460, True),
        (1.0, 0.5, 252, True),
        (1.0, 0.5, 600, False),
        (1.0, 1.0, 252, False),
    ],
)
def test_filter_drops_its_share_of_syns_and_those_whose_segments_a_cookie_would_enlarge(
    syn_share, deferrable_share, segment_bytes, is_dropped
):
    with create_server_socket("127.0.0.1", 0) as server_socket, socket.socket() as client:
        hello_filter.attach_filter(server_socket, syn_share, deferrable_share)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_bytes)
        client.settimeout(0.2 if is_dropped else 60)
        assert bool(client.connect_ex(server_socket.getsockname())) == is_dropped


async def test_filter_drops_no_hello_without_syn_cookies(unstarted_server):  # noqa: F811
    hello_filter._SYN_COOKIES_PATH.write_text("0\n")
    hello = create_client_hello(unstarted_server.tls_context, is_deferrable=True)
    with create_server_socket("127.0.0.1", 0) as server_socket, contextlib.ExitStack() as stack:
        hello_filter.attach_filter(server_socket, 1.0, 0.0)
        client = send_data(stack, server_socket.getsockname(), hello)
        assert accept_peer_address(server_socket) == client.getsockname()


async def test_gateway_filters_while_its_queue_is_long_and_serves_other_connections(
    unstarted_server,  # noqa: F811
    monkeypatch,
):
    server, attached = unstarted_server, asyncio.Event()
    attach_filter = hello_filter.attach_filter
    monkeypatch.setattr(
        hello_filter, "attach_filter", lambda *items: attach_filter(*items) or attached.set()
    )
    monkeypatch.setattr(shedding, "_LONG_QUEUE_SIZES", (100, 1))
    monkeypatch.setattr(shedding.Shedder, "_choose_share", lambda _, index: 1.0 - index)
    hello = create_client_hello(server.tls_context, is_deferrable=True)
    server.gateway.count_waiting_requests = lambda: 0.8 * device_listener._MAXIMUM_BACKLOG_COUNT
    await server.start()

    with contextlib.ExitStack() as stack:
        send_data(stack, server.address, hello)
        await attached.wait()
        reader, _ = await server.connect(server.request)

        assert await read_action(reader) is Action.TRAIN
        [connection] = server.gateway.upload_deadlines
        with pytest.raises(FileNotFoundError):  # It has no filter that drops acknowledgements.
            connection._socket.setsockopt(socket.SOL_SOCKET, hello_filter._SO_DETACH_FILTER, 0)


async def test_idle_connection_gives_way_to_a_deferrable_one_at_the_limit(
    unstarted_server,  # noqa: F811
    monkeypatch,
):
    monkeypatch.setattr(device_listener, "MAXIMUM_CONNECTION_COUNT", 1)
    monkeypatch.setattr(connection_queue, "_OVERLOAD_WAIT_SECONDS", 3600)
    server = unstarted_server
    await server.start()
    await server.connect()

    with contextlib.ExitStack() as stack:
        hello = create_client_hello(server.tls_context, is_deferrable=True)
        (client := send_data(stack, server.address, hello)).setblocking(False)

        assert await asyncio.get_running_loop().sock_recv(client, 1) == b"\x16"  # A ServerHello.


@pytest.mark.parametrize("index", [0, 1])
async def test_admitted_share_settles_at_twice_the_capacity_and_ends_with_the_overload(
    monkeypatch, index
):
    queue, shares = ConnectionQueue(), [1.0, 1.0]
    entries = (queue.regular, queue.deferrable)[index]

    def set_shares(_, *values):
        shares[:] = values or (1.0, 1.0)

    monkeypatch.setattr(shedding, "time", SimpleNamespace(monotonic=count(1.0).__next__))
    monkeypatch.setattr(hello_filter, "attach_filter", set_shares)
    monkeypatch.setattr(hello_filter, "detach_filter", set_shares)
    shedder = shedding.Shedder(None, queue, [0.0] * 3)

    def run_intervals(interval_count, offered_count, capacity=250):
        for _ in range(interval_count):
            entries.added_count = round(shares[index] * offered_count)
            entries.extend(range(entries.added_count))
            entries.taken_count = min(capacity, len(entries))
            for _ in range(entries.taken_count):
                entries.pop()
            shedder._handle_timer()
            shedder.stop()
        assert shares[1 - index] == 1
        return shares[index] * offered_count

    assert run_intervals(4, 400, capacity=0) == 400  # The queue absorbs a short stall.
    assert run_intervals(6, 25_000) == pytest.approx(500, rel=0.01)
    assert run_intervals(7, 200) == 200


async def test_filter_that_a_paused_gateway_attaches_after_the_overload_is_detached(monkeypatch):
    queue, state, detached = ConnectionQueue(), [0.0] * 3, asyncio.Event()

    def attach_late(*_):
        """Meanwhile, the queue has drained, and another gateway has detached the filter."""
        queue.deferrable.clear()
        state[:2] = 0.0, 0.0

    monkeypatch.setattr(shedding, "time", SimpleNamespace(monotonic=count(1.0).__next__))
    monkeypatch.setattr(shedding, "_INTERVAL_SECONDS", 0.001)
    monkeypatch.setattr(hello_filter, "attach_filter", attach_late)
    monkeypatch.setattr(hello_filter, "detach_filter", lambda _: detached.set())
    queue.deferrable.extend(range(10_000))
    queue.deferrable.added_count = 10_000

    shedding.Shedder(None, queue, state)._handle_timer()

    await asyncio.wait_for(detached.wait(), TIMEOUT_SECONDS)
