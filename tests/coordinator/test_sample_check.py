"""Gateways accept every sample of the randomizer, and no update that has skipped it."""

from types import SimpleNamespace

import numpy as np
import pytest

from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.compression.update import compress_update
from sparsefed.coordinator.gateway.privacy import is_sample
from sparsefed.device.privacy.randomizer import randomize_change
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.privacy import MAXIMUM_EPSILON, compute_sample_magnitude

MANIFEST = create_manifest(ForecasterConfig())
PLAN = create_plan(MANIFEST, Settings(privacy_epsilon=8), {128: 40_000})
SIZE, COUNT = MANIFEST.shell_bounds[1], PLAN.shells[0].nonzero_count
MAGNITUDE = compute_sample_magnitude(PLAN.shells[0].norm_bound, COUNT)


def is_accepted(values, count=COUNT):
    compression, norm_bound = PLAN.recipe.compression, PLAN.shells[0].norm_bound
    payload = compress_update(values.astype(np.int32), MANIFEST, compression, count, norm_bound)
    view = SimpleNamespace(control=SimpleNamespace(plan=PLAN))
    return is_sample(SimpleNamespace(manifest=MANIFEST, view=view), payload)


def draw_sample(seed):
    change = np.ones(SIZE, np.float32)  # The direction that skews the signs most.
    randomize_change(change, MAXIMUM_EPSILON, COUNT, MAGNITUDE, np.random.default_rng(seed).bytes)
    return change


def test_samples_are_accepted():
    assert all(is_accepted(draw_sample(seed)) for seed in range(50))


@pytest.mark.parametrize("defect", ["fewer", "smaller", "one_sign", "clustered"])
def test_other_updates_are_refused(defect):
    sample = draw_sample(0)
    values = {
        "fewer": sample,
        "smaller": sample // 2,
        "one_sign": np.abs(sample),
        "clustered": sample[np.argsort(sample == 0, kind="stable")],
    }[defect]
    assert not is_accepted(values, COUNT - (defect == "fewer"))
