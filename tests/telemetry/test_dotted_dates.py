"""Dates with a year of two digits, which may be the first or the last field."""

from datetime import UTC, datetime, timedelta

import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.reader import read_telemetry

PATTERNS = ["%y.%m.%d", "%d.%m.%y", "%y-%b-%d", "%d-%b-%y", "%y/%-m/%-d", "%-d/%-m/%y"]
START = datetime(2026, 9, 14, tzinfo=UTC)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "telemetry.csv"


def write_rows(path, pattern, hours):
    """Write a row at each of `hours` after `START`, and return the last Unix time."""
    times = [START + timedelta(hours=hour) for hour in hours]
    lines = [f"{time:{pattern} %R},{time.hour % 5}\n" for time in times]
    path.write_text("timestamp,load\n" + "".join(lines))
    return times[-1].timestamp()


@pytest.mark.parametrize("pattern", PATTERNS)
def test_one_day_with_two_possible_years_is_ambiguous(path, pattern):
    write_rows(path, pattern, range(24))
    with pytest.raises(InputError, match="date_order to day_first or year_first"):
        read_telemetry(path, ["load"])


@pytest.mark.parametrize("days", [(0, 3), (0, 7, 14), (0, 2, 9, 35)])
@pytest.mark.parametrize("pattern", PATTERNS)
def test_days_that_are_not_consecutive_show_the_year(path, pattern, days):
    end_time = write_rows(path, pattern, [24 * day + hour for day in days for hour in (0, 12)])
    assert read_telemetry(path, ["load"]).end_time == end_time


@pytest.mark.parametrize("pattern", PATTERNS)
def test_unset_clock_with_the_same_day_decides_no_order(path, pattern):
    unset_hours = 24 * (START.replace(2023, 2) - START).days
    write_rows(path, pattern, [unset_hours, *range(24)])
    with pytest.raises(InputError, match="date_order"):
        read_telemetry(path, ["load"])


def test_two_distant_days_of_one_month_show_the_year(path):
    end_time = write_rows(path, "%d.%m.%y", [*range(24), *range(16 * 24, 17 * 24)])
    assert read_telemetry(path, ["load"]).end_time == end_time
