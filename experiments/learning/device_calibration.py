"""A rejected design: a device calibrates `congestion_probability` on its own earlier rows.

    python experiments/learning/device_calibration.py examples/wifi

Every 256 rows, one Newton step on the last 2,016 rows shifts the pretrained logit. The third
quarter of the rows is scored. See journal/calibration.md.
"""

import sys
from dataclasses import replace

import numpy as np

from sparsefed.forecasting.features import compute_target_scale
from sparsefed.forecasting.quantiles.branch import BranchInputs
from sparsefed.forecasting.quantiles.small_changes import SmallChanges
from sparsefed.forecasting.quantiles.statistics import TargetScales
from sparsefed.simulation.evaluation.congestion import compute_capacity
from sparsefed.telemetry.measurements import list_origin_rows
from tools.learning.dataset import load_fleet

LOGIT_KNOTS, PENALTY = [-5, -2.5, 0, 2.5], 10


def predict_device(telemetry, horizon_steps):
    """Return the outcomes, and the probabilities without and with the calibration."""
    target, half = telemetry.values[:, 0], telemetry.row_count // 2
    rows = list_origin_rows(target[: 3 * half // 2], horizon_steps)
    if not (capacity := compute_capacity(target[:half], 0.9)):
        return np.empty((3, 0))
    scales = TargetScales(1.0, compute_target_scale(target[:half]))
    branch = BranchInputs.from_telemetry(telemetry, rows, horizon_steps, scales)
    small_changes = SmallChanges(target, rows, horizon_steps)
    distribution = replace(branch.create_distribution(np.empty(0)), small_changes=small_changes)
    raw = distribution.compute_exceedances(capacity).clip(1e-6, 1 - 1e-6)
    logits, outcomes = np.log(raw / (1 - raw)), target[rows + horizon_steps] > capacity
    basis = np.array([np.interp(logits, LOGIT_KNOTS, x) for x in np.eye(len(LOGIT_KNOTS))])
    first_index = rows.searchsorted(half)
    for start in range(first_index, len(rows), 256):
        known = basis * ((rows + horizon_steps <= rows[start]) & (rows > rows[start] - 2016))
        shifts = known @ (outcomes - raw) / (known @ (raw * (1 - raw)) + PENALTY)
        logits[start : start + 256] += shifts @ basis[:, start : start + 256]
    return np.array([outcomes, raw, 1 / (1 + np.exp(-logits))])[:, first_index:]


def main():
    fleet, horizon_steps = load_fleet(sys.argv[1], 101, 128)
    outcomes, *forecasts = np.hstack([predict_device(x, horizon_steps) for x in fleet])
    for name, values in zip(("pretrained", "calibrated"), forecasts, strict=True):
        print(f"{name}: log loss {-np.log(np.where(outcomes, values, 1 - values)).mean():.5f}")


if __name__ == "__main__":
    main()
