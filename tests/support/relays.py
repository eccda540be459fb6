"""TCP relays on loopback ports: a load balancer's stand-in, and an HTTP CONNECT proxy."""

import socket
import socketserver
import threading
import time
from contextlib import suppress

from tests.support.polling import select_readable


class Relay(socketserver.ThreadingTCPServer):
    """Forwards each connection to `target`. It accepts connections until `stop`."""

    daemon_threads = True

    def __init__(self, target=None, host="127.0.0.1"):
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        super().__init__((host, 0), None)
        port = self.server_address[1]
        self.address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        self.target = target
        self.connection_count = self.relayed_bytes = 0
        self.is_paused = False
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.stop()

    def stop(self):
        self.is_paused = False
        self.shutdown()
        self.server_close()

    def finish_request(self, request, client_address):
        self.connection_count += 1
        with suppress(OSError):
            if target := self.read_target(request):
                host, port = target.rsplit(":", 1)
                with socket.create_connection((host.strip("[]"), port)) as upstream:
                    self._copy_bytes({request: upstream, upstream: request})

    def read_target(self, connection):
        return self.target

    def _copy_bytes(self, peers):
        while True:
            for source in select_readable(peers):
                while self.is_paused:
                    time.sleep(0.01)
                if not (data := source.recv(65_536)):
                    return
                self.relayed_bytes += len(data)
                peers[source].sendall(data)


class ConnectProxy(Relay):
    """Resolves every name to 127.0.0.1, and answers 407 to a request without `required_header`."""

    response = b"HTTP/1.0 200 Connection established\r\nProxy-Agent: test\r\n\r\n"

    def __init__(self, required_header=b"", host="127.0.0.1"):
        self.targets = []
        self._required_header = required_header
        super().__init__(host=host)

    def read_target(self, connection):
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            if not (data := connection.recv(1)):
                return None
            head += data
        method, target, _ = head.decode().split(" ", 2)
        assert method == "CONNECT"
        if self._required_header not in head:
            connection.sendall(b"HTTP/1.1 407 Denied\r\nContent-Length: 3000\r\n\r\n" + bytes(3000))
            return None
        connection.sendall(self.response)
        self.relayed_bytes += len(head + self.response)
        self.targets.append(target)
        return f"127.0.0.1:{target.rpartition(':')[2]}"
