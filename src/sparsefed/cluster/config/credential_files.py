"""Reading a cluster's tokens, secrets and certificates, with errors that name the file."""

import ssl
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sparsefed.coordinator.state.records import ClusterSecrets, RetiredSecret
from sparsefed.documents import read_text
from sparsefed.errors import InputError

MAXIMUM_FILE_BYTES = 2**16
STORAGE_KEY_BYTES = 32
# Above the largest metadata value, so that every stored history of secrets can be read.
_MAXIMUM_SECRETS_BYTES = 2**24
_SECRET_FLAGS = ("is_exposed", "is_chained", "requires_key")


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


def encode_storage_key(key: bytes) -> str:
    """Append a checksum: no other node could decrypt a value that a damaged key has encrypted."""
    return f"{key.hex()}{zlib.crc32(key):08x}"


def read_storage_key(path: Path) -> bytes:
    with report_corruption(path):
        text = read_text(path, MAXIMUM_FILE_BYTES).strip()
        key = bytes.fromhex(text)[:STORAGE_KEY_BYTES]
        if text != encode_storage_key(key):
            raise ValueError("wrong checksum")
        return key


def read_secrets(path: Path) -> ClusterSecrets:
    with report_corruption(path):
        current, *lines = read_text(path, _MAXIMUM_SECRETS_BYTES).strip().splitlines()
        return ClusterSecrets(bytes.fromhex(current), tuple(map(_decode_retired_secret, lines)))


def encode_secrets(secrets: ClusterSecrets) -> bytes:
    """Return the current secret, and then a line for each retired one."""
    lines = map(_encode_retired_secret, secrets.retired)
    return "\n".join([secrets.current.hex(), *lines]).encode()


def _decode_retired_secret(line: str) -> RetiredSecret:
    secret, expiry_time, *flags = line.split()
    if not set(flags) <= set(_SECRET_FLAGS):
        raise ValueError("unknown flag")
    return RetiredSecret(bytes.fromhex(secret), float(expiry_time), **dict.fromkeys(flags, True))


def _encode_retired_secret(item: RetiredSecret) -> str:
    flags = [flag for flag in _SECRET_FLAGS if getattr(item, flag)]
    return " ".join([item.secret.hex(), str(item.expiry_time), *flags])


def read_certificate(path: Path) -> str:
    """Return the certificate as PEM."""
    with report_corruption(path):
        text = read_text(path, MAXIMUM_FILE_BYTES)
        if not text.isascii():
            raise ValueError("not PEM")
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=text)
        return text
