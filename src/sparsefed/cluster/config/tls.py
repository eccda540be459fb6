"""TLS contexts for a node's listeners and for its connections to other nodes."""

import hashlib
import ssl
from typing import get_args

from OpenSSL import SSL

from sparsefed.cluster.config.cluster_config import ClusterConfig, Listener
from sparsefed.network.tls_stream import create_tls_context
from sparsefed.protocol.credentials import get_authority_generation, get_server_name


def create_server_context(config: ClusterConfig, node_name: str, kind: Listener) -> ssl.SSLContext:
    """Return the context of an HTTP listener. Peer listeners require a node's certificate."""
    context = _create_context(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(config.get_identity_path(node_name, kind))
    if kind == "peer":
        context.load_verify_locations(config.get_authority_path("peer"))
        context.verify_mode = ssl.CERT_REQUIRED
    elif kind == "operator":
        _add_gateway_identities(config, context)
    return context


def create_member_check_context(config: ClusterConfig) -> tuple[ssl.SSLContext, str]:
    """Return a context and a server name that verify an operator listener after any rotation.

    Nodes keep the gateway certificate of every device authority, which signs nothing else.
    """
    authority = config.load_authority("device")
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(cadata=authority)
    return context, _get_member_check_name(get_authority_generation(authority))


def _get_member_check_name(generation: int) -> str:
    return f"g{generation}.sparsefed.invalid"  # No node's host can have this reserved domain.


def _add_gateway_identities(config: ClusterConfig, context: ssl.SSLContext) -> None:
    """Make `context` answer the server names of `create_member_check_context`."""
    contexts: dict[str | None, ssl.SSLContext] = {}
    for generation in config.list_device_generations():
        name = _get_member_check_name(generation)
        contexts[name] = _create_context(ssl.PROTOCOL_TLS_SERVER)
        contexts[name].load_cert_chain(config.get_gateway_identity_path(generation))

    def select_context(
        connection: ssl.SSLSocket | ssl.SSLObject, name: str | None, _context: object
    ) -> None:
        if name in contexts:
            connection.context = contexts[name]

    context.sni_callback = select_context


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
        *map(config.get_storage_key_path, config.list_device_generations()),
    ]
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths if path.is_file())).digest()


def _create_context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context
