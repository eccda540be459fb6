"""The reference model: the narrowest slice, trained with Adam on the pooled rows."""

import numpy as np

from sparsefed.forecasting.network import Network, gather_windows
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.weights import compute_weights

BATCH_SIZE = 256
PEAK_RATE = 0.004


def train_centrally(manifest, training_sets, step_count: int, shell_count: int = 1) -> np.ndarray:
    """Return the flat slice after `step_count` steps with a linearly decaying rate."""
    channels = np.concatenate([data.series.channels for data in training_sets], axis=1)
    offsets = np.cumsum([0] + [data.series.channels.shape[1] for data in training_sets])
    rows = np.concatenate([data.rows + offsets[i] for i, data in enumerate(training_sets)])
    targets = np.concatenate(
        [data.targets - data.series.linear_forecasts[data.rows] for data in training_sets]
    )
    weights = compute_weights(manifest, np.zeros(manifest.shell_bounds[shell_count], np.int8))
    stepped, first_moment, second_moment = (np.zeros_like(weights) for _ in range(3))
    network = Network(unflatten_slice(manifest, stepped, shell_count), shell_count)
    generator = np.random.default_rng(0)
    for step in range(step_count):
        samples = generator.integers(len(rows), size=BATCH_SIZE)
        stepped[:] = weights
        network.apply_gradient(gather_windows(channels, rows[samples]), targets[samples], 1.0)
        gradient = weights - stepped
        first_moment += 0.1 * (gradient - first_moment)
        second_moment += 0.01 * (np.square(gradient) + 1e-20 - second_moment)
        rate = PEAK_RATE * min((step + 1) / 200, 1 - step / step_count)
        weights -= rate * first_moment / (np.sqrt(second_moment) + 1e-7)
    return weights
