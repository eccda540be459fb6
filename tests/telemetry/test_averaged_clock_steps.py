"""The grid row in which the samples from before and after a backward clock step meet."""

import numpy as np
import pytest

from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import read_telemetry

START_TIME = 1_800_000_000
STEP_INDEX = 600


@pytest.mark.parametrize("step_seconds", [3_637, 3_860])
@pytest.mark.parametrize(("sample_seconds", "interval_seconds"), [(60, 300), (300, None)])
def test_no_row_averages_two_clocks(tmp_path, sample_seconds, interval_seconds, step_seconds):
    times = START_TIME + sample_seconds * np.arange(STEP_INDEX + 150)
    loads = 10 + np.random.default_rng(0).uniform(0, 0.4, len(times))
    times[STEP_INDEX:] -= step_seconds
    loads[STEP_INDEX:] += 40
    lines = [f"{time},{load:.4f}\n" for time, load in zip(times, loads, strict=True)]
    (path := tmp_path / "step.csv").write_text("".join(["time,load\n", *lines]))
    telemetry = read_telemetry(path, ["load"], ReadOptions(interval_seconds=interval_seconds))
    assert set(telemetry.values[:, 0].round()) == {10, 50}


@pytest.mark.parametrize("wrong_time", [0, START_TIME + 600, START_TIME + 864_000])
@pytest.mark.parametrize("line_count", [1, 3])
def test_misdated_lines_within_a_row_leave_its_average(tmp_path, wrong_time, line_count):
    lines = [f"{START_TIME + 60 * index},{index % 7}\n" for index in range(200)]
    path, options = tmp_path / "lines.csv", ReadOptions(interval_seconds=300)
    path.write_text("".join(["time,load\n", *lines]))
    expected = read_telemetry(path, ["load"], options).values
    lines[101:101] = [f"{wrong_time + 60 * index + 1},99\n" for index in range(line_count)]
    path.write_text("".join(["time,load\n", *lines]))
    np.testing.assert_array_equal(read_telemetry(path, ["load"], options).values, expected)
