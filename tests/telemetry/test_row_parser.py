"""The parser on lines that arrive one at a time."""

from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.row_parser import RowParser


def test_rows_with_two_readings_are_pending_until_a_row_decides():
    parser = RowParser(["load"], ReadOptions())
    assert not len(parser.add_lines(1, ["time;load", "03/02/2026 23:55;1,5"]))
    assert FileFault.AMBIGUOUS in parser.diagnostics.faults
    rows = parser.add_lines(3, ["04/02/2026 00:00;2,5"])
    assert (rows["line_number"].tolist(), rows["values"].tolist()) == ([2, 3], [[1.5], [2.5]])
    assert not parser.diagnostics.faults
    expected = ReadOptions(date_order="day_first", decimal_separator=",")
    assert parser.get_settled_options() == expected


def test_day_that_equals_the_year_is_read_but_settles_no_order():
    parser = RowParser(["load"], ReadOptions())
    assert len(parser.add_lines(1, ["time,load", "26.09.26 08:00,1"])) == 1
    assert parser.get_settled_options().date_order is None
