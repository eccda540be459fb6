"""Chooses the bounded part of `master - published` that a version publishes.

What is not published stays in that difference, so the downlink does not depend on the cohort's
size.
"""

import math
from itertools import accumulate, pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.curvature import Block, Spectrum
from sparsefed.aggregation.optimizer import ModelState
from sparsefed.budget.plan import Plan
from sparsefed.budget.recipe import Downlink
from sparsefed.compression.codec import encode_dense, encode_sparse
from sparsefed.compression.top_k import select_top_k
from sparsefed.model.manifest import Manifest

# The factors are noisy estimates, so the metric is only a weak power of them.
METRIC_POWER = 0.18
METRIC_DAMPING = 0.35
PASS_COUNT = 8


def select_moves(state: ModelState, manifest: Manifest, plan: Plan, version: int) -> list[bytes]:
    """Return each shell's encoded delta, indexed from the shell's start. `state` is unchanged."""
    payloads, dead_zone = [], plan.recipe.dead_zone
    for shell, (start, stop) in enumerate(pairwise(manifest.shell_bounds)):
        if (move_limit := plan.compute_move_limit(shell, version)) == 0:
            payloads.append(b"")
            continue
        lattice = state.lattice[start:stop]
        gaps = np.subtract(state.master[start:stop], lattice, dtype=np.float32)
        match plan.recipe.downlink:
            case Downlink.LATTICE if shell == 0 and state.blocks:
                moves = _select_weighted_moves(
                    state, gaps, move_limit, dead_zone, manifest.index_limit
                )
                payloads.append(encode_dense(moves))
            case Downlink.LATTICE:
                payloads.append(_encode_unit_moves(gaps, move_limit, dead_zone))
            case Downlink.TERNARY:
                payloads.append(_encode_ternary(gaps, lattice, move_limit, manifest, shell))
            case Downlink.EXACT:
                # Above 2**24, float32 can round an index beyond the limit.
                limit = manifest.index_limit
                indices = np.clip(lattice + np.rint(gaps).astype(np.int64), -limit, limit)
                payloads.append(encode_dense((indices - lattice).astype(np.int32)))
    return payloads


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
    benefits = np.empty_like(slopes)
    for remaining_pass_count in range(PASS_COUNT, 0, -1):
        np.maximum(np.abs(slopes, out=benefits), thresholds, out=benefits)
        benefits -= thresholds
        benefits[moves != 0] = 0
        benefits[clamped] *= slopes[clamped] * lattice[clamped] < 0
        count = min(move_limit - np.count_nonzero(moves), np.count_nonzero(benefits > 0))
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
    moves[metric.order] = moves.copy()
    return moves


class _Metric:
    """A block-diagonal matrix. Its vectors are permuted by `order`, so each block is a range."""

    def __init__(self, blocks: list[Block], size: int) -> None:
        block_indices = np.concatenate([block.indices.ravel() for block in blocks])
        self.order = np.append(block_indices, np.delete(np.arange(size), block_indices))
        bounds = accumulate((block.indices.size for block in blocks), initial=0)
        self._parts = [
            (slice(*part), _compute_metric(block.left), _compute_metric(block.right))
            for part, block in zip(pairwise(bounds), blocks, strict=True)
        ]
        self.diagonal = np.ones(size, np.float32)
        for part, left, right in self._parts:
            self.diagonal[part] = np.outer(left.diagonal(), right.diagonal()).ravel()

    def multiply(self, vector: NDArray[np.float32]) -> NDArray[np.float32]:
        product = vector.copy()
        for part, left, right in self._parts:
            product[part] = (left @ vector[part].reshape(len(left), -1) @ right).ravel()
        return product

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
