"""A rejected design: a device regresses the errors of its earlier forecasts on other forecasts.

    python experiments/learning/residual_stacking.py examples/wifi

It scores the agent without a version on the third quarter. See journal/remaining-gaps.md.
"""

import argparse
import sys
from collections import Counter

import numpy as np
from scipy.signal import lfilter

from sparsefed.telemetry.measurements import apply_log_scale
from tools.learning.prequential import DEFAULTS, PrequentialDataset

MEMORY_ROW_COUNT, PRIOR_ROW_COUNT = 3000, 30


def predict_errors(inputs, errors, horizon_steps):
    """Return each row's error according to a ridge regression on the known errors."""

    def sum_known(values):
        sums = lfilter([1], [1, 1 / MEMORY_ROW_COUNT - 1], values)
        return np.concatenate([0 * sums[..., :horizon_steps], sums[..., :-horizon_steps]], -1).T

    variances = sum_known(errors**2) / (sum_known(np.ones_like(errors)) + 1) + 1e-9
    penalties = PRIOR_ROW_COUNT * variances[:, None, None] * np.eye(len(inputs))
    grams, products = sum_known(inputs[:, None] * inputs), sum_known(inputs * errors)
    return (np.linalg.solve(grams + penalties, products[..., None])[..., 0] * inputs.T).sum(axis=1)


def main():
    options = argparse.Namespace(**DEFAULTS | {"source": sys.argv[1], "process_count": None})
    dataset, sums = PrequentialDataset(options), Counter()
    steps = dataset.config.horizon_steps
    for device, (forecasts, _) in zip(dataset.test_sets, dataset.alone_outputs, strict=True):
        latest, outcomes = apply_log_scale(device.target[device.rows + np.array([[0], [steps]])])
        errors, leads = outcomes - forecasts, np.array([latest, device.references]) - forecasts
        sums["reference"] += np.square(outcomes - device.references).sum()
        sums["unchanged"] += np.square(errors).sum()
        for name, inputs in (("persistence", leads[:1]), ("regression", leads[1:])):
            sums[name] += np.square(errors - predict_errors(inputs, errors, steps)).sum()
    for name, total in sums.items():
        print(f"{name}: gain {1 - np.sqrt(total / sums['reference']):.2%}")


if __name__ == "__main__":
    main()
