"""A firmware that writes an export of its newest rows again at each row."""

import math
import os
from contextlib import closing
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from sparsefed.telemetry.follower import TelemetryFollower
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import read_rotated_telemetry

ZONE = "Europe/Berlin"
ORDINARY_TIME = datetime(2026, 6, 10, tzinfo=UTC).timestamp()
BEFORE_REPEATED_HOUR = datetime(2026, 10, 24, 23, 40, tzinfo=UTC).timestamp()
LOADS = np.random.default_rng(0).integers(20, 30, 400) * 2.0


def write_export(path, rows, is_renamed=True):
    lines = [
        f"{datetime.fromtimestamp(time, ZoneInfo(ZONE)):%F %T},{load},{load // 8:.0f}\n"
        for time, load in rows
    ]
    written_path = path.with_suffix(".new") if is_renamed else path
    written_path.write_text("".join(["timestamp,load,clients\n", *lines]))
    written_path.replace(path)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "telemetry.csv"


@pytest.fixture
def follower(path):
    with closing(TelemetryFollower(path, ["load"], ReadOptions(time_zone=ZONE))) as follower:
        yield follower


@pytest.mark.parametrize("is_renamed", [True, False])
@pytest.mark.parametrize("start_time", [ORDINARY_TIME, BEFORE_REPEATED_HOUR])
@pytest.mark.parametrize("last_row_share", [1, 0.5, math.nan])
@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("row_count", [2, 3, 6, 12, 13, 288])
def test_each_export_adds_its_new_and_revised_rows(
    path, follower, row_count, direction, last_row_share, start_time, is_renamed
):
    times = start_time + 300 * (np.arange(len(LOADS)) - row_count)
    for stop in range(row_count, row_count + 36):
        loads = np.append(LOADS[: stop - 1], LOADS[stop - 1] * last_row_share)
        rows = list(zip(times, loads, strict=False))[-row_count:]
        write_export(path, rows[::direction], is_renamed)
        telemetry = follower.poll()
        assert follower.faults == {}
        np.testing.assert_array_equal(telemetry.timestamps, times[:stop])
        np.testing.assert_array_equal(telemetry.values[:, 0], loads)
        if stop > row_count:
            new_count = 1 if last_row_share == 1 else 2
            np.testing.assert_array_equal(follower.new_times, times[stop - new_count : stop])


@pytest.mark.parametrize("direction", [1, -1])
def test_export_that_is_read_while_it_is_written_loses_no_row(path, follower, direction):
    rows = list(zip(ORDINARY_TIME + 300 * np.arange(60), LOADS, strict=False))
    write_export(path, rows[:40][::direction])
    follower.poll()
    for stop in range(41, 61):
        for count in (0, 1, 20, 40):
            write_export(path, rows[stop - 40 : stop][::direction][:count], is_renamed=False)
            loads = follower.poll().values[:, 0]
            np.testing.assert_array_equal(loads[: stop - 1], LOADS[: stop - 1])
            assert follower.faults == {}
        assert len(loads) == stop


def test_new_file_with_an_old_clock_does_not_revise_the_history(path, follower):
    rows = list(zip(ORDINARY_TIME + 300 * np.arange(101), LOADS, strict=False))
    write_export(path, rows[:100])
    follower.poll()
    write_export(path, [(time, 1.0) for time, _ in rows[20:23]])
    follower.poll()
    write_export(path, rows[100:])
    np.testing.assert_array_equal(follower.poll().values[:, 0], LOADS[:101])


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("start_time", [ORDINARY_TIME, BEFORE_REPEATED_HOUR - 300 * 190])
@pytest.mark.parametrize("gap_row_count", [0, 5])
def test_rotated_file_precedes_the_current_one(path, direction, start_time, gap_row_count):
    rows = list(zip(start_time + 300 * np.arange(260), LOADS, strict=False))
    write_export(path.with_suffix(".csv.1"), rows[: 200 - gap_row_count][::direction])
    write_export(path, rows[200:][::direction])
    expected, options = LOADS[:260].copy(), ReadOptions(time_zone=ZONE)
    expected[200 - gap_row_count : 200] = np.nan
    with closing(TelemetryFollower(path, ["load"], options)) as follower:
        for telemetry in (follower.start(), read_rotated_telemetry(path, ["load"], options)):
            assert telemetry.start_time == start_time
            np.testing.assert_array_equal(telemetry.values[:, 0], expected)


def test_reversed_file_of_each_hour_has_its_pass_of_the_repeated_hour(path):
    rows = list(zip(BEFORE_REPEATED_HOUR - 2_400 + 300 * np.arange(48), LOADS, strict=False))
    for hour, suffix in enumerate([".csv.3", ".csv.2", ".csv.1", ".csv"]):
        write_export(path.with_suffix(suffix), rows[12 * hour : 12 * hour + 12][::-1])
    telemetry = read_rotated_telemetry(path, ["load"], ReadOptions(time_zone=ZONE))
    np.testing.assert_array_equal(telemetry.values[:, 0], LOADS[:48])


@pytest.mark.parametrize("interval_seconds", [900, 1_800, 3_600])
@pytest.mark.parametrize("rotation_index", range(20, 34))
def test_rotation_beside_the_repeated_hour_misdates_no_row(
    path, follower, interval_seconds, rotation_index
):
    times = BEFORE_REPEATED_HOUR + 1_200 + interval_seconds * np.arange(-24, 12)
    rows = list(zip(times, LOADS + np.arange(len(LOADS)) % 7 / 8, strict=False))
    write_export(path, rows[:20])
    follower.poll()
    for stop in range(21, len(rows) + 1):
        start = rotation_index if stop > rotation_index else 0
        write_export(path, rows[start:stop], is_renamed=stop == rotation_index + 1)
        telemetry = follower.poll()
        np.testing.assert_array_equal(telemetry.timestamps, times[:stop])
        np.testing.assert_array_equal(telemetry.values[:, 0], [load for _, load in rows[:stop]])


EQUAL_ROW = pytest.mark.xfail(strict=True, reason="a stalled collector's export is the same file")


@pytest.mark.parametrize(
    ("last_hour", "last_load", "expected"),
    [(1, 4.0, [1, 2, 4]), pytest.param(2, 3.0, [1, 2, 3, 3], marks=EQUAL_ROW)],
)
@pytest.mark.parametrize("delay_seconds", [0, 3_600])
def test_file_of_one_row_has_its_pass_of_the_repeated_hour(
    path, follower, last_hour, last_load, expected, delay_seconds
):
    """A revised row resembles the second pass, and an equal row of the second pass a copy."""
    start_time = BEFORE_REPEATED_HOUR + 1_200 - 3_600
    rows = [(start_time + 3_600 * hour, hour + 2.0) for hour in (-1, 0, 1)]
    for export in (rows[:2], rows, [(start_time + 3_600 * last_hour, last_load)]):
        write_export(path, export)
        os.utime(path, (0, export[-1][0] + delay_seconds))
        telemetry = follower.poll()
    assert telemetry.values[:, 0].tolist() == expected
