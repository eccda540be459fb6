"""The LightGBM anchors: one model for the pooled rows of a fleet, and one for each device."""

import lightgbm
import numpy as np

from sparsefed.forecasting.features import fill_forward
from sparsefed.forecasting.rolling import compute_changes, compute_order_statistics
from sparsefed.forecasting.series import Series, TrainingSet
from sparsefed.simulation.evaluation.device_evaluation import sample_rows
from sparsefed.telemetry.measurements import apply_log_scale
from sparsefed.units import SECONDS_PER_DAY

MAXIMUM_ROW_COUNT = 600_000
COMMON_PARAMETERS = {
    "verbose": -1,
    "num_threads": 1,
    "deterministic": True,
    "force_col_wise": True,
    "feature_fraction": 0.4,
    "bagging_fraction": 0.7,
    "bagging_freq": 1,
    "lambda_l2": 30,
}
CENTRAL_PARAMETERS = {"learning_rate": 0.04, "num_leaves": 63, "min_data": 100, "max_bin": 63}
DEVICE_PARAMETERS = {"learning_rate": 0.03, "num_leaves": 8, "min_data": 30, "max_bin": 31}


class TreeModel:
    """Corrects the forecaster's base forecast, on the log scale."""

    def __init__(self, training_sets: list[TrainingSet]) -> None:
        tables, targets = [], []
        for seed, data in enumerate(training_sets):
            limit = MAXIMUM_ROW_COUNT // len(training_sets)
            samples = sample_rows(np.arange(len(data.rows)), limit, seed)
            series, rows = data.series, data.rows[samples]
            tables.append(create_table(series, rows))
            residuals = data.targets[samples] - series.bases[rows]
            targets.append(residuals * series.scaling.deviations[0])
        row_count = sum(map(len, targets))
        if len(training_sets) == 1:
            parameters, tree_count = DEVICE_PARAMETERS, row_count // 40 + 1
        else:
            parameters, tree_count = CENTRAL_PARAMETERS, min(max(row_count // 600, 200), 800)
        dataset = lightgbm.Dataset(np.vstack(tables), np.concatenate(targets))
        self._booster = lightgbm.train(COMMON_PARAMETERS | parameters, dataset, tree_count)

    def compute_forecasts(self, series: Series, rows: np.ndarray) -> np.ndarray:
        corrections = self._booster.predict(create_table(series, rows), num_threads=1)
        forecasts = series.bases[rows] + corrections / series.scaling.deviations[0]
        return apply_log_scale(
            series.scaling.restore_target(np.maximum(forecasts, series.floors[rows]))
        )


def create_table(series: Series, rows: np.ndarray) -> np.ndarray:
    """Return `table[row, feature]`: the network's inputs, and others on the absolute log scale."""
    telemetry, scaling = series.telemetry, series.scaling
    logs = np.array([fill_forward(column) for column in apply_log_scale(telemetry.values.T)])
    target, deviation = logs[0], scaling.deviations[0]
    features = [
        series.channels,
        series.context,
        logs,
        *(compute_changes(logs, lag) for lag in range(1, 4)),
        *(compute_changes(target, lag) for lag in range(4, 12)),
        *(compute_changes(logs[1:], lag) for lag in (5, 7)),
        *(compute_order_statistics(target, row_count) - target for row_count in (6, 24, 288)),
        (series.linear_forecasts - series.latest_values) * deviation,
        series.scales * deviation,
        np.full_like(target, deviation[0]),
        np.full_like(target, scaling.means[0, 0]),
        (telemetry.timestamps // SECONDS_PER_DAY + 3) % 7 >= 5,  # Saturday or Sunday.
    ]
    return np.vstack([values[..., rows] for values in features], dtype=np.float32).T
