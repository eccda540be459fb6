"""A checkpoint's blob, which is a safetensors file. That library would copy each array twice."""

import dataclasses
import json
import struct
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.curvature import count_factor_elements
from sparsefed.aggregation.optimizer import ModelState
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.storage.blobs import BlobData

MAXIMUM_CHECKPOINT_BYTES = 2**30
"""For a new model. A blob may be larger, so that one from an earlier release keeps running."""

_MAXIMUM_HEADER_BYTES = 1024
_HEADER_SIZE = struct.Struct("<Q")
_ALIGNMENT_BYTES = 64
_OPTIONAL_ARRAYS = ("first_moment", "curvature_factors")


class CheckpointBuffer:
    """Keeps `state` inside its own checkpoint, so that saving it needs no copy."""

    def __init__(self, state: ModelState) -> None:
        self._copy_state(state)

    def export_data(self) -> memoryview:
        """Return the checkpoint. It never changes, if each write follows `prepare_write`."""
        if (view := self._get_export()) is None:
            view = np.frombuffer(self._data, np.uint8)
            self._get_export: Callable[[], NDArray[np.uint8] | None] = weakref.ref(view)
        return view.data

    def prepare_write(self) -> ModelState:
        """Return `state`, in a new buffer if a slow replica still reads the exported one."""
        if self._get_export() is not None:
            self._copy_state(self.state)
        return self.state

    def _copy_state(self, state: ModelState) -> None:
        self._data, self._get_export = encode_state(state), lambda: None
        self.state = dataclasses.replace(state, **_view_arrays(state, self._data))


def estimate_checkpoint_bytes(manifest: Manifest) -> int:
    """Return an upper bound, without allocating a `ModelState`."""
    size = manifest.parameter_count
    float_count = 2 * size + manifest.shell_bounds[1] + count_factor_elements(manifest)
    integer_bytes = size * np.dtype(manifest.index_dtype).itemsize + 8 * manifest.shell_count
    return _MAXIMUM_HEADER_BYTES + 4 * float_count + integer_bytes


def check_checkpoint_size(manifest: Manifest) -> None:
    if (size := estimate_checkpoint_bytes(manifest)) > MAXIMUM_CHECKPOINT_BYTES:
        raise InputError(
            f"the model's {manifest.parameter_count:,} parameters need a checkpoint of {size:,} "
            f"bytes, but the limit is {MAXIMUM_CHECKPOINT_BYTES:,}"
        )


def encode_state(state: ModelState) -> memoryview:
    # This order and the header's padding align every array.
    arrays, offset = dict(sorted(state.get_arrays().items(), key=lambda item: -item[1].itemsize)), 0
    header: dict[str, object] = {"__metadata__": {"format_version": "1"}}
    for name, array in arrays.items():
        header[name] = {
            "dtype": f"{array.dtype.kind.upper()}{8 * array.itemsize}",
            "shape": array.shape,
            "data_offsets": (offset, offset := offset + array.nbytes),
        }
    text = json.dumps(header).encode()
    text += b" " * (-(_HEADER_SIZE.size + len(text)) % _ALIGNMENT_BYTES)
    parts: list[BlobData] = [
        _HEADER_SIZE.pack(len(text)) + text,
        *(array.data for array in arrays.values()),
    ]
    # Unlike `bytes`, a large array gets huge pages, which are much cheaper to fault in.
    return np.concatenate([np.frombuffer(part, np.uint8) for part in parts]).data


def restore_state(state: ModelState, data: BlobData) -> None:
    """Overwrite the arrays of `state` with those in `data`.

    A checkpoint from before release 0.3.0 lacks the Kronecker optimizer's arrays, which start at 0.
    """
    arrays = dict.fromkeys(_OPTIONAL_ARRAYS, 0) | _view_arrays(state, data)
    for name, array in state.get_arrays().items():
        array[...] = arrays[name]


def _view_arrays(state: ModelState, data: BlobData) -> dict[str, Any]:
    arrays_offset = _HEADER_SIZE.size + _HEADER_SIZE.unpack_from(data)[0]
    header = json.loads(bytes(data[_HEADER_SIZE.size : arrays_offset]))
    content = memoryview(data)[arrays_offset:]
    return {
        name: np.frombuffer(content[slice(*header[name]["data_offsets"])], array.dtype)
        for name, array in state.get_arrays().items()
        if name in header
    }
