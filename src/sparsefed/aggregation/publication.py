"""Chooses the bounded part of `master - published` that a version publishes.

What is not published stays in that difference, so the downlink does not depend on the cohort's
size.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.metric import Metric
from sparsefed.aggregation.optimizer import OUTER_CHUNK_SIZE, ModelState, process_shells
from sparsefed.budget.plan import Plan
from sparsefed.budget.recipe import Downlink
from sparsefed.compression.codec import encode_dense, encode_sparse
from sparsefed.compression.top_k import select_top_k
from sparsefed.model.manifest import Manifest

PASS_COUNT = 8
_CHUNK_SIZE = 1 << 17


def select_moves(state: ModelState, manifest: Manifest, plan: Plan, version: int) -> list[bytes]:
    """Return each shell's encoded delta, indexed from the shell's start. `state` is unchanged."""

    def select_shell_moves(shell: int) -> bytes:
        if (move_limit := plan.compute_move_limit(shell, version)) == 0:
            return b""
        part, dead_zone = slice(*manifest.shell_bounds[shell : shell + 2]), plan.recipe.dead_zone
        master, lattice, limit = state.master[part], state.lattice[part], manifest.index_limit
        match plan.recipe.downlink:
            case Downlink.LATTICE if shell == 0 and state.blocks:
                return encode_dense(_select_weighted_moves(state, manifest, move_limit, dead_zone))
            case Downlink.LATTICE:
                return _encode_unit_moves(master, lattice, move_limit, dead_zone)
            case Downlink.TERNARY:
                gaps = _compute_gaps(master, lattice)
                return _encode_ternary(gaps, lattice, move_limit, manifest, shell)
            case Downlink.EXACT:
                gaps = _compute_gaps(master, lattice)
                # Above 2**24, float32 can round an index beyond the limit.
                indices = np.clip(lattice + np.rint(gaps).astype(np.int64), -limit, limit)
                return encode_dense((indices - lattice).astype(np.int32))

    return process_shells(select_shell_moves, manifest)


def _compute_gaps(master: NDArray[np.float32], lattice: NDArray[Any]) -> NDArray[np.float32]:
    gaps: NDArray[np.float32] = np.subtract(master, lattice, dtype=np.float32)
    return gaps


def _encode_unit_moves(
    master: NDArray[np.float32], lattice: NDArray[Any], move_limit: int, dead_zone: float
) -> bytes:
    """Move the indices that are furthest from their master weight by one step.

    The dead zone keeps an index from oscillating around a master weight between two steps.
    """

    def find_candidates(start: int) -> NDArray[np.int64]:
        part = slice(start, start + OUTER_CHUNK_SIZE)
        gaps = _compute_gaps(master[part], lattice[part])
        indices = np.flatnonzero(np.abs(gaps, out=gaps) > dead_zone)
        if len(indices) > move_limit:
            indices = select_top_k(gaps, move_limit)
        return indices + start

    indices = np.concatenate(list(map(find_candidates, range(0, len(master), OUTER_CHUNK_SIZE))))
    gaps = _compute_gaps(master[indices], lattice[indices])
    selected = select_top_k(gaps, move_limit)
    return encode_sparse(indices[selected], np.sign(gaps[selected]).astype(np.int8))


def _select_weighted_moves(
    state: ModelState, manifest: Manifest, move_limit: int, dead_zone: float
) -> NDArray[np.int8]:
    """Return unit moves that greedily lower the gaps in the norm that the curvature defines.

    Each pass makes some of the moves, and the next one compensates for their rounding errors.
    """
    metric, index_limit = Metric(state.blocks, manifest), manifest.index_limit
    lattice = metric.permute(state.lattice)
    slopes = metric.permute(state.master)
    slopes = metric.multiply(np.subtract(slopes, lattice, out=slopes, dtype=np.float32))
    clamped = np.flatnonzero(np.abs(lattice) == index_limit)
    moves, thresholds = np.zeros(len(slopes), np.int8), dead_zone * metric.diagonal
    benefits, moved = np.empty_like(slopes), np.empty(0, np.int64)

    def compute_benefits(start: int) -> int:
        part = slice(start, start + _CHUNK_SIZE)
        np.maximum(np.abs(slopes[part], out=benefits[part]), thresholds[part], out=benefits[part])
        benefits[part] -= thresholds[part]
        return int(np.count_nonzero(benefits[part] > 0))

    for remaining_pass_count in range(PASS_COUNT, 0, -1):
        count = sum(map(compute_benefits, range(0, len(slopes), _CHUNK_SIZE)))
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
    return metric.unpermute(moves)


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
