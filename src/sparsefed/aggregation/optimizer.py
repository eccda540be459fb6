"""The server optimizer: turns a version's integer sums into the next master weights."""

import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.curvature import Block, count_factor_elements, update_factors
from sparsefed.budget.recipe import Recipe, ServerOptimizer
from sparsefed.budget.regularization import is_tuned_forecaster
from sparsefed.compression.change import CHANGE_NORM_LIMIT
from sparsefed.model.fixed_point import FRACTION_BITS
from sparsefed.model.manifest import Manifest
from sparsefed.process.threads import Result, process_parts

_CHUNK_SIZE = 1 << 16  # Temporaries of this many elements stay in the L2 cache.
_MINIMUM_DIVISOR = 4
"""A shell's sum is divided by at least this, so that a few wide devices cannot dominate it."""
# Without any memory, one deviation of 0 would divide a nonzero momentum by 0.
_MINIMUM_KRONECKER_DECAY = 0.01
MOMENTUM = 0.6
CENTERING = 0.9
"""The share of the first moment that the second moments omit.

Directions that overshoot then get short steps, and consistent ones long steps. Below 1, the step
of a constant update stays bounded.
"""
GAP_DECAY = 0.11
"""The share of `master - published` that a full-rate version of the Kronecker optimizer discards.

Devices compute their updates at the published weights, so they send an unpublished step again.
The decay fades faster than the rate, or small but consistent steps would never leave the dead zone.
"""
GROUP_DAMPING_POWER = 0.25
"""A block or tensor with larger updates than the rest of the shell is damped more."""
_COMMON_SHARE = 0.3  # Of a healthy update's norm, the part that does not average out.
_MINIMUM_VERSION_WEIGHT = 0.04
_LARGE_COHORT_SIZE = 200
_LARGE_COHORT_RATE_FLOOR = 0.35


@dataclass(frozen=True)
class ModelState:
    """All state that one version passes to the next."""

    master: NDArray[np.float32]
    """The exact weights, as real-valued lattice indices."""
    second_moment: NDArray[np.float32]
    lattice: NDArray[np.signedinteger[Any]]
    """The published weights."""
    step_counts: NDArray[np.int64]
    """Per shell, the versions that have contributed to `second_moment`."""
    first_moment: NDArray[np.float32]
    """Of shell 0. Only the Kronecker optimizer uses this and the next two."""
    curvature_factors: NDArray[np.float32]
    blocks: list[Block] = field(default_factory=list)
    """The decomposition of `curvature_factors` in the last step. It is not stored."""

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        return {name: value for name, value in vars(self).items() if name != "blocks"}


def create_state(manifest: Manifest) -> ModelState:
    """Return the state of version 0. `np.zeros` would leave the page faults to the first merge."""
    size = manifest.parameter_count
    return ModelState(
        master=np.full(size, 0, "<f4"),
        second_moment=np.full(size, 0, "<f4"),
        lattice=np.zeros(size, manifest.index_dtype),
        step_counts=np.zeros(manifest.shell_count, "<i8"),
        first_moment=np.full(manifest.shell_bounds[1], 0, "<f4"),
        curvature_factors=np.full(count_factor_elements(manifest), 0, "<f4"),
    )


def reset_optimizer(state: ModelState) -> None:
    """Set the master weights to the published ones, and clear the optimizer's statistics."""
    state.master[:] = state.lattice
    statistics = state.first_moment, state.second_moment, state.curvature_factors, state.step_counts
    for array in statistics:
        array.fill(0)


def apply_sums(
    state: ModelState,
    manifest: Manifest,
    recipe: Recipe,
    version: int,
    sums: NDArray[np.signedinteger[Any]],
    update_counts: Sequence[int],
) -> None:
    """Apply the sum of the updates to `version`. A shell without updates does not change."""
    state.blocks.clear()
    weight = 1.0
    if recipe.server_optimizer == ServerOptimizer.KRONECKER and is_tuned_forecaster(manifest):
        weight = _compute_version_weight(sums[: manifest.shell_bounds[1]], update_counts[0])

    def apply_shell(shell: int) -> None:
        if (update_count := update_counts[shell]) == 0:
            return
        rate = weight * compute_rate(recipe, version, update_count)
        mean_factor = weight * 2.0**-FRACTION_BITS / max(update_count, _MINIMUM_DIVISOR)
        if recipe.server_optimizer == ServerOptimizer.KRONECKER and shell == 0:
            means = sums[: manifest.shell_bounds[1]].astype(np.float32) * mean_factor
            _apply_kronecker_step(state, manifest, recipe, means, rate)
        elif recipe.server_optimizer != ServerOptimizer.SGD:
            _apply_rms_step(state, manifest, recipe, shell, sums, mean_factor, rate)
        else:
            for chunk, lattice_step in _iterate_chunks(manifest, shell):
                steps = sums[chunk].astype(np.float32) * (rate * mean_factor / lattice_step)
                _move_master(state.master[chunk], steps, manifest.index_limit)

    process_shells(apply_shell, manifest)


def process_shells(process_shell: Callable[[int], Result], manifest: Manifest) -> list[Result]:
    """Return each shell's result. Shell 0 takes longest, so the others run beside it."""
    with ThreadPoolExecutor(1) as executor:
        wide_results = executor.map(process_shell, range(1, manifest.shell_count))
        return [process_shell(0), *wide_results]


