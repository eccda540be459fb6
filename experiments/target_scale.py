"""Compares default target scales with a centrally trained network. See journal/target-scale.md.

python -m experiments.target_scale SOURCE SPLIT
"""

import sys
from functools import partial
from unittest.mock import patch

import numpy as np

from sparsefed.forecasting import features
from sparsefed.forecasting.architecture import ForecasterConfig
from tools.learning import dataset
from tools.learning.sweep import run_trial

RULES = {
    "1": lambda loads: 1.0,
    "0.3 x mean": lambda loads: 0.3 * loads.mean(),
    "mean": np.mean,
    "0.3 x RMS": lambda loads: 0.3 * np.sqrt(np.square(loads).mean()),
    "0.5 x nonzero mean": lambda loads: 0.5 * loads[loads > 0].mean(),
    "0.08 x nonzero p98": lambda loads: 0.08 * np.quantile(loads[loads > 0], 0.98),
    "0.2 x nonzero p90": lambda loads: 0.2 * np.quantile(loads[loads > 0], 0.9),
}


def apply_rule(rule, target):
    loads = np.abs(target[~np.isnan(target)])
    return float(rule(loads)) if loads.any() else 1.0


class DefaultScaleConfig(ForecasterConfig):
    def __init__(self, **fields):
        super().__init__(**fields | {"target_scale": None})


if __name__ == "__main__":
    trial = {"source": sys.argv[1], "split": float(sys.argv[2]), "central_steps": 2000}
    for name, rule in RULES.items():
        with (
            patch.object(features, "compute_target_scale", partial(apply_rule, rule)),
            patch.object(dataset, "ForecasterConfig", DefaultScaleConfig),
        ):
            print(name, run_trial(trial)["central"], flush=True)
