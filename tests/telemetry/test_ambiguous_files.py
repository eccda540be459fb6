"""Files with two readings, of which ordinary exports need one. A note names the assumption."""

from contextlib import closing
from datetime import UTC, datetime

import pytest

from sparsefed.telemetry.follower import TelemetryFollower
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import inspect_telemetry


@pytest.fixture
def inspect_lines(tmp_path):
    def inspect_file(lines, header="time,load", **options):
        (path := tmp_path / "export.csv").write_text("\n".join([header, *lines, ""]))
        return inspect_telemetry(path, ["load"], ReadOptions(**options))

    return inspect_file


def format_day(date_text, hours=range(8, 12)):
    return [f"{date_text} {hour:02}:{minute},{hour}" for hour in hours for minute in ("00", "30")]


@pytest.mark.parametrize(
    ("date_text", "expected_date"),
    [
        ("26/1/5", (2026, 1, 5)),
        ("26.1.5", (2026, 1, 5)),
        ("26-Jan-5", (2026, 1, 5)),
        ("26/11/5", (2026, 11, 5)),
        ("5-Jan-26", (2026, 1, 5)),
        ("1/15/26", (2026, 1, 15)),
    ],
)
def test_year_of_one_day_has_two_digits_and_a_note(inspect_lines, date_text, expected_date):
    file = inspect_lines(format_day(date_text))
    assert file.telemetry.start_time == datetime(*expected_date, 8, tzinfo=UTC).timestamp()
    assert any("date_order" in note for note in file.notes)


def test_averaged_row_of_another_series_has_a_note(inspect_lines):
    lines = [f"{line},staff" for line in format_day("2026-01-05")]
    lines.insert(2, "2026-01-05 08:30:02,1,guest")
    notes = inspect_lines(lines, "time,load,network").notes
    assert any("line 4" in note and "row_filter" in note for note in notes)
    notes = inspect_lines(lines, "time,load,network", row_filter=("network=staff",)).notes
    assert not any("row_filter" in note for note in notes)


@pytest.mark.parametrize("hours", [[2], [1], [3], [1, 2], [2, 2], [2, 3]])
def test_file_within_the_repeated_hour_has_a_note(inspect_lines, hours):
    notes = inspect_lines(format_day("2026-10-25", hours), time_zone="Europe/Berlin").notes
    assert any("first pass" in note for note in notes) == (hours == [2])


@pytest.mark.parametrize(
    ("row_count", "damaged_line"),
    [(0, "21-Oct-2"), (2, "21-Oct-2"), (6, "21-Oct-2"), (6, "21-Oct-2 11:00,3")],
)
def test_damaged_year_does_not_change_the_date_order(tmp_path, row_count, damaged_line):
    lines, path = format_day("21-Oct-26"), tmp_path / "export.csv"
    known_time = datetime(2026, 10, 20, tzinfo=UTC).timestamp()
    with closing(TelemetryFollower(path, ["load"], known_time=known_time)) as follower:
        for line in ["time,load", *lines[:row_count], damaged_line, *lines[row_count:]]:
            with path.open("a") as file:
                print(line, file=file)
            telemetry = follower.poll()
    assert telemetry.end_time == datetime(2026, 10, 21, 11, 30, tzinfo=UTC).timestamp()
