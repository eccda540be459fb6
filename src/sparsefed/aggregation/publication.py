"""Chooses the bounded part of `master - published` that a version publishes.

What is not published stays in that difference, so the downlink does not depend on the cohort's
size.
"""

import math
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.curvature import Spectrum
from sparsefed.aggregation.optimizer import ModelState
from sparsefed.budget.plan import Plan
from sparsefed.budget.recipe import Downlink
from sparsefed.compression.codec import encode_dense, encode_sparse
from sparsefed.compression.top_k import select_top_k
from sparsefed.model.manifest import Manifest

# The factors are noisy estimates, so the metric is only a weak power of them.
METRIC_POWER = 0.22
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
                payloads.append(encode_dense(np.rint(gaps).astype(np.int32)))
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
    metrics = [(b.indices, _compute_metric(b.left), _compute_metric(b.right)) for b in state.blocks]
    clamped = np.flatnonzero(np.abs(state.lattice[: len(gaps)]) == index_limit)
    moves, diagonal = np.zeros(len(gaps), np.int8), np.ones_like(gaps)
    for indices, left, right in metrics:
        diagonal[indices] *= np.outer(left.diagonal(), right.diagonal())

    def apply_metric(vector: NDArray[np.float32]) -> NDArray[np.float32]:
        product = vector.copy()
        for indices, left, right in metrics:
            product[indices] = left @ vector[indices] @ right
        return product

    slopes = apply_metric(gaps)
    for remaining_pass_count in range(PASS_COUNT, 0, -1):
        benefits = np.maximum(np.abs(slopes) - dead_zone * diagonal, 0) * (moves == 0)
        benefits[clamped] *= slopes[clamped] * state.lattice[clamped] < 0
        count = min(move_limit - np.count_nonzero(moves), np.count_nonzero(benefits))
        selected = select_top_k(benefits, math.ceil(count / remaining_pass_count))
        moves[selected] = np.sign(slopes[selected])
        next_slopes = apply_metric(gaps - moves)
        # Moves that correct the same error overshoot together. Only the best of them stay.
        overlap = moves[selected] @ (slopes - next_slopes)[selected] - diagonal[selected].sum()
        if overlap > (benefit := benefits[selected].sum()):
            kept_count = math.ceil(len(selected) * benefit / overlap)
            moves[selected[np.argsort(-benefits[selected])[kept_count:]]] = 0
            next_slopes = apply_metric(gaps - moves)
        slopes = next_slopes
    return moves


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
