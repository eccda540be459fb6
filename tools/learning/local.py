"""Tunes the `local` preset without sockets, on a split inside the training period.

    python -m tools.learning.local SOURCE LEARNING_RATE

It prints the guarded gain after 4 days, for each `step_count` of a training session.
"""

import argparse
import json

import numpy as np

from sparsefed.budget.pace import NORMAL_DAILY_CONTACTS
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.training import apply_steps, draw_steps
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.weights import compute_weights
from tools.learning.dataset import Dataset

SESSION_COUNT = round(4 * NORMAL_DAILY_CONTACTS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", help="builtin, campus, or a directory with a scenario.toml")
    parser.add_argument("learning_rate", type=float)
    parser.add_argument("--step-counts", type=int, nargs="+", default=[1, 2, 4, 8, 12])
    parser.add_argument("--device-count", type=int, default=100)
    parser.add_argument("--seed", type=int, default=101)
    arguments = parser.parse_args()
    dataset = Dataset(arguments.source, arguments.seed, arguments.device_count, split=0.75)
    manifest = create_manifest(dataset.config, arguments.seed)
    rate = arguments.learning_rate * dataset.config.design.rate_factor
    forecasts = {count: [] for count in sorted({0, *arguments.step_counts})}
    for index, test in enumerate(dataset.test_sets):
        shell_count, total_count = index % manifest.shell_count + 1, 0
        weights = compute_weights(manifest, np.zeros(manifest.shell_bounds[shell_count], np.int8))
        network = Network(
            unflatten_slice(manifest, weights, shell_count),
            shell_count,
            ForecasterConfig.from_manifest(manifest).multipliers,
        )
        # SGD has no state, so the run for a higher step_count continues that for a lower one.
        for step_count, values in forecasts.items():
            count = SESSION_COUNT * step_count - total_count
            steps = draw_steps(test.training_set, count, 1.0, step_count)
            total_count += apply_steps(network, steps, rate, lambda: True)
            values.append(test.compute_forecasts(network if step_count else None))
    gains = {count: dataset.summarize(values)["gain"] for count, values in forecasts.items()}
    print(json.dumps(vars(arguments) | {"step_counts": gains}))


if __name__ == "__main__":
    main()
