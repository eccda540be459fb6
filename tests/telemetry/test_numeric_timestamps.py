import re
from datetime import UTC, datetime, timedelta

import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import inspect_telemetry
from sparsefed.telemetry.row_parser import RowParser

START = datetime(2026, 2, 3, tzinfo=UTC)
START_SPREADSHEET_DAY = 46_056
HOUR, DAY = 3600, 86_400


def format_cells(pattern, interval_seconds, row_count, start=START):
    return [
        (start + timedelta(seconds=interval_seconds * row)).strftime(pattern)
        for row in range(row_count)
    ]


@pytest.fixture
def inspect_cells(tmp_path):
    def inspect(cells, **options):
        path = tmp_path / "telemetry.csv"
        path.write_text("timestamp,load\n" + "".join(f"{cell},1\n" for cell in cells))
        return inspect_telemetry(path, None, ReadOptions(**options))

    return inspect


def parse_one_at_a_time(cells):
    """Return the times that a parser gives if each row arrives alone."""
    parser, lines = RowParser(["load"], ReadOptions()), [f"{cell},1" for cell in cells]
    batches = [parser.add_lines(n, [line]) for n, line in enumerate(["time,load", *lines], 1)]
    return parser.join_batches(batches)["time"].tolist()


def get_grid(telemetry):
    return telemetry.start_time, telemetry.interval_seconds, telemetry.row_count


@pytest.mark.parametrize("start", [START, datetime(1970, 1, 1, tzinfo=UTC)])
@pytest.mark.parametrize(
    ("pattern", "interval_seconds", "row_count"),
    [
        ("%Y%m%d", DAY, 3),
        ("%Y%m%d.0", DAY, 100),
        ("%Y%m%d%H", HOUR, 70),
        ("%Y%m%d%H%M", 300, 3),
        ("%Y%m%d%H%M%S000", 300, 3),
        ("%Y%m%d%H%M%S.%f", 0.5, 3),
    ],
)
def test_year_first_dates_need_no_option(
    inspect_cells, start, pattern, interval_seconds, row_count
):
    file = inspect_cells(format_cells(pattern, interval_seconds, row_count, start))
    assert get_grid(file.telemetry) == (start.timestamp(), interval_seconds, row_count)
    assert any("(timestamp_format)" in note for note in file.notes)


@pytest.mark.parametrize(
    ("timestamp_format", "interval_seconds", "cells"),
    [
        ("%Y%m%d%H", HOUR, format_cells("%Y%m%d%H", HOUR, 30)),
        ("%y%m%d", DAY, format_cells("%y%m%d", DAY, 20)),
        ("%y%m%d%H%M", 300, format_cells("%y%m%d%H%M", 300, 100)),
        ("%d%m%Y", DAY, [cell.lstrip("0") for cell in format_cells("%d%m%Y", DAY, 20)]),
        ("%Y%j", DAY, format_cells("%Y%j", DAY, 20)),
        ("spreadsheet_days", DAY, [START_SPREADSHEET_DAY + row for row in range(20)]),
        ("spreadsheet_days", 300, [f"{START_SPREADSHEET_DAY + row / 288:.6f}" for row in range(9)]),
    ],
)
def test_ambiguous_numbers_need_the_option(
    inspect_cells, timestamp_format, interval_seconds, cells
):
    message = f"line 2: .*'{cells[0]}' are ambiguous; set timestamp_format to {timestamp_format} "
    with pytest.raises(InputError, match=message):
        inspect_cells(cells)
    expected = (START.timestamp(), interval_seconds, len(cells))
    assert get_grid(inspect_cells(cells, timestamp_format=timestamp_format).telemetry) == expected


def test_dates_that_resemble_current_unix_times_are_refused(inspect_cells):
    cells = format_cells("%d%m%Y%H", HOUR, 100, START.replace(day=13))
    with pytest.raises(InputError, match="set timestamp_format to %d%m%Y%H "):
        inspect_cells(cells)


@pytest.mark.parametrize("pattern", ["%y%m%d%H%M%S", "%d%m%Y%H%M", "%d%m%Y%H%M%S"])
def test_long_dates_are_not_read_as_milliseconds(inspect_cells, pattern):
    cells = format_cells(pattern, 300, 10)
    with pytest.raises(InputError, match=r"line 2: .*set timestamp_format"):
        inspect_cells(cells)
    telemetry = inspect_cells(cells, timestamp_format=pattern).telemetry
    assert get_grid(telemetry) == (START.timestamp(), 300, 10)


def test_one_invalid_date_is_named(inspect_cells):
    cells = format_cells("%Y%m%d%H", HOUR, 100)
    cells[50] = "2026023002"
    with pytest.raises(InputError, match="line 52: timestamp '2026023002' is invalid"):
        inspect_cells(cells)


def test_dates_are_in_the_time_zone(inspect_cells):
    file = inspect_cells(format_cells("%Y%m%d%H", HOUR, 100), time_zone="Europe/Prague")
    assert file.telemetry.start_time == START.timestamp() - HOUR


@pytest.mark.parametrize(
    ("start_time", "interval_seconds"),
    [
        (0, 300),
        (START_SPREADSHEET_DAY, 60),
        (START_SPREADSHEET_DAY + 0.25, 300),
        (260_101, 300),
        (20_259_801, 300),  # The second row is 20260101.
        (1_801_010_000, 1),  # 60 rows fit %y%m%d%H%M.
        (1_801_200_000, 100),
        (2_026_010_100, 300),
    ],
)
def test_unix_seconds_that_resemble_dates_need_no_option(
    inspect_cells, start_time, interval_seconds
):
    cells = [start_time + interval_seconds * row for row in range(110)]
    expected = (start_time, interval_seconds, len(cells))
    assert get_grid(inspect_cells(cells).telemetry) == expected
    assert parse_one_at_a_time(cells) == cells


def test_unit_of_an_unset_clock_is_a_reported_assumption(inspect_cells):
    cells = [0, 300_000, 600_000]
    assert list(inspect_cells(cells).notes) == [
        "Small timestamps are taken to be seconds since 1970 (timestamp_format)."
    ]
    telemetry = inspect_cells(cells, timestamp_format="unix_milliseconds").telemetry
    assert get_grid(telemetry) == (0, 300, 3)


@pytest.mark.parametrize("start_time", [START_SPREADSHEET_DAY, 20_260_203, 2_026_020_300])
def test_option_selects_unix_seconds(inspect_cells, start_time):
    file = inspect_cells(range(start_time, start_time + 5), timestamp_format="unix_seconds")
    assert get_grid(file.telemetry) == (start_time, 1, 5)


@pytest.mark.parametrize("timestamp_format", ["", "unix", "%Y-%m-%d", "%H%M", "%Y%Y"])
def test_invalid_format_is_named(timestamp_format):
    with pytest.raises(InputError, match=f"timestamp_format .*{re.escape(repr(timestamp_format))}"):
        ReadOptions(timestamp_format=timestamp_format)
