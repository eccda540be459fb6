"""Runs the command line under qemu-user, which cuts the result of TCP_INFO to 4 bytes.

The emulated process passes each socket to the test, which asks the kernel for its real counters.
"""

import os
import socket
import threading
from contextlib import contextmanager

from sparsefed.cli.main import main

TCP_INFO_OPTION = (socket.IPPROTO_TCP, socket.TCP_INFO)
TCP_INFO_BYTES = 256


@contextmanager
def serve_tcp_info():
    """Yield the socket that must be the standard input of the emulated process."""

    def answer_requests():
        while descriptors := socket.recv_fds(server, 1, 1)[1]:
            with socket.socket(fileno=descriptors[0]) as connection:
                info = connection.getsockopt(*TCP_INFO_OPTION, TCP_INFO_BYTES)
            server.send(info)

    server, client = socket.socketpair(type=socket.SOCK_SEQPACKET)
    thread = threading.Thread(target=answer_requests)
    with server, client:
        thread.start()
        try:
            yield client
        finally:
            client.shutdown(socket.SHUT_WR)
            thread.join()


def forward_tcp_info():
    client, get_emulated_option = socket.socket(fileno=0), socket.socket.getsockopt

    def get_option(connection, level, option, *size):
        if (level, option) != TCP_INFO_OPTION:
            return get_emulated_option(connection, level, option, *size)
        socket.send_fds(client, [b"?"], [connection.fileno()])
        return client.recv(*size)

    socket.socket.getsockopt = get_option


if __name__ == "__main__":
    forward_tcp_info()
    # At the agent's priority, other tests would leave the emulator almost no processor time.
    os.setpriority = lambda *_: None
    main()
