"""The compiled kernels that tuning uses must compute what a device computes."""

import numpy as np

from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import Compression, compress_update
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest, get_context_name
from sparsefed.forecasting.network import Batch, Network
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.weights import compute_weights
from tools.learning import kernels
from tools.learning.compiled import create_kernel_network

CONFIG = ForecasterConfig(15_000)
MANIFEST = create_manifest(CONFIG)
SIZE = MANIFEST.shell_bounds[1]


def test_kernel_takes_the_step_of_the_network():
    generator, initial = np.random.default_rng(0), compute_weights(MANIFEST, np.zeros(SIZE, int))
    expected, actual = initial.copy(), initial.copy()
    tensors = unflatten_slice(MANIFEST, expected, 1)
    shapes = (3, 8 * 32), (tensors[get_context_name(0)].shape[1], 32), 32
    windows, context, targets = (generator.standard_normal(shape, np.float32) for shape in shapes)
    rates = generator.random(32, np.float32) / 20
    Network(tensors, 1, CONFIG.multipliers).apply_gradient(Batch(windows, context), targets, rates)
    network = create_kernel_network(unflatten_slice(MANIFEST, actual, 1), CONFIG.multipliers)
    kernels.apply_gradient.py_func(network, (windows, context, targets, rates))
    assert np.linalg.norm(expected - initial) > 0.01
    np.testing.assert_allclose(actual, expected, atol=1e-6)


def test_kernel_sends_the_update_of_the_codec():
    residual = np.random.default_rng(0).integers(-(10**7), 10**7, SIZE, np.int32)
    expected, actual, remainder = np.zeros(SIZE, int), np.zeros(SIZE, int), residual.copy()
    payload = compress_update(residual, MANIFEST, Compression.TENSOR_TERNARY, 90, 10**7)
    add_payload(expected, payload)
    stops = np.array([span.stop for span in MANIFEST.spans if span.shell == 0])
    threshold = np.sort(np.abs(residual))[-90]
    kernels.transfer_update.py_func(remainder, actual, threshold, stops, False, 10**7)
    np.testing.assert_allclose(actual, expected, atol=1)
    np.testing.assert_array_equal(actual + remainder, residual)
