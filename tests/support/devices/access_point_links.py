"""A real interface whose only traffic is the test's, and a stand-in for hostapd's socket."""

import socket
import subprocess
import threading

PEER_ADDRESS = "10.9.0.2"
FRAME_BYTES = 1_250
_HEADER_BYTES = 42  # Ethernet, IPv4 and UDP.


def run_ip(commands):
    subprocess.run(["ip", "-batch", "-"], input=commands.strip(), text=True, check=True)


def create_link(name="ap0", subnet="10.9.0"):
    """Create the interface `name` in the calling thread's network namespace."""
    run_ip(f"""
        link add {name} type veth peer name {name}peer
        link set {name} addrgenmode none multicast off up
        link set {name}peer addrgenmode none multicast off up
        address add {subnet}.1/24 dev {name}
        neighbour add {subnet}.2 lladdr 02:00:00:00:00:02 dev {name}
    """)


def send_frames(frame_count, address=PEER_ADDRESS):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for _ in range(frame_count):
            sender.sendto(bytes(FRAME_BYTES - _HEADER_BYTES), (address, 9))


class ControlSocket:
    """Answers each datagram at `path` with `create_reply(command)`, unless that is `None`."""

    def __init__(self, path, create_reply):
        self.commands, self._path, self._create_reply = [], path, create_reply
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._socket.bind(str(path))
        self._thread = threading.Thread(target=self._answer_commands, daemon=True)
        self._thread.start()

    def close(self):
        self._socket.shutdown(socket.SHUT_RD)
        self._thread.join()
        self._socket.close()
        self._path.unlink()

    def _answer_commands(self):
        while (request := self._socket.recvfrom(4_096))[0]:
            if (reply := self._create_reply(request[0].decode())) is not None:
                self._socket.sendto(reply.encode(), request[1])
            self.commands.append(request[0].decode())
