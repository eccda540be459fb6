"""The reader and the follower agree on every file."""

import random
from contextlib import closing
from datetime import UTC, datetime

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sparsefed.errors import InputError
from sparsefed.telemetry.follower import TelemetryFollower
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import inspect_telemetry, read_telemetry

COLUMNS = ["load", "rx"]
START_TIME = 1_792_879_200  # Three hours before daylight saving time ends in Oslo.
PATTERNS = ["%FT%TZ", "%F %R", "%d/%m/%Y %R", "%Y%m%d%H%M%S", "%b %d %Y %I:%M %p", None]
STRAY_LINES = st.one_of(
    st.sampled_from(["", "# note", "Total,1,2,", '1,"', "\0\0", "60,1,1,a", "time,rx,load,radio"]),
    st.text('019,;"-:.# timeNA\r\ufeff', max_size=12),
)
OPTIONS = st.builds(
    ReadOptions,
    interval_seconds=st.sampled_from([None, None, 600]),
    time_zone=st.sampled_from(["UTC", "Europe/Oslo"]),
    counter_columns=st.sampled_from([(), ("rx",)]),
    row_filter=st.sampled_from([(), (), ("radio=wlan0",)]),
)


@st.composite
def generate_lines(draw):
    generator = random.Random(draw(st.integers(0, 2**32)))
    delimiter, pattern = generator.choice(",;\t"), generator.choice(PATTERNS)
    radio_count, decimal_count = generator.choice([1, 1, 1, 2]), generator.choice([0, 1, 1, 3])
    counter_weight, rows = generator.choice([0, 0, 0, 1000]), []
    for index in range(generator.randrange(80)):
        time = START_TIME + 300 * (index // radio_count)
        if generator.random() < 0.02:
            time += generator.choice([86_400, -86_400, 600, -600, 7])
        cell = datetime.fromtimestamp(time, UTC).strftime(pattern) if pattern else time
        load = f"{generator.uniform(1, 99):.{decimal_count}f}"
        rx = counter_weight * index + generator.randrange(900)
        rows.append([cell, load, generator.choice([rx] * 9 + [""]), f"wlan{index % radio_count}"])
    generator.choice([len, len, list.reverse, generator.shuffle])(rows)
    lines = [delimiter.join(map(str, row)) for row in [["time", *COLUMNS, "radio"], *rows]]
    for line in draw(st.lists(STRAY_LINES, max_size=2)):
        lines.insert(generator.randrange(len(lines) + 1), line)
    return [line + "\n" for line in lines]


def assert_equal_telemetry(actual, expected):
    assert actual.start_time == expected.start_time
    assert actual.interval_seconds == expected.interval_seconds
    np.testing.assert_array_equal(actual.values, expected.values)


@settings(max_examples=500)
@given(generate_lines(), OPTIONS, st.integers(1, 40))
def test_reader_and_follower_agree(tmp_path_factory, lines, options, lines_per_poll):
    path = tmp_path_factory.getbasetemp() / "agreement.csv"
    with (
        path.open("w", encoding="utf-8", buffering=1) as file,
        closing(TelemetryFollower(path, COLUMNS, options)) as running,
        closing(TelemetryFollower(path, COLUMNS, options)) as started,
    ):
        for start in range(0, len(lines), lines_per_poll):
            file.writelines(lines[start : start + lines_per_poll])
            running.poll()
        telemetry = started.poll()
        try:
            expected, message = read_telemetry(path, COLUMNS, options), None
        except InputError as error:
            expected, message = None, str(error)
        if expected:
            assert_equal_telemetry(started.start(), expected)
            assert_equal_telemetry(running.poll(), expected)
        elif started.faults:
            assert message in started.faults.values()
        else:
            assert telemetry.row_count == 0  # It waits for rows.


def test_follower_reports_a_gap_that_the_reader_refuses(tmp_path):
    path = tmp_path / "gap.csv"
    times = [START_TIME + 60 * row + 200 * 86_400 * (row >= 50) for row in range(100)]
    path.write_text("time,load,rx\n" + "".join(f"{time},1,1\n" for time in times))
    with pytest.raises(InputError, match="longest gap") as error:
        read_telemetry(path, COLUMNS)
    with closing(TelemetryFollower(path, COLUMNS)) as follower:
        assert follower.start().row_count == 50
        assert list(follower.faults.values()) == [str(error.value)]


def test_first_row_after_a_long_gap_is_read_with_a_note(tmp_path):
    path = tmp_path / "gap.csv"
    times = [START_TIME + 300 * row + 90 * 86_400 * (row == 99) for row in range(100)]
    path.write_text("time,load,rx\n" + "".join(f"{time},1,1\n" for time in times))
    file = inspect_telemetry(path, COLUMNS)
    assert any("to line 101" in note and "outage" in note for note in file.notes)
    with closing(TelemetryFollower(path, COLUMNS)) as follower:
        assert follower.start().end_time == file.telemetry.end_time == times[-1]


CELLS = st.one_of(
    st.sampled_from(["", "1e38", "-1e38", "1,5", '"', "1/2/3 4:05", "9999-12-31", "time", "load"]),
    st.sampled_from(["1969-12-31 23:00", "2026-10-25 02:30", "2026-01-05 08:00-09:00", "1e999"]),
    st.sampled_from([0, START_TIME]).flatmap(lambda time: st.integers(time, time + 9)).map(str),
    st.integers(0, 10**20).map(str),
    st.floats().map(str),
    st.text(max_size=4),
)
ROWS = st.lists(CELLS, min_size=1, max_size=4).map(lambda cells: ",".join(cells).encode())


@given(st.lists(ROWS | st.binary(max_size=20), max_size=20), OPTIONS)
def test_follower_recovers_from_arbitrary_lines(tmp_path_factory, lines, options):
    path = tmp_path_factory.getbasetemp() / "arbitrary_lines.csv"
    rows = [f"\n{START_TIME + 600 * row};wlan0;{row % 7};1" for row in range(1000, 1100)]
    with (
        path.open("wb", buffering=0) as file,
        closing(TelemetryFollower(path, COLUMNS, options)) as follower,
    ):
        for line in [b"time,load,rx,radio", *lines, "".join(["ts;radio;load;rx", *rows]).encode()]:
            file.write(line + b"\n")
            telemetry = follower.poll()
    assert telemetry.values[-1, 0] == 1099 % 7
