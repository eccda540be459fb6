"""The encoding of sparse integer vectors, for updates and for differences between versions.

A payload is a concatenation of blocks and stands for their sum, so the empty payload is the zero
vector and concatenated payloads add up.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.blocks import (
    BLOCK_SIZE,
    MAXIMUM_MAGNITUDE,
    encode_block,
    parse_blocks,
)
from sparsefed.compression.varint import Buffer, CodecError

__all__ = [
    "BLOCK_SIZE",
    "MAXIMUM_MAGNITUDE",
    "CodecError",
    "UpdateSummary",
    "add_payload",
    "add_payload_prefix",
    "decode_blocks",
    "encode_dense",
    "encode_sparse",
    "inspect_update",
]

# Bounds the temporaries of encoding and decoding a dense vector to a few megabytes.
MAXIMUM_ENCODED_COUNT = 1 << 16

IntegerArray = NDArray[np.integer[Any]]


@dataclass(frozen=True, slots=True)
class UpdateSummary:
    """`norm` is the Euclidean norm, in the units of the encoded integers."""

    nonzero_count: int
    norm: float


def encode_sparse(indices: IntegerArray, values: IntegerArray) -> bytes:
    """Encode nonzero `values` at strictly ascending `indices`."""
    if len(indices) == 0:
        return b""
    boundaries = range(BLOCK_SIZE, int(indices[-1]) + 1, BLOCK_SIZE)
    cuts = [0, *np.searchsorted(indices, boundaries).tolist(), len(indices)]
    parts = [
        slice(start, min(start + MAXIMUM_ENCODED_COUNT, stop))
        for first, stop in pairwise(cuts)
        for start in range(first, stop, MAXIMUM_ENCODED_COUNT)
    ]
    return b"".join(
        encode_block(np.asarray(indices[part], np.int64), np.asarray(values[part], np.int64))
        for part in parts
    )


def encode_dense(vector: IntegerArray) -> bytes:
    """Encode the nonzero elements of `vector`."""
    blocks = []
    for start in range(0, len(vector), BLOCK_SIZE):
        chunk = vector[start : start + BLOCK_SIZE]
        indices = np.flatnonzero(chunk != 0)
        values = chunk[indices]
        indices += start
        blocks.append(encode_sparse(indices, values))
    return b"".join(blocks)


def decode_blocks(
    payload: Buffer, size: int
) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64]]]:
    """Yield each block's ascending indices, all below `size`, and its values."""
    data = np.frombuffer(payload, np.uint8)
    for block in parse_blocks(payload):
        yield block.decode(data, size)


def add_payload(target: IntegerArray, payload: Buffer, sign: int = 1) -> None:
    """Add `sign` times the payload's vector to `target`.

    If CodecError is raised, the blocks before the malformed one have been added.
    """
    for indices, values in decode_blocks(payload, len(target)):
        values *= sign
        target[indices] += values.astype(target.dtype, copy=False)


def add_payload_prefix(target: NDArray[np.int32], payload: bytes, size: int, factor: int) -> None:
    """Add `factor` times a payload's vector of `size` values, as far as `target` holds it."""
    for indices, values in decode_blocks(payload, size):
        count = np.searchsorted(indices, len(target))
        values *= factor
        target[indices[:count]] += values[:count].astype(np.int32)
        if count < len(indices):
            return


def inspect_update(payload: Buffer, size: int) -> UpdateSummary:
    """Validate an update completely: decoding it cannot fail, and no index is repeated."""
    nonzero_count, square_sum, previous_stop = 0, 0.0, 0
    data = np.frombuffer(payload, np.uint8)
    for block in parse_blocks(payload):
        if block.start < previous_stop:
            raise CodecError(f"the block at index {block.start} overlaps the previous one")
        previous_stop = block.find_stop(data, size)
        nonzero_count += block.gaps.value_count
        square_sum += block.sum_squares(data)
    return UpdateSummary(nonzero_count, math.sqrt(square_sum))
