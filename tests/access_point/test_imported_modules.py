"""Imports such as `numpy.ma`, which some NumPy functions make, take the smallest tier's memory."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.integration

SCRIPT = """
import io, sys
from pathlib import Path
from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.telemetry.read_options import ReadOptions

path, direction, jitter_seconds = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
times = [1_800_000_000 + 300 * row + jitter_seconds * (row * row % 3) for row in range(1_003)]
lines = [f"{time},{10 + row * row % 17}\\n" for row, time in enumerate(times)]

class SimulatedClockHost(ForecastHost):
    get_uptime = get_wall_time = lambda _: times[start + 999]

manifest = create_manifest(ForecasterConfig(15_000, "load", ("load",)))
agent = Agent(Credential("ap", 0, 128, b"", (), "", 0, 100_000), manifest, MemoryStorage())
host, output = None, io.TextIOWrapper(io.BytesIO())
for start in range(4):
    path.unlink(missing_ok=True)
    path.write_text("".join(["timestamp,load\\n", *lines[start : start + 1_000][::direction]]))
    host = host or SimulatedClockHost(agent, path, ReadOptions(), output)
    host.poll()
assert abs(host.source.get_telemetry().end_time - times[-1]) < 10
for start in range(2):  # The clock steps back.
    with path.open("a") as file:
        file.write(f"{times[900 + start]},{50 + start}\\n")
    host.write_forecasts()
assert "numpy.ma" not in sys.modules
"""


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("jitter_seconds", [0, 2])
def test_replaced_file_does_not_import_masked_arrays(tmp_path, direction, jitter_seconds):
    arguments = map(str, [tmp_path / "telemetry.csv", direction, jitter_seconds])
    subprocess.run([sys.executable, "-c", SCRIPT, *arguments], check=True)


FAULT_SCRIPT = """
import sys
import numpy as np
from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from sparsefed.telemetry.counters import compute_increases
from sparsefed.telemetry.measurements import Telemetry

values = np.random.default_rng(0).uniform(20, 40, (3_000, 2)).astype(np.float32)
values[500:800, 0] *= 1_000
values[1_500:2_000, 0] = values[1_500:2_000, 0].cumsum()
values[:, 1] = np.nan
for rows in (values[:0], values):
    cleaned = clean_telemetry(Telemetry(1_800_000_000, 300, ("load", "clients"), rows))
assert len(cleaned.faults) >= 2
compute_increases(np.empty(0), np.empty(0))
assert "numpy.ma" not in sys.modules
"""


def test_faulty_or_empty_telemetry_does_not_import_masked_arrays():
    subprocess.run([sys.executable, "-c", FAULT_SCRIPT], check=True)


STATE_SCRIPT = """
import sys
from pathlib import Path
from sparsefed.telemetry.reader import read_telemetry

lines = [f"{1_800_000_000 + 300 * row},{row % 7},{36 + row // 5 % 2}\\n" for row in range(100)]
(path := Path(sys.argv[1])).write_text("".join(["timestamp,load,channel\\n", *lines]))
read_telemetry(path)
assert "numpy.ma" not in sys.modules
"""


def test_state_column_does_not_import_masked_arrays(tmp_path):
    subprocess.run([sys.executable, "-c", STATE_SCRIPT, tmp_path / "telemetry.csv"], check=True)


COMMAND_SCRIPT = """
import sys
from sparsefed.cli.main import main

assert main(["device", sys.argv[1], "--interface=lo", "--capacity=1", "--on-change=true"]) == 1
assert not {"shutil", "unicodedata"} & sys.modules.keys()
"""


def test_device_command_imports_neither_compressors_nor_character_names(tmp_path):
    result = subprocess.run([sys.executable, "-c", COMMAND_SCRIPT, tmp_path], capture_output=True)
    assert result.returncode == 0, result.stderr
    assert b"credential.json" in result.stderr
