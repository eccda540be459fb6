"""The blocks that have Kronecker factors, whose order every stored checkpoint depends on."""

import numpy as np
import pytest

from sparsefed.aggregation.curvature import update_factors
from sparsefed.aggregation.metric import Metric
from sparsefed.aggregation.optimizer import create_state
from sparsefed.aggregation.regions import list_regions
from sparsefed.model.manifest import Manifest, TensorSpec

SHAPES = {"first.kernel": (131, 1_201), "first.bias": (131,), "first.context": (131, 3, 90)}
SHAPES |= {"second.kernel": (5, 7), "second.bias": (5,)}
MANIFEST = Manifest(tuple(TensorSpec(*item) for item in SHAPES.items()), widths=(1.0,))
INDICES = np.arange(MANIFEST.parameter_count)


def list_expected_blocks():
    """As release 0.3.0 defined them."""
    tensors = {span.tensor.name: INDICES[span.start : span.stop] for span in MANIFEST.spans}
    first = [tensors[name].reshape(131, -1) for name in ("first.kernel", "first.context")]
    rows = np.array_split(np.hstack(first), 2)
    blocks = [block for part in rows for block in np.array_split(part, 12, axis=1)]
    return [*blocks, tensors["second.kernel"].reshape(5, 7)]


def test_factors_keep_their_stored_order():
    means = np.random.default_rng(0).normal(size=len(INDICES)).astype(np.float32)
    update_factors(MANIFEST, factors := create_state(MANIFEST).curvature_factors, means)
    blocks = [means[indices] for indices in list_expected_blocks()]
    expected = [product for block in blocks for product in (block @ block.T, block.T @ block)]
    np.testing.assert_allclose(factors, 0.05 * np.concatenate(expected, axis=None), atol=1e-4)


def test_writing_every_region_restores_exactly_the_kernels():
    target = np.full_like(INDICES, -1)
    for region in list_regions(MANIFEST):
        region.write_blocks(target, region.read_blocks(INDICES))
    is_kernel = np.isin(INDICES, np.concatenate(list_expected_blocks(), axis=None))
    np.testing.assert_array_equal(target, np.where(is_kernel, INDICES, -1))


@pytest.mark.parametrize("density", [0, 0.0001, 0.003, 0.5])
def test_sparse_product_of_the_metric_equals_the_dense_one(density):
    generator = np.random.default_rng(0)
    means = generator.normal(size=len(INDICES)).astype(np.float32)
    factors = create_state(MANIFEST).curvature_factors
    metric = Metric(update_factors(MANIFEST, factors, means), MANIFEST)
    np.testing.assert_array_equal(metric.unpermute(metric.permute(INDICES)), INDICES)
    moves = np.int8(np.sign(means) * (generator.random(len(INDICES)) < density))
    product, indices = np.zeros_like(means), np.flatnonzero(moves)
    metric.add_sparse_product(product, indices, moves[indices])
    np.testing.assert_allclose(product, metric.multiply(np.float32(moves)), atol=1e-5)
