"""Files that seem to have two readings."""

from datetime import UTC, datetime

import pytest

from sparsefed.errors import InputError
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


def test_averaged_stray_row_has_a_note(inspect_lines):
    lines = format_day("2026-01-05")
    lines.insert(2, "2026-01-05 08:30:02,1")
    assert any("line 4" in note and "averaged" in note for note in inspect_lines(lines).notes)


@pytest.mark.parametrize("hours", [[1], [3], [1, 2], [2, 2], [2, 3]])
def test_file_beyond_one_pass_of_the_repeated_hour_is_read(inspect_lines, hours):
    file = inspect_lines(format_day("2026-10-25", hours), time_zone="Europe/Berlin")
    assert file.telemetry.row_count == 2 * len(hours)


def test_file_within_the_repeated_hour_needs_a_fixed_offset(inspect_lines):
    lines = format_day("2026-10-25", [2])
    with pytest.raises(InputError, match=r"daylight saving time.*--time-zone"):
        inspect_lines(lines, time_zone="Europe/Berlin")
    start_time = inspect_lines(lines, time_zone="Etc/GMT-1").telemetry.start_time
    assert start_time == datetime(2026, 10, 25, 1, tzinfo=UTC).timestamp()
