"""The compressed form in which a device receives the manifest of a new model."""

import zlib

from sparsefed.documents import MAXIMUM_JSON_BYTES
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.binary import DecodeError

MAXIMUM_COMPRESSED_BYTES = 32_000
"""A reply, which has at most 65,535 bytes, carries it whole."""


def compress_manifest(manifest: Manifest) -> bytes:
    return zlib.compress(manifest.to_json().encode(), zlib.Z_BEST_COMPRESSION)


def decompress_manifest(data: bytes) -> Manifest:
    try:
        return Manifest.from_json(
            zlib.decompressobj().decompress(data, MAXIMUM_JSON_BYTES).decode()
        )
    except (zlib.error, UnicodeDecodeError) as error:
        raise DecodeError(f"the compressed manifest is invalid: {error}") from error
