"""The digest that identifies a model: its manifest and its version 0."""

import dataclasses
import hashlib
import json
from typing import Any

from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import FlatWeights

_DIGEST_BYTES = 16
_CHUNK_SIZE = 1 << 16


def compute_model_digest(manifest: Manifest, initial_weights: FlatWeights | None = None) -> bytes:
    """Return a digest that depends on the values, not on the formatting of their files."""
    digest = hashlib.sha256(json.dumps(manifest, default=_omit_defaults, sort_keys=True).encode())
    if initial_weights is not None:
        for start in range(0, len(initial_weights), _CHUNK_SIZE):
            digest.update(initial_weights[start : start + _CHUNK_SIZE].astype("<f4").tobytes())
    return digest.digest()[:_DIGEST_BYTES]


def _omit_defaults(instance: Any) -> dict[str, Any]:
    """A field that a later release adds must not change the digest of an existing model."""
    return {
        field.name: getattr(instance, field.name)
        for field in dataclasses.fields(instance)
        if getattr(instance, field.name) != field.default
    }
