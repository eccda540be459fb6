"""Conversion between a slice's named tensors and its flat vector."""

import math
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest, Span, TensorSpec


def get_slice_spans(manifest: Manifest, shell_count: int) -> list[Span]:
    """Return the spans of the slice of `shell_count` shells, in flat order."""
    return [span for span in manifest.spans if span.shell < shell_count]


def unflatten_slice(
    manifest: Manifest, flat: NDArray[Any], shell_count: int
) -> dict[str, NDArray[Any]]:
    """Return the slice's tensors by name, without the local ones.

    A tensor that lies in one span is a view of `flat`. The others are copies.
    """
    tensors: dict[str, NDArray[Any]] = {}
    for span in get_slice_spans(manifest, shell_count):
        name, shape = span.tensor.name, span.tensor.get_shape(manifest.widths[shell_count - 1])
        if span.stop - span.start == math.prod(shape):
            tensors[name] = flat[span.start : span.stop].reshape(shape)
            continue
        if name not in tensors:
            tensors[name] = np.empty(shape, flat.dtype)
        for box, values in _iterate_boxes(manifest, span, flat):
            _split_blocks(span.tensor, tensors[name])[box] = values
    return tensors


def flatten_slice(
    manifest: Manifest, tensors: Mapping[str, NDArray[Any]], shell_count: int
) -> NDArray[np.float32]:
    """Return the flat vector of a slice's `tensors`. Local and unknown tensors are ignored."""
    flat = np.empty(manifest.shell_bounds[shell_count], np.float32)
    for span in get_slice_spans(manifest, shell_count):
        name, shape = span.tensor.name, span.tensor.get_shape(manifest.widths[shell_count - 1])
        if name not in tensors:
            raise InputError(f"tensor {name!r} is in the manifest but not in the weights")
        if tensors[name].shape != shape:
            raise InputError(f"tensor {name!r} has shape {tensors[name].shape}, expected {shape}")
        if np.iscomplexobj(tensors[name]):
            raise InputError(
                f"tensor {name!r} is complex; store its real and imaginary parts as real tensors"
            )
        for box, values in _iterate_boxes(manifest, span, flat):
            values[...] = _split_blocks(span.tensor, tensors[name])[box]
    return flat


def _split_blocks(tensor: TensorSpec, values: NDArray[Any]) -> NDArray[Any]:
    """Return a view of `values` in which each stacked axis is two: the block, and its elements."""
    if not tensor.block_counts:
        return values
    shape: list[int] = []
    for count, length in zip(tensor.block_counts, values.shape, strict=True):
        shape += (count, length // count) if count > 1 else (length,)
    return values.reshape(shape)


def _iterate_boxes(
    manifest: Manifest, span: Span, flat: NDArray[Any]
) -> Iterator[tuple[tuple[slice, ...], NDArray[Any]]]:
    """Yield each rectangular part of `span`: its index in the blocks, and its view of `flat`."""
    start = span.start
    for box in _list_boxes(manifest, span):
        shape = [part.stop - part.start for part in box]
        stop = start + math.prod(shape)
        yield box, flat[start:stop].reshape(shape)
        start = stop


def _list_boxes(manifest: Manifest, span: Span) -> list[tuple[slice, ...]]:
    """Partition the elements that a shell adds by the first axis on which they are new."""
    blocks = span.tensor.get_blocks(manifest.widths[span.shell])
    outer = [slice(0, length) for _, length in blocks]
    boxes = [outer]
    if span.shell > span.tensor.first_shell:
        inner_blocks = span.tensor.get_blocks(manifest.widths[span.shell - 1])
        inner = [slice(0, length) for _, length in inner_blocks]
        boxes = [
            [*inner[:axis], slice(inner[axis].stop, outer[axis].stop), *outer[axis + 1 :]]
            for axis in sorted(span.tensor.scaled_axes)
        ]
    for axis, (count, _) in reversed(list(enumerate(blocks))):
        if count > 1:
            boxes = [[*box[:axis], slice(0, count), *box[axis:]] for box in boxes]
    return list(map(tuple, boxes))
