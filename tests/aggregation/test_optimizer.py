import dataclasses
from functools import cache
from itertools import pairwise

import msgspec
import numpy as np
import pytest

from sparsefed.aggregation.optimizer import GAP_DECAY, apply_sums, create_state, reset_optimizer
from sparsefed.aggregation.publication import select_moves
from sparsefed.budget.planner import create_plan
from sparsefed.budget.recipe import PRESETS, Downlink, Recipe, ServerOptimizer
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload, encode_dense
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.model.fixed_point import to_fixed_point
from sparsefed.model.manifest import MAXIMUM_INDEX_LIMIT, Manifest, TensorSpec
from sparsefed.model.weights import compute_weights

FLEET = {128: 16_000, 256: 14_000, 512: 10_000}
RMS_RECIPE = Recipe(server_optimizer=ServerOptimizer.RMS, full_rate_update_count=60)


@cache
def create_setup(preset="default", parameter_count=30_000, cohort_size=None):
    manifest = create_manifest(
        ForecasterConfig(parameter_count), has_fine_lattice=PRESETS[preset].needs_fine_lattice
    )
    return manifest, create_plan(manifest, Settings(preset=preset, cohort_size=cohort_size), FLEET)


def draw_sums(manifest, seed=0):
    return np.random.default_rng(seed).integers(-(10**6), 10**6, manifest.parameter_count)


def publish_moves(state, manifest, plan):
    payloads = select_moves(state, manifest, plan, 0)
    for (start, stop), payload in zip(pairwise(manifest.shell_bounds), payloads, strict=True):
        add_payload(state.lattice[start:stop], payload)
    return payloads


def test_shell_without_updates_keeps_its_state():
    manifest, plan = create_setup()
    state, boundary = create_state(manifest), manifest.shell_bounds[2]
    apply_sums(state, manifest, plan.recipe, 0, draw_sums(manifest), [9, 5, 0])
    assert state.master[:boundary].all()
    assert not state.master[boundary:].any()
    assert not state.second_moment[boundary:].any()


def test_sgd_at_rate_one_adds_each_shells_mean_over_its_holders():
    manifest, plan = create_setup("stc")
    recipe = msgspec.structs.replace(plan.recipe, server_rate=1.0, full_rate_update_count=1.0)
    state, counts = create_state(manifest), [50, 20, 10]
    mean = np.random.default_rng(0).normal(0, 0.02, manifest.parameter_count)
    sums = to_fixed_point(mean) * np.repeat(counts, np.diff(manifest.shell_bounds))
    apply_sums(state, manifest, recipe, 0, sums, counts)
    change = compute_weights(manifest, state.master) - compute_weights(manifest, state.lattice)
    np.testing.assert_allclose(change, mean, atol=1e-5)


def test_rms_step_does_not_depend_on_the_scale_of_the_updates():
    manifest, _ = create_setup()
    states = [create_state(manifest), create_state(manifest)]
    for state, factor in zip(states, [1, 10**6], strict=True):
        apply_sums(state, manifest, RMS_RECIPE, 0, factor * draw_sums(manifest), [99] * 3)
    np.testing.assert_allclose(states[0].master, states[1].master, rtol=1e-4)


