"""The compiled eigendecomposition, against its definition."""

import numpy as np
import pytest

from sparsefed.aggregation.eigen_kernel import decompose_factors


def create_factors(size):
    generator = np.random.default_rng(size)
    samples = generator.normal(size=(size, 3 * size))
    is_active = generator.random((size, 1)) < 0.4
    roots = [
        samples,
        samples[:, :1],
        samples + 30,
        samples * is_active,
        samples * np.logspace(0, -20, size)[:, None],
        samples * np.logspace(-20, 0, size)[:, None],
        np.eye(size),
        np.eye(size) + np.eye(size, k=1),
        np.zeros((size, 1)),
    ]
    factors = np.stack([root @ root.T + 1e-30 for root in roots])
    return np.float32(factors / factors.diagonal(0, 1, 2).mean(1)[:, None, None])


@pytest.mark.parametrize("size", [1, 2, 3, 17, 121, 128])
def test_orthonormal_vectors_and_their_values_give_the_factor(size, monkeypatch):
    monkeypatch.setattr(np.linalg, "eigh", lambda _: pytest.fail("the kernel did not converge"))
    values, vectors = decompose_factors(factors := create_factors(size))
    assert np.abs(vectors.mT @ vectors - np.eye(size)).max() < 1e-5
    expected_values = np.linalg.eigvalsh(factors)
    tolerances = 5e-6 * expected_values[:, -1]  # Rounding errors follow the largest eigenvalue.
    assert (np.abs(np.sort(values) - expected_values).max(1) < tolerances).all()
    assert (np.abs(vectors * values[:, None] @ vectors.mT - factors).max((1, 2)) < tolerances).all()


def test_factor_beyond_the_row_length_is_refused():
    with pytest.raises(ValueError, match="at most 128 rows"):
        decompose_factors(np.ones((1, 129, 129), np.float32))
