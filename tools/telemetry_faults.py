"""Compares an agent's forecasts after each telemetry fault with those on a clean file.

It appends rows to a real file, and reads the output lines of the host of `sparsefed device`.
"""

import argparse
import io
import json
import logging
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from datetime import datetime
from functools import partial
from itertools import pairwise
from pathlib import Path

import numpy as np

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.cluster.config.initial_weights import read_initial_weights
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.faults import DeviceFault
from sparsefed.simulation.scenario.setup import RunSetup, prepare_run
from sparsefed.telemetry.measurements import apply_log_scale
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.units import SECONDS_PER_DAY
from tools.cleaning_cost import BATCH_HELP, list_poll_rows

# Each returns the faulty values of one day. Those named `earlier_*` apply to all earlier rows too.
FAULTS: dict[str, Callable[[np.ndarray], np.ndarray]] = {
    "none": lambda values: values,
    "spike": lambda values: np.append(values[:-1], 2.0**32),
    "negative_spike": lambda values: np.append(values[:-1], -(2.0**31)),
    "kilobits": lambda values: values * 1e3,
    "bits": lambda values: values * 1e6,
    "counter": lambda values: np.nancumsum(values) * 37.5e6,
    "zeros": np.zeros_like,
    "stuck": lambda values: np.full_like(values, 42),
    "gap": lambda values: values * np.nan,
    "dates": lambda times: times - times[0],
    "earlier_kilobits": lambda values: values * 1e3,
    "earlier_gigabits": lambda values: values / 1e3,
    "earlier_megabytes": lambda values: values / 8,
}
_MEASURED_DAY_COUNT = 2


def measure_device(
    setup: RunSetup, weights: np.ndarray | None, batch_row_count: int | None, fault: str, index: int
) -> list:
    """Return the squared errors of the agent and persistence, the surge count and the faults."""
    logging.disable()
    config = ForecasterConfig.from_manifest(setup.manifest)
    telemetry = setup.telemetry.load_device(index, index).select_columns(config.columns)
    rows_per_day, horizon = (
        round(SECONDS_PER_DAY / telemetry.interval_seconds),
        config.horizon_steps,
    )
    fault_stop = int(rows_per_day * np.random.default_rng(index).uniform(7, 11.5))
    start = fault_stop + rows_per_day
    table = np.column_stack([telemetry.timestamps, telemetry.values])
    fault_start = 0 if fault.startswith("earlier") else fault_stop - rows_per_day
    span = table[fault_start:fault_stop, 0 if fault == "dates" else 1]
    span[:] = FAULTS[fault](span)

    credential = Credential("device", 0, 128, b"", (), "", 0, 100_000)
    agent = Agent(credential, setup.manifest, MemoryStorage(), initial_weights=weights)
    output = io.StringIO()
    with tempfile.NamedTemporaryFile("w", buffering=1) as file:
        print("timestamp", *config.columns, sep=",", file=file)
        np.savetxt(file, table[:start], "%.12g", ",")
        host = ForecastHost(agent, Path(file.name), ReadOptions(), output)
        host.write_forecasts()
        stop = start + _MEASURED_DAY_COUNT * rows_per_day
        last_rows = range(start - 1, stop, batch_row_count or horizon)
        poll_rows = list_poll_rows(replace(telemetry, values=np.float32(table[:, 1:])), last_rows)
        for previous_row, row in pairwise(poll_rows):
            while host.stream.update_calibration():
                pass
            np.savetxt(file, table[previous_row + 1 : row + 1], "%.12g", ",")
            host.write_forecasts()

    lines = [json.loads(line) for line in output.getvalue().splitlines()]
    times = [datetime.fromisoformat(line["origin_timestamp"]).timestamp() for line in lines]
    rows, target = np.searchsorted(telemetry.timestamps, times), telemetry.values[:, 0]
    forecasts = np.array([[line["forecast"] for line in lines], target[rows]])
    errors = apply_log_scale(forecasts) - apply_log_scale(target[rows + horizon])
    # A recording always has these two.
    faults = host.get_faults() & ~(DeviceFault.STALE | DeviceFault.WRONG_DATES)
    return [*np.nansum(errors**2, axis=1), sum(line["surge"] for line in lines), faults != 0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?")
    parser.add_argument("--weights", type=Path, help="from sparsefed export (default: no version)")
    parser.add_argument("--device-count", type=int, default=10)
    parser.add_argument("--batch-row-count", type=int, help=BATCH_HELP)
    parser.add_argument("--process-count", type=int, default=2)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS)[1:])
    arguments = parser.parse_args()
    setup = prepare_run(arguments.scenario)
    weights = arguments.weights and read_initial_weights(arguments.weights, setup.manifest)
    fleet_size = len(setup.telemetry.device_ids)
    indices = np.random.default_rng(1).permutation(fleet_size)[: arguments.device_count].tolist()
    print("fault              error/clean  worst device  error/persistence  surges  named")
    results = {}
    with ProcessPoolExecutor(arguments.process_count) as pool:
        for fault in ["none", *arguments.faults]:
            measure = partial(measure_device, setup, weights, arguments.batch_row_count, fault)
            results[fault] = np.array(list(pool.map(measure, indices)))
            errors, clean_errors = results[fault][:, 0] + 1e-9, results["none"][:, 0] + 1e-9
            error, persistence_error, surge_count, named_count = results[fault].sum(axis=0)
            print(
                f"{fault:18} {np.sqrt(error / clean_errors.sum()):11.3f}"
                f" {np.sqrt(errors / clean_errors).max():13.3f}"
                f" {np.sqrt(error / persistence_error):18.3f}"
                f" {surge_count:7.0f} {named_count:6.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
