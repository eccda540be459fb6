"""Reading a pretrained version 0."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError, deserialize

from sparsefed.errors import InputError
from sparsefed.model.layout import flatten_slice
from sparsefed.model.manifest import Manifest

_FLOAT_TYPES = {"F64": "<f8", "F32": "<f4", "F16": "<f2", "BF16": "<u2"}
_PICKLE_SUFFIXES = (".pt", ".pth", ".ckpt", ".bin", ".pkl")


def read_initial_weights(path: Path, manifest: Manifest) -> NDArray[np.float32]:
    """Return the flat vector from a .npy file of it, or from full-width tensors in safetensors."""
    try:
        with np.errstate(over="ignore"):  # The result is infinite, which is refused below.
            weights = _read_vector(path) if path.suffix == ".npy" else _read_tensors(path, manifest)
    except SafetensorError as error:
        if path.suffix in _PICKLE_SUFFIXES:
            raise InputError(
                f"{path} is not a safetensors file. A PyTorch checkpoint is a pickle, which can "
                "run code and is never loaded; convert it with "
                "safetensors.torch.save_file(model.state_dict(), 'weights.safetensors')"
            ) from error
        raise InputError(
            f"{path} is not a complete safetensors file ({error}); save the tensors as "
            "safetensors, or the flat vector as .npy"
        ) from error
    except (ValueError, TypeError, EOFError) as error:
        raise InputError(f"{path}: {error}") from error
    if weights.shape != (manifest.parameter_count,):
        raise InputError(f"{path} has shape {weights.shape}, not ({manifest.parameter_count},)")
    if not np.isfinite(weights).all():
        raise InputError(f"{path} contains NaN or infinity")
    return weights


def _read_vector(path: Path) -> NDArray[np.float32]:
    # A mapping checks the header's shape against the file's size, without allocating it.
    vector = np.lib.format.open_memmap(path, mode="r")
    if not np.can_cast(vector.dtype, np.float32, "same_kind"):
        raise ValueError(f"the vector has the type {vector.dtype}, but weights are real numbers")
    return np.array(vector, np.float32)


def _read_tensors(path: Path, manifest: Manifest) -> NDArray[np.float32]:
    entries = dict(deserialize(path.read_bytes()))  # type: ignore[no-untyped-call]
    tensors = {}
    for spec in manifest.tensors:
        if spec.local:
            continue
        if (entry := entries.get(spec.name)) is None:
            raise InputError(
                f"the manifest's tensor {spec.name!r} is missing; "
                f"the file's first names are {sorted(entries)[:5]}"
            )
        if (shape := tuple(entry["shape"])) != spec.shape:
            raise InputError(f"tensor {spec.name!r} has shape {shape}, not {spec.shape}")
        if entry["dtype"] not in _FLOAT_TYPES:
            raise InputError(
                f"tensor {spec.name!r} has the type {entry['dtype']}, but only "
                f"{', '.join(_FLOAT_TYPES)} can be trained; convert it, or set local in the "
                "manifest if it is an integer buffer"
            )
        values = np.frombuffer(entry["data"], _FLOAT_TYPES[entry["dtype"]])
        if entry["dtype"] == "BF16":  # The upper half of a float32. NumPy has no such type.
            values = (values.astype(np.uint32) << 16).view(np.float32)
        tensors[spec.name] = values.reshape(shape)
    return flatten_slice(manifest, tensors, manifest.shell_count)
