"""The digest that identifies a model: its manifest and its version 0."""

import dataclasses
import hashlib
import json
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.model.manifest import Manifest

_DIGEST_BYTES = 16
_CHUNK_SIZE = 1 << 16


def compute_model_digest(
    manifest: Manifest, initial_weights: NDArray[np.float32] | None = None
) -> bytes:
    """Return a digest that depends on the values, not on the formatting of their files."""
    digest = hashlib.sha256(json.dumps(manifest, default=_omit_defaults, sort_keys=True).encode())
    if initial_weights is not None:
        for chunk in _read_chunks(initial_weights):
            digest.update(chunk.astype("<f4").tobytes())
    return digest.digest()[:_DIGEST_BYTES]


def _omit_defaults(instance: Any) -> dict[str, Any]:
    """A field that a later release adds must not change the digest of an existing model."""
    return {
        field.name: getattr(instance, field.name)
        for field in dataclasses.fields(instance)
        if getattr(instance, field.name) != field.default
    }


def _read_chunks(weights: NDArray[np.float32]) -> Iterator[NDArray[Any]]:
    for start in range(0, len(weights), _CHUNK_SIZE):
        count = min(_CHUNK_SIZE, len(weights) - start)
        if isinstance(weights, np.memmap) and weights.filename is not None:
            # Through the mapping, the whole model would become resident on the smallest tier.
            offset = weights.offset + start * weights.itemsize
            yield np.fromfile(weights.filename, weights.dtype, count, offset=offset)
        else:
            yield weights[start : start + count]
