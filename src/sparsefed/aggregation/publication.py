"""Chooses the bounded part of `master - published` that a version publishes.

What is not published stays in that difference, so the downlink does not depend on the cohort's
size.
"""

import math
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.curvature import Block, Spectrum
from sparsefed.aggregation.optimizer import ModelState, process_shells
from sparsefed.budget.plan import Plan
from sparsefed.budget.recipe import Downlink
from sparsefed.compression.codec import encode_dense, encode_sparse
from sparsefed.compression.top_k import select_top_k
from sparsefed.model.manifest import Manifest
from sparsefed.process.threads import process_parts

# The factors are noisy estimates, so the metric is only a weak power of them.
METRIC_POWER = 0.18
METRIC_DAMPING = 0.35
PASS_COUNT = 8
_CHUNK_SIZE = 1 << 17

_Part = tuple[slice, NDArray[np.float32], NDArray[np.float32]]


def select_moves(state: ModelState, manifest: Manifest, plan: Plan, version: int) -> list[bytes]:
    """Return each shell's encoded delta, indexed from the shell's start. `state` is unchanged."""

    def select_shell_moves(shell: int) -> bytes:
        if (move_limit := plan.compute_move_limit(shell, version)) == 0:
            return b""
        part, dead_zone = slice(*manifest.shell_bounds[shell : shell + 2]), plan.recipe.dead_zone
        lattice, limit = state.lattice[part], manifest.index_limit
        gaps = np.subtract(state.master[part], lattice, dtype=np.float32)
        match plan.recipe.downlink:
            case Downlink.LATTICE if shell == 0 and state.blocks:
                return encode_dense(
                    _select_weighted_moves(state, gaps, move_limit, dead_zone, limit)
                )
            case Downlink.LATTICE:
                return _encode_unit_moves(gaps, move_limit, dead_zone)
            case Downlink.TERNARY:
                return _encode_ternary(gaps, lattice, move_limit, manifest, shell)
            case Downlink.EXACT:
                # Above 2**24, float32 can round an index beyond the limit.
                indices = np.clip(lattice + np.rint(gaps).astype(np.int64), -limit, limit)
                return encode_dense((indices - lattice).astype(np.int32))

    return process_shells(select_shell_moves, manifest)


def _encode_unit_moves(gaps: NDArray[np.float32], move_limit: int, dead_zone: float) -> bytes:
    """Move the indices that are furthest from their master weight by one step.

    The dead zone keeps an index from oscillating around a master weight between two steps.
    """
    indices = select_top_k(gaps, move_limit)
    indices = indices[np.abs(gaps[indices]) > dead_zone]
    return encode_sparse(indices, np.sign(gaps[indices]).astype(np.int8))


def _select_weighted_moves(
    state: ModelState,
    gaps: NDArray[np.float32],
    move_limit: int,
    dead_zone: float,
    index_limit: int,
) -> NDArray[np.int8]:
    """Return unit moves that greedily lower `gaps` in the norm that the curvature defines.

    Each pass makes some of the moves, and the next one compensates for their rounding errors.
    """
    metric = _Metric(state.blocks, len(gaps))
    lattice, slopes = state.lattice[metric.order], metric.multiply(gaps[metric.order])
    clamped = np.flatnonzero(np.abs(lattice) == index_limit)
    moves, thresholds = np.zeros(len(gaps), np.int8), dead_zone * metric.diagonal
    benefits, moved = np.empty_like(slopes), np.empty(0, np.int64)

    def compute_benefits(start: int) -> int:
        part = slice(start, start + _CHUNK_SIZE)
        np.maximum(np.abs(slopes[part], out=benefits[part]), thresholds[part], out=benefits[part])
        benefits[part] -= thresholds[part]
        return int(np.count_nonzero(benefits[part] > 0))

    for remaining_pass_count in range(PASS_COUNT, 0, -1):
        count = sum(process_parts(compute_benefits, range(0, len(slopes), _CHUNK_SIZE)))
        for excluded in (moved, clamped[slopes[clamped] * lattice[clamped] >= 0]):
            count -= int(np.count_nonzero(benefits[excluded] > 0))
            benefits[excluded] = 0
        count = min(move_limit - len(moved), count)
        selected = select_top_k(benefits, math.ceil(count / remaining_pass_count))
        previous_slopes = slopes[selected]
        moves[selected] = np.sign(previous_slopes)
        metric.add_sparse_product(slopes, selected, -moves[selected])
        # Moves that correct the same error overshoot together. Only the best of them stay.
        overlap = moves[selected] @ (previous_slopes - slopes[selected])
        overlap -= metric.diagonal[selected].sum()
        if overlap > (benefit := benefits[selected].sum()):
            kept_count = math.ceil(len(selected) * benefit / overlap)
            dropped = np.sort(selected[np.argsort(-benefits[selected])[kept_count:]])
            metric.add_sparse_product(slopes, dropped, moves[dropped])
            moves[dropped] = 0
        moved = np.append(moved, selected[moves[selected] != 0])
    unpermuted_moves = np.zeros_like(moves)
    unpermuted_moves[metric.order[moved]] = moves[moved]
    return unpermuted_moves


