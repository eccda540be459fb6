"""A power loss cuts a row, and the collector appends its header at the next boot."""

from datetime import UTC, datetime, timedelta

import pytest

from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import read_telemetry
from sparsefed.telemetry.row_parser import RowParser

TIMES = [datetime(2027, 1, 19, tzinfo=UTC) + timedelta(minutes=5 * row) for row in range(30)]


@pytest.mark.parametrize("torn_row", [0, 15])
@pytest.mark.parametrize(
    ("header", "template"),
    [
        ("timestamp,load,clients", "{:%FT%TZ},{},4"),
        ("timestamp;load;clients", "{:%d.%m.%Y %R};{};4"),
        ("timestamp,load,clients", "{:%a %b %d %T %Y},{},4"),
        ("device,timestamp,load", "ap-1,{:%F %T},{}"),
        ("date,time,load", "{:%F,%R},{}"),
        ("load,timestamp", "{1}.0,{0:%F %T}"),
    ],
)
def test_torn_row_before_a_header_moves_no_column(header, template, torn_row):
    lines = [template.format(time, row % 7) + "\n" for row, time in enumerate(TIMES)]
    for length in range(len(lines[torn_row])):
        parts = "".join(lines[:torn_row]) + lines[torn_row][:length], "".join(lines[torn_row + 1 :])
        parser = RowParser(["load"], ReadOptions())
        rows = parser.add_lines(1, "".join(f"{header}\n{part}" for part in parts).splitlines())
        assert rows["time"][-1] == TIMES[-1].timestamp()
        assert rows["values"][-10:, 0].tolist() == [row % 7 for row in range(20, 30)]


@pytest.mark.parametrize("name", ["clients", "5ghz_load", "2.4 GHz", "wlan0"])
def test_header_may_gain_a_first_column(tmp_path, name):
    lines = [f"{time:%F %T},{row % 7}\n" for row, time in enumerate(TIMES)]
    lines[15:] = [f"{name},timestamp,load\n", *(f"4,{line}" for line in lines[15:])]
    (path := tmp_path / "telemetry.csv").write_text("".join(["timestamp,load\n", *lines]))
    assert read_telemetry(path, ["load"]).values[:, 0].tolist() == [row % 7 for row in range(30)]


def test_header_may_gain_a_first_column_below_a_repeated_header(tmp_path):
    lines = [f"{time:%F %T},{row % 7}\n" for row, time in enumerate(TIMES)]
    lines[15:] = ["timestamp,load\nhost,timestamp,load\n", *(f"ap,{line}" for line in lines[15:])]
    (path := tmp_path / "telemetry.csv").write_text("".join(["timestamp,load\n", *lines]))
    assert read_telemetry(path, ["load"]).row_count == 30
