"""Reading a pretrained version 0."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError
from safetensors.numpy import load

from sparsefed.errors import InputError
from sparsefed.model.layout import flatten_slice
from sparsefed.model.manifest import Manifest


def read_initial_weights(path: Path, manifest: Manifest) -> NDArray[np.float32]:
    """Return the flat vector from a .npy file of it, or from full-width tensors in safetensors."""
    weights: NDArray[np.float32]
    try:
        if path.suffix == ".npy":
            weights = np.load(path).astype(np.float32)
        else:
            weights = _flatten_tensors(load(path.read_bytes()), manifest)
    except (SafetensorError, ValueError, TypeError, EOFError) as error:
        raise InputError(f"{path}: {error}") from error
    if weights.shape != (manifest.parameter_count,):
        raise InputError(f"{path} has shape {weights.shape}, not ({manifest.parameter_count},)")
    if not np.isfinite(weights).all():
        raise InputError(f"{path} contains NaN or infinity")
    return weights


def _flatten_tensors(
    tensors: dict[str, NDArray[np.float32]], manifest: Manifest
) -> NDArray[np.float32]:
    for spec in manifest.tensors:
        if spec.local:
            continue
        if spec.name not in tensors:
            raise InputError(f"the manifest's tensor {spec.name!r} is missing")
        if (shape := tensors[spec.name].shape) != spec.shape:
            raise InputError(f"tensor {spec.name!r} has shape {shape}, not {spec.shape}")
    return flatten_slice(manifest, tensors, manifest.shell_count).astype(np.float32)
