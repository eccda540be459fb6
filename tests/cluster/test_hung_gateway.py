"""A node serves every new connection while one of its gateways hangs."""

import socket

import psutil

from sparsefed.device.transport import create_ssl_context
from tests.support.etcd import create_local_cluster
from tests.support.polling import TIMEOUT_SECONDS


def test_each_gateway_can_hang(tmp_path):
    with create_local_cluster(tmp_path, 1, gateway_count=2) as cluster:
        tls_context = create_ssl_context(cluster.config.load_authority("device"))
        address = "127.0.0.1", cluster.config.nodes[0].device_port
        processes = map(psutil.Process, cluster.nodes["node0"].get_process_ids())
        gateways = [process for process in processes if process.name().endswith("gateway")]
        assert len(gateways) == 2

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
