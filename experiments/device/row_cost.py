"""Measures an agent's CPU time from an appended row to its forecast, with every refit.

    python experiments/device/row_cost.py --parameter-count 16250000

It also runs with the interpreter of release 0.3.1. Without a file, the rows are 30 generated days.
"""

import argparse
import io
import logging
import os
import tempfile
import time
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.heap import limit_heap_growth
from sparsefed.device.agent import Agent
from sparsefed.device.local_model import LocalModel
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.telemetry.read_options import ReadOptions


def generate_lines():
    generator, days = np.random.default_rng(51), np.arange(30 * 288) / 288
    occupancy = np.interp(24 * (days % 1), [7.5, 9, 17, 18.5], [0, 1, 1, 0]) * (days % 7 < 5)
    noise = np.convolve(generator.normal(0, 0.3, len(days)), 0.8 ** np.arange(30))[: len(days)]
    rows = zip((2 + 20 * occupancy) * np.exp(noise), generator.poisson(1 + 15 * occupancy))  # noqa: B905
    lines = (f"{1_767_571_200 + 300 * row},{x:.6g},{y}\n" for row, (x, y) in enumerate(rows))
    return ["timestamp,load,client_count\n", *lines]


def measure_row(host):
    start = time.process_time()
    host.write_forecasts()
    while host.stream.update_calibration():
        pass
    return time.process_time() - start


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--telemetry", type=Path, help="its first two columns: timestamp, target")
    parser.add_argument("--parameter-count", type=int, default=162_500)
    parser.add_argument("--target-scale", type=float)
    parser.add_argument("--row-count", type=int, default=256, help="a multiple of 256 is fair")
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    path = arguments.telemetry
    lines = path.read_text().splitlines(keepends=True) if path else generate_lines()
    columns = tuple(lines[0].strip().split(",")[1:])
    config = ForecasterConfig(
        arguments.parameter_count, columns[0], columns, target_scale=arguments.target_scale
    )
    LocalModel.is_usable = LocalModel.is_trained = True  # Version 0 costs as much as a later one.
    limit_heap_growth(128)
    credential = Credential("device", 0, 128, b"", (), "", 0, 100_000)
    agent, output = Agent(credential, create_manifest(config), MemoryStorage()), io.StringIO()
    with tempfile.NamedTemporaryFile("w", buffering=1) as file:
        file.writelines(lines[: -arguments.row_count])
        host, seconds = ForecastHost(agent, Path(file.name), ReadOptions(), output), []
        measure_row(host)
        for line in lines[-arguments.row_count :]:
            file.write(line)
            seconds.append(measure_row(host))
    assert len(output.getvalue().splitlines()) > arguments.row_count
    print(f"mean {1e3 * np.mean(seconds):.1f} ms, median {1e3 * np.median(seconds):.1f} ms")


if __name__ == "__main__":
    main()
