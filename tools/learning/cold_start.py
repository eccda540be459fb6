"""Measures the forecasts of new devices, which have a few hours of history, in a trained fleet.

    python -m tools.learning.cold_start SOURCE

The fleet trains without sockets on one half of the devices, the other half is new, and then the
halves swap. At each block of the test period, a new device loses all but `--history-hours` of its
rows. Its statistics, its guard and both regressions are fitted to those, and frozen for the block.
"""

import argparse
import copy
import json
from collections.abc import Iterator

import numpy as np

from sparsefed.budget.settings import Settings
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.factory import create_forecaster
from sparsefed.forecasting.forecaster import ModelSlice, select_inputs
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.evaluation.baselines import fit_reference_regression
from sparsefed.simulation.evaluation.device_evaluation import sample_rows
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, list_origin_rows
from sparsefed.units import SECONDS_PER_HOUR
from tools.learning.dataset import Dataset, TestSet
from tools.learning.federated import Federation

BLOCK_HOURS = 3
BLOCK_COUNT = 32  # Per device.
BASELINES = ("persistence", "reference_regression", "regression", "alone")


def generate_new_devices(
    dataset: Dataset, manifest: Manifest, days: float, seed: int
) -> Iterator[tuple[TestSet, ModelSlice]]:
    """Yield each device's rows, with a slice from a fleet that did not train on them."""
    for new_sets in (dataset.test_sets[::2], dataset.test_sets[1::2]):
        excluded, fleet = {id(test.training_set) for test in new_sets}, copy.copy(dataset)
        fleet.training_sets = [data for data in dataset.training_sets if id(data) not in excluded]
        federation = Federation(fleet, manifest, Settings(), len(fleet.training_sets), seed)
        federation.run_until(days)
        weights = compute_weights(manifest, federation.state.lattice)
        for index, test in enumerate(new_sets):
            shell_count = index % manifest.shell_count + 1
            model = weights[: manifest.shell_bounds[shell_count]], shell_count
            yield test, model


def measure_device(
    manifest: Manifest, test: TestSet, model: ModelSlice, history_hours: float
) -> np.ndarray:
    """Return the sums of `measure_block` over a sample of the device's test period."""
    config, telemetry = ForecasterConfig.from_manifest(manifest), test.series.telemetry
    history_row_count, block_row_count = (
        round(hours * SECONDS_PER_HOUR / telemetry.interval_seconds)
        for hours in (history_hours, BLOCK_HOURS)
    )
    first_row = max(test.rows.min(initial=telemetry.row_count), history_row_count)
    sums = np.zeros(1 + len(BASELINES))
    for row in sample_rows(np.arange(first_row, telemetry.row_count, block_row_count), BLOCK_COUNT):
        stop = row - 1 + block_row_count + config.horizon_steps
        block = select_inputs(config, telemetry, row - history_row_count, stop)
        sums += measure_block(manifest, model, block, history_row_count)
    return sums


def measure_block(
    manifest: Manifest, model: ModelSlice, block: Telemetry, history_row_count: int
) -> np.ndarray:
    """Return the squared error of the device, and then that of each of `BASELINES`."""
    config, target = ForecasterConfig.from_manifest(manifest), block.values[:, 0]
    history = select_inputs(config, block, 0, history_row_count)
    forecaster = create_forecaster(manifest, lambda: history)
    rows = list_origin_rows(target, config.horizon_steps)
    rows = rows[rows >= history_row_count - 1]
    guard = forecaster.fit_guard(model)
    candidates = forecaster.predict_candidates(model, block, rows)
    local_candidates = candidates[:2]
    predict_reference = fit_reference_regression(
        block, config.target_column, config.horizon_steps, history_row_count
    )
    forecasts = [
        guard.mix_candidates(candidates),
        local_candidates[0],
        predict_reference(rows),
        local_candidates[-1],
        forecaster.fit_guard(None).mix_candidates(local_candidates),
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
    arguments = parser.parse_args()
    dataset = Dataset(arguments.source, arguments.seed, arguments.device_count, arguments.split)
    manifest = create_manifest(dataset.config, arguments.seed)
    devices = [*generate_new_devices(dataset, manifest, arguments.days, arguments.seed)]
    for hours in arguments.history_hours:
        sums = sum(measure_device(manifest, test, model, hours) for test, model in devices)
        print(json.dumps({"history_hours": hours, "gain_over": summarize_gains(sums)}), flush=True)


if __name__ == "__main__":
    main()
