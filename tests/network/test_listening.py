import asyncio
import contextlib
import errno
import socket

from sparsefed.network.listening import (
    accept_connections,
    bind_socket,
    create_server_socket,
    stop_listening,
)
from tests.support.polling import select_readable


async def test_accepting_pauses_while_no_descriptor_is_free():
    failure_times = []

    class ExhaustedSocket(socket.socket):
        def _accept(self):
            if len(failure_times) < 2:
                failure_times.append(asyncio.get_running_loop().time())
                raise OSError(errno.EMFILE, "Too many open files")
            return super()._accept()

    server_socket, accepted = ExhaustedSocket(), asyncio.Queue()
    server_socket.bind(("127.0.0.1", 0))
    server_socket.listen()
    server_socket.setblocking(False)

    with (
        accept_connections(server_socket, accepted.put_nowait),
        socket.create_connection(server_socket.getsockname()) as client,
        contextlib.closing((await accepted.get())[0]) as connection,
    ):
        assert connection.getpeername() == client.getsockname()
    first_time, second_time = failure_times
    assert second_time - first_time > 0.05


async def test_connection_that_arrives_during_a_pause_is_accepted_after_it():
    server_socket, accepted = create_server_socket("127.0.0.1", 0), asyncio.Queue()
    with accept_connections(server_socket, accepted.put_nowait, lambda: 0.05):
        for _ in range(3):
            with (
                socket.create_connection(server_socket.getsockname()) as client,
                contextlib.closing((await accepted.get())[0]) as connection,
            ):
                assert connection.getpeername() == client.getsockname()


def test_connection_works_after_several_processes_have_stopped_listening():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = probe.getsockname()
    with bind_socket(*address) as server_socket:
        stop_listening(server_socket)
        server_socket.listen()
        server_socket.setblocking(True)
        with socket.create_connection(address), server_socket.accept()[0] as connection:
            assert select_readable([connection], 0) == []
