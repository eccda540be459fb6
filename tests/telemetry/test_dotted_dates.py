"""Dates with points and a year of two digits."""

import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.reader import read_telemetry


@pytest.mark.xfail(strict=True, reason="a date with points is assumed to start with the day")
def test_one_day_with_two_possible_years_is_ambiguous(tmp_path):
    path = tmp_path / "telemetry.csv"
    lines = [f"26.09.24 {hour:02}:00,{hour % 5}\n" for hour in range(24)]
    path.write_text("timestamp,load\n" + "".join(lines))
    with pytest.raises(InputError, match="date_order"):
        read_telemetry(path, ["load"])
