"""Measures the CPU time of reading, following and evaluating generated telemetry files.

Usage: python -m experiments.operations.time_telemetry
"""

import contextlib
import io
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np

from sparsefed.cli.main import main as run_command
from sparsefed.device.host import Host
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.samples.csv_rows import CsvRows
from sparsefed.samples.row_log import RowLog
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import read_telemetry
from tests.simulation.test_evaluate import COLUMNS, write_export

ROWS_PER_DAY = 288
HEADER = ",".join(["timestamp", *COLUMNS]) + "\n"


def generate_lines(row_count):
    values = generate_telemetry(1, 0, 0, columns=COLUMNS).values
    times = np.datetime64("2016-01-04T00:00:00") + 300 * np.arange(row_count)
    rows = np.resize(values, (row_count, len(COLUMNS)))
    return [f"{t}Z,{row[0]:.6g},{row[1]:.6g}\n" for t, row in zip(times, rows, strict=True)]


def print_cpu_seconds(name, operation):
    durations = []
    for _ in range(3):
        start_time = time.process_time()
        with contextlib.redirect_stdout(io.StringIO()):
            operation()
        durations.append(time.process_time() - start_time)
    print(f"{statistics.median(durations):8.4f} CPU s  {name}", flush=True)


def time_poll(path):
    lines = generate_lines(28 * ROWS_PER_DAY + 3)
    path.write_text(HEADER + "".join(lines[:-3]))
    source = CsvRows(path, ReadOptions(), RowLog(MemoryStorage(), COLUMNS), Host())
    new_lines = iter(lines[-3:])
    source.read_rows()
    with path.open("a", buffering=1) as file:
        print_cpu_seconds("poll", lambda: (file.write(next(new_lines)), source.read_rows()))


def time_evaluate(directory):
    (directory / "telemetry").mkdir()
    lines = generate_lines(8 * ROWS_PER_DAY)
    (directory / "telemetry" / "ap.csv").write_text(HEADER + "".join(lines))
    write_export(directory, create_manifest(ForecasterConfig()))

    def run_evaluate(option):
        paths = [f"--{name}={directory / name}" for name in ("weights", "telemetry")]
        assert run_command(["evaluate", *paths, option]) == 0

    print_cpu_seconds("evaluate", lambda: run_evaluate("--refit"))
    print_cpu_seconds("evaluate --no-refit", lambda: run_evaluate("--no-refit"))


def main():
    with tempfile.TemporaryDirectory() as name:
        path = Path(name) / "ap.csv"
        path.write_text(HEADER + "".join(generate_lines(1_000_000)))
        print_cpu_seconds("read 1,000,000 rows", lambda: read_telemetry(path))
        time_poll(path)
        time_evaluate(Path(name))


if __name__ == "__main__":
    main()
