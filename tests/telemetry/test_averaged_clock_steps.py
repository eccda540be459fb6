"""The grid row in which the samples from before and after a backward clock step meet."""

from contextlib import closing

import numpy as np
import pytest

from sparsefed.telemetry.follower import TelemetryFollower
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import read_telemetry

START_TIME = 1_800_000_000
STEP_INDEX = 600


def follow_clock_step(path, sample_seconds, step_seconds, options):
    """Yield the loads after each sample of the new clock. The load rises by 40 at the step."""
    times = START_TIME + sample_seconds * np.arange(STEP_INDEX + 150)
    loads = 10 + np.random.default_rng(0).uniform(0, 0.4, len(times))
    times[STEP_INDEX:] -= step_seconds
    loads[STEP_INDEX:] += 40
    lines = [f"{time},{load:.4f}\n" for time, load in zip(times, loads, strict=True)]
    path.write_text("".join(["time,load\n", *lines[:STEP_INDEX]]))
    with closing(TelemetryFollower(path, ["load"], options)) as follower:
        follower.start()
        for line in lines[STEP_INDEX:]:
            with path.open("a") as file:
                file.write(line)
            yield follower.poll().values[:, 0]


@pytest.mark.parametrize("step_seconds", [900, 1_020, 3_637, 3_860])
@pytest.mark.parametrize(("sample_seconds", "interval_seconds"), [(60, 300), (300, None)])
def test_no_row_averages_two_clocks(tmp_path, sample_seconds, interval_seconds, step_seconds):
    path, options = tmp_path / "step.csv", ReadOptions(interval_seconds=interval_seconds)
    _, *polls = follow_clock_step(path, sample_seconds, step_seconds, options)
    for loads in polls:
        assert set(loads.round()) == {10, 50}
    if step_seconds % sample_seconds:  # The reader refuses two values for one timestamp.
        assert read_telemetry(path, ["load"], options).values[:, 0].tolist() == polls[-1].tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a late sample gives the same file")
def test_first_sample_between_two_earlier_ones_is_not_averaged(tmp_path):
    loads, *_ = follow_clock_step(tmp_path / "step.csv", 300, 3_860, ReadOptions())
    assert set(loads.round()) == {10, 50}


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


def test_export_that_repeats_samples_and_revises_one_is_no_clock_step(tmp_path):
    lines = [f"{START_TIME + 60 * index},{index % 7}\n" for index in range(200)]
    path, options = tmp_path / "lines.csv", ReadOptions(interval_seconds=600)
    path.write_text("".join(["time,load\n", *lines]))
    expected = read_telemetry(path, ["load"], options).values
    partial_line = f"{START_TIME + 60 * 99},0.5\n"
    path.write_text("".join(["time,load\n", *lines[:99], partial_line, *lines[93:]]))
    with closing(TelemetryFollower(path, ["load"], options)) as follower:
        np.testing.assert_array_equal(follower.start().values, expected)
