"""TLS contexts for a node's listeners and for its connections to other nodes."""

import ssl

from OpenSSL import SSL

from sparsefed.cluster.config.cluster_config import ClusterConfig, Listener
from sparsefed.network.tls_stream import create_tls_context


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


def _create_context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context
