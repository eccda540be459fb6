"""Updates from real training, which the fleet benchmark replays."""

from collections import Counter

import numpy as np
from numpy.typing import NDArray

from sparsefed.budget.plan import Plan
from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import compress_update
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.fixed_point import to_fixed_point
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry

# A device's first updates have no residual in them, so they are not typical.
_DISCARDED_COUNT = 2
_KEPT_COUNT = 4


def train_payloads(
    manifest: Manifest, plan: Plan, shell_count: int, device_index: int
) -> list[bytes]:
    """Return consecutive updates of one device with generated telemetry."""
    size, shell = manifest.shell_bounds[shell_count], plan.shells[shell_count - 1]
    recipe = plan.recipe
    base = compute_weights(manifest, np.random.default_rng(0).integers(-1, 2, size, np.int8))
    telemetry = generate_telemetry(seed=0, device_index=device_index, site_index=device_index)
    forecaster, residual = Forecaster(manifest, lambda: telemetry), np.zeros(size, np.int32)
    payloads = []
    for seed in range(_DISCARDED_COUNT + _KEPT_COUNT):
        weights = base.copy()
        forecaster.train(
            weights, shell_count, recipe.step_count, recipe.learning_rate, seed, lambda: True
        )
        residual += to_fixed_point(weights - base)
        payload = compress_update(
            residual, manifest, recipe.compression, shell.nonzero_count, shell.norm_bound
        )
        add_payload(residual, payload, sign=-1)
        payloads.append(payload)
    return payloads[_DISCARDED_COUNT:]


def sum_payloads(payload_counts: Counter[bytes], size: int) -> NDArray[np.int64]:
    """Return the sum by the agent's decoder, which shares no decoding with the merge kernel."""
    total = np.zeros(size, "<i8")
    for payload, count in payload_counts.items():
        add_payload(total, payload, sign=count)
    return total
