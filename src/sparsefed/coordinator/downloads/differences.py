"""Computes and caches the difference between two published versions of a shell."""

import asyncio
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache
from numpy.typing import NDArray

from sparsefed.compression.codec import add_payload, decode_blocks, encode_dense, encode_sparse
from sparsefed.coordinator.downloads.file_cache import FileCache
from sparsefed.coordinator.downloads.task_cache import TaskCache
from sparsefed.coordinator.models.records import Head, Snapshot, VersionRecord
from sparsefed.coordinator.models.version_archive import read_version_history
from sparsefed.coordinator.models.versions import (
    is_version_retained,
    read_payloads,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import run_query

SNAPSHOT_INTERVAL = 64

# A longer difference is computed from snapshots.
_MAXIMUM_COMPOSED_VERSION_COUNT = 2 * SNAPSHOT_INTERVAL
_DIFFERENCE_CACHE_BYTES = 24 << 20
_MOVES_CACHE_BYTES = 24 << 20
# Just above the number of retained versions, so that a small model's caches stop growing there.
_MAXIMUM_ENTRY_COUNT = 1152
# For smaller shells, recomputing a difference is cheaper than sharing it through a file.
_MINIMUM_SHARED_SHELL_SIZE = 1 << 18
# Sorting one move costs about as much as scanning this many elements of a dense shell.
_ELEMENTS_PER_SORTED_MOVE = 24
# The differences of a smaller model do not repay the seconds that compiling adds to a node's start.
_MINIMUM_KERNEL_PARAMETER_COUNT = 1 << 22
# More would fill the thread pool, in which commits write their blobs.
_CONCURRENT_COMPOSITION_COUNT = 2

Lattice = NDArray[np.signedinteger[Any]]

_encode_sum: Callable[[bytes, bytes, int, int], bytes] | None = None


class DifferenceKey(NamedTuple):
    shell: int
    from_version: int
    to_version: int


class Difference(NamedTuple):
    payload: bytes
    checksum: int
    """Of the shell at `to_version`."""


class _ShellMoves(NamedTuple):
    payload: bytes
    indices: NDArray[np.int32]
    values: Lattice


def compile_differences(parameter_count: int) -> None:
    """Make a large model's differences use the kernel, in this process and those that it forks."""
    global _encode_sum
    if parameter_count >= _MINIMUM_KERNEL_PARAMETER_COUNT:
        from sparsefed.coordinator.downloads.difference_kernel import encode_sum

        encode_sum(b"", b"", 0, 8)
        _encode_sum = encode_sum


class DifferenceStore:
    """An instance serves one epoch, whose versions are immutable: nothing is ever invalidated."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._zero_version = _get_zero_version(context.model_version)
        self._shell_sizes = np.diff(context.manifest.shell_bounds).tolist()
        self._files = FileCache(context.cache_directory / "differences")
        self._composition_semaphore = asyncio.Semaphore(_CONCURRENT_COMPOSITION_COUNT)
        self._records: LRUCache[int, VersionRecord] = LRUCache(_MAXIMUM_ENTRY_COUNT)
        self._moves = TaskCache(self._load_moves, _MOVES_CACHE_BYTES, _measure_moves)
        self._differences = TaskCache(
            self._load_difference, _DIFFERENCE_CACHE_BYTES, _measure_difference
        )

    def add_record(self, record: VersionRecord) -> None:
        self._records[record.version] = record

    async def read_difference(self, key: DifferenceKey) -> Difference:
        """Return a difference for which `is_difference_available` holds."""
        return await self._differences.get(key)

    def get_cached_difference(self, key: DifferenceKey) -> Difference | None:
        return self._differences.get_cached(key)

    def get_cached_record(self, version: int) -> VersionRecord | None:
        return self._records.get(version)

    async def read_checksum(self, shell: int, version: int) -> int:
        """Return a shell's checksum at a published version, or 0 at version 0."""
        if version == 0:
            return 0
        [record] = await self._read_records(version, version)
        return record.checksums[shell]

    async def read_lattice(self, version: int) -> Lattice:
        """Return the whole lattice of a retained or saved version."""
        shells = range(self._context.manifest.shell_count)
        return np.concatenate([await self._read_shell(shell, version) for shell in shells])

    async def _load_difference(self, key: DifferenceKey) -> Difference:
        [record] = await self._read_records(key.to_version, key.to_version)
        is_small = self._shell_sizes[key.shell] < _MINIMUM_SHARED_SHELL_SIZE
        if is_small or self._context.is_quorum_slow():
            payload = await self._compute_difference(key)
        else:
            # The time distinguishes the versions that have one number in different epochs.
            name = "-".join(map(str, (*key, record.time, record.checksums[key.shell])))
            payload = await self._files.read_or_compute(name, lambda: self._compute_difference(key))
        return Difference(payload, record.checksums[key.shell])

    async def _compute_difference(self, key: DifferenceKey) -> bytes:
        shell, from_version, to_version = key
        from_version = from_version or self._zero_version
        # A backward difference has the same bytes whether or not its moves are still retained.
        if not 0 <= to_version - from_version <= _MAXIMUM_COMPOSED_VERSION_COUNT:
            lattice = await self._read_shell(shell, to_version)
            lattice -= await self._read_shell(shell, from_version)
            return await asyncio.to_thread(encode_dense, lattice)
        moves = await self._read_moves(shell, from_version + 1, to_version)
        chain = b"".join(item.payload for item in moves)
        if len(moves) == 1:
            return chain
        async with self._composition_semaphore:
            composed = await asyncio.to_thread(self._compose_moves, shell, moves)
        # Lattice moves merge and cancel, but the deltas of the baselines are smaller as a chain.
        return min(composed, chain, key=len)

    def _compose_moves(self, shell: int, moves: Sequence[_ShellMoves]) -> bytes:
        move_count = sum(len(item.indices) for item in moves)
        is_dense = move_count * _ELEMENTS_PER_SORTED_MOVE > self._shell_sizes[shell]
        if _encode_sum and self._context.manifest.index_dtype == np.int8:
            # `np.concatenate` would release the GIL, and wait for it again, for each array.
            indices = b"".join([item.indices.data for item in moves])
            values = b"".join([item.values.data for item in moves])
            # Every node must compute the same bytes, and only a dense sum wraps around in 8 bits.
            return _encode_sum(indices, values, self._shell_sizes[shell], 8 if is_dense else 32)
        if is_dense:
            return encode_dense(_add_moves(self._create_shell(shell), moves))
        return _encode_sorted_sum(moves) if move_count else b""

    async def _read_shell(self, shell: int, version: int) -> Lattice:
        lattice, start_version = self._create_shell(shell), self._zero_version
        model = self._context.model
        earlier = [item for item in await model.read_snapshots() if item.version <= version]
        rollouts = None if earlier else await run_query(model.metadata, model.rollouts)
        if rollouts and version in rollouts.saved:
            earlier = [Snapshot(version, rollouts.saved[version].lattice)]
        if earlier:
            start_version = earlier[-1].version
            payloads = await read_payloads(self._context.blobs, earlier[-1].lattice)
            await asyncio.to_thread(add_payload, lattice, payloads[shell])
        moves = await self._read_moves(shell, start_version + 1, version)
        return await asyncio.to_thread(_add_moves, lattice, moves)

    async def _read_moves(self, shell: int, first: int, last: int) -> list[_ShellMoves]:
        await self._read_records(first, last)  # One range read instead of one per version.
        moves = await self._moves.get_all(range(first, last + 1))
        return [shells[shell] for shells in moves]

    async def _read_records(self, first: int, last: int) -> list[VersionRecord]:
        versions = range(first, last + 1)
        # This call or a concurrent one can evict any record from the cache.
        found = {
            version: self._records[version] for version in versions if version in self._records
        }
        if missing := [version for version in versions if version not in found]:
            for record in await read_version_history(self._context, missing[0], last):
                found[record.version] = self._records[record.version] = record
        return [found[version] for version in versions]

    async def _load_moves(self, version: int) -> list[_ShellMoves]:
        [record] = await self._read_records(version, version)
        payloads = await read_payloads(self._context.blobs, record.moves)
        return [self._decode_moves(shell, payload) for shell, payload in enumerate(payloads)]

    def _decode_moves(self, shell: int, payload: bytes) -> _ShellMoves:
        empty_block = np.empty((2, 0), np.int64)
        indices, values = zip(
            empty_block, *decode_blocks(payload, self._shell_sizes[shell]), strict=True
        )
        return _ShellMoves(
            payload,
            np.concatenate(indices, dtype=np.int32),
            np.concatenate(values, dtype=self._context.manifest.index_dtype),
        )

    def _create_shell(self, shell: int) -> Lattice:
        return np.zeros(self._shell_sizes[shell], self._context.manifest.index_dtype)


class CacheMissError(Exception):
    """Only `DifferenceStore` has the result."""


class CachedDifferences:
    """Reads that never wait, for the requests of one batch. They raise CacheMissError instead."""

    def __init__(self, store: DifferenceStore) -> None:
        self._store = store
        self._differences: dict[DifferenceKey, Difference] = {}

    async def read_difference(self, key: DifferenceKey) -> Difference:
        if (difference := self._differences.get(key)) is None:
            if (difference := self._store.get_cached_difference(key)) is None:
                raise CacheMissError
            self._differences[key] = difference
        return difference

    async def read_checksum(self, shell: int, version: int) -> int:
        if version == 0:
            return 0
        if (record := self._store.get_cached_record(version)) is None:
            raise CacheMissError
        return record.checksums[shell]


DifferenceSource = DifferenceStore | CachedDifferences


def is_difference_available(head: Head, from_version: int, to_version: int) -> bool:
    """Return whether the blobs from which a difference is computed are retained.

    Snapshots are no substitute for deleted moves: they can give other bytes than a device has.
    """
    zero_version = _get_zero_version(head.model_version)
    if from_version == 0 and to_version - zero_version <= _MAXIMUM_COMPOSED_VERSION_COUNT:
        from_version = zero_version + 1
    return is_version_retained(head, from_version) and is_version_retained(head, to_version)


def _get_zero_version(model_version: int) -> int:
    """The moves of a model's first version are relative to version 0, not to its predecessor."""
    return max(model_version - 1, 0)


def _add_moves(lattice: Lattice, moves: Sequence[_ShellMoves]) -> Lattice:
    for item in moves:
        np.add.at(lattice, item.indices, item.values)
    return lattice


def _encode_sorted_sum(moves: Sequence[_ShellMoves]) -> bytes:
    """Encode the sum of `moves` in a time that does not depend on the shell's size."""
    indices = np.concatenate([item.indices for item in moves])
    values = np.concatenate([item.values for item in moves])
    # Sorting packed keys is vectorized, and several times faster than `argsort`.
    offset = int(values.min())
    bit_count = (int(values.max()) - offset).bit_length()
    key_dtype: Any = np.int32 if int(indices.max() + 1) << bit_count < 2**31 else np.int64
    keys = indices.astype(key_dtype) << bit_count | (values.astype(key_dtype) - offset)
    keys.sort()
    indices = keys >> bit_count
    ends = np.append(np.flatnonzero(indices[1:] != indices[:-1]), len(keys) - 1)
    totals = np.cumsum((keys & (1 << bit_count) - 1) + offset, dtype=key_dtype)
    sums = np.diff(totals.take(ends), prepend=key_dtype(0))
    nonzero = np.flatnonzero(sums != 0)
    return encode_sparse(indices.take(ends.take(nonzero)), sums.take(nonzero))


def _measure_moves(shells: list[_ShellMoves]) -> int:
    size = sum(len(item.payload) + item.indices.nbytes + item.values.nbytes for item in shells)
    return max(size, _MOVES_CACHE_BYTES // _MAXIMUM_ENTRY_COUNT)


def _measure_difference(difference: Difference) -> int:
    return max(len(difference.payload), _DIFFERENCE_CACHE_BYTES // _MAXIMUM_ENTRY_COUNT)
