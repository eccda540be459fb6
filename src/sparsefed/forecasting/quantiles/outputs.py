"""What the outputs of the quantile branch mean, and the values that train them.

Output 0 is the mean change at the horizon, on the log scale of the loss. The quantiles of the
change's `arcsinh` follow, on the device's own log scale: at the horizon, and for the next row.
"""

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.quantiles.statistics import Statistics
from sparsefed.telemetry.measurements import apply_log_scale

LEVELS = np.array([20, 100, 250, 375, 500, 625, 750, 825, 900, 950, 980, 995], np.float32) / 1000
LEVEL_LOGITS = np.log(LEVELS / (1 - LEVELS))
OUTPUT_COUNT = 1 + 2 * len(LEVELS)
PINBALL_WEIGHTS = 0.4 / np.sqrt(LEVELS * (1 - LEVELS)) / len(LEVELS)
"""They give each level's gradient the same variance."""
ERROR_LIMIT = 10.0
"""The error of the mean, in spreads, above which its loss is linear."""


def compute_labels(
    statistics: Statistics, target: Floats, rows: Rows, horizon_steps: int
) -> Floats:
    """Return `[3, row]`: the outcome for the mean and for each set of quantiles, or NaN."""
    scale_indices = [0, 1, 1]
    outcomes = target[rows + np.array([[horizon_steps], [horizon_steps], [1]])]
    logs = apply_log_scale(outcomes, np.array(statistics.target_scales)[scale_indices, None])
    labels = (logs - statistics.levels[scale_indices]) / statistics.spreads[scale_indices]
    labels[1:] = np.arcsinh(labels[1:])
    return np.asarray(labels, np.float32)