def test_default_step_does_not_depend_on_the_scale_of_healthy_updates():
    manifest, plan = create_setup()
    states = [create_state(manifest), create_state(manifest)]
    for state, factor in zip(states, [1, 1_000], strict=True):
        for version in range(3):
            sums = factor * (draw_sums(manifest, version) // 10**5)
            apply_sums(state, manifest, plan.recipe, version, sums, [99] * 3)
    assert states[0].master.std() > 0.1
    np.testing.assert_allclose(states[0].master, states[1].master, atol=1e-4)


@pytest.mark.parametrize(("update_count", "expected_share"), [(3, 0.5), (12, 1), (5_000, 1)])
def test_default_step_is_shorter_only_for_a_small_cohort(update_count, expected_share):
    manifest, plan = create_setup()
    states = [create_state(manifest), create_state(manifest)]
    for state, count in zip(states, [update_count, 100], strict=True):
        apply_sums(
            state, manifest, plan.recipe, 0, count * (draw_sums(manifest) // 10**4), [count] * 3
        )
    # A shorter step also loses less to the decay of the gap.
    expected = expected_share * states[1].master
    np.testing.assert_allclose(expected, states[0].master, rtol=GAP_DECAY, atol=1e-4)


@pytest.mark.parametrize("update_count", [14, 5_000])
def test_version_that_faulty_devices_dominate_hardly_moves_the_weights(update_count):
    manifest, plan = create_setup()
    direction, step_norms = draw_sums(manifest), []
    direction = direction / np.linalg.norm(direction[: manifest.shell_bounds[1]])
    for mean_norm in (0.02, 0.35 * plan.recipe.norm_bound):
        state, sums = create_state(manifest), to_fixed_point(mean_norm * direction)
        apply_sums(state, manifest, plan.recipe, 0, update_count * sums, [update_count] * 3)
        step_norms.append(np.linalg.norm(state.master))
    assert 0 < step_norms[1] < step_norms[0] / 10


def test_default_step_of_a_constant_update_stays_bounded():
    manifest, plan = create_setup()
    state, step_norms = create_state(manifest), []
    for _ in range(120):
        state.master.fill(0)
        apply_sums(state, manifest, plan.recipe, 0, draw_sums(manifest) // 100, [99, 0, 0])
        step_norms.append(np.linalg.norm(state.master))
    assert step_norms[-1] < min(16 * step_norms[0], 1.02 * step_norms[-20])


def test_zero_sums_leave_the_master_weights_at_zero():
    manifest, plan = create_setup()
    state = create_state(manifest)
    apply_sums(state, manifest, plan.recipe, 0, 0 * draw_sums(manifest), [9] * 3)
    assert not state.master.any()


def test_restored_state_continues_identically():
    manifest, plan = create_setup()
    state, restored = create_state(manifest), create_state(manifest)
    apply_sums(state, manifest, plan.recipe, 0, draw_sums(manifest), [99] * 3)
    for name, array in restored.get_arrays().items():
        array[:] = state.get_arrays()[name]
    for copy in (state, restored):
        apply_sums(copy, manifest, plan.recipe, 1, draw_sums(manifest, 1), [99] * 3)
    np.testing.assert_array_equal(state.master, restored.master)


@pytest.mark.parametrize("preset", ["default", "stc"])
def test_publication_is_bounded_and_converges_to_the_master_weights(preset):
    manifest, plan = create_setup(preset, cohort_size=5_000)
    state, limit = create_state(manifest), manifest.index_limit
    state.master[:300] = np.random.default_rng(0).uniform(-limit, limit, 300)
    for _ in range(300):
        before = state.lattice.copy()
        publish_moves(state, manifest, plan)
        assert np.count_nonzero(state.lattice - before) <= plan.compute_move_limit(0, 0)
        assert np.abs(state.lattice).max() <= limit
    assert np.abs(state.master - state.lattice).max() <= 0.03 * limit


def test_published_indices_stop_at_the_index_limit():
    manifest, plan = create_setup()
    state = create_state(manifest)
    sums = np.zeros(manifest.parameter_count, np.int64)
    sums[7] = -(2**60)
    for _ in range(200):
        apply_sums(state, manifest, plan.recipe, 0, sums, [99, 0, 0])
        publish_moves(state, manifest, plan)
    assert state.lattice[7] == state.master[7] == -manifest.index_limit


def test_delta_of_5000_updates_is_as_small_as_that_of_50_at_real_size():
    manifest, plan = create_setup(parameter_count=16_250_000)
    generator, size = np.random.default_rng(0), manifest.parameter_count
    delta_bytes, merged_bytes = {}, {}
    for update_count in (50, 5_000):
        # The sum of that many random updates of 1% density. Their magnitudes differ, or else
        # ties would cluster the moves at low indices.
        signs = generator.poisson(update_count / 200, (2, 1 << 20))
        sums = np.resize(signs[0] - signs[1], size) * generator.integers(500, 1500, size)
        state = create_state(manifest)
        for version in range(6):
            apply_sums(state, manifest, plan.recipe, version, sums, [update_count] * 3)
        delta_bytes[update_count] = sum(map(len, select_moves(state, manifest, plan, 0)))
        merged_bytes[update_count] = len(encode_dense(sums))
    assert 0 < delta_bytes[5_000] <= 1.02 * delta_bytes[50]
    assert merged_bytes[5_000] > 500 * delta_bytes[5_000]


def test_reset_leaves_nothing_to_publish():
    manifest, plan = create_setup()
    state = create_state(manifest)
    apply_sums(state, manifest, plan.recipe, 0, draw_sums(manifest), [99] * 3)
    state.lattice.fill(3)
    reset_optimizer(state)
    assert select_moves(state, manifest, plan, 1) == [b""] * 3
    assert (state.lattice == 3).all()
    assert (state.master == 3).all()
    assert not state.second_moment.any()


def test_very_small_and_very_large_cohorts_take_smaller_rms_steps():
    manifest, _ = create_setup()
    step_norms = {}
    for update_count in (5, 180, 5_000):
        state = create_state(manifest)
        apply_sums(state, manifest, RMS_RECIPE, 0, draw_sums(manifest), [update_count] * 3)
        step_norms[update_count] = np.linalg.norm(state.master)
    assert step_norms[180] > 2 * max(step_norms[5], step_norms[5_000])


def test_stc_downloads_about_its_share_of_the_budget():
    manifest, plan = create_setup("stc", parameter_count=162_500)
    state, version_count = create_state(manifest), round(plan.tiers[128].period_slots)
    for version in range(1_000, 1_000 + version_count):
        apply_sums(state, manifest, plan.recipe, version, draw_sums(manifest, version), [99, 0, 0])
        add_payload(state.lattice, select_moves(state, manifest, plan, version)[0])
    daily_bytes = len(encode_dense(state.lattice)) / version_count * plan.rounds_per_day
    # The plan is for trained updates, whose indices cluster. Random ones take more bits.
    assert 1 < daily_bytes / (plan.recipe.downlink_shares[0] * plan.daily_bytes) < 1.5


def test_step_stays_finite_without_second_moment_decay():
    manifest = Manifest((TensorSpec("bias", (1,)), TensorSpec("weight", (8, 8))), widths=(1.0,))
    state, recipe = create_state(manifest), Recipe(second_moment_decay=0.0)
    bias_index = next(span.start for span in manifest.spans if span.tensor.name == "bias")
    # The second value equals the centered first moment, so its deviation is 0.
    for version, value in enumerate([100, 36]):
        sums = np.full(manifest.parameter_count, 100 * (-1) ** version)
        sums[bias_index] = value
        apply_sums(state, manifest, recipe, version, sums, [1])
    assert abs(state.master[bias_index]) < 2


def test_exact_downlink_moves_between_the_largest_indices():
    """float32 rounds this limit up, and a move of 2**31 cannot be encoded."""
    manifest, plan = create_setup()
    manifest = dataclasses.replace(manifest, index_limit=MAXIMUM_INDEX_LIMIT)
    recipe = msgspec.structs.replace(plan.recipe, downlink=Downlink.EXACT)
    state, plan = create_state(manifest), msgspec.structs.replace(plan, recipe=recipe)

    for index in (MAXIMUM_INDEX_LIMIT, -MAXIMUM_INDEX_LIMIT):
        state.master[0] = index
        publish_moves(state, manifest, plan)
        assert state.lattice[0] == index
