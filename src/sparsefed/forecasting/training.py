"""A device's local training of the shared network."""

import math
from collections.abc import Callable, Iterator
from itertools import chain, islice

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.change import CHANGE_NORM_LIMIT
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.network import Batch, Network, gather_windows
from sparsefed.forecasting.series import Series, TrainingSet
from sparsefed.forecasting.surge.shared_network import SurgeNetwork

BATCH_SIZE = 32
COLD_START_SHARE = 0.1
"""The share of steps with the inputs of a new device, which is too rare to learn them alone."""
PRIORITY_FLOOR = 0.3
"""A row's sampling priority is the error of its base plus this multiple of the mean error."""
CONTEXT_NOISE = 0.2
"""Slowly changing inputs identify a device and a day. Noise keeps the network from memorizing."""
SCALE_NOISE = 0.7
"""A history's volatility includes its outcomes, so an exact scale would reveal the rare jumps."""
LATER_LAYER_GAIN = 5.0
"""The factor on the change after the first layer. Without it, top-k selects little else."""

_PREFETCHED_STEP_COUNT = 32

TrainingStep = tuple[Batch, Floats, Floats]
"""A batch, its targets, and the factors on its learning rate."""


def gather_batch(series: Series, origin_rows: Rows) -> Batch:
    indices = origin_rows - series.input_offset
    return Batch(gather_windows(series.channels, indices), series.gather_context(origin_rows))


def compute_noise_deviations(input_noise: float) -> tuple[float, float]:
    """Return the standard deviations of the scale's logarithm and of the context."""
    # A larger factor on the scale would leave a few samples with all of the gradient.
    return SCALE_NOISE * min(input_noise, math.sqrt(input_noise)), CONTEXT_NOISE * input_noise


def augment_batch(
    batch: Batch, distance_count: int, input_noise: float, generator: np.random.Generator
) -> Floats:
    """Perturb the context in place, and return the random factor on each sample's scale."""
    context = batch.context
    noise = generator.standard_normal((len(context) + 1, context.shape[1]), np.float32)
    scale_noise, context_noise = compute_noise_deviations(input_noise)
    factors: Floats = np.exp(scale_noise * bool(distance_count) * noise[0])
    context[:distance_count] = np.arcsinh(np.sinh(context[:distance_count]) / factors)
    context += context_noise * noise[1:]
    return factors


def compute_corrections(data: TrainingSet) -> tuple[Floats, Floats]:
    """Return the network's target at each of `data.rows`, and the row's weight in the loss."""
    scales = data.series.scales[data.rows]
    # The squared scale would give the squared error exactly, but a few rows would then dominate.
    weights = data.weights * scales * ~data.is_held_out
    return (data.targets - data.series.bases[data.rows]) / scales, weights / weights.sum()


def compute_sampling(data: TrainingSet) -> tuple[Floats, NDArray[np.float64], Floats]:
    """Return each row's target, its cumulative sampling weight, and the factor on its rate."""
    corrections, weights = compute_corrections(data)
    # Rare, large errors carry most of the gradient. They are drawn more often and weigh less,
    # which keeps the gradient's expectation and lowers its variance.
    magnitudes = np.abs(corrections)
    priorities = magnitudes + (PRIORITY_FLOOR * (weights @ magnitudes) + 1e-9)
    bounds = np.cumsum(weights * priorities, dtype=np.float64)
    rates = float(bounds[-1]) / priorities
    return corrections, bounds, rates


def draw_steps(
    data: TrainingSet, step_count: int, input_noise: float, seed: int
) -> Iterator[TrainingStep]:
    """Return the steps. A usual number of them is drawn at once, so that `data` can be freed."""
    steps = _generate_steps(data, step_count, input_noise, seed)
    return chain(list(islice(steps, _PREFETCHED_STEP_COUNT)), steps)


def train_slice(
    network: Network,
    steps: Iterator[TrainingStep],
    surge_step: tuple[SurgeNetwork, Floats] | None,
    learning_rate: float,
    should_continue: Callable[[], bool],
    correction_gradients: list[Floats] | None = None,
) -> None:
    """Take `steps` and one step of each branch, and scale their change for an update.

    Only shell 0's small tensors are scaled. They have most of the change, and the smallest tier
    has no room for a copy of the others.
    """
    if surge_step is None:  # Format 1, for which the scaling was not tuned.
        apply_steps(network, steps, learning_rate, should_continue)
        return
    surge_network, surge_gradients = surge_step
    first_tensors, later_tensors = network.list_small_tensors()
    tensors = [*later_tensors, *first_tensors, surge_network.kernel]
    originals = [tensor.copy() for tensor in tensors]
    step_count = apply_steps(network, steps, learning_rate, should_continue)
    surge_network.apply_step(surge_gradients, learning_rate * step_count)
    correction_norm = 0.0
    if network.correction and correction_gradients:
        rate = learning_rate * step_count
        correction_norm = network.correction.apply_step(correction_gradients, rate)
    for tensor, original in zip(tensors, originals, strict=True):
        tensor -= original
    scale_change(network, surge_network, correction_norm)
    for tensor, original in zip(tensors, originals, strict=True):
        tensor += original


def scale_change(network: Network, surge_network: SurgeNetwork, other_norm: float = 0.0) -> None:
    """Scale the small tensors of two networks that hold a change instead of weights.

    `other_norm` is the part of `CHANGE_NORM_LIMIT` that other tensors have used.
    """
    first_tensors, later_tensors = network.list_small_tensors()
    for change in later_tensors:
        change *= LATER_LAYER_GAIN
    changes = [*later_tensors, *first_tensors, surge_network.kernel]
    limit = math.sqrt(CHANGE_NORM_LIMIT**2 - other_norm**2)
    factor = limit / max(math.hypot(*map(np.linalg.norm, changes)), limit)
    for change in changes:
        change *= factor


def apply_steps(
    network: Network,
    steps: Iterator[TrainingStep],
    learning_rate: float,
    should_continue: Callable[[], bool],
) -> int:
    """Take `steps` while `should_continue` returns True. Return the number taken."""
    step_count = 0
    for batch, targets, rates in steps:
        if not should_continue():
            break
        network.apply_gradient(batch, targets, learning_rate * rates)
        step_count += 1
    return step_count


def _generate_steps(
    data: TrainingSet, step_count: int, input_noise: float, seed: int
) -> Iterator[TrainingStep]:
    generator = np.random.default_rng(seed)
    batches = _generate_batches(data, input_noise, generator)
    cold_share = 1.0 if data.statistics.is_cold else COLD_START_SHARE
    cold_step_count = int(cold_share * step_count + generator.random())
    for step in range(step_count):
        if step == step_count - cold_step_count:
            batches = _generate_batches(data.cold_start_set or data, input_noise, generator)
        yield next(batches)


def _generate_batches(
    data: TrainingSet, input_noise: float, generator: np.random.Generator
) -> Iterator[TrainingStep]:
    """Yield batches without end."""
    corrections, bounds, rates = compute_sampling(data)
    while True:
        samples = np.searchsorted(bounds, generator.random(BATCH_SIZE) * bounds[-1])
        batch = gather_batch(data.series, data.rows[samples])
        factors = augment_batch(batch, data.series.distance_count, input_noise, generator)
        yield batch, corrections[samples] / factors, rates[samples] * factors
