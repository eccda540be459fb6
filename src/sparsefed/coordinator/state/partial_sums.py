"""The messages with which the leader gets the sum of segments that another node holds."""

import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.models.segments import Segments
from sparsefed.storage.blobs import BlobData

_CHUNK_SIZE = 1 << 13
_ITEM_SIZES = (1, 2, 4, 8)
_HEADER_SIZE = struct.Struct("<I")

Sums = NDArray[np.signedinteger[Any]]


class SumRequest(msgspec.Struct, frozen=True, array_like=True):
    """Names every segment of the sum, so its result does not depend on earlier requests."""

    segments: Segments
    is_final: bool
    """If not, the node only caches the sum, and its response is empty."""
    model_version: int = 0
    published_version: int = 0
    """If not 0, asks instead for the sum that went into this version. The response may be empty."""


class _Header(msgspec.Struct, frozen=True, array_like=True):
    keys: list[str]
    item_sizes: list[int]


class PartialSum:
    """The response to a final request: the header's size, the header, and the sum's chunks.

    Each chunk is in the narrowest little-endian integers that hold its values.
    """

    def __init__(self, data: BlobData) -> None:
        (header_size,) = _HEADER_SIZE.unpack_from(data)
        content = memoryview(data)[_HEADER_SIZE.size :]
        self._header = msgspec.msgpack.decode(content[:header_size], type=_Header)
        self._chunks = content[header_size:]

    def get_keys(self) -> set[str]:
        """Return the keys of the segments in the sum."""
        return set(self._header.keys)

    def compute_bound(self, sums: Sums) -> int:
        """Return the largest absolute value that `add_to` adds."""
        pairs = _pair_chunks(sums, self._chunks, self._header.item_sizes)
        return max(compute_magnitude(chunk) for _, chunk in pairs)

    def add_to(self, sums: Sums) -> None:
        for target, chunk in _pair_chunks(sums, self._chunks, self._header.item_sizes):
            target += chunk


class MergePeers(Protocol):
    """The other nodes of a cluster in which no node holds every blob."""

    def select_peer(self, writer_name: str) -> str | None:
        """Return a node that holds the blobs of `writer_name`, or None if this node does."""

    async def request_sum(self, name: str, body: bytes, timeout_seconds: float) -> BlobData:
        """Send an encoded `SumRequest` and return the response, or raise BlobUnavailableError."""


def encode_partial_sum(keys: Iterable[str], sums: Sums) -> memoryview:
    chunks = _split_chunks(sums)
    item_sizes = list(map(_select_item_size, chunks))
    header = msgspec.msgpack.encode(_Header(list(keys), item_sizes))
    prefix = _HEADER_SIZE.pack(len(header)) + header
    chunk_bytes = sum(size * len(chunk) for size, chunk in zip(item_sizes, chunks, strict=True))
    # NumPy asks for huge pages. Faulting in small ones took longer than the rest of this function.
    data = np.empty(len(prefix) + chunk_bytes, np.uint8).data
    data[: len(prefix)] = prefix
    for source, chunk in _pair_chunks(sums, data[len(prefix) :], item_sizes):
        chunk[:] = source
    return data


def compute_magnitude(sums: Sums) -> int:
    return max(int(sums.max()), -int(sums.min()))


def _select_item_size(chunk: Sums) -> int:
    magnitude = max(int(chunk.max()), ~int(chunk.min()))
    return next(size for size in _ITEM_SIZES if magnitude.bit_length() < 8 * size)


def _pair_chunks(
    sums: Sums, data: memoryview, item_sizes: Sequence[int]
) -> Iterator[tuple[Sums, Sums]]:
    """Yield a view of each chunk of `sums`, and a view of its encoding in `data`."""
    offset = 0
    for chunk, item_size in zip(_split_chunks(sums), item_sizes, strict=True):
        yield chunk, np.frombuffer(data, f"<i{item_size}", len(chunk), offset)
        offset += item_size * len(chunk)


def _split_chunks(sums: Sums) -> list[Sums]:
    return [sums[start : start + _CHUNK_SIZE] for start in range(0, len(sums), _CHUNK_SIZE)]
