"""The server optimizer: turns a version's integer sums into the next master weights."""

import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.curvature import Curvature, Floats, count_factor_elements, update_factors
from sparsefed.aggregation.regions import list_plain_spans
from sparsefed.budget.recipe import Recipe, ServerOptimizer
from sparsefed.budget.regularization import is_tuned_forecaster
from sparsefed.compression.change import CHANGE_NORM_LIMIT
from sparsefed.model.fixed_point import FRACTION_BITS
from sparsefed.model.manifest import Manifest
from sparsefed.process.threads import Result, process_parts

_CHUNK_SIZE = 1 << 16  # Temporaries of this many elements stay in the L2 cache.
# The outer shells run beside shell 0, from which each of their calls takes the GIL.
OUTER_CHUNK_SIZE = 1 << 18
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
    blocks: list[Curvature] = field(default_factory=list)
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
            means = _convert_sums(sums[: manifest.shell_bounds[1]], mean_factor)
            _apply_kronecker_step(state, manifest, recipe, means, rate)
        elif recipe.server_optimizer != ServerOptimizer.SGD:
            _apply_rms_step(state, manifest, recipe, shell, sums, mean_factor, rate)
        else:
            for chunk, lattice_step in _iterate_chunks(manifest, shell):
                steps = _convert_sums(sums[chunk], rate * mean_factor / lattice_step)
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
    norm = float(np.linalg.norm(_convert_sums(sums, 2.0**-FRACTION_BITS)))
    return max((healthy_norm / norm) ** 2, _MINIMUM_VERSION_WEIGHT) if norm > healthy_norm else 1.0


def _convert_sums(sums: NDArray[np.signedinteger[Any]], factor: float) -> NDArray[np.float32]:
    product: NDArray[np.float32] = np.multiply(sums, factor, dtype=np.float32)
    return product


def _split_range(start: int, stop: int, size: int = _CHUNK_SIZE) -> list[slice]:
    return [slice(first, min(first + size, stop)) for first in range(start, stop, size)]


def _iterate_chunks(manifest: Manifest, shell: int) -> Iterator[tuple[slice, float]]:
    """Yield the parts of a shell's flat range, each with its tensor's lattice step."""
    for span in manifest.spans:
        if span.shell == shell:
            for chunk in _split_range(span.start, span.stop, OUTER_CHUNK_SIZE):
                yield chunk, span.tensor.lattice_step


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
        means = _convert_sums(sums[chunk], mean_factor)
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
        steps = _convert_sums(sums[chunk], rate * mean_factor * bias_correction)
        steps /= np.sqrt(state.second_moment[chunk]) + damping
        steps -= shrinkage * state.master[chunk]
        _move_master(state.master[chunk], steps, manifest.index_limit)


def _apply_kronecker_step(
    state: ModelState, manifest: Manifest, recipe: Recipe, means: NDArray[np.float32], rate: float
) -> None:
    """Take shell 0's RMS step, with Nesterov momentum, in the eigenbasis of each block.

    The plain RMS step moves correlated weights together, and so overshoots in their common
    direction. journal/server-optimizer.md has the measurements. This overwrites `means`.
    """
    steps, deviations, chunks = means, np.empty_like(means), _split_range(0, len(means))
    decay = max(recipe.second_moment_decay, _MINIMUM_KRONECKER_DECAY)
    for chunk in chunks:
        first_moment, moment = state.first_moment[chunk], state.second_moment[chunk]
        np.subtract(means[chunk], CENTERING * first_moment, out=deviations[chunk])
        first_moment += (1 - MOMENTUM) * (means[chunk] - first_moment)
        first_moment *= np.abs(first_moment) >= 1e-20  # Subnormal numbers are slow.
        np.add(MOMENTUM * first_moment, (1 - MOMENTUM) * means[chunk], out=steps[chunk])
        moment += (1 - decay) * (np.square(deviations[chunk]) - moment) + 1e-30
    state.step_counts[0] += 1
    bias_correction = math.sqrt(1 - decay ** int(state.step_counts[0]))
    state.blocks.extend(update_factors(manifest, state.curvature_factors, deviations))
    _precondition_steps(state, manifest, recipe.damping, steps, rate * bias_correction)
    for chunk in chunks:
        master, rate_share = state.master[chunk], rate / recipe.server_rate
        steps[chunk] -= (recipe.weight_decay or 0) * rate_share * master
        _move_master(master, steps[chunk], manifest.index_limit)
        master -= GAP_DECAY * rate_share**2 * (master - state.lattice[chunk])


def _precondition_steps(
    state: ModelState, manifest: Manifest, damping: float, steps: Floats, rate: float
) -> None:
    """Multiply `steps` by `rate`, and divide them by the damped roots of their second moments."""
    spans = list_plain_spans(manifest, [curvature.region for curvature in state.blocks])
    chunks = [chunk for span in spans for chunk in _split_range(span.start, span.stop)]
    chunk_roots = [np.sqrt(state.second_moment[chunk]) for chunk in chunks]
    # A block's roots are the outer product of these.
    axis_roots = []
    for region, left, right in state.blocks:
        scales = region.read_blocks(state.second_moment).mean((1, 2))[:, None]
        axis_roots.append((np.sqrt(scales) * np.sqrt(left.values), np.sqrt(right.values)))
    root_sum = sum(float(roots.sum()) for roots in chunk_roots)
    root_sum += sum(float(rows.sum(1) @ columns.sum(1)) for rows, columns in axis_roots)
    mean_root = root_sum / len(steps)

    def compute_damping(group_means: Any) -> Any:
        return damping * mean_root * (group_means / mean_root) ** GROUP_DAMPING_POWER

    def divide_region(index: int) -> None:
        (region, left, right), (rows, columns) = state.blocks[index], axis_roots[index]
        divisors = rows[:, :, None] * columns[:, None]
        divisors += compute_damping(rows.mean(1) * columns.mean(1))[:, None, None]
        blocks = left.vectors.swapaxes(-1, -2) @ region.read_blocks(steps) @ right.vectors
        blocks *= np.divide(rate, divisors, out=divisors)
        region.write_blocks(steps, left.vectors @ blocks @ right.vectors.swapaxes(-1, -2))

    for chunk, roots in zip(chunks, chunk_roots, strict=True):
        steps[chunk] *= rate / (roots + compute_damping(roots.mean()))
    process_parts(divide_region, range(len(state.blocks)))


def _move_master(master: NDArray[np.float32], steps: NDArray[np.float32], limit: int) -> None:
    master += steps
    np.clip(master, -limit, limit, out=master)
