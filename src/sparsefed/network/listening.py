"""Listening sockets whose connections the caller serves without an asyncio transport."""

import asyncio
import contextlib
import functools
import socket
from collections.abc import Awaitable, Callable, Iterator

from sparsefed.network.connection_limit import PeerAddress

_ACCEPT_GROUP_SIZE = 32
# One iteration of the event loop empties a full queue, in which new connections would be dropped.
_GROUPS_PER_LOOP_ITERATION = 4_096 // _ACCEPT_GROUP_SIZE
_RETRY_SECONDS = 0.1


def bind_socket(host: str, port: int) -> socket.socket:
    """Return a socket that refuses connections until `listen`, and after `stop_listening`."""
    server_socket = create_server_socket(host, port)
    stop_listening(server_socket)
    return server_socket


def stop_listening(server_socket: socket.socket) -> None:
    """Refuse connections until `listen`. Each process that shares the socket may call this."""
    while True:
        try:
            return server_socket.shutdown(socket.SHUT_RD)
        except OSError:
            # Linux has still marked the socket as shut down, and connections accepted later would
            # inherit that and read an end of file. Only a successful call clears the mark.
            server_socket.listen()


def create_server_socket(host: str, port: int) -> socket.socket:
    """The `host` "::" accepts IPv4 too, as it does in etcd."""
    is_ipv6 = ":" in host
    server_socket = socket.create_server(
        (host, port),
        family=socket.AF_INET6 if is_ipv6 else socket.AF_INET,
        backlog=socket.SOMAXCONN,
        dualstack_ipv6=is_ipv6 and socket.has_dualstack_ipv6(),
    )
    server_socket.setblocking(False)
    return server_socket


@contextlib.contextmanager
def accept_connections(
    server_socket: socket.socket,
    on_accept: Callable[[list[socket.SocketType]], None],
    get_pause_seconds: Callable[[], float] = float,
    get_delay_seconds: Callable[[], float] = float,
) -> Iterator[None]:
    """Pass connections to `on_accept` until the context exits and closes `server_socket`.

    After each burst, new connections wait in the kernel for `get_pause_seconds`. Each group also
    waits until `get_delay_seconds` returns 0.
    """
    loop, descriptor = asyncio.get_running_loop(), server_socket.fileno()
    # `accept` adds a Python wrapper, which is a sixth of the cost of a connection that is shed.
    accept_descriptor = server_socket._accept  # type: ignore[attr-defined]
    create_socket = functools.partial(
        socket.SocketType, server_socket.family, server_socket.type, 0
    )

    def start_accepting() -> None:
        if server_socket.fileno() == descriptor:
            loop.add_reader(descriptor, accept_waiting_connections)

    def pause_accepting(seconds: float) -> None:
        loop.remove_reader(descriptor)
        loop.call_later(seconds, start_accepting)

    def accept_group() -> None:
        sockets = []
        try:
            for _ in range(_ACCEPT_GROUP_SIZE):
                sockets.append(create_socket(accept_descriptor()[0]))
        finally:
            if sockets:
                on_accept(sockets)

    def accept_waiting_connections() -> None:
        try:
            for _ in range(_GROUPS_PER_LOOP_ITERATION):
                if seconds := get_delay_seconds():
                    pause_accepting(seconds)
                    return
                accept_group()
        except BlockingIOError:
            if seconds := get_pause_seconds():
                pause_accepting(seconds)
        except OSError:  # Without a free descriptor, the socket would stay readable.
            pause_accepting(_RETRY_SECONDS)

    with server_socket:
        start_accepting()
        try:
            yield
        finally:
            loop.remove_reader(descriptor)


@contextlib.contextmanager
def serve_connections(
    server_socket: socket.socket, serve: Callable[[socket.socket, PeerAddress], Awaitable[None]]
) -> Iterator[None]:
    """Run `serve` in a task for each connection. On exit, cancel the tasks."""
    tasks: set[asyncio.Task[None]] = set()

    async def serve_connection(connected_socket: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await serve(connected_socket, connected_socket.getpeername())

    def start_tasks(sockets: list[socket.SocketType]) -> None:
        for item in sockets:
            connected_socket = socket.socket(item.family, item.type, fileno=item.detach())
            tasks.add(task := asyncio.create_task(serve_connection(connected_socket)))
            task.add_done_callback(tasks.remove)

    try:
        with accept_connections(server_socket, start_tasks):
            yield
    finally:
        for task in tasks:
            task.cancel()
