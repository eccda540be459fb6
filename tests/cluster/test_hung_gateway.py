"""A node's other gateways take connections while one of them hangs or is busy."""

import socket
from contextlib import ExitStack

import psutil
import pytest

from sparsefed.device.transport import create_ssl_context
from tests.support.etcd import create_local_cluster
from tests.support.polling import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.integration

# More than one gateway admits while its handshakes are unfinished.
BURST_SIZE = 600
TLS_HANDSHAKE_TYPE = b"\x16"


@pytest.fixture
def cluster(tmp_path):
    with create_local_cluster(tmp_path, 1, gateway_count=2) as cluster:
        yield cluster


@pytest.fixture
def gateways(cluster):
    processes = map(psutil.Process, cluster.nodes["node0"].get_process_ids())
    gateways = [process for process in processes if process.name().endswith("gateway")]
    assert len(gateways) == 2
    return gateways


def test_burst_of_connections_is_shared(cluster, gateways):
    address = "127.0.0.1", cluster.config.nodes[0].device_port

    def count_connections(clients):
        return [
            sum(item.raddr in clients for item in gateway.net_connections()) for gateway in gateways
        ]

    with ExitStack() as connections:
        with ExitStack() as suspensions:
            for gateway in gateways:
                gateway.suspend()
                suspensions.callback(gateway.resume)
            clients = set()
            for _ in range(BURST_SIZE):
                client = connections.enter_context(socket.create_connection(address))
                # An unfinished handshake occupies its gateway, however the kernel schedules both.
                client.send(TLS_HANDSHAKE_TYPE)
                clients.add(client.getsockname())
        wait_until(lambda: sum(count_connections(clients)) == BURST_SIZE)
        counts = count_connections(clients)
    assert min(counts) >= BURST_SIZE / 4


def test_each_gateway_can_hang(cluster, gateways):
    tls_context = create_ssl_context(cluster.config.load_authority("device"))
    address = "127.0.0.1", cluster.config.nodes[0].device_port
    for gateway in gateways:
        gateway.suspend()
        try:
            for _ in range(16):
                connection = socket.create_connection(address, TIMEOUT_SECONDS)
                with tls_context.wrap_socket(connection) as stream:
                    stream.sendall(b"GET / HTTP/1.1\r\n\r\n")
                    assert stream.recv(1024).startswith(b"HTTP/1.1 404")
        finally:
            gateway.resume()
