"""An evaluation computes each distinct input once, and gets the network's outputs."""

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest, get_context_name
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.network import Batch
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.devices.memoized_network import MemoizedNetwork

MANIFEST = create_manifest(ForecasterConfig(15_000))


def test_only_new_inputs_reach_the_network(monkeypatch):
    generator = np.random.default_rng(1)
    lattice = generator.integers(-1, 2, MANIFEST.parameter_count, np.int8)
    weights = compute_weights(MANIFEST, lattice)
    network = Forecaster(MANIFEST, None).create_network((weights, 3))
    context_count = unflatten_slice(MANIFEST, weights, 3)[get_context_name(0)].shape[1]
    windows = generator.standard_normal((3, 8, 6), np.float32)
    context = generator.standard_normal((context_count, 6), np.float32)
    windows[..., 4], context[:, 5] = windows[..., 0], context[:, 0]

    def create_batch(indices):
        return Batch(windows[..., indices].reshape(3, -1), context[:, indices])

    compute_outputs, sample_counts = network.compute_outputs, []

    def count_samples(batch):
        sample_counts.append(batch.context.shape[1])
        return compute_outputs(batch)

    expected = compute_outputs(create_batch(slice(None)))
    monkeypatch.setattr(network, "compute_outputs", count_samples)
    memoized = MemoizedNetwork(network)
    for indices in ([0, 1, 1], [3, 1, 2, 0], [2, 0], [4, 5, 0]):
        outputs = memoized.compute_outputs(create_batch(indices))
        np.testing.assert_allclose(outputs, expected[:, indices], rtol=1e-4, atol=1e-5)
    assert sample_counts == [2, 2, 2]
