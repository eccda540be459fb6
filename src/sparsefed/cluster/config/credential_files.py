"""Reading a cluster's tokens, secrets and certificates, with errors that name the file."""

import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sparsefed.coordinator.state.records import ClusterSecrets, RetiredSecret
from sparsefed.documents import read_text
from sparsefed.errors import InputError

MAXIMUM_FILE_BYTES = 2**16


@contextmanager
def report_corruption(path: Path) -> Iterator[None]:
    """Convert a parser's error, which does not name `path`, to InputError."""
    try:
        yield
    except (ValueError, ssl.SSLError) as error:
        raise InputError(
            f"{path} is empty or corrupt; copy it from the directory that 'sparsefed init' created"
        ) from error


def read_token(path: Path) -> str:
    with report_corruption(path):
        token = read_text(path, MAXIMUM_FILE_BYTES).strip()
        if not token or not token.isprintable():
            raise ValueError("not one line of text")
        return token


def read_secrets(path: Path) -> ClusterSecrets:
    with report_corruption(path):
        current, *lines = read_text(path, MAXIMUM_FILE_BYTES).strip().splitlines()
        retired = tuple(
            RetiredSecret(bytes.fromhex(secret), float(expiry_time))
            for secret, expiry_time in map(str.split, lines)
        )
        return ClusterSecrets(bytes.fromhex(current), retired)


def encode_secrets(secrets: ClusterSecrets) -> bytes:
    """Return the current secret, and then a line for each retired one."""
    lines = (f"{item.secret.hex()} {item.expiry_time}" for item in secrets.retired)
    return "\n".join([secrets.current.hex(), *lines]).encode()


def read_certificate(path: Path) -> str:
    """Return the certificate as PEM."""
    with report_corruption(path):
        text = read_text(path, MAXIMUM_FILE_BYTES)
        if not text.isascii():
            raise ValueError("not PEM")
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=text)
        return text
