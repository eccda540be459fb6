"""The default server optimizer, which steps in each kernel's eigenbasis."""

import numpy as np
import pytest
import safetensors.numpy

from sparsefed.aggregation import curvature
from sparsefed.aggregation.optimizer import apply_sums, create_state
from sparsefed.aggregation.publication import select_moves
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload
from sparsefed.coordinator.leader.checkpoint_format import encode_state, restore_state
from sparsefed.model.manifest import Manifest, TensorSpec

SHAPE = 24, 150  # Two blocks.
# The attribute selects the server rate of the forecaster, whose lattice is as coarse as this one.
MANIFEST = Manifest((TensorSpec("layer.weight", SHAPE),), (1.0,), attributes={"forecaster": {}})
# Inputs with a large common part, as the outputs of a ReLU layer have.
COVARIANCE = 0.1 * np.eye(SHAPE[1]) + 0.9
OPTIMUM = np.random.default_rng(0).normal(0, 2, SHAPE)


def train_regression(state, daily_bytes, versions, optimum=OPTIMUM):
    """Apply exact gradients at the published weights. Return each version's loss."""
    plan, losses = create_plan(MANIFEST, Settings(daily_bytes=daily_bytes), {128: 4_000}), []
    for version in versions:
        errors = optimum - state.lattice.reshape(SHAPE)
        losses.append(np.vdot(errors @ COVARIANCE, errors))
        sums = (1e5 * errors @ COVARIANCE).ravel().astype(np.int64)
        apply_sums(state, MANIFEST, plan.recipe, version, sums, [100])
        previous_lattice = state.lattice.copy()
        add_payload(state.lattice, *select_moves(state, MANIFEST, plan, version))
        assert np.abs(state.lattice - previous_lattice).sum() <= plan.compute_move_limit(0, version)
    return np.array(losses)


def test_step_is_stable_without_a_move_limit():
    losses = train_regression(create_state(MANIFEST), 10_000_000, range(120))
    assert losses.max() == losses[0]
    assert losses[-20:].max() < 0.02 * losses[0]


def test_step_does_not_depend_on_the_choice_of_eigenvectors(monkeypatch):
    state, restored = create_state(MANIFEST), create_state(MANIFEST)
    train_regression(state, 100_000, range(3))
    restore_state(restored, encode_state(state))
    train_regression(state, 100_000, [3])
    decompose, generator = np.linalg.eigh, np.random.default_rng(1)

    def decompose_in_another_basis(matrices):
        rotation = np.linalg.qr(generator.normal(size=matrices.shape))[0]
        values, vectors = decompose(rotation.mT @ matrices @ rotation)
        return np.float32(values[..., ::-1]), np.float32(rotation @ vectors[..., ::-1])

    monkeypatch.setattr(np.linalg, "eigh", decompose_in_another_basis)
    train_regression(restored, 100_000, [3])
    np.testing.assert_allclose(restored.master, state.master, atol=1e-3)


def test_kernel_takes_the_same_step_as_lapack(monkeypatch):
    state, restored = create_state(MANIFEST), create_state(MANIFEST)
    train_regression(state, 100_000, range(3))
    restore_state(restored, encode_state(state))
    train_regression(state, 100_000, [3])
    monkeypatch.setattr(curvature, "KERNEL_ELEMENT_COUNT", 0)
    monkeypatch.setattr(np.linalg, "eigh", lambda _: pytest.fail("the kernel was not used"))
    train_regression(restored, 100_000, [3])
    np.testing.assert_allclose(restored.master, state.master, atol=1e-3)


def test_checkpoint_of_release_0_2_keeps_its_weights():
    state, restored = create_state(MANIFEST), create_state(MANIFEST)
    losses = train_regression(state, 100_000, range(20))
    names = "master", "second_moment", "lattice", "step_counts"
    restore_state(restored, safetensors.numpy.save({name: getattr(state, name) for name in names}))
    assert all(np.array_equal(getattr(restored, name), getattr(state, name)) for name in names)
    assert train_regression(restored, 100_000, range(20, 50))[-1] < losses[-1] / 2


def test_moves_that_compensate_for_others_stop_at_the_index_limit():
    state, limit = create_state(MANIFEST), MANIFEST.index_limit
    state.master[:] = limit
    state.lattice[::2] = limit
    train_regression(state, 10_000_000, range(10), optimum=np.full(SHAPE, 99))
    assert state.lattice.max() == limit


@pytest.mark.parametrize("shape", [(1, 3_000_000), (1_000_000, 3), (4_000, 4_000)])
def test_factors_of_any_kernel_have_a_bounded_size(shape):
    manifest = Manifest((TensorSpec("weight", shape),), widths=(1.0,))
    assert create_state(manifest).curvature_factors.nbytes < 20e6
