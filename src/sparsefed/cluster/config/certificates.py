"""Issuing the certificates of a cluster.

The three authorities are separate, so that a certificate for one listener opens no other.
"""

from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import cast, get_args

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from sparsefed.cluster.config.cluster_config import (
    ClusterConfig,
    Listener,
    NodeConfig,
    parse_ip_address,
)
from sparsefed.cluster.config.credential_files import report_corruption
from sparsefed.errors import InputError
from sparsefed.files import create_directory, write_with_cleanup
from sparsefed.protocol.credentials import label_authority

PrivateKey = ed25519.Ed25519PrivateKey | ec.EllipticCurvePrivateKey

# Access points boot in 1970 and cannot renew a certificate, so validity has no practical bounds.
# Firefox rejects an earlier year.
NOT_BEFORE = datetime(1970, 1, 1, tzinfo=UTC)
NOT_AFTER = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)

AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)


def create_authorities(
    config: ClusterConfig, generation: int = 0, listeners: Iterable[Listener] = get_args(Listener)
) -> None:
    """Write each authority's certificate and private key. `generation` counts the rotations."""
    for listener in listeners:
        key = _generate_key(listener)
        if listener == "device":  # Every contact pays for the bytes of this name.
            name = _create_name("ca")
        else:  # A browser finds an authority by its name, so each needs its own.
            name = _create_name(
                f"sparsefed {listener} authority {config.cluster_id[:16]} {generation}"
            )
        builder = (
            _create_builder(name, name, key, x509.random_serial_number())
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(AUTHORITY_KEY_USAGE, critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        )
        _write_private_file(config.get_authority_key_path(listener), _encode_key(key))
        content = label_authority(_sign(builder, key), generation if listener == "device" else 0)
        write_with_cleanup(config.get_authority_path(listener), [content], mode=0o644)


def issue_node_certificates(config: ClusterConfig, node: NodeConfig) -> None:
    """Write the node's certificate and private key for each listener."""
    for listener in get_args(Listener):
        content = issue_certificate(config, node, listener)
        _write_private_file(config.get_identity_path(node.name, listener), content)


def issue_certificate(config: ClusterConfig, node: NodeConfig, listener: Listener) -> bytes:
    """Return a new certificate and its private key, as PEM."""
    issuer = x509.load_pem_x509_certificate(config.load_authority(listener).encode())
    issuer_key = _read_authority_key(config.get_authority_key_path(listener))
    key = _generate_key(listener)
    if listener == "device":
        # Every contact pays for this certificate's bytes, and devices check only its issuer.
        builder = _create_builder(_create_name("g"), issuer.subject, key, serial_number=2)
    else:
        builder = _create_host_builder(node, issuer, key)
    return _sign(builder, issuer_key) + _encode_key(key)


def check_authority_keys(config: ClusterConfig) -> None:
    for path in map(config.get_authority_key_path, get_args(Listener)):
        if not path.exists():
            raise InputError(
                f"new certificates need {path}; run the command in the directory that "
                "'sparsefed init' created, or copy authority_keys/ from there"
            )


def _read_authority_key(path: Path) -> PrivateKey:
    with report_corruption(path):
        return cast(PrivateKey, serialization.load_pem_private_key(path.read_bytes(), None))


def _create_host_builder(
    node: NodeConfig, issuer: x509.Certificate, key: PrivateKey
) -> x509.CertificateBuilder:
    ip_address = parse_ip_address(node.host)
    host_name = x509.DNSName(node.host) if ip_address is None else x509.IPAddress(ip_address)
    key_identifier = issuer.extensions.get_extension_for_class(x509.SubjectKeyIdentifier).value
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    return (
        _create_builder(_create_name(node.name), issuer.subject, key, x509.random_serial_number())
        .add_extension(x509.SubjectAlternativeName([host_name]), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_subject_key_identifier(key_identifier), False
        )
    )


def _generate_key(listener: Listener) -> PrivateKey:
    # Ed25519 gives the smallest handshake, but browsers and gRPC do not accept it.
    if listener == "device":
        return ed25519.Ed25519PrivateKey.generate()
    return ec.generate_private_key(ec.SECP256R1())


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_builder(
    subject: x509.Name, issuer: x509.Name, key: PrivateKey, serial_number: int
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(serial_number)
        .not_valid_before(NOT_BEFORE)
        .not_valid_after(NOT_AFTER)
    )


def _sign(builder: x509.CertificateBuilder, issuer_key: PrivateKey) -> bytes:
    algorithm = None if isinstance(issuer_key, ed25519.Ed25519PrivateKey) else hashes.SHA256()
    return builder.sign(issuer_key, algorithm).public_bytes(serialization.Encoding.PEM)


def _encode_key(key: PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _write_private_file(path: Path, content: bytes) -> None:
    create_directory(path.parent)
    write_with_cleanup(path, [content], keeps_owner=True)