def compute_rate(recipe: Recipe, version: int, update_count: int) -> float:
    """Return the server rate of a shell that has `update_count` updates to `version`."""
    decay = max(1 / (1 + version / recipe.rate_decay_versions), recipe.rate_floor)
    confidence = math.sqrt(min(update_count / recipe.full_rate_update_count, 1))
    rate = recipe.server_rate * decay * confidence
    if recipe.server_optimizer == ServerOptimizer.RMS:
        # The mean of many updates has little noise to enlarge its root mean square, so every
        # weight would take a full step at once and overshoot.
        rate *= min(max(_LARGE_COHORT_SIZE / update_count, _LARGE_COHORT_RATE_FLOOR), 1)
    return rate


def _compute_version_weight(sums: NDArray[np.signedinteger[Any]], update_count: int) -> float:
    """Return less than 1 if `sums` is longer than healthy devices of the forecaster can make it.

    Faulty devices then dominate it, and the fast pace publishes dozens of versions before they are
    quarantined.
    """
    healthy_norm = CHANGE_NORM_LIMIT * math.hypot(_COMMON_SHARE * update_count, update_count**0.5)
    norm = float(np.linalg.norm(sums.astype(np.float32) * 2.0**-FRACTION_BITS))
    return max((healthy_norm / norm) ** 2, _MINIMUM_VERSION_WEIGHT) if norm > healthy_norm else 1.0


def _iterate_chunks(manifest: Manifest, shell: int) -> Iterator[tuple[slice, float]]:
    """Yield the parts of a shell's flat range, each with its tensor's lattice step."""
    for span in manifest.spans:
        if span.shell == shell:
            for start in range(span.start, span.stop, _CHUNK_SIZE):
                yield slice(start, min(start + _CHUNK_SIZE, span.stop)), span.tensor.lattice_step


def _apply_rms_step(
    state: ModelState,
    manifest: Manifest,
    recipe: Recipe,
    shell: int,
    sums: NDArray[np.signedinteger[Any]],
    mean_factor: float,
    rate: float,
) -> None:
    chunks = [chunk for chunk, _ in _iterate_chunks(manifest, shell)]
    root_sum = 0.0
    for chunk in chunks:
        means = sums[chunk].astype(np.float32) * mean_factor
        moment = state.second_moment[chunk]
        moment *= recipe.second_moment_decay
        # The constant keeps the moment of an index that is never sent out of the subnormal range,
        # where arithmetic is slow.
        moment += (1 - recipe.second_moment_decay) * np.square(means) + 1e-30
        root_sum += float(np.sqrt(moment).sum())
    state.step_counts[shell] += 1
    bias_correction = math.sqrt(1 - recipe.second_moment_decay ** int(state.step_counts[shell]))
    shrinkage = (recipe.weight_decay or 0) * rate / recipe.server_rate
    damping = recipe.damping * root_sum / (chunks[-1].stop - chunks[0].start)
    for chunk in chunks:
        steps = sums[chunk].astype(np.float32) * (rate * mean_factor * bias_correction)
        steps /= np.sqrt(state.second_moment[chunk]) + damping
        steps -= shrinkage * state.master[chunk]
        _move_master(state.master[chunk], steps, manifest.index_limit)


def _apply_kronecker_step(
    state: ModelState, manifest: Manifest, recipe: Recipe, means: NDArray[np.float32], rate: float
) -> None:
    """Take shell 0's RMS step, with Nesterov momentum, in the eigenbasis of each block.

    The plain RMS step moves correlated weights together, and so overshoots in their common
    direction. journal/server-optimizer.md has the measurements.
    """
    shell = slice(len(means))
    deviations = means - CENTERING * state.first_moment
    state.first_moment[:] += (1 - MOMENTUM) * (means - state.first_moment)
    state.first_moment[np.abs(state.first_moment) < 1e-20] = 0  # Subnormal numbers are slow.
    steps = MOMENTUM * state.first_moment + (1 - MOMENTUM) * means
    moment = state.second_moment[shell]
    decay = max(recipe.second_moment_decay, _MINIMUM_KRONECKER_DECAY)
    moment += (1 - decay) * (np.square(deviations) - moment) + 1e-30
    state.step_counts[0] += 1
    roots = np.sqrt(moment / (1 - decay ** int(state.step_counts[0])))
    state.blocks.extend(update_factors(manifest, state.curvature_factors, deviations))
    group_means = np.empty_like(roots)
    for chunk, _ in _iterate_chunks(manifest, 0):
        group_means[chunk] = roots[chunk].mean()

    def rotate_block(block: Block) -> None:
        indices, left, right = block
        block_roots = np.sqrt(np.outer(left.values, right.values))
        block_roots *= np.sqrt(np.square(roots[indices]).mean())
        roots[indices], group_means[indices] = block_roots, block_roots.mean()
        steps[indices] = left.vectors.T @ steps[indices] @ right.vectors

    def restore_block(block: Block) -> None:
        steps[block.indices] = block.left.vectors @ steps[block.indices] @ block.right.vectors.T

    process_parts(rotate_block, state.blocks)
    damping = recipe.damping * roots.mean() * (group_means / roots.mean()) ** GROUP_DAMPING_POWER
    steps *= rate / (roots + damping)
    process_parts(restore_block, state.blocks)
    master, rate_share = state.master[shell], rate / recipe.server_rate
    steps -= (recipe.weight_decay or 0) * rate_share * master
    _move_master(master, steps, manifest.index_limit)
    master -= GAP_DECAY * rate_share**2 * (master - state.lattice[shell])


def _move_master(master: NDArray[np.float32], steps: NDArray[np.float32], limit: int) -> None:
    master += steps
    np.clip(master, -limit, limit, out=master)
