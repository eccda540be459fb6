"""TLS contexts for a node's listeners and for its connections to other nodes."""

import hashlib
import ssl
from typing import get_args

from OpenSSL import SSL

from sparsefed.cluster.config.cluster_config import ClusterConfig, Listener
from sparsefed.network.tls_stream import create_tls_context
from sparsefed.protocol.credentials import get_server_name


def create_server_context(config: ClusterConfig, node_name: str, kind: Listener) -> ssl.SSLContext:
    """Return the context of an HTTP listener. Peer listeners require a node's certificate."""
    context = _create_context(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(config.get_identity_path(node_name, kind))
    if kind == "peer":
        context.load_verify_locations(config.get_authority_path("peer"))
        context.verify_mode = ssl.CERT_REQUIRED
    return context


def create_peer_client_context(config: ClusterConfig, node_name: str) -> ssl.SSLContext:
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT)
    context.load_cert_chain(config.get_identity_path(node_name, "peer"))
    context.load_verify_locations(config.get_authority_path("peer"))
    return context


def create_blob_context(config: ClusterConfig, node_name: str) -> SSL.Context:
    """Return the context for both sides of the blob transport."""
    identity_path = config.get_identity_path(node_name, "peer")
    return create_tls_context(identity_path, config.get_authority_path("peer"))


def create_gateway_context(config: ClusterConfig, node_name: str) -> SSL.Context:
    """Return a context that presents a certificate of the authority that the device names."""
    contexts = {
        get_server_name(index): create_tls_context(config.get_gateway_identity_path(index))
        for index in config.list_device_generations()
    }
    if not contexts:
        return create_tls_context(config.get_identity_path(node_name, "device"))

    def select_context(connection: SSL.Connection) -> None:
        connection.set_context(contexts.get(connection.get_servername(), contexts[None]))

    contexts[None].set_tlsext_servername_callback(select_context)
    return contexts[None]


def compute_certificate_digest(config: ClusterConfig, node_name: str) -> bytes:
    """Return a digest of all certificate files that a node reads at its start."""
    paths = [
        *map(config.get_authority_path, get_args(Listener)),
        *(config.get_identity_path(node_name, listener) for listener in get_args(Listener)),
        *map(config.get_gateway_identity_path, config.list_device_generations()),
    ]
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths if path.is_file())).digest()


def _create_context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context
