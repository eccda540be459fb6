"""Prints the simulator's CPU time for all outputs of a test row, with cleaning and all refits.

python experiments/learning/scoring_cost.py SCENARIO
"""

import sys
import time
from pathlib import Path

import numpy as np

from sparsefed.model.weights import compute_weights
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.scenario.setup import prepare_run
from sparsefed.telemetry.measurements import list_origin_rows

DEVICE_COUNT = 10


def main():
    setup = prepare_run(Path(sys.argv[1]))
    manifest, source, row_count, seconds = setup.manifest, setup.telemetry, 0, 0.0
    shell_count = len(manifest.shell_bounds) - 1
    weights = compute_weights(manifest, np.zeros(manifest.shell_bounds[-1], np.int8))
    for index in range(DEVICE_COUNT):
        telemetry = source.load_device(index, 0)
        first_row = telemetry.count_rows_until(source.test_start_time)
        rows = list_origin_rows(telemetry.values[:, 0], setup.scenario.telemetry.horizon_steps)
        rows, start_time = rows[rows >= first_row], time.process_time()
        device = BuiltInModel(setup.scenario, manifest, telemetry, first_row)
        predictor = device.create_predictor((weights, shell_count))
        predictor.predict(rows)
        if policy := device.width_policy:
            predictor.predict_congestion(rows, policy.capacity)
        row_count, seconds = row_count + len(rows), seconds + time.process_time() - start_time
    print(f"{1000 * seconds / row_count:.2f} ms a row, for {row_count} rows at the full width")


if __name__ == "__main__":
    main()
