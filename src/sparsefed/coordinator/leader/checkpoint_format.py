"""A checkpoint's blob, which is a safetensors file. That library would copy each array twice."""

import json
import struct

import numpy as np

from sparsefed.aggregation.optimizer import ModelState
from sparsefed.storage.blobs import BlobData

_HEADER_SIZE = struct.Struct("<Q")
_OPTIONAL_ARRAYS = ("first_moment", "curvature_factors")


def encode_state(state: ModelState) -> memoryview:
    arrays, offset = state.get_arrays(), 0
    header: dict[str, object] = {"__metadata__": {"format_version": "1"}}
    for name, array in arrays.items():
        header[name] = {
            "dtype": f"{array.dtype.kind.upper()}{8 * array.itemsize}",
            "shape": array.shape,
            "data_offsets": (offset, offset := offset + array.nbytes),
        }
    text = json.dumps(header).encode()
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
    arrays_offset = _HEADER_SIZE.size + _HEADER_SIZE.unpack_from(data)[0]
    header = json.loads(bytes(data[_HEADER_SIZE.size : arrays_offset]))
    content = memoryview(data)[arrays_offset:]
    for name, array in state.get_arrays().items():
        if name in _OPTIONAL_ARRAYS and name not in header:
            array.fill(0)
        else:
            array[...] = np.frombuffer(content[slice(*header[name]["data_offsets"])], array.dtype)