class _Metric:
    """A block-diagonal matrix. Its vectors are permuted by `order`, so each block is a range."""

    def __init__(self, blocks: list[Block], size: int) -> None:
        self.order, self.diagonal = np.empty(size, np.intp), np.ones(size, np.float32)
        bounds = list(accumulate((block.indices.size for block in blocks), initial=0))
        is_outside_blocks = np.ones(size, np.bool_)

        def create_part(index: int) -> _Part:
            block, part = blocks[index], slice(*bounds[index : index + 2])
            left, right = _compute_metric(block.left), _compute_metric(block.right)
            self.order[part], is_outside_blocks[block.indices] = block.indices.ravel(), False
            self.diagonal[part] = np.outer(left.diagonal(), right.diagonal()).ravel()
            return part, left, right

        self._parts = process_parts(create_part, range(len(blocks)))
        self.order[bounds[-1] :] = np.flatnonzero(is_outside_blocks)

    def multiply(self, vector: NDArray[np.float32]) -> NDArray[np.float32]:
        """Replace `vector` with the product."""

        def multiply_part(item: _Part) -> None:
            part, left, right = item
            vector[part] = (left @ vector[part].reshape(len(left), -1) @ right).ravel()

        process_parts(multiply_part, self._parts)
        return vector

    def add_sparse_product(
        self, target: NDArray[np.float32], indices: NDArray[np.int64], values: NDArray[np.int8]
    ) -> None:
        """Add the product with the vector that has `values` at the ascending `indices`."""
        stop = 0
        for part, left, right in self._parts:
            start, stop = stop, int(indices.searchsorted(part.stop))
            if stop - start > len(left):  # The dense product is then faster.
                matrix = np.zeros((len(left), len(right)), np.float32)
                matrix.put(indices[start:stop] - part.start, values[start:stop])
                target[part] += (left @ matrix @ right).ravel()
            elif start < stop:
                rows, columns = np.divmod(indices[start:stop] - part.start, len(right))
                target[part] += (left[:, rows] * values[start:stop] @ right[columns]).ravel()
        target[indices[stop:]] += values[stop:]


def _compute_metric(spectrum: Spectrum) -> NDArray[np.float32]:
    """Return a damped power of the factor, with a mean eigenvalue of 1."""
    values = spectrum.values**METRIC_POWER
    values = (values / values.mean() + METRIC_DAMPING) / (1 + METRIC_DAMPING)
    metric: NDArray[np.float32] = spectrum.vectors * values @ spectrum.vectors.T
    return metric


def _encode_ternary(
    gaps: NDArray[np.float32],
    lattice: NDArray[Any],
    move_limit: int,
    manifest: Manifest,
    shell: int,
) -> bytes:
    """Sparse ternary compression: the largest gaps, with one mean magnitude per tensor."""
    indices = select_top_k(gaps, move_limit)
    offset = manifest.shell_bounds[shell]
    stops = [span.stop - offset for span in manifest.spans if span.shell == shell]
    blocks = []
    for group in np.split(indices, np.searchsorted(indices, stops[:-1])):
        magnitude = round(float(np.abs(gaps[group]).mean())) if len(group) else 0
        values = np.sign(gaps[group]).astype(np.int32) * magnitude
        valid = (values != 0) & (np.abs(lattice[group] + values) <= manifest.index_limit)
        blocks.append(encode_sparse(group[valid], values[valid]))
    return b"".join(blocks)
