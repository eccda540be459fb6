"""The reference model: the narrowest slice, trained with Adam on the pooled rows."""

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.network import Batch, Network, gather_windows
from sparsefed.forecasting.quantiles.correction import MAXIMUM_BRANCH_SHARE, Correction
from sparsefed.forecasting.training import augment_batch, compute_corrections
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.weights import compute_weights

BATCH_SIZE = 256
PEAK_RATE = 0.004


def train_centrally(
    manifest, training_sets, step_count: int, input_noise: float, shell_count: int = 1
) -> np.ndarray:
    """Return the flat slice after `step_count` steps with a linearly decaying rate."""
    channels = np.hstack([data.series.channels for data in training_sets])
    context = np.hstack([data.series.context for data in training_sets])
    offsets = np.cumsum([0] + [data.series.channels.shape[1] for data in training_sets])
    rows = np.concatenate([data.rows + offsets[i] for i, data in enumerate(training_sets)])
    targets, frequencies = np.hstack([compute_corrections(data) for data in training_sets])
    bounds = np.cumsum(frequencies, dtype=np.float64)
    weights = compute_weights(manifest, np.zeros(manifest.shell_bounds[shell_count], np.int8))
    stepped, first_moment, second_moment = (np.zeros_like(weights) for _ in range(3))
    network = Network(
        unflatten_slice(manifest, stepped, shell_count),
        shell_count,
        ForecasterConfig.from_manifest(manifest).multipliers,
    )
    generator = np.random.default_rng(0)
    for step in range(step_count):
        samples = np.searchsorted(bounds, generator.random(BATCH_SIZE) * bounds[-1])
        batch = Batch(gather_windows(channels, rows[samples]), context[:, rows[samples]])
        factors = augment_batch(
            batch, training_sets[0].series.distance_count, input_noise, generator
        )
        stepped[:] = weights
        network.apply_gradient(batch, targets[samples] / factors, factors)
        gradient = weights - stepped
        first_moment += 0.1 * (gradient - first_moment)
        second_moment += 0.01 * (np.square(gradient) + 1e-20 - second_moment)
        rate = PEAK_RATE * min((step + 1) / 200, 1 - step / step_count)
        weights -= rate * first_moment / (np.sqrt(second_moment) + 1e-7)
    tensors = unflatten_slice(manifest, weights, shell_count)
    if correction := Correction.from_tensors(tensors):
        correction.mix[0] = MAXIMUM_BRANCH_SHARE  # An untrained branch would lower the target.
    return weights
