"""Scores forecasts at several scales, for rules of the default scale. See journal/target-scale.md.

python -m experiments.target_scale SOURCE SPLIT [RULE ...]
"""

import sys
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np

from sparsefed.forecasting import features, fitted_history, scale_mixture
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.designs import DEFAULT_FORMAT, DESIGNS
from sparsefed.simulation.evaluation.baselines import fit_reference_regression
from sparsefed.telemetry.measurements import apply_log_scale
from tools.frozen_forecaster import FrozenForecaster
from tools.learning import dataset
from tools.learning.central import train_centrally

SCORING_SCALES = (0.1, 1, 10, 100)
RULES = {
    "1": lambda loads: 1.0,
    "0.3 x mean": lambda loads: 0.3 * loads.mean(),
    "mean": np.mean,
    "0.3 x RMS": lambda loads: 0.3 * np.sqrt(np.square(loads).mean()),
    "0.5 x nonzero mean": lambda loads: 0.5 * loads[loads > 0].mean(),
    "0.08 x nonzero p98": lambda loads: 0.08 * np.quantile(loads[loads > 0], 0.98),
    "0.24 x nonzero p90": lambda loads: 0.24 * np.quantile(loads[loads > 0], 0.9),
}


def apply_rule(rule, target):
    loads = np.abs(target[~np.isnan(target)])
    return float(rule(loads)) if loads.any() else 1.0


class DefaultScaleConfig(ForecasterConfig):
    def __init__(self, **fields):
        super().__init__(**fields | {"target_scale": None})


def measure_device(manifest, model, test):
    """Return the squared errors of the device and of the reference, for each scoring scale."""
    telemetry, history = test.series.telemetry, test.training_set.series.telemetry
    forecaster, horizon_steps = (
        FrozenForecaster(manifest, lambda: history),
        test.series.horizon_steps,
    )
    guard, sums = forecaster.fit_guard(model), []
    forecasts, _ = forecaster.predict_target(model, guard, telemetry, test.rows)
    outcomes = telemetry.values[test.rows + horizon_steps, 0]
    for scale in SCORING_SCALES:
        predict = fit_reference_regression(
            telemetry, telemetry.columns[0], horizon_steps, history.row_count, scale
        )
        logs = apply_log_scale(np.array([forecasts, np.expm1(predict(test.rows)), outcomes]), scale)
        sums.append(np.square(logs[:2] - logs[2]).sum(axis=1))
    return sums


def print_gains(name, source, split):
    pool = dataset.Dataset(source, 101, 100, split)
    manifest = create_manifest(pool.config)
    model = train_centrally(manifest, pool.training_sets, 2000, 1.0), 1
    for is_mixed in (False, True):
        design = replace(DESIGNS[DEFAULT_FORMAT], has_scale_mixture=is_mixed)
        with patch.dict(DESIGNS, {DEFAULT_FORMAT: design}):
            sums = np.sum([measure_device(manifest, model, test) for test in pool.test_sets], 0)
        gains = 100 * (1 - np.sqrt(sums[:, 0] / sums[:, 1]))
        print(f"{name:20} mixed={is_mixed!s:5}", gains.round(2), flush=True)


if __name__ == "__main__":
    for name in sys.argv[3:] or RULES:
        rule = partial(apply_rule, RULES[name])
        for module in (features, fitted_history, scale_mixture):
            module.compute_target_scale = rule
        with patch.object(dataset, "ForecasterConfig", DefaultScaleConfig):
            print_gains(name, sys.argv[1], float(sys.argv[2]))
