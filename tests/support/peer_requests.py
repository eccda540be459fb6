"""Probes the peer listeners of a test cluster."""

import socket
import ssl

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.storage.blob_transport import FORMAT_VERSION, HEADER, FrameType

HTTP_REQUEST = b"GET /version HTTP/1.1\r\nHost: node\r\n\r\n"
STATUS_REQUEST = HEADER.pack(FORMAT_VERSION, FrameType.STATUS, 0, b"")


def is_answered(config, service, identity_path):
    """Return whether the service sends any application data after the handshake."""
    context = ssl.create_default_context(cafile=config.get_authority_path("peer"))
    if identity_path is not None:
        context.load_cert_chain(identity_path)
    node = config.nodes[0]
    try:
        with (
            socket.create_connection((node.host, node.peer_port + service)) as connection,
            context.wrap_socket(connection, server_hostname=node.host) as tls_connection,
        ):
            tls_connection.sendall(STATUS_REQUEST if service == PeerService.BLOBS else HTTP_REQUEST)
            return bool(tls_connection.recv(1))
    except OSError:
        return False
