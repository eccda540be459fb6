"""Measures the forecasts of new devices, which have a few hours of history, in a trained fleet.

    python -m tools.learning.cold_start SOURCE

Each fold of the devices is new to a fleet of the others, which trains without sockets. At each test
row, a new device has only the last `--history-hours` of its rows. Its statistics, its guard and
both regressions are fitted to those.
"""

import argparse
import copy
import json
import multiprocessing
from functools import partial

import numpy as np

from sparsefed.budget.settings import Settings
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.fitted_history import select_inputs
from sparsefed.forecasting.forecaster import ModelSlice
from sparsefed.forecasting.guard import Guard
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.evaluation.baselines import fit_reference_regression
from sparsefed.simulation.evaluation.device_evaluation import sample_rows
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, list_origin_rows
from sparsefed.units import SECONDS_PER_HOUR
from tools.frozen_forecaster import FrozenForecaster
from tools.learning.dataset import Dataset, TestSet
from tools.learning.federated import Federation

BASELINES = ("persistence", "reference_regression", "regression", "alone")


def train_other_devices(
    dataset: Dataset, manifest: Manifest, new_sets: list[TestSet], days: float, seed: int
) -> np.ndarray:
    """Return the weights that a fleet without the devices of `new_sets` publishes after `days`."""
    excluded, fleet = {id(test.training_set) for test in new_sets}, copy.copy(dataset)
    fleet.training_sets = [data for data in dataset.training_sets if id(data) not in excluded]
    federation = Federation(fleet, manifest, Settings(), len(fleet.training_sets), seed)
    federation.run_until(days)
    return compute_weights(manifest, federation.state.lattice)


def measure_fold(options: argparse.Namespace, fold: int) -> np.ndarray:
    """Return the sums of `measure_block` over the new devices, for each history length."""
    dataset = Dataset(options.source, options.seed, options.device_count, options.split)
    manifest = create_manifest(dataset.config, options.seed)
    new_sets = dataset.test_sets[fold :: options.fold_count]
    weights = train_other_devices(dataset, manifest, new_sets, options.days, options.seed)
    sums = np.zeros((len(options.history_hours), 1 + len(BASELINES)))
    for index, test in enumerate(new_sets):
        shell_count, telemetry = index % manifest.shell_count + 1, test.series.telemetry
        model = weights[: manifest.shell_bounds[shell_count]], shell_count
        origin_rows = sample_rows(test.rows[:: options.frozen_row_count], options.fit_count, index)
        for totals, hours in zip(sums, options.history_hours, strict=True):
            row_count = round(hours * SECONDS_PER_HOUR / telemetry.interval_seconds)
            for row in origin_rows[origin_rows >= row_count]:
                stop = row + options.frozen_row_count + dataset.config.horizon_steps
                block = select_inputs(dataset.config, telemetry, row + 1 - row_count, stop)
                totals += measure_block(manifest, model, block, row_count)
    return sums


def measure_block(
    manifest: Manifest, model: ModelSlice, block: Telemetry, history_row_count: int
) -> np.ndarray:
    """Return the squared error of the device, and then that of each of `BASELINES`."""
    config, target = ForecasterConfig.from_manifest(manifest), block.values[:, 0]
    history = select_inputs(config, block, 0, history_row_count)
    forecaster = FrozenForecaster(manifest, lambda: history)
    rows = list_origin_rows(target, config.horizon_steps)
    rows = rows[rows >= history_row_count - 1]

    def predict_logs(model: ModelSlice | None, guard: Guard) -> np.ndarray:
        return apply_log_scale(forecaster.predict_target(model, guard, block, rows)[0])

    predict_reference = fit_reference_regression(
        block, config.target_column, config.horizon_steps, history_row_count
    )
    forecasts = [
        predict_logs(model, forecaster.fit_guard(model)),
        predict_logs(None, Guard()),
        predict_reference(rows),
        predict_logs(None, Guard((0, 1))),
        predict_logs(None, forecaster.fit_guard(None)),
    ]
    errors = forecasts - apply_log_scale(target[rows + config.horizon_steps])
    return np.square(errors, dtype=np.float64).sum(axis=1)


def summarize_gains(sums: np.ndarray) -> dict[str, float]:
    """Return the pooled gain over each of `BASELINES`, in percent."""
    gains = 100 * (1 - np.sqrt(sums[0] / sums[1:]))
    return dict(zip(BASELINES, gains.round(2).tolist(), strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", help="builtin, campus, or a directory with a scenario.toml")
    parser.add_argument("--history-hours", type=float, nargs="+", default=[6.0])
    parser.add_argument("--days", type=float, default=4.0, help="of training")
    parser.add_argument("--device-count", type=int, default=128)
    parser.add_argument("--split", type=float, default=1.0, help="0.75 for tuning")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fold-count", type=int, default=5)
    parser.add_argument("--fit-count", type=int, default=600, help="sampled rows per device")
    parser.add_argument("--frozen-row-count", type=int, default=1, help="forecasts from each fit")
    options = parser.parse_args()
    with multiprocessing.Pool(options.fold_count) as pool:
        sums = sum(pool.map(partial(measure_fold, options), range(options.fold_count)))
    for hours, totals in zip(options.history_hours, sums, strict=True):
        print(json.dumps({"history_hours": hours, "gain_over": summarize_gains(totals)}))


if __name__ == "__main__":
    main()
