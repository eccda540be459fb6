"""The certificates that one step of a rotation puts into a configuration directory."""

import contextlib
from itertools import dropwhile
from pathlib import Path
from typing import Annotated

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization

from sparsefed.cluster.config.cluster_config import ClusterConfig, Listener
from sparsefed.cluster.config.credential_files import STORAGE_KEY_BYTES, encode_storage_key
from sparsefed.cluster.rotation.progress import RotationProgress
from sparsefed.errors import InputError
from sparsefed.files import create_directory, sync_directory, write_with_cleanup
from sparsefed.protocol.credentials import get_authority_generation

_PARSE_ERRORS = (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm)

_StorageKey = Annotated[
    bytes, msgspec.Meta(min_length=STORAGE_KEY_BYTES, max_length=STORAGE_KEY_BYTES)
]


class CertificateUpdate(msgspec.Struct, frozen=True):
    """Authorities and identities are PEM. An identity is a certificate and its private key."""

    authorities: dict[Listener, str]
    identities: dict[Listener, str] = {}
    gateway_identities: dict[str, str] = {}
    """By device authority."""
    progress: RotationProgress | None = None
    storage_key: _StorageKey | None = None
    """Of the generation of `progress`."""


def save_update(config: ClusterConfig, node_name: str, update: CertificateUpdate) -> None:
    """Write the files of `update`, or none if the node could not start with them."""
    files: dict[Path, tuple[str, int]] = {}
    if update.storage_key and update.progress:
        path = config.get_storage_key_path(update.progress.generation)
        files[path] = encode_storage_key(update.storage_key), 0o600
    for authority, identity in update.gateway_identities.items():
        _check_identity("device", identity, authority)
        generation = get_authority_generation(authority)
        files[config.get_gateway_identity_path(generation)] = identity, 0o600
        files[config.get_device_authority_path(generation)] = authority, 0o644
    for listener in update.authorities | update.identities:
        identity_path = config.get_identity_path(node_name, listener)
        authority = update.authorities.get(listener) or config.load_authority(listener)
        identity = update.identities.get(listener) or identity_path.read_text("ascii")
        _check_identity(listener, identity, authority)
        files[identity_path] = identity, 0o600
        files[config.get_authority_path(listener)] = authority, 0o644
    try:
        for path, (text, mode) in files.items():
            if not path.exists() or path.read_bytes() != text.encode():
                create_directory(path.parent)
                sync_directory(config.directory)
                write_with_cleanup(path, [text.encode()], mode, keeps_owner=True)
    except OSError as error:
        raise InputError(
            f"{node_name} must be able to write to {config.directory}: {error}"
        ) from error


def load_peer_authorities(config: ClusterConfig) -> list[x509.Certificate]:
    """Return the trusted ones, the oldest first."""
    return x509.load_pem_x509_certificates(config.load_authority("peer").encode())


def create_peer_narrowing(config: ClusterConfig, node_name: str) -> CertificateUpdate | None:
    """Return the update that drops the peer authorities from before the node's own, if any."""
    identity = config.get_identity_path(node_name, "peer").read_bytes()
    certificate, issuers = x509.load_pem_x509_certificate(identity), load_peer_authorities(config)
    kept_issuers = list(dropwhile(lambda issuer: not _is_issued_by(certificate, issuer), issuers))
    if kept_issuers == issuers:
        return None
    content = b"".join(issuer.public_bytes(serialization.Encoding.PEM) for issuer in kept_issuers)
    return CertificateUpdate({"peer": content.decode()})


def _check_identity(listener: Listener, identity: str, authorities: str) -> None:
    with contextlib.suppress(*_PARSE_ERRORS):
        certificate = x509.load_pem_x509_certificate(identity.encode("ascii"))
        key = serialization.load_pem_private_key(identity.encode("ascii"), None)
        issuers = x509.load_pem_x509_certificates(authorities.encode("ascii"))
        is_trusted = any(_is_issued_by(certificate, issuer) for issuer in issuers)
        if is_trusted and key.public_key() == certificate.public_key():
            return
    raise InputError(f"the {listener} certificate does not match its key or its authority")


def _is_issued_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except _PARSE_ERRORS:
        return False
    return True
